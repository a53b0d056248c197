"""An interrupted continuous job keeps the values of its last `finish_step`, or drops its steps."""

import contextlib
import copy
import signal
import sys
import time

import pytest
import torch
from safetensors.torch import load_file

from blockfed import BlockfedError
from blockfed.torch import join_continuously
from blockfed.torch import termination as termination_module
from blockfed.torch.tensors.tensor_file import TensorFile
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step, train_steps

FINISHED_VALUES = [1, 1, 0]


@pytest.fixture(autouse=True)
def signal_handlers(monkeypatch):
    monkeypatch.setattr(termination_module, "MAX_STEP_WAIT_SECONDS", 0.01)
    monkeypatch.setattr("blockfed.torch.loops.private_saver.MIN_INTERVAL_SECONDS", 10 * TIMEOUT)
    handlers = {number: signal.getsignal(number) for number in (signal.SIGTERM, signal.SIGINT)}
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    yield
    for number, handler in handlers.items():
        signal.signal(number, handler)


@pytest.fixture
def long_step_wait(monkeypatch):
    for name in ("MIN_STEP_WAIT_SECONDS", "MAX_STEP_WAIT_SECONDS"):
        monkeypatch.setattr(termination_module, name, TIMEOUT)


def interrupt_job(cause):
    if cause == "exit":
        sys.exit(1)
    signal.raise_signal(getattr(signal, cause))
    time.sleep(TIMEOUT)
    pytest.fail("the signal did not interrupt the job")


@contextlib.contextmanager
def join_interrupted_job(model, directory, **options):
    with (
        pytest.raises((SystemExit, KeyboardInterrupt)),
        join_continuously(model, directory, COUNTS, timeout=TIMEOUT, **options) as site,
    ):
        yield site


def commit_values(federation, directory):
    """Return the first elements of the shared and the private tensor."""
    federation.cluster.close_round(TIMEOUT)
    private_values = load_file(directory / "private.safetensors")["local"][:3].tolist()
    return federation.fetch_values("common", 3), private_values


def swap_average(model):
    model.load_state_dict({name: value / 2 for name, value in model.state_dict().items()})


def merge_adapter(model):
    model.rare.data += model.common.data


def merge_and_reset_adapter(model):
    merge_adapter(model)
    model.common.data.zero_()


def merge_before_finish_step(model):
    train_step(model, 2)
    merge_adapter(model)


@pytest.mark.parametrize("protection", ["copy", "finally", None])
@pytest.mark.parametrize(
    ("edit_model", "cause"),
    [
        (swap_average, "SIGTERM"),
        (swap_average, "SIGINT"),
        (swap_average, "exit"),
        (merge_adapter, "SIGTERM"),
        (merge_and_reset_adapter, "SIGTERM"),
        (merge_before_finish_step, "SIGTERM"),
        (merge_before_finish_step, "SIGINT"),
    ],
)
def test_edit_after_the_last_step_is_never_kept(federation, caplog, edit_model, cause, protection):
    model, directory = StepModel(), federation.enroll_site()
    model.rare.requires_grad_(False)
    with join_interrupted_job(model, directory) as site, contextlib.ExitStack() as stack:
        train_steps(site, model, [0, 1])
        if protection == "copy":
            site.copy_progress()
        elif protection == "finally":
            stack.callback(model.load_state_dict, copy.deepcopy(model.state_dict()))
        edit_model(model)
        interrupt_job(cause)
    shared_values, private_values = commit_values(federation, directory)

    assert shared_values == (FINISHED_VALUES if protection else [0, 0, 0])
    assert ("call site.copy_progress()" in caplog.text) == (protection is None)
    if protection or edit_model in (merge_adapter, merge_and_reset_adapter):
        assert private_values == FINISHED_VALUES
    else:
        assert private_values == [1, 0, 0]  # from the save at the first boundary
        (path,) = directory.glob("private?*.safetensors")
        assert torch.equal(load_file(path)["local"], model.local)
    with join_continuously(next_model := StepModel(), directory, COUNTS, timeout=TIMEOUT):
        assert not next_model.rare.any()


@pytest.mark.parametrize("call_name", ["finish_step", "copy_progress"])
def test_permanent_merge_before_a_boundary_is_kept(federation, call_name):
    model, directory = StepModel(), federation.enroll_site()
    model.rare.requires_grad_(False)
    with join_interrupted_job(model, directory) as site:
        train_steps(site, model, [0, 1])
        merge_and_reset_adapter(model)
        getattr(site, call_name)()
        interrupt_job("SIGTERM")

    assert commit_values(federation, directory) == ([0, 0, 0], FINISHED_VALUES)
    with join_continuously(next_model := StepModel(), directory, COUNTS, timeout=TIMEOUT):
        assert next_model.rare[:3].tolist() == FINISHED_VALUES


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
def test_handler_that_raises_waits_for_finish_step(federation, long_step_wait, number):
    signal.signal(number, lambda *_: sys.exit(1))
    with join_interrupted_job(model := StepModel(), directory := federation.enroll_site()) as site:
        train_steps(site, model, [0])
        train_step(model, 1)
        signal.raise_signal(number)
        site.finish_step()
        train_steps(site, model, [2])

    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)


def test_each_caught_sigint_raises(federation):
    with join_continuously(model := StepModel(), federation.enroll_site(), COUNTS) as site:
        for index in range(2):
            train_steps(site, model, [index])
            with pytest.raises(KeyboardInterrupt):
                signal.raise_signal(signal.SIGINT)


def test_swap_after_sigterm_is_undone(federation, long_step_wait):
    with join_interrupted_job(model := StepModel(), directory := federation.enroll_site()) as site:
        train_steps(site, model, [0])
        signal.raise_signal(signal.SIGTERM)
        try:
            train_steps(site, model, [1, 2])
        finally:
            swap_average(model)  # for a last checkpoint

    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)


def test_full_disk_only_prevents_the_copy(federation, monkeypatch, caplog):
    def fail_write(*_):
        raise OSError("no space left")

    with join_interrupted_job(model := StepModel(), directory := federation.enroll_site()) as site:
        train_steps(site, model, [0, 1])
        monkeypatch.setattr(TensorFile, "write_tensors", fail_write)
        site.copy_progress()
        interrupt_job("exit")

    assert "no space left" in caplog.text
    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)


def test_on_version_cannot_declare_a_private_edit_valid(federation):
    def swap_and_copy(site):
        swap_average(model)
        site.copy_progress()

    model, directory = StepModel(), federation.enroll_site()
    with join_continuously(model, directory, COUNTS) as site:
        train_steps(site, model, [0, 1])
    with pytest.raises(BlockfedError, match="not in on_version"):
        join_continuously(model, directory, COUNTS, on_version=swap_and_copy).__enter__()

    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)


@pytest.mark.parametrize("strategy", ["steps", "epoch"])
def test_hugging_face_callback_copies_before_an_evaluation(federation, tmp_path, strategy):
    transformers = pytest.importorskip("transformers")
    from blockfed.torch.hugging_face import FederationCallback

    class SwappingTrainer(transformers.Trainer):
        def compute_loss(self, model, inputs, **_):
            return model(inputs["index"]).sum()

        def evaluate(self, **_):
            swap_average(self.model)
            interrupt_job("SIGINT")

    options = {"optim": "sgd", "learning_rate": 1, "max_grad_norm": 0, "eval_steps": 1}
    arguments = transformers.TrainingArguments(
        tmp_path, use_cpu=True, report_to=[], eval_strategy=strategy, **options
    )
    rows, directory = [{"index": 0}, {"index": 1}], federation.enroll_site()
    callbacks = [FederationCallback(directory, COUNTS)]
    with pytest.raises(KeyboardInterrupt):
        SwappingTrainer(
            StepModel(), arguments, train_dataset=rows, eval_dataset=rows, callbacks=callbacks
        ).train()
    with join_continuously(StepModel(), directory, COUNTS, timeout=TIMEOUT):
        pass  # it ends the trainer's block

    assert commit_values(federation, directory) == (FINISHED_VALUES, FINISHED_VALUES)
