"""No oversized transaction reaches etcd or ends a term."""

import asyncio
from unittest import mock

import pytest

from blockfed.model.config import Settings
from blockfed.model.manifest import VersionId
from blockfed.protocol.activity import Contribution
from blockfed.protocol.control import GET_RESTORE_POINT, Snapshot
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import RevocationList, SiteRecord, split_site_batches
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from blockfed.server.coordinator.recovery.restore import load_restore_point
from blockfed.server.coordinator.state import observations
from blockfed.server.coordinator.state.initial_state import MIN_RESTORED_EPOCH
from blockfed.server.coordinator.state.observations import ObservationTable
from blockfed.server.metadata.leadership import LeaderRecord, Leadership
from blockfed.server.metadata.messages import MAX_TRANSACTION_BYTES, build_transaction_request
from blockfed.server.metadata.store import Transaction, TransactionResult


class CheckedStore:
    """Applies each transaction that etcd would accept."""

    def __init__(self):
        self.values = {}

    async def transact(self, transaction):
        build_transaction_request(transaction)
        self.values.update(transaction.puts)
        return TransactionResult(succeeded=True)


def create_leadership(store):
    return Leadership(store, LeaderRecord(replica="replica", epoch=MIN_RESTORED_EPOCH), 3)


@pytest.mark.parametrize(
    "puts", [{"key": bytes(MAX_TRANSACTION_BYTES - 100)}, dict.fromkeys(map(str, range(128)), b"")]
)
def test_oversized_transaction_is_refused_and_the_term_continues(puts):
    async def write_transactions():
        leadership = create_leadership(store)
        with pytest.raises(RequestError, match="too_large: etcd cannot store the change"):
            await leadership.write_transaction(Transaction(puts=puts))
        assert await leadership.write_transaction(Transaction(puts={"small": b"1"}))

    store = CheckedStore()
    asyncio.run(write_transactions())

    assert store.values.keys() == {"leader", "small"}


@pytest.mark.parametrize(("key_count", "value_bytes"), [(100, 20_000), (3, 1_400_000), (300, 1)])
def test_restore_point_of_any_size_is_loaded(key_count, value_bytes):
    latest = VersionId(number=1, digest="0" * 64)
    state = ClusterState(latest=latest, deadline=0, settings=Settings(), grant_key="")
    values = {f"budgets/{index}": "x" * value_bytes for index in range(key_count)}
    snapshot, store = Snapshot(values=values | {STATE_KEY: state.model_dump_json()}), CheckedStore()

    async def call(_address, endpoint, *_):
        return snapshot if endpoint is GET_RESTORE_POINT else RevocationList()

    load = load_restore_point(mock.Mock(call=call), [mock.Mock()], create_leadership(store))

    assert asyncio.run(load) == state
    assert {key: store.values[key].decode() for key in values} == values


def test_oversized_checkpoint_keeps_the_sites_without_their_blocks(monkeypatch):
    monkeypatch.setattr(observations, "CHECKPOINT_BYTES_PER_SECOND", 1e12)
    monkeypatch.setattr(observations, "SHARD_COUNT", 1)
    table, store = ObservationTable({}), CheckedStore()
    blocks = tuple(f"{index:060}" for index in range(4000))
    for name in "abcdefg":
        table.sites[name].release = "0.3.1"
        table.sites[name].add_contribution(
            Contribution(version_number=1, committed_at=0, blocks=blocks)
        )

    asyncio.run(table._write_checkpoint(store, create_leadership(store)))

    sites = ObservationTable(store.values).sites
    assert {name: site.release for name, site in sites.items()} == dict.fromkeys("abcdefg", "0.3.1")


def test_roster_with_many_modalities_is_split_into_transactions_that_fit():
    modalities = tuple(f"{index:064}" for index in range(250))
    sites = [SiteRecord(name=str(i), credential_id="", modalities=modalities) for i in range(100)]

    batches = list(split_site_batches(sites))

    assert [site for batch in batches for site in batch.sites] == sites
    assert max(2 * len(batch.encode()) for batch in batches) < MAX_TRANSACTION_BYTES
