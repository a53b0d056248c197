"""Removes lost ternary residuals from a version's entries, and lists them for its ledger. Pure."""

from collections.abc import Container, Mapping

from blockfed.model.manifest import BlockEntry
from blockfed.model.record import Digest

Positions = dict[str, tuple[int, ...]]  # as in `Ledger.lost_residuals`


def locate_residuals(entries: Mapping[str, BlockEntry], digests: Container[Digest]) -> Positions:
    positions = {
        name: tuple(i for i, chunk in enumerate(entry.chunks) if chunk.residual_digest in digests)
        for name, entry in entries.items()
    }
    return {name: indexes for name, indexes in positions.items() if indexes}


def clear_residuals(
    entries: Mapping[str, BlockEntry], positions: Positions
) -> dict[str, BlockEntry]:
    result = dict(entries)
    for name, indexes in positions.items():
        chunks = list(entries[name].chunks)
        for index in indexes:
            chunks[index] = chunks[index].replace(residual_digest=None)
        result[name] = entries[name].replace(chunks=tuple(chunks))
    return result
