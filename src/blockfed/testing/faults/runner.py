"""Runs a seeded sequence of faults against a local cluster, and checks the record."""

import logging
import random
import re
import time
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Literal

from blockfed.client.connection import CONNECTION_FILE_NAME
from blockfed.model.ledger import HoldReason
from blockfed.protocol.errors import RequestError
from blockfed.protocol.evaluation import GET_EVALUATION
from blockfed.protocol.operators import VersionNumber
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import (
    AUTHORITY_DIRECTORY_NAME,
    CertificateAuthority,
    generate_credential_id,
)
from blockfed.storage.records import write_record
from blockfed.testing.cluster import LocalCluster
from blockfed.testing.faults import disks
from blockfed.testing.faults.catalog import (
    COMBINED_FAULT_TYPES,
    DEGRADED_FAULT_TYPES,
    EXTENDED_FAULT_TYPES,
    FAULT_TYPES,
    MASKED_FAULT_TYPES,
    NESTED_FAULT_TYPES,
    REGION_FAULT_TYPES,
)
from blockfed.testing.faults.experiment import RECOVERY_TIMEOUT_SECONDS, Experiment
from blockfed.testing.faults.load import Load
from blockfed.testing.faults.plan import MACHINE_REGIONS, REGION_LINKS, Plan, RunDirectory
from blockfed.testing.faults.second_study import run_second_study
from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.history import Violation
from blockfed.testing.history.events import (
    OBSERVER,
    OPERATOR,
    Fault,
    Report,
    ResidualLoss,
    Scan,
    SealedLoss,
    Summary,
)
from blockfed.testing.history.ternary import list_lost_chunks
from blockfed.testing.record import read_events

# "brief" ends before any timeout, "sustained" outlasts them, and "nested" adds a second fault.
Mode = Literal["brief", "sustained", "nested"]
Schedule = Sequence[tuple[str, Mode]]

MODES: tuple[Mode, ...] = ("brief", "sustained", "sustained", "nested")
OUTAGE_SECONDS = 8  # longer than the leader and worker timeouts
SUSTAINED_VERSION_COUNT = 3
UNENROLLED_SITE = "unenrolled"
ALL_FAULT_TYPES = (
    FAULT_TYPES
    | EXTENDED_FAULT_TYPES
    | DEGRADED_FAULT_TYPES
    | COMBINED_FAULT_TYPES
    | MASKED_FAULT_TYPES
    | REGION_FAULT_TYPES
    | NESTED_FAULT_TYPES
)

logger = logging.getLogger(__name__)


def draw_schedule(seed: int, fault_count: int, names: Sequence[str] = ()) -> Schedule:
    """Return `fault_count` faults, in shuffled passes over `names` or over all types."""
    generator, names = random.Random(seed), names or list(FAULT_TYPES)
    passes = (generator.sample(names, len(names)) for _ in range(0, fault_count, len(names)))
    return [(name, generator.choice(MODES)) for order in passes for name in order][:fault_count]


def run_faults(
    directory: Path, plan: Plan, schedule: Schedule, **sections: Mapping[str, object]
) -> list[Violation]:
    """Return the violations in a run of `schedule`. The first hang ends the run."""
    run_directory, probe = RunDirectory(directory), plan.probe
    run_directory.write_plan(plan, **sections)
    paths = run_directory.config_path, run_directory.model_path, run_directory.path
    memory_bytes = 2 * probe.chunk_bytes if probe.is_masked else None  # so that scans see uploads
    with LocalCluster(
        *paths,
        probe.replica_count,
        plan.worker_count,
        staging_memory_bytes=memory_bytes,
        workers_per_machine=plan.workers_per_machine,
        regions=MACHINE_REGIONS if plan.has_regions else (),
        region_links=REGION_LINKS if plan.has_regions else (),
    ) as cluster:

        def locate_site(site: str, pid: int) -> None:
            if site != OBSERVER:  # exited sites of every region wait for its record
                cluster.set_site_region(site, pid, plan.get_site_region(site))

        run_directory.enroll_sites(cluster.operator)
        on_start = locate_site if plan.has_regions else None
        with (
            run_second_study(run_directory, cluster, on_start, sections) as second_study,
            Load(run_directory, plan.actor_names, on_start) as load,
        ):
            experiment = Experiment(run_directory, cluster, load)
            experiment.second_study = second_study
            try:
                experiment.wait_for_progress(1)
                experiment.wait_for_continuous_steps()
                for index, (name, mode) in enumerate(schedule):
                    experiment.random.seed(f"{plan.seed}/{index}")
                    _run_fault(experiment, name, mode)
                    _scan_for_plaintext(experiment)
                _audit_disks(experiment)
                _fetch_as_unenrolled_site(experiment)
                load.finish()
                if second_study:
                    second_study.load.finish()
                _read_summaries(experiment)
                _read_sealed_losses(experiment)
                _read_residual_losses(experiment)
            except TimeoutError as error:
                experiment.record_failure(str(error))
            _check_exits(experiment)
            _check_logs(experiment)
    second_violations = second_study.run_directory.check_record() if second_study else []
    return [*run_directory.check_record(), *second_violations]


def _run_fault(experiment: Experiment, name: str, mode: Mode) -> None:
    is_progress_required = mode == "sustained" and ALL_FAULT_TYPES[name].is_tolerated
    experiment.required_version_count = SUSTAINED_VERSION_COUNT if is_progress_required else 0
    with _inject_fault(experiment, name, mode):
        if is_progress_required:
            experiment.wait_for_progress(SUSTAINED_VERSION_COUNT)
            experiment.wait_for_continuous_updates()
        elif mode == "nested":
            time.sleep(experiment.random.uniform(0, OUTAGE_SECONDS / 2))
            with _inject_fault(experiment, experiment.random.choice([*NESTED_FAULT_TYPES]), mode):
                time.sleep(experiment.random.uniform(0, OUTAGE_SECONDS))
        else:
            time.sleep(OUTAGE_SECONDS if mode == "sustained" else experiment.random.uniform(0, 2))
    undone_at = time.monotonic()
    experiment.wait_for_progress(1)
    experiment.wait_for_continuous_steps()
    logger.info("recovered %.1f s after the fault ended", time.monotonic() - undone_at)


@contextmanager
def _inject_fault(experiment: Experiment, name: str, mode: Mode) -> Iterator[None]:
    fault_type = ALL_FAULT_TYPES[name]
    nodes = fault_type.select(experiment)
    started_at, targets = time.monotonic(), tuple(node.name for node in nodes)
    logger.info("%s (%s) %s", name, mode, " ".join(targets))
    try:
        with fault_type.inject(experiment, nodes):
            yield
    finally:
        workers = frozenset(node.name for node in nodes if node in experiment.cluster.workers)
        event = Fault(actor=OPERATOR, name=name, targets=targets, workers=workers)
        event = event.replace(region_sites=_list_region_sites(experiment, workers))
        for study in filter(None, (experiment, experiment.second_study)):
            study.recorder.append(event, started_at)
    _check_exits(experiment)


def _list_region_sites(experiment: Experiment, failed_workers: frozenset[str]) -> frozenset[str]:
    plan = experiment.plan
    workers = experiment.cluster.workers[: plan.worker_count]
    regions = {node.region for node in workers if node.region and node.name not in failed_workers}
    return frozenset(
        s for s in plan.actor_names if regions and plan.get_site_region(s) not in regions
    )


def _audit_disks(experiment: Experiment) -> None:
    """Record which disks hold the recent versions, and whether any holds private values."""
    cluster, record = experiment.cluster, experiment.recorder.append
    experiment.wait_for_replicas()
    retained_numbers = experiment.get_status().retained_versions
    for number in retained_numbers[-experiment.plan.retained_version_count // 2 :]:
        experiment.record_disk_audit(*experiment.read_disks(number))
    for node in cluster.nodes:
        has_marker = disks.has_private_marker(node.directory)
        record(Scan(actor=OPERATOR, location=node.name, has_private_marker=has_marker))


def _scan_for_plaintext(experiment: Experiment) -> None:
    for node in experiment.cluster.nodes if experiment.plan.probe.is_masked else ():
        event = Scan(actor=OPERATOR, location=node.name, has_private_marker=False)
        has_update = disks.has_plaintext_update(node.directory, node.pid)
        experiment.recorder.append(event.replace(has_plaintext_update=has_update))


def _read_residual_losses(experiment: Experiment) -> None:
    """Record the ledgers' claims, which the next steps of those chunks must agree with."""
    if experiment.plan.probe.encodings.download != "ternary":
        return
    operator = experiment.cluster.operator
    layout = operator.fetch_layout(RECOVERY_TIMEOUT_SECONDS)
    for number in range(1, experiment.get_status().latest.number + 1):
        ledger = operator.get_record(number, RECOVERY_TIMEOUT_SECONDS).ledger
        if chunks := list_lost_chunks(layout, ledger):
            experiment.recorder.append(ResidualLoss(actor=OPERATOR, number=number, chunks=chunks))


def _read_sealed_losses(experiment: Experiment) -> None:
    """Record the ledgers' claims. The checker also needs a member that could not resend."""
    last_number = experiment.get_status().latest.number if experiment.plan.probe.is_masked else 0
    for number in range(1, last_number + 1):
        record = experiment.cluster.operator.get_record(number, RECOVERY_TIMEOUT_SECONDS)
        if blocks := frozenset(
            block
            for block, health in record.ledger.blocks.items()
            if health.hold_reason is HoldReason.SEALED_UPDATE_LOST
        ):
            event = SealedLoss(actor=OPERATOR, number=number, blocks=blocks, is_from_ledger=True)
            experiment.recorder.append(event)


def _read_summaries(experiment: Experiment) -> None:
    events = read_events(experiment.run_directory.record_directory, "site-*")
    for number in sorted({event.number for event in events if isinstance(event, Report)}):
        request = VersionNumber(number=number)
        reply = experiment.cluster.operator.call(GET_EVALUATION, request, RECOVERY_TIMEOUT_SECONDS)
        experiment.recorder.append(Summary(actor=OPERATOR, number=number, metrics=reply.metrics))


def _fetch_as_unenrolled_site(experiment: Experiment) -> None:
    cluster = experiment.cluster
    directory = experiment.run_directory.sites_directory / UNENROLLED_SITE
    authority = CertificateAuthority(cluster.federation_directory / AUTHORITY_DIRECTORY_NAME)
    peer = Peer(Role.SITE, UNENROLLED_SITE, generate_credential_id())
    authority.issue_credentials(peer, directory)
    write_record(directory / CONNECTION_FILE_NAME, cluster.operator.connection)
    with RecordingSite(experiment.run_directory, UNENROLLED_SITE) as site, suppress(RequestError):
        site.fetch_version()


def _check_exits(experiment: Experiment) -> None:
    for node in experiment.cluster.nodes:
        if node.exit_status is not None:
            experiment.record_failure(f"{node.name} exited with status {node.exit_status}")


def _check_logs(experiment: Experiment) -> None:
    for node in experiment.cluster.nodes:
        for trace in re.findall(r"Traceback \(most recent.*(?:\n .*)*", node.read_log()):
            experiment.record_failure(f"{node.name} logged an unhandled exception:\n{trace}")
