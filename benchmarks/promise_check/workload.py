"""The model, the site mix, each update as a function of its seed, and the record's format.

This module and `checker` import nothing from blockfed.
"""

import json
import os
import random
import time
import zlib

import numpy as np

MODALITIES = ["report", "xray", "ecg", "mri", "pathology"]
# Only the sites with a PyTorch loop train these. Each step changes one element of its own in both.
LOOP_BLOCKS = ["loop", "loop_rare"]
LOOP_SITES = ["rounds-0", "continuous-0", "rounds-1", "continuous-1", "rounds-2", "continuous-2"]
STEPS_PER_SITE = 4096
STEP_SIZE = 2.0**-4
MIN_CONTRIBUTORS = dict.fromkeys([*MODALITIES, "fusion", "head"], 3)
MIN_CONTRIBUTORS |= {"pathology": 9, "loop": 2, "loop_rare": 5}
MAX_STALENESS = 4
REGIONS = ["us", "eu", "asia"]
SIZES = {
    "report.weight": 6003,
    "xray.weight": 4503,
    "xray.norm.running_mean": 130,
    "ecg.weight": 2253,
    "mri.weight": 4503,
    "pathology.weight": 30003,
    "pathology.norm.running_mean": 70,
    "fusion.weight": 9003,
    "head.weight": 1503,
}
PRIVATE_VALUES = np.random.default_rng(2).standard_normal(64).astype(np.float32)
WINDOW_COUNT = 1 << 20
SIGNS = np.random.default_rng(0).choice(np.float32([-1, 1]), max(SIZES.values()) + WINDOW_COUNT)


def build_config(options, name):
    text = f"""name = "{name}"
rounds = {{ duration_seconds = {options["round_seconds"]}, max_staleness = {MAX_STALENESS} }}
cluster.chunk_bytes = 16384
"""
    for block, count in MIN_CONTRIBUTORS.items():
        text += f'[[blocks]]\nname = "{block}"\ntensors = ["{block}.*"]\n'
        if block not in ("fusion", "head"):
            text += f'modalities = ["{block}"]\n[modalities.{block}]\nmin_contributors = {count}\n'
    return text + '[[blocks]]\nname = "local"\ntensors = ["local.*"]\nprivate = true\n'


def build_roster(site_count):
    """Return the modalities and example count of each site with a `Client`. 14 have pathology."""
    generator = random.Random(0)
    roster = {
        f"site-{index}": {
            "modalities": ["report"] + ["pathology"] * (index < 14),
            "example_count": int(min(4000, max(200, generator.lognormvariate(7, 0.8)))),
        }
        for index in range(site_count)
    }
    for modality, share in (("xray", 0.75), ("ecg", 0.35), ("mri", 0.15)):
        for name in generator.sample(list(roster), max(4, round(share * site_count))):
            roster[name]["modalities"].append(modality)
    return roster


def get_loop_example_count(site):
    return 500 + 170 * LOOP_SITES.index(site)


def build_initial_tensors(seed):
    generator = np.random.default_rng(seed)
    tensors = {name: generator.normal(0, 0.02, size) for name, size in SIZES.items()}
    for block in LOOP_BLOCKS:
        tensors[f"{block}.weight"] = np.zeros(len(LOOP_SITES) * STEPS_PER_SITE)
    tensors["local.weight"] = np.zeros_like(PRIVATE_VALUES)
    return {name: values.astype(np.float32) for name, values in tensors.items()}


def get_block(tensor_name):
    return tensor_name.partition(".")[0]


def is_buffer(tensor_name):
    return tensor_name.endswith("running_mean")


def build_term(tensor_name, seed):
    """Return a parameter's delta, or a buffer's values."""
    start = zlib.crc32(f"{tensor_name}/{seed}".encode()) % WINDOW_COUNT
    scale = 0.3 if is_buffer(tensor_name) else 2.0 ** (-6 - seed % 2)
    return SIGNS[start : start + SIZES[tensor_name]] * np.float32(scale)


def train_tensors(base_tensors, seed):
    """Change every tensor, also those of blocks that the update will not declare."""
    return {
        name: build_term(name, seed) + (0 if is_buffer(name) else values)
        for name, values in base_tensors.items()
    } | {"local.weight": PRIVATE_VALUES}


def hash_tensors(tensors):
    return {name: zlib.crc32(np.ascontiguousarray(values)) for name, values in tensors.items()}


def append_event(path, event_type, **fields):
    line = json.dumps({"type": event_type, "time": time.time(), **fields}) + "\n"
    descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
    os.write(descriptor, line.encode())
    os.close(descriptor)


def read_events(path):
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]
