"""Collects the workers' cosines after each commit. No step of a round waits for this."""

import asyncio
import logging
from collections import defaultdict
from typing import NoReturn

from blockfed.concurrency import run_all
from blockfed.model.version import VersionRecord
from blockfed.protocol.activity import AgreementReport
from blockfed.protocol.errors import RequestError
from blockfed.protocol.workers import MEASURE_AGREEMENT, ChunkCosines, MeasureAgreement, WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.records import AGREEMENT_PREFIX
from blockfed.server.coordinator.rules.agreement import (
    Scores,
    add_round,
    compute_block_scores,
    compute_deficit_limit,
)
from blockfed.server.coordinator.state.agreements import get_shard_key
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.metadata.store import StoreUnavailableError

WORKER_TIMEOUT_SECONDS = 5
LOAD_RETRY_SECONDS = 1
UPDATES_PER_TURN = 1000  # of the event loop
DELAY_SECONDS_PER_UPDATE = 0.003  # the leader first offers the new version to every site

logger = logging.getLogger(__name__)


async def measure_agreement(context: LeaderContext) -> NoReturn:
    store = context.state_store
    number = store.state.latest.number  # the previous leader may not have measured it
    while not store.agreements.is_loaded:
        try:
            await store.agreements.load_shards(await store.read_values(AGREEMENT_PREFIX))
        except StoreUnavailableError:
            await asyncio.sleep(LOAD_RETRY_SECONDS)
    while True:
        while (record := store.round.parent).manifest.number < number:
            await context.version_signal.wait()
        number = record.manifest.number + 1
        if not context.federation.secure_aggregation and (
            update_count := len(record.ledger.updates)
        ):
            await context.version_signal.wait(DELAY_SECONDS_PER_UPDATE * update_count)
            await record_cosines(store, record, await _collect_cosines(context, record))


async def _collect_cosines(context: LeaderContext, record: VersionRecord) -> list[ChunkCosines]:
    update_ids = {update.site: update.update_id for update in record.ledger.updates}

    async def request_cosines(worker: WorkerInfo) -> list[ChunkCosines]:
        command = MeasureAgreement.model_construct(
            sequence_id=context.issue_sequence_id(),
            worker_id=worker.worker_id,
            update_ids=update_ids,
        )
        try:
            reply = await context.network.call(
                worker.address, MEASURE_AGREEMENT, command, WORKER_TIMEOUT_SECONDS
            )
        except RequestError as error:
            logger.info("the agreement omits the samples of %s: %s", worker.address, error)
            return []
        return reply.chunks

    workers = [member.info for member in context.list_members() if member.report]
    return [chunk for chunks in await run_all(map(request_cosines, workers)) for chunk in chunks]


async def record_cosines(
    store: StateStore, record: VersionRecord, chunks: list[ChunkCosines]
) -> None:
    """Add the cosines of the version in `record`, unless an earlier leader has."""
    chunks_by_block, contributor_counts = defaultdict(list), dict[str, int]()
    for chunk in sorted(chunks, key=lambda chunk: len(chunk.sites)):
        chunks_by_block[chunk.block].append(chunk)
        contributor_counts |= dict.fromkeys(chunk.sites, len(chunk.sites))
    scores = defaultdict[str, dict[str, Scores]](dict)  # by site, then by block
    for block, block_chunks in chunks_by_block.items():
        for name, values in compute_block_scores(block_chunks).items():
            scores[name][block] = values
        await asyncio.sleep(0)
    weight_shares, number = await _compute_weight_shares(record), record.manifest.number
    names_by_key, shards = defaultdict(list), {}
    for name in scores:
        names_by_key[get_shard_key(name)].append(name)
    for key, names in names_by_key.items():
        entries = dict(store.agreements.shards[key])
        for site in filter(None, map(store.sites.get, names)):
            name, entry = site.name, entries.get(site.name)
            entry = entry if entry and entry.credential_id == site.credential_id else None
            if entry is None or entry.version_number != number:
                limit = compute_deficit_limit(weight_shares[name], contributor_counts[name])
                entries[name] = add_round(entry, site.credential_id, number, scores[name], limit)
        shards[key] = AgreementReport(sites=entries)
        await asyncio.sleep(0)
    await store.save_records(shards)
    store.agreements.shards.update((key, shard.sites) for key, shard in shards.items())


async def _compute_weight_shares(record: VersionRecord) -> dict[str, float]:
    """Return each site's share of a block's weight, as the mean over its blocks."""
    weights, totals, shares = {}, defaultdict[str, float](float), {}
    for index, update in enumerate(record.ledger.updates):
        weights[update.site] = update.weights
        for block, weight in weights[update.site].items():
            totals[block] += weight
        if index % UPDATES_PER_TURN == 0:
            await asyncio.sleep(0)
    for site, by_block in weights.items():
        shares[site] = sum([w / totals[block] for block, w in by_block.items()]) / len(by_block)
    return shares
