"""A `join_continuously` block for trainers that own the loop and call hooks."""

import contextlib
from collections.abc import Callable, Mapping
from pathlib import Path
from typing import Any

from torch import nn

from blockfed.torch.continuous import ContinuousSite, join_continuously


class ContinuousCallback:
    """`options` go to `join_continuously`. It can be pickled until training starts.

    `select_module` returns the federation's model, if that is a part of the trainer's module.
    """

    def __init__(
        self,
        site_directory: str | Path,
        example_counts: Mapping[str, int],
        *,
        select_module: Callable[[Any], nn.Module] | None = None,
        **options: Any,
    ) -> None:
        super().__init__()
        self.site: ContinuousSite | None = None  # while training runs
        self._arguments, self._options = (site_directory, example_counts), options
        self._select_module = select_module
        self._block = contextlib.ExitStack()

    def start_training(self, model: nn.Module) -> None:
        """Call it after the trainer has restored its checkpoint, which the version replaces."""
        self.end_training(InterruptedError("the previous training run did not end"))
        module = self._select_module(model) if self._select_module else model
        block = join_continuously(module, *self._arguments, **self._options)
        self.site = self._block.enter_context(block)

    def finish_step(self) -> None:
        assert self.site is not None, "start_training was not called"
        self.site.finish_step()

    def end_training(self, error: BaseException | None = None) -> None:
        """Leave the block. After `error`, the remaining progress is not submitted."""
        self.site = None
        if error is None:
            self._block.close()
        else:
            self._block.__exit__(type(error), error, error.__traceback__)
