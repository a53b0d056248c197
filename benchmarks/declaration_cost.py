"""Times the decision of which blocks trained, for 604M float32 parameters in 4 blocks.

The reference is in pageable host memory. Usage: declaration_cost.py [device]
"""

import logging
import sys
import time

import torch
from torch import nn

from blockfed.model.config import parse_config
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.torch.declarations.declaration import BlockSelector
from blockfed.torch.module.binding import ModelBinding

BLOCK_COUNT, LAYER_COUNT, WIDTH = 4, 36, 2048
CHANGES = {
    "trained": lambda tensor: tensor.add_(torch.randn_like(tensor), alpha=1e-4),
    "frozen": lambda tensor: tensor,
    "decayed": lambda tensor: tensor.mul_(0.999),
}


@torch.no_grad()
def main() -> None:
    logging.disable()
    device = torch.device(sys.argv[1] if sys.argv[1:] else "cuda")
    with device:
        model = nn.ModuleList(
            nn.Sequential(*(nn.Linear(WIDTH, WIDTH) for _ in range(LAYER_COUNT)))
            for _ in range(BLOCK_COUNT)
        )
    reference = {name: value.to("cpu", copy=True) for name, value in model.state_dict().items()}
    headers = {name: TensorHeader(dtype="F32", shape=t.shape) for name, t in reference.items()}
    blocks = "".join(f'[[blocks]]\nname = "{i}"\ntensors = ["{i}.*"]\n' for i in range(BLOCK_COUNT))
    schema = build_schema(parse_config(f'name = "cost"\n{blocks}'), headers)
    binding, counts = ModelBinding(model, schema, ()), {block.name: 1 for block in schema.blocks}
    for name, apply_change in CHANGES.items():
        model.load_state_dict(reference)
        for parameter in model.parameters():
            apply_change(parameter)
        parameter.flatten()[0].item()  # waits for the device
        durations = []
        for _ in range(3):
            started_at = time.perf_counter()
            selection = BlockSelector().select_blocks(binding, reference.__getitem__, counts)
            durations.append(f"{time.perf_counter() - started_at:.3f}")
        print(f"{name}: {', '.join(durations)} s; {len(selection.example_counts)} blocks declared")


if __name__ == "__main__":
    main()
