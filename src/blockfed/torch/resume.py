"""Continues the progress that the site's last job saved, by the rules of an ordinary merge."""

from collections.abc import Collection

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.held_blocks import CARRY_FACTOR, KeptBlocks, find_drop_reason, log_drop
from blockfed.torch.progress import SavedProgress
from blockfed.torch.session import SiteSession, wait_for_outcome
from blockfed.torch.snapshot import add_change, select_tensors

OUTCOME_TIMEOUT_SECONDS = 2  # for an update whose round has closed, and that may have missed it


class Resumption:
    """Create it before fetching the first version, which then has every update that is final."""

    def __init__(self, session: SiteSession, is_blocking: bool) -> None:
        """With `is_blocking`, wait until the updates of earlier jobs are final."""
        self.saved: SavedProgress | None = session.progress_store.claim_progress()
        self.is_pending = False  # an earlier job's update is not final
        self.kept_blocks = KeptBlocks()
        self.blocks: set[str] = set()  # kept or carried
        self.step_count = 0  # of their progress
        self._session = session
        self._outcomes: dict[str | None, Outcome | None] = {}  # by update ID; None if refused
        for submission in session.resumed_submissions:
            timeout = session.timeout
            if not is_blocking:
                latest_version = session.client.get_round_info(timeout).status.latest_version
                timeout = OUTCOME_TIMEOUT_SECONDS if latest_version > submission.base_version else 0
            try:
                self._outcomes[submission.update_id] = wait_for_outcome(submission, timeout)
            except TimeoutError:
                if is_blocking:
                    raise
                self.is_pending = True
        session.resumed_submissions = [
            item for item in session.resumed_submissions if item.update_id not in self._outcomes
        ]

    def compute_values(
        self, version: Version, status: RoundStatus, blocks: Collection[str]
    ) -> dict[str, Tensor]:
        """Return the tensors of `blocks` that replace those of `version` in the module.

        While an update is pending, they are the saved ones, and a later merge moves them.
        """
        if self.saved is None:
            return {}
        (record, values, snapshot), binding = self.saved, self._session.binding
        blocks = self._select_blocks(self.saved, version, blocks)
        kept = {name: block for name, block in record.kept_blocks.items() if name in blocks}
        self.kept_blocks = KeptBlocks(kept, record.kept_step_count)
        trained_blocks = blocks & record.trained_blocks
        if not self.is_pending:
            outcome = self._outcomes.get(record.update_id)
            is_refused = outcome is None and record.update_id in self._outcomes
            reason = find_drop_reason(record.base.number, is_refused, version, status)
            self.kept_blocks.record_outcome(outcome, reason, version, status)
            if reason:
                log_drop(trained_blocks, reason)
                trained_blocks = set()
        blocks = self.blocks = trained_blocks.union(self.kept_blocks.blocks)
        self.step_count = self.kept_blocks.count_steps(trained_blocks, record.step_count)
        if not blocks:
            self._session.progress_store.delete_progress()
            self.saved = None
        carried_blocks = set() if self.is_pending else blocks.difference(self.kept_blocks.blocks)
        names = binding.get_tensors(blocks - carried_blocks).keys() & values.keys()
        results = {name: values[name] for name in names}
        factor = CARRY_FACTOR
        if blocks and version.number == record.base.number:  # no other site's training intervenes
            factor, self.step_count = 1, self.kept_blocks.step_count + record.step_count
        for name in select_tensors(binding, carried_blocks, TensorKind.PARAMETER):
            start = convert_to_tensor(version.tensors[name])
            results[name] = add_change(start, values[name], snapshot[name], factor)
        return results

    def _select_blocks(
        self, saved: SavedProgress, version: Version, blocks: Collection[str]
    ) -> set[str]:
        record, binding = saved.record, self._session.binding
        saved_blocks = {*record.trained_blocks, *record.kept_blocks}
        if version.number <= record.base.number and version.id != record.base:
            log_drop(saved_blocks, "it belongs to another federation")
            return set()
        selected_blocks = {
            block
            for block in saved_blocks.intersection(blocks, binding.shared_blocks)
            if all(
                name in saved.values and saved.values[name].shape == tensor.shape
                for name, tensor in select_tensors(binding, [block], TensorKind.PARAMETER).items()
            )
        }
        log_drop(saved_blocks - selected_blocks, "this job does not train these blocks")
        return selected_blocks
