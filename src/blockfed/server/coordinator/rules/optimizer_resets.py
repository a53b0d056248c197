"""Empties the state of a replaced optimizer at the next commit, even if its block is held.

The audit log carries the change until then, so it outlives a leader. Pure.
"""

from collections.abc import Collection, Iterable, Mapping

from blockfed.model.ledger import Action
from blockfed.model.manifest import BlockEntry, StoredChunk

RESET_ARGUMENT = "new_optimizers"  # of a `config set` action: the names of the blocks


def list_reset_blocks(actions: Iterable[Action]) -> set[str]:
    lists = (action.arguments.get(RESET_ARGUMENT) for action in actions)
    return {str(name) for names in lists if isinstance(names, list) for name in names}


def clear_optimizer_state(
    entries: Mapping[str, BlockEntry], block_names: Collection[str]
) -> dict[str, BlockEntry]:
    return {
        name: entry.replace(chunks=tuple(map(_clear_chunk, entry.chunks)))
        if name in block_names
        else entry
        for name, entry in entries.items()
    }


def _clear_chunk(chunk: StoredChunk) -> StoredChunk:
    return chunk.replace(optimizer_digests=())
