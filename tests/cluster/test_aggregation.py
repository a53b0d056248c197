"""What a committed version contains, on real processes: P3, P4, P6, P8 and P9."""

import multiprocessing
import os
import signal

import numpy as np
import pytest

from blockfed import Client, UpdateRefusedError
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean, build_model

PATHOLOGY = ("xray", "pathology")
CRASHING_COUNTS = {"encoder.pathology": 500, "fusion": 500}


def train_and_submit(clients, blocks, first_seed=0):
    """Return each client's trained tensors, example count and submission."""
    results = []
    for seed, client in enumerate(clients, first_seed):
        base = client.fetch_version(timeout=TIMEOUT)
        trained, count = add_noise(base, seed), 10 + 7 * seed
        counts = dict.fromkeys(blocks, count)
        results.append(
            (trained, count, client.submit_update(base, trained, counts, timeout=TIMEOUT))
        )
    return tuple(map(list, zip(*results, strict=True)))


def submit_and_die(directory, seed):
    def kill_halfway(completed_bytes, total_bytes):
        if completed_bytes > total_bytes / 2:
            os.kill(os.getpid(), signal.SIGKILL)

    with Client(directory) as client:
        base = client.fetch_version()
        client.submit_update(base, add_noise(base, seed), CRASHING_COUNTS, on_progress=kill_halfway)


def test_three_of_fourteen_die_mid_upload_and_one_resumes(federation):
    clients = federation.add_clients(11, PATHOLOGY)
    directories = [federation.enroll_site(PATHOLOGY) for _ in range(3)]
    context = multiprocessing.get_context("spawn")
    processes = [
        context.Process(target=submit_and_die, args=(directory, seed))
        for seed, directory in enumerate(directories, 100)
    ]
    for process in processes:
        process.start()
    base = clients[0].fetch_version(timeout=TIMEOUT)
    trained, counts, _ = train_and_submit(clients, ["encoder.pathology", "fusion"])
    for process in processes:
        process.join(TIMEOUT)
        assert process.exitcode == -signal.SIGKILL

    with Client(directories[0]) as resumed:
        (pending,) = resumed.pending_submissions
        retry = resumed.submit_update(base, add_noise(base, 100), CRASHING_COUNTS, timeout=TIMEOUT)
        number = federation.close_round()
        assert pending.wait(TIMEOUT) == retry.wait(TIMEOUT)
        assert pending.wait().version_number == number

    version = clients[0].fetch_version(timeout=TIMEOUT)
    for name in ("pathology.weight", "fusion.weight"):
        assert_is_mean(version, name, [*trained, add_noise(base, 100)], [*counts, 500])


def test_sites_without_pathology_change_no_bit_of_its_encoder(tmp_path_factory):
    encoders = []
    for other_site_count in (0, 6):
        with Federation(tmp_path_factory.mktemp("run"), replica_count=1) as federation:
            clients = federation.add_clients(5, PATHOLOGY)
            train_and_submit(clients, ["encoder.pathology", "fusion"])
            for seed, client in enumerate(federation.add_clients(other_site_count), 50):
                train_and_submit([client], ["encoder.xray", "fusion"], seed)
            federation.close_round()
            encoders.append(clients[0].fetch_version(timeout=TIMEOUT).tensors["pathology.weight"])

    assert encoders[0].tobytes() == encoders[1].tobytes()
    assert not np.array_equal(encoders[0], build_model()["pathology.weight"])


@pytest.mark.parametrize(("site_count", "is_advanced"), [(4, False), (5, True)])
def test_block_advances_with_exactly_k_contributors(federation, site_count, is_advanced):
    clients = federation.add_clients(site_count, PATHOLOGY)
    base = clients[0].fetch_version(timeout=TIMEOUT)
    trained, counts, submissions = train_and_submit(clients, ["encoder.pathology", "fusion"])
    federation.close_round()

    version, outcome = clients[0].fetch_version(timeout=TIMEOUT), submissions[0].wait(TIMEOUT)
    steps = {
        name: version.block_revisions[name] - old for name, old in base.block_revisions.items()
    }
    assert steps == {"fusion": 1, "encoder.xray": 0, "encoder.pathology": int(is_advanced)}
    assert outcome.held_blocks == ([] if is_advanced else ["encoder.pathology"])
    is_unchanged = np.array_equal(
        version.tensors["pathology.weight"], base.tensors["pathology.weight"]
    )
    assert is_unchanged != is_advanced
    assert np.array_equal(version.tensors["xray.weight"], base.tensors["xray.weight"])
    assert_is_mean(version, "fusion.weight", trained, counts)


def test_staleness_s_is_discounted_and_s_plus_one_is_refused(federation):
    too_stale, stale, *fresh = federation.add_clients(5)
    oldest_base = too_stale.fetch_version(timeout=TIMEOUT)
    federation.close_round()
    stale_base = stale.fetch_version(timeout=TIMEOUT)
    train_and_submit(fresh, ["fusion"], 10)
    federation.close_round()
    federation.close_round()

    with pytest.raises(UpdateRefusedError, match=r"stale_base_version.*3 rounds old"):
        too_stale.submit_update(
            oldest_base, add_noise(oldest_base, 1), {"fusion": 9}, timeout=TIMEOUT
        )
    stale_trained = add_noise(stale_base, 2)
    stale.submit_update(stale_base, stale_trained, {"fusion": 90}, timeout=TIMEOUT)
    base = fresh[0].fetch_version(timeout=TIMEOUT)
    trained, counts, _ = train_and_submit(fresh, ["fusion"], 20)
    federation.close_round()

    name = "fusion.weight"
    rebased = {name: base.tensors[name] + (stale_trained[name] - stale_base.tensors[name])}
    version = stale.fetch_version(timeout=TIMEOUT)
    assert_is_mean(version, name, [*trained, rebased], [*counts, 90 / np.sqrt(3)])


def test_retry_counts_once_and_retraining_the_same_base_is_a_duplicate(federation):
    clients = federation.add_clients(3)
    base = clients[0].fetch_version(timeout=TIMEOUT)
    trained, counts, submissions = train_and_submit(clients, ["fusion"])
    clients[0].submit_update(base, trained[0], {"fusion": counts[0]}, timeout=TIMEOUT)
    federation.close_round()
    outcome = submissions[0].wait(TIMEOUT)
    train_and_submit(clients[:1], ["fusion"], 5)
    federation.close_round()

    late_retry = clients[0].submit_update(base, trained[0], {"fusion": counts[0]}, timeout=TIMEOUT)
    assert late_retry.wait(TIMEOUT) == outcome
    with pytest.raises(UpdateRefusedError, match="duplicate_update"):
        clients[0].submit_update(base, add_noise(base, 99), {"fusion": 1}, timeout=TIMEOUT)
    federation.close_round()
    assert_is_mean(clients[1].fetch_version(timeout=TIMEOUT), "fusion.weight", trained, counts)


def test_buffers_are_averaged_constants_carried_and_16_bit_steps_accumulate(federation):
    clients = federation.add_clients(3)
    first = clients[0].fetch_version(timeout=TIMEOUT)
    step = 2.0**-12  # a quarter of float16's resolution at 1.5, so rounding would drop it
    for _ in range(8):
        for variance, client in enumerate(clients, 1):
            base = client.fetch_version(timeout=TIMEOUT)
            trained = add_noise(base, 0, scale=0)
            trained["xray.float16"] += step
            trained["xray.norm.running_var"][:] = variance
            trained["xray.norm.num_batches_tracked"] = np.array(1000)
            client.submit_update(base, trained, {"encoder.xray": variance}, timeout=TIMEOUT)
        federation.close_round()

    tensors = clients[0].fetch_version(timeout=TIMEOUT).tensors
    assert {name: t.dtype for name, t in tensors.items()} == {
        name: t.dtype for name, t in build_model().items() if name != "local.weight"
    }
    np.testing.assert_array_equal(tensors["xray.float16"] - first.tensors["xray.float16"], 8 * step)
    np.testing.assert_allclose(tensors["xray.norm.running_var"], 14 / 6, rtol=1e-6)
    assert tensors["xray.norm.num_batches_tracked"] == 7


def test_block_whose_result_overflows_its_dtype_is_held(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        for client in federation.add_clients(3):
            base = client.fetch_version(timeout=TIMEOUT)
            trained = add_noise(base, 0)
            trained["xray.float16"][:] = 70_000
            counts = {"encoder.xray": 1, "fusion": 1}
            submission = client.submit_update(base, trained, counts, timeout=TIMEOUT)
        federation.close_round()

        assert submission.wait(TIMEOUT).held_blocks == ["encoder.xray"]
        version = client.fetch_version(timeout=TIMEOUT)
        assert version.block_revisions == {"fusion": 1, "encoder.xray": 0, "encoder.pathology": 0}
        assert np.array_equal(version.tensors["xray.float16"], base.tensors["xray.float16"])
        assert "non_finite_result" in "".join(federation.cluster.operator.get_status().alerts)


def test_optimizer_state_survives_worker_loss_and_pauses_while_the_block_is_held(tmp_path):
    optimizer = 'optimizer = "nesterov"\nmomentum = 0.5\nlearning_rate = 2'
    with Federation(tmp_path, fusion=optimizer, replica_count=1) as federation:
        clients = federation.add_clients(3)
        for contributors in (clients, clients[:2], clients):
            for client in contributors:
                base = client.fetch_version(timeout=TIMEOUT)
                trained = {
                    name: base.tensors[name] + 1 for name in ("fusion.weight", "fusion.bias")
                }
                client.submit_update(base, trained, {"fusion": 1}, timeout=TIMEOUT)
            federation.close_round()
            for worker in federation.cluster.workers:
                worker.kill()
                worker.start()

        actual = clients[0].fetch_version(timeout=TIMEOUT).tensors["fusion.bias"]
    total_step = 2 * (1 + 0.5 * 1) + 2 * (1 + 0.5 * 1.5)
    np.testing.assert_allclose(actual, build_model()["fusion.bias"] + total_step, atol=1e-5)


def test_private_tensor_is_on_no_server(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        (client,) = federation.add_clients(1)
        assert "local.weight" not in client.fetch_version(timeout=TIMEOUT).tensors

    paths = filter(os.path.isfile, federation.cluster.federation_directory.rglob("*"))
    stored = b"".join(path.read_bytes() for path in paths)
    assert build_model()["pathology.weight"].tobytes()[:64] in stored
    assert build_model()["local.weight"].tobytes()[:64] not in stored
