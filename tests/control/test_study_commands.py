"""`study finish`, `study resume` and a revocation beside a voided update of an offline site."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from blockfed import Client, RequestError, UpdateRefusedError
from blockfed.operator.operator import Operator
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import run_blockfed, wait_until


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.operator.change_settings({"rounds.max_staleness": 100}, 60)
        yield cluster


def void_update(cluster, directory, example_counts):
    with Client(directory) as client:
        base = client.fetch_version(timeout=60)
        tensors = {name: values + 1 for name, values in base.tensors.items()}
        client.submit_update(base, tensors, example_counts, timeout=60)
        client.close(persist=False)
    cluster.workers[0].kill()
    cluster.workers[0].start()
    wait_until(lambda: not cluster.operator.get_status().update_counts["accepted"], 60)


@pytest.fixture
def offline_site(cluster):
    void_update(cluster, directory := cluster.enroll_site("offline"), {"trunk": 1})
    return directory


def test_resume_ends_the_pause_of_an_unfinished_study(cluster):
    cluster.operator.pause_rounds(60)

    assert cluster.operator.resume_study(60) == 0

    assert not cluster.operator.get_status().is_paused


@pytest.mark.usefixtures("offline_site")
def test_waiting_finish_does_not_undo_a_later_command(cluster):
    operator = cluster.operator
    with Operator(cluster.federation_directory) as other, ThreadPoolExecutor(1) as executor:
        for command, message, expected in [
            (operator.resume_study, "has cancelled the finish", (None, False)),
            (operator.pause_rounds, "the rounds were paused", ("command", True)),
        ]:
            finish = executor.submit(other.finish_study, 30)
            wait_until(lambda: operator.get_status().finish_reason, 60)

            command(60)

            with pytest.raises(RequestError, match=message):
                finish.result()
            status = operator.get_status()
            assert (status.finish_reason, status.is_paused) == expected


def test_voided_update_of_a_revoked_site_does_not_count_after_it_joins_again(
    cluster, offline_site, tmp_path
):
    cluster.operator.revoke_site("offline", 60)
    run_command(cluster, "site", "invite", "offline", "--modalities=xray", "-o", tmp_path)
    assert run_blockfed("site", "join", tmp_path / "offline.token", offline_site).returncode == 0

    with Client(offline_site) as client, pytest.raises(UpdateRefusedError, match="site_revoked"):
        client.pending_submissions[0].wait_until_accepted(60)


def test_finish_does_not_wait_for_a_dropped_update(cluster):
    cluster.operator.change_settings({"rounds.min_contributors": 1})
    directory, counts = cluster.enroll_site("a", ["xray"]), {"trunk": 1, "encoder.xray": 1}
    submit_increment(directory, counts)
    cluster.close_round()
    void_update(cluster, directory, counts)
    (directory / "policy.toml").write_text('allowed_blocks = ["trunk"]\n')
    with Client(directory) as client:
        base = client.fetch_version(timeout=60)
        with pytest.raises(UpdateRefusedError, match="norm_outlier"):
            client.submit_update(base, {"trunk": base.tensors["trunk"] + 1e6}, {"trunk": 1})

    assert cluster.operator.finish_study(30) == 2
