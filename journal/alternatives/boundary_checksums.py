"""Times the options for a boundary's checksums, and lists the edits that each one misses.

    python journal/alternatives/boundary_checksums.py [DEVICE] [WIDTH] [LAYER_COUNT]

On a CUDA device it also counts kernels and peak memory, and fails at any synchronization.
"""

import statistics
import sys
import time

import torch
from torch import nn

from blockfed.torch.boundaries.boundary import Boundary
from blockfed.torch.tensors.arrays import compute_checksum
from blockfed.torch.tensors.checksums import COLUMN_COUNT, ChecksumReader, _split_evenly

EDITS = {
    "halve": lambda x: x.mul_(0.5),
    "negate": lambda x: x.neg_(),
    "swap rows": lambda x: x[1:3].copy_(x[1:3].flip(0)),
    "one bit": lambda x: x.view(torch.int32)[1, 1].bitwise_xor_(1),
}


def build_options(tensors):
    vectors = [x.view(-1) for x in tensors]
    words, samples = [x.view(torch.int64) for x in vectors], [x[:256] for x in vectors]
    groups, reader = _split_evenly(vectors), ChecksumReader()
    return {
        "32-bit sum of each tensor": lambda: list(map(compute_checksum, tensors)),
        "64-bit sum of each tensor": lambda: [x.sum() for x in words],
        "_foreach_norm": lambda: torch._foreach_norm(tensors),
        "256 elements of each tensor": lambda: [torch.cat(samples)],
        "one cat and sum": lambda: [torch.cat(words).sum()],
        "16 cats and column sums": lambda: [
            torch.cat(x).view(torch.int64).view(-1, COLUMN_COUNT).sum(0) for x in groups
        ],
        "ChecksumReader": lambda: reader.compute_checksums(tensors),
    }


def list_missed_edits(function, tensor):
    def read_checksums():
        return [x if isinstance(x, int) else x.tolist() for x in function()]

    original, expected, names = tensor.clone(), read_checksums(), []
    for name, edit in EDITS.items():
        edit(tensor)
        names += [name] * (read_checksums() == expected)
        tensor.copy_(original)
        assert read_checksums() == expected
    return names


def describe_cost(function, is_cuda):
    clock, seconds = time.perf_counter if is_cuda else time.process_time, []
    for _ in range(15):
        started_at = clock()
        function()
        if is_cuda:
            torch.cuda.synchronize()
        seconds.append(clock() - started_at)
    description = f"{1e3 * statistics.median(seconds):.2f} ms"
    if not is_cuda:
        return description
    torch.cuda.reset_peak_memory_stats()
    with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
        torch.cuda.set_sync_debug_mode("error")
        function()
        torch.cuda.set_sync_debug_mode("default")
        torch.cuda.synchronize()
    kernel_count = sum(event.device_type.name == "CUDA" for event in profile.events())
    peak_bytes = torch.cuda.max_memory_allocated() - torch.cuda.memory_allocated()
    return f"{description}, {kernel_count} kernels, {peak_bytes / 2**20:.0f} MiB"


def main(device="cpu", width=384, layer_count=24):
    with torch.device(device):
        layers = [
            nn.Sequential(nn.Linear(int(width), int(width)), nn.BatchNorm1d(int(width)))
            for _ in range(int(layer_count))
        ]
    model, is_cuda = nn.Sequential(*layers), device.startswith("cuda")
    tensors = [x.detach() for x in model.parameters()]
    print(f"{len(tensors)} tensors, {sum(x.numel() for x in tensors) / 1e6:.1f}M parameters")
    for name, function in build_options(tensors).items():
        missed_edits = list_missed_edits(function, tensors[0])
        print(f"{name}: {describe_cost(function, is_cuda)}; misses {missed_edits}")
    boundary = Boundary(model)
    print(f"record_state, with buffers: {describe_cost(boundary.record_state, is_cuda)}")
    started_at = time.perf_counter()
    boundary.copy_values()
    print(f"copy_values: {time.perf_counter() - started_at:.2f} s")
    tensors[0].neg_()
    assert not boundary.matches_module()
    assert boundary.restore_values()
    assert boundary.matches_module()


if __name__ == "__main__":
    main(*sys.argv[1:])
