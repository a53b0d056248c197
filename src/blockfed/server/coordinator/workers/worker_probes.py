"""What a follower knows of the workers, for its own term or for a leader that cannot reach them."""

import logging
from collections.abc import Collection, Sequence
from typing import TypeVar

from blockfed.concurrency import get_monotonic_time, run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.persistence import LIST_PERSISTED, ListPersisted
from blockfed.protocol.replicas import (
    PROBE_WORKERS,
    RECONCILE_TIMEOUT_SECONDS,
    ProbeReply,
    WorkerProbe,
)
from blockfed.protocol.rpc import Address, Call, Network, Peer, Request
from blockfed.protocol.sites import ChunkIndexes
from blockfed.protocol.workers import LIST_ACCUMULATORS, ListAccumulators, WorkerInfo
from blockfed.server.metadata.leadership import Election, ResignationError

LISTING_TIMEOUT_SECONDS = 2
PROBE_TIMEOUT_SECONDS = 3
REGISTRATION_LIFETIME_SECONDS = 10
MAX_RESIGNATIONS_PER_ROUND = 3  # a follower that reaches the workers may be unable to lead

Listing = TypeVar("Listing", bound=ChunkIndexes)

logger = logging.getLogger(__name__)


class WorkerProber:
    """Both ends of `PROBE_WORKERS` at one replica. It outlives the replica's terms."""

    def __init__(
        self, name: str, replicas: Sequence[Address], network: Network, election: Election
    ) -> None:
        self._peers = [address for address in replicas if address.node != name]
        self._network = network
        self._election = election
        # By worker ID, oldest first. A worker without a leader registers with every replica.
        self._registrations: dict[str, tuple[WorkerInfo, float]] = {}
        self._first_registered_at = 0.0  # since the workers last had a leader
        self._resigned_round_number = 0
        self._resignation_count = 0

    def record_registration(self, peer: Peer, worker: WorkerInfo) -> None:
        self._expire_registrations()
        if worker.address.node == peer.name:
            if not self._registrations:
                self._first_registered_at = get_monotonic_time()
            self._registrations.pop(worker.worker_id, None)
            worker = worker.replace(protocol_version=peer.protocol_version)
            self._registrations[worker.worker_id] = worker, get_monotonic_time()

    def measure_silence(self, worker: WorkerInfo) -> float:
        """Return the seconds for which other workers have registered, but `worker` has not."""
        self._expire_registrations()
        if not self._registrations:
            return 0
        _, last_time = next(reversed(self._registrations.values()))
        _, own_time = self._registrations.get(
            worker.worker_id, (worker, self._first_registered_at - RECONCILE_TIMEOUT_SECONDS)
        )
        return last_time - own_time

    async def list_reachable_chunks(self, _: Peer, probe: WorkerProbe) -> ProbeReply:
        """Return the chunks and the groups that this replica would find as the leader."""
        if self._election.leader is None:  # without a quorum, it cannot take over
            return ProbeReply(chunk_indexes=())
        self._expire_registrations()
        workers = {
            worker.worker_id: worker
            for worker in (*probe.workers, *(w for w, _ in self._registrations.values()))
            if worker.protocol_version >= probe.feature_level
        }
        listings = await run_all(self._list_chunks(worker, probe) for worker in workers.values())
        found = {
            w: listing for w, listing in zip(workers.values(), listings, strict=True) if listing
        }
        return ProbeReply(
            chunk_indexes=tuple(sorted({i for f in found.values() for i in f.chunk_indexes})),
            group_names=tuple(sorted({worker.group_name for worker in found})),
        )

    async def find_followers(self, probe: WorkerProbe, indexes: Collection[int]) -> list[str]:
        """Return the names of the followers that find every chunk of `indexes`."""
        replies = (await self._probe_followers(probe)).items()
        return [name for name, reply in replies if {*reply.chunk_indexes}.issuperset(indexes)]

    async def list_reached_groups(self, probe: WorkerProbe) -> dict[str, set[str]]:
        """Return, by the name of a follower, the groups in which it reaches a worker."""
        return {n: set(r.group_names) for n, r in (await self._probe_followers(probe)).items()}

    async def _probe_followers(self, probe: WorkerProbe) -> dict[str, ProbeReply]:
        replies = await run_all(
            self._request_listing(address, PROBE_WORKERS, probe, PROBE_TIMEOUT_SECONDS)
            for address in self._peers
        )
        return {a.node: reply for a, reply in zip(self._peers, replies, strict=True) if reply}

    def resign_for_followers(self, names: Sequence[str], subject: str, round_number: int) -> None:
        """Make one of `names` lead, unless this replica has tried too often in that round."""
        follower = " and ".join(names)
        if round_number != self._resigned_round_number:
            self._resigned_round_number, self._resignation_count = round_number, 0
        if self._resignation_count < MAX_RESIGNATIONS_PER_ROUND:
            self._resignation_count += 1
            message = f"{follower} can reach {subject}, and this replica cannot"
            raise ResignationError(message, names)
        logger.warning("%s can reach %s, but none has taken over", follower, subject)

    def _expire_registrations(self) -> None:
        oldest_time = get_monotonic_time() - REGISTRATION_LIFETIME_SECONDS
        while self._registrations:
            worker, registered_at = next(iter(self._registrations.values()))
            if registered_at >= oldest_time:
                return
            del self._registrations[worker.worker_id]

    async def _list_chunks(self, worker: WorkerInfo, probe: WorkerProbe) -> ChunkIndexes | None:
        sequence_id, worker_id, timeout = (
            probe.sequence_id,
            worker.worker_id,
            LISTING_TIMEOUT_SECONDS,
        )
        if probe.persisted_id is None:
            command = ListAccumulators(
                sequence_id=sequence_id, worker_id=worker_id, last_batch_ids=probe.last_batch_ids
            )
            return await self._request_listing(worker.address, LIST_ACCUMULATORS, command, timeout)
        request = ListPersisted(
            sequence_id=sequence_id, worker_id=worker_id, persisted_id=probe.persisted_id
        )
        return await self._request_listing(worker.address, LIST_PERSISTED, request, timeout)

    async def _request_listing(
        self, address: Address, endpoint: Call[Request, Listing], request: Request, timeout: float
    ) -> Listing | None:
        try:
            return await self._network.call(address, endpoint, request, timeout)
        except RequestError:
            return None
