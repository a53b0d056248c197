"""On several ranks, only the reset of a whole tensor is reported as lost progress."""

import logging
import re

import pytest
import torch
from torch import distributed, nn
from torch.distributed.fsdp import fully_shard

from blockfed.torch.arrays import get_local_values
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
    enter_round,
    take_module_steps,
)

SHAPES = {"table": (16, 16), "head": (16, 16)}


def reset_rows_and_head(rank, directory, site_directory, is_sharded):
    join_process_group(rank, directory)
    logging.getLogger("blockfed").addHandler(logging.FileHandler(directory / "log"))
    model = create_model(**SHAPES)
    if is_sharded:
        wrapper = fully_shard(model, mesh=distributed.init_device_mesh("cpu", (2,)))
    else:
        wrapper = nn.parallel.DistributedDataParallel(model)
    optimizers = [torch.optim.SGD(model.parameters(), STEP_SIZE)]
    with enter_round(wrapper, site_directory):
        table, head = get_local_values(model.table), get_local_values(model.head)
        start_table, start_head = table.clone(), head.clone()
        for step_index in range(5):
            take_module_steps(model, optimizers, 1)
            table[4:], table[:, 8] = start_table[4:], start_table[:, 8]
            if step_index == 3:
                head.copy_(start_head)
    distributed.destroy_process_group()


@pytest.mark.parametrize("is_sharded", [False, True])
def test_reset_of_some_rows_logs_no_lost_progress_on_several_ranks(tmp_path, is_sharded):
    with EditFederation(tmp_path, model := create_model(**SHAPES), 2) as federation:
        with enter_round(model, federation.site_directory) as training_round:
            take_module_steps(model, [torch.optim.SGD(model.parameters(), STEP_SIZE)], 1)
            training_round.submit(COUNTS)
        federation.commit_steps()  # holds the block
        arguments = tmp_path, federation.site_directory, is_sharded
        torch.multiprocessing.spawn(reset_rows_and_head, arguments, nprocs=2)

    assert re.findall("reset (.*) to the round's start", (tmp_path / "log").read_text()) == [
        "'head'"
    ]
