"""`blockfed cluster up --region`: a client and both PyTorch loops train through three regions."""

import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from types import SimpleNamespace

import pytest
import torch
from safetensors.torch import load_file, save_file

from blockfed import Client
from blockfed.operator.operator import Operator
from blockfed.server.cluster.process import NodeProcess
from blockfed.testing.faults.experiment import wait_until
from blockfed.testing.ports import HOST, PortReservations
from blockfed.torch import join_continuously, join_federation
from tests.control.harness import run_command

REGIONS = ("us", "eu", "asia")
TIMEOUT = 90
CONFIG = """
name = "regions"
blocks = [{ name = "all", tensors = ["*"] }]
rounds = { close_when_complete = true, min_contributors = 1 }  # one restricted update may cross
stopping.max_rounds = 2
"""


def create_model():
    model = torch.nn.Linear(4, 1)
    for parameter in model.parameters():
        torch.nn.init.ones_(parameter)
    return model


def train_step(model, learning_rate):
    """Subtract `learning_rate` from every parameter."""
    model.zero_grad()
    model(torch.ones(1, 4)).sum().backward()
    torch.optim.SGD(model.parameters(), learning_rate).step()


def train_with_client(directory):
    with Client(directory) as client:
        base = client.fetch_version(timeout=TIMEOUT)
        while not base.is_final:
            tensors = {name: values - 0.25 for name, values in base.tensors.items()}
            client.submit_update(base, tensors, {"all": 1000}, timeout=TIMEOUT)
            base = client.wait_for_version(base.number, timeout=TIMEOUT)


def train_in_rounds(directory):
    model = create_model()
    for training_round in join_federation(model, directory, timeout=TIMEOUT):
        train_step(model, 0.5)
        training_round.submit({"all": 1000})


def train_continuously(directory):
    model, options = create_model(), {"steps_per_round": 1, "timeout": TIMEOUT}
    deadline = time.monotonic() + TIMEOUT
    with join_continuously(model, directory, example_counts={"all": 2000}, **options) as site:
        learning_rate = 0.125
        while not site.is_finished:
            assert time.monotonic() < deadline
            train_step(model, learning_rate)
            site.finish_step(example_count=1)
            learning_rate = 0.01
            time.sleep(0.05)


@pytest.fixture
def operator(tmp_path):
    directory, ports = tmp_path / "federation", PortReservations()
    (tmp_path / "federation.toml").write_text(CONFIG)
    save_file(create_model().state_dict(), tmp_path / "model.safetensors")
    command = [sys.executable, "-m", "blockfed", "init", "federation.toml", "model.safetensors"]
    for option in ("--replica", "--replica", "--replica", "--worker"):
        command.append(f"{option}={HOST}:{ports.reserve_ports(3)}")
    subprocess.run(command, cwd=tmp_path, check=True)
    arguments = ["cluster", "up", f"--directory={directory}", "--workers=3"]
    process = NodeProcess([*arguments, *(f"--region={region}" for region in REGIONS)])
    process.start()
    try:
        with Operator(directory) as operator:
            yield operator
    finally:
        process.stop()
        ports.close()


def test_client_and_both_loops_train_through_three_regions(operator, tmp_path):
    def count_workers():
        return [region.worker_count for region in operator.get_status(TIMEOUT).regions.values()]

    wait_until(lambda: count_workers() == [1, 1, 1], "a worker in each region")
    directories = operator.enroll_sites(dict.fromkeys(REGIONS, ()), tmp_path / "sites")
    for region, directory in directories.items():  # locally, every region is equally near
        (directory / "policy.toml").write_text(
            f'allowed_regions = ["{region}"]\nallow_unmasked_sums = true'
        )

    with ThreadPoolExecutor() as executor:
        trainers = train_with_client, train_in_rounds, train_continuously
        for future in as_completed(map(executor.submit, trainers, directories.values())):
            future.result()

    cluster = SimpleNamespace(federation_directory=operator.directory)
    run_command(cluster, "version", "export", "1", "--output", tmp_path / "1.safetensors")
    assert load_file(tmp_path / "1.safetensors")["weight"].tolist() == [[0.75] * 4]
    assert len(operator.get_record(2, TIMEOUT).ledger.updates) == 3
    output = run_command(cluster, "status")
    assert re.search(r"eu +1 +0 +replica-1 +a majority remains", output)
