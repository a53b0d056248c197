"""Commands that show the state and the health of the cluster."""

import sys
import time
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import console, format_duration, print_json, print_table
from blockfed.model.schema import format_names
from blockfed.model.text import escape_text
from blockfed.operator.operator import Operator
from blockfed.protocol.operators import ClusterStatus
from blockfed.protocol.versioning import RELEASE

LAST_RELEASE_WITHOUT_MINIMUMS = "0.4.1"
HEALTH_INTERVAL_SECONDS = 0.25


def show_status(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show the open round, each block's contributors, and the nodes."""
    with Operator(directory) as operator:
        status = operator.get_status(timeout)
    if as_json:
        print_json(status)
    else:
        _print_status(status)


def check_health(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    wait: Annotated[float, typer.Option(min=0, help="Seconds to wait until all are healthy.")] = 0,
    as_json: JsonOption = False,
) -> None:
    """Ask each replica directly, even without a quorum. Exits with 1 unless all are healthy."""
    deadline = time.monotonic() + wait
    with Operator(directory) as operator:
        while True:
            faults = operator.check_health()
            if not any(faults.values()) or time.monotonic() >= deadline:
                break
            time.sleep(HEALTH_INTERVAL_SECONDS)
    if as_json:
        print_json(faults)
    else:
        print_table(("replica", ""), ((n, "; ".join(f) or "healthy") for n, f in faults.items()))
    if any(faults.values()):
        sys.exit(1)


def _print_status(status: ClusterStatus) -> None:
    seconds = max(status.seconds_to_deadline, 0)
    schedule = "is paused" if status.is_paused else f"closes in {format_duration(seconds)}"
    if status.waiting_for:
        phase = "overdue" if status.overdue_seconds else "closing"
        schedule = f"is {phase}, and waits for {status.waiting_for}"
    updates = ", ".join(f"{count} {state}" for state, count in status.update_counts.items())
    console.print(f"{status.federation}: version {status.latest.number} is the latest.")
    if status.is_finished:
        console.print(f"The study is finished, by {status.finish_reason}.")
    else:
        console.print(f"Round {status.latest.number + 1} {schedule}.")
    console.print(f"Updates of {status.site_count} sites: {updates}.\n")
    print_table(
        (
            "block",
            "revision",
            "contributors",
            "K",
            "examples",
            "holds",
            "step norm",
        ),
        (
            (
                name,
                block.revision,
                block.contributor_count,
                block.min_contributors,
                f"{block.example_count:,} of {block.min_examples:,}" if block.min_examples else "",
                "frozen"
                if status.settings.frozen.get(name)
                else block.last_round.consecutive_holds,
                f"{block.last_round.step_norm:.3g}",
            )
            for name, block in status.blocks.items()
        ),
    )
    for line in _describe_minimums(status):
        console.print(escape_text(line))
    console.print()
    if status.regions:
        _print_regions(status)
    print_table(("node", "release", "state", ""), _list_node_rows(status))
    console.print(f"\nThe feature level is {status.feature_level}.")
    if status.sites_by_release:
        groups = sorted(status.sites_by_release.items())
        rows = (  # only the sites that need an upgrade are named
            (release, len(names), "" if release in (RELEASE, "unknown") else format_names(names, 4))
            for release, names in groups
        )
        print_table(("release", "sites", ""), rows)
    for alert in status.alerts:
        console.print(f"ALERT: {escape_text(alert)}", style="red")


def _describe_minimums(status: ClusterStatus) -> list[str]:
    lines = [
        f"{format_names(sites, 4)} train {name} only at a threshold of {minimum:,} examples."
        for name, block in status.blocks.items()
        for minimum, sites in sorted(block.stricter_sites.items())
    ]
    old_sites = status.sites_by_release.get(LAST_RELEASE_WITHOUT_MINIMUMS)
    if old_sites:
        lines.append(
            f"{format_names(old_sites)} run {LAST_RELEASE_WITHOUT_MINIMUMS}, so a lowered example "
            "threshold applies to them without their consent."
        )
    return lines


def _print_regions(status: ClusterStatus) -> None:
    rows = (
        (
            name,
            "lost" if region.is_lost else region.worker_count,
            region.accepted_update_count,
            ", ".join(region.replica_names),
            "commits stop" if region.has_replica_majority else "a majority remains",
        )
        for name, region in status.regions.items()
    )
    print_table(("region", "workers", "accepted", "replicas", "without it"), rows)
    console.print()


def _list_node_rows(status: ClusterStatus) -> list[tuple[str, str, str, str]]:
    rows = []
    for name, replica in status.replicas.items():
        role = "leader" if name == status.leader else "follower"
        detail = "no answer"
        if replica:
            free_gigabytes = replica.free_disk_bytes / 1e9
            number = replica.stored_version
            stored = "is copying versions" if number is None else f"stores version {number}"
            detail = f"{stored}, {free_gigabytes:,.1f} GB free"
        rows.append((name, replica.release if replica else "", role, detail))
    for worker in status.workers:
        staged_megabytes = (worker.staged_memory_bytes + worker.staged_disk_bytes) / 1e6
        detail = f"owns {worker.chunk_count} chunks, {staged_megabytes:,.0f} MB staged"
        detail += f", in {worker.region}" if worker.region else ""
        rows.append(
            (
                str(worker.address),
                worker.release,
                "active" if worker.is_assigned else "standby",
                detail,
            )
        )
    rows += [(name, "", "down", f"on {w.machine}") for name, w in status.lost_workers.items()]
    return rows
