"""The model, a site's training step, and the baselines without a federation."""

import copy

import numpy as np
import torch
from torch import nn
from torch.nn.functional import cross_entropy

from benchmarks.finetune_resnet import build_pretrained_resnet
from benchmarks.learning.rare_encoder.data import CLASS_COUNT, COMMON, RARE
from blockfed.torch import record_batch

BATCH_SIZE = 16
LARGE_SITE_BATCH_SIZE = 64
LEARNING_RATE = 3e-4
CHECKPOINT_COUNT = 40
HAS_BFLOAT16 = torch.cpu._is_avx512_bf16_supported()  # its emulation is slower than float32


class PretrainedModel(nn.Module):
    """Both encoders have the stem of an ImageNet ResNet-18, and the rare one also two stages."""

    def __init__(self, seed):
        super().__init__()
        torch.set_num_threads(1)
        torch.set_flush_denormal(True)
        torch.manual_seed(seed)
        resnet = build_pretrained_resnet()
        stem = (resnet.conv1, resnet.bn1, resnet.stem_pool)
        stages = (resnet.layer1, resnet.layer2, resnet.global_pool)
        self.encoders = nn.ModuleDict(
            {
                RARE: nn.Sequential(*stem, *stages, nn.Linear(128, 64)),
                COMMON: nn.Sequential(*copy.deepcopy(stem), nn.Flatten(), nn.Linear(1024, 64)),
            }
        )
        self.trunk = nn.Sequential(nn.GELU(), nn.Linear(64, 64), nn.GELU())
        self.heads = nn.ModuleDict({name: nn.Linear(64, CLASS_COUNT) for name in self.encoders})
        self.to(memory_format=torch.channels_last)

    def forward(self, modality, inputs):
        with torch.autocast("cpu", enabled=HAS_BFLOAT16):
            features = self.encoders[modality](inputs.contiguous(memory_format=torch.channels_last))
        return self.heads[modality](self.trunk(features.float()))


class Trainer:
    def __init__(self, model, examples, seed):
        self.batch_size = BATCH_SIZE if RARE in examples else LARGE_SITE_BATCH_SIZE
        self.model, self._examples = copy.deepcopy(model), examples
        self.example_counts = {name: len(labels) for name, (_, labels) in examples.items()}
        self._optimizer = torch.optim.AdamW(self.model.parameters(), LEARNING_RATE, fused=True)
        self._rng = np.random.default_rng(seed)
        self._rows = {name: [] for name in examples}

    def train_step(self, modalities):
        self._optimizer.zero_grad()
        sum(map(self._compute_loss, modalities)).backward()
        self._optimizer.step()

    def _compute_loss(self, modality):
        (inputs, labels), rows = self._examples[modality], self._rows[modality]
        if len(rows) < self.batch_size:
            rows += self._rng.permutation(len(labels)).tolist()
        batch, self._rows[modality] = rows[: self.batch_size], rows[self.batch_size :]
        record_batch(self.model, {modality: inputs[batch]})
        return cross_entropy(self.model(modality, inputs[batch]), labels[batch])


@torch.no_grad()
def compute_accuracy(model, split, modality=RARE):
    inputs, labels = split[modality]
    logits = torch.cat([model.eval()(modality, batch) for batch in inputs.split(128)])
    return float((logits.argmax(1) == labels).float().mean())


def train_baseline(model, site, test, step_count, has_frozen_statistics):
    """Return the test accuracy of the checkpoint with the best validation accuracy."""
    trainer, best_accuracy, best_model = Trainer(model, site.training, 0), -1, None
    for _ in range(CHECKPOINT_COUNT):
        trainer.model.train(not has_frozen_statistics)
        for _ in range(step_count // CHECKPOINT_COUNT):
            trainer.train_step(site.training)
        if (accuracy := compute_accuracy(trainer.model, site.validation)) >= best_accuracy:
            best_accuracy, best_model = accuracy, copy.deepcopy(trainer.model)
    return compute_accuracy(best_model, test)
