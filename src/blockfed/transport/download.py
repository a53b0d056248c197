"""Verified downloads of committed chunks, for sites, workers and replicas alike."""

import random
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence

from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Address, Network
from blockfed.protocol.sites import MAX_DIGESTS_PER_READ, READ_CHUNKS, ChunkRequest
from blockfed.transport.transfers import MAX_PARALLEL_STREAMS, run_transfers

StoreChunk = Callable[[Digest, memoryview], Awaitable[None]]


class ChunkDownloader:
    def __init__(
        self,
        network: Network,
        replicas: Sequence[Address],
        timeout: float,
        stream_count: int = MAX_PARALLEL_STREAMS,
    ) -> None:
        """`timeout` is the time without progress after which a source counts as failed."""
        self._network = network
        self._timeout = timeout
        self._stream_count = stream_count
        self._replicas = random.sample(replicas, len(replicas))  # the last to fail is last
        self.unresponsive_replicas: set[Address] = set()  # not answering other calls; tried last

    async def download_chunks(
        self,
        sources: Mapping[Digest, Address | None],
        store: StoreChunk,
        *,
        use_replicas: bool = True,
    ) -> None:
        """Pass each chunk in `sources` to `store`, from its own source or else from a replica.

        If some remain, raises `not_found` if every replica answered that it lacks them, else the
        last error. With a `ThreadedNetwork`, several threads call `store` at once.
        """
        remaining = dict.fromkeys(sources)
        groups: dict[Address, list[Digest]] = defaultdict(list)
        for digest, address in sources.items():
            if address:
                groups[address].append(digest)

        async def read_batch(address: Address, batch: Iterator[Digest], network: Network) -> None:
            digests = [digest for digest in batch if digest in remaining]
            await self._read_chunks(address, digests, remaining, store, network)

        errors = await run_transfers(
            self._network, groups, read_batch, stream_count=self._stream_count
        )
        last_error = next(iter(errors.values()), None)
        if use_replicas:
            last_error = await self._read_replicas(remaining, store)
        if remaining:
            code = ErrorCode.NOT_FOUND if use_replicas else ErrorCode.UNAVAILABLE
            raise last_error or RequestError(code, f"no source has chunk {next(iter(remaining))}")

    async def _read_replicas(
        self, remaining: dict[Digest, None], store: StoreChunk
    ) -> RequestError | None:
        last_error = None
        for address in sorted(self._replicas, key=self.unresponsive_replicas.__contains__):
            try:
                await self._read_chunks(address, list(remaining), remaining, store, self._network)
            except RequestError as error:
                last_error = error
                self._replicas.remove(address)
                self._replicas.append(address)
        return last_error

    async def _read_chunks(
        self,
        address: Address,
        digests: Sequence[Digest],
        remaining: dict[Digest, None],
        store: StoreChunk,
        network: Network,
    ) -> None:
        """Read `digests` from `address`, and remove the intact ones from `remaining`."""
        for start in range(0, len(digests), MAX_DIGESTS_PER_READ):
            request = ChunkRequest(digests=tuple(digests[start : start + MAX_DIGESTS_PER_READ]))
            async with network.download(address, READ_CHUNKS, request, self._timeout) as frames:
                while await frames.read_header():
                    payload = await frames.read_payload()
                    if (digest := compute_digest(payload)) in remaining:
                        await store(digest, payload)
                        del remaining[digest]
