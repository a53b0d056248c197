"""An update stays pending until the leader's outcome, and is built from its own base's profile."""

import asyncio
import copy
import errno
import fcntl
import os
import threading
import uuid
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed import (
    Client,
    ConfigurationError,
    PolicyError,
    UpdateRefusedError,
    VersionUnavailableError,
)
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.evaluation import REPORT_EVALUATION
from blockfed.protocol.sites import GET_PROFILE, SUBMIT_UPDATE
from blockfed.site.privacy.masked_update_ids import assign_update_id
from blockfed.site.privacy.policy import DEFAULT_POLICY
from blockfed.site.submission import outbox
from blockfed.storage.chunk_file import ChunkFile
from tests.control.harness import TIMEOUT_SECONDS as TIMEOUT
from tests.control.harness import create_cluster
from tests.control.test_model_changes import write_extension
from tests.support import intercept_calls, wait_until

COUNTS = {"trunk": 100}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("delivery"), replica_count=1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster):
    cluster.close_round()
    return cluster.enroll_site(uuid.uuid4().hex, ["xray"])


class Link:
    """Records the calls that leave this process, and fails those that `is_cut` selects."""

    def __init__(self, monkeypatch):
        self.requests, self.cut_count = [], 0
        self.is_cut = lambda endpoint, request: False
        self.convert_reply = lambda endpoint, reply: reply

        async def intercept_call(_network, endpoint, request, send):
            if self.is_cut(endpoint, request):
                self.cut_count += 1
                await asyncio.sleep(0.01)
                raise RequestError(ErrorCode.UNAVAILABLE, "the test has cut this call")
            self.requests.append(request)
            return self.convert_reply(endpoint, await send())

        intercept_calls(monkeypatch, intercept_call)

    def cut_endpoint(self, cut_endpoint):
        self.is_cut = lambda endpoint, _: endpoint is cut_endpoint

    def list_submit_requests(self):
        return [request for request in self.requests if hasattr(request, "wait_while")]


@pytest.fixture
def link(monkeypatch):
    return Link(monkeypatch)


def start_update(client, base=None, counts=COUNTS, **options):
    base = base or client.fetch_version(timeout=TIMEOUT)
    tensors = {name: values + 1 for name, values in base.tensors.items()}
    return client.start_update(base, tensors, counts, timeout=TIMEOUT, **options)


def commit_update(cluster, submission):
    submission.wait_until_accepted(TIMEOUT)
    number = cluster.close_round()
    outcome = submission.wait(TIMEOUT)
    assert outcome.version_number == number
    return outcome


def leave_unsent_update(site, link, **options):
    link.cut_endpoint(SUBMIT_UPDATE)
    client = Client(site)
    start_update(client, **options)
    client.close(persist=False)
    link.cut_endpoint(None)


@pytest.mark.parametrize("has_exited", [False, True])
def test_update_waits_for_the_outcome_of_a_lower_base(cluster, site, link, has_exited):
    with Client(site) as client, Client(site) as other_client:
        base = client.fetch_version(timeout=TIMEOUT)
        link.is_cut = lambda e, r: e is SUBMIT_UPDATE and r.declaration.base == base.id
        first_id = start_update(other_client if has_exited else client, base).update_id
        other_client.close(persist=False)
        cluster.close_round()
        second = start_update(client)
        with pytest.raises(TimeoutError):
            second.wait_until_accepted(1)
        assert not link.list_submit_requests()
        link.cut_endpoint(None)

        (first,) = (s for s in client.pending_submissions if s.update_id == first_id)
        commit_update(cluster, first)
        commit_update(cluster, second)


def test_resumed_update_is_retried_after_a_local_error(cluster, site, link, caplog):
    leave_unsent_update(site, link)
    (site / "policy.toml").write_text("allowed_blocks = [")
    with Client(site) as client:
        wait_until(lambda: "is retried" in caplog.text)
        (submission,) = client.pending_submissions
        with pytest.raises(ConfigurationError, match=r"policy\.toml"):
            submission.wait(TIMEOUT)
        (site / "new.toml").write_text(DEFAULT_POLICY)
        (site / "new.toml").replace(site / "policy.toml")
        wait_until(link.list_submit_requests)

        commit_update(cluster, submission)


def test_one_wrong_read_does_not_delete_an_update(cluster, site, link, monkeypatch):
    read_chunk, checksums = outbox.chunk_io.read_chunk, [0]
    leave_unsent_update(site, link)
    monkeypatch.setattr(
        outbox.chunk_io, "read_chunk", lambda *a: checksums.pop() if checksums else read_chunk(*a)
    )
    with Client(site) as client:
        (submission,) = client.pending_submissions
        commit_update(cluster, submission)
    assert not checksums


def inject_read_errors(monkeypatch, path, max_error_count=float("inf")):
    read_chunk, errors = outbox.chunk_io.read_chunk, []
    descriptor = os.open(path, os.O_RDONLY)  # so that no other file gets the inode number
    unreadable_file = ChunkFile(descriptor)

    def read_or_fail(file, *arguments):
        is_unreadable = os.path.sameopenfile(file.descriptor, unreadable_file.descriptor)
        if is_unreadable and len(errors) < max_error_count:
            errors.append(OSError(errno.EIO, "bad sector"))
            raise errors[-1]
        return read_chunk(file, *arguments)

    monkeypatch.setattr(outbox.chunk_io, "read_chunk", read_or_fail)
    return errors


def test_unreadable_chunks_do_not_block_the_next_update(cluster, site, link, monkeypatch, caplog):
    leave_unsent_update(site, link)
    cluster.close_round()
    (path,) = (site / "outbox").glob("*.chunks")
    inject_read_errors(monkeypatch, path)
    with Client(site) as client:
        wait_until(lambda: "bad sector" in caplog.text)
        assert not client.pending_submissions
        commit_update(cluster, start_update(client))
    assert f"{path.stem} is unreadable" in caplog.text


def test_client_closes_despite_unreadable_chunks(site, link, monkeypatch):
    leave_unsent_update(site, link)
    errors = inject_read_errors(monkeypatch, *(site / "outbox").glob("*.chunks"))
    Client(site).close()
    assert errors


def test_one_read_error_does_not_delete_an_update(cluster, site, link, monkeypatch):
    leave_unsent_update(site, link)
    errors = inject_read_errors(monkeypatch, *(site / "outbox").glob("*.chunks"), 1)
    with Client(site) as client:
        commit_update(cluster, client.pending_submissions[0])
    assert errors


def test_unreadable_record_is_skipped(cluster, site, link, monkeypatch, caplog):
    leave_unsent_update(site, link)
    cluster.close_round()
    (record_path,), read_bytes = (site / "outbox").glob("*.json"), Path.read_bytes

    def read_or_fail(path):
        if path == record_path:
            raise OSError(errno.EIO, "bad sector")
        return read_bytes(path)

    monkeypatch.setattr(Path, "read_bytes", read_or_fail)
    with Client(site) as client:
        commit_update(cluster, start_update(client))
    assert f"cannot read {record_path}: bad sector" in caplog.text
    assert record_path.exists()


def test_corrupt_record_is_not_sent(site, link, caplog):
    leave_unsent_update(site, link)
    (path,) = (site / "outbox").glob("*.json")
    path.write_text(path.read_text().replace('"trunk":100', '"trunk":900'))

    with Client(site) as client:
        assert not client.pending_submissions
    assert "is corrupt" in caplog.text


def test_retry_from_a_deleted_base_claims_no_refusal(cluster, site):
    with Client(site) as client:
        counted_base = copy.copy(client.fetch_version(timeout=TIMEOUT))
        number = commit_update(cluster, start_update(client, counted_base)).version_number
        unused_base = copy.copy(client.fetch_version(timeout=TIMEOUT))
        for _ in range(4):
            cluster.close_round()
        client.fetch_version(timeout=TIMEOUT)

        with pytest.raises(VersionUnavailableError, match=f"counted in version {number}$"):
            start_update(client, counted_base)
        with pytest.raises(UpdateRefusedError, match="stale_base_version"):
            start_update(client, unused_base)


def test_update_counts_after_the_loss_of_the_highest_version(cluster, site):
    with Client(site) as client:
        base = copy.copy(client.fetch_version(timeout=TIMEOUT))
        (site / "highest-version.json").unlink()
        commit_update(cluster, start_update(client, base))
    assert (site / "highest-version.json").exists()


def test_update_has_the_settings_of_another_clients_fetch(cluster, site, link):
    counts = {"trunk": 5000, "encoder.xray": 10}
    cluster.operator.change_settings({"frozen.encoder.xray": True})
    cluster.close_round()
    with Client(site) as fetcher, Client(site) as submitter:
        commit_update(cluster, start_update(submitter, counts=counts))
        frozen = link.list_submit_requests()[-1].declaration
        cluster.operator.change_settings({"frozen.encoder.xray": False})
        cluster.close_round()
        base = copy.copy(fetcher.fetch_version(timeout=TIMEOUT))
        commit_update(cluster, start_update(submitter, base, counts))

    assert frozen.example_counts == {"trunk": 5000}
    assert link.list_submit_requests()[-1].declaration.example_counts == counts


def test_frozen_blocks_count_reaches_the_example_threshold(cluster, site, link):
    cluster.operator.change_settings({"frozen.encoder.xray": True})
    cluster.close_round()
    try:
        with Client(site) as client:
            commit_update(cluster, start_update(client, counts={"trunk": 5000, "encoder.xray": 10}))
    finally:
        cluster.operator.change_settings({"frozen.encoder.xray": False})

    assert link.list_submit_requests()[-1].declaration.trained_counts["xray"] == 10


def test_site_refuses_servers_below_the_minimum_feature_level(site, link):
    link.convert_reply = lambda e, r: r.replace(feature_level=2) if e is GET_PROFILE else r

    with pytest.raises(ConfigurationError, match="feature level 2"), Client(site) as client:
        start_update(client)

    assert not link.list_submit_requests()


def test_policy_withholds_the_upload_rate(cluster, site, link):
    (site / "policy.toml").write_text("allowed_telemetry = []")
    with Client(site) as client:
        commit_update(cluster, start_update(client))

    assert {r.upload_bytes_per_second for r in link.list_submit_requests()} == {None}


@pytest.mark.parametrize("endpoint", [SUBMIT_UPDATE, REPORT_EVALUATION], ids=lambda e: e.path)
def test_policy_change_during_an_outage_applies(site, link, endpoint):
    def forbid_metrics_in_outage(called_endpoint, _):
        if is_cut := called_endpoint is endpoint and not link.cut_count:
            (site / "policy.toml").write_text("allowed_metrics = []")
        return is_cut

    def send_metric(client):
        if endpoint is SUBMIT_UPDATE:
            start_update(client, metrics={"hiv_share": 1}).wait_until_accepted(TIMEOUT)
        else:
            version = client.fetch_version(timeout=TIMEOUT)
            client.report_evaluation(version, {"hiv_share": 1}, 100, timeout=TIMEOUT)

    link.is_cut = forbid_metrics_in_outage
    with Client(site) as client, pytest.raises(PolicyError, match="hiv_share"):
        send_metric(client)

    assert "hiv_share" not in str(link.requests)


def test_timeout_expires_while_another_process_holds_the_log(site):
    with (site / "egress.jsonl").open("ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        (timer := threading.Timer(TIMEOUT / 2, fcntl.flock, (file, fcntl.LOCK_UN))).start()
        with Client(site) as client, pytest.raises(TimeoutError):
            client.report_evaluation(client.fetch_version(), {"auc": 1}, 100, timeout=0.2)
        is_still_locked = timer.is_alive()
        timer.cancel()

    assert is_still_locked


@pytest.mark.parametrize(
    ("name", "value"), [("trunk", [[1.0, 2.0], [3.0]]), ("empty", np.ones((3, 2), np.float32))]
)
def test_malformed_tensor_is_named(extended_cluster, name, value):
    with Client(extended_cluster.enroll_site(uuid.uuid4().hex)) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        with pytest.raises(UpdateRefusedError, match=f"tensor '{name}'"):
            client.start_update(base, base.tensors | {name: value}, {"trunk": 1, "head": 1})


def test_float8_tensor_is_a_floating_point_one(extended_cluster):
    tensors = {"head": np.full(8, 1.5, ml_dtypes.float8_e4m3fn), "empty": np.ones((0, 2))}
    for _ in range(3):
        with Client(extended_cluster.enroll_site(uuid.uuid4().hex)) as client:
            client.submit_update(client.fetch_version(timeout=TIMEOUT), tensors, {"head": 1})
    extended_cluster.close_round(TIMEOUT)

    with Client(extended_cluster.enroll_site(uuid.uuid4().hex)) as client:
        assert client.fetch_version(timeout=TIMEOUT).tensors["head"].tolist() == [1.5] * 8


def test_damaged_masked_update_ids_are_replaced(tmp_path):
    (tmp_path / "masked-updates.json").write_text("{")

    assert [assign_update_id(tmp_path, "content", x) for x in ("first", "new")] == ["first"] * 2


@pytest.fixture(scope="module")
def extended_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("extended")
    blocks = '[[blocks]]\nname = "head"\ntensors = ["head", "empty"]\n'
    config_path, model_path = write_extension(directory / "new", blocks)
    save_file({"head": np.ones(8, np.float32), "empty": np.ones((0, 2), np.float32)}, model_path)
    with create_cluster(directory, replica_count=1) as cluster:
        cluster.operator.extend_model(config_path, model_path, TIMEOUT)
        yield cluster


def test_outdated_profile_causes_no_refusal(extended_cluster, link):
    def remove_extensions_once(endpoint, reply):
        if endpoint is GET_PROFILE and not outdated_replies:
            outdated_replies.append(reply := reply.replace(extensions=()))
        return reply

    site, outdated_replies = extended_cluster.enroll_site(uuid.uuid4().hex), []
    leave_unsent_update(site, link, counts={"head": 100})
    link.convert_reply = remove_extensions_once

    with Client(site) as client:
        commit_update(extended_cluster, client.pending_submissions[0])

    assert outdated_replies
