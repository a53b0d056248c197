"""Counts the rounds in which the check for stale weights raises, on digits split by label.

python -m benchmarks.learning.stale_weights
"""

import functools
import itertools

import torch
from sklearn.datasets import load_digits
from torch import nn

from blockfed.client.version_cache import Version
from blockfed.model.config import parse_config
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.torch import StaleWeightsError
from blockfed.torch.module.binding import ModelBinding
from blockfed.torch.optim.optimizers import discover_optimizers
from blockfed.torch.stale_weights.revert_check import RevertCheck
from tests.torch_adapter import optimizers

CONFIG = """
name = "digits"
blocks = [{ name = "hidden", tensors = ["0.*"] }, { name = "head", tensors = ["2.*"] }]
"""
SITE_COUNT, ROUND_COUNT = 3, 12


class HiddenMasterWeights(optimizers.ManualSGD):
    def step(self):
        self.masters = getattr(self, "masters", None) or [x.data.clone() for x in self.parameters]
        for parameter, master in zip(self.parameters, self.masters, strict=True):
            parameter.data.copy_(master.sub_(parameter.grad, alpha=self.lr))


OPTIMIZERS = [
    (torch.optim.Adam, 0.01),
    (torch.optim.LBFGS, 0.5),
    (optimizers.ManualSGD, 0.1),
    (optimizers.ManualSGD, 1.0),
    (optimizers.MasterWeights, 0.3),
    (optimizers.Lookahead, 0.3),
    (optimizers.create_schedule_free, 1.0),
    (HiddenMasterWeights, 0.1),
    (optimizers.HiddenLookahead, 0.1),
]


def compute_gradient(model, inputs, labels):
    model.zero_grad()
    loss = nn.functional.cross_entropy(model(inputs), labels)
    loss.backward()
    return loss.detach()


def count_errors(create_optimizer, learning_rate, step_count, inputs, labels):
    torch.manual_seed(0)
    models = [
        nn.Sequential(nn.Linear(64, 64), nn.ReLU(), nn.Linear(64, 10)) for _ in range(SITE_COUNT)
    ]
    arrays = {name: value.numpy().copy() for name, value in models[0].state_dict().items()}
    headers = {name: TensorHeader(dtype="F32", shape=arrays[name].shape) for name in arrays}
    schema, error_count = build_schema(parse_config(CONFIG), headers), 0
    sites = [
        (
            ModelBinding(x, schema, []),
            RevertCheck(),
            create_optimizer(x.parameters(), learning_rate),
        )
        for x in models
    ]
    discover_optimizers()
    for number in range(ROUND_COUNT):
        for site_index, (binding, check, optimizer) in enumerate(sites):
            with check.record_load(binding, Version(number, "", {}, arrays, None)):
                binding.load_version(arrays)
            rows = (labels % SITE_COUNT == site_index).nonzero()[:, 0]
            for batch in rows[torch.randint(len(rows), (step_count, 32))]:
                closure = functools.partial(
                    compute_gradient, binding.model, inputs[batch], labels[batch]
                )
                if isinstance(optimizer, torch.optim.LBFGS):
                    optimizer.param_groups[0] |= {"max_iter": 3, "history_size": 3}
                    optimizer.step(closure)
                else:
                    closure()
                    optimizer.step()
            try:
                check.verify(binding)
            except StaleWeightsError:
                error_count += 1
        arrays = {
            key: sum(x.state_dict()[key].numpy() for x in models) / SITE_COUNT for key in arrays
        }
    return error_count


if __name__ == "__main__":
    pixels, digits = map(torch.tensor, load_digits(return_X_y=True))
    for (create, rate), steps in itertools.product(OPTIMIZERS, (4, 50)):
        count = count_errors(create, rate, steps, pixels.float() / 16, digits)
        print(f"{create.__name__}, lr {rate}, {steps} steps: {count} of {SITE_COUNT * ROUND_COUNT}")
