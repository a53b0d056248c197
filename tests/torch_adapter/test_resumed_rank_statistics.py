"""A module on several ranks leaves a conflict file only if its private values differ."""

import pytest
import torch
from safetensors.torch import load_file
from torch import distributed, nn
from torch.distributed import checkpoint
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from tests.torch_adapter.test_loaded_version import NORM_BLOCKS
from tests.torch_adapter.test_program_edits import EditFederation, enter_round
from tests.torch_adapter.test_sharded_exits import start_rank


def build_model():
    return nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 4))


def resume_jobs(rank, site_directory, checkpoint_directory, is_sharded):
    def build_parallel_model():
        if is_sharded:
            return fully_shard(build_model(), mesh=init_device_mesh("cpu", (2,)))
        return nn.parallel.DistributedDataParallel(build_model())

    def run_job():
        with enter_round(model, site_directory):
            model(torch.randn(8, 4)).tanh().sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.01).step()
        distributed.barrier()

    torch.manual_seed(rank)
    model = build_parallel_model()
    run_job()
    run_job()
    assert not list(site_directory.glob("private.conflict-*"))

    checkpoint.save(model.state_dict(), checkpoint_id=checkpoint_directory)
    model = build_parallel_model()
    checkpoint.load(state := model.state_dict(), checkpoint_id=checkpoint_directory)
    model.load_state_dict(state)
    next(x for name, x in model.named_buffers() if name.endswith("running_mean")).fill_(7)
    run_job()
    (path,) = site_directory.glob("private.conflict-*")
    assert load_file(path)["0.running_mean"].tolist() == [7] * 4


@pytest.mark.parametrize("is_sharded", [False, True])
def test_only_statistics_that_differ_from_the_file_leave_a_conflict_file(tmp_path, is_sharded):
    with EditFederation(tmp_path, build_model(), 1, NORM_BLOCKS) as edits:
        arguments = resume_jobs, tmp_path, edits.site_directory, tmp_path / "state", is_sharded
        torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
