"""Compare rules for "did this block train?" and measure what the probes of release 0.1.0 cost.

Run: python journal/alternatives/declaration_rules.py
"""

import statistics
import time

import torch
from hook_probes import GradientProbe, InputProbe
from torch import nn


class LowRankAdapter(nn.Module):
    def __init__(self):
        super().__init__()
        self.base = nn.Linear(8, 8).requires_grad_(False)
        self.down, self.up = nn.Linear(8, 2, bias=False), nn.Linear(2, 8, bias=False)
        nn.init.zeros_(self.up.weight)

    def forward(self, x):
        return self.base(x) + self.up(self.down(x))


class TwoStems(nn.Module):
    def __init__(self):
        super().__init__()
        self.first, self.second = nn.Linear(4, 8), nn.Linear(4, 8)

    def forward(self, x):
        return self.first(x[:, :4]) + self.second(x[:, 4:])


def build_mlp(has_bias):
    return nn.Sequential(nn.Linear(8, 8, has_bias), nn.Tanh(), nn.Linear(8, 8, has_bias))


def build_normalized():
    layers = nn.Linear(8, 8, False), nn.BatchNorm1d(8), nn.ReLU(), nn.Linear(8, 8, False)
    nn.init.normal_(layers[1].bias)
    return nn.Sequential(*layers)


def apply_rules(module, inputs):
    gradient_probe, input_probe = GradientProbe(module.parameters()), InputProbe(module)
    input_probe.reset()
    (module(inputs) - torch.randn(16, 8)).square().mean().backward()
    trainable = {key: value for key, value in module.named_parameters() if value.requires_grad}
    nonzero = {name: bool(value.grad.any()) for name, value in trainable.items()}
    weights = [nonzero[name] for name, value in trainable.items() if value.ndim > 1]
    has_bias_only_layer = any(
        flag and not nonzero[name.replace("bias", "weight")] for name, flag in nonzero.items()
    )
    return {
        "any gradient": any(nonzero.values()),
        "any weight": any(weights),
        "every weight": all(weights),
        "first weight": weights[0],
        "no bias-only layer": any(nonzero.values()) and not has_bias_only_layer,
        "gradient and input": gradient_probe.has_gradient and not input_probe.has_only_zeros,
    }


def compare_rules():
    zeros, data = torch.zeros(16, 8), torch.randn(16, 8)
    cases = {
        "zeros, no biases": (build_mlp(False), zeros, False),
        "zeros, biases": (build_mlp(True), zeros, False),
        "zeros, batch norm": (build_normalized(), zeros, False),
        "data": (build_mlp(True), data, True),
        "data, first LoRA step": (LowRankAdapter(), data, True),
        "data in one of two stems": (TwoStems(), data * (torch.arange(8) >= 4), True),
    }
    for name, (module, inputs, expected) in cases.items():
        results = apply_rules(module, inputs)
        print(f"{name}: wrong under", [rule for rule in results if results[rule] != expected])


def measure_overhead():
    layer = nn.TransformerEncoderLayer(256, 4, 1024, batch_first=True)
    model, inputs = nn.TransformerEncoder(layer, 6), torch.randn(8, 32, 256)

    def time_steps(mode):
        start = time.process_time()
        input_probe = InputProbe(model)
        gradient_probe = GradientProbe([] if mode == "no probes" else model.parameters())
        if mode != "no probes":
            input_probe.reset()
        for _ in range(10):
            model.zero_grad()
            (model(inputs).square().mean() * (mode != "zero gradients")).backward()
        gradient_probe.remove_hooks()
        return round((time.process_time() - start) * 100, 1)

    modes = ("no probes", "real gradients", "zero gradients")
    time_steps(modes[0])
    rows = [[time_steps(mode) for mode in modes] for _ in range(7)]
    for mode, durations in zip(modes, zip(*rows, strict=True), strict=True):
        print(f"{mode}: median {statistics.median(durations)} ms per step of {sorted(durations)}")


if __name__ == "__main__":
    torch.manual_seed(0)
    torch.set_num_threads(1)
    compare_rules()
    measure_overhead()
