"""Counts the misses and false refusals of rules that find a token table by value.

Apply table_value_check.patch, then run from the repository's root with seeds as arguments.
Needs scikit-learn. See journal/bugs/unrecognized-tables.md.
"""

import copy
import itertools
import sys
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import torch
from sklearn.datasets import load_digits
from torch import nn
from torch.nn import functional

from blockfed.site import unlisted_tables

VOCABULARY_SIZE, BATCH_SIZE, EXAMPLE_COUNTS = 2000, 32, (8, 128, 1792)
RULES = "sparse", "input_axis", "scattered", "scattered_95", "inputs", "inputs_and_delta"
OPTIMIZERS = {
    "sgd": lambda p: torch.optim.SGD(p, 0.05),
    "sgd_l2": lambda p: torch.optim.SGD(p, 0.01, momentum=0.9, weight_decay=1e-4),
    "adam": lambda p: torch.optim.Adam(p, 1e-3),
    "adam_l2": lambda p: torch.optim.Adam(p, 1e-3, weight_decay=1e-4),
    "adamw": lambda p: torch.optim.AdamW(p, 1e-3),
}


class BareTable(nn.Module):
    def __init__(self):
        super().__init__()
        self.values = nn.Parameter(torch.randn(VOCABULARY_SIZE, 32) * 0.1)

    def forward(self, tokens):
        return self.values[tokens].mean(1)


class LoraLinear(nn.Module):
    """The frozen weight is outside the state dict, as in a federation of adapters."""

    def __init__(self, width):
        super().__init__()
        self.frozen_weight = torch.randn(width, 32) / width**0.5
        self.down, self.up = nn.Linear(width, 8, bias=False), nn.Linear(8, 32, bias=False)
        nn.init.zeros_(self.up.weight)

    def forward(self, inputs):
        return inputs @ self.frozen_weight + self.up(self.down(inputs))


class Experts(nn.Module):
    def __init__(self, count):
        super().__init__()
        self.router = nn.Linear(32, count, bias=False)
        self.experts = nn.Parameter(torch.randn(count, 32, 32) / 6)

    def forward(self, inputs):
        scores, indexes = self.router(inputs).topk(2)
        return torch.einsum("bk,bkoi,bi->bo", scores.softmax(1), self.experts[indexes], inputs)


def append_head(*layers, width=32):
    return nn.Sequential(*layers, nn.ReLU(), nn.Linear(width, 1))


def create_mlp(inputs, width=32):
    return append_head(nn.Linear(inputs.shape[1], width), width=width), inputs


def generate_tables(count):
    def draw_tokens(size, length=30):
        frequencies = 1 / torch.arange(1.0, size + 1) ** 1.2
        return torch.multinomial(frequencies, count * length, True).view(count, length)

    def count_tokens(size, length=30):
        tokens = draw_tokens(size, length)
        return torch.zeros(count, size).scatter_add_(1, tokens, torch.ones(tokens.shape))

    size = VOCABULARY_SIZE
    counts = count_tokens(size)[:, torch.randperm(size)]
    inverse_frequencies = ((1 + count) / (1 + (counts > 0).sum(0))).log() + 1
    yield "token counts", *create_mlp(counts)
    yield "counts in frequency order", *create_mlp(count_tokens(size))
    yield "tf-idf", *create_mlp(functional.normalize(counts * inverse_frequencies))
    yield "logistic regression on counts", nn.Linear(size, 1), counts
    yield "500 diagnosis codes", *create_mlp(count_tokens(500, 5).clamp(max=1))
    yield "LoRA over counts", append_head(LoraLinear(size)), counts
    yield "indexed parameter", append_head(BareTable()), draw_tokens(size)
    yield "512 tokens, 512 hidden units", *create_mlp(count_tokens(512, 5), 512)
    yield "centered counts", *create_mlp(counts - counts.mean(0) - 1e-3)
    yield "counts after LayerNorm", append_head(nn.LayerNorm(size), nn.Linear(size, 32)), counts


def extract_features(digits):
    """Return the last ReLU layer of a digit classifier, with no imposed bias."""
    inputs, labels = map(torch.tensor, load_digits(return_X_y=True))
    encoder = nn.Sequential(nn.Linear(64, 256), nn.ReLU(), nn.Linear(256, 512), nn.ReLU())
    model = nn.Sequential(encoder, nn.Linear(512, 10))
    optimizer = torch.optim.Adam(model.parameters(), 1e-2)
    for batch in torch.randint(len(inputs), (300, BATCH_SIZE)):
        optimizer.zero_grad()
        functional.cross_entropy(model(inputs[batch].float() / 16), labels[batch]).backward()
        optimizer.step()
    return encoder(digits.flatten(1) / 16).detach()


def generate_ordinary_models(count):
    digits = torch.tensor(load_digits().images, dtype=torch.float32)[torch.randperm(1797)[:count]]
    images = functional.pad(functional.interpolate(digits[:, None] / 16, scale_factor=2), [6] * 4)
    dense, hidden = torch.randn(count, 32), nn.Linear(32, 512)
    hidden.bias.data -= 3 * torch.rand(512)
    encoder = nn.Sequential(nn.Conv2d(1, 8, 3, 2), nn.ReLU(), nn.Conv2d(8, 16, 3, 2), nn.ReLU())
    offsets = torch.arange(28) - torch.randint(4, 24, (2, count, 1))
    lesions = offsets[0, :, :, None] ** 2 + offsets[1, :, None] ** 2 <= 2

    def encode_categories(feature_count, level_count):
        frequencies = 1 / torch.arange(1.0, level_count + 1) ** 2
        levels = torch.multinomial(frequencies, count * feature_count, True).view(-1, count)
        columns = [torch.eye(level_count)[torch.randperm(level_count)][row] for row in levels]
        return torch.cat(columns, 1)

    yield "dense features", *create_mlp(torch.randn(count, 512))
    yield "digits with a border", *create_mlp(images.flatten(1))
    yield "lesion masks", *create_mlp(lesions.flatten(1).float())
    yield "CNN, flattened", append_head(encoder, nn.Flatten(), nn.Linear(576, 32)), images
    yield "dead ReLUs", append_head(hidden, nn.ReLU(), nn.Linear(512, 32)), dense
    yield "stored ReLU features", *create_mlp(features := hidden(dense).relu().detach())
    yield "LoRA after ReLU", append_head(LoraLinear(512)), features
    yield "stored features of a trained MLP", *create_mlp(extract_features(digits))
    yield "LoRA, dense inputs", append_head(LoraLinear(512)), torch.randn(count, 512)
    yield "one-hot, 10 x 5 levels", *create_mlp(encode_categories(10, 5))
    yield "one-hot, 60 x 5 levels", *create_mlp(encode_categories(60, 5))
    yield "one-hot, 15 x 30 levels", *create_mlp(encode_categories(15, 30))
    yield "8 experts", append_head(Experts(8)), dense
    yield "256 experts", append_head(Experts(256)), dense
    yield "position parameter", append_head(BareTable()), torch.arange(100).expand(count, -1)


def train_epoch(model, optimizer, inputs, labels):
    for batch in torch.randperm(len(inputs)).split(BATCH_SIZE):
        optimizer.zero_grad()
        functional.binary_cross_entropy_with_logits(model(inputs[batch]), labels[batch]).backward()
        optimizer.step()


def find_sparse_inputs(model, batch):
    """Return the weights whose input is at least 256 wide, and 90% one value in each example."""
    names, modules = set(), {module: name for name, module in model.named_modules()}

    def inspect_input(module, arguments):
        values = arguments[0]
        is_common = values == values.median(1, keepdim=True).values
        if values.shape[1] >= 256 and is_common.float().mean() >= 0.9:
            names.add(f"{modules[module]}.weight".lstrip("."))

    layers = [module for module in modules if isinstance(module, nn.Linear)]
    handles = [layer.register_forward_pre_hook(inspect_input) for layer in layers]
    model(batch)
    for handle in handles:
        handle.remove()
    return names


def apply_rules(base, model, inputs):
    """Yield each rule that refuses a tensor."""
    input_axes = unlisted_tables.list_input_axes({n: tuple(t.shape) for n, t in base.items()})
    if input_axes:
        yield "shape_only"
    sparse_inputs = find_sparse_inputs(model, inputs[:BATCH_SIZE])
    for (name, new), axis in itertools.product(model.state_dict().items(), (0, 1)):
        if new.ndim != 2 or new.shape[axis] < 256:
            continue
        mask = unlisted_tables.find_trained_slices(base[name].numpy(), new.numpy(), axis)
        is_sparse, is_input = unlisted_tables.is_sparse(mask), axis in input_axes.get(name, ())
        is_scattered = is_input and unlisted_tables.is_scattered(mask)
        verdicts = (
            is_sparse,
            is_sparse and is_input,
            is_sparse and is_scattered,
            is_scattered and mask.mean() <= 0.95,
            name in sparse_inputs,
            name in sparse_inputs and is_sparse and is_scattered,
        )
        yield from itertools.compress(RULES, verdicts)


def measure_seed(seed):
    """Judge each model's second round, which starts with the optimizer state of the first."""
    torch.manual_seed(seed)
    results, groups = [], {"table": generate_tables, "ordinary": generate_ordinary_models}
    for group, count in itertools.product(groups, EXAMPLE_COUNTS):
        for (name, initial, inputs), kind in itertools.product(groups[group](count), OPTIMIZERS):
            model = copy.deepcopy(initial)
            scores = inputs.flatten(1).float() @ torch.randn(inputs[0].numel(), 1)
            labels = (scores > scores.median()).float()
            optimizer = OPTIMIZERS[kind](model.parameters())
            train_epoch(model, optimizer, inputs, labels)
            base = copy.deepcopy(model.state_dict())
            train_epoch(model, optimizer, inputs, labels)
            results.append((group, name, count, kind, {"runs", *apply_rules(base, model, inputs)}))
    return results


def print_refusals(seeds):
    totals = defaultdict(Counter)
    with ProcessPoolExecutor(3) as pool:
        for group, name, count, kind, rules in itertools.chain(*pool.map(measure_seed, seeds)):
            for key in enumerate((name, f"{count:4} examples", kind, "all")):
                totals[group, *key].update([*rules, *([count] if "scattered" in rules else [])])
    columns = "runs", "shape_only", *RULES, *EXAMPLE_COUNTS  # the counts split "scattered"
    print("group", "case", *columns, sep=" | ")
    for (group, _, name), counts in sorted(totals.items()):
        print(group, name, *(counts[column] for column in columns), sep=" | ")


if __name__ == "__main__":
    print_refusals([int(argument) for argument in sys.argv[1:]] or [0])
