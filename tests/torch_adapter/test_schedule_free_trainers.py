"""Schedule-free optimizers under Lightning and Hugging Face."""

import sys

import lightning
import pytest
import torch
import transformers

from blockfed.torch.hugging_face import FederationCallback
from blockfed.torch.lightning import FederationCallback as LightningCallback
from tests.torch_adapter.step_model import TIMEOUT
from tests.torch_adapter.test_program_edits import (
    COUNTS,
    STEP_SIZE,
    EditFederation,
    create_model,
)
from tests.torch_adapter.test_schedule_free import PRIVATE_BLOCKS, create_trainer, set_mode


class SwitchingModule(lightning.LightningModule):
    """It switches modes through Lightning's proxy of the optimizer."""

    def __init__(self):
        super().__init__()
        self.network, self.optimizer = create_trainer(200)
        self.optimizer.train()

    def configure_optimizers(self):
        return self.optimizer

    def training_step(self, *_):
        weight = self.network.weight
        return -(weight.flatten() * torch.linspace(0.5, 1.5, weight.numel())).sum()

    def on_train_epoch_end(self):
        self.optimizers().eval()
        sys.exit(0)


def test_exit_after_a_switch_of_lightnings_proxy_keeps_the_steps(tmp_path):
    module = SwitchingModule()
    with EditFederation(tmp_path, module.network, 1, PRIVATE_BLOCKS) as federation:
        callback = LightningCallback(
            federation.site_directory, COUNTS, select_module=lambda x: x.network, timeout=TIMEOUT
        )
        trainer = lightning.Trainer(accelerator="cpu", callbacks=callback, barebones=True)
        with pytest.raises(SystemExit):
            trainer.fit(module, torch.utils.data.DataLoader(range(10)))

        assert torch.allclose(federation.commit_steps()["weight"], torch.tensor(5.5), atol=0.05)


class ConstantGradientModel(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.weight = create_model(weight=(16, 16)).weight
        self.local = torch.nn.Parameter(self.weight.detach().clone())

    def forward(self, inputs, labels):
        return {"loss": -(self.weight + self.local).sum(), "logits": inputs}


def run_trainer(model, output_directory, step_count, callbacks, is_resumed=False):
    """The last step is followed by an evaluation and a checkpoint in evaluation mode."""
    arguments = transformers.TrainingArguments(
        output_directory,
        use_cpu=True,
        max_steps=step_count,
        optim="schedule_free_adamw",
        lr_scheduler_type="constant",
        learning_rate=STEP_SIZE,
        eval_strategy="steps",
        eval_steps=50,
        save_steps=50,
        disable_tqdm=True,
    )
    rows = [{"inputs": torch.ones(1), "labels": 0}] * 8
    trainer = transformers.Trainer(
        model, arguments, train_dataset=rows, eval_dataset=rows, callbacks=callbacks
    )
    trainer.train(resume_from_checkpoint=is_resumed)
    return trainer


class TrainingModeCallback(transformers.TrainerCallback):
    def on_train_begin(self, *_, optimizer, **__):
        optimizer.train()

    on_train_end = on_train_begin


@pytest.mark.parametrize("resumed_mode", ["eval", "train"])
def test_trainer_jobs_that_end_with_an_evaluation_equal_one_run(tmp_path, resumed_mode):
    with EditFederation(tmp_path, ConstantGradientModel(), 1, PRIVATE_BLOCKS) as federation:
        for step_count in (100, 150):
            callbacks = [FederationCallback(federation.site_directory, COUNTS, timeout=TIMEOUT)]
            if resumed_mode == "train":
                callbacks.insert(0, TrainingModeCallback())
            model, is_resumed = ConstantGradientModel(), step_count > 100
            trainer = run_trainer(model, tmp_path / "output", step_count, callbacks, is_resumed)
            trainer.optimizer.eval()
            steps = federation.commit_steps()

    start = (reference := ConstantGradientModel()).weight.detach().clone()
    trainer = run_trainer(reference, tmp_path / "reference", 150, [])
    assert torch.allclose(model.weight, reference.weight, atol=1e-5)
    assert torch.allclose(model.local, reference.local, atol=1e-5)
    set_mode(trainer.optimizer, resumed_mode)
    assert torch.allclose(steps["weight"], (reference.weight - start) / STEP_SIZE, atol=0.05)


class PruningCallback(transformers.TrainerCallback):
    def on_train_end(self, *_, model, **__):
        model.weight.data[0] = 0


def test_trainer_sends_an_edit_after_its_last_evaluation_unchanged(tmp_path):
    start = (model := ConstantGradientModel()).weight.detach().clone()
    with EditFederation(tmp_path, model, 1, PRIVATE_BLOCKS) as federation:
        callback = FederationCallback(federation.site_directory, COUNTS, timeout=TIMEOUT)
        run_trainer(model, tmp_path / "output", 50, [PruningCallback(), callback])

        assert torch.allclose(federation.commit_steps()["weight"][0], -start[0] / STEP_SIZE)


def test_resumed_trainer_with_a_final_edit_steps_forward(tmp_path):
    committed_steps = []
    with EditFederation(tmp_path, ConstantGradientModel(), 1, PRIVATE_BLOCKS) as federation:
        for step_count in (100, 150):
            callback = FederationCallback(federation.site_directory, COUNTS, timeout=TIMEOUT)
            model, callbacks = ConstantGradientModel(), [PruningCallback(), callback]
            run_trainer(model, tmp_path / "output", step_count, callbacks, step_count > 100)
            committed_steps.append(federation.commit_steps()["weight"][1:].mean())

    assert committed_steps[1] - committed_steps[0] == pytest.approx(25, abs=0.3)
