"""A `MetadataStore` inside one key prefix of an etcd cluster that others use too."""

from blockfed.server.metadata.store import MetadataStore, Transaction, TransactionResult

PARENT_PREFIX = "../"  # + a key of the underlying store


class PrefixedStore:
    def __init__(self, store: MetadataStore, prefix: str) -> None:
        self._store = store
        self._prefix = prefix

    async def get(self, key: str) -> bytes | None:
        return await self._store.get(self._resolve_key(key))

    async def get_prefix(self, prefix: str) -> dict[str, bytes]:
        values = await self._store.get_prefix(resolved := self._resolve_key(prefix))
        return {prefix + key.removeprefix(resolved): value for key, value in values.items()}

    async def transact(self, transaction: Transaction) -> TransactionResult:
        resolve_key = self._resolve_key
        expected_keys = {resolve_key(key): key for key in transaction.expected}
        result = await self._store.transact(
            Transaction(
                expected={resolve_key(key): value for key, value in transaction.expected.items()},
                puts={resolve_key(key): value for key, value in transaction.puts.items()},
                deletes=list(map(resolve_key, transaction.deletes)),
                deleted_prefixes=list(map(resolve_key, transaction.deleted_prefixes)),
            )
        )
        actual = {expected_keys[key]: value for key, value in result.actual.items()}
        return TransactionResult(result.succeeded, actual)

    def _resolve_key(self, key: str) -> str:
        is_outside = key.startswith(PARENT_PREFIX)
        return key.removeprefix(PARENT_PREFIX) if is_outside else self._prefix + key
