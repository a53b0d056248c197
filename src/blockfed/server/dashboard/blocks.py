"""Whether each block learns, and how many sites it lacks."""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from blockfed.model.ledger import HoldReason
from blockfed.protocol.operators import BlockStatus
from blockfed.server.dashboard.history import VersionSummary
from blockfed.server.dashboard.sites import SiteRow


class OutcomeRun(NamedTuple):
    """Consecutive rounds in which a block had the same outcome."""

    hold_reason: HoldReason | None
    start_index: int
    numbers: list[int]


@dataclass(frozen=True)
class BlockRow:
    name: str
    status: BlockStatus
    runs: list[OutcomeRun]
    site_count: int  # of those that could train it now
    missing_count: int

    @property
    def is_held(self) -> bool:
        return self.status.last_round.hold_reason not in (None, HoldReason.FROZEN)

    @property
    def round_count(self) -> int:
        return sum(len(run.numbers) for run in self.runs)

    @property
    def advance_count(self) -> int:
        return sum(len(run.numbers) for run in self.runs if not run.hold_reason)


def build_block_rows(
    blocks: Mapping[str, BlockStatus], sites: Sequence[SiteRow], rounds: Sequence[VersionSummary]
) -> list[BlockRow]:
    """Return the held blocks first, and then those with the fewest sites."""
    site_counts = Counter(block for site in sites for block in site.expected_blocks)
    missing_counts = Counter(block for site in sites for block in site.missing_blocks)
    rows = [
        BlockRow(name, status, list_runs(name, rounds), site_counts[name], missing_counts[name])
        for name, status in blocks.items()
    ]
    return sorted(rows, key=lambda row: (not row.is_held, not row.site_count, row.site_count))


def list_runs(block: str, rounds: Sequence[VersionSummary]) -> list[OutcomeRun]:
    reasons = {
        item.number: item.blocks[block].hold_reason for item in rounds if block in item.blocks
    }
    runs, start_index = [], len(rounds) - len(reasons)  # an appended block lacks the first rounds
    for reason, numbers in itertools.groupby(reasons, reasons.get):
        runs.append(OutcomeRun(reason, start_index, list(numbers)))
        start_index += len(runs[-1].numbers)
    return runs
