"""What follows if every copy of some state is old or damaged. See docs/known-issues.md."""

import contextlib
import shutil

import pytest

from blockfed import Operator
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import RevocationList
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import create_cluster, run_command
from tests.control.test_restore import move_data_aside, restore_cluster
from tests.masks import harness as masks
from tests.metadata.harness import run_scenario
from tests.operations import harness as operations
from tests.operations.test_lasting_revocations import get_site_states, restore_on_new_machine
from tests.privacy import test_dp_cluster as dp_cluster
from tests.privacy.dp_support import count_charged_steps, require_privacy

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")

TIMEOUT_SECONDS = 120


def test_old_disks_without_a_witness_serve_no_outdated_value(tmp_path):
    async def scenario(cluster):
        await cluster.kill()
        for name in "abc":
            cluster.copy_disk(name)
        cluster.start("abc")
        await cluster.write_value("a", b"v2")
        await cluster.kill()
        for name in "abc":
            cluster.restore_disk(name)
        cluster.start("abc")

        assert await cluster.read_values("abc") == {b"v2"}

    run_scenario(tmp_path, "abc", scenario)


def test_mask_nodes_on_old_disks_release_no_second_sum_of_an_update(tmp_path):
    def restart_nodes(copy_directory):
        for node in cluster.mask_nodes:
            node.kill()
        for node in cluster.mask_nodes:
            copy_directory(node.data_directory, tmp_path / f"old-{node.name}")
        for node in cluster.mask_nodes:
            node.start()

    def restore_directory(directory, old_directory):
        shutil.rmtree(directory)
        old_directory.rename(directory)

    with (
        masks.create_cluster(tmp_path) as cluster,
        (service := masks.ServiceClient(cluster)).administrator,
    ):
        envelopes, released = service.build_envelopes(4), ()
        restart_nodes(shutil.copytree)
        service.seal_round(1, envelopes)
        restart_nodes(restore_directory)
        with contextlib.suppress(RequestError):
            released = service.seal_round(1, envelopes[1:]).released

    assert not released


@pytest.fixture
def backed_up_cluster(tmp_path):
    with dp_cluster.create_cluster(tmp_path, dp_cluster.CONFIG) as cluster:
        directory = require_privacy(cluster.enroll_site("site", modalities=["xray"]))
        write_backup(cluster.operator, cluster.directory / "backup", TIMEOUT_SECONDS)
        yield cluster, directory


@pytest.mark.filterwarnings("ignore:Full backward hook")
def test_charges_outlast_a_restore_of_the_site_and_the_cluster(backed_up_cluster, tmp_path):
    cluster, directory = backed_up_cluster
    old_directory = shutil.copytree(directory, tmp_path / "old-site")
    dp_cluster.train_rounds(cluster, directory, 8, round_count=1)
    move_data_aside(cluster, tmp_path / "lost")
    restore_cluster(cluster, 10)

    dp_cluster.synchronize_ledger(old_directory)

    assert count_charged_steps(old_directory) == 8


def test_command_that_changes_nothing_can_supersede_a_lost_one(tmp_path):
    """Only a logged action stops a restore from repeating one that an external etcd has lost."""
    with create_cluster(tmp_path, replica_count=1) as cluster:
        for _ in range(2):
            run_command(cluster, "version", "name", 0, "release", "--move")
        commands = [action.command for action in cluster.operator.list_actions(TIMEOUT_SECONDS)]

    assert commands.count("version name") == 2


def test_restore_keeps_a_revocation_by_an_operator_that_the_backup_lacks(tmp_path):
    with operations.start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        cluster.enroll_site("a")
        operations.run_command(cluster, "backup", tmp_path / "backup")
        cluster.operator.add_operator("person", tmp_path / "person", role="operator", timeout=60)
        with Operator(tmp_path / "person") as person:
            person.revoke_site("a", 60)
        restore_on_new_machine(cluster, tmp_path / "backup", RevocationList())
        with Operator(tmp_path / "person") as person, contextlib.suppress(RequestError):
            person.get_status(60)

        assert get_site_states(cluster) == {"a": "revoked"}


def test_restore_without_a_current_file_refuses_a_revoked_operator(tmp_path):
    def is_accepted():
        with Operator(tmp_path / "person") as person, contextlib.suppress(RequestError):
            return bool(person.get_status(60))
        return False

    with operations.start_cluster(tmp_path, replica_count=1, worker_count=1) as cluster:
        cluster.operator.add_operator("person", tmp_path / "person", role="operator", timeout=60)
        operations.run_command(cluster, "backup", tmp_path / "backup")
        cluster.operator.revoke_operator("person", 60)
        restore_on_new_machine(cluster, tmp_path / "backup", RevocationList())
        cluster.operator.get_status(60)
        was_accepted = is_accepted()
        cluster.operator.revoke_operator("person", 60)
        if is_accepted():
            pytest.fail("the runbook's repeated `operator revoke` had no effect")

        assert not was_accepted
