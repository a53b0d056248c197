"""A running cluster receives what the site's policy allows, and what its log records."""

import contextlib
import errno
import fcntl
import json

import pytest

from blockfed import BlockfedError, Client, ConfigurationError, PolicyError, UpdateRefusedError
from blockfed.model.checksum import compute_chunk_checksum
from blockfed.protocol.persistence import PERSIST_UPDATE
from blockfed.protocol.sites import GET_PROFILE, SUBMIT_UPDATE
from blockfed.site.privacy.policy import DEFAULT_POLICY, PolicyFile
from blockfed.site.submission.egress import compute_payload_digest
from blockfed.torch import join_continuously, join_federation
from tests.privacy.egress.conftest import Capture
from tests.privacy.egress.support import (
    TIMEOUT,
    build_model,
    intercept_replies,
    read_records,
    submit_update,
    train_model,
)
from tests.support import run_blockfed


def run_round_loop(cluster, site, example_count):
    model = build_model()
    with contextlib.closing(join_federation(model, site, round_count=1, timeout=TIMEOUT)) as rounds:
        for training_round in rounds:
            training_round.report_evaluation({"auc": 0.75}, example_count)
            training_round.submit({"notes": example_count}, train_model(model))
            cluster.close_round()


def run_continuous_loop(cluster, site, example_count):
    def report_evaluation(member):
        member.report_evaluation({"auc": 0.75}, example_count)

    model, counts = build_model(), {"notes": example_count}
    with join_continuously(
        model, site, counts, on_version=report_evaluation, timeout=TIMEOUT
    ) as member:
        member.finish_step(train_model(model), example_count=example_count)


def run_client(cluster, site, example_count):
    with Client(site) as client:  # its exit persists the update
        client.report_evaluation(client.fetch_version(), {"auc": 0.75}, example_count)
        counts = {"encoder": example_count, "head": example_count}
        submit_update(
            client, counts, metrics={"loss": 0.5}, trained_counts={"notes": example_count}
        )


@pytest.mark.parametrize("run_site", [run_client, run_round_loop, run_continuous_loop])
def test_captured_requests_equal_the_log_and_have_rounded_counts(cluster, site, capture, run_site):
    (site / "policy.toml").write_text("round_counts_to = 10")

    run_site(cluster, site, 137)

    evaluation, update = sorted(read_records(site), key=lambda record: record.kind)
    declaration = update.declaration
    assert capture.unlogged_requests == []
    assert capture.evaluations == [evaluation.evaluation]
    assert capture.declarations == {declaration.update_id: declaration}
    (payloads,) = capture.payloads.values()
    checksums = {index: compute_chunk_checksum(index, data) for index, data in payloads.items()}
    assert update.payload_bytes == sum(map(len, payloads.values())) > 0
    assert update.payload_digest == compute_payload_digest(checksums)
    assert update.policy_digest == evaluation.policy_digest == PolicyFile(site).digest
    assert declaration.example_counts == {"encoder": 130, "head": 130}
    assert set(declaration.trained_counts.values()) == {130}
    assert evaluation.evaluation.example_counts == {"auc": 130}


@pytest.mark.parametrize("run_site", [run_client, run_round_loop, run_continuous_loop])
@pytest.mark.parametrize(
    ("policy", "message"),
    [
        ('allowed_blocks = ["head"]', "'encoder'.*allowed_blocks"),
        ('allowed_metrics = ["auc"]', "'loss'.*allowed_metrics"),
    ],
)
def test_forbidden_update_is_neither_sent_nor_kept(
    cluster, site, capture, run_site, policy, message
):
    (site / "policy.toml").write_text(policy)

    with pytest.raises(PolicyError, match=message):
        run_site(cluster, site, 50)

    assert not capture.declarations
    assert not capture.payloads
    assert not list((site / "outbox").iterdir())
    assert "update" not in [record.kind for record in read_records(site)]


def test_capture_omits_the_clients_of_other_tests(cluster, site, capture):
    """A loop that an earlier test left still resends its update from this process."""
    run_client(cluster, cluster.enroll_site(f"{site.name}-other", []), 50)

    assert capture == Capture()


@pytest.mark.parametrize("run_site", [run_round_loop, run_continuous_loop])
def test_loop_skips_a_round_with_too_few_examples(cluster, site, capture, run_site, caplog):
    (site / "policy.toml").write_text("min_example_count = 20")

    run_site(cluster, site, 19)

    assert capture == Capture()
    assert "was dropped" in caplog.text
    assert "min_example_count" in caplog.text


@pytest.mark.parametrize(
    "policy", ["min_example_count = 20", "round_counts_to = 20", "allowed_metrics = []"]
)
def test_policy_covers_updates_evaluations_and_fault_reports(site, capture, policy):
    (site / "policy.toml").write_text(policy)
    with Client(site) as client:
        base, metrics = client.fetch_version(), {"auc": 0.5}
        with pytest.raises(PolicyError, match=policy.split()[0]):
            submit_update(client, {"head": 19}, metrics=metrics)
        with pytest.raises(PolicyError, match=policy.split()[0]):
            submit_update(client, {"head": 40}, metrics=metrics, trained_counts={"head": 19})
        with pytest.raises(PolicyError, match=policy.split()[0]):
            client.report_evaluation(base, metrics, 19)
        with pytest.raises(UpdateRefusedError, match="is missing"):
            client.submit_update(base, {}, {"head": 19}, metrics=metrics)

    assert capture == Capture()
    assert read_records(site) == []


def test_fault_report_is_logged_as_sent(site, capture, monkeypatch):
    monkeypatch.setattr("blockfed.site.site.FAULT_REPORT_TIMEOUT_SECONDS", TIMEOUT)
    with Client(site) as client:
        base = client.fetch_version()
        with pytest.raises(UpdateRefusedError, match="patient-17"):
            client.submit_update(base, base.tensors | {"patient-17": 1.0}, {"head": 9})

    (record,) = read_records(site)
    assert capture.faults == {record.declaration.update_id: record.fault}
    assert "patient-17" not in record.fault.detail
    assert not capture.payloads
    assert not capture.unlogged_requests


def test_changed_policy_stops_persistence_and_the_resend(cluster, site, capture, monkeypatch):
    persist_replies = []
    intercept_replies(monkeypatch, PERSIST_UPDATE, lambda r: persist_replies.append(r) or r)
    with Client(site) as client:
        submit_update(client, {"head": 9})
        (site / "policy.toml").write_text("allowed_blocks = []")
    assert persist_replies == []
    capture.declarations.clear()

    def resume_updates(policy):
        (site / "policy.toml").write_text(policy)
        with Client(site) as client, contextlib.suppress(PolicyError, ConfigurationError):
            for submission in client.pending_submissions:
                submission.wait_until_accepted(TIMEOUT)
        return len(list((site / "outbox").glob("*.json")))

    assert resume_updates("allowed_blocks = [") == 1  # a syntax error loses no update
    assert capture.declarations == {}
    assert resume_updates(DEFAULT_POLICY) == 1
    first, second = read_records(site)
    assert (first.is_resumed, second.is_resumed) == (False, True)
    assert first.payload_digest == second.payload_digest
    assert persist_replies
    assert capture.declarations.pop(first.declaration.update_id)
    assert resume_updates("allowed_blocks = []") == 0
    assert capture.declarations == {}


def test_policy_is_read_again_before_each_upload(site, capture, monkeypatch):
    def forbid_blocks(reply):
        (site / "policy.toml").write_text("allowed_blocks = []")
        return reply

    intercept_replies(monkeypatch, SUBMIT_UPDATE, forbid_blocks)
    with Client(site) as client, pytest.raises(PolicyError, match="no longer allows"):
        submit_update(client, {"head": 9})

    assert capture.declarations
    assert not capture.payloads


@pytest.mark.parametrize("change", ["shared_block", "moved_tensor", "appended_block", "kind"])
def test_server_that_changes_the_schema_receives_no_update(
    cluster, site, capture, monkeypatch, change
):
    def change_schema(reply):
        schema = json.loads(reply.encoded_schema)
        if change == "shared_block":
            schema["blocks"][2]["private"] = False
        elif change == "moved_tensor":
            schema["tensors"]["2.weight"]["block"] = "head"
        elif change == "appended_block":
            schema["blocks"].append(schema["blocks"][1] | {"name": "new"})
            schema["tensors"]["2.weight"]["block"] = "new"
        else:
            schema["tensors"]["0.weight"]["kind"] = "buffer"
        return reply.replace(encoded_schema=json.dumps(schema))

    with Client(site) as client:
        client.get_schema(TIMEOUT)
    intercept_replies(monkeypatch, GET_PROFILE, change_schema)

    for run_site in (run_client, run_round_loop, run_continuous_loop):
        with pytest.raises(PolicyError, match=r"'(local|encoder)'.*profile\.json"):
            run_site(cluster, site, 50)
    assert capture == Capture()


def test_nothing_is_sent_without_file_locks(site, capture, monkeypatch):
    def refuse_lock(*_):
        raise OSError(errno.ENOLCK, "No locks available")

    with Client(site) as client:
        base = client.fetch_version()
        with monkeypatch.context() as patch:
            patch.setattr(fcntl, "flock", refuse_lock)
            with pytest.raises(BlockfedError, match="No locks"):
                client.report_evaluation(base, {"auc": 0.5}, 9)

    assert capture == Capture()


def test_nothing_is_sent_if_the_log_cannot_be_written(site, capture):
    (site / "egress.jsonl").mkdir()

    with Client(site) as client, pytest.raises(BlockfedError, match=r"egress\.jsonl"):
        submit_update(client, {"head": 9})

    assert capture == Capture()
    assert not list((site / "outbox").iterdir())


def test_existing_directory_gets_the_default_policy_and_commands_apply_it(site):
    path = site / "base.safetensors"
    (site / "policy.toml").unlink()
    assert run_blockfed("fetch", site, "-o", path).returncode == 0
    assert (site / "policy.toml").read_text() == DEFAULT_POLICY
    (site / "policy.toml").write_text(DEFAULT_POLICY.replace("# min_example", "min_example"))

    result = run_blockfed("report", site, path, "--metric=auc=0.5", "--count=auc=19")

    assert result.returncode == 2
    assert "min_example_count" in result.stderr
    assert read_records(site) == []


@pytest.mark.parametrize(
    "policy",
    [
        "min_example_count = 10",
        "differential_privacy = { epsilon = 8, delta = 1e-5, example_counts = { head = 9 } }",
    ],
)
def test_deleted_policy_with_limits_is_an_error(site, capture, policy):
    (site / "policy.toml").write_text(policy)
    with Client(site) as client:
        (site / "policy.toml").unlink()
        with pytest.raises(ConfigurationError, match="the file is missing"):
            submit_update(client, {"head": 9})
    with Client(site) as client, pytest.raises(ConfigurationError, match="the file is missing"):
        client.report_evaluation(client.fetch_version(timeout=TIMEOUT), {"auc": 0.5}, 9)
    assert capture == Capture()

    (site / "policy.required").unlink()
    with Client(site) as client:
        assert submit_update(client, {"head": 9}).update_id in capture.payloads
