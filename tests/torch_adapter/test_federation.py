import multiprocessing
import os
import signal
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import torch
from torch import nn
from torch.testing import assert_close

from blockfed import Client
from blockfed.errors import BlockfedError
from blockfed.torch import ModelMismatchError, join_federation
from blockfed.torch.tensors.arrays import convert_to_tensor
from blockfed.transport.connections.session import TlsSession
from tests.torch_adapter.models import (
    MODALITIES,
    SHARED_BLOCKS,
    XRAY_BLOCKS,
    MultimodalModel,
    copy_state,
    get_shared_state,
    make_inputs,
    train_model,
)

COUNTS = {"report": 16, "xray": 16}
TIMEOUT = 60


def fetch_state(site_directory):
    with Client(site_directory) as client:
        tensors = client.fetch_version(timeout=TIMEOUT).tensors
        return {name: convert_to_tensor(array).clone() for name, array in tensors.items()}


def lose_accepted_updates(cluster):
    """Restart the only worker, which has no backup, so that only the outboxes hold the updates."""
    cluster.workers[0].kill()
    cluster.workers[0].start()


def close_rounds_until_done(cluster, future):
    while wait([future], timeout=2).not_done:
        cluster.close_round(timeout=TIMEOUT)
    return future.result()


def select_floats(state, prefix=""):
    return {
        name: tensor
        for name, tensor in state.items()
        if name.startswith(prefix) and tensor.is_floating_point()
    }


def test_site_without_a_modality_does_not_dilute_its_encoder(cluster, enroll_site):
    full_model, report_model = MultimodalModel(), MultimodalModel()
    full_loop = join_federation(full_model, enroll_site(), timeout=TIMEOUT)
    report_loop = join_federation(report_model, enroll_site(["report"]), timeout=TIMEOUT)
    full_round, report_round = next(full_loop), next(report_loop)
    train_model(full_model)
    train_model(report_model, {**make_inputs(), "xray": torch.zeros(16, 4)})
    full_state, report_state = copy_state(full_model), copy_state(report_model)

    full_round.submit({"report": 10, "xray": 5}, metrics={"loss": torch.tensor(0.5)})
    report_round.submit({"report": 30})
    version_number = cluster.close_round(timeout=TIMEOUT)

    assert next(full_loop).base_version == next(report_loop).base_version == version_number
    assert report_round.declared_counts == dict.fromkeys(SHARED_BLOCKS - XRAY_BLOCKS, 30)
    assert_close(get_shared_state(report_model), get_shared_state(full_model), rtol=0, atol=0)
    new_state = copy_state(report_model)
    for name, tensor in select_floats(new_state, "encoders.xray").items():
        assert_close(tensor, full_state[name])
    for name, tensor in select_floats(new_state, "encoders.report").items():
        assert_close(tensor, 0.25 * full_state[name] + 0.75 * report_state[name])
    assert_close(new_state["heads.local.weight"], report_state["heads.local.weight"])


def test_partial_bfloat16_model_uploads_only_its_own_change(cluster, enroll_site):
    model = MultimodalModel(["report"]).to(torch.bfloat16)
    initial_state = fetch_state(enroll_site())
    loop = join_federation(nn.DataParallel(model), enroll_site(["report"]), timeout=TIMEOUT)
    training_round = next(loop)
    loaded_weight = model.fusion[0].weight.float()

    train_model(model, make_inputs(["report"], torch.bfloat16))
    training_round.submit({"report": 16})
    cluster.close_round(timeout=TIMEOUT)

    actual_delta = fetch_state(enroll_site())["fusion.0.weight"] - initial_state["fusion.0.weight"]
    assert_close(actual_delta, model.fusion[0].weight.float() - loaded_weight, rtol=0, atol=1e-6)


def test_mismatch_is_raised_before_the_first_round(enroll_site):
    model = MultimodalModel(["report"])
    expected_state = copy_state(model)

    with pytest.raises(ModelMismatchError, match=r"missing: 'encoders\.xray"):
        next(join_federation(model, enroll_site(), timeout=TIMEOUT))

    assert_close(model.state_dict(), expected_state, rtol=0, atol=0)


def test_round_count_ends_the_loop_with_the_final_version_loaded(cluster, enroll_site):
    model, closings = MultimodalModel(), []

    with ThreadPoolExecutor(1) as executor:
        for training_round in join_federation(model, enroll_site(), round_count=2, timeout=TIMEOUT):
            train_model(model)
            training_round.submit(COUNTS)
            closings.append(executor.submit(cluster.close_round, timeout=TIMEOUT))

    assert len(closings) == 2
    assert_close(get_shared_state(model), fetch_state(enroll_site()), rtol=0, atol=0)
    with pytest.raises(BlockfedError, match="has ended"):
        training_round.submit(COUNTS)


def test_round_without_a_submission_keeps_only_private_training(cluster, enroll_site):
    model, restarted_model, site_directory = MultimodalModel(), MultimodalModel(), enroll_site()
    loop = join_federation(model, site_directory, timeout=TIMEOUT)
    base_version = next(loop).base_version
    loaded_state = get_shared_state(model)
    train_model(model)
    private_state = copy_state(model.heads["local"])

    cluster.close_round(timeout=TIMEOUT)
    next_version = next(loop).base_version
    loop.close()
    next(join_federation(restarted_model, site_directory, timeout=TIMEOUT))

    assert next_version == base_version + 1
    assert_close(get_shared_state(model), loaded_state, rtol=0, atol=0)
    assert_close(restarted_model.heads["local"].state_dict(), private_state, rtol=0, atol=0)


def test_evaluation_is_filed_under_the_loaded_version(cluster, enroll_site):
    site_directory = enroll_site()
    loop = join_federation(MultimodalModel(), site_directory, timeout=TIMEOUT)
    training_round = next(loop)

    training_round.report_evaluation({"accuracy": torch.tensor(0.5), "auc": torch.nan}, 8)
    training_round.report_evaluation({"dice": 0.25, "f1": torch.nan}, {"dice": 3, "f1": 0})
    ledger = cluster.operator.get_record(cluster.close_round(timeout=TIMEOUT)).ledger

    report, second_report = ledger.evaluations.reports
    assert (second_report.metrics, second_report.example_count) == ({"dice": 0.25}, 3)
    assert (report.site, report.version_number) == (
        site_directory.name,
        training_round.base_version,
    )
    assert (report.metrics, report.example_count) == ({"accuracy": 0.5}, 8)


def make_stale(model, cluster):
    for _ in range(3):
        cluster.close_round(timeout=TIMEOUT)


def make_outlier(model, cluster):
    for _ in range(3):  # the guard needs a median
        other_model = MultimodalModel()
        site_directory = cluster.enroll_site(uuid.uuid4().hex, MODALITIES)
        for training_round in join_federation(other_model, site_directory, timeout=TIMEOUT):
            train_model(other_model)
            training_round.submit(COUNTS)
            break
    cluster.close_round(timeout=TIMEOUT)
    model.fusion[0].bias.data += 1e4


def make_non_finite(model, cluster):
    model.fusion[0].bias.data.fill_(torch.inf)


@pytest.mark.parametrize(
    ("inject_fault", "expected_reason"),
    [
        (make_stale, "stale_base_version"),
        (make_outlier, "norm_outlier"),
        (make_non_finite, "non_finite_value"),
    ],
)
def test_loop_logs_a_refusal_and_continues(
    cluster, enroll_site, caplog, inject_fault, expected_reason
):
    model = MultimodalModel()
    loop = join_federation(model, enroll_site(), timeout=TIMEOUT)
    refused_round = next(loop)
    train_model(model)
    inject_fault(model, cluster)

    refused_submission = refused_round.submit(COUNTS, metrics={"auc": torch.nan})
    cluster.close_round(timeout=TIMEOUT)
    next_round = next(loop)
    train_model(model)
    submission = next_round.submit(COUNTS)
    cluster.close_round(timeout=TIMEOUT)

    assert refused_submission is None
    assert expected_reason in caplog.text
    assert set(submission.wait(timeout=TIMEOUT).counted_blocks) == SHARED_BLOCKS


def test_programming_error_is_raised_and_leaves_the_round_usable(cluster, enroll_site, caplog):
    model = MultimodalModel()
    loop = join_federation(model, enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)

    assert training_round.submit(COUNTS) is None  # nothing has trained
    train_model(model)
    with pytest.raises(ValueError, match="unknown keys 'x-ray'"):
        training_round.submit({"x-ray": 16})
    with pytest.raises(BlockfedError, match="has a count above"):
        training_round.submit({"report": 10**15})
    submission = training_round.submit(COUNTS)
    train_model(model)
    with pytest.raises(BlockfedError, match="already submitted"):
        training_round.submit(COUNTS)
    version_number = cluster.close_round(timeout=TIMEOUT)

    assert "no shared block" in caplog.text
    assert submission.wait(timeout=TIMEOUT).version_number == version_number


def test_loop_continues_through_an_outage(cluster, enroll_site):
    model, replica = MultimodalModel(), cluster.get_leader()
    loop = join_federation(model, enroll_site(), timeout=TIMEOUT)
    training_round = next(loop)
    train_model(model)

    replica.kill()
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(training_round.submit, COUNTS)
        with pytest.raises(TimeoutError):
            future.result(timeout=1)
        replica.start()
    version_number = cluster.close_round(timeout=TIMEOUT)

    assert future.result().wait(timeout=TIMEOUT).version_number == version_number
    assert next(loop).base_version == version_number


def test_update_is_resent_after_a_break(cluster, enroll_site):
    model, site_directory = MultimodalModel(), enroll_site()
    for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
        train_model(model)
        submission = training_round.submit(COUNTS)
        break

    lose_accepted_updates(cluster)
    with ThreadPoolExecutor(1) as executor:
        outcome = close_rounds_until_done(cluster, executor.submit(submission.wait, TIMEOUT))

    assert set(outcome.counted_blocks) == SHARED_BLOCKS


def test_process_exits_with_an_unfinished_loop(enroll_site):
    script = (
        "import sys; from blockfed.torch import join_federation;"
        "from tests.torch_adapter.models import MultimodalModel;"
        "loop = join_federation(MultimodalModel(), sys.argv[1]); next(loop)"
    )
    command = [sys.executable, "-c", script, enroll_site()]

    process = subprocess.run(command, capture_output=True, timeout=TIMEOUT)

    assert (process.returncode, process.stderr) == (0, b"")


def submit_and_leave(site_directory, state_path, is_crash):
    model = MultimodalModel()
    for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
        train_model(model)
        torch.save(model.state_dict(), state_path)
        training_round.submit(COUNTS)
        if is_crash:
            os.kill(os.getpid(), signal.SIGKILL)
        break


@pytest.mark.parametrize("is_crash", [False, True], ids=["break", "crash"])
def test_restart_resends_the_update_instead_of_retraining(cluster, enroll_site, tmp_path, is_crash):
    model, site_directory, state_path = MultimodalModel(), enroll_site(), tmp_path / "state.pt"
    process = multiprocessing.get_context("spawn").Process(
        target=submit_and_leave, args=(site_directory, state_path, is_crash)
    )
    process.start()
    process.join()
    assert process.exitcode == (-signal.SIGKILL if is_crash else 0)
    lose_accepted_updates(cluster)

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(next, join_federation(model, site_directory, timeout=TIMEOUT))
        close_rounds_until_done(cluster, future)

    assert_close(select_floats(model.state_dict()), select_floats(torch.load(state_path)))


def test_outgoing_bytes_hold_no_private_tensor_and_no_training_data(
    cluster, enroll_site, monkeypatch
):
    model, inputs, site_directory = MultimodalModel(), make_inputs(), enroll_site()
    plaintext = bytearray()
    send_payload = TlsSession.send_payload

    def record_and_send(session, connection, prefix, payload):
        plaintext.extend(prefix + payload)
        return send_payload(session, connection, prefix, payload)

    def count_captured_pairs(tensor):
        """Count the pairs of adjacent values that were sent, so that a partial leak is found."""
        pairs = tensor.flatten().unfold(0, 2, 1)
        return sum(pair.numpy().tobytes() in plaintext for pair in pairs)

    monkeypatch.setattr(TlsSession, "send_payload", record_and_send)
    loop = join_federation(model, site_directory, timeout=TIMEOUT)
    training_round = next(loop)
    before = copy_state(model)
    train_model(model, inputs)
    after = copy_state(model)
    training_round.submit({**COUNTS, "head.local": 16}, metrics={"loss": 0.125})
    cluster.close_round(timeout=TIMEOUT)
    next(loop)

    shared_name, private_name = "heads.shared.weight", "heads.local.weight"
    assert count_captured_pairs(after[shared_name] - before[shared_name]) == 7
    assert b"/v1/update" in plaintext
    assert b'"loss":0.125' in plaintext.replace(b"\\", b"")  # escaped for the home worker
    private_delta = after[private_name] - before[private_name]
    secrets = [before[private_name], after[private_name], private_delta, *inputs.values()]
    assert [count_captured_pairs(tensor) for tensor in secrets] == [0] * 5
    assert after["heads.local.bias"].numpy().tobytes() not in plaintext
    assert b"local" not in plaintext.replace(b"localhost", b"")
