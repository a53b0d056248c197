"""A signal in a validation of FSDP2's ranks that outlasts the wait for a boundary."""

import contextlib
import importlib
import signal
import time

import pytest
import torch

from blockfed.torch import join_federation
from tests.torch_adapter.step_model import TIMEOUT, StepModel
from tests.torch_adapter.test_private_saves import enter_loop
from tests.torch_adapter.test_sharded_exits import build_sharded_model, start_rank, train_shards

termination = importlib.import_module("blockfed.torch.termination")


def validate_until_signal(rank, site_directory, loop_name, number, slow_rank):
    """The other rank spends its time in the all-gather, where it handles no signal."""

    def run_job():
        with enter_loop(loop_name, model, site_directory) as finish_step:
            train_shards(model, finish_step, 3)
            signal.raise_signal(number)
            with torch.no_grad():
                while True:
                    model(0)
                    model.reshard()
                    time.sleep(0.2 * (rank == slow_rank))

    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    termination.MAX_STEP_WAIT_SECONDS, termination.ALIGNMENT_SECONDS = 1, TIMEOUT
    model = build_sharded_model()
    with pytest.raises(SystemExit if number == signal.SIGTERM else KeyboardInterrupt):
        run_job()
    assert len(model._forward_pre_hooks) == 1  # FSDP2's own


@pytest.mark.parametrize(
    ("loop_name", "number", "slow_rank"),
    [
        ("continuous", signal.SIGTERM, 0),
        ("continuous", signal.SIGINT, 1),
        ("rounds", signal.SIGTERM, 1),
        ("rounds", signal.SIGINT, 0),
    ],
)
def test_signal_in_a_long_validation_keeps_the_steps(
    federation, tmp_path, loop_name, number, slow_rank
):
    directory = federation.enroll_site()
    arguments = validate_until_signal, tmp_path, directory, loop_name, number, slow_rank
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    if loop_name == "continuous":
        federation.commit_updates()

    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[[0, -1]].tolist() == [1.5, 1.5]
