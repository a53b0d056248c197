"""What a restore yields from damaged and incomplete sources, and what it reports."""

import getpass
import json
import shutil
from types import SimpleNamespace
from unittest import mock

import pytest
from safetensors.numpy import load_file

from blockfed import Client, ConfigurationError, report_statistics
from blockfed.operator.audit import verify_history
from blockfed.operator.invitation import is_invitation_expired
from blockfed.operator.lineage import trace_influence
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.budget import MERGE_CHARGES, Charge, Charges, Mechanism
from blockfed.protocol.control import GET_SNAPSHOT, Snapshot
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.rpc import Empty
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.backup_directory import read_snapshot, write_snapshot
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.deployment.federation import Federation
from blockfed.server.replica.etcd_copies import COPIED_PREFIXES, _write_copy, read_prefix_copy
from blockfed.storage.records import read_record
from blockfed.testing.faults.chunk_files import corrupt_chunk
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import wait_until

TIMEOUT = 60
CHARGE = Charge(mechanism=Mechanism(noise_multiplier=1, sample_rate=0.1), step_count=9)


def commit_versions(cluster, site, count):
    """Commit versions whose trunk equals their number."""
    for _ in range(count):
        submit_increment(site, {"trunk": 1})
        cluster.close_round()


def wait_for_etcd_copies(cluster):
    def has_copies():
        snapshot = cluster.operator.call(GET_SNAPSHOT, Empty(), TIMEOUT)
        expected_values = {
            *(record.model_dump_json() for record in (*snapshot.actions, *snapshot.evaluations)),
            *(v for k, v in snapshot.values.items() if k.startswith(("statistics/", "budgets/"))),
        }
        copies = [read_prefix_copy(cluster.replicas[0].data_directory, p) for p in COPIED_PREFIXES]
        return None not in copies and expected_values <= {v for c in copies for v in c.values()}

    wait_until(has_copies)


def move_data_aside(cluster, target):
    cluster.operator.verify_history(TIMEOUT)  # waits until the replica has every version
    for node in cluster.nodes:
        node.kill()
    shutil.rmtree(cluster.replicas[0].data_directory / "etcd")
    return cluster.replicas[0].data_directory.rename(target)


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """The backup has version 3, and `clinical` is 1. The survivor has 6, and `clinical` is 4."""
    directory = tmp_path_factory.mktemp("incident")
    with create_cluster(directory, replica_count=1) as cluster:
        operator, site = cluster.operator, cluster.enroll_site("trainer")
        operator.change_settings({"rounds.min_contributors": 1}, TIMEOUT)
        cluster.enroll_site("reader")
        cluster.enroll_site("revoked")
        operator.invite_sites([RosterEntry(name="invited", modalities=())], timeout=TIMEOUT)
        commit_versions(cluster, site, 1)
        operator.name_version(1, "clinical", timeout=TIMEOUT)
        operator.pin_version(1, TIMEOUT)
        commit_versions(cluster, site, 2)
        report_statistics(site, {"trunk": 40}, timeout=TIMEOUT)
        write_backup(operator, directory / "backup", TIMEOUT)
        operator.update_site("reader", is_read_only=True, weight_multiplier=2, timeout=TIMEOUT)
        cluster.enroll_site("newcomer")
        cluster.enroll_site("revoked-newcomer")
        operator.revoke_site("revoked-newcomer", TIMEOUT)
        commit_versions(cluster, site, 1)
        operator.name_version(4, "clinical", move=True, timeout=TIMEOUT)
        commit_versions(cluster, site, 1)
        operator.change_settings({"rounds.max_staleness": 7}, TIMEOUT)
        operator.change_settings({"hyperparameters.betas": [0.9, 0.99]}, TIMEOUT)
        operator.revoke_site("revoked", TIMEOUT)
        with Client(site) as client:
            call = client._leader.call(MERGE_CHARGES, Charges(jobs={"0" * 16: CHARGE}))
            client.run_coroutine(call, TIMEOUT)
        commit_versions(cluster, site, 1)
        operator.name_version(6, "pending", timeout=TIMEOUT)  # no ledger has these changes
        report_statistics(site, {"trunk": 80}, timeout=TIMEOUT)
        with Client(site.with_name("reader")) as client:
            call = client._leader.call(MERGE_CHARGES, Charges(jobs={"1" * 16: CHARGE}))
            client.run_coroutine(call, TIMEOUT)
        wait_for_etcd_copies(cluster)
        records = [operator.get_record(number, TIMEOUT) for number in range(7)]
        move_data_aside(cluster, directory / "survivor")
        federation = read_record(cluster.replicas[0].directory / "federation.json", Federation)
    digests = [record.manifest.blocks["trunk"].chunks[0].digest for record in records]
    return SimpleNamespace(directory=directory, federation=federation, digests=digests)


@pytest.fixture
def incident(original, tmp_path):
    backup, survivor = (
        shutil.copytree(original.directory / name, tmp_path / name)
        for name in ("backup", "survivor")
    )

    def restore(uses_survivor=True):
        data_directory = tmp_path / "data"
        number, _ = restore_backup(
            backup, original.federation, data_directory, 6, survivor if uses_survivor else None
        )
        values = read_record(data_directory / "restore-point.json", Snapshot).values
        sites = [SiteRecord.decode(v) for key, v in values.items() if key.startswith("sites/")]
        return SimpleNamespace(
            number=number,
            values=values,
            state=ClusterState.decode(values["state"]),
            sites={site.name: site for site in sites},
            digests={path.name for path in (data_directory / "chunks").iterdir()},
        )

    return SimpleNamespace(
        backup=backup, survivor=survivor, digests=original.digests, restore=restore
    )


def read_files(*directories):
    return {p: p.is_file() and p.read_bytes() for each in directories for p in each.rglob("*")}


def test_hyperparameter_from_after_the_backup_is_restored(incident):
    assert incident.restore().state.settings.hyperparameters == {"betas": [0.9, 0.99]}


def test_survivor_supplies_every_action_or_the_restore_names_it(incident, caplog):
    result = incident.restore()

    assert (result.number, result.state.version_names) == (6, {"clinical": 4, "pending": 6})
    assert (result.sites["reader"].is_read_only, result.sites["reader"].weight_multiplier) == (
        True,
        2,
    )
    assert result.sites["revoked"].state is SiteState.REVOKED
    assert any("`site add`" in line and '"newcomer"' in line for line in caplog.messages)


def test_site_that_joined_after_the_backup_stays_revoked(incident):
    """A roster invites each name that the registry lacks."""
    assert incident.restore().sites["revoked-newcomer"].state is SiteState.REVOKED


def test_backup_has_the_statistics(incident):
    report = json.loads(incident.restore(False).values["statistics/trainer"])

    assert report["example_counts"] == {"trunk": 40}


def test_survivor_has_the_newer_statistics(incident):
    report = json.loads(incident.restore().values["statistics/trainer"])

    assert report["example_counts"] == {"trunk": 80}


def test_restore_names_a_survivor_without_the_open_round(incident, caplog):
    path = incident.survivor / "actions.json"
    path.write_text(path.read_text().replace("pending", "pendinf"))

    assert incident.restore().state.version_names == {"clinical": 4}
    assert "no intact copy of etcd's actions" in caplog.text


@pytest.mark.parametrize(
    ("is_copied", "expected_end"), [(True, "`version name` by operator/"), (False, "version 6;")]
)
def test_restore_names_the_end_of_an_intact_but_outdated_copy(
    incident, caplog, is_copied, expected_end
):
    if not is_copied:  # the survivor stopped between the command's confirmation and its next poll
        _write_copy(incident.survivor / "actions.json", {})

    assert ("pending" in incident.restore().state.version_names) == is_copied
    assert f"the restored audit log ends with {expected_end}" in caplog.text


def test_restore_names_a_setting_that_needs_a_lost_one(incident, caplog):
    """As if the ledger that had set `stopping.metric` were corrupt."""
    values = read_prefix_copy(incident.survivor, "actions/")
    arguments = {"values": {"stopping.max_rounds_without_improvement": 3}}
    action = json.loads(values[key := max(values)]) | {"command": "config set"}
    values[key] = json.dumps(action | {"arguments": arguments})
    _write_copy(incident.survivor / "actions.json", {k: v.encode() for k, v in values.items()})

    assert incident.restore().number == 6
    assert any("is lost" in line and "stopping.max_rounds" in line for line in caplog.messages)


def test_restore_names_a_rollback_only_if_its_version_is_lost(tmp_path, caplog):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator, backup = cluster.operator, tmp_path / "backup"
        write_backup(operator, backup, TIMEOUT)
        cluster.close_round()
        number = operator.roll_back(0, TIMEOUT)
        wait_for_etcd_copies(cluster)
        copy_path = cluster.replicas[0].data_directory / "actions.json"
        wait_until(lambda: "rollback" in copy_path.read_text())
        survivor = move_data_aside(cluster, tmp_path / "survivor")
    federation = read_record(cluster.replicas[0].directory / "federation.json", Federation)

    restore_backup(backup, federation, tmp_path / "complete", number, survivor)
    assert "rollback" not in caplog.text

    next(survivor.glob(f"versions/{number:08}-*")).unlink()
    restore_backup(backup, federation, tmp_path / "incomplete", number, survivor)
    assert "`version rollback` by operator/operator is lost" in caplog.text


def test_restore_names_a_version_that_the_survivor_only_voted_for(incident, caplog):
    path = next(incident.survivor.glob("versions/00000006-*"))
    path.rename(incident.survivor / "candidates" / path.name)

    assert incident.restore().number == 5
    assert "version 6 may have committed too" in caplog.text


def test_survivor_that_stopped_before_the_backup_supplies_its_versions(incident):
    for path in incident.survivor.glob("versions/0000000[3-6]-*"):
        path.unlink()
    (incident.survivor / "actions.json").unlink()

    result = incident.restore()

    assert (result.number, result.state.version_names) == (3, {"clinical": 1})


def test_survivor_of_another_history_is_refused(incident):
    for path in incident.survivor.glob("versions/0000000[2-6]-*"):
        path.unlink()
    (incident.survivor / "versions" / f"00000002-{'1' * 64}.jsonl").touch()

    with pytest.raises(ConfigurationError, match="restore without it"):
        incident.restore()


def test_snapshot_with_a_flipped_bit_is_refused(incident):
    path = incident.backup / "snapshot.json"
    path.write_text(path.read_text().replace('staleness\\":1', 'staleness\\":3'))

    with pytest.raises(ConfigurationError, match=r"snapshot\.json is corrupt"):
        incident.restore()


def test_restore_names_a_survivor_without_the_charges_of_the_open_round(incident, caplog):
    (incident.survivor / "budgets.json").write_text("{}")

    incident.restore()

    assert "no intact copy of etcd's budgets" in caplog.text


def test_survivor_without_a_version_is_refused(incident):
    for path in incident.survivor.glob("versions/*"):
        path.unlink()

    with pytest.raises(ConfigurationError, match="has no version"):
        incident.restore()


def test_survivor_below_feature_level_5_may_have_outdated_copies(incident, caplog):
    snapshot = read_snapshot(incident.backup)
    state = ClusterState.decode(snapshot.values["state"]).replace(feature_level=4)
    values = snapshot.values | {"state": state.model_dump_json()}
    write_snapshot(incident.backup, snapshot.replace(values=values))

    incident.restore()

    assert "may have run a release that copies no actions" in caplog.text


@pytest.mark.parametrize("site", ["trainer", "reader"], ids=["committed", "in the open round"])
def test_survivor_supplies_the_privacy_charges(incident, site):
    charges = Charges.decode(incident.restore().values[f"budgets/{site}"])

    assert list(charges.jobs.values()) == [CHARGE]


@pytest.mark.parametrize("uses_survivor", [False, True])
def test_restore_expires_the_tokens(incident, caplog, uses_survivor):
    assert is_invitation_expired(incident.restore(uses_survivor).sites["invited"])
    assert "the tokens of 'invited' expire" in caplog.text


def test_backup_replaces_a_corrupt_chunk_of_the_survivor_and_no_source_changes(incident):
    corrupt_chunk(incident.survivor, incident.digests[1])
    (incident.survivor / "chunks" / "interrupted.tmp").touch()
    files = read_files(incident.backup, incident.survivor)

    result = incident.restore()

    assert result.state.pinned_versions == (1,)
    assert incident.digests[1] in result.digests
    assert read_files(incident.backup, incident.survivor) == files


def test_restore_names_a_release_without_an_intact_copy(incident, caplog):
    corrupt_chunk(incident.survivor, incident.digests[4])

    assert incident.restore().state.version_names == {"pending": 6}
    assert "the name 'clinical' is lost: version 4 has no intact copy" in caplog.text


def test_only_revocations_apply_above_the_newest_intact_version(incident, caplog):
    corrupt_chunk(incident.survivor, incident.digests[6])

    result = incident.restore()

    assert (result.number, result.state.settings.rounds.max_staleness) == (5, 1)
    assert result.sites["revoked"].state is SiteState.REVOKED
    assert "versions 6 to 6 are not restored" in caplog.text
    assert "rounds.max_staleness" in caplog.text


def test_interrupted_backup_restores_its_snapshot(incident):
    for path in incident.survivor.glob("versions/0000000[56]-*"):
        shutil.copy(path, incident.backup / "versions")

    result = incident.restore(uses_survivor=False)

    assert result.state.version_names == {"clinical": 1}
    assert result.state.settings.rounds.max_staleness == 1
    assert result.sites["revoked"].state is SiteState.REVOKED


def test_restore_needs_no_user_name_and_fills_a_linked_directory(incident, tmp_path):
    (tmp_path / "disk" / "lost+found").mkdir(parents=True)
    (tmp_path / "data").symlink_to(tmp_path / "disk")

    with mock.patch.object(getpass, "getuser", side_effect=KeyError("uid not found")):
        assert incident.restore().number == 6

    names = {path.name for path in (tmp_path / "disk").iterdir()}
    file_names = {"restore-point.json", "retained-versions.json"}
    assert names == {"lost+found", "candidates", "chunks", "etcd", "versions", *file_names}


def test_survivor_keeps_a_final_best_version_beside_a_provisional_one(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        with Client(cluster.enroll_site("site")) as client:
            for auc, round_count in ((0.9, 35), (0.92, 1)):
                client.report_evaluation(
                    client.fetch_version(cluster.close_round()), {"auc": auc}, 9
                )
                for _ in range(round_count):
                    number = cluster.close_round()
        restore_cluster(cluster, number, move_data_aside(cluster, tmp_path / "survivor"))

        assert cluster.operator.get_status(TIMEOUT).best_versions == (1, number - 1)


def restore_cluster(cluster, highest_number, survivor=None):
    replica = cluster.replicas[0]
    federation = read_record(replica.directory / "federation.json", Federation)
    backup = cluster.directory / "backup"
    restore_backup(backup, federation, replica.data_directory, highest_number, survivor)
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()


def test_second_restore_excuses_the_versions_that_the_first_one_lost(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        site = cluster.enroll_site("site")
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        with Client(site) as client:
            client.fetch_version(cluster.close_round(), timeout=TIMEOUT)
        move_data_aside(cluster, tmp_path / "old")
        restore_cluster(cluster, 0)  # too low

        restore_cluster(cluster, 10, move_data_aside(cluster, tmp_path / "survivor"))

        with Client(site) as client:
            assert client.fetch_version(timeout=TIMEOUT).number == 12


def test_audit_commands_omit_only_a_lost_record(tmp_path, caplog):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator, site = cluster.operator, cluster.enroll_site("site")
        for number in range(1, 4):  # each ledger has an action
            operator.change_settings(
                {"rounds.min_contributors": 1, "rounds.max_staleness": number}, TIMEOUT
            )
            commit_versions(cluster, site, 1)
        lost_actions, actions = (
            operator.get_record(2).ledger.actions,
            operator.list_actions(TIMEOUT),
        )
        write_backup(operator, tmp_path / "backup", TIMEOUT)
        move_data_aside(cluster, tmp_path / "old")
        next(tmp_path.glob("backup/versions/00000002-*")).write_text("corrupt")
        restore_cluster(cluster, 3)

        def read_json(*arguments):
            return json.loads(run_command(cluster, *arguments, "--json"))

        assert lost_actions
        assert operator.list_actions(TIMEOUT)[:-1] == [a for a in actions if a not in lost_actions]
        assert "the record of version 2 is lost" in caplog.text
        assert [row["number"] for row in read_json("version", "list")] == [0, 1, 3, 4, 5]
        assert {row["version"] for row in read_json("audit", "contributions", "--from", 0)} == {
            1,
            3,
        }
        assert "records of versions [2] are lost" in run_command(cluster, "version", "card")
        ranges = trace_influence(operator, "site", TIMEOUT).ranges
        (unknown,) = (r for r in ranges if r.first_version <= 2 <= r.last_version)
        assert set(unknown.direct_blocks) == set(operator.get_record(3).manifest.blocks)
        verification = verify_history(operator, TIMEOUT)
        assert verification.chunk_count > 0
        assert [*verification.faults.values()] == [
            ["the record of version 2 is missing or corrupt"]
        ]


def test_cluster_restores_and_updates_an_interrupted_backup_with_a_corrupt_record(tmp_path, caplog):
    backup = tmp_path / "backup"
    with create_cluster(tmp_path) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, TIMEOUT)
        commit_versions(cluster, site := cluster.enroll_site("site"), 4)
        write_backup(cluster.operator, backup, TIMEOUT)
        commit_versions(cluster, site, 2)
        survivor = move_data_aside(cluster, tmp_path / "old")
        for replica in cluster.replicas[1:]:
            shutil.rmtree(replica.data_directory)
        shutil.copy(next(survivor.glob("versions/00000006-*")), backup / "versions")
        next(backup.glob("versions/00000002-*")).write_text("corrupt")

        restore_cluster(cluster, 6)
        commit_versions(cluster, site, 1)

        assert "the record of version 2 is missing or corrupt" in caplog.text
        assert write_backup(cluster.operator, backup, TIMEOUT).number == 9
        assert [int(path.name[:8]) for path in sorted(backup.glob("versions/*"))] == list(range(10))
        cluster.operator.export_version(tmp_path / "export", 9, timeout=TIMEOUT)
        assert load_file(tmp_path / "export")["trunk"][0] == 5
