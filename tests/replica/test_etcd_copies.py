"""A replica's copies of etcd outlast etcd's return to an old snapshot of the same version."""

import asyncio
from types import SimpleNamespace

import pytest

from blockfed.concurrency import run_until_first
from blockfed.model.ledger import Action
from blockfed.protocol.budget import Charge, Charges, Mechanism
from blockfed.protocol.statistics import SiteStatistics
from blockfed.server.cluster.restore_pending import read_pending_actions
from blockfed.server.replica import etcd_copies
from tests.control.harness import create_cluster
from tests.support import wait_until


def build_charges(step_count):
    mechanism = Mechanism(noise_multiplier=1, sample_rate=0.1)
    return Charges(jobs={"0" * 16: Charge(mechanism=mechanism, step_count=step_count)}).encode()


def build_statistics(reported_at):
    fields = {"example_counts": {}, "credential_id": "id", "reported_at": reported_at}
    return SiteStatistics(**fields).encode()


OLD_VALUES = {
    "actions/5/0": b"first",
    "budgets/a": build_charges(1),
    "statistics/a": build_statistics(1),
}
NEW_VALUES = {
    "actions/5/0": b"first",
    "actions/6/1": b"second",
    "evaluations/6/a/5/0": b"report",
    "budgets/a": build_charges(2),
    "budgets/b": build_charges(1),
    "statistics/a": build_statistics(2),
    "statistics/b": build_statistics(2),
}


@pytest.fixture
def run_replica(tmp_path, monkeypatch):
    """Returns the copies after a new process has polled each prefix of `values`."""

    def run_replica(values, latest_number, action_count=1):
        polled_prefixes = []

        async def get_prefix(prefix):
            polled_prefixes.append(prefix)
            return {key: value for key, value in values.items() if key.startswith(prefix)}

        async def wait_for_second_polls():
            while min(map(polled_prefixes.count, etcd_copies.COPIED_PREFIXES)) < 2:
                await asyncio.sleep(0.01)

        store = SimpleNamespace(get_prefix=get_prefix)
        copying = etcd_copies.maintain_etcd_copies(
            tmp_path, store, lambda: latest_number, lambda: action_count
        )
        asyncio.run(run_until_first(copying, wait_for_second_polls()))
        copies = (etcd_copies.read_prefix_copy(tmp_path, p) for p in etcd_copies.COPIED_PREFIXES)
        return {key: text.encode() for copy in copies for key, text in copy.items()}

    monkeypatch.setattr(etcd_copies, "MIN_INTERVAL_SECONDS", 0.01)
    return run_replica


@pytest.mark.parametrize("outdated_values", [OLD_VALUES, {}], ids=["old snapshot", "deleted keys"])
def test_outdated_etcd_removes_nothing_from_the_copies(run_replica, outdated_values):
    assert run_replica(OLD_VALUES, 5) == OLD_VALUES
    assert run_replica(NEW_VALUES, 5) == NEW_VALUES

    assert run_replica(outdated_values, 5) == NEW_VALUES


def test_commit_removes_the_entries_of_the_previous_round(run_replica):
    run_replica(NEW_VALUES, 5)
    values = {key: value for key, value in NEW_VALUES.items() if key != "actions/5/0"}

    assert run_replica(values, 6) == values


@pytest.mark.parametrize("key", ["actions/6/1", "actions/7/1"], ids=["same round", "next round"])
def test_new_action_removes_the_lost_actions(run_replica, key):
    run_replica(NEW_VALUES | {"actions/6/2": b"third"}, 5)

    copied_values = run_replica(OLD_VALUES | {key: b"newer"}, 5)

    actions = {name: value for name, value in copied_values.items() if name.startswith("actions/")}
    assert actions == {"actions/5/0": b"first", key: b"newer"}
    assert "evaluations/6/a/5/0" in copied_values


@pytest.mark.parametrize("key", ["actions/6/1", "actions/7/1"], ids=["same round", "next round"])
def test_restore_names_the_superseded_actions(run_replica, tmp_path, caplog, key):
    def encode_action(sequence, command):
        fields = {"created_at": 10, "actor": "a", "arguments": {}}
        return Action(sequence=sequence, command=command, **fields).encode()

    values = {"actions/6/1": encode_action(1, "version pin")}
    run_replica(values | {"actions/6/2": encode_action(2, "version name")}, 5)
    for _ in range(2):
        run_replica({key: encode_action(1, "version unpin")}, 5)
    caplog.clear()
    ledger = SimpleNamespace(actions=(), action_count=1)
    restored = SimpleNamespace(ledger=ledger, manifest=SimpleNamespace(number=5))

    actions = read_pending_actions(tmp_path, restored, ())

    assert "version name" not in [action.command for action in actions]
    assert [message.partition(",")[0] for message in caplog.messages] == [
        f"`{command}` by a at 1970-01-01T00:00:10+00:00 is not restored"
        for command in ("version pin", "version name")
    ]


def test_commit_that_the_replica_has_not_seen_supersedes_nothing(run_replica, caplog):
    run_replica({"actions/5/0": b"first"}, 5)
    run_replica({"actions/7/1": b"second"}, 5)

    assert run_replica({"actions/7/1": b"second"}, 6) == {"actions/7/1": b"second"}
    assert "etcd lost" not in caplog.text


@pytest.mark.parametrize("is_committed", [True, False], ids=["ledger", "backup"])
@pytest.mark.parametrize("created_at", [9, 10, 20], ids=["older", "same", "newer"])
def test_restore_repeats_no_lost_action_after_a_newer_one(
    run_replica, tmp_path, caplog, is_committed, created_at
):
    """The survivor stopped before it copied the action that reused sequence number 0."""
    actions = [
        Action(sequence=index, created_at=10 + index, actor="a", command=command, arguments={})
        for index, command in enumerate(["version pin", "version name"])
    ]
    run_replica({f"actions/6/{action.sequence}": action.encode() for action in actions}, 5)
    other_actions = (actions[0].replace(created_at=created_at),)
    ledger = SimpleNamespace(actions=other_actions * is_committed, action_count=int(is_committed))
    restored = SimpleNamespace(ledger=ledger, manifest=SimpleNamespace(number=5 + is_committed))

    result = read_pending_actions(tmp_path, restored, () if is_committed else other_actions)

    assert result == ([] if created_at == 20 else actions[is_committed:])
    assert ("version name" in caplog.text) == (created_at == 20)


def build_action(command, created_at, sequence=0, **arguments):
    fields = {"created_at": created_at, "actor": "a", "arguments": arguments}
    return Action(sequence=sequence, command=command, **fields)


@pytest.fixture
def restore_histories(run_replica, tmp_path, caplog):
    """Returns the pending actions after etcd has had each list of actions in turn."""

    def restore_histories(*histories, backup=(), earlier=(), action_count=0):
        for actions in histories:
            run_replica({f"actions/6/{a.sequence}": a.encode() for a in actions}, 5)
        caplog.clear()
        ledger = SimpleNamespace(actions=(), action_count=action_count)
        restored = SimpleNamespace(ledger=ledger, manifest=SimpleNamespace(number=5))
        return read_pending_actions(tmp_path, restored, backup, earlier)

    return restore_histories


LOST_NAME = build_action("version name", 10, name="release", number=1)
LOST_UNNAME = build_action("version unname", 11, sequence=1, name="release")
REVOCATIONS = build_action("revocations repeat", 20)
LATER_PIN = build_action("version pin", 20, number=0)


@pytest.mark.parametrize("command", ["round pause", "revocations repeat", "site revoke"])
def test_restore_repeats_no_lost_action_after_any_command(restore_histories, caplog, command):
    """A later `version name` that changed nothing is confirmed, but not logged."""
    later_action = build_action(command, 20)

    assert restore_histories([LOST_NAME, LOST_UNNAME], [later_action]) == [later_action]
    assert [text.split("`")[1] for text in caplog.messages] == ["version name", "version unname"]


def test_restore_names_lost_actions_of_one_second_in_their_order(restore_histories, caplog):
    actions = [build_action("version pin", 10, index, number=index) for index in range(12)]

    restore_histories(sorted(actions, key=lambda action: str(action.sequence)), [REVOCATIONS])

    assert [text.rpartition(" ")[2] for text in caplog.messages] == [f"{i}}}" for i in range(12)]


def test_restore_repeats_no_lost_action_after_a_version(restore_histories, caplog):
    assert restore_histories([LOST_NAME], [REVOCATIONS], action_count=1) == []
    assert '{"name": "release", "number": 1}' in caplog.text


def test_restore_repeats_no_action_of_two_losses(restore_histories, caplog):
    actions = restore_histories([LOST_NAME], [LATER_PIN], [REVOCATIONS])

    assert actions == [REVOCATIONS]
    assert "version name" in caplog.text
    assert "version pin" in caplog.text


def test_restore_names_only_the_lost_actions_that_the_backup_lacks(restore_histories, caplog):
    actions = restore_histories([LOST_NAME, LOST_UNNAME], [LATER_PIN], backup=[LOST_NAME])

    assert actions == [LATER_PIN]
    assert "`version name`" not in caplog.text
    assert "`version unname`" in caplog.text


@pytest.mark.parametrize("number", [1, 2], ids=["same arguments", "other arguments"])
def test_restore_does_not_name_a_repeated_action(restore_histories, caplog, number):
    repeated = build_action("version name", 30, sequence=1, name="release", number=number)

    restore_histories([LOST_NAME], [LATER_PIN], earlier=[repeated], action_count=2)

    assert ("version name" in caplog.text) == (number != 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md: they may conflict")
@pytest.mark.parametrize("later_action", [LATER_PIN, REVOCATIONS], ids=["operator", "replica"])
def test_restore_repeats_a_lost_action_that_another_command_follows(
    restore_histories, later_action
):
    assert LOST_NAME in restore_histories([LOST_NAME], [later_action])


@pytest.mark.parametrize("sequences", [(0, 1), (0, 3), (2, 3)])
def test_restore_counts_the_actions_that_the_survivor_missed(restore_histories, caplog, sequences):
    actions = [LATER_PIN.replace(sequence=sequence) for sequence in sequences]

    assert restore_histories(actions) == actions
    assert ("lacks 2 of the actions" in caplog.text) == (sequences != (0, 1))


@pytest.mark.parametrize("action_count", [0, 1], ids=["lost", "committed"])
def test_restore_names_a_lost_action_after_two_versions(
    run_replica, tmp_path, caplog, action_count
):
    run_replica({"actions/6/0": LOST_NAME.encode()}, 5)
    for latest_number in (5, 6, 7):
        run_replica({}, latest_number, None)  # the record has not arrived
        copied_values = run_replica({}, latest_number, action_count)
    assert len(copied_values) == 1 - action_count
    caplog.clear()
    ledger = SimpleNamespace(actions=(), action_count=action_count)
    restored = SimpleNamespace(ledger=ledger, manifest=SimpleNamespace(number=7))

    assert read_pending_actions(tmp_path, restored, ()) == []
    assert ("release" in caplog.text) == (action_count == 0)


def test_committed_action_leaves_the_copy_of_each_replica(tmp_path):
    with create_cluster(tmp_path) as cluster:

        def read_copies():
            directories = (replica.data_directory for replica in cluster.replicas)
            return [etcd_copies.read_prefix_copy(path, "actions/") for path in directories]

        cluster.operator.name_version(0, "release")
        wait_until(lambda: all("release" in str(copy) for copy in read_copies()))
        for _ in range(2):
            cluster.close_round()

        wait_until(lambda: "release" not in str(read_copies()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md: the survivor was down")
def test_restore_names_an_action_that_was_lost_while_the_survivor_was_down(
    run_replica, tmp_path, caplog
):
    run_replica({"actions/6/0": LOST_NAME.encode()}, 5)
    run_replica({}, 7, action_count=1)
    ledger = SimpleNamespace(actions=(LATER_PIN,), action_count=1)
    restored = SimpleNamespace(ledger=ledger, manifest=SimpleNamespace(number=7))

    read_pending_actions(tmp_path, restored, ())

    assert "release" in caplog.text
