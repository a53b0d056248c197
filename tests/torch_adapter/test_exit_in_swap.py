"""An exit without `copy_progress` writes no swapped weight. See journal/bugs/swap-at-an-exit.md."""

from blockfed import Client
from blockfed.testing import LocalCluster
from blockfed.torch import write_initial_model
from tests.torch_adapter.step_model import TIMEOUT, StepModel, train_steps
from tests.torch_adapter.test_interruptions import (
    interrupt_job,
    join_interrupted_job,
    signal_handlers,  # noqa: F401
)

CONFIG = """
name = "frozen_base"
rounds.min_contributors = 1
model.constants = ["rare"]
blocks = [{ name = "rare", tensors = ["*"] }]
"""


def exchange_values(model, tensors):
    for name, tensor in tensors.items():
        parameter = model.get_parameter(name)
        parameter.data, tensors[name] = tensor, parameter.data


def test_exit_does_not_overwrite_the_only_copy_of_an_average(federation):
    model = StepModel()
    with join_interrupted_job(model, federation.enroll_site()) as site:
        train_steps(site, model, [0, 1])
        averages = {name: x.detach() / 2 for name, x in model.named_parameters()}
        exchange_values(model, averages)
        interrupt_job("SIGINT")
    exchange_values(model, averages)

    assert model.common[:3].tolist() == [1, 1, 0]
    assert averages["common"][:3].tolist() == [0.5, 0.5, 0]


def test_exit_sends_no_steps_that_followed_a_change_of_the_frozen_base(tmp_path):
    model, paths = StepModel(), (tmp_path / "federation.toml", tmp_path / "model.safetensors")
    model.rare.requires_grad_(False)
    paths[0].write_text(CONFIG)
    write_initial_model(model, paths[1], paths[0])
    with LocalCluster(*paths, tmp_path / "cluster", replica_count=1, worker_count=1) as cluster:
        directory = cluster.enroll_site("site")
        with join_interrupted_job(model, directory) as site:
            train_steps(site, model, [0])
            model.rare.data += 1
            train_steps(site, model, [1])
            averages = {"common": model.common.detach() / 2}
            exchange_values(model, averages)
            interrupt_job("SIGTERM")
        cluster.close_round(TIMEOUT)
        with Client(directory) as client:
            assert not client.fetch_version(timeout=TIMEOUT).tensors["common"].any()
