"""Several processes on one site directory lose none of each other's private training."""

import copy
import io

import pytest
import torch
from safetensors.torch import load_file
from torch import nn
from torch.testing import assert_close

from blockfed.torch import join_federation
from blockfed.torch.boundaries.private_history import PrivateHistory
from blockfed.torch.boundaries.storage import PRIVATE_FILE_NAME, PrivateStore
from tests.torch_adapter.models import MultimodalModel, copy_state, train_model
from tests.torch_adapter.test_federation import TIMEOUT


class Process:
    def __init__(self, directory, dtype=torch.float32):
        self.model = nn.Sequential(nn.Linear(2, 2), nn.BatchNorm1d(2)).to(dtype)
        self.tensors = self.model.state_dict(keep_vars=True)
        self.store = PrivateStore(directory)
        self.store.restore_tensors(self.tensors)

    def train_weight(self):
        self.model[0].weight.data += torch.randn(2, 2)
        return copy_state(self.model)

    def save_tensors(self, is_submitted):
        self.store.save_tensors(self.tensors, is_submitted)


def read_conflicts(directory):
    return [load_file(path) for path in directory.glob("private.conflict-*")]


@pytest.mark.parametrize("is_in_train_mode", [False, True])
@pytest.mark.parametrize("is_evaluator_first", [False, True])
def test_evaluator_keeps_and_loads_the_trained_values(
    tmp_path, is_evaluator_first, is_in_train_mode
):
    evaluator, trainer = Process(tmp_path), Process(tmp_path)
    expected_state = trainer.train_weight()
    evaluator.model.train(is_in_train_mode)(torch.randn(4, 2))

    if is_evaluator_first:
        evaluator.save_tensors(is_submitted=False)
    trainer.save_tensors(is_submitted=True)
    evaluator.save_tensors(is_submitted=False)

    assert_close(load_file(trainer.store.path), expected_state, rtol=0, atol=0)
    assert_close(evaluator.model.state_dict(), expected_state, rtol=0, atol=0)


def test_statistics_of_an_evaluator_displace_no_unsubmitted_training(tmp_path):
    trainer = Process(tmp_path)
    trainer.save_tensors(is_submitted=True)
    evaluator, content = Process(tmp_path), trainer.store.path.read_bytes()
    expected_state = trainer.train_weight()

    evaluator.model(torch.randn(4, 2))
    evaluator.save_tensors(is_submitted=False)
    assert trainer.store.path.read_bytes() == content
    evaluator.save_tensors(is_submitted=True)  # it has trained only shared blocks
    trainer.save_tensors(is_submitted=False)

    assert_close(load_file(trainer.store.path), expected_state, rtol=0, atol=0)
    assert_close(trainer.model.state_dict(), expected_state, rtol=0, atol=0)


@pytest.mark.parametrize("source", ["initial", "random", "saved", "trained"])
def test_only_values_from_outside_a_loop_are_preserved_on_entry(tmp_path, caplog, source):
    def restore_model(model):
        store = PrivateStore(tmp_path)
        store.restore_tensors(model.state_dict(keep_vars=True))
        return store

    def train_copy(model):
        model = copy.deepcopy(model)
        model.weight.data += 0.01 * torch.randn_like(model.weight)
        return model

    models = {"initial": nn.Linear(16, 16), "random": nn.Linear(16, 16)}
    models["saved"] = train_copy(models["initial"])
    models["trained"] = train_copy(models["saved"])
    restore_model(models["initial"]).save_tensors(models["saved"].state_dict(keep_vars=True))
    expected_states = [copy_state(models[source])] if source == "trained" else []

    restore_model(models[source])

    assert_close(models[source].weight, models["saved"].weight)
    assert_close(read_conflicts(tmp_path), expected_states)
    assert ("outside a loop" in caplog.text) == bool(expected_states)


def test_evaluator_that_starts_first_does_not_set_the_initial_values(tmp_path):
    Process(tmp_path).save_tensors(is_submitted=False)

    assert not (tmp_path / "private.safetensors").exists()


@pytest.mark.parametrize("is_submitted", [False, True])
def test_values_of_two_trainers_are_both_kept(tmp_path, is_submitted):
    first, second = Process(tmp_path), Process(tmp_path)
    states = [first.train_weight(), second.train_weight()]

    first.save_tensors(is_submitted=True)
    second.save_tensors(is_submitted)

    assert_close(load_file(first.store.path), states[is_submitted], rtol=0, atol=0)
    assert_close(read_conflicts(tmp_path), [states[not is_submitted]], rtol=0, atol=0)


def test_bfloat16_process_does_not_round_tensors_that_it_left_unchanged(tmp_path):
    first = Process(tmp_path)
    first.save_tensors(is_submitted=True)
    second = Process(tmp_path, torch.bfloat16)

    second.train_weight()
    second.save_tensors(is_submitted=True)

    assert_close(load_file(first.store.path)["0.bias"], first.model[0].bias, rtol=0, atol=0)


def test_break_keeps_private_training(enroll_site):
    model, restarted_model, site_directory = MultimodalModel(), MultimodalModel(), enroll_site()

    for _ in join_federation(model, site_directory, timeout=TIMEOUT):
        train_model(model)
        break
    next(join_federation(restarted_model, site_directory, timeout=TIMEOUT))

    assert_close(restarted_model.heads["local"].weight, model.heads["local"].weight, rtol=0, atol=0)


@pytest.mark.parametrize("event", [None, "checkpoint", "other_process", "other_site"])
def test_steps_between_two_jobs_are_kept_if_they_continue_the_file(enroll_site, event):
    def run_job(model, directory=None):
        for _ in join_federation(model, directory or site_directory, timeout=TIMEOUT):
            entry_weight = model.heads["local"].weight.detach().clone()
            train_model(model)
            break
        return entry_weight

    model, site_directory = MultimodalModel(), enroll_site()
    checkpoint = copy_state(model)
    run_job(model)
    if event == "checkpoint":
        model.load_state_dict(checkpoint)
    train_model(model)
    if event == "other_site":
        run_job(model, enroll_site())
    next_model = copy.deepcopy(model)
    if event == "other_process":
        tensors, store = load_file(site_directory / PRIVATE_FILE_NAME), PrivateStore(site_directory)
        store.restore_tensors(tensors)
        store.save_tensors({name: value + 1 for name, value in tensors.items()})
    expected = load_file(site_directory / PRIVATE_FILE_NAME) if event else copy_state(model)

    assert_close(run_job(next_model), expected["heads.local.weight"], rtol=0, atol=0)


@pytest.mark.parametrize("event", ["edit", "new_module", None])
def test_edit_between_two_jobs_goes_to_a_conflict_file(enroll_site, event):
    def run_job(model):
        for _ in join_federation(model, site_directory, timeout=TIMEOUT):
            train_model(model)
            break

    model, site_directory = MultimodalModel(), enroll_site()
    run_job(model)
    if event == "new_module":
        model = MultimodalModel()
    if event:
        model.heads["local"].weight.data.neg_()  # the values no longer correlate with the file's
    expected = [model.heads["local"].weight.tolist()] if event == "edit" else []
    run_job(model)

    paths = site_directory.glob("private.conflict-*")
    assert [load_file(path)["heads.local.weight"].tolist() for path in paths] == expected


@pytest.mark.parametrize("is_newer", [False, True])
def test_steps_of_a_shard_are_recognized_with_another_number_of_ranks(tmp_path, is_newer):
    weight = torch.randn(8, 4)
    PrivateHistory(tmp_path).record_step([weight[:4].requires_grad_()])
    weight[3] += not is_newer

    assert PrivateHistory(tmp_path).has_step([weight.requires_grad_()]) == is_newer


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md")
@pytest.mark.parametrize("indexes", [(0, 1, 2), (1, 0)], ids=["added block", "order of 0.4.0"])
def test_unsaved_step_is_recognized_in_another_list_of_tensors(tmp_path, indexes):
    weights = [torch.randn(4, 4, requires_grad=True) for _ in range(3)]
    PrivateHistory(tmp_path).record_step(weights[:2])

    assert PrivateHistory(tmp_path).has_step([weights[index] for index in indexes])


COLLISION_ISSUE = pytest.mark.xfail(strict=True, raises=AssertionError, reason="README.md")


@pytest.mark.parametrize("is_initial", [True, pytest.param(False, marks=COLLISION_ISSUE)])
def test_new_module_with_the_checksum_of_an_unsaved_step_loads_the_file(enroll_site, is_initial):
    """A permutation of a tensor has the same checksum."""
    site_directory, model = enroll_site(), MultimodalModel()
    new_model = copy.deepcopy(model) if is_initial else MultimodalModel()
    tensors = dict(model.heads["local"].named_parameters("heads.local"))
    (store := PrivateStore(site_directory)).restore_tensors(tensors)
    model.heads["local"].weight.data += 1
    store.save_tensors(tensors)
    head = new_model.heads["local"]
    PrivateHistory(site_directory).record_step([head.bias, head.weight.flip(-1)])

    for _ in join_federation(new_model, site_directory, timeout=TIMEOUT):
        break

    assert torch.equal(new_model.heads["local"].weight, model.heads["local"].weight)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
def test_round_attaches_nothing_to_the_module(enroll_site):
    model, inputs, content = MultimodalModel().eval(), torch.randn(3, 8), io.BytesIO()

    for _ in join_federation(model, enroll_site(), timeout=TIMEOUT):
        torch.save(model, content)
        variants = (
            torch.jit.script(model.fusion),
            torch.vmap(model.fusion),
            copy.deepcopy(model.fusion),
        )
        assert_close([variant(inputs) for variant in variants], [model.fusion(inputs)] * 3)
        break

    assert b"blockfed.torch" not in content.getvalue()
