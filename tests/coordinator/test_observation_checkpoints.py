"""What a new leader knows of the sites and workers that earlier leaders observed."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from blockfed.model.ledger import AcceptedUpdate, BlockHealth, Ledger
from blockfed.model.version import VersionRecord
from blockfed.protocol.operators import LostWorker
from blockfed.server.coordinator.records import OBSERVATION_PREFIX
from blockfed.server.coordinator.state import observations
from blockfed.server.coordinator.state.observations import ObservationTable
from blockfed.server.metadata.leadership import (
    LEADER_KEY,
    LeaderRecord,
    Leadership,
    LeadershipLostError,
)
from blockfed.server.metadata.store import TransactionResult

LOST_WORKER = LostWorker(machine="machine", credential_id="id", lost_at=0)


class MemoryStore:
    def __init__(self):
        self.values = {}

    async def transact(self, transaction):
        actual = {key: self.values.get(key) for key in transaction.expected}
        if actual != transaction.expected:
            return TransactionResult(succeeded=False, actual=actual)
        self.values.update(transaction.puts)
        return TransactionResult(succeeded=True)

    def load_table(self):
        values = self.values.items()
        return ObservationTable({k: v for k, v in values if k.startswith(OBSERVATION_PREFIX)})

    def start_term(self, epoch):
        record = LeaderRecord(replica="replica", epoch=epoch)
        self.values[LEADER_KEY] = record.encode()
        return self.load_table(), Leadership(self, record, timeout=3)


@pytest.mark.parametrize("has_written", [True, False])
def test_deposed_leader_does_not_overwrite_its_successor(monkeypatch, has_written):
    async def write_checkpoints():
        old_table, old_leadership = store.start_term(1)
        if has_written:
            old_table.rollbacks[1] = 0
            await old_table._write_checkpoint(store, old_leadership)
        new_table, new_leadership = store.start_term(2)
        for name in ("worker-0", "worker-1"):
            new_table.lost_workers[name] = LOST_WORKER
            await new_table._write_checkpoint(store, new_leadership)
        old_table.rollbacks[2] = 0
        with contextlib.suppress(LeadershipLostError):
            await old_table._write_checkpoint(store, old_leadership)

    monkeypatch.setattr(observations, "CHECKPOINT_BYTES_PER_SECOND", 1e12)
    store = MemoryStore()
    asyncio.run(write_checkpoints())

    assert store.load_table().lost_workers.keys() == {"worker-0", "worker-1"}


def test_new_leader_reads_the_rounds_that_a_slow_checkpoint_may_lack():
    async def read_record(version):
        return records[version.number]

    records = []
    for number in range(10):  # one round in 20 s
        fields = {"update_id": "", "base_version": 0, "weight_factor": 1, "norms": {}}
        update = AcceptedUpdate(site=f"s{number}", example_counts={"b": 1}, metrics={}, **fields)
        ledger = Ledger(updates=(update,), blocks={"b": BlockHealth(contributor_count=1)})
        parent = records[-1].id if records else None
        records.append(VersionRecord.build(parent, "0" * 64, {}, ledger, 20.0 * number))
    padding = b" " * (25 * observations.CHECKPOINT_BYTES_PER_SECOND)  # a pass takes 25 s
    table = ObservationTable({OBSERVATION_PREFIX + "0": b"{}" + padding})
    state_store = SimpleNamespace(
        round=SimpleNamespace(parent=records[-1]), history=SimpleNamespace(read_record=read_record)
    )

    asyncio.run(table.record_earlier_rounds(state_store.history, state_store.round.parent))

    assert {"s7", "s8"} <= table.sites.keys() <= {"s6", "s7", "s8"}
