"""The startup decision, and the other rules that need no etcd process."""

import pytest

from blockfed.server.metadata.identity import DiskIdentity, IdentityFile
from blockfed.server.metadata.maintenance import TURN_SECONDS, is_defragmentation_due
from blockfed.server.metadata.messages import StatusReply
from blockfed.server.metadata.startup import StartupAction, StartupView, choose_startup_action

EMPTY = DiskIdentity(disk_id="empty")
FOUNDER = DiskIdentity(disk_id="x", founder_disk_ids=("x", "y", "z"))
USED = FOUNDER.replace(has_started=True, generation=7)
OUTDATED = USED.replace(seen_generations={"x": 8})
FOREIGN = USED.replace(founder_disk_ids=("other",))
UNIDENTIFIED = EMPTY.replace(has_started=True, is_invalid=True)
VERIFIED = {"requires_verified_disk": True}
STOPPED = VERIFIED | {"stop_witness_names": frozenset("a"), "running_names": frozenset("ac")}


@pytest.mark.parametrize(
    ("identity", "peers", "fields", "expected_action"),
    [
        (EMPTY, {"c": EMPTY, "d": EMPTY}, {}, "RECORD_FOUNDERS"),
        (EMPTY, {"a": EMPTY, "c": EMPTY}, {}, "WAIT_FOR_BOOTSTRAP"),
        (EMPTY, {"c": EMPTY}, {"majority_seconds": 1e6}, "WAIT_FOR_BOOTSTRAP"),
        (EMPTY, {"c": EMPTY, "d": UNIDENTIFIED}, {}, "WAIT_FOR_BOOTSTRAP"),
        (EMPTY.merge_peer(USED), {"a": USED}, {}, "REJOIN"),
        (FOUNDER, {"a": FOUNDER, "c": FOUNDER}, {}, "WAIT_FOR_BOOTSTRAP"),
        (FOUNDER, {"a": FOUNDER, "c": FOUNDER}, {"majority_seconds": 3}, "START"),
        (FOUNDER, {"a": USED, "c": FOUNDER}, {}, "START"),
        (USED, {"a": USED, "c": USED}, {}, "START"),
        (USED, {"a": USED, "c": USED}, {"has_log": False}, "REJOIN"),
        (USED, {"a": USED}, {"majority_seconds": 29}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED}, {"majority_seconds": 30}, "START"),
        (USED, {"a": USED}, {"is_absence_confirmed": True}, "START"),
        (USED, {"a": OUTDATED}, {"is_absence_confirmed": True}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED}, {"majority_seconds": 1e6, "witness": "site/x"}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED}, {"is_absence_confirmed": True, "witness": "site/x"}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED, "c": USED}, {"witness": "site/x"}, "START"),
        (USED, {"a": USED}, {"majority_seconds": 1e6, **VERIFIED}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED}, {"is_absence_confirmed": True, **VERIFIED}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED}, STOPPED, "START"),
        (USED, {"c": USED}, STOPPED, "WAIT_FOR_PEERS"),
        (USED, {"a": OUTDATED}, STOPPED, "WAIT_FOR_PEERS"),
        (USED, {"a": USED}, STOPPED | {"running_names": frozenset()}, "WAIT_FOR_PEERS"),
        (USED, {"a": USED, "c": EMPTY}, VERIFIED, "START"),
        (USED, {}, {"has_run": True}, "START"),
        (USED, {"a": USED, "c": USED, "d": USED}, {"member_count": 5}, "START"),
        (USED, {"a": USED, "c": USED, "d": EMPTY}, {"member_count": 5}, "WAIT_FOR_PEERS"),
        (USED, {"a": FOREIGN, "c": FOREIGN}, {}, "REJOIN"),
        (USED, {"a": FOREIGN, "c": USED}, {}, "START"),
        (OUTDATED, {"a": USED, "c": USED}, {"has_run": True}, "REJOIN"),
        (UNIDENTIFIED, {"c": EMPTY, "d": EMPTY}, {}, "REJOIN"),
        (UNIDENTIFIED, {}, {"member_count": 1}, "START"),
    ],
)
def test_choose_startup_action(identity, peers, fields, expected_action):
    defaults = {"name": "b", "member_count": 3, "has_log": identity.has_started}
    view = StartupView(identity=identity, peers=peers, **defaults | fields)

    assert choose_startup_action(view) is StartupAction[expected_action]


def test_generation_seen_by_third_member_exposes_outdated_disk():
    witness = EMPTY.merge_peer(USED.advance_generation())
    relay = DiskIdentity().merge_peer(witness)

    assert USED.merge_peer(relay).advance_generation().must_rejoin
    assert not USED.advance_generation().merge_peer(relay).must_rejoin


def test_damaged_identity_file_invalidates_existing_log(tmp_path):
    (tmp_path / "identity.json").write_text("{")

    assert IdentityFile(tmp_path, has_log=True).identity.must_rejoin


@pytest.mark.parametrize(("database_mib", "expected_indexes"), [(100, []), (200, [0, 1, 2])])
def test_members_defragment_in_turn_and_only_if_worthwhile(database_mib, expected_indexes):
    status = StatusReply(header={}, dbSize=database_mib << 20, dbSizeInUse=60 << 20)

    due_indexes = [
        member_index
        for turn_index in range(3)
        for member_index in range(3)
        if is_defragmentation_due(status, member_index, 3, turn_index * TURN_SECONDS)
    ]

    assert due_indexes == expected_indexes
