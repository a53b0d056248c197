"""On several ranks, a reload of a held tensor needs `resume_progress`, and raises without it."""

import pytest
import torch
from torch import distributed, nn
from torch.distributed.fsdp import fully_shard

from blockfed.torch.tensors.arrays import get_local_values
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    expect_error_unless,
    take_module_steps,
)

SHAPES = {"table": (16, 16), "head": (16, 16)}


def reload_head(rank, directory, site_directory, is_sharded):
    """Without the call, every rank gets the error. The next job then has all of the progress."""
    join_process_group(rank, directory)
    model = create_model(**SHAPES)
    if is_sharded:
        wrapper = fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
    else:
        wrapper = nn.parallel.DistributedDataParallel(model)
    optimizers = [torch.optim.SGD(model.parameters(), STEP_SIZE)]
    for names, is_resumed in [(["head"], False), (SHAPES, False), (["head"], True)]:
        with enter_round(wrapper, site_directory) as training_round:
            if is_resumed:
                training_round.resume_progress()
            state = {name: get_local_values(model[name]).clone() for name in names}
            take_module_steps(model, optimizers, 4)
            for name, values in state.items():
                get_local_values(model[name]).copy_(values)
            take_module_steps(model, optimizers, 2)
            with expect_error_unless(is_resumed):
                training_round.submit(COUNTS)
    distributed.destroy_process_group()


@pytest.mark.parametrize("is_sharded", [False, True])
def test_progress_returns_after_a_reload_on_several_ranks(tmp_path, is_sharded):
    held_steps = (torch.arange(16) >= 8).float()[:, None].expand(16, 16)  # the second rank's rows
    with EditFederation(tmp_path, model := create_model(**SHAPES), 2) as federation:
        with enter_round(model, federation.site_directory) as training_round:
            model.head.grad = -held_steps
            torch.optim.SGD([model.head], STEP_SIZE).step()
            training_round.submit(COUNTS)
        federation.commit_steps()  # holds the block
        arguments = tmp_path, federation.site_directory, is_sharded
        torch.multiprocessing.spawn(reload_head, arguments, nprocs=2)
        federation.submit_peer_update()
        steps = federation.commit_steps()

    assert torch.allclose(2 * steps["head"], held_steps + 2, atol=0.05)
    assert torch.allclose(2 * steps["table"], torch.tensor(6.0), atol=0.05)
