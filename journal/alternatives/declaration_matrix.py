"""Counts the declaration's decisions for published architectures, by execution mode and input.

Run from the repository root: python -m journal.alternatives.declaration_matrix
"""

import itertools
import logging
from collections import Counter, defaultdict

import peft
import torch
import transformers
from torch import nn

from blockfed.torch import AmbiguousTrainingError
from blockfed.torch.declarations.declaration import BlockSelector
from tests.torch_adapter.architectures import OPTIMIZERS
from tests.torch_adapter.models import observe_round

CONFIG = """name = "matrix"
blocks = [
    { name = "encoder", tensors = ["encoder.*"], modalities = ["xray"] },
    { name = "projection", tensors = ["projection.*"], modalities = ["xray"] },
    { name = "other", tensors = ["other.*"], modalities = ["report"] },
    { name = "head", tensors = ["head.*"] },
]"""
SIZES = {"hidden_size": 16, "num_hidden_layers": 2, "num_attention_heads": 2}
TRANSFORMER = SIZES | {"intermediate_size": 32, "image_size": 16, "patch_size": 4}
STAGES = {"hidden_sizes": [16, 16], "depths": [1, 1]}
ARCHITECTURES = {
    "vit": TRANSFORMER,
    "clip_vision_model": TRANSFORMER,
    "swin": {"embed_dim": 8, "depths": [1, 1], "num_heads": [2, 2], "window_size": 2},
    "convnext": STAGES | {"num_stages": 2},
    "resnet": STAGES | {"embedding_size": 16},
    "bert": TRANSFORMER | {"vocab_size": 300},
    "llama": TRANSFORMER | {"vocab_size": 300, "num_key_value_heads": 2},
}
IMAGE_SHAPE = (4, 3, 16, 16)
INPUTS = {  # an image batch and a text batch
    "data": lambda: (torch.randn(IMAGE_SHAPE), torch.randint(300, (4, 6))),
    "zeros": lambda: (torch.zeros(IMAGE_SHAPE), torch.zeros(4, 6).long()),
    "placeholder": lambda: (torch.full(IMAGE_SHAPE, -2.1), torch.tensor([[101, 102, 0]] * 4)),
}


class Model(nn.Module):
    def __init__(self, architecture, has_lora):
        super().__init__()
        config = transformers.AutoConfig.for_model(architecture, **ARCHITECTURES[architecture])
        self.encoder = transformers.AutoModel.from_config(config)
        if has_lora:
            lora_config = peft.LoraConfig(target_modules="all-linear", lora_dropout=0.1)
            self.encoder = peft.get_peft_model(self.encoder, lora_config)
        self.projection, self.other, self.head = (nn.Linear(16, 16) for _ in range(3))

    def forward(self, inputs, other_inputs):
        states = self.encoder(inputs).last_hidden_state
        features = states.mean((2, 3) if states.ndim == 4 else 1)
        return self.head(self.projection(features) + self.other(other_inputs))


def run_round(architecture, has_lora, input_name, mode, optimizer_name, step_count):
    def train_model(model):
        torch.compiler.reset()
        optimizer = OPTIMIZERS[optimizer_name](model.parameters())
        forward = torch.compile(model, backend="eager") if mode == "compiled" else model
        for _ in range(step_count):
            inputs = INPUTS[input_name]()["vocab_size" in ARCHITECTURES[architecture]]
            (forward(inputs, torch.randn(4, 16)) - torch.randn(4, 16)).square().mean().backward()
            optimizer.step()
            optimizer.zero_grad()

    torch.manual_seed(0)
    model, selector = Model(architecture, has_lora).train(), BlockSelector()
    try:
        blocks = observe_round(
            model, train_model, CONFIG, selector=selector, are_steps_visible=mode != "values"
        )
    except AmbiguousTrainingError:
        return "error"
    finally:
        selector.close()
    assert blocks >= {"other", "head"}
    return {4: "declared", 3: "one declared", 2: "excluded"}[len(blocks)]


def main():
    logging.disable()
    for mode, has_lora, input_name in itertools.product(
        ["eager", "values", "compiled"], [False, True], INPUTS
    ):
        runs = [("adamw", 4)] + [("adamw", 1), ("sgd", 4), ("adam_l2", 4)] * (mode != "compiled")
        results = defaultdict(Counter)
        for architecture, run in itertools.product(ARCHITECTURES, runs):
            if not (has_lora and architecture == "resnet"):  # it has no linear layer
                results[run_round(architecture, has_lora, input_name, mode, *run)][
                    architecture
                ] += 1
        summary = {result: dict(counts) for result, counts in results.items()}
        print(f"{mode}, {has_lora=}, {input_name}: {summary}", flush=True)


if __name__ == "__main__":
    main()
