"""Continuous sites in their own processes, in rounds that close by themselves."""

import datetime
import multiprocessing
import os
import signal
import time

import numpy as np
import pytest
import torch
from torch import distributed, nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard

from blockfed import BlockfedError
from blockfed.protocol.control import SET_PAUSED, PauseRequest
from blockfed.torch import join_continuously
from tests.support import wait_until
from tests.torch_adapter.step_model import (
    COUNTS,
    ELEMENT_COUNT,
    TIMEOUT,
    StepFederation,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)

CONTEXT = multiprocessing.get_context("spawn")
COLLECTIVE_TIMEOUT_SECONDS = 5


def train_forever(site_directory, next_index, is_diverging):
    """The index advances before each step, so a killed process never causes a repeated step."""
    model = StepModel()
    with join_continuously(model, site_directory, COUNTS) as site:
        while (index := next_index.value) < ELEMENT_COUNT - 1:
            next_index.value += 1
            if is_diverging.value:
                model.common.data[index], is_diverging.value = torch.nan, False
            train_steps(site, model, [index])
            time.sleep(0.05)


def test_no_step_counts_twice_through_a_kill_a_pause_a_refusal_and_a_rollback(tmp_path):
    next_index, is_diverging = CONTEXT.RawValue("i", 0), CONTEXT.RawValue("b", False)
    with StepFederation(tmp_path, "duration_seconds = 1.5") as federation:
        arguments = federation.enroll_site(), next_index, is_diverging
        versions = [federation.fetch_version()]

        def start_site():
            process = CONTEXT.Process(target=train_forever, args=arguments)
            process.start()
            federation.callback(process.kill)
            return process

        def wait_until_counted(block="common"):
            """Return once a step that starts after this call is in a version."""
            index = next_index.value + 1

            def is_counted():
                versions.append(federation.fetch_version())
                return versions[-1].tensors[block][index:-1].any()

            wait_until(is_counted, TIMEOUT)

        process = start_site()
        wait_until_counted()
        federation.wait_until_accepted()
        process.kill()
        process.join()
        process = start_site()
        wait_until_counted()
        os.kill(process.pid, signal.SIGSTOP)
        time.sleep(2)
        os.kill(process.pid, signal.SIGCONT)
        wait_until_counted()
        is_diverging.value = True
        status = federation.operator.get_status
        wait_until(lambda: status(TIMEOUT).update_counts["refused"], TIMEOUT)
        wait_until_counted()
        rollback_index = next_index.value
        federation.operator.roll_back(0, TIMEOUT)
        wait_until_counted()
        while not versions[-1].tensors["rare"][:-1].any():
            federation.submit_rare_update()
            wait_until_counted()
        # A step has the site's share of two weights: 0.5, unless one of the updates was stale.
        shares = [0]
        for number in range(1, versions[-1].number + 1):
            updates = federation.operator.get_record(number).ledger.updates
            weights = {x.site: x.weights["rare"] for x in updates if "rare" in x.weights}
            own_weight = weights.pop(arguments[0].name, 0)
            shares.append(own_weight / (own_weight + sum(weights.values())) if weights else 0)

    for version in versions:
        assert set(np.unique(version.tensors["common"])) <= {0, 0.5, 1}
        assert version.tensors["rare"][:-1].max() <= max(shares[: version.number + 1]) + 1e-7
    for name in ("common", "rare"):
        assert not versions[-1].tensors[name][:rollback_index].any()


def test_rounds_close_early_with_close_when_complete(tmp_path):
    model = StepModel()
    with (
        StepFederation(tmp_path, "close_when_complete = true") as federation,
        join_continuously(model, federation.enroll_site(), COUNTS, timeout=TIMEOUT) as site,
    ):
        train_steps(site, model, range(32))
        wait_for_merge(site, 1)

        assert federation.fetch_values("common", 33) == [1] * 32 + [0]


def test_update_meets_the_deadline_of_a_paused_round(tmp_path):
    model = StepModel()
    with StepFederation(tmp_path, "duration_seconds = 3") as federation:
        federation.operator.call(SET_PAUSED, PauseRequest(is_paused=True), TIMEOUT)
        with join_continuously(model, federation.enroll_site(), COUNTS, timeout=TIMEOUT) as site:
            train_step(model, 0)
            status = federation.operator.get_status
            wait_until(lambda: site.finish_step() or status(TIMEOUT).update_counts["accepted"])
            train_steps(site, model, range(1, 3))
            wait_for_merge(site, federation.commit_updates())

    assert model.common[:3].tolist() == [1, 0.5, 0.5]


def join_process_group(rank, directory):
    timeout = datetime.timedelta(seconds=COLLECTIVE_TIMEOUT_SECONDS)
    store = distributed.FileStore(str(directory / "store"), 2)
    store.set(str(rank), "started")
    store.wait(["0", "1"])
    distributed.init_process_group("gloo", store=store, rank=rank, world_size=2, timeout=timeout)


def train_rank(rank, directory, site_directory, has_joined, is_sharded):
    join_process_group(rank, directory)
    module, seen_values = StepModel(), []
    if is_sharded:
        model = fully_shard(module, mesh=init_device_mesh("cpu", (2,)))
    else:
        model = nn.parallel.DistributedDataParallel(module)
    has_joined.set()

    def read_values(name):
        tensor = module.state_dict()[name]
        return (tensor.full_tensor() if is_sharded else tensor)[:9].tolist()

    def record_version(site):
        seen_values.append(read_values("common"))
        site.report_evaluation({"rank": rank}, example_count=1)

    with join_continuously(
        model, site_directory, COUNTS, steps_per_round=2, on_version=record_version
    ) as site:
        train_steps(site, model, range(rank, 8, 2))
        wait_for_merge(site, 1)
    with pytest.raises(BlockfedError), join_continuously(model, directory / "missing", COUNTS):
        pass
    torch.save(
        (read_values("common"), read_values("rare"), seen_values), directory / f"rank-{rank}.pt"
    )
    distributed.destroy_process_group()


@pytest.mark.parametrize("is_sharded", [False, True], ids=["ddp", "fsdp2"])
def test_ranks_merge_together_and_outlast_an_outage(tmp_path, is_sharded):
    with StepFederation(tmp_path) as federation:
        has_joined, (replica,) = CONTEXT.Event(), federation.cluster.replicas
        arguments = tmp_path, federation.enroll_site(), has_joined, is_sharded
        replica.pause()
        ranks = torch.multiprocessing.spawn(train_rank, arguments, nprocs=2, join=False)
        for process in ranks.processes:
            federation.callback(process.kill)
        assert has_joined.wait(TIMEOUT)
        time.sleep(COLLECTIVE_TIMEOUT_SECONDS + 1)
        replica.resume()
        federation.commit_updates()
        wait_until(lambda: ranks.join(1), TIMEOUT)
        federation.commit_updates()
        committed_values = federation.fetch_values("common", 9)

    assert committed_values == [0.5] * 4 + [0.25] * 4 + [0]  # the mean of two gradients
    for rank in range(2):
        common_values, rare_values, seen_values = torch.load(tmp_path / f"rank-{rank}.pt")
        assert common_values == committed_values
        assert rare_values == [0.5] * 8 + [0]
        assert seen_values == [[0] * 9, [0.5] * 4 + [0] * 5]
