"""Applies the fault suite's history checker to what simulated sites sent and received.

The fault suite decodes each version's contributors from its values. Simulated deltas cannot be
decoded, so the contributors come from the outcomes, and `Reference` checks the values against them.
"""

from collections.abc import Iterator, Mapping, Sequence
from typing import Any

from blockfed.model.manifest import Manifest
from blockfed.model.record import Digest, compute_digest
from blockfed.simulation.control import SiteResult
from blockfed.simulation.population import SitePlan
from blockfed.simulation.workload import Workload
from blockfed.testing.history.checker import check_promises
from blockfed.testing.history.contributions import Contributions
from blockfed.testing.history.events import (
    OPERATOR,
    Accept,
    BlockObservation,
    Event,
    Fetch,
    LatestRead,
    Outcome,
    Submit,
)
from blockfed.testing.history.index import History, UpdateKey, Violation


def observe_blocks(
    manifest: Manifest, digests_by_block: Mapping[str, Sequence[Digest]]
) -> dict[str, BlockObservation]:
    """Summarize the blocks of `manifest` of which a site holds the chunks `digests_by_block`."""
    return {
        name: BlockObservation(
            revision=manifest.blocks[name].revision,
            digest=compute_digest("".join(digests).encode())[:16],
        )
        for name, digests in digests_by_block.items()
    }


class HistoryChecker:
    """Collects the verified versions, and is the `Rules` of the workload's federation."""

    def __init__(self, workload: Workload, sites: Sequence[SitePlan], replica_count: int) -> None:
        self.site_names = [site.name for site in sites]
        self.block_names = [block.name for block in workload.blocks]
        self.replica_count = replica_count
        self.max_staleness = workload.rounds.max_staleness
        self._sites = sites
        self._permitted_blocks = {site.name: list(site.example_counts) for site in sites}
        self._min_contributors = {
            block.name: workload.get_min_contributors(block.modalities) for block in workload.blocks
        }
        self._exports: dict[int, Fetch] = {}  # by version number
        self._contributions = Contributions()

    def get_permitted_blocks(self, site: str) -> Sequence[str]:
        return self._permitted_blocks.get(site, self.block_names)

    def get_min_contributors(self, block: str) -> int:
        return self._min_contributors[block]

    def add_version(self, manifest: Manifest) -> None:
        """Record a version that the driver has downloaded."""
        digests = {name: [c.digest for c in e.chunks] for name, e in manifest.blocks.items()}
        self._exports[manifest.number] = Fetch(
            actor=OPERATOR, number=manifest.number, blocks=observe_blocks(manifest, digests)
        )

    def add_contributions(
        self, number: int, counted: Sequence[SiteResult], eligible_blocks: set[str]
    ) -> None:
        """Record the updates against which `eligible_blocks` of the version have been checked."""
        old, new = self._exports[number - 1].blocks, self._exports[number].blocks
        self._contributions.advanced_blocks[number] = {
            name for name in self.block_names if old[name].digest != new[name].digest
        }
        self._contributions.required_holds.update(
            (number, name) for name in self.block_names if name not in eligible_blocks
        )
        sites = [self._sites[result.site_index] for result in counted]
        for site, result in zip(sites, counted, strict=True):
            if blocks := eligible_blocks.intersection(site.example_counts):
                key = UpdateKey(site.name, result.round_number)
                self._contributions.counted_blocks.setdefault(key, {})[number] = blocks

    def build_events(
        self, results: Sequence[SiteResult], clock_names: Mapping[int, str], final_number: int
    ) -> list[Event]:
        """Return the history of `results`, which are in the order of their rounds.

        `clock_names` has a name by site index. A late update without an outcome has no result.
        """
        events: list[Event] = list(self._exports.values())
        for result in results:
            events += self._build_site_events(result, clock_names[result.site_index])
        return [*events, LatestRead(actor=OPERATOR, number=final_number, is_final=True)]

    def check_events(self, events: Sequence[Event]) -> list[Violation]:
        return check_promises(History(self, events), self._contributions)

    def _build_site_events(self, result: SiteResult, clock: str) -> Iterator[Event]:
        site, sequence = self._sites[result.site_index], result.round_number

        def build_fields(started_at: float, finished_at: float) -> dict[str, Any]:
            return {
                "actor": site.name,
                "clock": clock,
                "started_at": started_at,
                "finished_at": finished_at,
            }

        yield Submit(
            **build_fields(result.submitted_at, result.submitted_at),
            sequence=sequence,
            base_version=result.base_version,
            example_counts=site.example_counts,
        )
        if result.accepted_at is not None:
            yield Accept(**build_fields(result.submitted_at, result.accepted_at), sequence=sequence)
        if result.outcome or result.refusal_reason:
            yield Outcome(
                **build_fields(result.submitted_at, result.outcome_at or result.submitted_at),
                **(
                    result.outcome.model_dump(include=set(Outcome.model_fields))
                    if result.outcome
                    else {}
                ),
                sequence=sequence,
                refusal_reason=result.refusal_reason,
            )
        if result.fetch:
            yield result.fetch.replace(clock=clock)
