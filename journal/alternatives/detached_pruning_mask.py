"""Gives pruned parameters their plain names during each of blockfed's calls under Lightning.

Usage: python -m journal.alternatives.detached_pruning_mask. See ../bugs/pruning-mask.md.
"""

import contextlib
import tempfile
import time
from pathlib import Path

import lightning.pytorch as lightning
import torch
from torch import nn
from torch.nn.utils import prune

from blockfed import BlockfedError, Client
from blockfed.testing import LocalCluster
from blockfed.torch import write_initial_model
from blockfed.torch.lightning import FederationCallback

CONFIG = """
name = "pruning"
rounds = { min_contributors = 1, duration_seconds = 3600 }
blocks = [{ name = "all", tensors = ["*"] }]
"""


@contextlib.contextmanager
def detach_masks(model):
    masks = {}
    for layer in model.modules():
        for hook in layer._forward_pre_hooks.values():
            if isinstance(hook, prune.BasePruningMethod):
                name = hook._tensor_name
                masks[layer, hook] = layer._buffers.pop(f"{name}_mask")
                del vars(layer)[name]
                layer._parameters[name] = layer._parameters.pop(f"{name}_orig")
    try:
        yield
    finally:
        for (layer, hook), mask in masks.items():
            name = hook._tensor_name
            layer._parameters[f"{name}_orig"] = layer._parameters.pop(name)
            layer._buffers[f"{name}_mask"] = mask
            hook(layer, ())


class DetachingCallback(FederationCallback):
    def on_train_batch_end(self, trainer, module, *arguments):
        with detach_masks(module):
            super().on_train_batch_end(trainer, module, *arguments)

    def on_train_end(self, trainer, module):
        with detach_masks(module):
            super().on_train_end(trainer, module)


class Module(lightning.LightningModule):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(16, 16)

    def training_step(self, batch):
        return (self.layer(batch) - batch).square().mean()

    def on_train_epoch_start(self):
        time.sleep(1)
        losses.append(evaluate_version(cluster.close_round()))
        time.sleep(1)

    def configure_optimizers(self):
        return torch.optim.AdamW(self.parameters(), 0.01)


def evaluate_version(number):
    with Client(site_directory) as client:
        tensors = client.fetch_version(number).tensors
    (plain := Module()).load_state_dict({name: torch.tensor(x) for name, x in tensors.items()})
    return round(plain.training_step(rows).item(), 3)


def evaluate_module(_):
    with torch.no_grad():
        module.training_step(rows)


for case in ("default", "without_rewind", "on_version", "average"):
    torch.manual_seed(0)
    rows = torch.randn(256, 16)
    with tempfile.TemporaryDirectory() as name:
        paths = Path(name, "federation.toml"), Path(name, "model.safetensors")
        paths[0].write_text(CONFIG)
        write_initial_model(module := Module(), paths[1], paths[0])
        with LocalCluster(*paths, Path(name, "cluster"), 1, 1) as cluster:
            site_directory, losses = cluster.enroll_site("site"), []
            options = {"on_version": evaluate_module} if case == "on_version" else {}
            callbacks = [
                DetachingCallback(site_directory, {"all": 256}, steps_per_round=40, **options),
                lightning.callbacks.ModelPruning(
                    "l1_unstructured", amount=0.2, use_lottery_ticket_hypothesis=case == "default"
                ),
                *[lightning.callbacks.WeightAveraging()] * (case == "average"),
            ]
            trainer = lightning.Trainer(
                accelerator="cpu", max_epochs=6, callbacks=callbacks, barebones=True
            )
            try:
                trainer.fit(module, torch.utils.data.DataLoader(rows, 8))
            except (AttributeError, BlockfedError, RuntimeError) as error:
                print(f"{case=}: {error!r:.150}")
            print(f"{case=}: the versions have {losses=}")
