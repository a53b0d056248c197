"""Training with requested evaluations in between gives the same weights as training without."""

import pytest
import torch
from torch import nn

from blockfed.testing import LocalCluster
from blockfed.torch import join_federation, write_initial_model

TIMEOUT = 60
CONFIG = """
name = "requests"
rounds = { min_contributors = 1 }
cluster = { batch_delay_seconds = 0.02 }
model = { constants = ["0.*"] }
blocks = [
    { name = "trunk", tensors = ["0.*", "1.*", "2.*"] },
    { name = "head", tensors = ["4.*", "5.*"], private = true },
]
"""


def create_model():
    torch.manual_seed(0)
    shared_layers = nn.Linear(32, 32), nn.Linear(32, 32, False), nn.BatchNorm1d(32), nn.Tanh()
    return nn.Sequential(*shared_layers, nn.BatchNorm1d(32), nn.Linear(32, 32))


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("requests")
    paths = directory / "federation.toml", directory / "model.safetensors"
    paths[0].write_text(CONFIG)
    write_initial_model(create_model(), paths[1], paths[0])
    with LocalCluster(*paths, directory, replica_count=1, worker_count=1) as cluster:
        yield cluster


def train_model(cluster, optimizer_type, has_callback):
    model, numbers, operator = create_model(), [], cluster.operator
    optimizer, inputs = optimizer_type(model[1:].parameters(), lr=0.01), torch.randn(4, 16, 32)
    set_mode = lambda name: getattr(optimizer, name, lambda: None)()  # noqa: E731

    def evaluate_version(version):
        set_mode("eval")
        numbers.append(version.base_version)
        version.report_evaluation({"mse": model.eval()(inputs[0]).square().mean()}, 16)

    first_number = operator.roll_back(0, TIMEOUT)
    directory = cluster.enroll_site(f"site-{first_number}")
    callback = evaluate_version if has_callback else None
    set_mode("train")
    for training_round in join_federation(
        model, directory, round_count=5, on_evaluation_request=callback, timeout=TIMEOUT
    ):
        for batch in inputs:
            optimizer.zero_grad()
            nn.functional.mse_loss(model(batch), batch).backward()
            optimizer.step()
        assert training_round.submit({"trunk": 64})
        operator.request_evaluation(training_round.base_version, TIMEOUT)
        cluster.close_round(TIMEOUT)
    assert len([number for number in numbers if number >= first_number]) == 5 * has_callback
    return model.state_dict()


@pytest.mark.parametrize("name", ["torch.optim.Adam", "schedulefree.AdamWScheduleFree"])
def test_requests_leave_the_training_unchanged(cluster, name):
    module_name, _, type_name = name.rpartition(".")
    optimizer_type = getattr(pytest.importorskip(module_name), type_name)
    cluster.close_round(TIMEOUT)

    expected, actual = (train_model(cluster, optimizer_type, flag) for flag in (False, True))

    torch.testing.assert_close(actual, expected)
