"""After a load, a forward pass computes the version, and the site keeps what it evaluated."""

import pytest
import torch
from safetensors.torch import load_file
from torch import distributed, nn
from torch.distributed.fsdp import fully_shard
from torch.testing import assert_close

from blockfed import Client, Operator
from blockfed.site.private_versions import get_private_path
from blockfed.torch import join_continuously, join_federation
from tests.support import wait_until
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_program_edits import COUNTS, EditFederation, enter_round
from tests.torch_adapter.test_schedule_free import (
    PRIVATE_BLOCKS,
    create_trainer,
    take_weight_steps,
    train_round,
)

NORM_BLOCKS = """
    { name = "trunk", tensors = ["1.*"], modalities = ["report"] },
    { name = "local", tensors = ["0.*"], private = true },
"""


def fetch_version(site_directory):
    with Client(site_directory) as client:
        return client.fetch_version(timeout=TIMEOUT)


def fetch_weight(federation):
    return torch.tensor(fetch_version(federation.site_directory).tensors["weight"])


def test_load_inside_autocast_reaches_the_next_forward_pass(tmp_path):
    model, inputs = nn.Linear(4, 4), torch.ones(1, 4)
    with EditFederation(tmp_path, model) as federation, torch.autocast("cpu"):
        expected = model(inputs)
        nn.init.zeros_(model.weight)
        torch.clear_autocast_cache()
        model(inputs)
        with enter_round(model, federation.site_directory):
            assert torch.equal(model(inputs), expected)


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_evaluation_mode_keeps_the_version_and_changes_no_update(tmp_path, is_wrapped):
    (model, optimizer), (reference, reference_optimizer) = (
        create_trainer(200, is_wrapped=is_wrapped) for _ in range(2)
    )
    optimizer.train()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        for training_round in join_federation(model, federation.site_directory, round_count=2):
            version = fetch_version(federation.site_directory)
            optimizer.eval()
            assert torch.equal(model.weight, fetch_weight(federation))
            kept_values = load_file(get_private_path(federation.site_directory, version.id))
            assert_close(kept_values["local"], model.local.detach())
            optimizer.train()
            take_weight_steps(model, optimizer, 10)
            training_round.submit(COUNTS)
            federation.commit_steps()
        optimizer.eval()
        assert torch.equal(model.weight, fetch_weight(federation))

    train_round(reference, reference_optimizer, 20)
    reference_optimizer.train()
    assert_close(model.weight, reference.weight)


@pytest.mark.parametrize("step_mode", ["train", "eval"])
def test_continuous_site_keeps_the_evaluated_final_version(tmp_path, step_mode):
    (model, optimizer), evaluated = create_trainer(200), {}

    def evaluate_version(site):
        evaluated[site.base_version] = model.local.detach().clone()

    optimizer.train()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        directory = federation.site_directory
        with join_continuously(
            model, directory, COUNTS, steps_per_round=1, on_version=evaluate_version
        ) as site:
            take_weight_steps(model, optimizer, 10)
            getattr(optimizer, step_mode)()
            site.finish_step()
            site.wait_for_upload()
            federation.cluster.operator.finish_study(TIMEOUT)
            wait_until(lambda: site.finish_step() or site.is_finished, TIMEOUT)
        optimizer.eval()
        assert torch.equal(model.weight, fetch_weight(federation))
        version = fetch_version(directory)

    kept_values = load_file(get_private_path(directory, version.id))
    assert_close(kept_values["local"], evaluated[version.number])


def build_normalized_model():
    return nn.Sequential(nn.BatchNorm1d(4), nn.Linear(4, 4))


def compare_rank_statistics(rank, directory, site_directory, federation_directory):
    join_process_group(rank, directory)
    model = fully_shard(build_normalized_model(), mesh=distributed.init_device_mesh("cpu", (2,)))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
    for training_round in join_federation(model, site_directory, round_count=1):
        model(torch.randn(8, 4) + 10 * rank).square().mean().backward()
        optimizer.step()
        training_round.submit(COUNTS)
        model(torch.randn(8, 4) + 10 * rank).sum().backward()
        if rank == 0:
            with Operator(federation_directory) as operator:
                operator.close_round(TIMEOUT)
    distributed.barrier()
    saved_values = load_file(site_directory / "private.safetensors")
    assert torch.equal(model[0].running_mean, saved_values["0.running_mean"])
    distributed.destroy_process_group()


def test_every_shard_rank_evaluates_the_saved_private_statistics(tmp_path):
    with EditFederation(tmp_path, build_normalized_model(), 1, NORM_BLOCKS) as federation:
        arguments = tmp_path, federation.site_directory, federation.cluster.federation_directory
        torch.multiprocessing.spawn(compare_rank_statistics, arguments, nprocs=2)
