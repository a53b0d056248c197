"""Six sites train a LoRA adapter at the drafted defaults. Prints each norm over the lower median.

Usage: python journal/alternatives/lora_norms.py
"""

import statistics
import tempfile
from pathlib import Path

import peft
import torch
from torch.nn.utils import parameters_to_vector
from torch.optim import SGD, AdamW
from transformers import BertConfig, BertForSequenceClassification, get_scheduler

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model

ROUND_COUNT = 4
# Of each site: the optimizer, its learning rate, its warm-up steps, and the steps in a round.
RECIPES = {
    "equal": [(AdamW, 2e-4, 0, 8)] * 6,
    "warm-up, 2 to 64 steps": [(AdamW, 2e-4, 500, 2 << index) for index in range(6)],
    "5e-5 to 1e-3": [(AdamW, rate, 0, 8) for rate in (5e-5, 5e-5, 5e-5, 5e-5, 2e-4, 1e-3)],
    "one without warm-up": [(AdamW, 2e-4, 500, 8)] * 5 + [(AdamW, 2e-4, 0, 8)],
    "AdamW among SGD": [(SGD, 1e-2, 0, 8)] * 5 + [(AdamW, 1e-3, 0, 8)],
}


def build_model():
    torch.manual_seed(0)
    sizes = {"hidden_size": 48, "intermediate_size": 96, "num_hidden_layers": 2}
    network = BertForSequenceClassification(BertConfig(vocab_size=100, **sizes))
    return peft.get_peft_model(network, peft.LoraConfig(task_type="SEQ_CLS"))


def train_rounds(directory, seed, optimizer_type, rate, warmup_step_count, step_count):
    """Yield each round's norm, and whether the update was accepted."""
    model, generator = build_model(), torch.Generator().manual_seed(seed)
    parameters = [x for x in model.parameters() if x.requires_grad]
    optimizer = optimizer_type(parameters, lr=rate)
    scheduler = get_scheduler("constant_with_warmup", optimizer, warmup_step_count)
    for training_round in join_federation(model, directory, round_count=ROUND_COUNT, timeout=120):
        start = parameters_to_vector(parameters).detach()
        for _ in range(step_count):
            tokens = torch.randint(1, 100, (8, 8), generator=generator)
            model(tokens, labels=tokens[:, 0] % 2).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
            scheduler.step()
        norm = float(torch.dist(parameters_to_vector(parameters).detach(), start))
        yield norm, training_round.submit({"base_model": 5000}) is not None


def run_federation(directory, recipes):
    paths = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(build_model(), paths[1], paths[0])
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        sites = [train_rounds(cluster.enroll_site(f"s{i}"), i, *x) for i, x in enumerate(recipes)]
        for results in zip(*sites, strict=True):
            norms, verdicts = zip(*results, strict=True)
            ledger = cluster.operator.get_record(cluster.close_round()).ledger
            ratio = max(norms) / statistics.median_low(norms)
            holds = [x.hold_reason.value for x in ledger.blocks.values() if x.hold_reason]
            print(f"  {ratio=:.1f}, {verdicts.count(False)} refused, {holds=}")


if __name__ == "__main__":
    for name, recipes in RECIPES.items():
        print(name)
        with tempfile.TemporaryDirectory() as directory:
            run_federation(Path(directory), recipes)
