"""An overdue signal in a validation under HSDP. See docs/known-issues.md."""

import contextlib
import importlib
import os
import signal
import threading
import time

import pytest
import torch
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed.torch import join_federation
from blockfed.torch.parallel import exit_barrier
from tests.torch_adapter.conftest import federation, shared_federation  # noqa: F401
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_private_saves import enter_loop

termination = importlib.import_module("blockfed.torch.termination")


def validate_until_signal(rank, store_path, site_directory, is_caught):
    """Ranks 0 and 1 are one replica, which is 20 batches behind. Rank 0 waits in its all-gather."""

    def run_batch():
        with torch.no_grad():
            model(0)
        model.reshard()

    distributed.init_process_group("gloo", f"file://{store_path}", rank=rank, world_size=4)
    signal.signal(signal.SIGINT, signal.default_int_handler)  # a background job ignores it
    termination.MAX_STEP_WAIT_SECONDS = exit_barrier.FAILURE_WAIT_SECONDS = 1
    mesh = init_device_mesh("cpu", (2, 2), mesh_dim_names=("replicate", "shard"))
    model = fully_shard(StepModel(), mesh=mesh)
    with contextlib.suppress(BaseException), enter_loop("rounds", model, site_directory) as finish:
        train_step(model, 0)
        finish()
        for _ in range(20 * (rank >= 2)):
            run_batch()
        distributed.barrier()
        threading.Timer(TIMEOUT / 2, os._exit, [0]).start()  # ends a hang
        with contextlib.suppress(*[KeyboardInterrupt] * is_caught):
            signal.raise_signal(signal.SIGINT)
            while True:
                run_batch()
                time.sleep(0.9 * (rank % 2))
        train_step(model, 1)
        finish()
        signal.raise_signal(signal.SIGINT)
        finish()
    os._exit(0)  # the process group may be broken


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one replica lags the other")
@pytest.mark.parametrize("is_caught", [False, True])
def test_signal_in_a_validation_of_unequal_replicas(federation, tmp_path, is_caught):  # noqa: F811
    arguments = tmp_path / "store", (directory := federation.enroll_site()), is_caught
    torch.multiprocessing.spawn(validate_until_signal, arguments, nprocs=4)

    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[:2].tolist() == [1, is_caught]
