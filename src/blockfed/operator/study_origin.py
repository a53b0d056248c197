"""The initial model of a study that continues from a version of another one."""

from pathlib import Path

from blockfed.client.version_file import BASE_VERSION_KEY
from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.operator.operator import Operator
from blockfed.storage.checkpoint import Checkpoint
from blockfed.storage.model_file import ModelFile, write_safetensors


def write_initial_model(
    source: Operator, version: str, model_path: Path | None, path: Path, timeout: float | None
) -> tuple[int, list[str]]:
    """Write `version`, a number or a name, to `path`. A `model_path` selects and adds tensors.

    Returns the version's number, and the tensors that have the values in `model_path`.
    """
    number = int(version) if version.isdecimal() else source.resolve_version_name(version, timeout)
    source.export_version(export_path := path.with_stem("export"), number, timeout=timeout)
    exported = ModelFile(export_path)
    model = Checkpoint(model_path or export_path)
    model.merge_ties()
    if not (shared_names := model.keys() & exported.keys()):
        raise ConfigurationError(f"{model_path} has no tensor name in common with {version!r}")
    if names := [name for name in shared_names if model.headers[name] != exported.headers[name]]:
        raise ConfigurationError(
            f"{format_names(names)} have another shape or dtype in {model_path} than in {version!r}"
        )
    metadata = {key: value for key, value in model.metadata.items() if key != BASE_VERSION_KEY}
    write_safetensors(
        path, model.headers, lambda name: (exported if name in exported else model)[name], metadata
    )
    return number, sorted(model.keys() - shared_names)
