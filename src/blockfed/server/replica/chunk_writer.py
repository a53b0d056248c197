"""Runs a replica's disk work on threads, and gathers its steps and small chunks into packs."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable, Iterable

from blockfed.server.replica.chunk_store import ChunkStore
from blockfed.server.replica.packs import PackItem

MAX_PARALLEL_BATCHES = 16  # concurrent syncs share one journal commit
LARGE_CHUNKS_PER_BATCH = 4  # while every thread is busy
# Below this size, a switch of threads and a sync cost more than the chunk's bytes.
SMALL_CHUNK_BYTES = 64 << 10
SMALL_CHUNKS_PER_BATCH = 128
MAX_PARALLEL_SMALL_BATCHES = 3  # more threads only contend for the GIL
PACK_BYTES = 16 << 20  # a cancelled vote keeps its packs, and a compaction copies little

Job = Callable[[], Iterable[PackItem]]  # blocks, and returns what to store


def is_small_chunk(size: int) -> bool:
    return size < SMALL_CHUNK_BYTES


class ChunkWriter:
    def __init__(self, chunks: ChunkStore, uses_packs: bool, max_batch_count: int) -> None:
        self.change_times: dict[str, int] = {}  # of the large chunks' files and the packs, by name
        self._chunks = chunks
        self._uses_packs = uses_packs
        self._max_batch_count = max_batch_count
        self._tasks: set[asyncio.Task[None]] = set()
        self._small_jobs: list[Job] = []
        self._large_jobs: list[Job] = []
        self._items: list[PackItem] = []  # of the next pack
        self._item_bytes = 0
        self._turn_lock = asyncio.Lock()
        self._small_batch_slots = asyncio.Semaphore(MAX_PARALLEL_SMALL_BATCHES)

    async def start_job(self, job: Job, chunk_size: int) -> None:
        """Wait until a thread can take `job`. May raise the error of an earlier job."""
        if is_small_chunk(chunk_size):
            self._small_jobs.append(job)
            if len(self._small_jobs) < SMALL_CHUNKS_PER_BATCH:
                return
        else:
            self._large_jobs.append(job)
            is_saturated = len(self._tasks) >= MAX_PARALLEL_BATCHES // 2
            if is_saturated and len(self._large_jobs) < LARGE_CHUNKS_PER_BATCH:
                return
        # A loop iteration admits only a few sites' calls, so it must not serve every stream.
        async with self._turn_lock:
            await asyncio.sleep(0)
            await self._wait_for_thread()
            if is_small_chunk(chunk_size):
                self._start_small_jobs()
            else:
                self._start_large_jobs()

    async def add_item(self, item: PackItem) -> None:
        """Like `start_job`, for a payload that needs no further work."""
        if not (item.link or is_small_chunk(len(item.content))):
            await self.start_job(lambda: [item], len(item.content))
            return
        self._items.append(item)
        self._item_bytes += len(item.content)
        if self._item_bytes >= PACK_BYTES:
            async with self._turn_lock:
                await self._wait_for_thread()
                if self._item_bytes >= PACK_BYTES:
                    self._tasks.add(asyncio.create_task(self._write_pack(self._take_items())))

    async def finish_jobs(self) -> None:
        """Make the results of every job durable, or raise the first error."""
        self._start_small_jobs()
        while self._large_jobs:
            self._start_large_jobs()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        await asyncio.gather(*self._tasks)
        await self._write_pack(self._take_items())
        await asyncio.to_thread(self._chunks.sync_chunks)

    async def _wait_for_thread(self) -> None:
        while len(self._tasks) >= self._max_batch_count:
            finished, _ = await asyncio.wait(self._tasks, return_when=asyncio.FIRST_COMPLETED)
            self._tasks -= finished
            await asyncio.gather(*finished)

    def _start_large_jobs(self) -> None:
        if jobs := self._large_jobs[:LARGE_CHUNKS_PER_BATCH]:
            del self._large_jobs[:LARGE_CHUNKS_PER_BATCH]
            self._tasks.add(asyncio.create_task(self._run_batch(jobs)))

    def _start_small_jobs(self) -> None:
        async def run_batch(jobs: list[Job]) -> None:
            async with self._small_batch_slots:
                await self._run_batch(jobs)

        if self._small_jobs:
            self._tasks.add(asyncio.create_task(run_batch(self._small_jobs)))
            self._small_jobs = []

    async def _run_batch(self, jobs: list[Job]) -> None:
        items = await asyncio.to_thread(self._run_jobs, jobs)
        self._items += items
        self._item_bytes += sum(len(item.content) for item in items)
        if self._item_bytes >= PACK_BYTES:
            await self._write_pack(self._take_items())

    def _run_jobs(self, jobs: list[Job]) -> list[PackItem]:
        """Write the results that get a file each, and return the others."""
        items = []
        for item in (item for job in jobs for item in job()):
            if item.link or is_small_chunk(len(item.content)):
                items.append(item)
            else:
                self._chunks.write_chunk(item.digest, item.content)
                self.change_times |= self._chunks.read_change_times([item.digest])
        if items and not self._uses_packs:
            self._chunks.write_small_chunks({item.digest: item.content for item in items})
            return []
        return items

    def _take_items(self) -> list[PackItem]:
        items, self._items, self._item_bytes = self._items, [], 0
        return items

    async def _write_pack(self, items: list[PackItem]) -> None:
        def write_pack() -> None:
            self.change_times |= self._chunks.read_change_times([self._chunks.write_pack(items)])

        if items:
            await asyncio.to_thread(write_pack)


@contextlib.asynccontextmanager
async def open_chunk_writer(
    chunks: ChunkStore, max_batch_count: int = MAX_PARALLEL_BATCHES, *, uses_packs: bool = True
) -> AsyncIterator[ChunkWriter]:
    """The results of the jobs are durable once the block has ended."""
    writer = ChunkWriter(chunks, uses_packs, max_batch_count)
    try:
        yield writer
    except BaseException:
        with contextlib.suppress(OSError):  # the next attempt reuses what has arrived
            await writer.finish_jobs()
        raise
    await writer.finish_jobs()
