import time

import numpy as np
import pytest

from blockfed import RefusalReason, UpdateRefusedError
from blockfed.site.rounds import RoundInfo, UploadTimer
from tests.cluster.federation import TIMEOUT, add_noise, assert_is_mean
from tests.support import wait_until


def test_round_info_counts_down_and_follows_commits(federation):
    (client,) = federation.add_clients(1)
    info = client.get_round_info(TIMEOUT)
    expected_seconds = federation.cluster.operator.get_status(TIMEOUT).seconds_to_deadline
    assert info.seconds_to_deadline == pytest.approx(expected_seconds, abs=5)
    assert info.seconds_to_deadline < info.status.seconds_to_deadline

    poll = client.start_round_poll(info.status.latest_version)
    number = federation.cluster.operator.roll_back(info.status.latest_version - 1, TIMEOUT)
    poll.result(TIMEOUT)

    status = client.start_round_poll(info.status.latest_version).result(TIMEOUT).status
    assert (status.latest_version, status.min_base_version) == (number, number)


def test_update_and_fetch_start_while_the_cluster_is_unreachable(federation):
    clients = federation.add_clients(3)
    bases = [client.fetch_version(timeout=TIMEOUT) for client in clients]
    tensor_sets = [add_noise(base, seed) for seed, base in enumerate(bases)]
    for node in federation.cluster.replicas:
        node.pause()
    try:
        submissions = []
        for client, base, tensors in zip(clients, bases, tensor_sets, strict=True):
            copies = {name: tensor.copy() for name, tensor in tensors.items()}
            submissions.append(client.start_update(base, copies, {"fusion": 1}, timeout=TIMEOUT))
            copies["fusion.weight"].fill(np.nan)
        fetch = clients[0].start_fetch(after=bases[0].number)
        assert not fetch.done()
        assert submissions[0].get_outcome() is None
    finally:
        for node in federation.cluster.replicas:
            node.resume()
    for submission in submissions:
        submission.wait_until_accepted(TIMEOUT)
    federation.close_round()

    assert_is_mean(fetch.result(TIMEOUT), "fusion.weight", tensor_sets)
    wait_until(submissions[0].get_outcome)
    assert submissions[0].get_outcome().counted_blocks == ["fusion"]


def test_get_outcome_raises_a_refusal(federation):
    (client,) = federation.add_clients(1)
    base = client.fetch_version(timeout=TIMEOUT)
    federation.cluster.operator.roll_back(base.number - 1, TIMEOUT)
    submission = client.start_update(base, add_noise(base, 0), {"fusion": 1})

    with pytest.raises(UpdateRefusedError) as error:
        wait_until(submission.get_outcome)

    assert error.value.reason is RefusalReason.BASE_ROLLED_BACK


@pytest.mark.parametrize(
    ("duration_seconds", "upload_seconds", "expected_seconds"),
    [(600, [], 500), (600, [40], 530), (600, [100, 10], 485), (4, [0.4], 3), (4, [60], 0)],
)
def test_margins_scale_with_the_round(
    federation, duration_seconds, upload_seconds, expected_seconds
):
    status = federation.add_clients(1)[0].get_round_info(TIMEOUT).status
    status = status.replace(seconds_to_deadline=duration_seconds, duration_seconds=duration_seconds)
    info, timer = RoundInfo(status, time.monotonic()), UploadTimer(download_seconds=0)
    for seconds in upload_seconds:
        timer.record_upload(seconds, info)

    seconds_left = timer.compute_seconds_left(info, status.latest_version)

    assert seconds_left == pytest.approx(expected_seconds, abs=0.2)
    assert timer.compute_seconds_left(info, status.latest_version - 1) == 0
