from contextlib import nullcontext

import numpy as np
import pytest

from blockfed import UpdateRefusedError
from blockfed.errors import BlockfedError
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean

MEDIAN_EXAMPLE_COUNT = 16
VARIANCE = "xray.norm.running_var"


@pytest.mark.parametrize(
    ("size_ratio", "norm_ratio", "is_refused"),
    [
        pytest.param(100, 300, False, id="large_site_with_many_steps"),
        pytest.param(5, 110, True, id="ordinary_site_above_the_ratio"),
        pytest.param(10**6, 1000, True, id="faulty_site_of_any_size"),
    ],
)
def test_norm_limit_grows_with_site_size_up_to_a_cap(tmp_path, size_ratio, norm_ratio, is_refused):
    with Federation(tmp_path, replica_count=1) as federation:
        *small_clients, large_client = federation.add_clients(4)
        base = large_client.fetch_version(timeout=TIMEOUT)

        def submit_delta(client, delta, example_count):
            trained = {name: values + delta for name, values in base.tensors.items()}
            client.submit_update(base, trained, {"fusion": example_count}, timeout=TIMEOUT)

        for client in small_clients:
            submit_delta(client, 0.01, MEDIAN_EXAMPLE_COUNT)
        refusal = pytest.raises(UpdateRefusedError, match="norm_outlier")
        with refusal if is_refused else nullcontext():
            submit_delta(large_client, 0.01 * norm_ratio, MEDIAN_EXAMPLE_COUNT * size_ratio)


def test_norm_limit_follows_the_active_sites_while_most_are_absent(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        clients = federation.add_clients(7)
        for seed, client in enumerate(clients):
            submit_noise(client, seed)
        for _ in range(26):
            federation.close_round()
        for seed, client in enumerate(clients[:3]):
            submit_noise(client, seed, scale=5e-4)
        federation.close_round()

        with pytest.raises(UpdateRefusedError, match="norm_outlier"):
            submit_noise(clients[0], 0, scale=0.5)
        submit_noise(clients[3], 3, scale=0.5)  # only 50 times its own last norm


def submit_noise(client, seed, count=100, scale=0.01, overrides=None):
    """Return the trained tensors and the submission."""
    base = client.fetch_version(timeout=TIMEOUT)
    trained = add_noise(base, seed, scale) | {VARIANCE: np.ones(8, np.float32)}
    for name, value in (overrides or {}).items():
        trained[name][-1] = value
    return trained, client.submit_update(base, trained, {"encoder.xray": count}, timeout=TIMEOUT)


def test_value_out_of_range_is_refused_without_a_median(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        (client,) = federation.add_clients(1)
        for name, value in [(VARIANCE, -1e-3), (VARIANCE, 1e36), ("xray.weight", -1e36)]:
            with pytest.raises(UpdateRefusedError, match=f"value_out_of_range.*{name}"):
                submit_noise(client, 0, overrides={name: value})
        submit_noise(client, 0, overrides={VARIANCE: 0})


@pytest.mark.parametrize(
    ("fault", "reason"),
    [
        ({"count": 10**9}, "invalid_example_count"),
        ({"scale": 10}, "norm_outlier"),
        ({"overrides": {VARIANCE: 1e6}}, "norm_outlier"),
    ],
)
def test_resubmitted_early_outlier_is_refused_before_its_fold(tmp_path, fault, reason):
    with Federation(tmp_path, replica_count=1) as federation:
        faulty_client, *clients = federation.add_clients(4)
        _, early_submission = submit_noise(faulty_client, 10, **fault)
        trained = [submit_noise(client, seed)[0] for seed, client in enumerate(clients[:2])]
        with pytest.raises(UpdateRefusedError, match=reason):
            early_submission.wait(TIMEOUT)

        with pytest.raises(UpdateRefusedError, match=reason):
            submit_noise(faulty_client, 11, **fault)
        trained += [submit_noise(client, 12)[0] for client in (faulty_client, clients[2])]
        federation.close_round()

        version = faulty_client.fetch_version(timeout=TIMEOUT)
        for name in ("xray.weight", VARIANCE):
            assert_is_mean(version, name, trained)


@pytest.mark.parametrize("offline_count", [0, 1], ids=["before_its_fold", "at_the_close"])
def test_large_site_is_limited_only_in_the_block_that_it_dwarfs(tmp_path, offline_count):
    with Federation(tmp_path, replica_count=1) as federation:
        large_client, *clients = federation.add_clients(4 + offline_count)[:4]
        base = large_client.fetch_version(timeout=TIMEOUT)

        def submit_delta(client, delta, xray_count):
            trained = {name: values + delta for name, values in base.tensors.items()}
            trained[VARIANCE] = np.ones(8, np.float32)
            counts = {"encoder.xray": xray_count, "fusion": 10**6}
            return client.submit_update(base, trained, counts, timeout=TIMEOUT)

        for client in clients:
            submit_delta(client, 0.01, 100)
        submission = submit_delta(large_client, 0.02, 10**6)
        federation.close_round()

        assert set(submission.wait(TIMEOUT).counted_blocks) == {"encoder.xray", "fusion"}
        tensors = large_client.fetch_version(timeout=TIMEOUT).tensors
        for name, share in [("xray.weight", 0.8), ("fusion.weight", 0.25)]:
            expected = base.tensors[name] + 0.01 * (1 + share)
            np.testing.assert_allclose(tensors[name], expected, rtol=0, atol=1e-6)
        updates = federation.cluster.operator.get_record(1).ledger.updates
        assert [u.limited_counts for u in updates if u.limited_counts] == [{"encoder.xray": 1200}]


def test_reported_steps_admit_a_delta_that_is_refused_without_them(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        large_client, *clients = federation.add_clients(4)
        base = large_client.fetch_version(timeout=TIMEOUT)
        for seed, client in enumerate(clients):
            trained = add_noise(base, seed, 1e-4)
            client.submit_update(base, trained, {"fusion": 16}, step_count=1, timeout=TIMEOUT)
        arguments = base, add_noise(base, 9, 0.18), {"fusion": 1600}

        with pytest.raises(UpdateRefusedError, match=r"norm_outlier.*step_count"):
            large_client.submit_update(*arguments, timeout=TIMEOUT)
        for step_count in (-1, 2.5, 10**13):
            with pytest.raises(BlockfedError, match="step_count"):
                large_client.submit_update(*arguments, step_count=step_count)
        submission = large_client.submit_update(*arguments, step_count=100, timeout=TIMEOUT)
        federation.close_round()

        assert submission.wait(TIMEOUT).counted_blocks == ["fusion"]
