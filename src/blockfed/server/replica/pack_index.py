"""The live extents of a directory's packs, and the chains of steps that they form. No I/O.

A chain is a whole chunk and the steps that lead from it to a later revision. Digests name contents,
so a payload may have several copies, and the steps may form cycles.
"""

from collections.abc import Callable, Container, Iterable, Iterator, Set
from dataclasses import dataclass

from blockfed.model.record import Digest
from blockfed.server.replica.packs import Extent, StepLink

Chain = tuple[Extent, ...]


@dataclass
class Pack:
    extents: dict[Extent, None]  # the live ones, in the file's order
    live_bytes: int
    total_bytes: int
    is_damaged: bool = False  # a dead extent is corrupt
    idle_count: int = 0  # of the versions since an extent last died


class PackIndex:
    def __init__(self) -> None:
        self.packs: dict[str, Pack] = {}  # by file name
        self._copies: dict[Digest, tuple[Extent, ...]] = {}  # by the payload's digest, newest first
        self._steps: dict[Digest, tuple[Extent, ...]] = {}  # by the result's digest, likewise

    def add_pack(self, file_name: str, extents: list[Extent]) -> None:
        size = sum(extent.packed_bytes for extent in extents)
        self.packs[file_name] = pack = Pack(dict.fromkeys(extents), size, size)
        for extent in pack.extents:
            for table, key in self._list_keys(extent):
                table[key] = (extent, *table.get(key, ()))

    def remove_extent(self, extent: Extent, *, is_corrupt: bool = False) -> None:
        if (pack := self.packs.get(extent.file_name)) is None or extent not in pack.extents:
            return
        del pack.extents[extent]
        pack.live_bytes -= extent.packed_bytes
        pack.idle_count = 0
        pack.is_damaged |= is_corrupt
        for table, key in self._list_keys(extent):
            index = (extents := table.pop(key)).index(extent)
            if len(extents) > 1:
                table[key] = extents[:index] + extents[index + 1 :]

    def remove_pack(self, file_name: str) -> None:
        if pack := self.packs.get(file_name):
            for extent in list(pack.extents):
                self.remove_extent(extent)
            del self.packs[file_name]

    def has_extent(self, extent: Extent) -> bool:
        return (pack := self.packs.get(extent.file_name)) is not None and extent in pack.extents

    def find_step(
        self, digest: Digest, link: StepLink, excluded: Container[Extent]
    ) -> Extent | None:
        copies = (e for e in self._steps.get(link.result_digest, ()) if e not in excluded)
        return next((e for e in copies if (e.digest, e.link) == (digest, link)), None)

    def find_chain(
        self, digest: Digest, has_file: Callable[[Digest], bool], excluded: Container[Extent]
    ) -> Chain:
        """Return the shortest chain to `digest` without `excluded`. It is empty if none exists."""
        queue: list[tuple[Digest, Chain]] = [(digest, ())]
        visited = {digest}
        for current, steps in queue:
            for extent in self._copies.get(current, ()):
                if extent not in excluded:
                    return (extent, *steps)
            if has_file(current) and (extent := Extent(current, current)) not in excluded:
                return (extent, *steps)
            for step in self._steps.get(current, ()):
                if step.link and step.link.base_digest not in visited and step not in excluded:
                    visited.add(step.link.base_digest)
                    queue.append((step.link.base_digest, (step, *steps)))
        return ()

    def list_payloads(self, file_digests: Set[Digest], excluded: Set[Extent]) -> set[Digest]:
        """Return the digests that need no step, because a file or an extent has their bytes."""
        digests = {*file_digests, *self._copies}
        for digest in {extent.digest for extent in excluded}:
            if len(self.find_chain(digest, file_digests.__contains__, excluded)) != 1:
                digests.discard(digest)
        return digests

    def list_reachable(self, file_digests: Set[Digest], excluded: Set[Extent]) -> set[Digest]:
        """Return every digest for which `find_chain` finds a chain."""
        digests = self.list_payloads(file_digests, excluded)
        results: dict[Digest, list[Digest]] = {}  # by base
        for result in self._steps.keys() - digests:
            for step in self._steps[result]:
                if step.link and not (excluded and step in excluded):
                    results.setdefault(step.link.base_digest, []).append(result)
        bases = list(results.keys() & digests)
        for base in bases:
            bases += results.pop(base, ())
        return digests.union(bases)

    def retain_chains(self, digests: Iterable[Digest], payloads: Set[Digest]) -> set[Digest]:
        """Remove the extents that no chain to `digests` needs. Returns `digests` and their bases.

        Chains start at `payloads`. A broken one is kept, since a repair of its base restores it.
        """
        needed = set(digests)
        results = list((needed - payloads) & self._steps.keys())
        for result in results:
            for step in self._steps.get(result, ()):
                if step.link and (base := step.link.base_digest) not in needed:
                    needed.add(base)
                    results += () if base in payloads else (base,)
        needed_results = set(results)
        for digest in self._copies.keys() - needed:
            for extent in self._copies[digest]:
                if not (extent.link and extent.link.result_digest in needed_results):
                    self.remove_extent(extent)
        # A payload that recurs in every round must not keep each of its packs.
        for digest in [d for d, copies in self._copies.items() if len(copies) > 1]:
            for extent in self._copies[digest][1:]:
                if extent.link and extent.link.result_digest not in needed_results:
                    self.remove_extent(extent)
        return needed

    def _list_keys(self, extent: Extent) -> Iterator[tuple[dict[Digest, Chain], Digest]]:
        yield self._copies, extent.digest
        if extent.link:
            yield self._steps, extent.link.result_digest
