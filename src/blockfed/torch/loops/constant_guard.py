"""When a loop loads and checks its constants, on every rank. See journal/constants.md."""

import logging
import sys
from collections.abc import Callable, Collection
from typing import cast

from torch import nn

from blockfed.model.frozen_base import ChangedConstantError
from blockfed.torch.loops.session import SiteSession, log_save_errors
from blockfed.torch.module.evaluation_state import enter_training_mode, use_training_mode
from blockfed.torch.module.frozen_base import list_constants
from blockfed.torch.parallel.ranks import RankGroup
from blockfed.torch.stale_weights.resets import ResetCheck
from blockfed.torch.tensors.constants import ConstantCheck

logger = logging.getLogger(__name__)


class ConstantGuard:
    """Each rank reads a constant whole before a load overwrites it, and before the job ends."""

    def __init__(self, model: nn.Module, ranks: RankGroup, session: SiteSession | None) -> None:
        self._model, self._ranks, self._session = model, ranks, session  # only the owner has one
        self._names = ranks.run_on_owner(lambda: list_constants(cast(SiteSession, session).binding))
        self._check = ConstantCheck(model, self._names.checked, self._names.tables)
        self._resets = ResetCheck()
        self._step_count = 0  # since the last load
        self._changes_at_copy: list[str] = []
        self._is_loaded = self._has_ended = False

    def verify_tensors(self, is_last: bool = False) -> set[str]:
        """Raise `ChangedConstantError` on every rank, or return what has drifted on any."""
        if self._has_ended or not self._check.names:
            return self._check.drifted_names
        check, self._has_ended = self._check, is_last
        whole_names = check.names if is_last else self._names.appended | check.drifted_names
        results = self._ranks.gather_objects((self._list_changes(whole_names), check.drifted_names))
        if names := {name for changes, _ in results for name in changes}:
            raise ChangedConstantError(names)
        check.drifted_names = {name for _, drifted_names in results for name in drifted_names}
        return check.drifted_names

    def load_values(self, write_module: Callable[[], None]) -> None:
        """Like `run_and_broadcast`, but the owner also loads what differs of the frozen base."""
        # The second call reads whole what has drifted only on another rank.
        names = self.verify_tensors() and self.verify_tensors()
        if not self._is_loaded:
            names = self._names.frozen
        elif self._session:
            self._session.drifted_constants = names
        self._ranks.skipped_names = self._names.checked - self._names.appended - names
        self._ranks.run_and_broadcast(write_module)
        self._ranks.skipped_names, self._is_loaded = self._ranks.skipped_names | names, True
        self._check.record_load(names | self._names.appended)
        self._step_count = 0
        self._resets.watch_parameters(self._model if self._check.names else None)

    def finish_step(self) -> None:
        self._resets.finish_step()
        self._check.count_step()
        self._step_count += 1
        if self._check.names and self._step_count.bit_count() == 1:  # it synchronizes the device
            with enter_training_mode(self._model):
                self._check.count_rewrites()
                if self._resets.has_reset():
                    self._list_changes(())  # before a later, undone merge leaves a drift

    def release_views(self) -> None:
        self._resets.release_views()

    @use_training_mode
    def record_copy(self) -> None:
        """Call it at a boundary that is copied. A validation may merge an adapter afterwards."""
        self._changes_at_copy = self._list_changes(self._check.names)

    @use_training_mode
    def log_changes_at_exit(self, has_copy: bool = False) -> str | None:
        """Return the message that it logs. An interrupted job can neither raise nor wait."""
        if self._has_ended or sys.is_finalizing():
            return None
        self._has_ended = True
        with log_save_errors("the constants were not checked"):
            if not has_copy:
                self.record_copy()
        if not self._changes_at_copy:
            return None
        logger.error("%s", message := str(ChangedConstantError(self._changes_at_copy)))
        return message

    def _list_changes(self, whole_names: Collection[str]) -> list[str]:
        """A reset that the next check finds beside a drift is a permanent merge.

        An undone merge leaves its adapter intact, and a reload of the adapter leaves no drift.
        """
        check, resets = self._check, self._resets
        if not resets.has_reset():
            return check.list_changes(whole_names)
        names = {*check.list_changes(check.names), *(check.drifted_names - self._names.tables)}
        # A merge of scales near 1 changes no bit of a 16-bit base.
        names |= check.list_layer_constants(resets.list_rescaled_layers()) - self._names.tables
        if not names:
            resets.clear_resets()
        return sorted(names)
