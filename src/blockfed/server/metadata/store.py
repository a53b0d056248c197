"""The interface of the consistent key-value store."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Protocol

from blockfed.errors import BlockfedError


class StoreUnavailableError(BlockfedError):
    """The store gave no answer. A transaction may still apply, now or at any later time."""


@dataclass(frozen=True)
class Transaction:
    """Changes that apply atomically if every key in `expected` has its value (None: absent)."""

    expected: Mapping[str, bytes | None] = field(default_factory=dict)
    puts: Mapping[str, bytes] = field(default_factory=dict)
    deletes: Sequence[str] = ()
    deleted_prefixes: Sequence[str] = ()


@dataclass(frozen=True)
class TransactionResult:
    succeeded: bool
    # After a failed comparison: the values of the `expected` keys at that instant.
    actual: Mapping[str, bytes | None] = field(default_factory=dict)


class MetadataStore(Protocol):
    """Reads need a quorum, and see every transaction that this client saw succeed."""

    async def get(self, key: str) -> bytes | None: ...

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        """Return every key that starts with `prefix`, in key order, at one revision."""

    async def transact(self, transaction: Transaction) -> TransactionResult: ...
