"""`python -m blockfed.testing.faults`: fault runs on this machine, or load for any cluster."""

import logging
import time
from collections import Counter
from pathlib import Path
from typing import Annotated

import typer

from blockfed.model.codec import Encoding
from blockfed.model.config import DownloadPrecision, EncodingConfig
from blockfed.operator.operator import Operator
from blockfed.testing.faults.catalog import (
    COMBINED_FAULT_TYPES,
    DEGRADED_FAULT_TYPES,
    EXTENDED_FAULT_TYPES,
    FAULT_TYPES,
    MASKED_FAULT_TYPES,
    REGION_FAULT_TYPES,
)
from blockfed.testing.faults.load import Load
from blockfed.testing.faults.plan import Plan, RunDirectory
from blockfed.testing.faults.runner import draw_schedule, run_faults
from blockfed.testing.faults.second_study import STUDY_NAME
from blockfed.testing.history import Probe
from blockfed.testing.history.events import Fault, LatestRead
from blockfed.testing.record import read_events

FAULT_NAMES = [
    *FAULT_TYPES,
    *EXTENDED_FAULT_TYPES,
    *DEGRADED_FAULT_TYPES,
    *COMBINED_FAULT_TYPES,
    *MASKED_FAULT_TYPES,
    *REGION_FAULT_TYPES,
]
Mixed = Annotated[
    bool, typer.Option(help="Add continuous sites, connection limits and a reader by number.")
]

app = typer.Typer(add_completion=False, no_args_is_help=True, help=__doc__, rich_markup_mode=None)


def _select_encodings(int8: bool, ternary: bool, is_masked: bool = False) -> EncodingConfig:
    if int8 and ternary:
        raise typer.BadParameter("--int8 excludes --ternary")
    name: DownloadPrecision = "int8" if int8 else "ternary" if ternary else "float32"
    return EncodingConfig(upload=Encoding.FLOAT32 if is_masked else Encoding(name), download=name)


@app.command("run")
def run_locally(
    directory: Path,
    seed: int = 0,
    faults: int = len(FAULT_TYPES),
    replicas: int = 3,
    chunk_bytes: int = 65536,
    round_seconds: float = 1,
    int8: bool = False,
    ternary: bool = False,
    mixed: Mixed = False,
    extended: Annotated[
        bool, typer.Option(help="Add exits, evaluations, buffer-only updates, and their faults.")
    ] = False,
    combined: Annotated[
        bool, typer.Option(help="Add overlapping updates, extensions and machines of two workers.")
    ] = False,
    degraded: Annotated[
        bool, typer.Option(help="Add slow links, lossy workers and slow disks. It needs strace.")
    ] = False,
    secure_aggregation: Annotated[
        bool, typer.Option(help="Mask the updates of 14 rare sites, and add faults of mask nodes.")
    ] = False,
    regions: Annotated[
        bool, typer.Option(help="Use three distant regions, and add their losses and cut links.")
    ] = False,
    two_studies: Annotated[
        bool, typer.Option(help="The same sites also train a further study, which is checked too.")
    ] = False,
    only: Annotated[list[str] | None, typer.Option(help=", ".join(FAULT_NAMES))] = None,
) -> None:
    """Start a local cluster in a new DIRECTORY, inject faults under load, and check the record."""
    further_names = list(MASKED_FAULT_TYPES) if secure_aggregation else []
    further_names += DEGRADED_FAULT_TYPES if degraded else ()
    further_names += COMBINED_FAULT_TYPES if combined else ()
    further_names += REGION_FAULT_TYPES if regions else ()
    if secure_aggregation and (int8 or mixed):
        raise typer.BadParameter("--secure-aggregation excludes --int8 and --mixed")
    if two_studies and (secure_aggregation or extended or combined):
        raise typer.BadParameter(
            "of the other kinds, --two-studies allows only --regions and --mixed"
        )
    if unknown_names := set(only or ()).difference(
        FAULT_TYPES, EXTENDED_FAULT_TYPES, further_names
    ):
        raise typer.BadParameter(f"unknown fault types {sorted(unknown_names)}")
    if directory.exists():
        raise typer.BadParameter(f"{directory} already exists")
    logging.basicConfig(format="%(asctime)s %(message)s")
    logging.getLogger("blockfed.testing").setLevel(logging.INFO)
    encodings = _select_encodings(int8, ternary, secure_aggregation)
    probe = Probe(replica_count=replicas, chunk_bytes=chunk_bytes, encodings=encodings)
    plan = Plan(seed=seed, probe=probe, round_seconds=round_seconds, is_extended=extended)
    plan = plan.add_mixed_sites() if mixed else plan
    plan = plan.combine_features() if combined else plan
    plan = plan.enable_masking() if secure_aggregation else plan
    plan = plan.add_regions() if regions else plan
    plan = plan.replace(has_second_study=two_studies)
    names = only or [*FAULT_TYPES, *(EXTENDED_FAULT_TYPES if extended else ()), *further_names]
    run_faults(directory, plan, draw_schedule(seed, faults, names))
    check_record(directory)


@app.command("prepare")
def prepare_directory(
    directory: Path,
    seed: int = 0,
    sites: int = 8,
    replicas: int = 3,
    chunk_bytes: int = 65536,
    chunks_per_block: int = 2,
    round_seconds: float = 1,
    int8: bool = False,
    ternary: bool = False,
    mixed: Mixed = False,
) -> None:
    """Write federation.toml and model.safetensors, the inputs of `blockfed init`."""
    probe = Probe(
        site_count=sites,
        replica_count=replicas,
        chunk_bytes=chunk_bytes,
        chunk_count=chunks_per_block,
        encodings=_select_encodings(int8, ternary),
    )
    plan = Plan(seed=seed, probe=probe, round_seconds=round_seconds)
    RunDirectory(directory).write_plan(plan.add_mixed_sites() if mixed else plan)


@app.command("enroll")
def enroll_sites(directory: Path, federation_directory: Path) -> None:
    """Enroll the sites and the observer in a running cluster. Then copy DIRECTORY to the sites."""
    with Operator(federation_directory) as operator:
        RunDirectory(directory).enroll_sites(operator)


@app.command("load")
def run_load(
    directory: Path,
    seconds: float,
    site: Annotated[list[str] | None, typer.Option(help="Default: all, and observer.")] = None,
) -> None:
    """Run sites for SECONDS. Start `observer` first and let it end last."""
    run_directory = RunDirectory(directory)
    sites = site or run_directory.read_plan().actor_names
    with Load(run_directory, sites) as load:
        time.sleep(seconds)
        load.finish()


@app.command("check")
def check_record(directory: Path) -> None:
    """Check DIRECTORY/record, into which every machine's files have been copied."""
    run_directories = [RunDirectory(directory)]
    if run_directories[0].read_plan().has_second_study:
        run_directories.append(RunDirectory(directory / STUDY_NAME))
    raise typer.Exit(bool(sum(map(_print_violations, run_directories))))


def _print_violations(run_directory: RunDirectory) -> int:
    events = read_events(run_directory.record_directory)
    violations = [str(violation) for violation in run_directory.check_record()]
    if not any(isinstance(event, LatestRead) and event.is_final for event in events):
        violations.append("record: the observer did not finish")
    print("events:", dict(Counter(event.kind for event in events)))
    print("faults:", dict(Counter(event.name for event in events if isinstance(event, Fault))))
    print(*violations, f"{len(violations)} violations", sep="\n")
    return len(violations)


if __name__ == "__main__":
    app()
