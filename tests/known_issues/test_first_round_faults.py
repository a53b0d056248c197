"""A true fault in a block's first round holds it once. See docs/known-issues.md."""

import pytest

from blockfed import UpdateRefusedError
from tests.cluster.federation import TIMEOUT, Federation
from tests.cluster.test_norm_guard import submit_noise

FAULTS = pytest.mark.parametrize("fault", [{"count": 10**12}, {"scale": 1}], ids=["count", "norm"])


def run_round(federation, clients, fault):
    """Return the other sites' counted blocks, and whether the first site's update is refused."""
    try:
        submit_noise(clients[0], 0, **{"scale": 1e-4} | fault)
        is_refused = False
    except UpdateRefusedError:
        is_refused = True
    submissions = [submit_noise(clients[i], i, scale=1e-4)[1] for i in range(1, len(clients))]
    federation.close_round()
    return [submission.wait(TIMEOUT).counted_blocks for submission in submissions], is_refused


@FAULTS
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_other_sites_count_in_the_first_round(tmp_path, fault):
    with Federation(tmp_path, replica_count=1) as federation:
        counted_blocks, _ = run_round(federation, federation.add_clients(4), fault)

    assert counted_blocks == [["encoder.xray"]] * 3


@FAULTS
def test_other_sites_count_in_the_second_round(tmp_path, fault):
    with Federation(tmp_path, replica_count=1) as federation:
        clients = federation.add_clients(4)
        results = [run_round(federation, clients, fault) for _ in range(2)]

    assert results == [([[]] * 3, False), ([["encoder.xray"]] * 3, True)]
