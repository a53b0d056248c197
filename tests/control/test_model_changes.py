"""`model extend` and the optimizer keys of `config set`, on real processes."""

import json
import shutil

import numpy as np
import pytest
from safetensors.numpy import load_file, save_file

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.operator.audit import list_actions, list_contributions, verify_history
from blockfed.operator.lineage import trace_influence
from blockfed.operator.model_card import build_model_card
from blockfed.protocol.errors import RequestError, UpdateRefusedError
from blockfed.protocol.operators import CLOSE_ROUND, VersionNumber
from blockfed.server.cluster.backup import write_backup
from blockfed.server.cluster.backup_directory import read_snapshot, write_snapshot
from blockfed.server.cluster.restore import restore_backup
from blockfed.server.cluster.restore_source import RestoreSource
from blockfed.server.deployment.federation import Federation
from blockfed.storage.records import read_record
from blockfed.testing import LocalCluster
from tests.control.harness import CONFIG, create_cluster, run_command, submit_increment
from tests.support import run_blockfed, wait_until, write_init_inputs

NEW_BLOCKS = """
[modalities.ecg]
min_contributors = 1

[[blocks]]
name = "encoder.ecg"
tensors = ["ecg"]
modalities = ["ecg"]

[[blocks]]
name = "head"
tensors = ["head"]
"""
SECOND_BLOCK = '[[blocks]]\nname = "second"\ntensors = ["second"]\n'


def write_extension(directory, blocks=NEW_BLOCKS, names=("trunk", "xray", "ecg", "head")):
    """Every value in the file is 7. Its chunks are small enough to overlap a persisted footer."""
    directory.mkdir()
    tensors = {name: np.full(8, 7, np.float32) for name in names}
    return write_init_inputs(directory, CONFIG.format(leader_timeout_seconds=3) + blocks, tensors)


def export_values(cluster, number=None):
    path = cluster.directory / "export.safetensors"
    cluster.operator.export_version(path, number, timeout=60)
    return {name: np.unique(values).item() for name, values in load_file(path).items()}


def close_when_accepted(cluster, update_count):
    get_status = cluster.operator.get_status
    wait_until(lambda: get_status(60).update_counts.get("accepted") == update_count, 60)
    return cluster.close_round()


def run_round(cluster, sites, blocks):
    for site in sites:
        submit_increment(site, dict.fromkeys(blocks, 1))
    return close_when_accepted(cluster, len(sites))


def restore_cluster(cluster, backup_directory, highest_number, survivor_directory=None):
    for node in cluster.nodes:
        node.kill()
        shutil.rmtree(node.data_directory, ignore_errors=True)
    replica = cluster.replicas[0]
    federation = read_record(replica.directory / "federation.json", Federation)
    restore_backup(
        backup_directory, federation, replica.data_directory, highest_number, survivor_directory
    )
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()


def test_extension_survives_restarts_and_is_exported_audited_and_rolled_back(tmp_path):
    with create_cluster(tmp_path) as cluster:
        operator, sites = cluster.operator, [cluster.enroll_site(name) for name in "ab"]
        operator.change_settings({"rounds.max_staleness": 0})
        for site in sites:  # these exit, so the cluster replays their updates
            submit_increment(site, {"trunk": 1})

        paths = write_extension(tmp_path / "first")
        result = json.loads(run_command(cluster, "model", "extend", *paths, "--json"))

        assert result == {"version_number": 1, "new_blocks": ["encoder.ecg", "head"]}
        assert export_values(cluster) == {"trunk": 0, "xray": 0, "ecg": 7, "head": 7}
        assert "already has every block" in run_command(
            cluster, "model", "extend", *paths, expected_status=2
        )
        assert close_when_accepted(cluster, 2) == 2
        run_command(cluster, "site", "update", "a", "--modalities", "ecg")
        submit_increment(sites[0], {"trunk": 1, "encoder.ecg": 1, "head": 1})
        submit_increment(sites[1], {"trunk": 1, "head": 1})

        paths = write_extension(tmp_path / "second", NEW_BLOCKS + SECOND_BLOCK, ["second"])
        assert operator.extend_model(*paths, 60) == 3
        verify_history(operator, 60)  # waits until every replica stores version 3
        for node in cluster.nodes:
            node.kill()
        shutil.rmtree(cluster.replicas[0].data_directory)
        for node in cluster.nodes:
            node.start()
        cluster.add_worker()
        cluster.wait_until_ready(all_replicas=True)
        assert close_when_accepted(cluster, 2) == 4

        assert export_values(cluster) == {"trunk": 2, "xray": 0, "ecg": 8, "head": 8, "second": 7}
        assert export_values(cluster, 0) == {"trunk": 0, "xray": 0}
        assert not any(verify_history(operator, 60).faults.values())
        contributions = list_contributions(operator.get_record(4))
        assert [c.site for c in contributions if c.block == "encoder.ecg"] == ["a"]
        actions = [a for a in list_actions(operator, 60) if a.command == "model extend"]
        assert [a.arguments["blocks"] for a in actions] == [["encoder.ecg", "head"], ["second"]]
        assert "appends the blocks second" in run_command(cluster, "version", "show", 3)
        operator.roll_back(0, 60)
        assert export_values(cluster) == {"trunk": 0, "xray": 0, "ecg": 7, "head": 7, "second": 7}
        card = build_model_card(operator, None, False, 60)
        assert (card.blocks["head"].first_version, card.blocks["head"].update_count) == (1, 0)
        assert trace_influence(operator, "a", 60).independent_version == 5
        operator.unpin_version(1)
        with pytest.raises(RequestError, match="version 1, which has the initial values"):
            operator.roll_back(0, 60)


def test_restore_keeps_an_extension_or_loses_it_with_its_versions(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator, sites = cluster.operator, [cluster.enroll_site(name) for name in "ab"]
        write_backup(operator, tmp_path / "before", 60)
        operator.extend_model(*write_extension(tmp_path / "new"), 60)
        operator.change_settings({"frozen.encoder.ecg": True})
        run_round(cluster, sites, ["head"])
        write_backup(operator, tmp_path / "after", 60)

        restore_cluster(cluster, tmp_path / "after", 2)
        assert run_round(cluster, sites, ["head"]) == 5
        verify_history(operator, 60)
        cluster.replicas[0].kill()
        survivor_directory = cluster.replicas[0].data_directory.rename(tmp_path / "survivor")
        restore_cluster(cluster, tmp_path / "before", 5, survivor_directory)

        assert export_values(cluster)["head"] == 9
        assert operator.get_status(60).blocks["encoder.ecg"].min_contributors == 1
        submit_increment(sites[0], {"head": 1})
        restore_cluster(cluster, tmp_path / "before", 7)
        run_round(cluster, sites, ["trunk"])
        assert export_values(cluster) == {"trunk": 1, "xray": 0}


def test_survivor_keeps_the_settings_of_an_extension_that_a_backup_overlapped(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator, backup = cluster.operator, tmp_path / "backup"
        write_backup(operator, backup, 60)
        number = operator.extend_model(*write_extension(tmp_path / "new"), 60)
        # As a snapshot between the extension's entry in the audit log and its commit.
        actions = operator.get_record(number).ledger.actions
        write_snapshot(backup, read_snapshot(backup).replace(actions=actions))
        verify_history(operator, 60)
        cluster.replicas[0].kill()
        survivor_directory = cluster.replicas[0].data_directory.rename(tmp_path / "survivor")

        restore_cluster(cluster, backup, number, survivor_directory)

        assert operator.get_status(60).blocks["encoder.ecg"].min_contributors == 1


def test_survivor_keeps_the_table_statements_of_appended_blocks(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator, backup = cluster.operator, tmp_path / "backup"
        write_backup(operator, backup, 60)
        blocks = NEW_BLOCKS + "[has_table]\nhead = false\n"
        operator.extend_model(*write_extension(tmp_path / "new", blocks), 60)
        operator.change_settings({"has_table.encoder.ecg": False}, 60)
        number = cluster.close_round()
        verify_history(operator, 60)
        cluster.replicas[0].kill()
        survivor_directory = cluster.replicas[0].data_directory.rename(tmp_path / "survivor")

        restore_cluster(cluster, backup, number, survivor_directory)

        assert operator.get_settings(60).has_table == {"head": False, "encoder.ecg": False}


def test_survivor_omits_the_settings_of_an_uncommitted_extension(tmp_path, monkeypatch, caplog):
    read_version = RestoreSource.read_version

    def read_with_interrupted_attempt(source, number):
        record = read_version(source, number)
        if not record.manifest.new_extension:
            return record
        action = record.ledger.actions[-1]
        values = {"frozen.encoder.ecg": True}
        attempt = action.replace(arguments=action.arguments | {"values": values})
        ledger = record.ledger.replace(actions=(attempt, *record.ledger.actions))
        return record.replace(ledger=ledger)

    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator = cluster.operator
        write_backup(operator, tmp_path / "backup", 60)
        operator.extend_model(*write_extension(tmp_path / "new"), 60)
        number, expected = cluster.close_round(), operator.get_status(60).settings
        verify_history(operator, 60)
        cluster.replicas[0].kill()
        survivor_directory = cluster.replicas[0].data_directory.rename(tmp_path / "survivor")
        monkeypatch.setattr(RestoreSource, "read_version", read_with_interrupted_attempt)

        restore_cluster(cluster, tmp_path / "backup", number, survivor_directory)

        assert operator.get_status(60).settings == expected
        assert "version 1 had several attempts" in caplog.text


def test_open_client_and_file_commands_work_across_an_extension(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        site_directory = cluster.enroll_site("files")
        with Client(cluster.enroll_site("client")) as client:
            old = client.fetch_version(timeout=60)
            cluster.operator.extend_model(*write_extension(tmp_path / "new"), 60)
            new = client.fetch_version(timeout=60)
            assert new.block_revisions.keys() - old.block_revisions.keys() == {
                "encoder.ecg",
                "head",
            }
            tensors = {name: values + 1 for name, values in new.tensors.items()}
            with pytest.raises(UpdateRefusedError, match="base version 0 has no block 'head'"):
                client.submit_update(old, tensors, {"head": 1}, timeout=60)
            assert client.reopen_version(old.id, timeout=60).tensors.keys() == {"trunk"}
            client.submit_update(new, tensors, {"trunk": 1}, timeout=60)

        cluster.operator.change_settings({"rounds.close_when_complete": True})
        base_path, trained_path = tmp_path / "base.safetensors", tmp_path / "trained.safetensors"
        assert run_blockfed("fetch", site_directory, "--output", base_path).returncode == 0
        save_file({"trunk": tensors["trunk"]}, trained_path)  # from a trainer with the old model
        result = run_blockfed(
            "submit", site_directory, trained_path, "--count=trunk=1", "--base", base_path
        )
        assert "counted the update in trunk" in result.stdout, result.stderr


def test_extension_is_refused_under_secure_aggregation(tmp_path):
    section = "[secure_aggregation]\nenabled = true\n"
    old_paths = write_extension(tmp_path / "old", section, ["trunk", "xray"])
    new_paths = write_extension(tmp_path / "new", section + SECOND_BLOCK, ["second"])
    with LocalCluster(*old_paths, tmp_path, replica_count=1, worker_count=1) as cluster:
        with pytest.raises(ConfigurationError, match="not available with secure aggregation"):
            cluster.operator.extend_model(*new_paths, 60)
        assert cluster.operator.get_status(60).latest.number == 0


def test_config_set_changes_a_blocks_learning_rate_and_optimizer(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites, value = [cluster.enroll_site(name, ["xray"]) for name in "ab"], 0
        for number, (assignments, expected_step) in enumerate(
            [
                (["learning_rate=0.25"], 0.25),
                (["optimizer=nesterov"], 0.25 * 1.5),
                (["learning_rate=2"], 2 * 1.75),  # with the velocity of the previous round
                (
                    ["optimizer=adam", "learning_rate=2", "adam_betas=[0.5,0.75]"],
                    2 * 0.5 / (0.5 + 1e-3),
                ),
                (['optimizer="nesterov"', "learning_rate=2", "momentum=0.25"], 2 * 1.25),
                (["optimizer=default", "learning_rate=default"], 1),
            ],
            start=1,
        ):
            output = run_command(
                cluster, "config", "set", *(f"blocks.trunk.{a}" for a in assignments)
            )
            run_round(cluster, sites, ["trunk", "encoder.xray"])
            value += expected_step
            assert export_values(cluster) == pytest.approx({"trunk": value, "xray": number})
        assert "blocks.trunk.momentum = 0.25" in output

        settings = cluster.operator.get_settings()
        for key, invalid_value, message in [
            ("blocks.trunk.optimizer", "adam", "needs blocks.trunk.learning_rate"),
            ("blocks.trunk.optimizer", "sgd", "'nesterov' or 'adam'"),
            ("blocks.trunk.learning_rate", 0, "greater than 0"),
            ("blocks.trunk.private", True, "unknown key"),
            ("blocks.tail.learning_rate", 1, "no shared block 'tail'"),
        ]:
            with pytest.raises(RequestError, match=message):
                cluster.operator.change_settings({key: invalid_value})
        assert cluster.operator.get_settings() == settings


def test_change_to_or_from_adam_needs_its_own_rate_and_a_new_optimizer_starts_empty(tmp_path):
    def change_trunk(**values):
        cluster.operator.change_settings({f"blocks.trunk.{k}": v for k, v in values.items()}, 60)

    def measure_step():
        old_value = export_values(cluster)["trunk"]
        run_round(cluster, sites, ["trunk"])
        return export_values(cluster)["trunk"] - old_value

    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        for first, optimizer in [(None, "adam"), ("adam", "nesterov"), ("adam", None)]:
            change_trunk(optimizer=first or "none", learning_rate=0.5)
            with pytest.raises(RequestError, match=r"needs blocks\.trunk\.learning_rate"):
                change_trunk(optimizer=optimizer)

        change_trunk(optimizer="nesterov", learning_rate=1)
        assert [measure_step(), measure_step()] == [1.5, 1.75]
        for has_held_round in (False, True):
            revision = cluster.operator.get_status(60).blocks["trunk"].revision
            change_trunk(optimizer="none")
            change_trunk(optimizer="nesterov")
            if has_held_round:
                cluster.close_round()
            assert cluster.operator.get_status(60).blocks["trunk"].revision == revision
            assert measure_step() == 1.5


def test_restarted_worker_without_chunks_supplies_a_persisted_update_of_an_appended_block(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites, old_worker = [cluster.enroll_site(name) for name in "ab"], cluster.workers[0]
        (tmp_path / "large").mkdir()
        tensors = {"second": np.zeros(1 << 18, np.float32)}
        config = CONFIG.format(leader_timeout_seconds=3) + SECOND_BLOCK
        cluster.operator.extend_model(*write_init_inputs(tmp_path / "large", config, tensors), 60)
        for site in sites:
            submit_increment(site, {"second": 1})
        old_worker.kill()
        cluster.add_worker()
        cluster.wait_until_ready()

        old_worker.arguments = [*old_worker.arguments, "--staging-memory=64KiB", "--staging-disk=0"]
        old_worker.start()

        close_when_accepted(cluster, len(sites))
        assert export_values(cluster)["second"] == 1
        status = cluster.operator.get_status(60)
        assert [w.address.node for w in status.workers if not w.is_assigned] == [old_worker.name]
        assert any("staging budgets are below" in alert for alert in status.alerts)


def test_revision_stays_if_no_value_changes(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        for name in "ab":
            with Client(cluster.enroll_site(name)) as client:
                base = client.fetch_version(timeout=60)
                client.submit_update(base, base.tensors, {"trunk": 1}, timeout=60)

        record = cluster.operator.get_record(close_when_accepted(cluster, 2), 60)

        assert record.ledger.blocks["trunk"].hold_reason is None
        assert record.manifest.blocks["trunk"].revision == 0


def test_close_of_a_round_whose_number_an_extension_took_commits_its_updates(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        submit_increment(cluster.enroll_site("a"), {"trunk": 1})
        cluster.operator.extend_model(*write_extension(tmp_path / "extension"), 60)

        request = VersionNumber(number=1)
        while (number := cluster.operator.call(CLOSE_ROUND, request, 60).number) is None:
            pass

        assert cluster.operator.get_record(number, 60).ledger.updates_by_site.keys() == {"a"}
