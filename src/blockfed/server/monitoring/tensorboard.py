"""Writes the ledgers' metrics as TensorBoard scalars, with the version number as the step."""

from collections.abc import Iterable
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.version import VersionRecord


def collect_scalars(records: Iterable[VersionRecord]) -> dict[int, tuple[float, dict[str, float]]]:
    """Return the Unix time and the values by tag, by version. `records` are in ascending order."""
    steps: dict[int, tuple[float, dict[str, float]]] = {}
    for record in records:
        ledger = record.ledger
        scalars = {f"metrics/{name}": value for name, value in ledger.metrics.items()}
        for name, health in ledger.blocks.items():
            scalars[f"contributors/{name}"] = health.contributor_count
            scalars[f"step_norm/{name}"] = health.step_norm
        steps[record.manifest.number] = record.manifest.created_at, scalars
        for number, summaries in ledger.evaluations.summaries.items():
            for name, summary in summaries.items() if number in steps else ():
                steps[number][1][f"evaluation/{name}"] = summary.mean
                steps[number][1][f"evaluation_examples/{name}"] = summary.example_count
    return steps


def write_events(directory: Path, records: Iterable[VersionRecord]) -> None:
    try:
        from tensorboardX import FileWriter
        from tensorboardX.proto.summary_pb2 import Summary
    except ImportError:
        detail = "install blockfed with its `tensorboard` extra"
        raise ConfigurationError(f"the export needs tensorboardX; {detail}") from None
    steps = collect_scalars(records)
    writer = FileWriter(str(directory.absolute()))  # SummaryWriter would rewrite the tags
    try:
        for number, (created_at, scalars) in steps.items():
            values = [Summary.Value(tag=tag, simple_value=value) for tag, value in scalars.items()]
            writer.add_summary(Summary(value=values), number, created_at)
    finally:
        writer.close()
