"""One rank's part of a checkpoint is refused, and each remedy gives the whole model."""

import os
import re
import subprocess
import sys

import pytest
import torch
from safetensors.torch import save_file

from blockfed.errors import ConfigurationError
from blockfed.storage.checkpoint import Checkpoint

JOB = """
import os
import sys

import torch
import torch.distributed as distributed
import torch.distributed.checkpoint as checkpoint
from torch.distributed._shard import sharded_tensor, sharding_spec
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_model_state_dict
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

rank = int(sys.argv[1])
distributed.init_process_group("gloo", f"file://{os.getcwd()}/store", rank=rank, world_size=2)
model = torch.nn.Linear(2, 4, bias=False)
model.weight.data = torch.arange(8.0).reshape(4, 2)
fully_shard(model, mesh=init_device_mesh("cpu", (2,)))
checkpoint.save(model.state_dict(), checkpoint_id="trainer/native")
for name in ("slices", "consolidated"):
    writer = checkpoint.HuggingFaceStorageWriter(
        name, save_distributed=True, enable_consolidation=name == "consolidated"
    )
    checkpoint.save(model.state_dict(), storage_writer=writer)


class OrderedWriter(checkpoint.HuggingFaceStorageWriter):
    def write_data(self, *arguments):
        for writing_rank in (1, 0):  # both write the same file, and rank 0's has no offset
            if rank == writing_rank:
                result = super().write_data(*arguments)
            distributed.barrier()
        return result


checkpoint.save(model.state_dict(), storage_writer=OrderedWriter("overwritten"))
state = get_model_state_dict(model, options=StateDictOptions(full_state_dict=True))
placement = sharding_spec.ChunkShardingSpec(0, ["rank:0/cpu", "rank:1/cpu"])
shards = {"weight": sharded_tensor.ones(placement, 4, 2)}
if rank == 0:
    torch.save(model.state_dict(), "dtensor.pt")
    torch.save(shards, "sharded_tensor.pt")
    torch.save(state, "gathered.pt")
    writer = checkpoint.HuggingFaceStorageWriter("unsharded")
    checkpoint.save(state, storage_writer=writer, no_dist=True)
distributed.barrier()
distributed.destroy_process_group()
"""
EXPECTED_REMEDIES = {
    "slices": "'weight'.*enable_consolidation",
    "slices/*": "'weight'.*enable_consolidation",
    "overwritten": "'weight'.*enable_consolidation",
    "overwritten/*": "'weight'.*enable_consolidation",
    "trainer": "dcp_to_torch",
    "trainer/native": "dcp_to_torch",
    "trainer/native/*": "dcp_to_torch",
    "dtensor.pt": "full_state_dict",
    "sharded_tensor.pt": "full_state_dict",
}


def test_pytorch_shards_are_refused_with_working_remedies(tmp_path):
    environment = os.environ | {"GLOO_SOCKET_IFNAME": "lo"}
    processes = [
        subprocess.Popen([sys.executable, "-c", JOB, str(rank)], cwd=tmp_path, env=environment)
        for rank in range(2)
    ]
    try:
        assert [process.wait(120) for process in processes] == [0, 0]
    finally:
        for process in processes:
            process.kill()

    for pattern, remedy in EXPECTED_REMEDIES.items():
        paths = list(tmp_path.glob(pattern))
        assert paths
        for path in paths:
            with pytest.raises(ConfigurationError, match=remedy):
                Checkpoint(path)
    with pytest.raises(ConfigurationError) as error:
        Checkpoint(tmp_path / "trainer")
    arguments = re.search("`python (.*)`", str(error.value))[1].split()
    subprocess.run([sys.executable, *arguments], cwd=tmp_path, check=True)
    for name in ("model.pt", "consolidated", "gathered.pt", "unsharded"):
        assert Checkpoint(tmp_path / name)["weight"].tolist() == [[0, 1], [2, 3], [4, 5], [6, 7]]


def write_ranks(directory, template, ranks):
    paths = [directory / template.format(rank) for rank in ranks]
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        (save_file if path.suffix == ".safetensors" else torch.save)({"w": torch.ones(2)}, path)
    return paths


@pytest.mark.parametrize(
    "template",
    [
        "mp_rank_{:02}_model_states.pt",
        "global_step1/zero_pp_rank_{}_mp_rank_00_model_states.pt",
        "layer_01-model_{:02}-model_states.pt",
        "mp_rank_{:02}/model_optim_rng.pt",
        "mp_rank_00_{:03}/model_optim_rng.pt",
        "pytorch_model_fsdp_rank{}.bin",
        "model-rank-{}-part-0.safetensors",
        "consolidated.{:02}.pth",
    ],
)
def test_file_of_a_rank_is_refused_through_every_path(tmp_path, template):
    for path in (*write_ranks(tmp_path, template, (0, 1, 10)), tmp_path):
        with pytest.raises(ConfigurationError, match="distributed checkpoint"):
            Checkpoint(path)


@pytest.mark.parametrize("ranks", [(0,), (8, 16)])
def test_number_that_is_no_rank_of_several_is_accepted(tmp_path, ranks):
    for path in write_ranks(tmp_path, "lora_rank{}.pt", ranks):
        assert list(Checkpoint(path)) == ["w"]


def test_flat_parameter_is_refused(tmp_path):
    torch.save({"layer._flat_param": torch.ones(2)}, tmp_path / "model.pt")
    with pytest.raises(ConfigurationError, match=r"'layer\._flat_param'.*full_state_dict"):
        Checkpoint(tmp_path / "model.pt")
