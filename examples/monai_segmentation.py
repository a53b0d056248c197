"""Three hospitals with different scanners train a MONAI U-Net. Batch norm stays private to each.

Run: pip install monai && python examples/monai_segmentation.py
"""

import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import torch
from monai.data import create_test_image_2d
from monai.losses import DiceLoss
from monai.metrics import compute_dice
from monai.networks.nets import UNet

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, record_batch, write_initial_model

CONFIG = """
name = "monai-segmentation"
rounds = { close_when_complete = true }
blocks = [
    { name = "unet", tensors = ["*.conv.weight", "*.conv.bias", "*.A.*"], modalities = ["mri"] },
    { name = "batch-norm", tensors = ["*.N.*"], private = true },
]
"""
SCANNER_GAINS = [0.5, 1.0, 3.0]


def build_model():
    return UNet(
        2, in_channels=1, out_channels=1, channels=(8, 16, 32), strides=(2, 2), norm="batch"
    )


def generate_data(image_count, gain):
    pairs = [
        create_test_image_2d(64, 64, num_objs=3, rad_max=12, noise_max=0.9, num_seg_classes=1)
        for _ in range(image_count)
    ]
    images, masks = torch.from_numpy(np.array(pairs, np.float32))[:, :, None].unbind(1)
    return images * gain, masks


def train_model(model, images, masks):
    optimizer = torch.optim.Adam(model.train().parameters(), lr=0.01)
    for batch in torch.randperm(len(images)).split(4):
        record_batch(model, {"mri": images[batch]})
        loss = DiceLoss(sigmoid=True)(model(images[batch]), masks[batch])
        optimizer.zero_grad()
        loss.backward()
        optimizer.step()
    return loss.item()


@torch.no_grad()
def compute_mean_dice(model, images, masks):
    return compute_dice(model.eval()(images) > 0, masks).mean().item()


def run_site(site_directory, gain):
    model = build_model()
    training_data, test_data = generate_data(64, gain), generate_data(16, gain)
    scores = []
    for training_round in join_federation(model, site_directory, round_count=5, timeout=300):
        scores.append(compute_mean_dice(model, *test_data))
        loss = train_model(model, *training_data)
        training_round.submit({"mri": 64}, metrics={"loss": loss})
    return [*scores, compute_mean_dice(model, *test_data)]


def main(directory):
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    write_initial_model(build_model(), model_path, config_path)
    with LocalCluster(config_path, model_path, directory / "cluster", worker_count=2) as cluster:
        site_directories = [
            cluster.enroll_site(f"hospital-{index}", modalities=["mri"])
            for index in range(len(SCANNER_GAINS))
        ]
        with ThreadPoolExecutor(len(site_directories)) as executor:
            results = list(executor.map(run_site, site_directories, SCANNER_GAINS))
    for gain, scores in zip(SCANNER_GAINS, results, strict=True):
        print(f"scanner gain {gain}: Dice score by version:", *(f"{x:.2f}" for x in scores))


if __name__ == "__main__":
    torch.set_num_threads(1)
    with tempfile.TemporaryDirectory() as temporary_directory:
        main(Path(temporary_directory))
