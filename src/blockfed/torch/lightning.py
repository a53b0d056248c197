"""Continuous training under a Lightning `Trainer`."""

from typing import Any

from lightning.pytorch import Callback, LightningModule, Trainer

from blockfed.torch.callback import ContinuousCallback


class FederationCallback(ContinuousCallback, Callback):  # type: ignore[misc]
    """Takes the arguments of `join_continuously`, without the model."""

    _global_step = 0

    def on_train_start(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self.start_training(pl_module)
        self._global_step = trainer.global_step

    def on_train_batch_end(self, trainer: Trainer, *_: Any) -> None:
        if trainer.global_step != self._global_step:  # not while gradients accumulate
            self._global_step = trainer.global_step
            self.finish_step()

    def on_train_end(self, trainer: Trainer, pl_module: LightningModule) -> None:
        self.end_training()

    def on_exception(
        self, trainer: Trainer, pl_module: LightningModule, exception: BaseException
    ) -> None:
        self.end_training(exception)
