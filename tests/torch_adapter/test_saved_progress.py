"""Every exit in which code runs leaves the uncounted training in the outbox or in a file."""

import contextlib
import copy
import os
import signal
import sys

import pytest
import torch
from safetensors import safe_open
from safetensors.torch import load_file, save_file

from blockfed import Client, PolicyError
from blockfed.torch import join_continuously, join_federation, register_load_hook
from blockfed.torch.loops.progress import RECORD_KEY, ProgressStore
from blockfed.torch.termination import EXIT_STATUS
from tests.support import wait_until
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepFederation,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)
from tests.torch_adapter.test_continuous import join_site
from tests.torch_adapter.test_resume import run_job, run_round
from tests.torch_adapter.test_termination import (
    start_process,  # noqa: F401
    terminate_and_wait,
    wait_for_exit_code,
)


def commit_saved_progress(federation, site_directory, count):
    """Return the values of `common`, and the site's delta of `rare`, after its next job."""
    run_job(site_directory)
    federation.submit_rare_update()
    federation.commit_updates(2)
    rare_values = [2 * value for value in federation.fetch_values("rare", count)]
    return federation.fetch_values("common", count), rare_values


def save_held_progress(federation):
    """Steps 0 and 1 are held in `rare`, and step 2 is in no update."""
    run_job(site_directory := federation.enroll_site(), range(3))
    federation.commit_updates()
    return site_directory


def test_exception_keeps_the_snapshot_and_its_held_blocks(federation):
    model, site_directory = StepModel(), federation.enroll_site()
    with contextlib.suppress(KeyboardInterrupt), join_site(model, site_directory) as site:
        train_steps(site, model, range(2))
        raise KeyboardInterrupt
    with Client(site_directory):
        federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 3) == ([1, 1, 0], [1, 1, 0])


@pytest.mark.parametrize("fails_in_evaluation", [False, True])
def test_exception_keeps_the_last_merge(federation, fails_in_evaluation):
    def evaluate_version(_):
        if fails_in_evaluation and model.common.any():
            raise MemoryError

    model, site_directory = StepModel(), federation.enroll_site()
    with (
        contextlib.suppress(MemoryError),
        join_site(model, site_directory, on_version=evaluate_version) as site,
    ):
        train_steps(site, model, range(3))
        wait_for_merge(site, federation.commit_updates())
        model.rare.data[3] = 1000  # in the middle of a step
        raise MemoryError

    assert commit_saved_progress(federation, site_directory, 4) == ([1, 1, 0.5, 0], [1, 1, 1, 0])


def test_nan_after_the_snapshot_keeps_its_held_blocks(federation):
    model, site_directory = StepModel(), federation.enroll_site()
    with join_site(model, site_directory) as site:
        train_steps(site, model, range(3))
        model.common.data[3] = torch.nan
    federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 3) == ([1, 1, 0], [1, 1, 0])


def test_job_without_a_thread_for_its_update_saves_the_training(federation, monkeypatch):
    """Python 3.12.0 to 3.12.2 start no thread at the interpreter's exit."""

    def refuse_thread(_):
        raise RuntimeError("can't create new thread at interpreter shutdown")

    model, site_directory = StepModel(), federation.enroll_site()
    with contextlib.suppress(SystemExit), join_site(model, site_directory) as site:
        train_steps(site, model, [0])
        monkeypatch.setattr("blockfed.torch.loops.outbox_write.run_in_background", refuse_thread)
        sys.exit(0)
    monkeypatch.undo()

    assert commit_saved_progress(federation, site_directory, 2) == ([1, 0], [1, 0])


def test_exception_in_a_round_keeps_held_progress_out_of_the_unsubmitted_file(federation):
    model, site_directory = StepModel(), federation.enroll_site()
    with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
        training_round = next(loop)
        train_step(model, 0)
        training_round.submit(COUNTS)
        federation.commit_updates()
        next(loop)
        train_step(model, 1)

    tensors = load_file(site_directory / "unsubmitted.safetensors")
    assert (tensors["common"][:3].tolist(), tensors["rare"].any()) == ([1, 1, 0], False)
    assert commit_saved_progress(federation, site_directory, 2) == ([1, 0], [1, 0])


@pytest.mark.parametrize("is_continuous", [False, True])
def test_update_that_never_reaches_the_outbox_keeps_the_progress(federation, is_continuous):
    model, site_directory = StepModel(), save_held_progress(federation)
    policy = (policy_path := site_directory / "policy.toml").read_text()
    policy_path.write_text('allowed_metrics = ["loss"]\n')

    def submit_metric():
        if is_continuous:
            with join_site(model, site_directory) as site:
                train_steps(site, model, [3])
                site.record_metrics({"accuracy": 1})
        with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
            next(loop).submit(COUNTS, {"accuracy": 1})

    with pytest.raises(PolicyError):
        submit_metric()
    policy_path.write_text(policy)

    expected_values = [1, 1, 0.5, is_continuous], [1, 1, 1, is_continuous]
    assert commit_saved_progress(federation, site_directory, 4) == expected_values


def test_job_without_a_blocks_count_keeps_its_progress(federation):
    model, site_directory = StepModel(), save_held_progress(federation)
    with join_site(model, site_directory, {"common": 1}) as site:
        train_steps(site, model, [3])
    federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 4) == ([1, 1, 0.5, 1], [1, 1, 1, 0])


def test_evaluator_leaves_the_progress_to_a_trainer(federation):
    site_directory = save_held_progress(federation)
    with contextlib.closing(join_federation(StepModel(), site_directory, timeout=TIMEOUT)) as loop:
        next(loop)
        assert run_job(site_directory, [3]).rare[:5].tolist() == [1, 1, 1, 1, 0]
        federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 4) == ([1, 1, 0.5, 1], [1] * 4)


def test_round_loses_the_progress_that_another_job_has_claimed(federation):
    model, site_directory = StepModel(), save_held_progress(federation)
    with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
        next(loop)
        run_job(site_directory)
        train_step(model, 3)
        assert model.rare[:4].tolist() == [0, 0, 0, 1]


def test_job_does_not_replace_a_file_that_another_has_claimed(federation):
    store = ProgressStore(site_directory := save_held_progress(federation))
    with store.track_job():
        store.read_progress(is_claimed=True)
        content = store.path.read_bytes()
        run_job(site_directory, [3])
        assert store.path.read_bytes() == content
    federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 4)[1] == [1, 1, 1, 0]


def test_next_loop_ends_a_failed_hugging_face_run(federation, tmp_path):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    class FailingModel(StepModel):
        def forward(self, index):
            raise MemoryError

    callback = FederationCallback(site_directory := save_held_progress(federation), COUNTS)
    arguments = transformers.TrainingArguments(tmp_path, use_cpu=True, report_to=[])
    trainer = transformers.Trainer(
        FailingModel(), arguments, train_dataset=[{"index": 0}], callbacks=[callback]
    )
    with pytest.raises(MemoryError):
        trainer.train()

    assert run_job(site_directory).rare[:4].tolist() == [1, 1, 1, 0]


def test_refusal_that_another_client_received_drops_the_progress(tmp_path):
    with StepFederation(tmp_path) as federation:
        model, site_directory = StepModel(), federation.enroll_site()
        federation.operator.change_settings({"modalities.rare.min_contributors": 3}, TIMEOUT)
        for _ in range(3):  # their norms set the next round's limit
            federation.submit_rare_update()
        federation.commit_updates(3)
        (replica,) = federation.cluster.replicas
        try:
            with join_continuously(model, site_directory, COUNTS, timeout=5) as site:
                replica.pause()
                model.rare.data[0] = 1e6
                site.finish_step()
        finally:
            replica.resume()
        with Client(site_directory) as client:
            wait_until(lambda: not client.pending_submissions, TIMEOUT)
        assert federation.operator.get_status(TIMEOUT).update_counts["refused"] == 1

        assert not run_job(site_directory).rare[:-1].any()


def test_fault_that_held_its_block_is_dropped_and_not_sent_again(tmp_path):
    with StepFederation(tmp_path) as federation:
        model, site_directory = StepModel(), federation.enroll_site()
        with join_site(model, site_directory) as site:
            model.rare.data[0] = 1e6
            site.finish_step()
        federation.submit_rare_update()
        federation.commit_updates(2)

        run_job(site_directory, [1])

        update_counts = federation.operator.get_status(TIMEOUT).update_counts
        assert (update_counts["refused"], update_counts["accepted"]) == (0, 1)
        assert run_job(site_directory).rare[0] == federation.fetch_values("rare", 1)[0] == 0


def test_file_of_release_0_3_0_is_resumed(federation):
    path = (site_directory := save_held_progress(federation)) / "progress.safetensors"
    with safe_open(path, "pt") as file:
        record = file.metadata()[RECORD_KEY]
    assert "parameter_digest" not in record  # that release refuses it
    save_file(copy.deepcopy(load_file(path)), path, {RECORD_KEY: record})

    assert commit_saved_progress(federation, site_directory, 4) == ([1, 1, 0.5, 0], [1, 1, 1, 0])


def test_next_job_warns_of_held_progress_that_other_sites_made_obsolete(federation, caplog):
    model, site_directory = StepModel(), federation.enroll_site()
    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        train_step(model, 0)
        training_round.submit(COUNTS)
        federation.commit_updates()
    for _ in range(2):
        federation.submit_rare_update()
    federation.commit_updates(2)

    run_round(site_directory)

    assert "blocks 'rare' is dropped: it was held, and these blocks have changed" in caplog.text


def test_block_that_gets_a_count_after_the_snapshot_is_carried(federation):
    model = StepModel()
    with join_site(model, federation.enroll_site(), {"common": 1}) as site:
        train_steps(site, model, range(2))
        site.example_counts = COUNTS
        train_steps(site, model, [2])
        wait_for_merge(site, federation.commit_updates())

    assert model.rare[:4].tolist() == [0, 0, 0.5, 0]


def test_pending_evaluation_has_no_timeout(federation, monkeypatch):
    timeouts = []
    monkeypatch.setattr(Client, "report_evaluation", lambda *_, timeout: timeouts.append(timeout))

    run_job(federation.enroll_site(), on_version=lambda site: site.report_evaluation({"a": 1}, 1))

    assert timeouts == [None]


def test_replaced_parameters_and_earlier_rounds_are_saved_as_unsubmitted(federation):
    site_directory = federation.enroll_site()
    for step_count in (3, 1, 1, 1, 1, 1):
        model = StepModel()
        for _ in join_federation(model, site_directory, timeout=TIMEOUT):
            model.load_state_dict(copy.deepcopy(model.state_dict()), assign=True)
            for index in range(step_count):
                train_step(model, index)
            break

    paths = site_directory.glob("unsubmitted*.safetensors")
    assert sorted(load_file(path)["common"].sum() for path in paths) == [1, 1, 1, 3]


def kill_after_outbox_write(site_directory):
    ProgressStore.delete_progress = lambda *_: os.kill(os.getpid(), signal.SIGKILL)
    run_job(site_directory)


def kill_before_outbox_write(site_directory):
    Client.start_update = lambda *_, **__: os.kill(os.getpid(), signal.SIGKILL)
    run_job(site_directory)


@pytest.mark.parametrize("job", [kill_before_outbox_write, kill_after_outbox_write])
def test_sigkill_while_resumed_progress_is_sent(federation, start_process, job):  # noqa: F811
    site_directory = save_held_progress(federation)
    assert wait_for_exit_code(start_process(job, site_directory)) == -signal.SIGKILL
    if job is kill_after_outbox_write:
        with Client(site_directory):
            federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 4) == ([1, 1, 0.5, 0], [1, 1, 1, 0])


def terminate_load(site_directory, is_continuous):
    def send_signal(name, _):
        if name == "common":
            signal.raise_signal(signal.SIGTERM)

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_STATUS))
    model = StepModel()
    if is_continuous:
        with join_site(model, site_directory) as site:
            train_steps(site, model, range(2))
            register_load_hook(model, send_signal)
            wait_for_merge(site, -1)
    for training_round in join_federation(model, site_directory):
        for index in range(2):
            train_step(model, index)
        training_round.submit(COUNTS)
        register_load_hook(model, send_signal)


@pytest.mark.parametrize("is_continuous", [False, True])
def test_sigterm_in_a_load_keeps_held_progress(federation, start_process, is_continuous):  # noqa: F811
    site_directory = federation.enroll_site()
    process = start_process(terminate_load, site_directory, is_continuous)
    federation.commit_updates()
    assert wait_for_exit_code(process) == EXIT_STATUS
    if is_continuous:  # the merge is complete, and the exit has submitted the progress
        federation.commit_updates()

    assert commit_saved_progress(federation, site_directory, 3)[1] == [1, 1, 0]


def terminate_with_later_handler(site_directory):
    with join_continuously(model := StepModel(), site_directory, COUNTS) as site:
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(EXIT_STATUS))
        train_steps(site, model, range(2))
        terminate_and_wait()


def test_handler_from_inside_the_block_submits_the_progress(federation, start_process):  # noqa: F811
    process = start_process(terminate_with_later_handler, federation.enroll_site())
    assert wait_for_exit_code(process) == EXIT_STATUS

    assert federation.operator.get_record(federation.cluster.close_round(TIMEOUT)).ledger.updates


def terminate_round(site_directory, has_gradient):
    model = StepModel()
    optimizer = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5)
    optimizer.state[model.rare]["momentum_buffer"] = torch.rand_like(model.rare)
    for _ in join_federation(model, site_directory):
        (-model.common[0] - has_gradient * model.rare[0]).backward()
        optimizer.step()
        terminate_and_wait()


@pytest.mark.parametrize("is_frozen", [False, True], ids=["momentum", "frozen"])
def test_sigterm_saves_only_what_submit_would_declare(federation, start_process, is_frozen):  # noqa: F811
    federation.operator.change_settings({"frozen.rare": is_frozen}, TIMEOUT)
    process = start_process(terminate_round, site_directory := federation.enroll_site(), is_frozen)
    exit_code = wait_for_exit_code(process)
    federation.operator.change_settings({"frozen.rare": False}, TIMEOUT)

    model = run_job(site_directory)

    assert (exit_code, model.common[0], model.rare.any()) == (EXIT_STATUS, 1, False)


def test_sigterm_after_submit_keeps_the_submitted_epoch(federation):
    loop = join_federation(model := StepModel(), federation.enroll_site(), timeout=TIMEOUT)
    with contextlib.suppress(SystemExit), contextlib.closing(loop):
        training_round, states = next(loop), []
        for _ in range(2):
            train_step(model, 0)
            states.append(copy.deepcopy(model.state_dict()))
        model.load_state_dict(states[0])
        training_round.submit(COUNTS)
        terminate_and_wait()

    assert model.local[0] == 1


def test_private_tensor_may_shrink_in_a_round(federation):
    for training_round in join_federation(model := StepModel(), federation.enroll_site()):
        model.local.data = model.local.data[:8].clone()
        train_step(model, 0)
        assert training_round.submit(COUNTS)
        break
