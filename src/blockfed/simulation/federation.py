"""The configuration and the initial model of the federation that a workload runs on."""

import json
from pathlib import Path
from typing import Any

from blockfed.errors import ConfigurationError
from blockfed.model.config import FederationConfig, parse_config
from blockfed.model.layout import Layout
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.protocol.sites import MAX_EXAMPLE_COUNT
from blockfed.simulation.values import ValueTable
from blockfed.simulation.workload import MAX_MASKED_DELTA, BlockSpec, Workload
from blockfed.storage.model_file import write_safetensors

# A workload that closes on completion must never meet a deadline.
UNREACHED_DEADLINE_SECONDS = 365 * 86400
NAME_LINE = 'name = "simulation"\n'


def write_federation(workload: Workload, output_directory: Path) -> tuple[Path, Path]:
    """Write the inputs of `blockfed init`, and return the configuration's and the model's path."""
    output_directory.mkdir(parents=True, exist_ok=True)
    config_path = output_directory / "federation.toml"
    model_path = output_directory / "model.safetensors"
    is_simulation = config_path.exists() and config_path.read_bytes().startswith(NAME_LINE.encode())
    for path in (config_path, model_path):
        if path.exists() and not is_simulation:
            raise ConfigurationError(f"{path} exists and is not a simulation's; it is not replaced")
    config_path.write_text(_format_config(workload))
    headers, table = _build_headers(workload), ValueTable(workload)
    write_safetensors(
        model_path,
        headers,
        lambda name: table.generate_initial_values(name, 0, headers[name].element_count),
    )
    return config_path, model_path


def build_config(workload: Workload) -> FederationConfig:
    return parse_config(_format_config(workload))


def build_layout(workload: Workload) -> Layout:
    return Layout(build_schema(build_config(workload), _build_headers(workload)))


def _build_headers(workload: Workload) -> dict[str, TensorHeader]:
    return {
        f"{block.name}/{index}": TensorHeader(dtype="F32", shape=(size,))
        for block in workload.blocks
        for index, size in enumerate(_split_block(block))
    }


def _split_block(block: BlockSpec) -> list[int]:
    tensor_count = min(block.tensor_count, block.parameter_count)
    size, remainder = divmod(block.parameter_count, tensor_count)
    return [size + (index < remainder) for index in range(tensor_count)]


def _format_config(workload: Workload) -> str:
    rounds = workload.rounds
    duration = rounds.duration_seconds if workload.has_deadline else UNREACHED_DEADLINE_SECONDS
    has_extreme_counts = workload.example_count_sigma > 1  # an honest count may look inflated
    tables = [
        NAME_LINE,
        _format_table(
            "[rounds]",
            duration_seconds=duration,
            close_when_complete=not workload.has_deadline,
            min_contributors=rounds.min_contributors,
            max_staleness=rounds.max_staleness,
            **({"max_count_ratio": MAX_EXAMPLE_COUNT} if has_extreme_counts else {}),
        ),
        _format_table("[encodings]", **workload.encodings.model_dump()),
        _format_table("[cluster]", **workload.cluster.model_dump(exclude_defaults=True)),
    ]
    if workload.is_masked:
        tables.append(
            _format_table("[secure_aggregation]", enabled=True, max_delta=MAX_MASKED_DELTA)
        )
    for name in workload.modalities:
        minimum = workload.get_min_contributors((name,))
        tables.append(_format_table(f'[modalities."{name}"]', min_contributors=minimum))
    tables += (
        _format_table(
            "[[blocks]]",
            name=block.name,
            tensors=[f"{block.name}/*"],
            modalities=block.modalities,
            **workload.optimizer_settings,
        )
        for block in workload.blocks
    )
    return "\n".join(tables)


def _format_table(header: str, **values: Any) -> str:
    """JSON and TOML spell these numbers, booleans, names and lists alike."""
    return (
        header + "\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())
    )
