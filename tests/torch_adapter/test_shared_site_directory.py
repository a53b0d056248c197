"""Several processes on one site directory lose none of each other's private training."""

import copy
import io
from unittest.mock import Mock

import pytest
import torch
from blake3 import blake3
from safetensors.torch import load_file
from torch import nn
from torch.testing import assert_close

from blockfed.torch import join_federation
from blockfed.torch.boundaries import storage
from blockfed.torch.boundaries.storage import PRIVATE_FILE_NAME, PrivateStore
from blockfed.torch.tensors.arrays import compute_checksum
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
def test_all_values_but_the_saved_ones_are_preserved_on_entry(tmp_path, caplog, source):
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
    expected_states = [copy_state(models[source])] if source != "saved" else []

    restore_model(models[source])

    assert_close(models[source].weight, models["saved"].weight)
    assert_close(read_conflicts(tmp_path), expected_states)
    assert ("replaces the module's private blocks" in caplog.text) == bool(expected_states)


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


@pytest.mark.parametrize("event", ["steps", "edit", "new_module", None])
def test_module_that_differs_from_the_file_goes_to_a_conflict_file(enroll_site, caplog, event):
    def run_job(model):
        for _ in join_federation(model, site_directory, timeout=TIMEOUT):
            entry_weight = model.heads["local"].weight.detach().clone()
            train_model(model)
            break
        return entry_weight

    model, site_directory = MultimodalModel(), enroll_site()
    run_job(model)
    saved_weight = model.heads["local"].weight.detach().clone()
    if event == "steps":
        train_model(model)
    elif event == "edit":
        model.heads["local"].weight.data.neg_()
    elif event == "new_module":
        model = MultimodalModel()
    expected = [model.heads["local"].weight.tolist()] if event else []

    assert torch.equal(run_job(model), saved_weight)
    assert [x["heads.local.weight"].tolist() for x in read_conflicts(site_directory)] == expected
    assert ("replaces the module's private blocks" in caplog.text) == bool(event)


def test_each_displaced_value_has_one_conflict_file(tmp_path):
    """A permutation has the same sum."""
    PrivateStore(tmp_path).save_tensors({"local": torch.zeros(2)})

    for values in ([1.0, 2.0], [2.0, 1.0], [1.0, 2.0], [0.0, 0.0]):
        PrivateStore(tmp_path).restore_tensors(tensors := {"local": torch.tensor(values)})
        assert tensors["local"].tolist() == [0, 0]

    assert sorted(x["local"].tolist() for x in read_conflicts(tmp_path)) == [[1, 2], [2, 1]]


def test_module_stays_unchanged_if_its_conflict_file_cannot_be_written(tmp_path, monkeypatch):
    PrivateStore(tmp_path).save_tensors({"local": torch.zeros(2)})
    monkeypatch.setattr(storage, "save_file", Mock(side_effect=OSError("the disk is full")))

    with pytest.raises(OSError, match="the disk is full"):
        PrivateStore(tmp_path).restore_tensors(tensors := {"local": torch.ones(2)})

    assert tensors["local"].tolist() == [1, 1]


def test_checksum_of_an_unsaved_step_of_release_041_is_ignored(enroll_site):
    site_directory, model, new_model = enroll_site(), MultimodalModel(), MultimodalModel()
    tensors = dict(model.heads["local"].named_parameters("heads.local"))
    metadata = {"blockfed.initial_digest": "unknown", "blockfed.initial_checksums": "{}"}
    storage.save_tensors(site_directory / PRIVATE_FILE_NAME, tensors, metadata)
    head = new_model.heads["local"]
    sums = torch.stack([compute_checksum(head.bias), compute_checksum(head.weight)])
    (site_directory / "private.steps").write_text(blake3(sums.numpy().tobytes()).hexdigest(8))
    displaced_weight = head.weight.tolist()

    for _ in join_federation(new_model, site_directory, timeout=TIMEOUT):
        break

    assert torch.equal(head.weight, model.heads["local"].weight)
    assert read_conflicts(site_directory)[0]["heads.local.weight"].tolist() == displaced_weight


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
