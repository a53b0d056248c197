"""Replicas that return with a copy of an earlier disk, which only workers and sites can expose."""

import json
import re
import shutil
import time

import pytest

from blockfed import Client
from blockfed.operator.audit import list_actions, verify_history
from blockfed.operator.invitation import is_invitation_expired
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.errors import RequestError
from blockfed.protocol.witnesses import REPORT_ATTESTATION, Attestation, WitnessReport
from blockfed.security.authority import CertificateAuthority
from blockfed.server.metadata.identity import DiskIdentity
from blockfed.server.worker.attestation import read_worker_attestation
from blockfed.site.attestation import read_attestation
from blockfed.testing.faults.chunk_files import list_intact_digests
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.operations.harness import run_as
from tests.support import pause_completely, run_blockfed, wait_until


def commit_round(cluster, sites):
    for site in sites:
        submit_increment(site, {"trunk": 1})
    return cluster.close_round()


def fetch_trunk_value(site, timeout=60):
    with Client(site) as client:
        version = client.fetch_version(timeout=timeout)
        return version.number, float(version.tensors["trunk"][0])


def read_health(cluster):
    return run_blockfed("health", "--json", f"--directory={cluster.federation_directory}").stdout


def read_identity(data_directory):
    return DiskIdentity.decode((data_directory / "etcd/identity.json").read_bytes())


def copy_disk(node):
    pause_completely(node)
    shutil.copytree(node.data_directory, node.directory / "disk-copy")
    node.resume()


def restore_disk(node):
    node.kill()
    shutil.rmtree(node.data_directory)
    (node.directory / "disk-copy").rename(node.data_directory)


def erase_worker(node):
    node.kill()
    shutil.rmtree(node.data_directory)


def lose_first_version(cluster, sites):
    """Stop every replica. Returns them by their disks: only the first has version 1."""
    newer = cluster.get_leader()
    outdated, lagging = (node for node in cluster.replicas if node is not newer)
    lagging.kill()
    time.sleep(1)  # the last generation that `lagging` saw is below the copy's
    copy_disk(outdated)
    time.sleep(3)  # the attested generations pass the copy's
    commit_round(cluster, sites)
    assert fetch_trunk_value(sites[0]) == (1, 1)
    newer.kill()
    restore_disk(outdated)
    return newer, outdated, lagging


def test_operator_continues_without_the_newer_replica(tmp_path):
    with create_cluster(tmp_path) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        newer, outdated, lagging = lose_first_version(cluster, sites)
        outdated.start()
        lagging.start()
        wait_until(lambda: "outdated disk" in outdated.read_log(), 25)

        output = run_command(cluster, "version", "accept-loss", "--highest-version=1")

        assert "serves version 3" in output
        assert fetch_trunk_value(sites[0]) == (3, 0)
        shutil.rmtree(newer.data_directory)
        newer.start()
        assert commit_round(cluster, sites) == 4
        run_command(cluster, "health", "--wait=60")


def test_absent_replica_that_returns_after_an_accepted_loss_must_rejoin(tmp_path):
    with create_cluster(tmp_path) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        newer, outdated, lagging = lose_first_version(cluster, sites)
        identity_paths = [node.data_directory / "etcd/identity.json" for node in (newer, outdated)]
        newer_identity, old_identity = (DiskIdentity.decode(p.read_bytes()) for p in identity_paths)
        seen_generations = newer_identity.seen_generations | {old_identity.disk_id: 10**6}
        identity_paths[0].write_bytes(  # as if the copy were days old
            newer_identity.replace(seen_generations=seen_generations).encode()
        )
        outdated.start()
        lagging.start()
        wait_until(lambda: "outdated disk" in outdated.read_log(), 60)
        run_command(cluster, "version", "accept-loss", "--highest-version=1")

        newer.start()
        wait_until(lambda: "rejoining" in newer.read_log() + outdated.read_log(), 60)

        assert "rejoining" not in outdated.read_log()
        assert commit_round(cluster, sites) == 4


def test_accepted_loss_needs_no_attested_version_and_expires_the_tokens(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator = cluster.operator
        operator.invite_sites([RosterEntry(name="invited", modalities=())], timeout=60)
        assert cluster.close_round() == 1
        with pytest.raises(RequestError, match="between the latest version 1 and 10001"):
            operator.accept_loss(20_000, 60)

        assert [operator.accept_loss(4, 120) for _ in range(2)] == [6, 6]

        assert operator.get_status(60).is_paused
        assert list(map(is_invitation_expired, operator.get_registry(60).sites)) == [True]


@pytest.mark.parametrize("witness_role", ["worker", "site"])
def test_outdated_disk_waits_for_the_newer_replica(tmp_path, witness_role):
    with create_cluster(tmp_path) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        newer, outdated, lagging = lose_first_version(cluster, sites)
        if witness_role == "site":
            erase_worker(cluster.workers[0])
            cluster.workers[0].start()
        outdated.start()
        lagging.start()

        def is_disk_exposed():
            if witness_role == "site":
                with pytest.raises(TimeoutError):
                    fetch_trunk_value(sites[0], timeout=1)
            return "outdated disk" in outdated.read_log()

        wait_until(is_disk_exposed, 25)
        newer.start()

        assert fetch_trunk_value(sites[1]) == (1, 1)
        assert commit_round(cluster, sites) == 2


@pytest.mark.parametrize("witness_role", ["worker", "site"])
def test_lost_versions_suspend_the_service_until_an_operator_accepts(tmp_path, witness_role):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        *sites, reader = [cluster.enroll_site(name) for name in "abc"]
        (replica,), (worker,) = cluster.replicas, cluster.workers
        commit_round(cluster, sites)
        copy_disk(replica)
        commit_round(cluster, sites)
        commit_round(cluster, sites)
        assert fetch_trunk_value(sites[0]) == (3, 3)
        time.sleep(1.5)  # for the worker's next reconcile
        restore_disk(replica)
        if witness_role == "site":
            erase_worker(worker)
            worker.start()
        replica.start()
        if witness_role == "site":  # the cluster commits another version 2 before the site returns
            assert cluster.close_round() == 2

        with pytest.raises(TimeoutError, match="a witness proves that version 3"):
            fetch_trunk_value(sites[0] if witness_role == "site" else reader, timeout=10)
        pattern = f"{witness_role}/.* proves that version 3"
        wait_until(lambda: re.search(pattern, read_health(cluster)), 30)
        erase_worker(worker)  # the suspension needs no witness once it is stored
        for node in (worker, replica):
            node.kill()
            node.start()
        wait_until(lambda: "proves that version 3" in read_health(cluster), 30)
        with pytest.raises(TimeoutError, match="suspended"):
            cluster.close_round(timeout=1)
        command = ("version", "accept-loss", "--highest-version")
        assert "attested version 3" in run_command(cluster, *command, 2, expected_status=2)

        assert "serves version 5" in run_command(cluster, *command, 3)

        assert fetch_trunk_value(sites[0]) == (5, 1)
        assert cluster.operator.get_status(60).is_paused
        assert re.search(r"leading epoch \d{7}", replica.read_log())  # above any lost epoch
        assert commit_round(cluster, sites) == 6
        assert fetch_trunk_value(reader) == (6, 2)
        assert not any(verify_history(cluster.operator, 60).faults.values())
        assert "version accept-loss" in [a.command for a in list_actions(cluster.operator, 60)]


def test_replica_keeps_the_versions_that_its_etcd_data_lacks(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        (replica,), (worker,) = cluster.replicas, cluster.workers
        copy_disk(replica)
        commit_round(cluster, sites)
        wait_until(lambda: list(replica.data_directory.glob("versions/00000001-*")), 30)
        digests = cluster.operator.get_record(1).chunk_digests
        worker.kill()
        replica.kill()
        shutil.rmtree(replica.data_directory / "etcd")
        (replica.directory / "disk-copy" / "etcd").rename(replica.data_directory / "etcd")
        replica.start()

        wait_until(lambda: "proves that version 1" in read_health(cluster), 30)
        assert digests <= list_intact_digests(replica.data_directory)
        with pytest.raises(RequestError, match=f"{replica.name} still have .* --survivor"):
            cluster.operator.accept_loss(1, 60)


def test_edited_attestation_has_no_effect(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        site = cluster.enroll_site("a")
        fetch_trunk_value(site)
        attestation = json.loads((site / "attestation.json").read_text())
        claims = json.loads(attestation["content"])
        claims["version"]["number"] = 7
        attestation["content"] = json.dumps(claims)

        for content in (json.dumps(attestation), "{"):
            (site / "attestation.json").write_text(content)
            assert fetch_trunk_value(site, timeout=10) == (0, 0)
        assert cluster.close_round() == 1


def test_witness_of_an_accepted_loss_does_not_stop_a_majority(tmp_path):
    def get_identity_path(node):
        return next(node.data_directory.rglob("identity.json"))

    def read_identity(node):
        return DiskIdentity.decode(get_identity_path(node).read_bytes())

    def read_attested_generations():
        path = next(witness.data_directory.rglob("attestation.json"))
        return read_worker_attestation(path.parent).claims.disk_generations.values()

    with create_cluster(tmp_path) as cluster:
        replicas, witness, lost_generation = cluster.replicas, cluster.workers[0], 100_000
        for node in replicas:
            node.kill()
        for node in replicas:  # the copy is 14 hours old
            shutil.copytree(node.data_directory, node.directory / "disk-copy")
            identity = read_identity(node).replace(generation=lost_generation)
            get_identity_path(node).write_bytes(identity.encode())
        for node in replicas:
            node.start()
        number = cluster.close_round()
        wait_until(lambda: min(read_attested_generations()) > lost_generation, 60)
        for node in (witness, *replicas):
            node.kill()
        for node in replicas:
            restore_disk(node)
        for node in replicas:
            node.start()
        latest_number = cluster.operator.accept_loss(number, 120)
        wait_until(
            lambda: all(read_identity(n).generation > 2 * lost_generation for n in replicas), 60
        )

        for node in cluster.nodes:
            node.kill()
        for node in (*replicas[:2], *cluster.workers):
            node.start()

        assert cluster.close_round(timeout=120) == latest_number + 1


def test_member_that_misses_an_accepted_loss_loses_its_vote(tmp_path):
    """No witness has blocked a start, so no disk has a new ID."""
    with create_cluster(tmp_path) as cluster:
        first, second, absent = cluster.replicas
        cluster.close_round()
        absent.kill()
        number = cluster.operator.accept_loss(3, 120)

        absent.start()
        wait_until(lambda: "rejoining" in absent.read_log(), 60)

        assert "rejoining" not in first.read_log() + second.read_log()
        run_command(cluster, "health", "--wait=120")
        second.kill()
        assert cluster.close_round(timeout=120) == number + 1


def test_disk_from_before_a_restore_suspends_the_service(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        (replica,), (worker,) = cluster.replicas, cluster.workers
        commit_round(cluster, sites)
        run_command(cluster, "backup", tmp_path / "backup")
        replica.kill()
        replica.data_directory.rename(replica.directory / "disk-copy")
        run_blockfed(
            "restore", tmp_path / "backup", replica.directory, "--highest-version=1"
        ).check_returncode()
        replica.start()
        assert commit_round(cluster, sites) == 4
        path = next(worker.data_directory.rglob("attestation.json")).parent
        wait_until(lambda: read_worker_attestation(path).claims.version.number == 4, 60)

        restore_disk(replica)
        replica.start()

        wait_until(lambda: "proves that version 4" in read_health(cluster), 60)
        assert cluster.operator.accept_loss(4, 120) == 6
        assert commit_round(cluster, sites) == 7  # the running worker has seen the restored epoch
        assert fetch_trunk_value(sites[0]) == (7, 2)


def test_replica_that_starts_again_at_version_0_suspends_the_service(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        (replica,), (worker,) = cluster.replicas, cluster.workers
        worker.kill()
        replica.kill()
        shutil.rmtree(replica.data_directory / "etcd")  # as `blockfed init` has left it
        shutil.copytree(replica.data_directory, replica.directory / "disk-copy")
        replica.start()  # a repeated first set-up has lost no version
        worker.start()
        sites = [cluster.enroll_site(name) for name in "ab"]
        assert commit_round(cluster, sites) == 1
        path = next(worker.data_directory.rglob("attestation.json")).parent
        wait_until(lambda: read_worker_attestation(path).claims.version.number == 1, 60)

        restore_disk(replica)
        replica.start()

        wait_until(lambda: "proves that version 1" in read_health(cluster), 60)
        assert cluster.operator.accept_loss(1, 120) == 3
        assert commit_round(cluster, [cluster.enroll_site(name) for name in "cd"]) == 4
        wait_until(lambda: read_worker_attestation(path).claims.version.number == 4, 60)


@pytest.mark.parametrize("is_initial", [False, True])
def test_higher_witness_suspends_the_service_after_an_accepted_loss(tmp_path, is_initial):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        (replica,), (worker,) = cluster.replicas, cluster.workers
        wait_until(lambda: any(worker.data_directory.rglob("attestation.json")), 60)
        path = next(worker.data_directory.rglob("attestation.json")).parent
        copy_disk(replica)
        if is_initial:
            shutil.rmtree(replica.directory / "disk-copy/etcd")
        assert [cluster.close_round() for _ in range(5)][-1] == 5
        wait_until(lambda: read_worker_attestation(path).claims.version.number == 5, 60)
        worker.kill()
        restore_disk(replica)
        replica.start()
        assert cluster.operator.accept_loss(1, 120) == 3

        worker.start()

        def is_attestation_replaced():
            return read_worker_attestation(path).claims.version.number < 5

        wait_until(
            lambda: "proves that version 5" in read_health(cluster) or is_attestation_replaced(), 60
        )
        if is_attestation_replaced():
            pytest.fail("the worker's attestation of version 5 had no effect")


def test_disk_from_an_earlier_restore_with_the_same_number_suspends_the_service(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        sites = [cluster.enroll_site(name) for name in "ab"]
        (replica,), (worker,) = cluster.replicas, cluster.workers
        commit_round(cluster, sites)
        run_command(cluster, "backup", tmp_path / "backup")
        path = next(worker.data_directory.rglob("attestation.json")).parent

        def wait_for_attestation(number):
            wait_until(lambda: read_worker_attestation(path).claims.version.number == number, 60)

        for old_name in ("original", "disk-copy"):
            replica.kill()
            replica.data_directory.rename(replica.directory / old_name)
            run_blockfed(
                "restore", tmp_path / "backup", replica.directory, "--highest-version=1"
            ).check_returncode()
            replica.start()
            run_command(cluster, "health", "--wait=60")
            wait_for_attestation(3)
        assert commit_round(cluster, sites) == 4
        wait_for_attestation(4)

        restore_disk(replica)
        replica.start()

        wait_until(lambda: "proves that version 4" in read_health(cluster), 60)
        assert cluster.operator.accept_loss(4, 120) == 6
        assert commit_round(cluster, sites) == 7


def test_member_that_is_absent_during_a_suspension_loses_its_vote(tmp_path):
    with create_cluster(tmp_path) as cluster:
        site, (first, second, absent) = cluster.enroll_site("a"), cluster.replicas
        fetch_trunk_value(site)
        absent.kill()
        claims = read_attestation(site).claims
        claims = claims.replace(version=claims.version.replace(number=3))
        key = CertificateAuthority(first.directory / "authority").derive_secret("attestation")
        report = WitnessReport(attestation=Attestation.sign_claims(claims, key))
        for address in cluster.operator.connection.replicas[:2]:
            run_as(site, lambda c, a=address: c.network.call(a, REPORT_ATTESTATION, report, 30))
        wait_until(lambda: f"{absent.name} must rejoin" in first.read_log() + second.read_log(), 60)

        absent.start()

        wait_until(lambda: "rejoining" in absent.read_log(), 60)
        assert cluster.operator.accept_loss(3, 120) == 5
        run_command(cluster, "health", "--wait=120")


@pytest.mark.parametrize("old_disk_count", [1, 2])
def test_returning_current_replica_suspends_the_outdated_majority(tmp_path, old_disk_count):
    """No worker or site is a witness. Beside one old disk, the other replica was long absent."""
    with create_cluster(tmp_path) as cluster:
        current, *others = cluster.replicas
        cluster.close_round()
        for node in others[old_disk_count:]:
            node.kill()
        for node in others[:old_disk_count]:
            copy_disk(node)
        copy = read_identity(others[0].directory / "disk-copy")
        run_command(cluster, "config", "set", "rounds.max_staleness=77")
        wait_until(
            lambda: (
                read_identity(current.data_directory).seen_generations[copy.disk_id]
                > copy.generation
            ),
            60,
        )
        for node in cluster.replicas:
            node.kill()
        for node in cluster.workers:
            erase_worker(node)
        for node in others[:old_disk_count]:
            restore_disk(node)
        for node in others:
            node.start()
        run_command(cluster, "config", "show", "--timeout=150")

        current.start()

        wait_until(lambda: f"replica/{current.name} proves" in read_health(cluster), 90)
        assert not (current.data_directory / "etcd/discarded").exists()
        number = cluster.operator.accept_loss(5, 120)
        for node in cluster.workers:
            node.start()
        run_command(cluster, "health", "--wait=120")
        others[0].kill()
        assert cluster.close_round(timeout=120) == number + 1


def test_suspension_for_a_fork_names_the_highest_version_of_the_witness(tmp_path):
    with create_cluster(tmp_path) as cluster:
        current, *others = cluster.replicas
        cluster.close_round()
        for node in others:
            copy_disk(node)
        copy = read_identity(others[0].directory / "disk-copy")
        cluster.close_round()
        highest_number = cluster.close_round()
        wait_until(
            lambda: (
                any(current.data_directory.glob(f"versions/{highest_number:08}-*.jsonl"))
                and read_identity(current.data_directory).seen_generations[copy.disk_id]
                > copy.generation
            ),
            60,
        )
        for node in cluster.replicas:
            node.kill()
        for node in cluster.workers:
            erase_worker(node)
        for node in others:
            restore_disk(node)
            node.start()
        run_command(cluster, "config", "show", "--timeout=150")

        current.start()

        expected = f"replica/{current.name} proves that version {highest_number} "
        wait_until(lambda: expected in read_health(cluster), 90)
        with pytest.raises(RequestError, match=f"attested version {highest_number}"):
            cluster.operator.accept_loss(highest_number - 1, 120)
        assert not (current.data_directory / "etcd/discarded").exists()
        assert cluster.operator.accept_loss(highest_number, 120) > highest_number


@pytest.mark.parametrize("restored_index", [0, 1], ids=["restored_replica", "other_founder"])
def test_restored_replica_suspends_a_majority_from_before_the_restore(tmp_path, restored_index):
    """No worker or site is a witness, and the old disks are above the restored version.

    The replica is killed as soon as its etcd member has a log, before it has read the state.
    """
    with create_cluster(tmp_path) as cluster:
        current, *others = cluster.replicas
        restored = cluster.replicas[restored_index]
        run_command(cluster, "backup", tmp_path / "backup")
        assert [cluster.close_round() for _ in range(4)][-1] == 4
        for node in cluster.workers:
            erase_worker(node)
        for node in cluster.replicas:
            node.kill()
            node.data_directory.rename(node.directory / "disk-copy")
        run_blockfed(
            "restore", tmp_path / "backup", restored.directory, "--highest-version=1"
        ).check_returncode()
        for node in cluster.replicas:
            node.start()
        identity_path = current.data_directory / "etcd/identity.json"
        wait_until(
            lambda: identity_path.exists() and read_identity(current.data_directory).has_started, 60
        )
        current.kill()
        for node in others:
            restore_disk(node)

        for node in cluster.replicas:
            node.start()

        wait_until(lambda: f"replica/{current.name} proves" in read_health(cluster), 90)
        assert not (current.data_directory / "etcd/discarded").exists()
