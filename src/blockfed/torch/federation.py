"""The loop of rounds around a site's own training code."""

import contextlib
import functools
import itertools
import logging
import math
import sys
import threading
from collections.abc import Generator, Iterator, Mapping
from pathlib import Path
from typing import SupportsFloat

from torch import Tensor, nn

from blockfed.client.client import Client, Submission
from blockfed.client.counts import compute_block_counts
from blockfed.client.outbox import CorruptOutboxError
from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError
from blockfed.model.config import list_modalities
from blockfed.model.schema import format_names
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.torch.arrays import convert_to_tensor
from blockfed.torch.binding import ModelBinding, TrainedArrays
from blockfed.torch.declaration import BlockSelector
from blockfed.torch.lookup_tables import find_shared_tables
from blockfed.torch.naming import is_sharded_module
from blockfed.torch.sharding import run_sharded_rounds
from blockfed.torch.steps import StepCounter
from blockfed.torch.storage import PrivateStore
from blockfed.torch.unsubmitted import save_unsubmitted_training

# The next round would repeat these refusals, so they are raised instead of logged.
PROGRAMMING_ERRORS = (RefusalReason.SCHEMA_MISMATCH, RefusalReason.INVALID_EXAMPLE_COUNT)

logger = logging.getLogger(__name__)


def join_federation(
    model: nn.Module,
    site_directory: str | Path,
    *,
    round_count: int | None = None,
    timeout: float | None = None,
) -> Generator["TrainingRound", None, None]:
    """Load each new version into `model`, in place, and yield a round in which to train it.

    After `round_count` rounds, the loop waits for the outcome of the last update, loads the latest
    version and ends. Leaving the loop earlier does not wait: an update that is not yet final is
    resent on request while the process lives, and after that from the outbox at the next start.

    Each wait for the cluster retries through outages, and raises TimeoutError after `timeout`
    seconds. That includes the wait for a round to close.

    If FSDP2 has sharded `model`, every rank must run the loop and make each call in it.
    """
    if round_count is not None and round_count < 0:
        raise ValueError(f"{round_count=} must not be negative")
    if is_sharded_module(model):
        run_rounds = functools.partial(
            join_federation, site_directory=site_directory, round_count=round_count, timeout=timeout
        )
        yield from run_sharded_rounds(model, run_rounds)
        return
    client, selector = Client(site_directory), BlockSelector()
    try:
        site, base_number = _Site(model, client, selector, timeout), None
        for _ in itertools.count() if round_count is None else range(round_count):
            training_round = TrainingRound(site, base := site.load_version(after=base_number))
            base_number = training_round.base_version
            try:
                yield training_round
            except GeneratorExit:  # `break`, or an exception in the body
                site.save_after_interruption()
                raise
            finally:
                training_round._base = None
            site.save_private_blocks(is_submitted=False)
            if not training_round._has_completed_submit:
                save_unsubmitted_training(site.binding, base, client.directory)
            del base  # frees the version before the next one is fetched
        site.load_version(after=None)
    finally:
        selector.close()
        _close_when_final(client, timeout)


class TrainingRound:
    """One pass of the loop. When it starts, the model holds version `base_version`."""

    def __init__(self, site: "_Site", base: Version) -> None:
        self.base_version = base.number
        self.declared_counts: dict[str, int] = {}  # by block; set by `submit`
        self._site = site
        self._base: Version | None = base  # None once the round has ended
        self._has_completed_submit = False
        self._step_counter = StepCounter(site.binding.model)
        site.selector.start_round(site.binding)

    def submit(
        self,
        example_counts: Mapping[str, int],
        metrics: Mapping[str, SupportsFloat] | None = None,
        *,
        step_count: int | None = None,
    ) -> Submission | None:
        """Save the private blocks, upload the blocks that trained, and return once accepted.

        The keys of `example_counts` are modalities; a block name overrides that block's count,
        and declares the block whatever changed it. Returns None, and logs the reason, if no block
        trained or the update was refused. After `AmbiguousTrainingError`, call it again.

        `step_count` replaces the observed number of optimizer steps in this round.
        """
        site, base = self._site, self._get_base()
        if site.submissions:
            raise BlockfedError(f"this site has already submitted from version {base.number}")
        site.save_private_blocks(is_submitted=True)
        binding = site.binding
        block_counts = compute_block_counts(binding.schema, example_counts)
        self.declared_counts, buffer_only_blocks = site.selector.select_blocks(
            binding,
            lambda name: convert_to_tensor(base.tensors[name]),
            block_counts,
            explicit_blocks=example_counts.keys() - list_modalities(binding.schema.blocks),
        )
        if not self.declared_counts:
            logger.warning(
                "no update from version %d: no shared block of the module passed to "
                "join_federation has both a positive example count and trained values",
                base.number,
            )
            self._has_completed_submit = True
            return None
        with _log_refusal(base.number):
            submission = site.client.submit_update(
                base=base,
                tensors=TrainedArrays(binding, self.declared_counts, base.tensors),
                example_counts=self.declared_counts,
                metrics=_convert_metrics(metrics or {}),
                step_count=self._step_counter.step_count if step_count is None else step_count,
                buffer_only_blocks=buffer_only_blocks,
                lookup_tables=find_shared_tables(binding),
                timeout=site.timeout,
            )
            site.submissions.append(submission)
            self._has_completed_submit = True
            return submission
        return None

    def report_evaluation(
        self, metrics: Mapping[str, SupportsFloat], example_count: int | Mapping[str, int]
    ) -> None:
        """Report `metrics` of the loaded version, measured before training it. Logs a refusal."""
        site, base = self._site, self._get_base()
        if values := _convert_metrics(metrics):
            with _log_refusal(base.number, "evaluation of"):
                site.client.report_evaluation(base, values, example_count, timeout=site.timeout)

    def _get_base(self) -> Version:
        if self._base is None:
            raise BlockfedError(
                f"the round with base_version={self.base_version} has ended; "
                "use it in the body of the join_federation loop"
            )
        return self._base


class _Site:
    """The state that lasts from one round to the next."""

    def __init__(
        self, model: nn.Module, client: Client, selector: BlockSelector, timeout: float | None
    ) -> None:
        self.client = client
        self.timeout = timeout
        self.selector = selector
        self.submissions = list(client.pending_submissions)
        schema, modalities = client.get_schema(timeout), client.get_modalities(timeout)
        self.binding = ModelBinding(model, schema, modalities)
        self._private_store = PrivateStore(client.directory)
        self._private_store.restore_tensors(self.binding.private_tensors)

    def save_private_blocks(self, is_submitted: bool) -> None:
        self._rebind_model()
        self._private_store.save_tensors(self.binding.private_tensors, is_submitted)

    def save_after_interruption(self) -> None:
        """Save the private blocks without the network, and without raising over another error."""
        if sys.is_finalizing():
            return
        try:
            binding = ModelBinding(self.binding.model, self.binding.schema, ())
            self._private_store.save_tensors(binding.private_tensors, is_submitted=False)
        except (BlockfedError, OSError, RuntimeError) as error:
            logger.error("the private blocks were not saved: %s", error)

    def load_version(self, after: int | None) -> Version:
        """Load the latest version, once no update is pending and its number is above `after`.

        A counted update is in a version above its base, so no base is trained twice.
        """
        while self.submissions:
            self._wait_for_outcome(self.submissions.pop(0))
        site_blocks_only = self.binding.has_site_blocks_only
        if after is None:
            version = self.client.fetch_version(
                site_blocks_only=site_blocks_only, timeout=self.timeout
            )
        else:
            version = self.client.wait_for_version(
                after, site_blocks_only=site_blocks_only, timeout=self.timeout
            )
        self._rebind_model()
        if site_blocks_only and not self.binding.has_site_blocks_only:
            return self.load_version(after=None)  # the site lost a modality during the fetch
        self.save_private_blocks(is_submitted=False)  # also loads what another process has saved
        self.binding.load_version(version.tensors)
        return version

    def _rebind_model(self) -> None:
        """A move to another device replaces buffers, and an operator can change modalities."""
        modalities = self.client.get_modalities(self.timeout)
        self.binding = ModelBinding(self.binding.model, self.binding.schema, modalities)

    def _wait_for_outcome(self, submission: Submission) -> None:
        with _log_refusal(submission.base_version):
            outcome = submission.wait(timeout=self.timeout)
            logger.info(
                "version %d counted blocks %s of this site's update; held blocks: %s",
                outcome.version_number,
                sorted(outcome.counted_blocks),
                sorted(outcome.held_blocks),
            )


@contextlib.contextmanager
def _log_refusal(base_version: int, subject: str = "update from") -> Iterator[None]:
    try:
        yield
    except UpdateRefusedError as error:
        if error.reason in PROGRAMMING_ERRORS:
            raise
        logger.warning("the %s version %d was refused: %s", subject, base_version, error)
    except CorruptOutboxError as error:
        logger.warning("the update from version %d was dropped: %s", base_version, error)


def _close_when_final(client: Client, timeout: float | None) -> None:
    """Close `client` without blocking, after its pending updates can no longer need a resend."""

    def wait_and_close() -> None:
        with client, contextlib.suppress(TimeoutError):
            for submission in client.pending_submissions:
                with _log_refusal(submission.base_version):
                    submission.wait(timeout)

    if sys.is_finalizing():
        return  # The client's thread no longer runs, so joining it would never return.
    if client.pending_submissions:
        threading.Thread(target=wait_and_close, name="blockfed-resend", daemon=True).start()
    else:
        client.close()


def _convert_metrics(metrics: Mapping[str, SupportsFloat]) -> dict[str, float]:
    """Return the finite metrics. An undefined one, such as AUC of one class, stops no site."""
    values = {
        name: float(value.detach() if isinstance(value, Tensor) else value)
        for name, value in metrics.items()
    }
    if names := [name for name, value in values.items() if not math.isfinite(value)]:
        logger.warning("metrics %s are not finite and are not reported", format_names(names))
    return {name: value for name, value in values.items() if name not in names}
