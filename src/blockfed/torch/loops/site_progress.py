"""Applies merge plans to the values of a site's uncounted training, on the rank with the client."""

import sys
import time
from collections.abc import Collection, Mapping

from torch import Tensor

from blockfed.client.version_cache import Version
from blockfed.model.schema import TensorKind
from blockfed.site.rounds import RoundInfo, UploadTimer
from blockfed.site.submission.refused_updates import list_refused_updates
from blockfed.torch.loops.limits import TrainingLimiter
from blockfed.torch.loops.progress import NewestSteps, SavedProgress, attach_values, log_drop
from blockfed.torch.loops.round_state import Action, FinalOutcome, ProgressRecord, plan_merge
from blockfed.torch.loops.session import SiteSession, log_save_errors, wait_for_outcome
from blockfed.torch.module.binding import select_tensors
from blockfed.torch.tensors.arrays import convert_to_tensor
from blockfed.torch.tensors.snapshot import add_change
from blockfed.torch.termination import termination

OUTCOME_TIMEOUT_SECONDS = 2  # for an update whose round has closed, and that may have missed it
FOREIGN_UPDATE_REASON = (
    "it may have counted, in an update that this directory has no record of, as after a restore"
)


class SiteProgress:
    """`saved` is what the next merge or job resumes, and `record` describes it on `base`."""

    base: Version
    info: RoundInfo  # read after `base`
    record: ProgressRecord

    def __init__(self, session: SiteSession, is_claimed: bool = False) -> None:
        self.session = session
        self.limiter = TrainingLimiter(session)
        self.saved = session.progress_store.read_progress(is_claimed=is_claimed)
        self.omitted: SavedProgress | None = None  # of blocks that the whole job leaves aside
        self._outcomes: dict[str | None, FinalOutcome] = {}  # by update ID
        self._is_saved = False

    def fetch_version(self, after: int | None, is_blocking: bool = True) -> None:
        """Replace `base` with a version that has every final update of the site."""
        session = self.session
        session.client.prepare_fetch()
        self._wait_for_outcomes(is_blocking)
        started_at = time.monotonic()
        self.base = session.fetch_version(after, session.timeout)
        if after is None:
            self.download_seconds = time.monotonic() - started_at
            self.timer = UploadTimer(self.download_seconds, session.client.directory)
        self.info = session.fetch_round_info(self.base, session.timeout)

    def start_merge(self) -> None:
        """Reduce `saved` to the part that applies to `base`, and start counting from there."""
        session, status, examples = self.session, self.info.status, self.limiter.examples
        record = self.saved.record if self.saved else ProgressRecord(base=self.base.id)
        foreign_blocks: frozenset[str] = frozenset()
        if session.foreign_base is not None and session.foreign_base >= record.base.number:
            foreign_blocks, record = (
                record.trained_blocks,
                record.replace(trained_blocks=frozenset()),
            )
            self.saved = self.saved and self.saved._replace(newest=None)
        outcome, blocks = self._outcomes.get(record.update_id), self._list_usable_blocks()
        is_pending = bool(session.pending_submissions)
        self._plan = plan = plan_merge(record, outcome, self.base, status, blocks, is_pending)
        log_drop(foreign_blocks - plan.source.blocks, FOREIGN_UPDATE_REASON)
        for reason in sorted(set(plan.block_drop_reasons.values())):
            log_drop([k for k, text in plan.block_drop_reasons.items() if text == reason], reason)
        if self.saved and self.saved.newest and (ended_holds := plan.ended_holds):
            if self.saved.newest.counts.is_offered:  # its halved steps would use up a round's limit
                ended_holds = ended_holds.difference(status.max_local_epochs)
            self.saved = self.saved._replace(record=record).carry_newest_steps(ended_holds)
            self._plan = plan = plan_merge(self.saved.record, outcome, self.base, status, blocks)
        self.limiter.start_round()
        self.limiter.max_epochs = status.max_local_epochs
        examples.restore_counts(plan.source)
        examples.record_merge(plan.source.kept_blocks, plan.source.blocks)
        self._outcomes = {}
        self.select_blocks(plan.source.blocks)
        self.saved = self.saved and self._remove_rounding(self.saved)
        if not self.saved and session.progress_store.claim_progress():
            session.progress_store.delete_progress(self.omitted)

    def select_blocks(self, blocks: Collection[str]) -> None:
        """Leave all other blocks out of the merge."""
        source, examples = self._plan.source.select_blocks(blocks), self.limiter.examples
        examples.counts = {k: counts for k, counts in examples.counts.items() if k in blocks}
        self._plan = self._plan._replace(source=source)
        self.record = self._plan.build_record(examples.counts)
        if saved := self.saved:
            schema, read_snapshot = self.session.binding.schema, saved.snapshot.__getitem__
            self.saved = attach_values(source, schema, saved.values, read_snapshot, saved.newest)

    def compute_values(self, blocks: set[str]) -> dict[str, Tensor]:
        """Return the tensors of `blocks` that replace those of `base` in the module."""
        if not self.saved:
            return {}
        plan, binding, (_, values, snapshot, _) = self._plan, self.session.binding, self.saved
        kept_names = binding.get_tensors(blocks & plan.list_blocks(Action.KEEP))
        results = {name: values[name] for name in kept_names if name in values}
        carried_blocks = blocks & plan.list_blocks(Action.CARRY)
        for name in select_tensors(binding, carried_blocks, TensorKind.PARAMETER):
            start = self.read_base(name)
            results[name] = add_change(start, values[name], snapshot[name], plan.carry_factor)
        return results

    def build_omitted_progress(self, offered_blocks: Collection[str]) -> SavedProgress | None:
        """Return the merged values of all other blocks, for a later update."""
        blocks = self.record.blocks.difference(offered_blocks)
        record = self.record.record_offer(self.base, is_omitted=True).select_blocks(blocks)
        return self.build_progress(record, self.compute_values(blocks))

    def build_progress(
        self,
        record: ProgressRecord,
        values: Mapping[str, Tensor],
        newest: NewestSteps | None = None,
    ) -> SavedProgress | None:
        """The snapshot of the record's trained blocks is the base."""
        return attach_values(record, self.session.binding.schema, values, self.read_base, newest)

    def read_base(self, name: str) -> Tensor:
        return convert_to_tensor(self.base.tensors[name])

    def find_due_blocks(self, reached_step_limit: int | None = None) -> dict[str, str]:
        blocks = self.record.kept_blocks.items()
        held_round_counts = {k: self.base.count_rounds_since(x.first_base) for k, x in blocks}
        return self.limiter.find_due_blocks(held_round_counts, reached_step_limit)

    def limit_blocks(self, due_blocks: Mapping[str, str]) -> set[str]:
        return self.limiter.limit_blocks(due_blocks)

    @termination.defer_exit()
    def save_at_exit(self) -> None:
        """Only the first call saves. It does not raise over another error."""
        # A file that the job has only read is still complete.
        if not (self._is_saved or sys.is_finalizing() or self.session.progress_store.is_claim_due):
            self._is_saved = True
            with log_save_errors("the training that has not counted yet was not saved"):
                self._save_last_copy()
        self.saved = None

    def _save_last_copy(self) -> None:
        self.session.save_progress(self.saved)

    def _wait_for_outcomes(self, is_blocking: bool) -> None:
        session, client = self.session, self.session.client
        refusals: dict[str | None, FinalOutcome]
        refusals = dict.fromkeys(list_refused_updates(client.directory), "refused")
        self._outcomes = refusals | self._outcomes
        for submission in list(session.pending_submissions):
            self._outcomes.pop(submission.update_id, None)  # it may have been submitted again
            timeout = session.timeout
            if not is_blocking:
                latest_version = client.get_round_info(timeout).status.latest_version
                timeout = OUTCOME_TIMEOUT_SECONDS if latest_version > submission.base_version else 0
            try:
                outcome = wait_for_outcome(submission, timeout)
            except TimeoutError:
                if is_blocking:
                    raise
            else:
                self._outcomes[submission.update_id] = outcome
                session.pending_submissions.remove(submission)

    def _list_usable_blocks(self) -> set[str]:
        """Return the trainable blocks whose parameters are all saved, with the module's shapes."""
        values, binding = self.saved.values if self.saved else {}, self.session.binding
        blocks = self.session.trainable_blocks
        for name, tensor in select_tensors(binding, blocks, TensorKind.PARAMETER).items():
            if name not in values or values[name].shape != tensor.shape:
                blocks.discard(binding.schema.tensors[name].block)
        return blocks

    def _remove_rounding(self, saved: SavedProgress) -> SavedProgress:
        """A 16-bit module rounded the version, which a module of another dtype would send."""
        record, values = saved.record, dict(saved.values)
        # A snapshot that is the base itself lacks the module's rounding.
        snapshot = {name: x.to(values[name].dtype) for name, x in saved.snapshot.items()}
        parameters = select_tensors(self.session.binding, record.blocks, TensorKind.PARAMETER)
        starts = dict(saved.newest.starts) if saved.newest else {}
        for tensors in (values, snapshot, starts):
            for name in parameters.keys() & tensors.keys():
                if tensors[name].itemsize < 4 and tensors[name].dtype != parameters[name].dtype:
                    start = self.read_base(name)
                    tensors[name] = add_change(start, tensors[name], start, 1)
        return SavedProgress(
            record, values, snapshot, saved.newest and saved.newest._replace(starts=starts)
        )
