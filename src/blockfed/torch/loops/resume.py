"""Moves uncounted progress to a newer version, by the rules of an ordinary merge."""

from collections.abc import Collection, Mapping

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.protocol.rounds import RoundStatus
from blockfed.protocol.sites import Outcome
from blockfed.site.submission.refused_updates import list_refused_updates
from blockfed.torch.loops.examples import ExampleCounter
from blockfed.torch.loops.held_blocks import CARRY_FACTOR, KeptBlocks, find_drop_reason, log_drop
from blockfed.torch.loops.progress import ProgressRecord, SavedProgress, select_blocks
from blockfed.torch.loops.session import SiteSession, wait_for_outcome
from blockfed.torch.tensors.arrays import convert_to_tensor
from blockfed.torch.tensors.snapshot import add_change, select_tensors

OUTCOME_TIMEOUT_SECONDS = 2  # for an update whose round has closed, and that may have missed it

Outcomes = dict[str | None, Outcome | None]  # by update ID; None if refused


def wait_for_resumed_updates(session: SiteSession, is_blocking: bool) -> Outcomes:
    """Call it before the first fetch. `session.resumed_submissions` keeps those without outcome."""
    outcomes: Outcomes = dict.fromkeys(list_refused_updates(session.client.directory))
    for submission in session.resumed_submissions:
        outcomes.pop(submission.update_id, None)  # it may have been submitted again
        timeout = session.timeout
        if not is_blocking:
            latest_version = session.client.get_round_info(timeout).status.latest_version
            timeout = OUTCOME_TIMEOUT_SECONDS if latest_version > submission.base_version else 0
        try:
            outcomes[submission.update_id] = wait_for_outcome(submission, timeout)
        except TimeoutError:
            if is_blocking:
                raise
    session.resumed_submissions = [
        item for item in session.resumed_submissions if item.update_id not in outcomes
    ]
    return outcomes


class Resumption:
    """The part of `saved` that applies to `version`, which has every update in `outcomes`.

    While an earlier job's update is pending, the values are the saved ones, and a later merge
    moves them.
    """

    def __init__(
        self,
        session: SiteSession,
        saved: SavedProgress | None,
        outcomes: Outcomes,
        version: Version,
        status: RoundStatus,
    ) -> None:
        self.kept_blocks = KeptBlocks()
        self.blocks: set[str] = set()  # kept or carried
        self.step_count = 0  # of their progress
        self.saved: SavedProgress | None = None  # of `blocks`; it can be resumed again
        self._session, self._version = session, version
        self._is_pending = bool(session.resumed_submissions)
        self._carry_factor = CARRY_FACTOR
        if saved:
            self._resume_blocks(saved, outcomes, status)
            if not self.blocks and session.progress_store.claim_progress():
                session.progress_store.delete_progress()

    def compute_values(self) -> dict[str, Tensor]:
        """Return the tensors of `blocks` that replace those of the version in the module."""
        if self._is_pending:
            return self._select_values(self.blocks)
        carried_blocks = self.blocks.difference(self.kept_blocks.blocks)
        return self._select_values(self.kept_blocks.blocks) | self._carry_blocks(carried_blocks)

    def restore_examples(self, counter: ExampleCounter) -> None:
        record = self.saved.record if self.saved else ProgressRecord(base=self._version.id)
        counter.restore_counts(record)
        counter.record_merge(self.kept_blocks.blocks, self.blocks)

    def build_omitted_progress(self, blocks: Collection[str]) -> SavedProgress | None:
        """Return the progress of `blocks` for a later update, because the next one lacks them."""
        if not (self.saved and (blocks := self.blocks.intersection(blocks))):
            return None
        kept = {name: block for name, block in self.kept_blocks.blocks.items() if name in blocks}
        carried = {x: self.kept_blocks.build_block(x, self._version) for x in blocks - kept.keys()}
        omitted = {name: x.replace(is_omitted=True) for name, x in (kept | carried).items()}
        values = self._select_values(kept) | self._carry_blocks(carried)
        self.restore_examples(counter := ExampleCounter(self._session.binding))
        kept_blocks = KeptBlocks(omitted, self.step_count)
        return kept_blocks.build_progress(self._version.id, values, counter.counts)

    def discard_blocks(self, blocks: Collection[str]) -> None:
        self.blocks = self.blocks.difference(blocks)
        self.kept_blocks.discard_blocks(blocks)
        self.step_count = self.step_count if self.blocks else 0
        schema = self._session.binding.schema
        self.saved = self.saved and select_blocks(self.saved, self.blocks, schema)

    def _resume_blocks(self, saved: SavedProgress, outcomes: Outcomes, status: RoundStatus) -> None:
        record, version = saved.record, self._version
        outcome = outcomes.get(record.update_id)
        counted_blocks = set(outcome.counted_blocks if outcome else ()) - record.trained_blocks
        blocks = self._select_usable_blocks(saved, saved.blocks - counted_blocks)
        kept = {name: block for name, block in record.kept_blocks.items() if name in blocks}
        omitted = KeptBlocks({name: block for name, block in kept.items() if block.is_omitted})
        self.kept_blocks = KeptBlocks(kept, record.kept_step_count)
        self.kept_blocks.discard_blocks(omitted.blocks)
        omitted.record_outcome(None, None, version, status)
        trained_blocks = blocks & record.trained_blocks
        if not self._is_pending:
            is_refused = outcome is None and record.update_id in outcomes
            reason = find_drop_reason(record.base.number, is_refused, version, status)
            self.kept_blocks.record_outcome(outcome, reason, version, status, not record.update_id)
            if reason:
                log_drop(trained_blocks, reason)
                trained_blocks = set()
            record = record.replace(update_id=None)
        kept = self.kept_blocks.blocks | omitted.blocks
        self.kept_blocks = KeptBlocks(kept, record.kept_step_count if kept else 0)
        self.blocks = trained_blocks.union(kept)
        self.step_count = self.kept_blocks.count_steps(trained_blocks, record.step_count)
        if self.blocks and version.number == record.base.number:  # no other training intervenes
            self._carry_factor = 1
            self.step_count = self.kept_blocks.step_count + record.step_count
        record = record.replace(kept_blocks=kept, trained_blocks=frozenset(trained_blocks))
        schema = self._session.binding.schema
        if progress := select_blocks(saved._replace(record=record), self.blocks, schema):
            # A snapshot that is the base itself lacks the module's rounding.
            snapshot = {k: x.to(progress.values[k].dtype) for k, x in progress.snapshot.items()}
            values, snapshot = map(self._remove_rounding, (progress.values, snapshot))
            self.saved = SavedProgress(progress.record, values, snapshot)

    def _select_usable_blocks(self, saved: SavedProgress, candidates: set[str]) -> set[str]:
        record, version, binding = saved.record, self._version, self._session.binding
        if version.number <= record.base.number and version.id != record.base:
            log_drop(candidates, "it belongs to another federation")
            return set()
        blocks = {
            block
            for block in candidates & self._session.trainable_blocks
            if all(
                name in saved.values and saved.values[name].shape == tensor.shape
                for name, tensor in select_tensors(binding, [block], TensorKind.PARAMETER).items()
            )
        }
        log_drop(candidates - blocks, "they are frozen, or this site cannot train them")
        return blocks

    def _remove_rounding(self, values: Mapping[str, Tensor]) -> dict[str, Tensor]:
        """A 16-bit module rounded the version, which a module of another dtype would send."""
        results = dict(values)
        parameters = select_tensors(self._session.binding, self.blocks, TensorKind.PARAMETER)
        for name in parameters.keys() & values.keys():
            if values[name].itemsize < 4 and values[name].dtype != parameters[name].dtype:
                start = convert_to_tensor(self._version.tensors[name])
                results[name] = add_change(start, values[name], start, 1)
        return results

    def _select_values(self, blocks: Collection[str]) -> dict[str, Tensor]:
        values = self.saved.values if self.saved else {}
        return {k: values[k] for k in self._session.binding.get_tensors(blocks) if k in values}

    def _carry_blocks(self, blocks: Collection[str]) -> dict[str, Tensor]:
        if not self.saved:
            return {}
        _, values, snapshot = self.saved
        return {
            name: add_change(
                convert_to_tensor(self._version.tensors[name]),
                values[name],
                snapshot[name],
                self._carry_factor,
            )
            for name in select_tensors(self._session.binding, blocks, TensorKind.PARAMETER)
        }
