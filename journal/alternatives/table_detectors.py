"""Rules that could find an unlisted table, and rules that could hide an upload's changed rows.

Run from the repository's root; needs scikit-learn. See journal/bugs/unrecognized-tables.md.
"""

import numpy as np
import torch
from sklearn.datasets import load_digits
from torch import nn
from torch.nn import functional

from blockfed.codec.kernels import encode_values
from blockfed.model.codec import Encoding

EXAMPLE_COUNT, VOCABULARY_SIZE, BATCH_SIZE = 512, 2048, 32


def generate_inputs():
    """Yield a name, whether the inputs are tokens, and the inputs of a trained linear layer."""
    frequencies = 1 / torch.arange(1.0, VOCABULARY_SIZE + 1) ** 1.5
    tokens = torch.multinomial(frequencies.expand(EXAMPLE_COUNT, -1), 30, replacement=True)
    counts = torch.zeros(EXAMPLE_COUNT, VOCABULARY_SIZE).scatter_add_(
        1, tokens, torch.ones(tokens.shape)
    )
    yield "token counts", True, counts
    inverse_frequencies = (EXAMPLE_COUNT / (1 + (counts > 0).sum(0))).log().abs()
    yield "tf-idf", True, functional.normalize(counts * inverse_frequencies)
    yield "centered token counts", True, counts - 30 * frequencies / frequencies.sum()
    digits = torch.tensor(load_digits().images[:EXAMPLE_COUNT], dtype=torch.float32)
    images = functional.pad(functional.interpolate(digits[:, None], scale_factor=2), [6] * 4)
    yield "digits with a black border", False, images.flatten(1) / 16
    yield "binary masks", False, (images.flatten(1) > 8).float()
    encoder = nn.Sequential(nn.Conv2d(1, 8, 3), nn.ReLU(), nn.Conv2d(8, 8, 3), nn.ReLU())
    encoder[2].bias.data -= 0.1
    yield "frozen ReLU features", False, encoder(images / 16).flatten(1).detach()
    yield "dense features", False, torch.randn(EXAMPLE_COUNT, 512)


def train_layer(layer, inputs, weight_decay, row_count=None):
    """Return the weight's delta after one epoch, in which `row_count` outputs have labels."""
    base = layer.weight.detach().clone()
    optimizer = torch.optim.AdamW(layer.parameters(), lr=1e-3, weight_decay=weight_decay)
    for batch in inputs.split(BATCH_SIZE):
        outputs = layer(batch)[:, :row_count]
        optimizer.zero_grad()
        (outputs - torch.randn_like(outputs)).square().mean().backward()
        optimizer.step()
    return layer.weight.detach() - base


def compare_detectors():
    print("inputs, tokens, zero columns, zero inputs, integer inputs")
    for name, has_tokens, inputs in generate_inputs():
        delta = train_layer(nn.Linear(inputs.shape[1], 16), inputs, weight_decay=0)
        shares = [(~delta.any(0)).float().mean(), (inputs == 0).float().mean()]
        is_integer = bool((inputs == inputs.round()).all())
        print(name, has_tokens, *(f"{share:.2f}" for share in shares), is_integer, sep=", ")


def compare_upload_sizes():
    print("weight decay, trained rows, zero rows, compressed share of float32")
    for weight_decay in (0, 0.01):
        for row_count in (5, 40, 100):
            layer, inputs = nn.Linear(2048, 100), torch.randn(EXAMPLE_COUNT, 2048)
            delta = train_layer(layer, inputs, weight_decay, row_count).numpy()
            size = len(encode_values(delta.reshape(-1), Encoding.LOSSLESS).content)
            zero_row_count = np.count_nonzero(~delta.any(1))
            print(weight_decay, row_count, zero_row_count, f"{size / delta.nbytes:.2f}", sep=", ")


if __name__ == "__main__":
    torch.manual_seed(0)
    compare_detectors()
    compare_upload_sizes()
