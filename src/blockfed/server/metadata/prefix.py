"""A `MetadataStore` inside one key prefix of an etcd cluster that others use too."""

from blockfed.server.metadata.store import MetadataStore, Transaction, TransactionResult


class PrefixedStore:
    def __init__(self, store: MetadataStore, prefix: str) -> None:
        self._store = store
        self._prefix = prefix

    async def get(self, key: str) -> bytes | None:
        return await self._store.get(self._prefix + key)

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        values = await self._store.get_prefix(self._prefix + prefix)
        return {key.removeprefix(self._prefix): value for key, value in values.items()}

    async def transact(self, transaction: Transaction) -> TransactionResult:
        prefix = self._prefix
        result = await self._store.transact(
            Transaction(
                expected={prefix + key: value for key, value in transaction.expected.items()},
                puts={prefix + key: value for key, value in transaction.puts.items()},
                deletes=[prefix + key for key in transaction.deletes],
                deleted_prefixes=[prefix + key for key in transaction.deleted_prefixes],
            )
        )
        actual = {key.removeprefix(prefix): value for key, value in result.actual.items()}
        return TransactionResult(result.succeeded, actual)
