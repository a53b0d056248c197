"""FSDP2 on two CPU ranks."""

import contextlib
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
import torch
from safetensors.torch import load_file
from torch import distributed
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.testing import assert_close

from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.torch import join_federation, write_initial_model
from blockfed.torch.parallel import exit_barrier
from tests.torch_adapter.models import (
    SHARED_BLOCKS,
    XRAY_BLOCKS,
    MultimodalModel,
    make_inputs,
    train_model,
)
from tests.torch_adapter.test_continuous_processes import join_process_group
from tests.torch_adapter.test_federation import (
    COUNTS,
    TIMEOUT,
    close_rounds_until_done,
    fetch_state,
    select_floats,
)

RANK_COUNT = 2


def gather_state(model):
    return {
        name: (value.full_tensor() if hasattr(value, "full_tensor") else value).clone()
        for name, value in model.state_dict().items()
    }


def run_rank(rank, directory, site_directory):
    """Train one round, restart with a new model, `break` on all ranks, and then on one."""

    def make_sharded_model():
        model = MultimodalModel()
        for module in (*model.encoders.values(), model):
            fully_shard(module, mesh=mesh)
        return model

    torch.manual_seed(rank)
    distributed.init_process_group(
        "gloo", f"file://{directory}/store", rank=rank, world_size=RANK_COUNT
    )
    mesh = init_device_mesh("cpu", (RANK_COUNT,))
    model, states = make_sharded_model(), {}
    with pytest.raises(ConfigurationError, match="sharded"):
        write_initial_model(model, directory / "model.safetensors", directory / "federation.toml")

    for training_round in join_federation(model, site_directory, round_count=1, timeout=TIMEOUT):
        states["loaded"] = gather_state(model)
        training_round.report_evaluation({"auc": 0.5}, 32)
        train_model(model)
        states["trained"] = gather_state(model)
        with torch.no_grad():
            model.eval()(make_inputs())  # leaves the root's parameters unsharded
        with pytest.raises(ValueError, match="unknown keys"):
            training_round.submit({"x-ray": 32})
        assert (training_round.submit(COUNTS) is None) == (rank > 0)
        assert training_round.declared_counts.keys() == SHARED_BLOCKS
        (directory / "submitted").touch()
    states["final"] = gather_state(model)

    model = make_sharded_model()
    for _ in join_federation(model, site_directory, timeout=TIMEOUT):
        states["restarted"] = gather_state(model)
        train_model(model)
        states["interrupted"] = gather_state(model)
        break
    torch.save(states, directory / f"{rank}.pt")

    exit_barrier.MIN_WAIT_SECONDS = 5
    loop = join_federation(model, site_directory, timeout=TIMEOUT)
    training_round = next(loop)
    if rank == 1:
        loop.close()  # as after an exception on this rank alone
        os._exit(0)
    with pytest.raises(BlockfedError, match="another rank has left"):
        training_round.submit(COUNTS)
    os._exit(0)  # the process group is broken


def test_two_ranks_load_train_and_submit_a_sharded_module(cluster, enroll_site, tmp_path):
    site_directory = enroll_site()
    base_state = fetch_state(site_directory)

    def start_rank(rank):
        command = [sys.executable, "-m", __name__, str(rank), tmp_path, site_directory]
        return subprocess.run(command, cwd=Path(__file__).parents[2], timeout=120).returncode

    with ThreadPoolExecutor(RANK_COUNT) as executor:
        futures = [executor.submit(start_rank, rank) for rank in range(RANK_COUNT)]
        while not (tmp_path / "submitted").exists() and wait(futures, timeout=0.1).not_done:
            pass
        close_rounds_until_done(cluster, futures[0])

    assert [future.result() for future in futures] == [0, 0]
    states = [torch.load(tmp_path / f"{rank}.pt") for rank in range(RANK_COUNT)]
    first_state, second_state = (select_floats(rank_states["trained"]) for rank_states in states)
    assert any(not torch.equal(first_state[name], second_state[name]) for name in first_state)
    trained_state = {name: (first_state[name] + second_state[name]) / 2 for name in first_state}
    committed_state = fetch_state(site_directory)
    assert not torch.equal(trained_state["fusion.0.weight"], base_state["fusion.0.weight"])
    for name, value in select_floats(committed_state).items():
        assert_close(value, trained_state[name])
    for rank_states in states:
        assert_close({name: rank_states["loaded"][name] for name in base_state}, base_state)
        assert_close(select_floats(rank_states["final"]), trained_state)
        assert_close(select_floats(rank_states["restarted"]), trained_state)
    assert_close(
        load_file(site_directory / "private.safetensors"),
        select_floats(states[0]["interrupted"], "heads.local"),
    )


def submit_placeholder(rank, directory, site_directory):
    torch.manual_seed(rank)
    join_process_group(rank, directory)
    model, mesh = MultimodalModel(), init_device_mesh("cpu", (RANK_COUNT,))
    for module in (*model.encoders.values(), model):
        fully_shard(module, mesh=mesh)
    with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
        training_round = next(loop)
        train_model(model, {**make_inputs(), "xray": torch.full((16, 4), -2.1)})
        training_round.submit(COUNTS)
        assert training_round.declared_counts.keys() == SHARED_BLOCKS - XRAY_BLOCKS
    distributed.barrier()
    os._exit(0)


def test_sharded_encoder_of_a_nonzero_placeholder_is_not_declared(cluster, enroll_site, tmp_path):
    site_directory = enroll_site()

    torch.multiprocessing.spawn(submit_placeholder, (tmp_path, site_directory), RANK_COUNT)

    record = cluster.operator.get_record(cluster.close_round(TIMEOUT))
    assert [set(x.example_counts) for x in record.ledger.updates] == [SHARED_BLOCKS - XRAY_BLOCKS]


if __name__ == "__main__":
    run_rank(int(sys.argv[1]), *map(Path, sys.argv[2:]))
