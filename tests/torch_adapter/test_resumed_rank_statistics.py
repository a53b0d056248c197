"""A distributed checkpoint has one rank's batch-norm statistics, which are no edit."""

import pytest
import torch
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
    for _ in range(2):
        run_job()
        checkpoint.save(model.state_dict(), checkpoint_id=checkpoint_directory)
        model = build_parallel_model()
        checkpoint.load(state := model.state_dict(), checkpoint_id=checkpoint_directory)
        model.load_state_dict(state)
    run_job()
    assert not list(site_directory.glob("private.conflict-*"))

    next(x for name, x in model.named_buffers() if name.endswith("running_mean")).fill_(7)
    run_job()
    assert len(list(site_directory.glob("private.conflict-*"))) == 1


@pytest.mark.parametrize("is_sharded", [False, True])
def test_only_an_edit_of_the_same_module_leaves_a_conflict_file(tmp_path, is_sharded):
    with EditFederation(tmp_path, build_model(), 1, NORM_BLOCKS) as edits:
        arguments = resume_jobs, tmp_path, edits.site_directory, tmp_path / "state", is_sharded
        torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)
