"""A site that uses the real `Client` and records everything that it sends and receives."""

import io
import json
import logging
import os
import time
from collections.abc import Callable
from functools import partial
from logging.handlers import BufferingHandler
from pathlib import Path
from typing import Self

import numpy as np

from blockfed.client.progress import ProgressCallback
from blockfed.client.version_cache import Version
from blockfed.protocol.errors import RefusalReason, UpdateRefusedError
from blockfed.site.client import Client, Submission
from blockfed.site.submission import persistence
from blockfed.storage.chunk_file import ChunkFile
from blockfed.storage.files import write_file_durably
from blockfed.testing.faults.plan import RunDirectory
from blockfed.testing.history.events import (
    Accept,
    Disconnect,
    Exit,
    Failure,
    Fetch,
    Outcome,
    Report,
    Resume,
    Retry,
    Store,
    Submit,
)
from blockfed.testing.history.probe import UNHELD_TENSOR
from blockfed.testing.record import Recorder, read_events

KEPT_VERSION_INTERVAL = 8  # a kept version is compared again this many versions later
MAX_PENDING_COUNT = 2


class RecordingSite:
    def __init__(self, run_directory: RunDirectory, name: str, is_observer: bool = False) -> None:
        """An observer records the values that the checker decodes, and must fetch every version."""
        self.name = name
        self._is_observer = is_observer
        self.plan = run_directory.read_plan()
        self.earlier_events = read_events(run_directory.record_directory, name)
        self.recorder = Recorder(run_directory.record_directory, name)
        self._timeout = self.plan.call_timeout_seconds
        self.run_directory = run_directory
        self._directory = run_directory.sites_directory / name
        updates = [event for event in self.earlier_events if isinstance(event, Submit)]
        self._update_count = len(updates)
        self._updates_by_base = {update.base_version: update for update in updates}  # the last one
        # Those whose last submission has an outcome.
        self._final_sequences: set[int] = set()
        for event in self.earlier_events:
            if isinstance(event, Outcome):
                self._final_sequences.add(event.sequence)
            elif isinstance(event, Retry):
                self._final_sequences.discard(event.sequence)
        self._kept_version: tuple[Version, Fetch] | None = None
        self.client = Client(self.run_directory.get_client_directory(self._directory.name))

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.client.close(persist=False)

    def record_disconnect(self) -> None:
        """Call it before the client is closed or killed with an update that has no outcome."""
        self.recorder.append(Disconnect(actor=self.name, site=self.name))

    def reopen_client(self) -> None:
        self.client.close(persist=False)
        self.client = Client(self.run_directory.get_client_directory(self._directory.name))

    def fetch_version(
        self,
        number: int | None = None,
        *,
        after: int | None = None,
        site_blocks_only: bool = False,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        started_at = time.monotonic()
        if after is None:
            fetch = partial(self.client.fetch_version, number)
        else:
            fetch = partial(self.client.wait_for_version, after)
        version = fetch(
            site_blocks_only=site_blocks_only, timeout=self._timeout, on_progress=on_progress
        )
        event = Fetch(
            actor=self.name,
            number=version.number,
            blocks=self.plan.probe.observe_version(
                version.tensors, version.block_revisions, include_patterns=self._is_observer
            ),
            is_latest=number is None,
            site_blocks_only=site_blocks_only,
            steps=self.plan.probe.encode_steps(version.tensors) if self._is_observer else None,
            unheld_steps=(
                self.plan.probe.encode_steps(version.tensors, UNHELD_TENSOR)
                if self._is_observer
                else None
            ),
        )
        self.recorder.append(event, started_at)
        kept = self._kept_version
        if not kept or version.number >= kept[0].number + KEPT_VERSION_INTERVAL:
            self._check_kept_version()
            self._kept_version = version, event
        return version

    def create_update(
        self,
        base: Version,
        example_counts: dict[str, int],
        defect: RefusalReason | None = None,
        buffer_only_blocks: frozenset[str] = frozenset(),
    ) -> Submit:
        """Record a new update, and save its base so that a later process can submit it again."""
        content = io.BytesIO()
        header = json.dumps([base.number, base.digest, base.block_revisions])
        assert base.file is not None
        descriptor = base.file.descriptor
        stored = np.frombuffer(os.pread(descriptor, os.fstat(descriptor).st_size, 0), np.uint8)
        np.savez(content, allow_pickle=False, header=header, content=stored, **base.tensors)
        write_file_durably(self._get_base_path(self._update_count), content.getvalue())
        update = Submit(
            actor=self.name,
            sequence=self._update_count,
            base_version=base.number,
            example_counts=example_counts,
            buffer_only_blocks=buffer_only_blocks,
            defect=defect,
        )
        self._update_count += 1
        self._updates_by_base[base.number] = update
        self.recorder.append(update)
        return update

    def submit_update(
        self, update: Submit, base: Version, on_progress: ProgressCallback | None = None
    ) -> Submission | None:
        """Return the submission once it is accepted, or None if it is refused."""
        started_at = time.monotonic()
        # Alternately by one call, and by two, which also show when the update was masked.
        send = self.client.start_update if update.sequence % 2 else self.client.submit_update
        if not (submission := self._send_update(send, update, base, on_progress)):
            return None
        try:
            submission.wait_until_accepted(self._timeout - (time.monotonic() - started_at))
        except UpdateRefusedError as error:
            self._record_refusal(update, error, started_at)
            return None
        self.recorder.append(Accept(actor=self.name, sequence=update.sequence), started_at)
        return submission

    def start_update(
        self, update: Submit, base: Version, on_progress: ProgressCallback | None = None
    ) -> Submission | None:
        """Return the submission once it is in the outbox, or None if it is refused."""
        return self._send_update(self.client.start_update, update, base, on_progress)

    def wait_for_outcome(self, update: Submit, submission: Submission | None) -> None:
        if submission is None:
            return
        started_at = time.monotonic()
        try:
            outcome = submission.wait(self._timeout)
        except UpdateRefusedError as error:
            self._record_refusal(update, error, started_at)
        else:
            event = Outcome(actor=self.name, sequence=update.sequence, **outcome.model_dump())
            self._record_outcome(event, started_at)

    def exit_client(self, update: Submit) -> None:
        """Close the client as a batch job does, which persists the accepted `update`."""
        started_at, handler = time.monotonic(), BufferingHandler(capacity=100)
        handler.addFilter(lambda record: "is not persisted" in record.getMessage())
        logger = logging.getLogger(persistence.__name__)
        logger.addHandler(handler)
        self.record_disconnect()
        self.client.close()
        logger.removeHandler(handler)
        event = Exit(actor=self.name, sequence=update.sequence, is_persisted=not handler.buffer)
        self.recorder.append(event, started_at)

    def report_evaluation(self, version: Version, metric: str) -> None:
        """Report a value that depends only on the site and `version`, so a repeat is a retry."""
        index = self.plan.probe.site_names.index(self.name)
        event = Report(
            actor=self.name,
            number=version.number,
            metric=metric,
            value=(index + version.number) % 10 / 10,
            example_count=1 << index,
        )
        self.recorder.append(event)
        try:
            self.client.report_evaluation(
                version, {metric: event.value}, event.example_count, timeout=self._timeout
            )
        except UpdateRefusedError as error:
            if error.reason is not RefusalReason.STALE_BASE_VERSION:
                raise
        else:
            self.recorder.append(event.replace(is_acknowledged=True))

    def resume_earlier_updates(self) -> None:
        """Learn the outcome of each update of earlier processes that is pending, or has none."""
        updates = [event for event in self.earlier_events if isinstance(event, Submit)]
        pending_bases = self._compare_final_updates(updates[-1] if updates else None)
        for update in updates[-MAX_PENDING_COUNT:]:
            is_pending = update is updates[-1] and update.base_version in pending_bases
            if is_pending or update.sequence not in self._final_sequences:
                self.resume_update(update)

    def resume_update(self, update: Submit) -> None:
        """Learn an update's outcome in a new client: from the outbox, else by a retry."""
        self.reopen_client()
        self.recorder.append(Resume(actor=self.name, sequence=update.sequence))
        submission = self._compare_final_updates(update).get(update.base_version)
        self.wait_for_outcome(
            update, submission or self.submit_update(update, self._load_base(update))
        )

    def _compare_final_updates(self, resumed: Submit | None) -> dict[int, Submission]:
        """Report each pending submission whose update has an outcome, and record that again.

        Returns the others by base version, and that of `resumed` in any case.
        """
        submissions = {}
        for submission in self.client.pending_submissions:
            update = self._updates_by_base.get(base := submission.base_version)
            if update is None or base in submissions:
                detail = f"the outbox has an unexpected update with base version {base}"
                self.recorder.append(Failure(actor=self.name, detail=detail))
            elif update.sequence not in self._final_sequences or (
                resumed and resumed.base_version == base
            ):
                submissions[base] = submission
            else:
                detail = f"update {update.sequence} is in the outbox after its outcome"
                self.recorder.append(Failure(actor=self.name, detail=detail))
                self.wait_for_outcome(update, submission)
        return submissions

    def _send_update(
        self,
        send: Callable[..., Submission],
        update: Submit,
        base: Version,
        on_progress: ProgressCallback | None,
    ) -> Submission | None:
        if update.sequence in self._final_sequences:
            self.recorder.append(Retry(actor=self.name, sequence=update.sequence))
            self._final_sequences.remove(update.sequence)
        started_at = time.monotonic()
        tensors = self.plan.probe.create_trained_tensors(base.tensors, update)
        try:
            submission = send(
                base,
                tensors,
                update.example_counts,
                buffer_only_blocks=update.buffer_only_blocks,
                timeout=self._timeout,
                on_progress=on_progress,
            )
        except UpdateRefusedError as error:
            self._record_refusal(update, error, started_at)
            return None
        self.recorder.append(Store(actor=self.name, sequence=update.sequence), started_at)
        return submission

    def _check_kept_version(self) -> None:
        """Record a failure if later fetches have changed the tensors of the kept version."""
        if self._kept_version:
            version, event = self._kept_version
            blocks = self.plan.probe.observe_version(
                version.tensors, version.block_revisions, include_patterns=self._is_observer
            )
            if blocks != event.blocks:
                detail = f"the tensors of version {version.number} changed after its fetch"
                self.recorder.append(Failure(actor=self.name, detail=detail))

    def _record_refusal(self, update: Submit, error: UpdateRefusedError, started_at: float) -> None:
        event = Outcome(actor=self.name, sequence=update.sequence, refusal_reason=error.reason)
        self._record_outcome(event, started_at)

    def _record_outcome(self, event: Outcome, started_at: float) -> None:
        self._final_sequences.add(event.sequence)
        self.recorder.append(event, started_at)

    def _get_base_path(self, sequence: int) -> Path:
        return self._directory / f"base-{sequence % MAX_PENDING_COUNT}.npz"

    def _load_base(self, update: Submit) -> Version:
        arrays = dict(np.load(self._get_base_path(update.sequence)))
        number, digest, block_revisions = json.loads(str(arrays.pop("header")))
        file = ChunkFile.create_anonymous(self._directory)
        os.write(file.descriptor, arrays.pop("content"))
        return Version(number, digest, block_revisions, arrays, file)
