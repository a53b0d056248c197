"""The transfers and the results of the accelerator's branches, on a CPU under `trace_device`."""

import contextlib
import sys
from unittest.mock import Mock

import pytest
import torch
from torch import nn
from torch.multiprocessing.reductions import StorageWeakRef

from blockfed.testing import LocalCluster
from blockfed.torch import join_continuously, write_initial_model
from blockfed.torch.tensors import snapshot
from blockfed.torch.tensors.constants import ConstantCheck
from tests.support import wait_until
from tests.torch_adapter.device_trace import mark_tensor, trace_device
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_program_edits import enter_round

CONFIG = """
name = "transfers"
rounds = { duration_seconds = 3600, min_contributors = 1 }
blocks = [{ name = "all", tensors = ["*"] }]
"""
TENSOR_COUNT, ELEMENT_COUNT, STEP_COUNT = 64, 8192, 34


def build_model(is_tied=False):
    parameters = [nn.Parameter(torch.zeros(ELEMENT_COUNT)) for _ in range(TENSOR_COUNT)]
    return nn.ParameterList([*parameters[:-1], parameters[0 if is_tied else -1]])


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("transfers")
    paths = [directory / name for name in ("federation.toml", "model.safetensors", "cluster")]
    paths[0].write_text(CONFIG)
    write_initial_model(build_model(), paths[1], paths[0])
    with LocalCluster(*paths, replica_count=1, worker_count=1) as cluster:
        yield cluster


def train_steps(site, model, step_count):
    """Each step adds 1 to every element."""
    optimizer = torch.optim.SGD(model.parameters(), lr=1, foreach=True)
    for parameter in model.parameters():
        parameter.grad = -torch.ones_like(parameter)
    for _ in range(step_count):
        optimizer.step()
        site.finish_step()


def download_next_version(cluster, site):
    site.wait_for_upload()
    cluster.close_round(TIMEOUT)
    wait_until(lambda: site._merger.is_merge_due, TIMEOUT)


def refuse_device_allocations(monkeypatch):
    def wrap_function(function, device_argument_index):
        def call_function(*arguments, **options):
            if not arguments[device_argument_index].is_cpu:
                raise torch.OutOfMemoryError
            return function(*arguments, **options)

        return call_function

    monkeypatch.setattr(snapshot, "add_change", wrap_function(snapshot.add_change, 1))
    monkeypatch.setattr(torch, "empty_like", wrap_function(torch.empty_like, 0))


def list_values(model):
    return torch.cat(list(model)).detach().unique().tolist()


def test_only_whole_copies_take_a_transfer_for_each_tensor(cluster):
    model, site_directory, counts = build_model(), cluster.enroll_site("counted"), []
    with (
        trace_device(model) as trace,
        join_continuously(model, site_directory, {"all": 1}, steps_per_round=STEP_COUNT) as site,
    ):
        for step_count in (1, STEP_COUNT - 2, 1, 1):
            trace.clear_counters()
            train_steps(site, model, step_count)
            counts.append(trace.counts.total())
        download_next_version(cluster, site)
        trace.clear_counters()
        site.finish_step()
        counts.append(trace.counts.total())
    cluster.close_round(TIMEOUT)

    copy_counts = [0, 0, 1, 0, 3]  # the first step, later ones, the snapshot, a step, the merge
    assert [count / TENSOR_COUNT for count in counts] == pytest.approx(copy_counts, abs=0.5)


@pytest.mark.parametrize("case", ["plain", "tied", "on_version", "failed_merge", "out_of_memory"])
def test_merge_and_its_saved_copy_count_each_step_once(cluster, monkeypatch, case):
    model, site_directory = build_model(case == "tied"), cluster.enroll_site(case)
    options = {"on_version": lambda _: None} if case == "on_version" else {}
    with (
        contextlib.suppress(ZeroDivisionError),
        trace_device(model),
        join_continuously(model, site_directory, {"all": 1}, steps_per_round=2, **options) as site,
    ):
        (start,) = list_values(model)
        train_steps(site, model, 3)
        download_next_version(cluster, site)
        if case == "failed_merge":
            monkeypatch.setattr(snapshot, "add_change", lambda *_: 1 / 0)
        elif case == "out_of_memory":
            refuse_device_allocations(monkeypatch)
        site.finish_step()
        assert list_values(model) == [start + 2.5]
        raise ZeroDivisionError

    with join_continuously(model := build_model(), site_directory, {"all": 1}):
        assert list_values(model) == [start + (2 if case == "failed_merge" else 2.5)]
    cluster.close_round(TIMEOUT)


def test_exit_after_a_move_to_the_host_keeps_the_steps(cluster):
    model, site_directory = build_model(), cluster.enroll_site("moved")
    with (
        contextlib.suppress(SystemExit),
        trace_device(model),
        join_continuously(model, site_directory, {"all": 1}) as site,
    ):
        (start,) = list_values(model)
        train_steps(site, model, 3)
        for parameter in model:
            parameter.data = parameter.data.cpu()
        sys.exit()
    cluster.close_round(TIMEOUT)

    with join_continuously(model := build_model(), site_directory, {"all": 1}):
        assert list_values(model) == [start + 3]


def test_opposite_changes_of_a_frozen_tensor_do_not_cancel():
    model = nn.ParameterDict({"bias": torch.tensor([0.09, 0.1])}).requires_grad_(False)
    with trace_device(model):
        (copy := snapshot.Snapshot()).capture_tensors(dict(model))
        assert copy.is_frozen("bias", model.bias)
        model.bias.data.view(torch.int32).add_(torch.tensor([5, -5]))

        assert not copy.is_frozen("bias", model.bias)


def test_move_of_an_integer_constant_is_no_change():
    model = nn.ParameterDict({"codes": nn.Parameter(torch.arange(64), requires_grad=False)})
    (check := ConstantCheck(model, ["codes"])).record_load(())
    with trace_device(model):
        assert not check.list_changes(["codes"])
        mark_tensor(model.codes, False)
        assert not check.list_changes(["codes"])


def test_move_after_submit_releases_the_device_memory(cluster):
    model = build_model()
    with trace_device(model), enter_round(model, cluster.enroll_site("released")) as training_round:
        train_steps(Mock(), model, 1)
        training_round.submit({"all": 1})
        references = [StorageWeakRef(parameter.untyped_storage()) for parameter in model]
        for parameter in model:
            parameter.data = parameter.data.cpu()

        assert all(reference.expired() for reference in references)
    cluster.close_round(TIMEOUT)


def test_loop_keeps_its_own_state_off_the_default_device(cluster):
    model, site_directory = build_model(), cluster.enroll_site("default")
    with torch.device("meta"), join_continuously(model, site_directory, {"all": 1}) as site:
        (start,) = list_values(model)
        train_steps(site, model, 1)
        model[0].data.clamp_(max=start)  # an edit, which the check for stale weights examines
        train_steps(site, model, 1)

    assert cluster.operator.get_record(cluster.close_round(TIMEOUT)).ledger.updates
