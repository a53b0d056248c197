"""Immutable chunks on disk, by digest: each in a file, in a pack, or as steps from another.

Every method blocks, and several threads may call them. Writes are durable after `sync_chunks`.
"""

import contextlib
import errno
import logging
import os
import re
import secrets
import threading
from collections.abc import Collection, Iterable, Mapping, Sequence
from pathlib import Path

from blockfed.codec.steps import rebuild_chunk
from blockfed.model.capacity import MAX_STEPS_PER_CHUNK
from blockfed.model.codec import Payload
from blockfed.model.record import Digest, compute_digest
from blockfed.server.replica.chunk_directories import ChunkDirectories
from blockfed.server.replica.pack_index import Chain, PackIndex
from blockfed.server.replica.packs import (
    PACK_SUFFIX,
    Extent,
    PackItem,
    StepLink,
    decode_index,
    encode_pack,
    read_index,
    read_range,
)
from blockfed.storage.direct_io import read_directly, read_ranges
from blockfed.storage.files import (
    TEMPORARY_SUFFIX,
    create_directory,
    drop_cached_pages,
    replace_file,
    replace_small_files,
)

CHUNK_NAME_PATTERN = re.compile("[0-9a-f]{64}")  # which excludes a mount point's lost+found
# A replica leaves this to etcd and the records, so that a command can still lower the retention.
RESERVED_DISK_FRACTION = 0.02
MAX_RESERVED_BYTES = 256 << 20
SHORT_DISK_FRACTION = 0.1  # with less free space, no compaction waits for further versions
MAX_DEAD_RATIO = 32  # nor does that of a pack that is this many times its live bytes
MIN_DIRECT_READ_BYTES = 64 << 10  # smaller extents share the kernel's read-ahead

logger = logging.getLogger(__name__)


class DiskCheck:
    """Makes the reads that share it see the disk as of its creation or later, not a cache."""

    def __init__(self) -> None:
        self.checked_packs: set[str] = set()  # whose pages were dropped, and whose index is intact


class ChunkStore:
    def __init__(
        self, directory: Path, *, keeps_reserve: bool = False, is_read_only: bool = False
    ) -> None:
        self.directory = directory if is_read_only else create_directory(directory)
        self.directories = ChunkDirectories(directory)
        self.corrupt_count = 0
        self._keeps_reserve = keeps_reserve
        self._is_read_only = is_read_only
        self._lock = threading.Lock()  # of the following state
        self._index = PackIndex()
        # These count as missing. They are not deleted, because an I/O error may be temporary.
        self._unreadable: set[Extent] = set()
        self._file_digests: set[Digest] = set()  # as of the last scan
        self._written_digests: set[Digest] = set()  # of the files since then
        self._max_file_bytes = 0  # of the chunks' files that this process has read
        # A replica repeats both calls every few seconds, and a large model has a million digests.
        self._present_digests: set[Digest] = set()  # found by `list_missing_digests` since a loss
        self._last_collection: object = None  # the arguments and the result of `remove_except`
        self._unloaded_packs = self._list_names()[1]
        for parent in () if is_read_only else self.directories.paths:
            for path in parent.glob(f"*{TEMPORARY_SUFFIX}"):
                path.unlink()
        self._load_packs()

    def add_backup(self, backup: "ChunkStore") -> None:
        """Let this read-only store also read the files of `backup`, and start chains at them."""
        for digest in backup._list_names()[0]:
            path = os.path.abspath(backup._get_path(digest))
            self._index.add_pack(path, [Extent(digest, path)])

    def write_chunk(self, digest: Digest, payload: memoryview) -> None:
        self._check_reserve(payload.nbytes)
        replace_file(self._get_path(digest), payload, keep_cached=False)
        self._record_files([digest])

    def write_small_chunks(self, payloads: Mapping[Digest, memoryview]) -> None:
        """Like `write_chunk` for each of `payloads`."""
        self._check_reserve(sum(payload.nbytes for payload in payloads.values()))
        replace_small_files({self._get_path(d): payload for d, payload in payloads.items()})
        self._record_files(payloads)

    def write_pack(self, items: Sequence[PackItem], *, uses_reserve: bool = False) -> str:
        """Return the name of the new file."""
        file_name = secrets.token_hex(16) + PACK_SUFFIX
        content, extents = encode_pack(file_name, items)
        if not uses_reserve:
            self._check_reserve(len(content))
        replace_file(self._get_path(file_name), content, keep_cached=False)
        with self._lock:
            self._index.add_pack(file_name, extents)
        return file_name

    def sync_chunks(self) -> None:
        self.directories.sync_directories()

    def read_chunk(self, digest: Digest, check: DiskCheck | None = None) -> memoryview | None:
        """Return the chunk or step if it is intact. What is corrupt is removed, to be repaired."""
        return self.rebuild_chunk(digest, (), digest, check)

    def rebuild_chunk(
        self, base_digest: Digest, steps: Sequence[Payload], digest: Digest, check: DiskCheck | None
    ) -> memoryview | None:
        """Return the chunk `digest` if it is the stored chunk `base_digest` plus `steps`."""
        if check and (content := self._rebuild_in_one_read(base_digest, steps, digest, check)):
            return content
        failed: set[Extent] = set()
        while True:
            with self._lock:
                chain = self._index.find_chain(base_digest, self._has_file, failed)
            if not chain:
                return None
            if (content := self._apply_chain(chain, steps, digest, check)) is not None:
                self._mark_readable(chain)
                return content
            # The result's digest covers every part, so they are hashed only to locate a fault.
            if damaged := [e for e in chain if self._read_verified(e, check) is None]:
                failed.update(damaged)
            elif steps:
                return None
            else:
                self._mark_unreadable(chain[-1], f"its chain did not rebuild chunk {digest}")
                failed.add(chain[-1])

    def read_chain(self, digest: Digest) -> list[PackItem] | None:
        """Return the snapshot and the steps that rebuild `digest`, if they are intact."""
        if (content := self.read_chunk(digest)) is None:
            return None
        chain = self.find_chain(digest)
        items = self._read_items(chain) if len(chain) > 1 else []
        return items if items and len(items) == len(chain) else [PackItem(digest, content)]

    def find_chain(self, digest: Digest) -> Chain:
        """Return the extents that `digest` is read from, or none if it counts as missing."""
        with self._lock:
            return self._index.find_chain(digest, self._has_file, self._unreadable)

    def find_step(self, digest: Digest, link: StepLink) -> Extent | None:
        with self._lock:
            return self._index.find_step(digest, link, self._unreadable)

    def has_extents(self, extents: Iterable[Extent]) -> bool:
        """Return whether no read or collection has removed any of `extents`. Makes no I/O."""
        with self._lock:
            return all(
                extent not in self._unreadable
                and (extent.size is None or self._index.has_extent(extent))
                for extent in extents
            )

    def verify_chain(self, chain: Chain, digest: Digest, check: DiskCheck) -> bool:
        """Return whether the disk's `chain` is chunk `digest`. If not, act like `read_chunk`."""
        if chain and (
            self._read_in_one_call(chain, (), digest, check)
            or self._apply_chain(chain, (), digest, check) is not None
        ):
            return True
        self.read_chunk(digest, check)
        return False

    def verify_extent(self, extent: Extent, check: DiskCheck) -> bool:
        return self._read_verified(extent, check) is not None

    def read_change_times(self, file_names: Iterable[str]) -> dict[str, int]:
        """Return when each file was last modified, in nanoseconds. Omits a missing file."""
        times = {}
        for name in file_names:
            with contextlib.suppress(OSError):
                times[name] = os.stat(self._get_path(name)).st_ctime_ns
        return times

    def list_file_names(self) -> list[str]:
        return sorted(set[str]().union(*self._list_names()))

    def verify_file(self, file_name: str) -> int:
        """Read a file's live payloads from the disk, like `read_chunk`. Returns their size."""
        extents, check = [Extent(file_name, file_name)], DiskCheck()
        if file_name.endswith(PACK_SUFFIX):
            extents = self._list_extents(file_name)
        return sum(len(self._read_verified(extent, check) or b"") for extent in extents)

    def list_digests(self) -> set[Digest]:
        """Return the chunks and steps that this store has, including the unreadable ones."""
        file_digests = self._scan_directory()
        with self._lock:
            return self._index.list_reachable(file_digests, set())

    def list_missing_digests(self, digests: Iterable[Digest]) -> list[Digest]:
        file_digests = self._scan_directory()
        with self._lock:
            unknown, index = set(digests) - self._present_digests, self._index
            if MAX_STEPS_PER_CHUNK * len(unknown) > len(self._present_digests):
                found = index.list_reachable(file_digests, self._unreadable)
            else:
                has_file = file_digests.__contains__
                found = {d for d in unknown if index.find_chain(d, has_file, self._unreadable)}
            self._present_digests |= found
        return sorted(unknown - found)

    def remove_except(
        self, kept_digests: Iterable[Digest], optional_digests: Iterable[Digest] = ()
    ) -> None:
        """Remove what no chain to `kept_digests` needs. A pack goes with its last live extent.

        `optional_digests` are those of `kept_digests` that no version needs, or no replica has.
        """
        self._load_packs()
        file_digests = self._scan_directory()
        with self._lock:
            kept_digests = set(kept_digests)
            if self._last_collection == (
                kept_digests,
                file_digests,
                self._index.packs.keys(),
                self._unreadable,
            ):
                return
            if self._unloaded_packs and not kept_digests.difference(optional_digests).issubset(
                self._index.list_reachable(file_digests, self._unreadable)
            ):
                return  # an unreadable pack may have the steps from any chunk to a missing one
            payloads = self._index.list_payloads(file_digests, self._unreadable)
            names = sorted(file_digests - self._index.retain_chains(kept_digests, payloads))
            names += [name for name, pack in self._index.packs.items() if not pack.extents]
            self._present_digests &= kept_digests
            self._file_digests = file_digests = file_digests.difference(names)
            result = (
                kept_digests,
                file_digests,
                self._index.packs.keys() - names,
                set(self._unreadable),
            )
        if names:
            self.sync_chunks()  # a snapshot must be durable before the chain that it replaces goes
        for name in names:
            self._remove_file(name)
        self._last_collection = result

    def compact_packs(self, new_version_count: int) -> None:
        """Rewrite the packs that are damaged, or mostly dead and no longer shrinking.

        The steps of one version die over as many versions as a chain has steps, so copying them
        sooner would be wasted, unless space is short. `new_version_count` counts from the previous
        call.
        """
        usage, live_sizes = self.directories.read_usage(), {}
        is_space_short = self._keeps_reserve and usage.free < SHORT_DISK_FRACTION * usage.total
        with self._lock:
            for name, pack in self._index.packs.items():
                pack.idle_count += new_version_count
                is_sparse = 2 * pack.live_bytes < pack.total_bytes
                is_due = is_space_short or pack.idle_count > MAX_STEPS_PER_CHUNK
                is_almost_dead = MAX_DEAD_RATIO * pack.live_bytes < pack.total_bytes
                if pack.is_damaged or is_almost_dead or (is_sparse and is_due):
                    live_sizes[name] = pack.live_bytes
        for name in sorted(live_sizes, key=live_sizes.__getitem__):  # each makes room for the next
            items = self._read_items(self._list_extents(name))
            if len(items) == len(self._list_extents(name)):  # so none is merely unreadable
                if items:
                    self.write_pack(items, uses_reserve=True)
                self.sync_chunks()
                self._remove_file(name)

    def _rebuild_in_one_read(
        self, base_digest: Digest, steps: Sequence[Payload], digest: Digest, check: DiskCheck
    ) -> memoryview | None:
        """The usual case of a vote: a large, intact chunk. After None, nothing is known."""
        with self._lock:
            chain = self._index.find_chain(
                base_digest,
                lambda d: d in self._file_digests or d in self._written_digests,
                self._unreadable,
            )
        return self._read_in_one_call(chain, steps, digest, check)

    def _read_in_one_call(
        self, chain: Chain, steps: Sequence[Payload], digest: Digest, check: DiskCheck
    ) -> memoryview | None:
        if self._max_file_bytes < MIN_DIRECT_READ_BYTES or not chain or chain[0].size is not None:
            return None
        if not all(extent.file_name in check.checked_packs for extent in chain[1:]):
            return None
        ranges = [(self._get_path(e.file_name), e.offset, e.size) for e in chain]
        contents = read_ranges(ranges, self._max_file_bytes)
        return _combine_contents(chain, contents, steps, digest) if contents else None

    def _apply_chain(
        self, chain: Chain, steps: Sequence[Payload], digest: Digest, check: DiskCheck | None
    ) -> memoryview | None:
        contents = []
        for extent in chain:
            if (content := self._read_extent(extent, check)) is None:
                return None
            contents.append(content)
        return _combine_contents(chain, contents, steps, digest)

    def _read_items(self, extents: Iterable[Extent]) -> list[PackItem]:
        """Return those of `extents` that are intact."""
        contents = ((extent, self._read_verified(extent, None)) for extent in extents)
        return [
            PackItem(e.digest, content, e.link) for e, content in contents if content is not None
        ]

    def _read_verified(self, extent: Extent, check: DiskCheck | None) -> memoryview | None:
        if (content := self._read_extent(extent, check)) is None:
            return None
        if compute_digest(content) == extent.digest:
            self._mark_readable([extent])
            return content
        if extent.size is None:
            self._remove_corrupt_file(extent.file_name)
            return None
        logger.error("%s in %s is corrupt", extent.digest, self._get_path(extent.file_name))
        with self._lock:
            self._index.remove_extent(extent, is_corrupt=True)
            self._present_digests.clear()
        self.corrupt_count += 1
        return None

    def _read_extent(self, extent: Extent, check: DiskCheck | None) -> memoryview | None:
        """Return the bytes of `extent`, unverified."""
        _, file_name, offset, size, _ = extent
        path = self._get_path(file_name)
        try:
            if size is None:
                with open(path, "rb", 0) as file:
                    size = file.seek(0, os.SEEK_END)
                    self._max_file_bytes = max(self._max_file_bytes, size)
                    if check:  # some file systems serve even a direct read from the cache
                        drop_cached_pages(file.fileno())
            elif check and not self._check_pack(file_name, check):
                return None
            if check and size >= MIN_DIRECT_READ_BYTES:
                content = read_directly(path, offset, size)
                if content is not None and len(content) == size:
                    return content
            descriptor = os.open(path, os.O_RDONLY)
            try:
                return memoryview(read_range(descriptor, offset, size))
            finally:
                os.close(descriptor)
        except FileNotFoundError:
            self._forget_packs([file_name])
        except OSError as error:
            self._mark_unreadable(extent, str(error))
        return None

    def _check_pack(self, file_name: str, check: DiskCheck) -> bool:
        """Return whether the disk has the pack's index, without which a restart loses the pack."""
        if file_name not in check.checked_packs:
            with open(self._get_path(file_name), "rb", 0) as file:
                drop_cached_pages(file.fileno())
                if read_index(file.fileno()) is None:
                    self._remove_corrupt_file(file_name)
                    return False
            check.checked_packs.add(file_name)
        return True

    def _load_packs(self) -> None:
        for name in sorted(self._unloaded_packs):
            try:
                with open(self._get_path(name), "rb", 0) as file:
                    index = read_index(file.fileno())
            except FileNotFoundError:
                pass
            except OSError as error:
                logger.error("cannot read %s: %s", self._get_path(name), error)
                continue
            else:
                if index is None:
                    self._remove_corrupt_file(name)
                else:
                    with self._lock:
                        self._index.add_pack(name, decode_index(name, index))
            self._unloaded_packs.remove(name)

    def _scan_directory(self) -> set[Digest]:
        """Forget the packs that have disappeared, and return the digests that have a file."""
        with self._lock:
            known_names, written_digests = set(self._index.packs), set(self._written_digests)
        file_digests, pack_names = self._list_names()
        self._forget_packs(name for name in known_names - pack_names if name.endswith(PACK_SUFFIX))
        with self._lock:
            if not self._file_digests <= file_digests:
                self._present_digests.clear()
            self._file_digests = file_digests
            self._written_digests -= written_digests
        return file_digests

    def _forget_packs(self, lost_names: Iterable[str]) -> None:
        with self._lock:
            for name in self._index.packs.keys() & lost_names:
                self._index.remove_pack(name)
                self._present_digests.clear()

    def _list_names(self) -> tuple[set[Digest], set[str]]:
        """Return the names of the chunks' files and of the packs."""
        names = self.directories.list_names()
        digests = set(filter(CHUNK_NAME_PATTERN.fullmatch, names))
        return digests, {name for name in names - digests if name.endswith(PACK_SUFFIX)}

    def _list_extents(self, file_name: str) -> list[Extent]:
        with self._lock:
            return list(pack.extents) if (pack := self._index.packs.get(file_name)) else []

    def _record_files(self, digests: Collection[Digest]) -> None:
        with self._lock:
            self._written_digests.update(digests)
        self._mark_readable(Extent(digest, digest) for digest in digests)

    def _mark_readable(self, extents: Iterable[Extent]) -> None:
        if self._unreadable:
            with self._lock:
                self._unreadable.difference_update(extents)

    def _mark_unreadable(self, extent: Extent, reason: str) -> None:
        with self._lock:
            if extent not in self._unreadable:
                logger.error("cannot read %s: %s", self._get_path(extent.file_name), reason)
                self._unreadable.add(extent)
                self._present_digests.clear()
                self.corrupt_count += 1

    def _check_reserve(self, size: int) -> None:
        if self._keeps_reserve:
            usage = self.directories.read_usage()
            if usage.free - size < min(RESERVED_DISK_FRACTION * usage.total, MAX_RESERVED_BYTES):
                raise OSError(
                    errno.ENOSPC, f"{os.strerror(errno.ENOSPC)}, apart from etcd's reserve"
                )

    def _remove_corrupt_file(self, file_name: str) -> None:
        logger.error("%s is corrupt", self._get_path(file_name))
        self._forget_packs([file_name])
        try:
            self._remove_file(file_name)
        except OSError as error:  # as on a read-only disk, where the repair then raises an alert
            self._mark_unreadable(Extent(file_name, file_name), str(error))
        else:
            self.corrupt_count += 1

    def _remove_file(self, file_name: str) -> None:
        with self._lock:
            self._index.remove_pack(file_name)
            self._unreadable -= {e for e in self._unreadable if e.file_name == file_name}
        if not self._is_read_only:
            with contextlib.suppress(FileNotFoundError):
                os.unlink(self._get_path(file_name))

    def _has_file(self, digest: Digest) -> bool:
        return os.access(self._get_path(digest), os.F_OK)

    def _get_path(self, file_name: str) -> str:
        return self.directories.get_path(file_name)


def _combine_contents(
    chain: Chain, contents: Sequence[memoryview], steps: Sequence[Payload], digest: Digest
) -> memoryview | None:
    """Return the chunk `digest`, if that is the `contents` of `chain` plus `steps`."""
    base = contents[0]
    payloads = [
        Payload(extent.link.encoding, len(base) // 4, content)
        for extent, content in zip(chain[1:], contents[1:], strict=True)
        if extent.link
    ]
    if payloads or steps:
        return rebuild_chunk(base, [*payloads, *steps], digest)
    return base if compute_digest(base) == digest else None
