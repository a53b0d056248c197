"""The figures that a site sends for the dashboard, and its policy's control of them."""

import uuid
from types import SimpleNamespace

import pytest
import torch

from blockfed.protocol.activity import GET_DASHBOARD, GET_SITE_ACTIVITY, SiteFilter
from blockfed.protocol.rpc import Empty
from blockfed.site import duty_cycle
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, join_federation, write_initial_model
from tests.privacy.dp_support import (
    EPSILON,
    EXAMPLE_COUNTS,
    create_model,
    create_trainer,
    require_privacy,
)
from tests.support import wait_until

CONFIG = """
name = "telemetry"
rounds = { min_contributors = 1, duration_seconds = 86400 }
blocks = [{ name = "encoder", tensors = ["*"], modalities = ["xray"] }]
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("telemetry")
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    config_path.write_text(CONFIG)
    torch.manual_seed(0)
    write_initial_model(create_model(), model_path, config_path)
    with LocalCluster(config_path, model_path, directory, 1, 1) as cluster:
        yield cluster


@pytest.fixture
def site(cluster):
    torch.manual_seed(0)
    yield cluster.enroll_site(uuid.uuid4().hex, ["xray"])
    cluster.close_round()


def train_model(model):
    model(torch.ones(2, 4)).sum().backward()
    torch.optim.SGD(model.parameters(), lr=0.5).step()


def get_telemetry(cluster, site):
    activities = cluster.operator.call(GET_SITE_ACTIVITY, Empty(), 60)
    (activity,) = (activity for activity in activities.sites if activity.name == site.name)
    assert activity.update_state == "accepted"
    return activity.telemetry


def render_site_row(cluster, site):
    return cluster.operator.call(GET_DASHBOARD, SiteFilter(text=site.name), 60).regions["sites"]


@pytest.mark.parametrize(
    ("policy", "expected_names"),
    [
        pytest.param("min_example_count = 1", {"duty_cycle", "link_rate"}, id="default"),
        pytest.param('allowed_telemetry = ["link_rate"]', {"link_rate"}, id="one_figure"),
        pytest.param("allowed_telemetry = []", set(), id="no_figure"),
    ],
)
def test_the_policy_selects_the_figures(cluster, site, policy, expected_names):
    (site / "policy.toml").write_text(policy)
    model = create_model()

    for training_round in join_federation(model, site, round_count=1):
        train_model(model)
        training_round.submit(EXAMPLE_COUNTS)
        telemetry = get_telemetry(cluster, site)
        cluster.close_round()

    assert set(telemetry.model_dump(exclude_none=True)) == expected_names


def test_a_continuous_site_reports_its_duty_cycle(cluster, site):
    model = create_model()

    with join_continuously(model, site, EXAMPLE_COUNTS) as continuous_site:
        train_model(model)
        continuous_site.finish_step(example_count=2)

    expected = f"{get_telemetry(cluster, site).duty_cycle:.1%}"
    wait_until(lambda: expected in render_site_row(cluster, site))


@pytest.mark.filterwarnings("ignore:Full backward hook")
def test_a_private_site_reports_its_budget_but_no_duty_cycle(cluster, site):
    model = create_model()
    trainer = create_trainer(model, require_privacy(site))

    for training_round in join_federation(model, site, round_count=1):
        trainer.take_step()
        training_round.submit(trainer.example_counts)
        telemetry = get_telemetry(cluster, site)
        cluster.close_round()

    (epsilon,) = BudgetLedger(site).read_file().update_epsilons.values()
    assert (telemetry.privacy_budget, telemetry.duty_cycle) == ((epsilon, EPSILON), None)
    wait_until(lambda: f"ε {epsilon:.3g} of {EPSILON}" in render_site_row(cluster, site))


def test_each_duty_cycle_covers_the_time_since_the_previous_one(monkeypatch):
    times = iter([0, 5, 10, 30])
    monkeypatch.setattr(duty_cycle, "time", SimpleNamespace(monotonic=lambda: next(times)))
    meter = duty_cycle.DutyCycleMeter()

    meter.record_training(4)
    meter.record_training(5)
    assert meter.end_interval() == 0.9
    assert meter.end_interval() is None
    meter.record_training(5)
    assert meter.end_interval() == 0.25
