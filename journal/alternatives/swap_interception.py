"""Tries to notice the first write of a swap with a `TorchFunctionMode`, in order to copy first.

Usage: python journal/alternatives/swap_interception.py. See ../bugs/swap-at-an-exit.md.
"""

import contextlib
import time

import torch
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves


class WriteObserver(TorchFunctionMode):
    def __init__(self, model):
        super().__init__()
        self.addresses = {x.data_ptr() for x in model.parameters()}
        self.has_write = False

    def __torch_function__(self, function, types, args=(), kwargs=None):
        name = getattr(function, "__name__", "")
        if name in ("__set__", "__setitem__") or (name[-1:] == "_" and name[-2:] != "__"):
            targets = (x for x in tree_leaves(args[:1]) if isinstance(x, torch.Tensor))
            is_value_write = name != "__set__" or function.__self__.__name__ == "data"
            self.has_write |= is_value_write and any(
                x.data_ptr() in self.addresses for x in targets
            )
        return function(*args, **(kwargs or {}))


def measure_step(context):
    with context:
        started_at = time.process_time()
        for _ in range(30):
            model(inputs).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()
        return round((time.process_time() - started_at) / 30 * 1000, 1)


layer = nn.TransformerEncoderLayer(64, 4, 128, batch_first=True)
model, inputs = nn.TransformerEncoder(layer, 6), torch.randn(4, 16, 64)
optimizer, weight = torch.optim.AdamW(model.parameters()), model.layers[0].linear1.weight
measure_step(contextlib.nullcontext())
for _ in range(3):
    print("ms for a step:", *map(measure_step, (contextlib.nullcontext(), WriteObserver(model))))
with torch.no_grad():
    plain = model.eval()(inputs)
    with WriteObserver(model):
        print("evaluation is unchanged:", torch.equal(plain, model(inputs)))
SWAPS = {
    "copy_": lambda: weight.data.copy_(weight + 1),
    "data =": lambda: setattr(weight, "data", weight + 1),
    "load_state_dict": lambda: model.load_state_dict(model.state_dict()),
    "out=": lambda: torch.add(weight.data, 1, out=weight.data),
    "swap_tensors": lambda: torch.utils.swap_tensors(weight, nn.Parameter(weight + 1)),
    "assign=True": lambda: model.load_state_dict(model.state_dict(), assign=True),
}
for swap_name, swap in SWAPS.items():
    with (observer := WriteObserver(model)), torch.no_grad():
        swap()
    print(swap_name, "is noticed:", observer.has_write)
