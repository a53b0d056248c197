"""Bounded samples of the committed versions, from this replica's own records."""

import asyncio
from collections import deque
from collections.abc import Sequence

from blockfed.concurrency import get_monotonic_time
from blockfed.model.layout import Layout
from blockfed.model.manifest import VersionId
from blockfed.model.version import VersionRecord
from blockfed.server.coordinator.rules.metrics import average_training_metrics
from blockfed.server.dashboard.history import RECENT_VERSION_COUNT, VersionSummary
from blockfed.server.replica.history import History

MAX_SAMPLE_COUNT = 128
SCAN_SECONDS = 0.5  # for each overview; the next one continues


def select_numbers(numbers: Sequence[int]) -> list[int]:
    """Return the last `numbers` and a stride through all. A power of two keeps samples stable."""
    stride = 1 << (len(numbers) // MAX_SAMPLE_COUNT).bit_length()
    return sorted({*numbers[::stride], *numbers[-RECENT_VERSION_COUNT:]})


class VersionSampler:
    """Samples all versions. It reads each sampled ledger once, and again after a revocation."""

    def __init__(self, history: History, layout: Layout) -> None:
        self._history = history
        self._layout = layout
        self._summaries: dict[int, VersionSummary] = {}
        self._revoked_sites: frozenset[str] = frozenset()

    async def list_summaries(self, revoked_sites: frozenset[str]) -> list[VersionSummary]:
        if revoked_sites != self._revoked_sites:
            self._summaries, self._revoked_sites = {}, revoked_sites
        cached, summaries = self._summaries, {}
        for number in select_numbers(range(1, self._history.highest_number + 1)):
            if number not in cached and (record := await _read_record(self._history, number)):
                cached[number] = await asyncio.to_thread(self._summarize, record, revoked_sites)
            if number in cached:
                summaries[number] = cached[number]
        if revoked_sites == self._revoked_sites:
            self._summaries = summaries
        return list(summaries.values())

    def _summarize(self, record: VersionRecord, revoked_sites: frozenset[str]) -> VersionSummary:
        manifest, ledger = record.manifest, record.ledger
        metrics, updates = (
            ledger.metrics,
            [u for u in ledger.updates if u.site not in revoked_sites],
        )
        if len(updates) < len(ledger.updates):
            layout = self._layout.select_extensions(manifest.extensions)
            metrics = average_training_metrics(layout, updates)
        return VersionSummary(
            manifest.number,
            sum(len(ledger.get_hold_reasons(u)) < len(u.example_counts) for u in ledger.updates),
            ledger.blocks,
            metrics,
            manifest.rollback_of,
            is_round=bool(ledger.blocks),
            hyperparameters=manifest.hyperparameters,
            round_counts={name: entry.round_count for name, entry in manifest.blocks.items()},
        )


class EvaluationSampler:
    """Samples the evaluated versions. Any ledger may have a report, so it reads each one once."""

    def __init__(self, history: History) -> None:
        self._history = history
        self._evaluated_numbers: set[int] = set()
        self._highest_number = 0  # of the ledgers that were queued
        self._unread_numbers: list[int] = []  # ascending, and read from the end
        self._missing_numbers: deque[int] = deque()  # this replica may still copy their records

    @property
    def unread_count(self) -> int:
        return len(self._unread_numbers)

    async def list_numbers(self) -> list[int]:
        self._unread_numbers += range(self._highest_number + 1, self._history.highest_number + 1)
        self._highest_number = max(self._highest_number, self._history.highest_number)
        deadline = get_monotonic_time() + SCAN_SECONDS
        for _ in range(len(self._unread_numbers) + len(self._missing_numbers)):
            queue = self._unread_numbers or self._missing_numbers
            if not queue or get_monotonic_time() > deadline:
                break
            self._missing_numbers.appendleft(number := queue.pop())  # also if the read is cancelled
            if record := await _read_record(self._history, number):
                reports = record.ledger.evaluations.reports
                self._evaluated_numbers.update(report.version_number for report in reports)
                if number in self._missing_numbers:  # else a concurrent call has read it too
                    self._missing_numbers.remove(number)
        return select_numbers(sorted(self._evaluated_numbers))


async def _read_record(history: History, number: int) -> VersionRecord | None:
    if not (digest := history.get_digest(number)):
        return None
    records = await history.read_local_chain(VersionId(number=number, digest=digest), max_count=1)
    return records[0] if records else None
