"""The rows of two ranks combine by union, and a proximal term declares no head on either."""

import contextlib
import os
import uuid
from functools import partial

import pytest
import torch
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed import Operator
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, record_batch, write_initial_model
from blockfed.torch.loops import rendezvous
from tests.torch_adapter.optimizers import PartitionedMasterWeights
from tests.torch_adapter.step_model import TIMEOUT

CONFIG = """
name = "ranks"
rounds = { min_contributors = 1, duration_seconds = 3600, max_norm_ratio = inf }
blocks = [
    { name = "xray", tensors = ["xray.*"], modalities = ["xray"] },
    { name = "ecg", tensors = ["ecg.*"], modalities = ["ecg"] },
    { name = "head", tensors = ["head.*"] },
]
"""
COUNTS = {"xray": 1000, "ecg": 1000}
LOOP_NAMES = ["rounds", "continuous"]


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.xray, self.ecg, self.head = (nn.Linear(8, 8) for _ in range(3))

    def forward(self, xray, ecg):
        features = self.xray(xray) + self.ecg(ecg)
        return (features - 1).square().mean() + 0 * self.head(features).sum()


def start_cluster(directory):
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(Model(), paths[1], paths[0])
    return LocalCluster(*paths, directory / "cluster", replica_count=1, worker_count=1)


def train_model(rank, model, optimizer, finish_step):
    """Each rank has 10 images, and 6 ECGs of which the other has 2."""
    rows = torch.randn(20, 8, generator=torch.Generator().manual_seed(0))
    batch = {"xray": rows[10 * rank :][:10], "ecg": torch.zeros(10, 8)}
    batch["ecg"][:6] = rows[4 * rank :][:6]
    centers = [parameter.detach().clone() for parameter in model.parameters()]
    for _ in range(5):
        optimizer.zero_grad()
        record_batch(model, batch)
        model(**batch).backward()
        for parameter, center in zip(model.parameters(), centers, strict=True):
            parameter.grad += 0.01 * (parameter.detach() - center)
        optimizer.step()
        finish_step(example_count=20)


def run_rank(rank, directory, strategy, site_directories, operator_directory):
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    for loop_name, site_directory in zip(LOOP_NAMES, site_directories, strict=True):
        if strategy == "fsdp2":
            model = fully_shard(Model(), mesh=init_device_mesh("cpu", (2,)))
        else:
            model = nn.parallel.DistributedDataParallel(Model())
        optimizer = torch.optim.AdamW(model.parameters())
        if strategy == "zero":
            optimizer = PartitionedMasterWeights(model.parameters(), torch.optim.AdamW)
        if loop_name == "continuous":
            with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
                train_model(rank, model, optimizer, site.finish_step)
        else:
            with contextlib.closing(join_federation(model, site_directory)) as rounds:
                training_round = next(rounds)
                train_model(rank, model, optimizer, partial(training_round.finish_step, COUNTS))
                training_round.submit(COUNTS)
        if rank == 0:
            with Operator(operator_directory) as operator:
                (update,) = operator.get_record(operator.close_round(TIMEOUT)).ledger.updates
            assert update.example_counts == COUNTS
            assert update.trained_counts == {"xray": 19, "ecg": 10}
        distributed.barrier()
    os._exit(0)


def run_first_rank_alone(rank, directory, site_directory):
    """Only the second rank has ECGs."""
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    model, rendezvous.RENDEZVOUS_SECONDS = nn.parallel.DistributedDataParallel(Model()), 0.1
    rounds = join_federation(model, site_directory, timeout=TIMEOUT)
    training_round = next(rounds) if rank == 0 else None
    for parameter in model.parameters():
        distributed.broadcast(parameter.detach(), 0)
    record_batch(model, batch := {"xray": torch.randn(10, 8), "ecg": rank * torch.randn(10, 8)})
    model(**batch).backward()
    torch.optim.SGD(model.parameters(), 0.1).step()
    if training_round:
        training_round.submit(COUNTS)
        assert training_round.declared_counts.keys() == {"xray"}
    distributed.barrier()
    os._exit(0)


def test_rank_that_runs_the_loop_alone_has_only_its_own_rows(tmp_path, capfd):
    with start_cluster(tmp_path) as cluster:
        arguments = tmp_path, cluster.enroll_site("site", list(COUNTS))
        torch.multiprocessing.spawn(run_first_rank_alone, arguments, nprocs=2)

    assert "block ecg is not declared" in capfd.readouterr().err


@pytest.mark.parametrize("strategy", ["ddp", "fsdp2", "zero"])
def test_update_has_the_distinct_rows_of_both_ranks(tmp_path, strategy):
    with start_cluster(tmp_path) as cluster:
        site_directories = [cluster.enroll_site(uuid.uuid4().hex, list(COUNTS)) for _ in LOOP_NAMES]
        arguments = tmp_path, strategy, site_directories, cluster.federation_directory
        torch.multiprocessing.spawn(run_rank, arguments, nprocs=2)
