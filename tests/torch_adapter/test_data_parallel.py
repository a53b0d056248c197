"""`join_federation` under `DistributedDataParallel`, on two CPU ranks."""

import contextlib
import logging
import os
import re
import time
from datetime import timedelta
from unittest.mock import Mock, patch

import pytest
import torch
from safetensors.torch import load_file
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed import ConfigurationError, Operator
from blockfed.torch import join_continuously, join_federation
from blockfed.torch.loops import rendezvous
from blockfed.torch.parallel import exit_barrier
from blockfed.torch.parallel.group_pool import acquire_group, record_failure, release_group
from blockfed.torch.parallel.ranks import RankGroup
from tests.support import wait_until
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step


def start_rank(rank, run_loop, directory, *arguments):
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    run_loop(rank, nn.parallel.DistributedDataParallel(StepModel()), *arguments)
    distributed.destroy_process_group()


def run_on_every_rank(rank, model, site_directory, federation_directory):
    nn.init.constant_(model.module.common, 7)
    distributed.distributed_c10d._set_pg_timeout(timedelta(seconds=5))
    loop = join_federation(model, site_directory, round_count=2, timeout=TIMEOUT)
    for index, training_round in enumerate(loop):
        assert not model.module.rare.any()  # it is held
        train_step(model, 2 * index + rank)
        expected = [0.5] * 2 + [0.5 * index] * 2
        assert model.module.common[:4].tolist() == model.module.rare[:4].tolist() == expected
        training_round.submit(COUNTS)
        if rank == 0:
            time.sleep(6 * index)  # a round outlasts the process group's timeout
            with Operator(federation_directory) as operator:
                operator.close_round(TIMEOUT)


def run_on_first_rank(rank, model, site_directory):
    rendezvous.RENDEZVOUS_SECONDS = 0.1
    loop = join_federation(model.module, site_directory, timeout=TIMEOUT)
    if rank == 0:
        training_round = next(loop)
    for _ in model.parameters():  # as many collectives as a broadcast of each
        distributed.barrier()
    if rank == 0:
        with pytest.raises(ConfigurationError, match="on every rank"):
            train_step(model, rank)
    else:
        with pytest.raises(ConfigurationError, match="after the first rank"):
            next(loop)
    for tensor in model.state_dict().values():
        distributed.broadcast(tensor, 0)
    train_step(model, rank)
    if rank == 0:
        training_round.submit(COUNTS)


def test_every_rank_gets_each_version_and_the_held_progress(federation, tmp_path):
    directories = tmp_path, federation.enroll_site(), federation.cluster.federation_directory

    torch.multiprocessing.spawn(start_rank, (run_on_every_rank, *directories), nprocs=2)

    assert federation.fetch_values("common", 5) == [0.5] * 4 + [0]


def test_loop_on_one_rank_raises_unless_the_program_broadcasts(federation, tmp_path):
    arguments = run_on_first_rank, tmp_path, federation.enroll_site()

    torch.multiprocessing.spawn(start_rank, arguments, nprocs=2)

    federation.commit_updates()
    assert federation.fetch_values("common", 3) == [0.5, 0.5, 0]


def create_group_inside_the_loop(rank, directory, site_directory):
    model = StepModel()
    for training_round in join_federation(model, site_directory, timeout=TIMEOUT):
        distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
        train_step(nn.parallel.DistributedDataParallel(model), rank)
        with pytest.raises(ConfigurationError, match="init_process_group before the loop"):
            training_round.submit(COUNTS)
        distributed.barrier()
        break
    distributed.destroy_process_group()


def test_process_group_that_appears_inside_the_loop_is_refused(federation, tmp_path):
    arguments = tmp_path, federation.enroll_site()

    torch.multiprocessing.spawn(create_group_inside_the_loop, arguments, nprocs=2)

    assert not federation.operator.get_record(
        federation.cluster.close_round(TIMEOUT)
    ).ledger.updates


def test_expert_parallelism_is_refused():
    layer = nn.Module()  # as DeepSpeed's `MoE`
    layer.deepspeed_moe, layer.ep_size = nn.Linear(2, 2), 1
    RankGroup(nn.Sequential(layer))
    layer.ep_size = 2

    with pytest.raises(ConfigurationError, match="ep_size=1"):
        RankGroup(nn.Sequential(layer))


def create_rank_groups(rank, model):
    for module in (model, fully_shard(StepModel(), mesh=init_device_mesh("cpu", (2,)))):
        descriptor_counts = []
        for index in range(3):
            with contextlib.closing(RankGroup(module, has_long_waits=True)) as ranks:
                assert ranks.run_on_owner(lambda index=index: index + rank) == index
                ranks.gather_after_interruption()
            descriptor_counts.append(len(os.listdir("/dev/fd")))
        assert descriptor_counts[-1] <= descriptor_counts[0]


def test_repeated_loops_keep_no_file_descriptors(tmp_path):
    torch.multiprocessing.spawn(start_rank, (create_rank_groups, tmp_path), nprocs=2)


def acquire_unusable_groups(rank, model):
    open_group, unmatched_group, failed_group = (acquire_group(None) for _ in range(3))
    if rank == 0:
        release_group(open_group)
        work = distributed.barrier(unmatched_group, async_op=True)
        with pytest.raises(RuntimeError), record_failure(failed_group):
            raise RuntimeError
    release_group(unmatched_group)
    release_group(failed_group)

    group = acquire_group(None)
    assert group not in (open_group, unmatched_group, failed_group)
    release_group(group)
    assert acquire_group(None) is group

    work.wait() if rank == 0 else distributed.barrier(unmatched_group)
    distributed.barrier()


def test_group_is_reused_only_if_it_is_idle_on_every_rank(tmp_path):
    torch.multiprocessing.spawn(start_rank, (acquire_unusable_groups, tmp_path), nprocs=2)


def acquire_group_after_a_restart(rank, model):
    """As after a restart by `torchrun`, each group has the name and the store of the last one."""
    for late_rank in (None, 0, 1):
        time.sleep(rank == late_rank)  # the other rank reads the store first
        group = acquire_group(timedelta(seconds=TIMEOUT), [0, 1])
        distributed.barrier(group)
        distributed.destroy_process_group(group)
        del group
        distributed.barrier()


def test_group_reads_no_address_from_before_a_restart(tmp_path):
    torch.multiprocessing.spawn(start_rank, (acquire_group_after_a_restart, tmp_path), nprocs=2)


def join_after_restarts(rank, model):
    """As under `torchrun`, the store has the keys of an attempt in which only one rank arrived."""
    group = distributed.group.WORLD
    for earlier_rank, is_killed in [(0, False), (0, True), (1, True)]:
        for late_rank in (0, 1):
            if rank == earlier_rank and is_killed:
                with patch("time.sleep", side_effect=SystemExit), pytest.raises(SystemExit):
                    rendezvous.wait_for_ranks(group, "site")
            elif rank == earlier_rank:
                with patch.object(rendezvous, "RENDEZVOUS_SECONDS", 0):
                    assert not rendezvous.wait_for_ranks(group, "site")
            distributed.barrier()
            time.sleep(0.2 * (rank == late_rank))  # the other rank reads the old keys first
            with patch.object(rendezvous, "RENDEZVOUS_SECONDS", TIMEOUT):
                assert rendezvous.wait_for_ranks(group, "site")
                assert not rendezvous.wait_for_ranks(group, f"site-{rank}")
    if rank == 1:
        with patch("time.sleep", side_effect=SystemExit), pytest.raises(SystemExit):
            rendezvous.wait_for_ranks(group, "site")
    distributed.barrier()
    if rank == 0:  # the request of a killed rank joins nothing
        with patch.object(rendezvous, "RENDEZVOUS_SECONDS", 0.2):
            assert not rendezvous.wait_for_ranks(group, "site")
    distributed.barrier()


def test_ranks_join_after_a_restart_that_only_one_rank_has_counted(tmp_path):
    torch.multiprocessing.spawn(start_rank, (join_after_restarts, tmp_path), nprocs=2)


def reuse_exit_store(rank, model):
    """As after a restart by `torchrun`, a new group gets the keys of an earlier one."""
    first_barrier = exit_barrier.ExitBarrier()
    first_barrier.wait_for_ranks(exit_barrier.ExitReport())
    first_barrier.close()
    with (
        patch.object(distributed.distributed_c10d, "_get_process_group_store") as get_store,
        patch.object(exit_barrier.ExitBarrier, "_exchange_states") as exchange_states,
    ):
        get_store.return_value = store = Mock(wraps=first_barrier._store)
        with contextlib.closing(exit_barrier.ExitBarrier()):
            wait_until(lambda: store.check.called, TIMEOUT)
    exchange_states.assert_not_called()
    distributed.barrier()


def test_exit_barrier_ignores_an_exit_before_a_restart(tmp_path):
    torch.multiprocessing.spawn(start_rank, (reuse_exit_store, tmp_path), nprocs=2)


def leave_sharded_loop(rank, directory, site_directory, delay_second_rank):
    exit_barrier.MIN_WAIT_SECONDS = exit_barrier.FAILURE_WAIT_SECONDS = 5
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    model = fully_shard(StepModel(), mesh=init_device_mesh("cpu", (2,)))
    loop = join_federation(model, site_directory, timeout=TIMEOUT)
    next(loop)
    for _ in range(2):  # the first boundary is saved in any case
        train_step(model, -rank)  # one element of each shard
    if rank == 1:
        delay_second_rank(model, directory)
    else:
        logging.getLogger("blockfed").addHandler(logging.FileHandler(directory / "log"))
    loop.close()
    os._exit(0)  # the process group may be broken


def wait_beyond_first_timeout(model, directory):
    log = directory / "log"
    wait_until(lambda: log.exists() and re.search("waiting|not saved", log.read_text()), TIMEOUT)


def start_unmatched_step(model, directory):
    with pytest.raises(RuntimeError):
        train_step(model, 0)


def test_sharded_private_block_is_saved_if_a_rank_leaves_late(federation, tmp_path):
    site_directory = federation.enroll_site()
    arguments = tmp_path, site_directory, wait_beyond_first_timeout

    torch.multiprocessing.spawn(leave_sharded_loop, arguments, nprocs=2)

    assert load_file(site_directory / "private.safetensors")["local"][[0, -1]].tolist() == [1] * 2


def test_rank_that_is_blocked_in_a_collective_does_not_hang_the_exit(federation, tmp_path):
    arguments = tmp_path, federation.enroll_site(), start_unmatched_step

    torch.multiprocessing.spawn(leave_sharded_loop, arguments, nprocs=2)

    assert "rank 1 waits in a collective" in (tmp_path / "log").read_text()


def test_sharded_private_block_is_saved_if_only_one_rank_leaves(federation, tmp_path):
    site_directory = federation.enroll_site()
    arguments = tmp_path, site_directory, start_unmatched_step

    torch.multiprocessing.spawn(leave_sharded_loop, arguments, nprocs=2)

    assert load_file(site_directory / "private.safetensors")["local"][[0, -1]].tolist() == [1] * 2


def fail_continuous_loop(rank, directory, site_directory):
    distributed.init_process_group("gloo", f"file://{directory}/store", rank=rank, world_size=2)
    model = fully_shard(StepModel(), mesh=init_device_mesh("cpu", (2,)))
    with (
        contextlib.suppress(ZeroDivisionError),
        join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site,
    ):
        for _ in range(2):  # the first boundary is saved in any case
            train_step(model, -rank)
            site.finish_step()
        raise ZeroDivisionError
    os._exit(0)


def test_exception_saves_the_sharded_private_block(federation, tmp_path):
    site_directory = federation.enroll_site()

    torch.multiprocessing.spawn(fail_continuous_loop, (tmp_path, site_directory), nprocs=2)

    assert load_file(site_directory / "private.safetensors")["local"][[0, -1]].tolist() == [1] * 2
