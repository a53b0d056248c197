"""A module that stops matching the federation's model is refused, and its training is saved."""

import contextlib

import pytest
import torch
from safetensors.torch import load_file
from torch.nn.utils import prune

from blockfed.torch import ModelMismatchError, join_continuously, join_federation
from tests.torch_adapter.step_model import (
    COUNTS,
    TIMEOUT,
    StepModel,
    train_step,
    train_steps,
    wait_for_merge,
)

EDITS = {
    "prune_shared": lambda model: prune.l1_unstructured(model, "common", amount=1.0),
    "prune_private": lambda model: prune.l1_unstructured(model, "local", amount=1.0),
    "add_buffer": lambda model: model.register_buffer("extra", torch.zeros(1)),
}


def run_job(ending, site_directory, edit_module):
    model = StepModel()
    if ending == "continuous":
        with join_continuously(model, site_directory, COUNTS, timeout=TIMEOUT) as site:
            train_steps(site, model, [0, 1])
            edit_module(model)
        return
    with contextlib.closing(join_federation(model, site_directory, timeout=TIMEOUT)) as loop:
        training_round = next(loop)
        for index in (0, 1):
            train_step(model, index)
        edit_module(model)
        training_round.submit(COUNTS) if ending == "submit" else next(loop)


@pytest.mark.parametrize("edit_name", EDITS)
@pytest.mark.parametrize("ending", ["continuous", "submit", "round_end"])
def test_refusal_saves_the_unmasked_values(federation, ending, edit_name):
    site_directory = federation.enroll_site()

    with pytest.raises(ModelMismatchError) as error:
        run_job(ending, site_directory, EDITS[edit_name])

    assert ("prune.remove" in str(error.value)) == edit_name.startswith("prune")
    assert load_file(site_directory / "private.safetensors")["local"][:3].tolist() == [1, 1, 0]
    assert load_file(site_directory / "unsubmitted.safetensors")["common"][:3].tolist() == [1, 1, 0]
    federation.cluster.close_round(TIMEOUT)
    assert federation.fetch_values("common", 3) == [0] * 3


@pytest.mark.parametrize("ending", ["continuous", "submit"])
def test_refusal_keeps_held_progress_for_the_next_job_alone(federation, ending):
    site_directory = federation.enroll_site()
    run_job(ending, site_directory, lambda model: None)
    federation.commit_updates()
    with pytest.raises(ModelMismatchError):
        run_job(ending, site_directory, EDITS["prune_shared"])
    assert not load_file(site_directory / "unsubmitted.safetensors")["rare"].any()

    run_job(ending, site_directory, lambda model: None)
    federation.submit_rare_update()
    federation.commit_updates(2)

    assert federation.fetch_values("rare", 3) == [1, 1, 0]  # half of the first and last jobs' steps


def test_refusal_beside_a_pending_update_keeps_the_later_steps(federation):
    model, site_directory = StepModel(), federation.enroll_site()

    def prune_before_merge():
        with join_continuously(model, site_directory, COUNTS, steps_per_round=2) as site:
            train_steps(site, model, [0, 1, 2])
            EDITS["prune_shared"](model)
            wait_for_merge(site, federation.commit_updates())

    with pytest.raises(ModelMismatchError):
        prune_before_merge()

    with join_continuously(model := StepModel(), site_directory, COUNTS, timeout=TIMEOUT):
        assert model.common[:4].tolist() == [1, 1, 0.5, 0]
        assert model.rare[:4].tolist() == model.local[:4].tolist() == [1, 1, 1, 0]
