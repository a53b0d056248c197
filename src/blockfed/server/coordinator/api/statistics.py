"""The handlers of the data check. Only etcd holds the reports, so they cost a round nothing."""

import asyncio
import time
from collections import Counter

from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, HoldReason
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Empty, Peer
from blockfed.protocol.statistics import (
    BlockForecast,
    SiteStatistics,
    StatisticsReport,
    StatisticsReports,
)
from blockfed.server.coordinator.records import STATISTICS_PREFIX
from blockfed.server.coordinator.rules.example_threshold import find_smallest_cohorts
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.term import LeaderTerm
from blockfed.server.metadata.store import StoreUnavailableError


async def report_statistics(term: LeaderTerm, peer: Peer, request: StatisticsReport) -> Empty:
    site, store = await term.get_enrolled_site(peer), term.state_store
    counts = {
        name: n for name, n in request.block_counts.items() if name in store.round.layout.blocks
    }
    fields = dict(request.replace(block_counts=counts))
    record = SiteStatistics(
        **fields, credential_id=site.credential_id, reported_at=int(time.time())
    )
    await store.run_site_request(
        lambda: store.save_records({STATISTICS_PREFIX + site.name: record})
    )
    return Empty()


async def get_statistics(term: LeaderTerm, _peer: Peer, _request: Empty) -> StatisticsReports:
    await term.confirm_leadership()
    store, reports, updates = term.state_store, {}, []
    try:
        values = await store.read_values(STATISTICS_PREFIX)
    except StoreUnavailableError as error:
        raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
    for key, value in values.items():
        site = store.sites.get(key.removeprefix(STATISTICS_PREFIX))
        report = SiteStatistics.decode(value)
        if site and site.credential_id == report.credential_id:
            reports[site.name] = report
            if site.name in store.training_sites:
                updates.append(_predict_update(store.round.layout, site, report))
        await asyncio.sleep(0)
    return StatisticsReports(
        reports=reports,
        missing_sites=tuple(sorted(store.training_sites - reports.keys())),
        blocks=_forecast_blocks(store, [update for update in updates if update.example_counts]),
    )


def _predict_update(layout: Layout, site: SiteRecord, report: SiteStatistics) -> AcceptedUpdate:
    permitted_blocks, counts = layout.get_permitted_blocks(site.modalities), report.block_counts
    return AcceptedUpdate(
        site=site.name,
        update_id="",
        base_version=max(site.removal_versions.values(), default=0) + 1,
        example_counts={block: counts[block] for block in permitted_blocks if counts.get(block)},
        trained_counts=report.trained_counts,
        weight_factor=1,
        norms={},
        metrics={},
    )


def _forecast_blocks(store: StateStore, updates: list[AcceptedUpdate]) -> dict[str, BlockForecast]:
    layout, settings, forecasts = store.round.layout, store.state.settings, {}
    site_counts = Counter(block for update in updates for block in update.example_counts)
    cohorts = find_smallest_cohorts(layout.schema, settings, updates, store.sites)
    for name, block in layout.blocks.items():
        cohort, min_contributors = cohorts.get(name), settings.get_min_contributors(block.config)
        conditions = {
            HoldReason.FROZEN: name in settings.frozen_blocks,
            HoldReason.TOO_FEW_CONTRIBUTORS: site_counts[name] < min_contributors,
            HoldReason.TOO_FEW_EXAMPLES: cohort and cohort.example_count < cohort.min_examples,
        }
        if block.trainable_chunks:
            forecasts[name] = BlockForecast(
                site_count=site_counts[name],
                min_contributors=min_contributors,
                example_count=cohort.example_count if cohort else None,
                min_examples=cohort.min_examples if cohort else None,
                hold_reason=next(filter(conditions.get, conditions), None),
            )
    return forecasts
