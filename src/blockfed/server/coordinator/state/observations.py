"""What leaders have observed of sites and workers. Only monitoring and upgrades read it.

It reaches etcd in the background, with a fence of its own, so it delays no commit. A new leader
continues from the last checkpoint. See journal/dashboard.md.
"""

import asyncio
import contextlib
import logging
import time
import zlib
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace
from typing import NoReturn

from blockfed.model.record import Record
from blockfed.model.version import VersionRecord
from blockfed.protocol.activity import Contribution
from blockfed.protocol.code.records import CodeReport
from blockfed.protocol.errors import RequestError
from blockfed.protocol.operators import LostWorker
from blockfed.protocol.sites import Telemetry
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator.records import OBSERVATION_PREFIX
from blockfed.server.coordinator.state.history import VersionHistory
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError, Transaction

SHARD_COUNT = 64
CLUSTER_SHARD_NAME = "cluster"
CLUSTER_SHARD_KEY = OBSERVATION_PREFIX + CLUSTER_SHARD_NAME
FENCE_KEY = OBSERVATION_PREFIX + "epoch"  # its value decodes as an empty shard
CHECKPOINT_INTERVAL_SECONDS = 2
CHECKPOINT_BYTES_PER_SECOND = 16_000  # bounds the growth of etcd's history
MAX_ROLLBACK_COUNT = 100
MAX_VERSIONS_SINCE_ROUND = 16  # that a new leader reads
MAX_SHARD_BYTES = 1 << 20  # below the limit of a transaction

logger = logging.getLogger(__name__)


@dataclass
class SiteObservation:
    contact_time: int | None = None  # of its last request, in Unix time
    release: str | None = None  # as of that request
    first_seen_number: int | None = None  # as in `SiteActivity`
    group_name: str | None = None  # of its last transfer; None also for the default group
    used_regions: tuple[str, ...] = ()  # of all of its transfers
    allowed_regions: tuple[str, ...] | None = None  # as of its last request for an upload
    telemetry: Telemetry | None = None
    script_digest: str | None = None  # of the newest of `contributions`
    code_report: CodeReport | None = None
    code_report_time: int | None = None  # Unix time
    contributions: tuple[Contribution, ...] = ()  # as in `SiteActivity`

    def add_contribution(self, new: Contribution) -> None:
        """Contributions may be added in any order."""
        by_number = {item.version_number: item for item in (*self.contributions, new)}
        newest, *older = (by_number[number] for number in sorted(by_number, reverse=True))
        contributions, newer_blocks = [newest], set(newest.blocks)
        for item in older:
            if blocks := tuple(block for block in item.blocks if block not in newer_blocks):
                contributions.append(
                    item.replace(blocks=blocks, hold_reasons={}, buffer_only_blocks=())
                )
                newer_blocks.update(blocks)
        self.contributions = tuple(contributions)


class _Shard(Record):
    sites: dict[str, SiteObservation] = {}
    lost_workers: dict[str, LostWorker] = {}
    rollbacks: dict[int, int] = {}


def select_lost_workers(values: Mapping[str, str]) -> dict[str, str]:
    """Return, by key, the observations of a snapshot's `values` that hold the feature level."""
    lost_workers = _Shard.decode_tolerantly(values.get(CLUSTER_SHARD_KEY, "{}")).lost_workers
    value = _Shard(lost_workers=lost_workers).model_dump_json(exclude_defaults=True)
    return {CLUSTER_SHARD_KEY: value} if lost_workers else {}


class ObservationTable:
    def __init__(self, checkpoint: dict[str, bytes]) -> None:
        """`checkpoint` has etcd's values under `OBSERVATION_PREFIX`, by key."""
        self.sites: defaultdict[str, SiteObservation] = defaultdict(SiteObservation)
        self.lost_workers: dict[str, LostWorker] = {}  # by node name
        self.rollbacks: dict[int, int] = {}  # as in `SiteActivities`
        self._checkpoint = checkpoint
        self._is_fenced = False
        for shard in map(_Shard.decode_tolerantly, checkpoint.values()):
            self.sites.update(shard.sites)
            self.lost_workers.update(shard.lost_workers)
            self.rollbacks.update(shard.rollbacks)

    def record_version(self, record: VersionRecord) -> None:
        """Idempotent."""
        manifest, ledger = record.manifest, record.ledger
        if manifest.rollback_of is not None:
            self.rollbacks[manifest.number] = manifest.rollback_of
            self.rollbacks = dict(sorted(self.rollbacks.items())[-MAX_ROLLBACK_COUNT:])
        for update in ledger.updates:
            contribution = Contribution(
                version_number=manifest.number,
                committed_at=int(manifest.created_at),
                blocks=tuple(update.example_counts),
                hold_reasons=ledger.get_hold_reasons(update),
                encoding=update.encoding,
                buffer_only_blocks=tuple(update.buffer_only_blocks),
            )
            (site := self.sites[update.site]).add_contribution(contribution)
            if site.contributions[0].version_number == manifest.number:
                site.script_digest = update.script_digest

    def encode_cluster_shard(self, workers: Iterable[WorkerInfo]) -> bytes:
        """Return the shard for a snapshot, in which `workers` are lost until they report again."""
        lost_workers = {
            worker.address.node: LostWorker(
                machine=worker.machine, credential_id=worker.credential_id, lost_at=time.time()
            )
            for worker in workers
        }
        shard = _Shard(lost_workers=lost_workers | self.lost_workers, rollbacks=self.rollbacks)
        return shard.model_dump_json(exclude_defaults=True).encode()

    async def record_earlier_rounds(self, history: VersionHistory, record: VersionRecord) -> None:
        """Record the rounds before `record` that may have committed since a shard's checkpoint.

        A rollback or an extension may have followed the last round before any checkpoint.
        """
        pass_seconds = sum(map(len, self._checkpoint.values())) // CHECKPOINT_BYTES_PER_SECOND
        oldest_time = record.manifest.created_at - 2 * pass_seconds
        with contextlib.suppress(RequestError):
            for _ in range(MAX_VERSIONS_SINCE_ROUND):
                is_last = record.ledger.blocks and record.manifest.created_at <= oldest_time
                if is_last or (parent := record.manifest.parent_id) is None:
                    return
                self.record_version(record := await history.read_record(parent))

    async def write_checkpoints(self, store: MetadataStore, leadership: Leadership) -> NoReturn:
        while True:
            await asyncio.sleep(CHECKPOINT_INTERVAL_SECONDS)
            with contextlib.suppress(StoreUnavailableError):
                await self._write_checkpoint(store, leadership)

    async def _write_checkpoint(self, store: MetadataStore, leadership: Leadership) -> None:
        shards: defaultdict[int, dict[str, SiteObservation]] = defaultdict(dict)
        for name, site in self.sites.items():
            shards[zlib.crc32(name.encode()) % SHARD_COUNT][name] = site
        await self._write_cluster_shard(store, leadership)
        for index, sites in shards.items():
            await self._write_shard(store, leadership, str(index), _Shard(sites=sites))
            await self._write_cluster_shard(store, leadership)  # a pass can take minutes

    async def _write_cluster_shard(self, store: MetadataStore, leadership: Leadership) -> None:
        shard = _Shard(lost_workers=self.lost_workers, rollbacks=self.rollbacks)
        await self._write_shard(store, leadership, CLUSTER_SHARD_NAME, shard)

    async def _write_shard(
        self, store: MetadataStore, leadership: Leadership, name: str, shard: _Shard
    ) -> None:
        key = OBSERVATION_PREFIX + name
        value = shard.model_dump_json(exclude_defaults=True).encode()
        if len(value) > MAX_SHARD_BYTES:  # a new leader then knows only the last round's blocks
            sites = {name: replace(site, contributions=()) for name, site in shard.sites.items()}
            value = shard.replace(sites=sites).model_dump_json(exclude_defaults=True).encode()
        if len(value) > MAX_SHARD_BYTES:
            logger.warning("%s is not stored: it has %d bytes", key, len(value))
        elif value != self._checkpoint.get(key, b"{}"):
            self._checkpoint[key] = b""  # unknown, if the transaction gets no answer
            fence = {FENCE_KEY: b'{"epoch":%d}' % leadership.epoch}
            if self._is_fenced:  # fails once a later leader has written a shard
                await store.transact(Transaction(expected=fence, puts={key: value}))
            else:
                await leadership.write_transaction(Transaction(puts={key: value} | fence))
                self._is_fenced = True
            self._checkpoint[key] = value
            await asyncio.sleep(len(value) / CHECKPOINT_BYTES_PER_SECOND)
