"""A site whose parameters did not train has weight in a block's buffers only."""

import numpy as np
import pytest

from blockfed import UpdateRefusedError
from blockfed.operator.audit import list_contributions
from tests.cluster.federation import TIMEOUT, Federation, add_noise, assert_is_mean

BLOCK, PARAMETER, BUFFER = "encoder.xray", "xray.weight", "xray.norm.running_var"
MIN_CONTRIBUTORS = 3


@pytest.fixture(scope="module")
def federation(tmp_path_factory):
    with Federation(tmp_path_factory.mktemp("federation"), replica_count=1) as federation:
        yield federation


def run_round(federation, buffer_only_flags, before_closing=lambda: None):
    """Submit in order, each update in its own batch, with the example counts 10, 11 and so on."""
    clients = federation.add_clients(len(buffer_only_flags))
    bases = [client.fetch_version(timeout=TIMEOUT) for client in clients]
    tensor_sets = [add_noise(base, seed) for seed, base in enumerate(bases)]
    submissions = [
        clients[index].submit_update(
            bases[index],
            tensor_sets[index],
            {BLOCK: 10 + index},
            buffer_only_blocks=[BLOCK] if is_buffer_only else [],
            timeout=TIMEOUT,
        )
        for index, is_buffer_only in enumerate(buffer_only_flags)
    ]
    before_closing()
    federation.close_round()
    outcomes = [submission.wait(TIMEOUT) for submission in submissions]
    version = federation.add_clients(1)[0].fetch_version(timeout=TIMEOUT)
    return bases[0], tensor_sets, outcomes, version


@pytest.mark.parametrize("is_worker_restarted", [False, True])
def test_parameters_are_the_mean_of_the_sites_that_trained_them(federation, is_worker_restarted):
    def restart_worker():
        if is_worker_restarted:
            federation.cluster.workers[0].kill()
            federation.cluster.workers[0].start()

    flags = [True, False, True, True, False, False, True]  # the frozen sites are the majority

    _, tensor_sets, outcomes, version = run_round(federation, flags, restart_worker)

    assert_is_mean(version, PARAMETER, [tensor_sets[i] for i in (1, 4, 5)], [11, 14, 15])
    assert_is_mean(version, BUFFER, tensor_sets, range(10, 17))
    assert all(outcome.counted_blocks == [BLOCK] for outcome in outcomes)
    contributions = list_contributions(federation.cluster.operator.get_record(version.number))
    shares = {item.example_count: item.share for item in contributions if item.share}
    assert shares == pytest.approx({count: count / 40 for count in (11, 14, 15)})


@pytest.mark.parametrize("trainer_count", range(MIN_CONTRIBUTORS))
def test_parameters_need_k_sites_that_trained_them(federation, trainer_count):
    flags = [index >= trainer_count for index in range(MIN_CONTRIBUTORS)]

    base, tensor_sets, outcomes, version = run_round(federation, flags)

    np.testing.assert_array_equal(version.tensors[PARAMETER], base.tensors[PARAMETER])
    assert_is_mean(version, BUFFER, tensor_sets, [10, 11, 12])
    assert [outcome.counted_blocks == [BLOCK] for outcome in outcomes] == flags
    assert [outcome.held_blocks == [] for outcome in outcomes] == flags
    health = federation.cluster.operator.get_record(version.number).ledger.blocks[BLOCK]
    assert health.hold_reason == ("too_few_parameter_contributors" if trainer_count else None)


def test_buffers_need_k_contributors(federation):
    base, _, outcomes, version = run_round(federation, [True] * (MIN_CONTRIBUTORS - 1))

    assert version.block_revisions == base.block_revisions
    assert all(outcome.held_blocks == [BLOCK] for outcome in outcomes)


@pytest.mark.parametrize("block", ["fusion", BLOCK, "unknown"])
def test_block_that_is_undeclared_or_has_no_buffer_is_refused(federation, block):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)

    with pytest.raises(UpdateRefusedError, match=f"'{block}' of buffer_only_blocks"):
        client.submit_update(
            base, add_noise(base, 0), {"fusion": 1}, buffer_only_blocks=[block], timeout=TIMEOUT
        )
