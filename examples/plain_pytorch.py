"""Five hospitals train a two-modality classifier, and only three of them have X-rays.

Run: python examples/plain_pytorch.py
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, record_batch, write_initial_model

CONFIG = """
name = "plain-pytorch"
rounds = { close_when_complete = true }
blocks = [
    { name = "encoder.report", tensors = ["encoders.report.*"], modalities = ["report"] },
    { name = "encoder.xray", tensors = ["encoders.xray.*"], modalities = ["xray"] },
    { name = "fusion", tensors = ["fusion.*"] },
    { name = "calibration", tensors = ["calibration"], private = true },
]
"""
SITE_MODALITIES = [["report", "xray"]] * 3 + [["report"]] * 2
EXAMPLE_COUNT = 512


class Classifier(nn.Module):
    """A site builds only the encoders of its own modalities, and downloads no others."""

    def __init__(self, modalities):
        super().__init__()
        self.encoders = nn.ModuleDict(
            {name: nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16)) for name in modalities}
        )
        self.fusion = nn.Sequential(nn.ReLU(), nn.Linear(16, 1))
        self.calibration = nn.Parameter(torch.zeros(1))

    def forward(self, inputs):
        features = sum(encoder(inputs[name]) for name, encoder in self.encoders.items())
        return self.fusion(features).squeeze(1) + self.calibration


def generate_data(modalities):
    labels = torch.randint(2, (EXAMPLE_COUNT,)).float()
    signal = {"report": 0.4, "xray": 1.0}
    noise = {name: torch.randn(EXAMPLE_COUNT, 8) for name in modalities}
    return {name: noise[name] + signal[name] * labels[:, None] for name in modalities}, labels


def train_model(model, inputs, labels):
    optimizer = torch.optim.AdamW(model.train().parameters(), lr=0.01)
    for batch in torch.randperm(len(labels)).split(64):
        rows = {name: values[batch] for name, values in inputs.items()}
        record_batch(model, rows)  # an encoder is sent only if its modality had real rows
        logits = model(rows)
        loss = nn.functional.binary_cross_entropy_with_logits(logits, labels[batch])
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    return loss.item()


@torch.no_grad()
def compute_accuracy(model, inputs, labels):
    return ((model.eval()(inputs) > 0) == labels).float().mean().item()


def run_site(site_directory, modalities):
    model = Classifier(modalities)
    training_data, test_data = generate_data(modalities), generate_data(modalities)
    accuracies = []
    for training_round in join_federation(model, site_directory, round_count=5, timeout=120):
        accuracies.append(compute_accuracy(model, *test_data))
        training_round.report_evaluation({"accuracy": accuracies[-1]}, EXAMPLE_COUNT)
        loss = train_model(model, *training_data)
        training_round.submit(dict.fromkeys(modalities, EXAMPLE_COUNT), metrics={"loss": loss})
    return [*accuracies, compute_accuracy(model, *test_data)]


def main(directory):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    write_initial_model(Classifier(["report", "xray"]), model_path, config_path)
    with LocalCluster(config_path, model_path, directory / "cluster", worker_count=2) as cluster:
        site_directories = [
            cluster.enroll_site(f"hospital-{index}", modalities=modalities)
            for index, modalities in enumerate(SITE_MODALITIES)
        ]
        with ThreadPoolExecutor(len(site_directories)) as executor:
            results = list(executor.map(run_site, site_directories, SITE_MODALITIES))
    for modalities, accuracies in zip(SITE_MODALITIES, results, strict=True):
        print(f"{'+'.join(modalities):12} accuracy by version:", *(f"{x:.2f}" for x in accuracies))


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory))
