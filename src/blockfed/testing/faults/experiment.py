"""A local cluster under recorded load, with the waits and probes that faults need."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Iterable, Sequence

from blockfed.client.connection import open_network
from blockfed.concurrency import run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.operators import GET_LATEST, ClusterStatus
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import READ_CHUNKS, ChunkRequest
from blockfed.testing.cluster import LocalCluster, LocalNode
from blockfed.testing.faults.disks import list_stored_digests
from blockfed.testing.faults.load import Load
from blockfed.testing.faults.plan import RunDirectory
from blockfed.testing.history.events import (
    OBSERVER,
    OPERATOR,
    DiskAudit,
    Failure,
    Fetch,
    LatestRead,
    Outcome,
    Steps,
    Submit,
)
from blockfed.testing.history.probe import STEP_BLOCK, UNHELD_BLOCK
from blockfed.testing.record import Recorder, RecordReader

RECOVERY_TIMEOUT_SECONDS = 90
STEP_TIMEOUT_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 3


def poll_until(condition: Callable[[], object], timeout: float, interval: float = 0.05) -> bool:
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def wait_until(condition: Callable[[], object], description: str) -> None:
    if not poll_until(condition, RECOVERY_TIMEOUT_SECONDS):
        raise TimeoutError(f"expected {description} within {RECOVERY_TIMEOUT_SECONDS} s")


class Experiment:
    def __init__(self, run_directory: RunDirectory, cluster: LocalCluster, load: Load) -> None:
        self.run_directory = run_directory
        self.plan = run_directory.read_plan()
        self.cluster = cluster
        self.load = load
        self.recorder = Recorder(run_directory.record_directory, OPERATOR)
        self.random = random.Random(self.plan.seed)
        self.required_version_count = 0  # to be committed while the current fault lasts
        self.extension_count = 0
        self.second_study: Experiment | None = None  # only its record and its load are its own
        self._reader = RecordReader(run_directory.record_directory, "site-*")
        self._step_reader = RecordReader(run_directory.record_directory, "continuous-*")
        self._observer_reader = RecordReader(run_directory.record_directory, OBSERVER)
        self._submit_times: dict[tuple[str, int], float] = {}
        self._newest_submit_times: dict[int, float] = {}  # of the updates counted in each version

    def get_status(self) -> ClusterStatus:
        return self.cluster.operator.get_status(RECOVERY_TIMEOUT_SECONDS)

    def get_acknowledged_number(self) -> int:
        """Return the highest version in which a site knows that it was counted."""
        self._read_record()
        return max(self._newest_submit_times, default=0)

    def wait_for_progress(self, version_count: int) -> None:
        """Wait until `version_count` versions have counted updates that were sent from now on."""
        started_at = time.monotonic()

        def has_progressed() -> bool:
            self._read_record()
            return sum(t > started_at for t in self._newest_submit_times.values()) >= version_count

        suffix = f" in study {self.plan.study_name!r}" if self.plan.study_name else ""
        wait_until(has_progressed, f"{version_count} versions with new updates{suffix}")
        if self.second_study:
            self.second_study.wait_for_progress(version_count)

    def wait_for_continuous_updates(self) -> None:
        """Wait until each continuous site has committed a new step, and trained on a new version.

        Both of its deltas must not be zero, and its block must advance unless it has fewer than K
        sites: while a fault slows them, they may miss each other's rounds.
        """
        if not (absent_names := set(self.plan.probe.continuous_site_names)):
            return
        number = initial_number = self.get_status().latest.number
        min_contributors = self.plan.probe.min_contributors
        list_uncounted_sites = self._follow_steps(is_unheld=True)

        def are_committed() -> bool:
            nonlocal number
            latest_number = self.get_status().latest.number
            while number < latest_number:
                number += 1
                ledger = self.cluster.operator.get_record(number, RECOVERY_TIMEOUT_SECONDS).ledger
                updates = [update for update in ledger.updates if update.norms.get(STEP_BLOCK)]
                if len(updates) < min_contributors or ledger.blocks[STEP_BLOCK].step_norm:
                    absent_names.difference_update(
                        update.site
                        for update in updates
                        if update.base_version > initial_number and update.norms.get(UNHELD_BLOCK)
                    )
            return not (list_uncounted_sites() or absent_names)

        if not poll_until(are_committed, RECOVERY_TIMEOUT_SECONDS, self.plan.round_seconds):
            names = sorted(absent_names.union(list_uncounted_sites()))
            raise TimeoutError(
                f"expected new updates of {names} within {RECOVERY_TIMEOUT_SECONDS} s"
            )

    def wait_for_continuous_steps(self) -> None:
        """Wait until a version holds, of each continuous site, a step that it took from now on."""
        if self.second_study:
            self.second_study.wait_for_continuous_steps()
        if not self.plan.probe.continuous_site_names:
            return
        list_uncounted_sites = self._follow_steps(is_unheld=False)
        if not poll_until(lambda: not list_uncounted_sites(), RECOVERY_TIMEOUT_SECONDS):
            detail = f"new steps of {list_uncounted_sites()} within {RECOVERY_TIMEOUT_SECONDS} s"
            raise TimeoutError(f"expected {detail}")

    def wait_for_step(self) -> None:
        """Return during a random step of a round: the steps are too short to hit by chance."""
        step = self.random.choice(["any", "upload", "chunks/*.tmp", "candidates/*.jsonl"])
        delay, replica = self.random.random(), self.random.choice(self.cluster.replicas)
        if step == "any":
            time.sleep(delay * self.plan.round_seconds)
        elif step == "upload":
            update_count = self._read_record()
            poll_until(lambda: self._read_record() > update_count, STEP_TIMEOUT_SECONDS, 0.005)
            time.sleep(delay * 0.08)  # spans declare, stage, prepare, fold and record
        else:  # the replica is storing the next version, or has stored it and votes
            directory = replica.data_directory
            poll_until(lambda: not any(directory.glob(step)), STEP_TIMEOUT_SECONDS, 0.005)
            poll_until(lambda: any(directory.glob(step)), STEP_TIMEOUT_SECONDS, 0.002)

    def wait_for_replicas(self) -> None:
        """Wait until every replica can vote and holds every retained version."""
        number = self.get_acknowledged_number()

        def are_caught_up() -> bool:
            return all(
                status
                and status.is_caught_up
                and (status.stored_version or 0) >= number
                and not status.alerts
                for status in self.get_status().replicas.values()
            )

        wait_until(are_caught_up, "every replica to catch up")

    def probe_replicas(self, replicas: Iterable[LocalNode]) -> None:
        """Ask each replica itself for the latest version, and record the ones that answer."""

        async def probe_replica(node: LocalNode) -> None:
            network, _ = open_network(self.cluster.federation_directory)
            started_at, timeout = time.monotonic(), PROBE_TIMEOUT_SECONDS
            with contextlib.suppress(RequestError):
                async with network:
                    reply = await network.call(node.address, GET_LATEST, Empty(), timeout)
                event = LatestRead(actor=OPERATOR, number=reply.number, replica=node.name)
                self.recorder.append(event, started_at)

        asyncio.run(run_all(map(probe_replica, replicas)))

    def read_chunks(self, node: LocalNode, digests: Sequence[str]) -> dict[str, bytes]:
        """Return the chunks of `digests` that `node` serves, without verifying them."""

        async def read_payloads() -> dict[str, bytes]:
            network, _ = open_network(self.cluster.federation_directory)
            request, payloads = ChunkRequest(digests=tuple(digests)), {}
            async with network, network.download(node.address, READ_CHUNKS, request, 30) as frames:
                while header := await frames.read_header():
                    payloads[digests[header.index]] = bytes(await frames.read_payload())
            return payloads

        return asyncio.run(read_payloads())

    def read_disks(self, number: int | None = None) -> tuple[int, dict[str, set[str]]]:
        """Return what each replica holds of version `number`, by default the last acknowledged."""
        number = self.get_acknowledged_number() if number is None else number
        replicas = self.cluster.replicas
        return number, {n.name: list_stored_digests(n.data_directory, number) for n in replicas}

    def record_disk_audit(self, number: int, stored_digests: dict[str, set[str]]) -> None:
        digest = self.cluster.operator.get_record(number, RECOVERY_TIMEOUT_SECONDS).digest
        holders = frozenset(name for name, digests in stored_digests.items() if digest in digests)
        self.recorder.append(DiskAudit(actor=OPERATOR, number=number, replicas=holders))

    def record_failure(self, detail: str) -> None:
        self.recorder.append(Failure(actor=OPERATOR, detail=detail))

    def _follow_steps(self, *, is_unheld: bool) -> Callable[[], list[str]]:
        """Return a function that lists the continuous sites with no counted step from now on.

        With `is_unheld`, it reads the block that needs one contributor.
        """
        started_at, names = time.monotonic(), self.plan.probe.continuous_site_names
        first_indexes: dict[str, int] = {}
        uncounted_names = set(names)

        def list_uncounted_sites() -> list[str]:
            for event in self._step_reader.read_new_events():
                if isinstance(event, Steps) and event.started_at > started_at:
                    first_indexes.setdefault(event.actor, event.first_index)
            for event in self._observer_reader.read_new_events():
                if not isinstance(event, Fetch):
                    continue
                if content := event.unheld_steps if is_unheld else event.steps:
                    rows = dict(zip(names, self.plan.probe.decode_steps(content), strict=True))
                    uncounted_names.difference_update(
                        name for name, index in first_indexes.items() if rows[name][index:].any()
                    )
            return sorted(uncounted_names)

        return list_uncounted_sites

    def _read_record(self) -> int:
        """Index the sites' new events, and return the count of updates so far."""
        for event in self._reader.read_new_events():
            if isinstance(event, Submit):
                self._submit_times[event.actor, event.sequence] = event.started_at
            elif isinstance(event, Outcome) and event.version_number and event.counted_blocks:
                self._newest_submit_times[event.version_number] = max(
                    self._newest_submit_times.get(event.version_number, 0),
                    self._submit_times[event.actor, event.sequence],
                )
        return len(self._submit_times)
