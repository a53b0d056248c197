import copy

import pytest
import torch
from torch import nn

from blockfed.torch import join_federation
from blockfed.torch.optim.step_counter import StepCounter
from tests.torch_adapter.models import MultimodalModel, train_model


def run_steps(model, step_count):
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1, momentum=0.9)
    for _ in range(step_count):
        model(torch.ones(2)).sum().backward()
        optimizer.step()


@pytest.fixture
def model():
    return nn.Linear(2, 1)


def test_optimizer_without_groups_takes_a_step(cluster, enroll_site):
    """ZeRO gives Muon's auxiliary optimizer no group while it steps one of matrices."""

    class AuxiliaryOptimizer(torch.optim.Optimizer):
        def step(self):
            pass

    model = MultimodalModel()
    optimizer = AuxiliaryOptimizer(model.parameters(), {})
    optimizer.param_groups = []

    for training_round in join_federation(model, enroll_site(), round_count=1, timeout=60):
        optimizer.step()
        train_model(model)
        assert training_round.submit({"report": 16, "xray": 16})
        cluster.close_round(timeout=60)


def test_only_the_steps_of_this_model_and_round_are_counted(model):
    run_steps(model, 2)
    counter = StepCounter(model)
    run_steps(model, 3)
    run_steps(copy.deepcopy(model), 5)
    run_steps(model, 4)

    assert counter.step_count == 7


def test_hook_does_not_recompile_a_compiled_step(model):
    optimizer, graphs, counter = torch.optim.Adam(model.parameters()), [], StepCounter(model)

    @torch.compile(backend=lambda graph, _: graphs.append(graph) or graph)
    def run_step():
        optimizer.step()

    model(torch.ones(2)).sum().backward()
    run_step()
    run_step()
    graph_count = len(graphs)
    run_step()
    run_step()

    assert len(graphs) == graph_count > 0
    assert counter.step_count in (0, 4)  # unknown or exact


@pytest.mark.parametrize(("step_count", "expected_count"), [(None, 3), (50, 50)])
def test_submit_reports_the_step_count(cluster, enroll_site, step_count, expected_count):
    model = MultimodalModel()
    for training_round in join_federation(model, enroll_site(), round_count=1, timeout=60):
        train_model(model, step_count=3)
        training_round.submit({"report": 16, "xray": 16}, step_count=step_count)
        number = cluster.close_round(timeout=60)

    (update,) = cluster.operator.get_record(number).ledger.updates
    assert update.step_count == expected_count


def test_step_of_each_parameter_group_in_turn_counts_once():
    """DeepSpeed's ZeRO steps so."""
    model = torch.nn.Linear(2, 2)
    optimizer = torch.optim.SGD([{"params": [x]} for x in model.parameters()])
    counter, groups = StepCounter(model), optimizer.param_groups
    for group in 3 * groups:
        optimizer.param_groups = [group]
        optimizer.step()

    assert counter.step_count == 3
