import pytest

from blockfed.server.metadata.messages import MAX_TRANSACTION_BYTES, build_transaction_request
from blockfed.server.metadata.store import Transaction
from tests.metadata.harness import run_scenario

KEYS = [f"key/{index}" for index in range(129)]


@pytest.mark.parametrize(
    ("transaction", "expected_message"),
    [
        (Transaction(puts={"a": b""}, deletes=KEYS[:128]), "operation_count=129"),
        (Transaction(expected=dict.fromkeys(KEYS)), "operation_count=129"),
        (Transaction(expected={"a": bytes(1 << 20)}, puts={"a": bytes(1 << 20)}), "size_bytes"),
        (Transaction(puts={"a": b""}, deletes=["a"]), "both puts and deletes"),
        (Transaction(puts={"a/b": b""}, deleted_prefixes=["a/"]), "both puts and deletes"),
        (Transaction(deleted_prefixes=[""]), "empty key or prefix"),
    ],
)
def test_invalid_transaction_is_a_programming_error(transaction, expected_message):
    with pytest.raises(ValueError, match=expected_message):
        build_transaction_request(transaction)


def test_etcd_accepts_largest_valid_transaction(tmp_path):
    def is_valid(transaction):
        try:
            return bool(build_transaction_request(transaction))
        except ValueError:
            return False

    sizes = range(MAX_TRANSACTION_BYTES, 0, -1)
    largest = next(filter(is_valid, (Transaction(puts={"a": bytes(size)}) for size in sizes)))

    async def scenario(cluster):
        async with cluster.open_store("a") as store:
            assert (await store.transact(largest)).succeeded

    run_scenario(tmp_path, "a", scenario)
