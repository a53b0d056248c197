"""A void changes no final verdict of the guard, on real processes."""

import numpy as np
import pytest

from blockfed import Client, UpdateRefusedError
from blockfed.model.manifest import VersionId
from blockfed.protocol.sites import UpdateState
from tests.cluster.federation import CONFIG, TIMEOUT, Federation, RawSite, build_model
from tests.cluster.test_exited_sites import restart_nodes
from tests.cluster.test_secure_aggregation import SECTION
from tests.support import wait_until, write_init_inputs

UNIT = 1e-3


def start_federation(directory, **options):
    return Federation(directory, replica_count=1, worker_count=2, partitionable=False, **options)


def submit_delta(client, delta, count=100):
    base = client.fetch_version(timeout=TIMEOUT)
    trained = {name: values + np.float32(delta * UNIT) for name, values in base.tensors.items()}
    return client.submit_update(base, trained, {"fusion": count}, timeout=TIMEOUT)


def submit_and_exit(directory, delta, count=100, *, persist=False):
    with Client(directory) as client:
        submit_delta(client, delta, count)
        client.close(persist=persist)


def count_accepted_updates(cluster):
    return cluster.operator.get_status(TIMEOUT).update_counts["accepted"]


def void_round(cluster):
    """No site may be able to resend."""
    restart_nodes(cluster.workers)
    wait_until(lambda: count_accepted_updates(cluster) == 0, TIMEOUT)


def resend_update(federation, directory):
    (submission,) = federation.enter_context(Client(directory)).pending_submissions
    submission.wait_until_accepted(TIMEOUT)


def commit_first_round(federation, site_count, **options):
    """Return the directories of sites that have each sent the delta 1."""
    directories = [
        federation.cluster.enroll_site(f"site-{index}", **options) for index in range(site_count)
    ]
    clients = [federation.enter_context(Client(directory)) for directory in directories]
    submissions = [submit_delta(client, 1) for client in clients]
    federation.close_round()
    for client, submission in zip(clients, submissions, strict=True):
        submission.wait(TIMEOUT)
        client.close()
    return directories


def assert_next_step(federation, expected):
    number, (observer,) = federation.close_round(), federation.add_clients(1)
    old, new = (
        observer.fetch_version(n, timeout=TIMEOUT).tensors["fusion.weight"]
        for n in (number - 1, number)
    )
    np.testing.assert_allclose((new - old) / UNIT, expected, rtol=0.01)


@pytest.mark.parametrize("fusion", ["", SECTION], ids=["plaintext", "masked"])
def test_persisted_update_survives_a_restart_after_the_median_has_fallen(tmp_path, fusion):
    with start_federation(tmp_path, fusion=fusion) as federation:
        cluster, deltas = federation.cluster, [90, 0.5, 0.5, 0.5]
        for directory, delta in zip(commit_first_round(federation, 4), deltas, strict=True):
            submit_and_exit(directory, delta, persist=True)

        restart_nodes([*cluster.replicas, *cluster.workers])

        assert_next_step(federation, np.mean(deltas))


def test_masked_update_survives_a_void_after_the_other_counts_have_fallen(tmp_path):
    with start_federation(tmp_path, fusion=SECTION) as federation:
        cluster, counts = federation.cluster, [2500, 10, 10, 10]
        directories = commit_first_round(federation, 4, weight_limit=3000)
        for directory, count in zip(directories, counts, strict=True):
            submit_and_exit(directory, 1, count)
        void_round(cluster)

        for directory in directories:
            resend_update(federation, directory)

        updates = cluster.operator.get_record(federation.close_round(), TIMEOUT).ledger.updates
        assert sorted(update.example_counts["fusion"] for update in updates) == sorted(counts)


def test_new_leader_keeps_the_verdict_on_a_voided_update(tmp_path):
    with start_federation(tmp_path) as federation:
        directories, deltas = commit_first_round(federation, 4), [90, 0.5, 0.5, 0.5]
        for directory, delta in zip(directories, deltas, strict=True):
            submit_and_exit(directory, delta)
        void_round(federation.cluster)
        restart_nodes(federation.cluster.replicas)

        for directory in reversed(directories):
            resend_update(federation, directory)

        assert_next_step(federation, np.mean(deltas))


def test_order_of_resends_to_a_new_leader_changes_no_verdict_of_the_first_round(tmp_path):
    with start_federation(tmp_path) as federation:
        deltas = [90, 90, 90, 0.5, 0.5]
        directories = [federation.enroll_site(["xray"]) for _ in deltas]
        for directory, delta in zip(directories, deltas, strict=True):
            submit_and_exit(directory, delta)
        void_round(federation.cluster)
        restart_nodes(federation.cluster.replicas)

        for directory in reversed(directories):
            resend_update(federation, directory)

        assert_next_step(federation, np.mean(deltas))


def test_new_leader_keeps_a_verdict_after_a_void_has_dropped_refused_samples(tmp_path):
    with start_federation(tmp_path) as federation:
        directories = commit_first_round(federation, 5)
        submit_and_exit(directories[0], 90)
        submit_and_exit(directories[1], 0.5)
        for directory in directories[2:4]:
            with pytest.raises(UpdateRefusedError, match="norm_outlier"):
                submit_and_exit(directory, 10**6)
        submit_and_exit(directories[4], 0.5)
        assert count_accepted_updates(federation.cluster) == 3
        void_round(federation.cluster)
        restart_nodes(federation.cluster.replicas)

        resend_update(federation, directories[0])


def test_order_of_resends_after_a_model_extension_changes_no_verdict(tmp_path):
    config = CONFIG.format(duration_seconds=3600, max_staleness=2, recent_versions=3, fusion="")
    config += '[[blocks]]\nname = "head"\ntensors = ["head"]\n'
    (input_directory := tmp_path / "extension").mkdir()
    tensors = build_model() | {"head": np.ones(8, np.float32)}
    paths = write_init_inputs(input_directory, config, tensors)
    with start_federation(tmp_path) as federation:
        deltas = [90, 90, 90, 0.5, 0.5]
        directories = [federation.enroll_site(["xray"]) for _ in deltas]
        for directory, delta in zip(directories, deltas, strict=True):
            submit_and_exit(directory, delta)
        assert count_accepted_updates(federation.cluster) == len(deltas)
        federation.cluster.operator.extend_model(*paths, TIMEOUT)

        for directory in reversed(directories):
            resend_update(federation, directory)


def test_outlier_of_the_first_round_holds_its_block_after_a_void_and_a_failover(tmp_path):
    with start_federation(tmp_path) as federation:
        directory = federation.enroll_site(["xray"])
        submit_and_exit(directory, 1000)
        void_round(federation.cluster)
        restart_nodes(federation.cluster.replicas)
        for client in federation.add_clients(3):
            submit_delta(client, 1)

        resend_update(federation, directory)

        assert_next_step(federation, 0)


@pytest.mark.parametrize(
    ("resent_delta", "expected"),
    [(90, UpdateState.ACCEPTED), (-90, UpdateState.REFUSED)],
    ids=["same_bytes", "other_bytes"],
)
def test_only_the_accepted_bytes_keep_their_verdict(tmp_path, resent_delta, expected):
    with start_federation(tmp_path) as federation:
        raw_directory, *directories = commit_first_round(federation, 4)
        site = federation.enter_context(RawSite(raw_directory))
        version = federation.add_clients(1)[0].fetch_version(timeout=TIMEOUT)
        base = VersionId(number=version.number, digest=version.digest)
        declaration = site.build_declaration(base, {"fusion": 100})

        def upload_delta(delta):
            plan = site.submit_declaration(declaration).plan
            frames = site.build_frames(declaration, delta * UNIT)
            site.send_frames(plan, frames)
            return site.report_completion(plan, frames).state

        assert upload_delta(90) is UpdateState.ACCEPTED
        for directory in directories:
            submit_and_exit(directory, 0.5)
        void_round(federation.cluster)
        federation.cluster.operator.change_settings({"rounds.max_norm_ratio": 10})

        assert upload_delta(resent_delta) is expected
