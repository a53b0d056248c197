"""Snapshots, merges and FSDP2 on a GPU."""

import logging
import types

import pytest
import torch
from torch import distributed
from torch.distributed.fsdp import CPUOffloadPolicy, fully_shard
from torch.testing import assert_close

from blockfed.torch import join_continuously
from blockfed.torch.tensors.snapshot import Snapshot
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepFederation,
    StepModel,
    train_steps,
    wait_for_merge,
)

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a CUDA device")


def test_snapshot_waits_for_a_step_on_another_stream():
    snapshot, values = Snapshot(), torch.zeros(1024, device="cuda")
    snapshot.capture_tensors({"values": values.add_(1)})  # a first call synchronizes anyway
    with torch.cuda.stream(torch.cuda.Stream()):
        torch.cuda._sleep(10**9)
        values.add_(1)

    snapshot.capture_tensors({"values": values})

    assert (snapshot.tensors["values"] == 2).all()


def test_snapshot_works_if_page_locking_fails(monkeypatch, caplog):
    register = torch.cuda.cudart().cudaHostRegister
    runtime = types.SimpleNamespace(cudaHostRegister=lambda *_: register(0, 0, 0))
    monkeypatch.setattr(torch.cuda, "cudart", lambda: runtime)
    snapshot, values = Snapshot(), torch.randn(1024, device="cuda")

    with caplog.at_level(logging.WARNING):
        snapshot.capture_tensors({"values": values})

    assert "cannot page-lock" in caplog.text
    assert_close(snapshot.tensors["values"] + 1, (values + 1).cpu())


def test_forked_workers_may_read_and_free_a_snapshot():
    snapshots, values = [Snapshot()], torch.ones(100, device="cuda")
    snapshots[0].capture_tensors({"values": values})

    def free_snapshot(_):
        return float(snapshots.pop().tensors["values"].sum())

    loader = torch.utils.data.DataLoader(
        [0], num_workers=1, collate_fn=free_snapshot, multiprocessing_context="fork"
    )
    assert list(loader) == [100]
    snapshots[0].capture_tensors({"values": values + 1})
    assert (snapshots[0].tensors["values"] == 2).all()


def test_frozen_tensor_is_recognized_until_it_changes():
    snapshot, values = Snapshot(), torch.randn(1024, device="cuda")
    snapshot.capture_tensors({"values": values})
    assert snapshot.is_frozen("values", values)
    values.data[5] += 1
    assert not snapshot.is_frozen("values", values)


@pytest.mark.parametrize(
    "sharding",
    [None, {}, {"offload_policy": CPUOffloadPolicy()}],
    ids=["whole", "fsdp2", "offload"],
)
def test_continuous_site_merges_and_carries_its_steps(tmp_path, sharding):
    model = StepModel()
    with StepFederation(tmp_path) as federation:
        if sharding is None:
            model.cuda()
        else:
            distributed.init_process_group("nccl", f"file://{tmp_path}/store", rank=0, world_size=1)
            federation.callback(distributed.destroy_process_group)
            fully_shard(model, **sharding)
        options = {"steps_per_round": 2, "timeout": TIMEOUT}
        with join_continuously(model, federation.enroll_site(), COUNTS, **options) as site:
            train_steps(site, model, range(3))
            wait_for_merge(site, federation.commit_updates())
            train_steps(site, model, [3])
        federation.commit_updates()

        assert federation.fetch_values("common", 5) == [1, 1, 0.5, 1, 0]
