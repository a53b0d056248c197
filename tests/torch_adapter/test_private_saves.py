"""Periodic saves of the private blocks, on one rank."""

import contextlib
import functools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
import torch
from safetensors.torch import load_file

from blockfed.torch import join_continuously, join_federation
from blockfed.torch.boundaries import storage
from blockfed.torch.boundaries.storage import PrivateStore
from blockfed.torch.loops import private_saver
from blockfed.torch.loops.private_saver import PrivateSaver
from tests.torch_adapter.step_model import COUNTS, TIMEOUT, StepModel, train_step

LOOP_NAMES = ("continuous", "rounds", "rounds_without_finish_step")


@contextlib.contextmanager
def enter_loop(loop_name, model, site_directory):
    """Yield the function that ends a step."""
    if loop_name == "continuous":
        with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
            yield site.finish_step
        return
    with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
        finish_step = functools.partial(next(loop).finish_step, COUNTS, example_count=1)
        yield finish_step if loop_name == "rounds" else lambda: None


def read_private_values(site_directory, pattern="private.safetensors"):
    (path,) = site_directory.glob(pattern)
    return load_file(path)["local"]


@pytest.fixture
def clock(monkeypatch):
    clock = SimpleNamespace(seconds=0, monotonic=lambda: clock.seconds)
    monkeypatch.setattr(private_saver, "time", clock)
    return clock


@pytest.mark.parametrize("loop_name", LOOP_NAMES)
def test_first_boundary_and_each_interval_save_the_private_block(federation, clock, loop_name):
    model, site_directory, saved_step_counts = StepModel(), federation.enroll_site(), []
    with enter_loop(loop_name, model, site_directory) as finish_step:
        for index in range(5):
            train_step(model, index)
            finish_step()
            saved_step_counts.append(int(read_private_values(site_directory).sum()))
            clock.seconds += 4

    assert saved_step_counts == [1, 1, 1, 4, 4]
    assert read_private_values(site_directory).sum() == 5


@pytest.mark.parametrize("loop_name", LOOP_NAMES)
def test_failed_periodic_save_does_not_end_the_loop(federation, monkeypatch, caplog, loop_name):
    model, site_directory = StepModel(), federation.enroll_site()
    with (
        enter_loop(loop_name, model, site_directory) as finish_step,
        monkeypatch.context() as patch,
    ):
        patch.setattr(storage, "save_file", Mock(side_effect=OSError("disk full")))
        train_step(model, 0)
        finish_step()

    assert "not saved: disk full" in caplog.text
    assert read_private_values(site_directory).sum() == 1


@pytest.mark.parametrize("is_sharded", [False, True])
@pytest.mark.parametrize(("save_seconds", "expected_interval"), [(0, 10), (0.5, 50.5)])
def test_interval_follows_the_save_duration(clock, is_sharded, save_seconds, expected_interval):
    def save_blocks():
        save_times.append(clock.seconds)
        clock.seconds += save_seconds

    save_times, step_seconds = [], 1 / 32
    ranks = Mock(host_copy=Mock() if is_sharded else None)
    ranks.run_on_owner.side_effect = lambda function: function()
    session = Mock(save_interim_private_blocks=save_blocks)
    session.binding.private_tensors = {"local": None}
    saver = PrivateSaver(session, ranks)
    while clock.seconds < 3.5 * expected_interval:
        saver.record_boundary()
        clock.seconds += step_seconds

    assert save_times == [index * expected_interval for index in range(4)]
    assert ranks.run_on_owner.call_count <= (30 if is_sharded else 0)  # in over 1,000 steps


def open_store(directory):
    store, tensors = PrivateStore(directory), {"local": torch.nn.Parameter(torch.zeros(1))}
    store.restore_tensors(tensors)
    return store, tensors


@pytest.mark.parametrize("last_value", [0, torch.nan])
def test_interim_values_are_replaced_after_a_reload_or_a_divergence(tmp_path, last_value):
    store, tensors = open_store(tmp_path)
    tensors["local"].data.fill_(1e30)
    assert store.save_interim_tensors(tensors)

    tensors["local"].data.fill_(last_value)
    store.save_tensors(tensors, is_submitted=False)

    assert tensors["local"].tolist() == read_private_values(tmp_path).tolist() == [0]


def test_interim_save_skips_nan_values_and_leaves_them_in_the_module(tmp_path):
    store, tensors = open_store(tmp_path)
    for value in (1, torch.nan):
        tensors["local"].data.fill_(value)
        store.save_interim_tensors(tensors)

    assert tensors["local"].isnan().all()
    assert read_private_values(tmp_path).tolist() == [1]


def test_interim_saves_do_not_decide_a_conflict_between_processes(tmp_path):
    (first_store, first), (second_store, second) = open_store(tmp_path), open_store(tmp_path)
    first["local"].data.fill_(1)
    second["local"].data.fill_(2)
    assert first_store.save_interim_tensors(first)
    assert not second_store.save_interim_tensors(second)
    second_store.save_tensors(second)
    assert not first_store.save_interim_tensors(first)
    assert (first["local"].item(), read_private_values(tmp_path).item()) == (1, 2)

    first_store.save_tensors(first)

    assert read_private_values(tmp_path).item() == 1
    assert [load_file(x)["local"].item() for x in sorted(tmp_path.glob("*.conflict-*"))] == [1, 2]
