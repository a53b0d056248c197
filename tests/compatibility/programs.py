"""Programs that use only documented interfaces, so that either release can run them.

Usage: `python programs.py FUNCTION ARGUMENT...`. Each loop runs until it is killed.
"""

import sys
from pathlib import Path

import numpy as np

from blockfed import Client

TIMEOUT = 120
ELEMENT_COUNT = 500_000
BATCH_SIZE = 1024  # so that one round's 32 steps reach the default example threshold
SCALES = {"old": 1, "old-batch": 2, "new": 4, "new-batch": 9}  # of the deltas


def create_federation(config_path, model_path, directory):
    """Enroll the sites, stop the nodes, and keep their ports reserved until the input ends."""
    from blockfed.testing import LocalCluster

    with LocalCluster(config_path, model_path, directory, 3, 2, partitionable=False) as cluster:
        for name in SCALES:
            cluster.enroll_site(name)
        for node in cluster.nodes:
            node.kill()
        print("ready", flush=True)
        sys.stdin.read()


def generate_delta(base_number):
    return np.random.default_rng(base_number).uniform(-1e-4, 1e-4, ELEMENT_COUNT).astype("f4")


def train_in_rounds(directory, tolerance):
    """Verify and print each version. A batch site closes its client after each update."""
    name, client = Path(directory).name, Client(directory)
    version = client.fetch_version(timeout=TIMEOUT)
    while True:
        base_number, delta = version.number, generate_delta(version.number)
        expected = version.tensors["weight"] + np.mean(list(SCALES.values())) * delta
        trained = {"weight": version.tensors["weight"] + SCALES[name] * delta}
        client.report_evaluation(version, {"loss": 0.5}, 10, timeout=TIMEOUT)
        submission = client.submit_update(version, trained, {"shared": 10}, timeout=TIMEOUT)
        if name.endswith("batch"):
            client.close()
            client = Client(directory)
        else:
            assert submission.wait(TIMEOUT).counted_blocks == ["shared"]
        version = client.wait_for_version(base_number, timeout=TIMEOUT)
        assert version.number == base_number + 1
        np.testing.assert_allclose(version.tensors["weight"], expected, 0, float(tolerance))
        print(version.number, flush=True)


def submit_delta(directory, delta):
    """Return the base's values, once the update is accepted and persisted."""
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        trained = {"weight": base.tensors["weight"] + np.float32(delta)}
        client.submit_update(base, trained, {"shared": 100}, timeout=TIMEOUT)
        return base.tensors["weight"].copy()


def submit_blocks(directory, delta, *blocks):
    """Save the latest version to base.npz, and add `delta` to the tensors named like `blocks`."""
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        np.savez(Path(directory) / "base.npz", **base.tensors)
        trained = base.tensors | {name: base.tensors[name] + float(delta) for name in blocks}
        client.submit_update(base, trained, dict.fromkeys(blocks, 100), timeout=TIMEOUT)


def build_text_model():
    import torch

    torch.manual_seed(0)
    table = torch.nn.Embedding(256, 64).requires_grad_(False)
    return torch.nn.Sequential(table, torch.nn.Linear(64, 100), torch.nn.BatchNorm1d(100))


def train_continuously(directory):
    """Print the loss of each version."""
    import torch

    from blockfed.torch import join_continuously

    model = build_text_model()
    optimizer = torch.optim.SGD(model[1:].parameters(), lr=0.1)
    tokens, targets = torch.arange(BATCH_SIZE) % 256, torch.randn(256, 100)

    def compute_loss():
        return (model(tokens) - targets[tokens]).square().mean()

    def print_loss(site):
        with torch.no_grad():
            print(compute_loss().item(), flush=True)

    with join_continuously(model, directory, {"shared": 50_000}, on_version=print_loss) as site:
        while True:
            optimizer.zero_grad()
            compute_loss().backward()
            optimizer.step()
            site.finish_step(example_count=BATCH_SIZE)


def train_in_pytorch_rounds(directory):
    """Print the number of each version that counts this site."""
    import torch

    from blockfed.torch import join_federation

    model = build_text_model()
    optimizer = torch.optim.SGD(model[1:].parameters(), lr=0.1)
    for training_round in join_federation(model, directory):
        optimizer.zero_grad()
        (model(torch.arange(256)) - torch.randn(256, 100)).square().mean().backward()
        optimizer.step()
        print(training_round.submit({"shared": 50_000}).wait().version_number, flush=True)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
