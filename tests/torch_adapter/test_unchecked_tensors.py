"""Both loops and both callbacks take the glob patterns of `unchecked_tensors`."""

import pytest
import torch

from blockfed.errors import ConfigurationError
from blockfed.torch import StaleWeightsError, hugging_face, join_continuously, join_federation
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_lightning_hooks import StepModule, build_trainer
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_adapter_model,
    enter_round,
    merge_adapter,
    take_steps,
)


def train_adapter(model):
    """The base changes repeatedly, as a teacher does, so the adapter's reset is not recognized."""
    take_steps(model.adapter, 3)
    model.base.data += STEP_SIZE
    take_steps(model.adapter, 3)
    model.base.data -= STEP_SIZE
    take_steps(model.adapter, 1)
    merge_adapter(model)
    take_steps(model.adapter, 1)


def run_round(directory, **options):
    model = create_adapter_model(is_adapter_zero=True)
    for training_round in join_federation(model, directory, timeout=TIMEOUT, **options):
        train_adapter(model)
        training_round.submit(COUNTS | {"trunk": 100})
        break


def run_continuously(directory, **options):
    model, counts = create_adapter_model(is_adapter_zero=True), COUNTS | {"trunk": 100}
    with join_continuously(model, directory, counts, timeout=TIMEOUT, **options) as site:
        train_adapter(model)
        site.finish_step()


@pytest.mark.parametrize("run_loop", [run_round, run_continuously])
def test_zeroed_adapter_beside_a_changing_base_must_be_unchecked(tmp_path, run_loop):
    with EditFederation(tmp_path, create_adapter_model()) as federation:
        with pytest.raises(StaleWeightsError, match="list it in unchecked_tensors"):
            run_loop(federation.site_directory)
        with pytest.raises(ConfigurationError, match=r"'lora\*' of unchecked_tensors.*adapter"):
            run_loop(federation.site_directory, unchecked_tensors=["adapt*", "lora*"])
        run_loop(federation.site_directory, unchecked_tensors=["adapt*"])
        steps = federation.commit_steps()

    assert (steps["base"] + steps["adapter"]).mean() == pytest.approx(8, abs=0.05)


def test_zeroed_adapter_beside_a_merged_validation_is_not_stale(tmp_path):
    model = create_adapter_model(is_adapter_zero=True)
    with (
        EditFederation(tmp_path, create_adapter_model()) as federation,
        enter_round(model, federation.site_directory) as training_round,
    ):
        take_steps(model.adapter, 3)
        merge_adapter(model, is_permanent=False)
        model.base.data -= model.adapter.data
        take_steps(model.adapter, 3)
        merge_adapter(model)
        take_steps(model.adapter, 2)

        assert training_round.submit(COUNTS | {"trunk": 100})


def test_merge_that_lands_near_an_earlier_base_is_not_stale(tmp_path):
    """A peer halves the first merge of 100 steps, so one of 52 nearly repeats its result."""
    model = create_adapter_model(is_adapter_zero=True)
    with EditFederation(tmp_path, model) as federation:
        rounds = join_federation(model, federation.site_directory, round_count=2)
        for training_round, step_count in zip(rounds, (100, 52), strict=True):
            take_steps(model.adapter, step_count)
            merge_adapter(model)

            assert training_round.submit(COUNTS | {"trunk": 100})
            federation.submit_peer_update()
            federation.commit_steps()


def test_callbacks_refuse_a_pattern_without_a_match(federation):
    directory, options = federation.enroll_site(), {"unchecked_tensors": ["absent"]}
    with pytest.raises(ConfigurationError, match="'absent' of unchecked_tensors"):
        build_trainer(directory, **options).fit(StepModule(), torch.utils.data.DataLoader(range(3)))

    callback = hugging_face.FederationCallback(directory, {"rare": 1}, **options)
    with pytest.raises(ConfigurationError, match="'absent' of unchecked_tensors"):
        callback.start_training(StepModule().network)
