"""SIGTERM reaches only a rank without the client, as when a scheduler preempts one machine."""

import contextlib
import signal
import time

import pytest
import torch
from torch.nn.parallel import DistributedDataParallel

from blockfed.torch import join_federation
from blockfed.torch.termination import EXIT_STATUS
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_step
from tests.torch_adapter.test_private_saves import enter_loop
from tests.torch_adapter.test_sharded_exits import build_sharded_model, start_rank
from tests.torch_adapter.test_trainer_exits import run_job

LIGHTNING_JOB = """
import pathlib, signal, sys
from tests.torch_adapter import test_lightning

def terminate_rank(module, batch, batch_index):
    if (batch_index, module.global_rank) == (1, 1):
        signal.raise_signal(signal.SIGTERM)

test_lightning.StepModule.on_train_batch_start = terminate_rank
test_lightning.fit_module(pathlib.Path(sys.argv[1]), [*range(8)], strategy="ddp", devices=2)
"""


def terminate_second_rank(rank, site_directory, loop_name, is_sharded):
    def train_forever():
        with enter_loop(loop_name, model, site_directory) as finish_step:
            while True:
                train_step(model, 0)
                steps.append(None)
                if rank == 1 and len(steps) == 2:
                    signal.raise_signal(signal.SIGTERM)
                finish_step()
                time.sleep(0.02)

    model, steps = build_sharded_model() if is_sharded else DistributedDataParallel(StepModel()), []
    with pytest.raises(SystemExit, match=str(EXIT_STATUS)):
        train_forever()
    (site_directory / f"steps-{rank}").write_text(str(len(steps)))


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize("loop_name", ["continuous", "rounds"])
def test_all_ranks_exit_at_one_boundary(federation, tmp_path, loop_name, is_sharded):
    directory = federation.enroll_site()
    arguments = terminate_second_rank, tmp_path, directory, loop_name, is_sharded
    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
    if loop_name == "continuous":
        federation.commit_updates()

    (step_count,) = {int(path.read_text()) for path in directory.glob("steps-*")}
    loop = join_federation(model := StepModel(), directory, timeout=TIMEOUT)
    with contextlib.closing(loop):
        next(loop).resume_progress()
        assert model.common[0] == model.local[0] == step_count


@pytest.mark.usefixtures("master_port")
def test_lightning_submits_the_steps(federation, tmp_path):
    run_job(LIGHTNING_JOB, federation.enroll_site(), tmp_path)
    federation.cluster.close_round(TIMEOUT)

    assert sorted(federation.fetch_values("common", 8)) == [0] * 4 + [0.5] * 4
