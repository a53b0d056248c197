"""An edit of a checkpoint on several ranks is not lost."""

import torch
from torch.nn.parallel import DistributedDataParallel

from tests.torch_adapter.test_loaded_version import NORM_BLOCKS
from tests.torch_adapter.test_program_edits import EditFederation, enter_round
from tests.torch_adapter.test_resumed_rank_statistics import build_model
from tests.torch_adapter.test_sharded_exits import start_rank


def resume_edited_checkpoint(rank, site_directory):
    model = DistributedDataParallel(build_model())
    for _ in range(2):
        with enter_round(model, site_directory):
            model(torch.randn(8, 4)).tanh().sum().backward()
            torch.optim.SGD(model.parameters(), lr=0.01).step()
        state, model = model.state_dict(), DistributedDataParallel(build_model())
        model.load_state_dict(state)
        model.module[0].running_mean.fill_(7)


def test_buffer_edit_of_a_checkpoint_goes_to_a_conflict_file(tmp_path):
    with EditFederation(tmp_path, build_model(), 1, NORM_BLOCKS) as edits:
        arguments = resume_edited_checkpoint, tmp_path, edits.site_directory
        torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    assert list(edits.site_directory.glob("private.conflict-*"))
