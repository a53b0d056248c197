"""The fields for regions: absent by default, and with empty values that keep their meaning."""

import json

import pytest

from blockfed.protocol.regions import DEFAULT_GROUP_NAME, RegionChoice
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import SequenceId, VersionRequest
from blockfed.protocol.workers import Finalize, WorkerInfo
from blockfed.server.coordinator.records import BatchRecord

SEQUENCE_ID = SequenceId(1, 1)
ADDRESS = Address(node="worker-0", host="127.0.0.1", port=1)
WORKER = WorkerInfo(worker_id="a", address=ADDRESS, machine="a", memory_bytes=1, disk_bytes=0)
VOID = BatchRecord(batch_id=SEQUENCE_ID, discards_accumulators=True)
FINALIZE = Finalize(
    sequence_id=SEQUENCE_ID,
    worker_id="a",
    assignment_id=SEQUENCE_ID,
    owned_chunks={},
    last_batch_ids={},
    total_weights={},
    parameter_weights={},
)


@pytest.mark.parametrize(
    ("record", "fields"),
    [
        pytest.param(WORKER, {"region": "eu", "subgroup": "a"}, id="worker"),
        pytest.param(FINALIZE, {"root_indexes": ()}, id="root_of_no_chunk"),
        pytest.param(VOID, {"voided_groups": (DEFAULT_GROUP_NAME,)}, id="default_group_void"),
        pytest.param(VersionRequest(), {"regions": RegionChoice(allowed=())}, id="none_allowed"),
    ],
)
def test_fields_are_encoded_only_when_set(record, fields):
    changed = record.replace(**fields)

    assert fields.keys().isdisjoint(json.loads(record.encode()))
    assert type(record).decode(changed.encode()) == changed


def test_restriction_excludes_workers_without_region():
    choice = RegionChoice(allowed=("eu",))

    assert [choice.allows_region(region) for region in ("eu", "us", None)] == [True, False, False]
    assert RegionChoice().allows_region(None)


def test_group_name_combines_region_and_subgroup():
    assert WORKER.group_name == DEFAULT_GROUP_NAME
    assert WORKER.replace(region="eu").group_name == "eu"
    assert WORKER.replace(region="eu", subgroup="a").group_name == "eu/a"
