"""What one site process does: continuous, uneven and sometimes faulty training."""

import logging
import os
import random
import signal
import sys
import time
import traceback
from collections.abc import Callable
from contextlib import nullcontext
from pathlib import Path

from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.progress import ProgressCallback
from blockfed.client.version_cache import Version
from blockfed.protocol.errors import RefusalReason
from blockfed.testing.faults.plan import RunDirectory
from blockfed.testing.faults.proxy import limit_connections
from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.history.events import (
    OBSERVER,
    READER,
    ConnectionLimit,
    Failure,
    Fetch,
    LatestRead,
    Submit,
)
from blockfed.testing.history.probe import PRIVATE_BLOCK
from blockfed.testing.record import RecordReader
from blockfed.transport.links import limit_estimate

# Relative frequencies. With "offline" the site closes its client once it is accepted. With
# "prefetch" it waits for the next version before its outcome.
BEHAVIOR_WEIGHTS = {
    "normal": 20,
    "prefetch": 30,
    "slow_upload": 25,
    "offline": 6,
    "retry": 6,
    "stale": 4,
    "defect": 4,
    "duplicate": 3,
    "crash": 2,
}
# With "exit" the site persists its update, and returns only when a resent one would be stale.
EXTENDED_BEHAVIOR_WEIGHTS = BEHAVIOR_WEIGHTS | {"exit": 20, "buffer_only": 25, "evaluate": 25}
OVERLAP_WEIGHT = 30
READS_PER_ROUND = 8
METRICS = ("auc", "dice")
DEFECTS = (
    RefusalReason.NON_FINITE_VALUE,
    RefusalReason.SCHEMA_MISMATCH,
    RefusalReason.BLOCK_NOT_PERMITTED,
    RefusalReason.INVALID_EXAMPLE_COUNT,
)


class Trainer:
    def __init__(self, site: RecordingSite) -> None:
        self._site = site
        self._plan = site.plan
        self._random = random.Random(f"{site.plan.seed}/{site.name}/{len(site.earlier_events)}")
        self._last_base_number = -1
        self._observer_reader = RecordReader(site.run_directory.record_directory, OBSERVER)
        self._observed_number = -1

    def run(self, is_stop_requested: Callable[[], bool]) -> None:
        self._site.resume_earlier_updates()
        weights = EXTENDED_BEHAVIOR_WEIGHTS if self._plan.is_extended else BEHAVIOR_WEIGHTS
        if self._plan.has_overlapping_updates:
            weights = weights | {"overlap": OVERLAP_WEIGHT}
        while not is_stop_requested():
            [behavior] = self._random.choices([*weights], [*weights.values()])
            self._run_update(behavior)

    def _run_update(self, behavior: str) -> None:
        site, is_partial = self._site, self._random.random() < 0.5
        after = self._random.choice([None, self._last_base_number])
        base = site.fetch_version(after=after, site_blocks_only=is_partial)
        self._last_base_number = base.number
        max_staleness = self._plan.probe.max_staleness
        if behavior == "stale":
            self._sleep_rounds(self._random.uniform(max_staleness - 1, max_staleness + 2))
        else:
            self._sleep_rounds(self._random.lognormvariate(-1.5, 1))

        if behavior == "evaluate":
            for metric in self._random.choices(METRICS, k=2):
                site.report_evaluation(base, metric)

        if behavior == "overlap":
            self._run_overlapping_updates(base)
            return
        update = self._create_update(base, behavior)
        submission = site.submit_update(update, base, self._build_callback(behavior))
        if submission and behavior == "offline":
            site.record_disconnect()
            site.client.close(persist=False)
            self._sleep_rounds(self._random.uniform(1, 2 * max_staleness))
            site.resume_update(update)
            return
        if submission and (behavior == "exit" or site.run_directory.exit_path.exists()):
            site.exit_client(update)
            self._wait_for_observed_version(base.number + max_staleness + 1)
            site.resume_update(update)
            return
        if submission and behavior == "prefetch":
            site.fetch_version(after=base.number, site_blocks_only=is_partial)
        site.wait_for_outcome(update, submission)
        if behavior in ("retry", "duplicate"):
            self._sleep_rounds(self._random.choice([0, 0, max_staleness + 1]))
            update = update if behavior == "retry" else self._create_update(base, "normal")
            site.wait_for_outcome(update, site.submit_update(update, base))

    def _run_overlapping_updates(self, base: Version) -> None:
        """Start an update on the next version while the one on `base` has no outcome."""
        site = self._site
        next_base = site.fetch_version(after=base.number)
        self._last_base_number = next_base.number
        first = self._create_update(base, "normal")
        send = self._random.choice([site.start_update, site.submit_update])
        submissions = [(first, send(first, base, self._build_callback("slow_upload")))]
        second = self._create_update(next_base, "normal")
        submissions.append((second, site.start_update(second, next_base)))
        is_offline = self._random.random() < 0.3
        if is_offline:
            site.record_disconnect()
            site.client.close(persist=self._random.random() < 0.5)
            self._sleep_rounds(self._random.uniform(0, 1))
            site.reopen_client()
        for update, submission in submissions:
            if submission and is_offline:
                site.resume_update(update)
            else:
                site.wait_for_outcome(update, submission)

    def _create_update(self, base: Version, behavior: str) -> Submit:
        blocks = self._plan.probe.get_permitted_blocks(self._site.name)
        blocks = [block for block in blocks if f"{block}.weight" in base.tensors]
        if self._random.random() < 0.25:
            blocks = self._random.sample(blocks, self._random.randint(1, len(blocks)))
        # The bounds keep the smallest weight far above float32 rounding.
        counts = {b: min(20 + int(self._random.lognormvariate(4, 1)), 500) for b in blocks}
        defect = self._random.choice(DEFECTS) if behavior == "defect" else None
        if defect is RefusalReason.BLOCK_NOT_PERMITTED:
            counts[PRIVATE_BLOCK] = 1
        elif defect is RefusalReason.INVALID_EXAMPLE_COUNT:
            counts[blocks[0]] = -1
        frozen_blocks = (
            b for b in blocks if behavior == "buffer_only" and self._random.random() < 0.7
        )
        return self._site.create_update(base, counts, defect, frozenset(frozen_blocks))

    def _wait_for_observed_version(self, number: int) -> None:
        """Follow the observer's record, because a client of this site would resend its update."""
        deadline = time.monotonic() + self._plan.call_timeout_seconds
        while self._observed_number < number:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the observer has not fetched version {number}")
            self._sleep_rounds(0.25)
            for event in self._observer_reader.read_new_events():
                if isinstance(event, Fetch):
                    self._observed_number = event.number

    def _build_callback(self, behavior: str) -> ProgressCallback | None:
        crash_fraction = self._random.random()
        chunk_seconds = self._random.uniform(0, 0.08) * self._plan.round_seconds

        def crash_process(completed_bytes: int, total_bytes: int) -> None:
            if completed_bytes >= crash_fraction * total_bytes:
                self._site.record_disconnect()
                os.kill(os.getpid(), signal.SIGKILL)

        def delay_upload(_completed_bytes: int, _total_bytes: int) -> None:
            time.sleep(min(chunk_seconds, 0.5))

        return {"crash": crash_process, "slow_upload": delay_upload}.get(behavior)

    def _sleep_rounds(self, round_count: float) -> None:
        time.sleep(round_count * self._plan.round_seconds)


def observe_versions(site: RecordingSite, is_stop_requested: Callable[[], bool]) -> None:
    """Fetch every version in order, and end with the history's final read."""
    number = max((e.number for e in site.earlier_events if isinstance(e, Fetch)), default=-1)
    while True:
        is_final, started_at = is_stop_requested(), time.monotonic()
        try:
            number = site.fetch_version(number + 1).number
        except VersionUnavailableError:
            if is_final:
                event = LatestRead(actor=site.name, number=number, is_final=True)
                site.recorder.append(event, started_at)
                return
            time.sleep(min(site.plan.round_seconds / 4, 1))


def read_by_number(site: RecordingSite, is_stop_requested: Callable[[], bool]) -> None:
    """Each fetch by number takes a lease, which must not delay a round."""
    while not is_stop_requested():
        number = site.fetch_version().number
        for _ in range(READS_PER_ROUND):
            site.fetch_version(number)
            time.sleep(site.plan.round_seconds / READS_PER_ROUND)


def _record_connection_limits(site: RecordingSite, actual_limit: int | None) -> None:
    def record_limit(_: logging.LogRecord) -> bool:
        site.recorder.append(ConnectionLimit(actor=site.name, actual_limit=actual_limit))
        return True

    limit_estimate.logger.setLevel(logging.INFO)
    limit_estimate.logger.addFilter(record_limit)


def run_site(run_directory: RunDirectory, name: str) -> None:
    """Run until the site's stop file exists or its parent exits. Any error is recorded."""
    stop_path, parent_pid = run_directory.get_stop_path(name), os.getppid()

    def is_stop_requested() -> bool:
        if os.getppid() != parent_pid:
            sys.exit(1)
        return stop_path.exists()

    limit = run_directory.read_plan().connection_limits.get(name)
    with (
        limit_connections(limit) if limit else nullcontext(),
        RecordingSite(run_directory, name, name == OBSERVER) as site,
    ):
        _record_connection_limits(site, limit)
        try:
            if name == OBSERVER:
                observe_versions(site, is_stop_requested)
            elif name == READER:
                read_by_number(site, is_stop_requested)
            elif name in site.plan.probe.continuous_site_names:  # only these need PyTorch
                from blockfed.testing.faults.continuous_site import train_continuously

                train_continuously(site, is_stop_requested)
            else:
                Trainer(site).run(is_stop_requested)
        except Exception:
            site.recorder.append(Failure(actor=name, detail=traceback.format_exc(limit=-3)))


if __name__ == "__main__":
    run_site(RunDirectory(Path(sys.argv[1])), sys.argv[2])
