"""Keeps the training of a round that ends without `submit`, which the next load would overwrite."""

import contextlib
import logging
import uuid
from collections.abc import Collection, Iterator, Mapping
from dataclasses import replace
from pathlib import Path

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.client.version_file import BASE_VERSION_KEY
from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.schema import TensorKind, format_names
from blockfed.site.updates.changes import ChangeKind, classify_change
from blockfed.storage.model_file import ModelFile
from blockfed.torch.loops.progress import write_tensors
from blockfed.torch.loops.session import log_save_errors
from blockfed.torch.loops.site_progress import SiteProgress
from blockfed.torch.module.binding import ModelBinding, ModelMismatchError
from blockfed.torch.module.last_binding import rebind_shared_tensors
from blockfed.torch.tensors.arrays import convert_to_array, convert_to_tensor
from blockfed.torch.tensors.quantized import UnchangedArrays

UNSUBMITTED_FILE_NAME = "unsubmitted.safetensors"
STEP_COUNT_KEY = "blockfed.step_count"
MAX_EARLIER_FILE_COUNT = 3

logger = logging.getLogger(__name__)


def find_changed_blocks(
    binding: ModelBinding, base: Version, replacements: Mapping[str, Tensor] | None = None
) -> set[str]:
    """Compare the parameters only, because forward passes alone change buffers."""
    tensors, schema = {**binding.shared_tensors, **(replacements or {})}, binding.schema
    return {
        schema.tensors[name].block
        for name, tensor in tensors.items()
        if schema.tensors[name].kind is TensorKind.PARAMETER
        and classify_change(base.tensors[name], convert_to_array(tensor)).kind > ChangeKind.NONE
    }


def save_unsubmitted_training(
    progress: SiteProgress, binding: ModelBinding, omitted_blocks: Collection[str], step_count: int
) -> None:
    """Write the shared tensors as a file for `blockfed submit`, if a parameter has changed.

    `omitted_blocks` get the values of `base`, because a later update offers their training.
    """
    base, schema = progress.base, binding.schema
    if not base.tensors:  # after a snapshot, only its file has them
        base = replace(base, tensors=UnchangedArrays(schema, base, schema.tensors))  # type: ignore[arg-type]
    replacements = {
        x: convert_to_tensor(base.tensors[x]) for x in binding.get_tensors(omitted_blocks)
    }
    if not (changed_blocks := find_changed_blocks(binding, base, replacements)):
        return
    path = progress.session.client.directory / UNSUBMITTED_FILE_NAME
    with contextlib.suppress(FileNotFoundError):
        earlier_path = path.rename(path.with_stem(f"{path.stem}-{uuid.uuid4().hex[:8]}"))
        logger.warning("an earlier round's %s is now %s", path.name, earlier_path)
    metadata = {BASE_VERSION_KEY: base.id.model_dump_json(), STEP_COUNT_KEY: str(step_count)}
    write_tensors(path, {**binding.shared_tensors, **replacements}, metadata)
    logger.warning(
        "blocks %s changed from version %d, but the round ended without an accepted update; "
        "their values are in %s, which `blockfed submit` accepts",
        format_names(changed_blocks),
        base.number,
        path,
    )
    _delete_earlier_files(path, base, progress.info.status.max_staleness)


@contextlib.contextmanager
def save_on_mismatch(
    progress: SiteProgress, omitted_blocks: Collection[str], step_count: int
) -> Iterator[None]:
    """Write that file through the last valid binding, if the body raises `ModelMismatchError`."""
    try:
        yield
    except ModelMismatchError:
        session = progress.session
        with log_save_errors(f"the training since version {progress.base.number} was not saved"):
            if not session.privacy:  # `blockfed submit` refuses every file under a budget
                binding = rebind_shared_tensors(session.binding)
                session.revert_check.verify(binding)
                save_unsubmitted_training(progress, binding, omitted_blocks, step_count)
        raise


def _delete_earlier_files(path: Path, version: Version, max_staleness: int) -> None:
    """Keep the files with the most steps among those whose base is not stale."""
    ranks = {}
    for other_path in path.parent.glob(f"{path.stem}-{'[0-9a-f]' * 8}{path.suffix}"):
        with contextlib.suppress(ConfigurationError, KeyError, OSError, ValueError):
            metadata = ModelFile(other_path).metadata
            number = VersionId.decode(metadata[BASE_VERSION_KEY]).number
            is_usable = version.count_rounds_since(number) <= max_staleness
            step_count = int(metadata.get(STEP_COUNT_KEY, 0))
            ranks[other_path] = is_usable, step_count, other_path.stat().st_mtime_ns
    for other_path in sorted(ranks, key=ranks.__getitem__)[:-MAX_EARLIER_FILE_COUNT]:
        other_path.unlink(missing_ok=True)
        message = "%s is deleted, because at most %d earlier unsubmitted rounds are kept"
        logger.warning(message, other_path, MAX_EARLIER_FILE_COUNT)
