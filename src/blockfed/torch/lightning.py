"""Continuous training under a Lightning `Trainer`."""

import contextlib
from typing import Any

from lightning.pytorch import Callback, LightningModule, Trainer
from lightning.pytorch.utilities.data import extract_batch_size
from lightning.pytorch.utilities.exceptions import MisconfigurationException

from blockfed.errors import BlockfedError
from blockfed.torch.callback import ContinuousCallback
from blockfed.torch.statistics import list_frozen_buffers
from blockfed.torch.steps import StepCounter
from blockfed.torch.weight_copies import link_average

NESTED_RUN_MESSAGE = (
    "a Lightning Trainer cannot run validate, test or predict on a module during its fit; in "
    "on_version, call the module in your own loop, or pass copy.deepcopy(module) to another Trainer"
)


class FederationCallback(ContinuousCallback, Callback):  # type: ignore[misc]
    """Takes the arguments of `join_continuously`, without the model."""

    _step_count = 0

    def setup(self, trainer: Trainer, pl_module: LightningModule, stage: str) -> None:
        if self._is_in_site_call:
            raise BlockfedError(NESTED_RUN_MESSAGE)

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self._step_counter, self._step_count = StepCounter(pl_module), trainer.global_step
        for callback in trainer.callbacks:  # StochasticWeightAveraging and WeightAveraging
            if (average := getattr(callback, "_average_model", None)) is not None:
                link_average(pl_module, average)
        self.start_training(pl_module, trainer.train_dataloader)
        self._frozen_buffers = list_frozen_buffers(pl_module)

    def on_train_batch_start(
        self, trainer: Trainer, pl_module: LightningModule, batch: Any, *_: Any
    ) -> None:
        self.batch_counter.add_batch(_get_batch_size(trainer, batch) * trainer.world_size)
        for layer, name, buffer in self._frozen_buffers:
            layer._buffers[name] = buffer  # StochasticWeightAveraging replaces it in its last epoch
        if pl_module.trainer is not trainer:
            raise BlockfedError(NESTED_RUN_MESSAGE)

    def on_train_batch_end(self, trainer: Trainer, pl_module: LightningModule, *_: Any) -> None:
        # `global_step` omits the steps of an unwrapped optimizer, and both omit handwritten ones.
        step_count = trainer.global_step + self._step_counter.step_count
        has_visible_steps = pl_module.automatic_optimization or self._step_counter.step_count
        if step_count != self._step_count or not has_visible_steps:  # else gradients accumulate
            self._step_count = step_count
            self.record_metrics(trainer.callback_metrics)
            self.finish_step()

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self.record_metrics(trainer.callback_metrics)
        self.end_training()

    def on_exception(
        self, trainer: Trainer, pl_module: LightningModule, exception: BaseException
    ) -> None:
        if not self._is_in_site_call:  # else a nested run failed, and on_version has not returned
            self.end_training(exception)


def _get_batch_size(trainer: Trainer, batch: Any) -> int:
    """A last batch is smaller than the loader's size, and a first dimension may count tokens."""
    sizes = [getattr(getattr(trainer.train_dataloader, "batch_sampler", None), "batch_size", 0)]
    with contextlib.suppress(MisconfigurationException):  # the batch has no tensor
        sizes.append(extract_batch_size(batch))
    return int(min(filter(None, sizes), default=0))
