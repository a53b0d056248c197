import re
from contextlib import nullcontext
from itertools import product

import numpy as np
import pytest

from blockfed import Client, UpdateRefusedError
from blockfed.errors import BlockfedError
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean
from tests.cluster.test_exited_sites import restart_nodes
from tests.cluster.test_secure_aggregation import SECTION

MEDIAN_EXAMPLE_COUNT = 16
VARIANCE = "xray.norm.running_var"


@pytest.mark.parametrize(
    ("size_ratio", "norm_ratio", "is_refused"),
    [
        pytest.param(100, 300, False, id="large_site_with_many_steps"),
        pytest.param(5, 110, True, id="ordinary_site_above_the_ratio"),
        pytest.param(1000, 1000, True, id="faulty_site_of_any_size"),
    ],
)
def test_norm_limit_grows_with_site_size_up_to_a_cap(tmp_path, size_ratio, norm_ratio, is_refused):
    with Federation(tmp_path, replica_count=1) as federation:
        *small_clients, large_client = federation.add_clients(4)

        def submit_delta(client, delta, example_count):
            base = client.fetch_version(timeout=TIMEOUT)
            trained = {name: values + delta for name, values in base.tensors.items()}
            client.submit_update(base, trained, {"fusion": example_count}, timeout=TIMEOUT)

        for client in small_clients:
            submit_delta(client, 0.01, MEDIAN_EXAMPLE_COUNT)
        federation.close_round()
        refusal = pytest.raises(UpdateRefusedError, match="norm_outlier")
        with refusal if is_refused else nullcontext():
            submit_delta(large_client, 0.01 * norm_ratio, MEDIAN_EXAMPLE_COUNT * size_ratio)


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


def test_each_fault_is_refused_and_a_new_leader_keeps_the_samples_of_refused_updates(tmp_path):
    faults = [
        ({"scale": 10}, "norm_outlier"),
        ({"overrides": {VARIANCE: 1e6}}, "norm_outlier"),
        ({"count": 10**9}, "invalid_example_count"),
    ]
    with Federation(tmp_path, replica_count=1) as federation:
        clients = federation.add_clients(3)
        for seed, client in enumerate(clients):
            submit_noise(client, seed)
        federation.close_round()

        for client, (fault, reason) in product(clients, faults):
            with pytest.raises(UpdateRefusedError, match=reason):
                submit_noise(client, 10, **fault)
        restart_nodes(federation.cluster.replicas)
        federation.close_round()

        submit_noise(clients[0], 11, count=10**9)


@pytest.mark.parametrize("fusion", ["", SECTION], ids=["plaintext", "masked"])
def test_fault_holds_its_block_in_the_first_round_and_is_then_refused(tmp_path, fusion):
    with Federation(tmp_path, replica_count=1, fusion=fusion) as federation:
        operator = federation.cluster.operator
        directory = federation.cluster.enroll_site("faulty", ["xray"])
        faulty_client, clients = (
            federation.enter_context(Client(directory)),
            federation.add_clients(3),
        )
        initial = faulty_client.fetch_version(timeout=TIMEOUT).tensors["xray.weight"].copy()
        submissions = [submit_noise(faulty_client, 10, scale=0.03)[1]]
        submissions += [submit_noise(c, seed, scale=1e-5)[1] for seed, c in enumerate(clients)]
        federation.close_round()

        assert all(s.wait(TIMEOUT).held_blocks == ["encoder.xray"] for s in submissions)
        held = faulty_client.fetch_version(timeout=TIMEOUT)
        np.testing.assert_array_equal(held.tensors["xray.weight"], initial)
        status = operator.get_status(TIMEOUT)
        assert status.blocks["encoder.xray"].last_round.outlier_sites == ("faulty",)
        (alert,) = status.alerts_by_topic["blocks"]
        assert re.match(r"block encoder.xray was held .*: outlier\. .* of '?faulty'? ", alert)

        trained = [submit_noise(client, seed, scale=1e-5)[0] for seed, client in enumerate(clients)]
        with pytest.raises(UpdateRefusedError, match="norm_outlier"):
            submit_noise(faulty_client, 11, scale=0.03)
        trained.append(submit_noise(faulty_client, 12, scale=1e-5)[0])
        federation.close_round()

        version = faulty_client.fetch_version(timeout=TIMEOUT)
        for name in ("xray.weight", VARIANCE):
            assert_is_mean(version, name, trained)


def test_large_site_is_limited_only_in_the_block_that_it_dwarfs(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        large_client, *clients = federation.add_clients(4)

        def submit_delta(client, delta, xray_count):
            trained = {name: values + delta for name, values in base.tensors.items()}
            trained[VARIANCE] = np.ones(8, np.float32)
            counts = {"encoder.xray": xray_count, "fusion": 10**6}
            return client.submit_update(base, trained, counts, timeout=TIMEOUT)

        for _ in range(2):  # the count is ordinary in the other block, so it holds no first round
            base = large_client.fetch_version(timeout=TIMEOUT)
            submission = submit_delta(large_client, 0.02, 10**6)
            for client in clients:
                submit_delta(client, 0.01, 100)
            federation.close_round()
            assert set(submission.wait(TIMEOUT).counted_blocks) == {"encoder.xray", "fusion"}

        tensors = large_client.fetch_version(timeout=TIMEOUT).tensors
        for name, share in [("xray.weight", 200 / 203), ("fusion.weight", 0.25)]:
            expected = base.tensors[name] + 0.01 * (1 + share)
            np.testing.assert_allclose(tensors[name], expected, rtol=0, atol=1e-6)
        updates = federation.cluster.operator.get_record(2).ledger.updates
        assert [u.limited_counts for u in updates if u.limited_counts] == [{"encoder.xray": 20_000}]


def test_reported_steps_admit_a_delta_that_is_refused_without_them(tmp_path):
    with Federation(tmp_path, replica_count=1) as federation:
        large_client, *clients = federation.add_clients(4)
        for _ in range(2):  # the first round's updates set the second's limits
            federation.close_round()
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
