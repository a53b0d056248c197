"""Commands that show the cluster and control its rounds."""

from blockfed.cli.common import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
    console,
    print_json,
    print_table,
)
from blockfed.client.operator import Operator
from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.protocol.operators import ClusterStatus

COMMIT_TIMEOUT_SECONDS = 600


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


def close_round(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Close the open round now, and wait for its version."""
    with Operator(directory) as operator:
        number = operator.close_round(timeout)
    if as_json:
        print_json({"version_number": number})
    else:
        print(f"Committed version {number}.")


def pause_rounds(
    directory: DirectoryOption = DEFAULT_DIRECTORY, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Keep the round open past its deadline. Sites can still fetch and submit."""
    with Operator(directory) as operator:
        operator.call(SET_PAUSED, PauseRequest(is_paused=True), timeout)
    print("Rounds are paused. Only `blockfed round close` commits a version.")


def resume_rounds(
    directory: DirectoryOption = DEFAULT_DIRECTORY, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Close rounds on their deadlines again. An overdue round closes now."""
    with Operator(directory) as operator:
        operator.call(SET_PAUSED, PauseRequest(is_paused=False), timeout)
    print("Rounds close on their deadlines.")


def _print_status(status: ClusterStatus) -> None:
    seconds = max(status.seconds_to_deadline, 0)
    schedule = "is paused" if status.is_paused else f"closes in {seconds:.0f} s"
    updates = ", ".join(f"{count} {state}" for state, count in status.update_counts.items())
    console.print(f"{status.federation}: version {status.latest.number} is the latest.")
    console.print(f"Round {status.latest.number + 1} {schedule}.")
    console.print(f"Updates of {status.site_count} sites: {updates}.\n")
    print_table(
        ("block", "revision", "contributors", "K", "consecutive holds", "last step norm"),
        (
            (
                name,
                block.revision,
                block.contributor_count,
                block.min_contributors,
                block.last_round.consecutive_holds,
                f"{block.last_round.step_norm:.3g}",
            )
            for name, block in status.blocks.items()
        ),
    )
    console.print()
    rows = []
    for name, replica in status.replicas.items():
        role = "leader" if name == status.leader else "follower"
        detail = "no answer"
        if replica:
            free_gigabytes = replica.free_disk_bytes / 1e9
            detail = f"stores version {replica.stored_version}, {free_gigabytes:,.1f} GB free"
        rows.append((name, role, detail))
    for worker in status.workers:
        staged_megabytes = (worker.staged_memory_bytes + worker.staged_disk_bytes) / 1e6
        detail = f"owns {worker.chunk_count} chunks, {staged_megabytes:,.0f} MB staged"
        rows.append((str(worker.address), "active" if worker.is_assigned else "standby", detail))
    print_table(("node", "state", ""), rows)
    for alert in status.alerts:
        console.print(f"ALERT: {alert}", style="red")
