"""Fine-tune a pretrained ResNet-18 with batch norm through a local cluster, with stale sites.

The data is scikit-learn's digits, divided among the sites with label skew. Prints one JSON object
per seed, and fails if a version is not finite or the accuracy does not improve.

Run: pip install huggingface-hub scikit-learn && python benchmarks/finetune_resnet.py
"""

import argparse
import json
import tempfile
from pathlib import Path

import numpy as np
import torch
from huggingface_hub import hf_hub_download
from safetensors.torch import load_file
from sklearn.datasets import load_digits
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model

BLOCKS = """
[has_table]
early = false
late = false
head = false
[[blocks]]
name = "early"
tensors = ["conv1.*", "bn1.*", "layer1.*", "layer2.*"]
[[blocks]]
name = "late"
tensors = ["layer3.*", "layer4.*"]
[[blocks]]
name = "head"
tensors = ["fc.*"]
"""
SITE_STALENESS = (0, 0, 0, 1, 2, 3)  # rounds from a site's fetch to its submission
TEST_IMAGE_COUNT = 450
CLASS_COUNT = 10


class BasicBlock(nn.Module):
    def __init__(self, input_width, width):
        super().__init__()
        stride = width // input_width
        self.conv1 = nn.Conv2d(input_width, width, 3, stride, padding=1, bias=False)
        self.bn1 = nn.BatchNorm2d(width)
        self.conv2 = nn.Conv2d(width, width, 3, padding=1, bias=False)
        self.bn2 = nn.BatchNorm2d(width)
        self.downsample = nn.Sequential()
        if stride > 1:
            self.downsample.append(nn.Conv2d(input_width, width, 1, stride, bias=False))
            self.downsample.append(nn.BatchNorm2d(width))

    def forward(self, features):
        residual = self.bn2(self.conv2(self.bn1(self.conv1(features)).relu()))
        return (residual + self.downsample(features)).relu()


def build_resnet():
    """Return a ResNet-18 with timm's tensor names."""
    model = nn.Sequential()
    model.conv1 = nn.Conv2d(3, 64, 7, 2, padding=3, bias=False)
    model.bn1 = nn.BatchNorm2d(64)
    model.stem_pool = nn.Sequential(nn.ReLU(), nn.MaxPool2d(3, 2, padding=1))
    for number, width in enumerate((64, 128, 256, 512), start=1):
        layer = nn.Sequential(BasicBlock(max(64, width // 2), width), BasicBlock(width, width))
        model.add_module(f"layer{number}", layer)
    model.global_pool = nn.Sequential(nn.AdaptiveAvgPool2d(1), nn.Flatten())
    model.fc = nn.Linear(512, CLASS_COUNT)
    return model


def build_pretrained_resnet():
    model = build_resnet()
    state = load_file(hf_hub_download("timm/resnet18.a1_in1k", "model.safetensors"))
    model.load_state_dict({**state, "fc.weight": model.fc.weight, "fc.bias": model.fc.bias})
    return model


def split_digits(seed):
    """Return the test set and each site's training set, as (images, labels)."""
    generator, digits = np.random.default_rng(seed), load_digits()
    images = torch.from_numpy(digits.images).float()[:, None] / 4 - 2
    images = nn.functional.interpolate(images, 64, mode="bilinear").expand(-1, 3, -1, -1)
    labels = torch.from_numpy(digits.target)
    shares = generator.dirichlet(np.ones(len(SITE_STALENESS)), CLASS_COUNT)
    owners = np.array([generator.choice(len(SITE_STALENESS), p=shares[y]) for y in digits.target])
    owners[generator.choice(len(owners), TEST_IMAGE_COUNT, replace=False)] = -1
    masks = [torch.from_numpy(owners == index) for index in range(-1, len(SITE_STALENESS))]
    return [(images[mask], labels[mask]) for mask in masks]


def train_model(model, images, labels):
    optimizer = torch.optim.AdamW(model.train().parameters(), lr=5e-4)
    for batch in torch.randperm(len(labels)).tensor_split(len(labels) // 32 + 1):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(images[batch]), labels[batch]).backward()
        optimizer.step()


@torch.no_grad()
def evaluate_model(model, images, labels):
    state = model.state_dict()
    variances = [tensor for name, tensor in state.items() if name.endswith("running_var")]
    return {
        "accuracy": round((model.eval()(images).argmax(1) == labels).float().mean().item(), 4),
        "is_finite": all(tensor.isfinite().all() for tensor in state.values()),
        "min_running_var": torch.cat(variances).min().item(),
    }


def run_seed(seed, round_count, settings, directory):
    torch.manual_seed(seed)
    test_set, *training_sets = split_digits(seed)
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(f'name = "resnet"\n{settings}\n{BLOCKS}')
    write_initial_model(build_pretrained_resnet(), model_path, config_path)
    models = [build_resnet() for _ in SITE_STALENESS]
    evaluations, pending_rounds, stale_update_count = [], {}, 0
    with LocalCluster(config_path, model_path, directory / "cluster", worker_count=2) as cluster:
        loops = [
            join_federation(model, cluster.enroll_site(f"site-{index}", modalities=[]), timeout=120)
            for index, model in enumerate(models)
        ]
        for latest_version in range(round_count):
            for index, staleness in enumerate(SITE_STALENESS):
                if index not in pending_rounds:
                    pending_rounds[index] = next(loops[index])
                    if index == 0:
                        evaluations.append(evaluate_model(models[0], *test_set))
                    train_model(models[index], *training_sets[index])
                if latest_version - pending_rounds[index].base_version == staleness:
                    example_counts = {"images": len(training_sets[index][1])}
                    if pending_rounds.pop(index).submit(example_counts) is None:
                        raise SystemExit(f"the update of site {index} was not accepted")
                    stale_update_count += staleness > 0
            cluster.close_round(timeout=120)
        next(loops[0])
        evaluations.append(evaluate_model(models[0], *test_set))
        for loop in loops:
            loop.close()
    return {
        "seed": seed,
        "accuracies": [evaluation["accuracy"] for evaluation in evaluations],
        "is_finite": all(evaluation["is_finite"] for evaluation in evaluations),
        "min_running_var": min(evaluation["min_running_var"] for evaluation in evaluations),
        "stale_update_count": stale_update_count,
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--settings", default="", help="TOML to add to federation.toml")
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        with tempfile.TemporaryDirectory() as directory:
            result = run_seed(seed, arguments.rounds, arguments.settings, Path(directory))
        print(json.dumps(result), flush=True)
        if not result["is_finite"] or result["accuracies"][-1] <= result["accuracies"][0]:
            raise SystemExit(f"seed {seed} is not finite or did not improve")


if __name__ == "__main__":
    main()
