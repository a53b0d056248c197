"""`blockfed cluster run`: a trial of a training script on this machine."""

import contextlib
import signal
import socket
from ipaddress import ip_address
from pathlib import Path
from typing import Annotated

import typer

from blockfed.bundles.bundle import Bundle
from blockfed.bundles.requirements import find_missing_requirements
from blockfed.bundles.source import pack_directory
from blockfed.cli.nodes import LocalRegionsOption, create_node_processes
from blockfed.cli.options import DEFAULT_DIRECTORY, DirectoryOption, JsonOption, LauncherOption
from blockfed.cli.output import print_result
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.config import list_modalities
from blockfed.model.schema import format_names
from blockfed.operator.roster import read_roster
from blockfed.protocol.operators import GET_LATEST
from blockfed.protocol.rpc import Address, Empty
from blockfed.server.deployment.nodes import get_listen_host
from blockfed.site.code.job import parse_launcher
from blockfed.trial.masks import LocalOperator
from blockfed.trial.runner import CALL_TIMEOUT_SECONDS, Trial, TrialCode, enroll_roster

WORKER_COUNT = 1  # for each worker directory
PROBE_SECONDS = 1
START_ATTEMPT_COUNT = 120


def run_trial(
    script: Annotated[Path, typer.Argument(exists=True, help="A Python file, or a directory.")],
    roster: Annotated[Path, typer.Option(exists=True, dir_okay=False, help="As in `site invite`.")],
    arguments: Annotated[list[str] | None, typer.Argument(help="For the script, after --.")] = None,
    entry: Annotated[
        str | None, typer.Option(help="With a directory: run its bundle, as in `code publish`.")
    ] = None,
    launcher: LauncherOption = "",
    max_concurrent: Annotated[
        int | None,
        typer.Option(min=1, help="Run only this many jobs at once, each for one update."),
    ] = None,
    regions: LocalRegionsOption = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    as_json: JsonOption = False,
) -> None:
    """Run a training script for each site of a roster on this machine, until every job has ended.

    It starts the nodes unless they run. A job finds its directory in BLOCKFED_SITE_DIRECTORY.
    """
    if script.is_dir() != (entry is not None):
        raise ConfigurationError("give either a Python file, or a directory and its --entry")
    source = script if entry is None else _pack_bundle(script, entry, not launcher)
    code = TrialCode(source, parse_launcher(launcher), arguments or ())
    for number in (signal.SIGTERM, signal.SIGHUP):  # so that the jobs can save their progress
        if signal.getsignal(number) is not signal.SIG_IGN:  # as under nohup
            signal.signal(number, signal.default_int_handler)
    with contextlib.ExitStack() as resources:
        operator = resources.enter_context(LocalOperator(directory))
        _start_nodes(operator, resources, regions or [])
        modalities = list_modalities(operator.fetch_layout(None).schema.blocks)
        entries = read_roster(roster, modalities, (s.name for s in operator.get_registry().sites))
        jobs = enroll_roster(operator, entries, code)
        if isinstance(source, Bundle):
            operator.publish_code(source, timeout=CALL_TIMEOUT_SECONDS)
        trial = Trial(operator, jobs, max_concurrent, lambda text: typer.echo(text, err=True))
        resources.callback(trial.stop_jobs)
        status = trial.run()
    exit_statuses = {job.name: job.exit_status for job in jobs}
    result = {
        "version_number": status.latest.number,
        "is_finished": status.is_finished,
        "exit_statuses": exit_statuses,
    }
    print_result(
        result, f"Every job has ended. Version {status.latest.number} is the latest.", as_json
    )
    if names := [name for name, exit_status in exit_statuses.items() if exit_status]:
        raise BlockfedError(f"{script} failed at {format_names(names)}")


def _pack_bundle(directory: Path, entry: str, checks_requirements: bool) -> Bundle:
    bundle = pack_directory(directory, entry).bundle
    if checks_requirements and (missing := find_missing_requirements(bundle.manifest.requirements)):
        raise ConfigurationError(f"{directory} needs {', '.join(missing)}")
    return bundle


def _start_nodes(
    operator: LocalOperator, resources: contextlib.ExitStack, regions: list[str]
) -> None:
    hosts = {address.host for address in operator.connection.replicas}
    if remote_hosts := [
        host for host in hosts if not ip_address(get_listen_host(host)).is_loopback
    ]:
        raise ConfigurationError(
            f"{operator.directory} has replicas on {format_names(remote_hosts)}, and a trial would "
            "change their model; create a local federation with `blockfed init --directory trial`"
        )
    processes = []
    if not any(map(_is_listening, operator.connection.replicas)):  # else they may lack a leader
        processes = create_node_processes(operator.directory, WORKER_COUNT, regions)
    log_path = operator.directory / "nodes.log"
    for process in processes:
        process.log_path = log_path
        resources.callback(process.stop)
        process.start()
    for process in processes:
        resources.callback(process.request_stop)
    for _ in range(START_ATTEMPT_COUNT):
        if _is_serving(operator):
            return
        if not all(process.is_running for process in processes):
            break
    if not processes:
        raise BlockfedError(
            "a replica's port is in use, but no leader answers; see `blockfed health`"
        )
    raise BlockfedError(f"the nodes did not start; see {log_path}")


def _is_listening(address: Address) -> bool:
    try:
        socket.create_connection((address.host, address.port), PROBE_SECONDS).close()
    except ConnectionRefusedError:
        return False
    except TimeoutError:  # its backlog is full
        pass
    return True


def _is_serving(operator: LocalOperator) -> bool:
    try:
        operator.call(GET_LATEST, Empty(), PROBE_SECONDS)
    except TimeoutError:
        return False
    return True
