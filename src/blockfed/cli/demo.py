"""`blockfed demo`: simulated hospitals train a small model through a local cluster."""

import json
import signal
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from typing import Annotated

import typer
from rich.console import Console

from blockfed.errors import require_extra
from blockfed.transport.runtime import tune_process

REQUIRED_MODULES = ("torch", "matplotlib", "tomli_w", "psutil")


def run_demo(
    site_count: Annotated[
        int | None,
        typer.Option(
            "--sites",
            min=20,
            max=4000,
            help="Site count; the mix is kept.",
            show_default="400, or 50 per core below 8 cores",
        ),
    ] = None,
    round_count: Annotated[
        int, typer.Option("--rounds", min=1, max=1000, help="Round count.")
    ] = 40,
    seed: Annotated[int, typer.Option(min=0, help="Selects the data and the initial model.")] = 0,
    output_directory: Annotated[
        Path, typer.Option("--output", file_okay=False, help="The directory for the report.")
    ] = Path("demo-report"),
    as_json: Annotated[bool, typer.Option("--json", help="Print the results as JSON.")] = False,
) -> None:
    """Train a five-modality model on a local cluster, and compare it with whole-model FedAvg."""
    require_extra("demo", REQUIRED_MODULES)
    output_directory.mkdir(parents=True, exist_ok=True)

    # Imported here, so that the other commands start quickly and need no extra.
    import torch

    from blockfed.demo.comparison import choose_site_count, compare_methods
    from blockfed.demo.display import show_progress
    from blockfed.demo.federation import DEMO_EXCHANGE_STEP_COUNT, create_reference_federation
    from blockfed.demo.report import write_report
    from blockfed.demo.schedule import Schedule

    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that the cluster is deleted
    tune_process()
    torch.set_num_threads(1)
    site_count = site_count or choose_site_count()
    console = Console(stderr=True, highlight=False, markup=False, soft_wrap=True)
    console.print(f"Generating patients for {site_count} hospitals and starting a local cluster")
    federation = create_reference_federation(seed, site_count, Schedule(round_count))
    federation = replace(federation, exchange_step_count=DEMO_EXCHANGE_STEP_COUNT)
    with closing(compare_methods(federation)) as comparisons:
        comparison = show_progress(comparisons, console)
    report_path = write_report(comparison, output_directory).absolute()
    if as_json:
        typer.echo(json.dumps(comparison.summarize_results() | {"report": str(report_path)}))
    else:
        typer.echo(f"Report: {report_path}")
