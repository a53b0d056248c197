"""A higher `min_example_count` withdraws a voided update only if its counts are below it."""

import pytest

from blockfed import Client, PolicyError
from tests.cluster.test_dropped_update import TIMEOUT_SECONDS, start_update, void_round
from tests.cluster.test_dropped_update import cluster as cluster


@pytest.fixture
def directory(cluster):
    """The directory of a site whose voided update has 3000 declared and 1000 trained examples."""
    client = Client(directory := cluster.enroll_site("site"))
    start_update(client, 3000, trained_counts={"trunk": 1000}).wait_until_accepted(TIMEOUT_SECONDS)
    client.close(persist=False)
    void_round(cluster)
    return directory


def test_voided_update_counts_if_its_counts_reach_the_higher_minimum(cluster, directory):
    (directory / "policy.toml").write_text("min_example_count = 20")

    with Client(directory) as client:
        (submission,) = client.pending_submissions
        submission.wait_until_accepted(TIMEOUT_SECONDS)
        cluster.close_round()

        assert submission.wait(TIMEOUT_SECONDS).version_number == 1


def test_voided_update_is_withdrawn_if_its_trained_count_is_below_the_minimum(directory):
    (directory / "policy.toml").write_text("min_example_count = 2000")

    with Client(directory) as client, pytest.raises(PolicyError, match="has 1000 examples"):
        client.pending_submissions[0].wait_until_accepted(TIMEOUT_SECONDS)
