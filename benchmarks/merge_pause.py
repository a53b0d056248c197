"""Measures how long a snapshot and a merge pause training, and the memory that they need.

    python -m benchmarks.merge_pause [DEVICE] [LAYER_COUNT]

36 layers have 604M float32 parameters. Each round checks the merged values of one layer.
"""

import re
import sys
import tempfile
import time
from pathlib import Path

import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, write_initial_model

CONFIG = """
name = "pause"
rounds = { min_contributors = 1, close_when_complete = true }
has_table.all = false
blocks = [{ name = "all", tensors = ["*"] }]
"""
ROUND_COUNT = 4
STEP_COUNT = 1000  # the polls for a merge then stay below the limit on carried steps


def read_memory_mib(key):
    return int(re.search(rf"{key}:\s+(\d+)", Path("/proc/self/status").read_text())[1]) >> 10


def measure_rounds(model, site):
    optimizer, weight = torch.optim.SGD(model.parameters(), lr=0.1), model[-1].weight

    def train_step():
        optimizer.zero_grad(set_to_none=False)
        inputs = torch.randn(8, 4096, device=weight.device)
        sum(layer(inputs).square().mean() for layer in model).backward()
        optimizer.step()
        return weight.detach()[::64].to("cpu", copy=True)  # also synchronizes the device

    def time_finish_step():
        started_at = time.monotonic()
        site.finish_step()
        return time.monotonic() - started_at

    for number in range(1, ROUND_COUNT + 1):
        for _ in range(STEP_COUNT - 1):
            site.finish_step()
        snapshot, snapshot_seconds = train_step(), time_finish_step()
        live = train_step()
        if weight.is_cuda:
            torch.cuda.reset_peak_memory_stats()
        while site.base_version < number:
            time.sleep(0.05)
            merge_seconds = time_finish_step()
        expected = snapshot + (live - snapshot) / 2
        torch.testing.assert_close(weight.detach()[::64].cpu(), expected, rtol=0, atol=1e-8)
        extra_bytes = weight.is_cuda and (
            torch.cuda.max_memory_allocated() - torch.cuda.memory_allocated()
        )
        print(
            f"round {number}: snapshot {snapshot_seconds:.3f} s, merge {merge_seconds:.3f} s, "
            f"{extra_bytes >> 20} MiB of additional GPU memory",
            flush=True,
        )


def main(device="cuda", layer_count=36):
    model = nn.ModuleList(nn.Linear(4096, 4096, device=device) for _ in range(int(layer_count)))
    with tempfile.TemporaryDirectory() as directory:
        paths = Path(directory, "federation.toml"), Path(directory, "model.safetensors")
        paths[0].write_text(CONFIG)
        write_initial_model(model, paths[1], paths[0])
        with LocalCluster(*paths, Path(directory, "cluster"), replica_count=1) as cluster:
            site_directory, counts = cluster.enroll_site("site"), {"examples": 1}
            for parameter in model.parameters():
                parameter.grad = torch.zeros_like(parameter)
            torch.optim.SGD(model.parameters()).step()  # imports PyTorch's compiler
            Path("/proc/self/clear_refs").write_text("5")  # resets the peak
            baseline_mib = read_memory_mib("VmRSS")
            with join_continuously(
                model, site_directory, counts, steps_per_round=STEP_COUNT
            ) as site:
                measure_rounds(model, site)
    model_mib = sum(parameter.nbytes for parameter in model.parameters()) >> 20
    print(f"{read_memory_mib('VmHWM') - baseline_mib} MiB of host memory for {model_mib} MiB")


if __name__ == "__main__":
    main(*sys.argv[1:])
