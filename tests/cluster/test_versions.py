"""Fetching, retention and recovery between rounds: P2."""

import shutil
import time

import numpy as np
import pytest

from blockfed import Client, RequestError, UpdateRefusedError, VersionUnavailableError
from blockfed.model.manifest import VersionId
from blockfed.protocol.rpc import Peer, Role
from blockfed.security.authority import CertificateAuthority
from blockfed.storage.records import write_record
from blockfed.testing.faults.chunk_files import list_intact_digests
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean

BLOCKS = {"fusion": 1, "encoder.xray": 1}


def run_round(federation, clients):
    """Run one round, check its result, and return the version."""
    bases = [client.fetch_version(timeout=TIMEOUT) for client in clients]
    trained = [add_noise(base, [base.number, seed]) for seed, base in enumerate(bases)]
    for client, base, tensors in zip(clients, bases, trained, strict=True):
        client.submit_update(base, tensors, BLOCKS, timeout=TIMEOUT)
    assert federation.close_round() == bases[0].number + 1
    version = clients[0].wait_for_version(after=bases[0].number, timeout=TIMEOUT)
    for name in ("fusion.weight", "xray.weight"):
        assert_is_mean(version, name, trained)
    return version


def test_rounds_continue_after_the_leader_and_then_a_worker_are_killed(tmp_path):
    with Federation(tmp_path) as federation:
        clients = federation.add_clients(3)
        run_round(federation, clients)
        federation.cluster.get_leader().kill()
        run_round(federation, clients)
        federation.cluster.workers[0].kill()

        assert run_round(federation, clients).number == 3


def test_updates_spill_to_disk_when_staging_has_no_memory(tmp_path):
    with Federation(tmp_path, replica_count=1, staging_memory_bytes=0) as federation:
        assert run_round(federation, federation.add_clients(4)).number == 1


def test_rounds_close_on_schedule_and_an_upload_carries_over_a_deadline(tmp_path):
    with Federation(tmp_path, replica_count=1, duration_seconds=2, max_staleness=100) as federation:
        site, (client,) = federation.add_raw_site(), federation.add_clients(1)
        base = client.fetch_version(timeout=TIMEOUT)
        declaration = site.build_declaration(base.id, {"fusion": 1})
        plan, frames = (
            site.submit_declaration(declaration).plan,
            site.build_frames(declaration, 0.01),
        )
        site.send_frames(plan, frames[:2])
        passed = client.wait_for_version(after=client.fetch_version().number, timeout=TIMEOUT)
        site.send_frames(plan, frames[2:])
        site.report_completion(plan, frames)
        client.wait_for_version(after=client.fetch_version().number, timeout=TIMEOUT)

        assert site.submit_declaration(declaration).outcome.version_number > passed.number


def test_site_never_goes_back_and_old_tensors_are_deleted(federation):
    clients = federation.add_clients(3)
    run_round(federation, clients)  # may be kept as the first version of a day
    first = run_round(federation, clients)
    for _ in range(3):
        latest = run_round(federation, clients)
    (new_client,) = federation.add_clients(1)
    operator = federation.cluster.operator
    retained_numbers = operator.get_status(TIMEOUT).retained_versions

    with Client(clients[0].directory) as restarted, pytest.raises(VersionUnavailableError):
        restarted.fetch_version(number=latest.number - 1, timeout=TIMEOUT)
    with pytest.raises(VersionUnavailableError, match="does not exist"):
        new_client.fetch_version(number=latest.number + 1, timeout=TIMEOUT)
    with pytest.raises(VersionUnavailableError, match="no longer retained"):
        new_client.fetch_version(number=first.number, timeout=TIMEOUT)
    assert new_client.fetch_version(latest.number - 2, timeout=TIMEOUT).number == latest.number - 2

    expected = set().union(*(operator.get_record(n).chunk_digests for n in retained_numbers))
    deadline = time.monotonic() + TIMEOUT
    for replica in federation.cluster.replicas:
        while list_intact_digests(replica.data_directory) != expected:
            assert time.monotonic() < deadline
            time.sleep(0.1)


def test_site_refuses_a_cluster_with_another_history(federation):
    (client,) = federation.add_clients(1)
    number = client.fetch_version(timeout=TIMEOUT).number
    forked = VersionId(number=number - 1, digest="0" * 64)
    write_record(client.directory / "highest-version.json", forked)

    with pytest.raises(RequestError, match="forked_history"):
        client.fetch_version(timeout=TIMEOUT)


def test_site_blocks_only_leaves_out_other_modalities(federation):
    (client,) = federation.add_clients(1)

    version = client.fetch_version(site_blocks_only=True, timeout=TIMEOUT)

    assert set(version.block_revisions) == {"fusion", "encoder.xray"}
    assert "pathology.weight" not in version.tensors
    assert "pathology.weight" in client.fetch_version(timeout=TIMEOUT).tensors


def test_held_blocks_come_from_the_cache_and_a_corrupt_cache_is_repaired(federation):
    (client,) = federation.add_clients(1)
    expected = {k: v.copy() for k, v in client.fetch_version(timeout=TIMEOUT).tensors.items()}
    federation.close_round()
    progress = []
    client.fetch_version(timeout=TIMEOUT, on_progress=lambda *counts: progress.append(counts))
    (path,) = (client.directory / "cache").glob("*.chunks")
    path.write_bytes(b"\xff" * 5000)

    version = client.fetch_version(timeout=TIMEOUT)

    assert progress[0][0] == progress[0][1]
    assert all(np.array_equal(version.tensors[name], expected[name]) for name in expected)


def test_training_in_place_gives_the_right_delta(federation):
    clients = federation.add_clients(3)
    for client in clients:
        base = client.fetch_version(timeout=TIMEOUT)
        expected = {"fusion.weight": base.tensors["fusion.weight"] + np.float32(0.01)}
        base.tensors["fusion.weight"] += 0.01
        client.submit_update(base, base.tensors, {"fusion": 1}, timeout=TIMEOUT)
    federation.close_round()

    assert_is_mean(clients[0].fetch_version(timeout=TIMEOUT), "fusion.weight", [expected])


def test_rollback_restores_the_content_and_refuses_earlier_bases(federation):
    clients = federation.add_clients(3)
    good, bad = run_round(federation, clients), run_round(federation, clients)
    accepted = clients[0].submit_update(bad, add_noise(bad, 1), BLOCKS, timeout=TIMEOUT)

    number = federation.cluster.operator.roll_back(good.number, TIMEOUT)

    version = clients[1].fetch_version(timeout=TIMEOUT)
    assert version.number == number == bad.number + 1
    assert version.tensors["fusion.weight"].tobytes() == good.tensors["fusion.weight"].tobytes()
    with pytest.raises(UpdateRefusedError, match="base_rolled_back"):
        accepted.wait(TIMEOUT)
    run_round(federation, clients)


def test_site_that_is_not_enrolled_cannot_fetch(federation, tmp_path):
    directory = federation.cluster.federation_directory
    peer = Peer(Role.SITE, "unenrolled", "0" * 16)
    CertificateAuthority(directory / "authority").issue_credentials(peer, tmp_path)
    shutil.copy(directory / "connection.json", tmp_path)

    with Client(tmp_path) as client, pytest.raises(RequestError, match="not enrolled"):
        client.fetch_version(timeout=TIMEOUT)


def test_timeout_names_the_missing_quorum(tmp_path):
    with Federation(tmp_path, worker_count=1) as federation:
        (client,) = federation.add_clients(1)
        client.fetch_version(timeout=TIMEOUT)
        leader = federation.cluster.get_leader()
        for replica in set(federation.cluster.replicas) - {leader}:
            replica.kill()

        with pytest.raises(TimeoutError, match="no_quorum"):
            client.fetch_version(timeout=6)
