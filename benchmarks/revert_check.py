"""Measures what the check for stale weights adds to a step, and the search for copies to a load.

python -m benchmarks.revert_check [DEVICE]
"""

import sys
import timeit

import torch
from torch import nn

from blockfed.client.version_cache import Version
from blockfed.model.config import parse_config
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.optim.optimizers import discover_optimizers
from blockfed.torch.optim.weight_copies import TensorWriter
from blockfed.torch.stale_weights.revert_check import RevertCheck

BLOCK_COUNT = 8
LAYER_COUNT = 96  # in each block


def main(device="cpu"):
    model = nn.ModuleList(
        nn.ModuleList(nn.Linear(256, 256) for _ in range(LAYER_COUNT)) for _ in range(BLOCK_COUNT)
    ).to(device)
    arrays = {name: value.cpu().numpy() + 1 for name, value in model.state_dict().items()}
    headers = {name: TensorHeader(dtype="F32", shape=arrays[name].shape) for name in arrays}
    blocks = ",".join(f'{{ name = "b{i}", tensors = ["{i}.*"] }}' for i in range(BLOCK_COUNT))
    schema = build_schema(parse_config(f'name = "check"\nblocks = [{blocks}]'), headers)
    binding, check = ModelBinding(model, schema, []), RevertCheck()
    optimizer = torch.optim.AdamW(model.parameters())
    with check.record_load(binding, Version(0, "", {}, arrays, None)):
        binding.load_version(arrays)
    sampled = [x.data for sampler in check._samplers.values() for x in sampler.tensors.values()]

    def observe_step():
        check.record_step_start(optimizer)
        torch._foreach_add_(sampled, 1e-3)
        check.record_step(optimizer)
        check.finish_step()

    for label, function, count in [
        ("each step", observe_step, 64),
        ("joining", discover_optimizers, 1),
        ("each load and snapshot", lambda: TensorWriter(model), 1),
    ]:
        seconds = timeit.repeat(function, number=count, repeat=3)
        print(f"{label}: {1e3 * min(seconds) / count:.1f}-{1e3 * max(seconds) / count:.1f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:])
