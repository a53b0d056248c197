"""Ends the block of a trainer that has raised, but has no hook that could report that."""

from collections.abc import Callable
from pathlib import Path

from blockfed.client.site_directory import SiteDirectory

# By site directory. Each function ends its run, unless that is still in progress.
open_runs: dict[Path, Callable[[], None]] = {}


def end_failed_run(site_directory: str | Path) -> None:
    """Such a run would keep its claim on the saved progress from the loop that starts now."""
    if end_run := open_runs.get(SiteDirectory(site_directory).resolve_study_path()):
        end_run()
