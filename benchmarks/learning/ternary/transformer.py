"""A causal transformer whose parameters are one float32 vector, with bfloat16 matrix products."""

import math

import torch
from torch import Tensor
from torch.nn import functional

from benchmarks.learning.ternary.corpus import VOCABULARY_SIZE

SEQUENCE_LENGTH = 64
HEAD_SIZE = 64
BETAS = (0.9, 0.95)
WEIGHT_DECAY = 0.01


def normalize_features(features: Tensor, gain: Tensor) -> Tensor:
    return (functional.rms_norm(features, features.shape[-1:]) * (1 + gain.float())).bfloat16()


@torch.compile(dynamic=False)
def apply_layer(features: Tensor, attention_bias: Tensor, *weights: Tensor) -> Tensor:
    attention_gain, projection, attention_output, mlp_gain, expansion, contraction = weights
    projected = normalize_features(features, attention_gain) @ projection
    query, key, value = projected.unflatten(-1, (3, -1, HEAD_SIZE)).permute(2, 0, 3, 1, 4)
    scores = (query @ key.mT).float() * HEAD_SIZE**-0.5 + attention_bias
    attended = scores.softmax(-1).bfloat16() @ value
    features = features + attended.transpose(1, 2).flatten(2) @ attention_output
    return (
        features
        + functional.relu(normalize_features(features, mlp_gain) @ expansion).square() @ contraction
    )


@torch.compile(dynamic=True)
def apply_adamw(
    values: Tensor,
    rounded: Tensor,
    first: Tensor,
    second: Tensor,
    gradient: Tensor,
    factors: Tensor,
) -> None:
    learning_rate, first_correction, second_correction = factors
    first.lerp_(gradient.float(), 1 - BETAS[0])
    second.lerp_(gradient.float().square(), 1 - BETAS[1])
    direction = first / first_correction / ((second / second_correction).sqrt() + 1e-8)
    rounded.copy_(values.sub_(learning_rate * (direction + WEIGHT_DECAY * values)))


class Transformer:
    def __init__(self, width: int, depth: int, seed: int, device: str) -> None:
        layer = [
            (width,),
            (width, 3 * width),
            (width, width),
            (width,),
            (width, 4 * width),
            (4 * width, width),
        ]
        shapes = [(VOCABULARY_SIZE, width), *layer * depth, (width,), (width, VOCABULARY_SIZE)]
        self._sizes = [math.prod(shape) for shape in shapes]
        generator = torch.Generator().manual_seed(seed)
        tensors = [
            torch.randn(shape, generator=generator) * (0.02 if len(shape) > 1 else 0)
            for shape in shapes
        ]
        self.values = torch.cat([tensor.flatten() for tensor in tensors]).to(device)
        self._rounded = self.values.bfloat16()
        parts = self._rounded.split(self._sizes)
        self._weights = [
            part.view(shape).detach().requires_grad_()
            for part, shape in zip(parts, shapes, strict=True)
        ]
        distances = torch.arange(SEQUENCE_LENGTH)[:, None] - torch.arange(SEQUENCE_LENGTH)
        slopes = (
            0.5 ** torch.arange(1, width // HEAD_SIZE + 1)[:, None, None]
        )  # ALiBi: Press et al., 2022
        self._attention_bias = torch.where(distances < 0, -torch.inf, -slopes * distances).to(
            device
        )

    def load_values(self, values: Tensor) -> None:
        self._rounded.copy_(self.values.copy_(values))

    def compute_loss(self, rows: Tensor) -> Tensor:
        table, *layers, gain, output = self._weights
        features = functional.embedding(rows[:, :-1], table).float()
        for index in range(0, len(layers), 6):
            features = apply_layer(features, self._attention_bias, *layers[index : index + 6])
        logits = (normalize_features(features, gain) @ output).float()
        return functional.cross_entropy(logits.flatten(0, 1), rows[:, 1:].flatten())

    def train_step(
        self, rows: Tensor, moments: Tensor, step_number: int, learning_rate: float
    ) -> None:
        """Take AdamW step `step_number`, counted from 1. `moments` has two rows like `values`."""
        gradients = torch.autograd.grad(self.compute_loss(rows), self._weights)
        factors = self.values.new_tensor(
            [learning_rate, *(1 - beta**step_number for beta in BETAS)]
        )
        columns = (vector.split(self._sizes) for vector in (self.values, self._rounded, *moments))
        for *state, gradient in zip(*columns, gradients, strict=True):
            apply_adamw(*(part.detach() for part in state), gradient.flatten().detach(), factors)
