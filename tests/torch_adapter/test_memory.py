import multiprocessing
import re
import sys
import tempfile
from pathlib import Path

import pytest
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from blockfed.torch.tensors.snapshot import carry_change

CONFIG = """
name = "memory"
rounds = { min_contributors = 1, close_when_complete = true }
has_table.all = false
blocks = [{ name = "all", tensors = ["*"] }]
"""


def build_model(dtype):
    return nn.Sequential(*(nn.Linear(2048, 2048, dtype=dtype) for _ in range(12)))


def read_memory_bytes(key):
    return int(re.search(rf"{key}:\s+(\d+)", Path("/proc/self/status").read_text())[1]) << 10


def measure_peak_memory(site_directory, dtype, is_continuous):
    """Return the peak resident bytes of two rounds, beyond those of training alone."""
    torch.set_num_threads(1)
    model = build_model(dtype)
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)

    def train_model():
        optimizer.zero_grad(set_to_none=False)
        # This loss has no gradient temporaries, which fragment the heap by up to 160 MiB.
        model(torch.ones(1, 2048, dtype=dtype))
        sum(parameter.sum() for parameter in model.parameters()).backward()
        optimizer.step()

    for _ in range(2):
        train_model()
    training_bytes = read_memory_bytes("VmHWM")
    if is_continuous:
        with join_continuously(model, site_directory, {"examples": 1}, steps_per_round=1) as site:
            while site.base_version < 2:
                train_model()
                site.finish_step()
    else:
        for training_round in join_federation(model, site_directory, round_count=2, timeout=120):
            train_model()
            assert training_round.submit({"examples": 1})
    return read_memory_bytes("VmHWM") - training_bytes


@pytest.mark.parametrize("shape", [(), (0, 3), (1, 40), (23, 5)])
def test_merge_in_chunks_equals_the_formula(monkeypatch, shape):
    monkeypatch.setattr("blockfed.torch.tensors.snapshot.CHUNK_ELEMENT_COUNT", 16)
    start, live, snapshot = torch.randn(3, *shape)
    expected = start + (live - snapshot) / 2

    carry_change(start, live, snapshot, 0.5)

    assert torch.equal(snapshot, expected)


@pytest.mark.skipif(sys.platform != "linux", reason="reads /proc")
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16], ids=str)
@pytest.mark.parametrize("is_continuous", [False, True], ids=["rounds", "continuous"])
def test_site_holds_one_copy_of_its_blocks_and_one_snapshot(tmp_path, dtype, is_continuous):
    model = build_model(dtype)
    block_bytes = sum(parameter.nbytes for parameter in model.parameters())
    paths = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(model, paths[1], paths[0])

    with (
        tempfile.TemporaryDirectory(dir=tmp_path) as directory,
        LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster,
        multiprocessing.get_context("spawn").Pool(1) as pool,
    ):
        arguments = cluster.enroll_site("site"), dtype, is_continuous
        peak_bytes = pool.apply(measure_peak_memory, arguments)

    print(f"{peak_bytes >> 20} MiB for {block_bytes >> 20} MiB of blocks")
    assert peak_bytes < (
        2 * block_bytes + (176 << 20) if is_continuous else block_bytes + (96 << 20)
    )
