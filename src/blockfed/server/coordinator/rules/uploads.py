"""The updates between declaration and acceptance. Soft state, with time as an input."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

from blockfed.model.checksum import add_checksums
from blockfed.model.codec import Encoding
from blockfed.model.config import ClusterConfig
from blockfed.protocol.regions import DEFAULT_GROUP_NAME
from blockfed.protocol.rpc import Address
from blockfed.protocol.sites import Completion, Declaration, Grant, Routing, SequenceId, UpdateState
from blockfed.protocol.workers import FoldMember, StagedSummary

MAX_BATCH_UPDATES = 1000  # bounds the size of a command, and the leader's time for one validation
MAX_BATCH_BYTES = 1300 << 10  # a batch is one value of an etcd transaction, which holds 1.5 MiB
# Upper bounds on the JSON that a batch adds to a declaration, without the names.
BYTES_PER_UPDATE = 400
BYTES_PER_NUMBER = 28  # a float, and the punctuation of its key
MAX_NUMBERS_PER_BLOCK = 3  # two norms, and a limited count or an applied weight
MAX_SITE_NAME_COUNT = 5
MAX_COMPACTION_SIZE = 100  # a refused member makes the others resend
MIN_COMPACTION_SIZE = 8  # a compaction's sums take the memory of one float32 update
GROUPED_DELAY_FACTOR = 4  # of the batch size and delay, while compaction frees the memory
BATCH_DURATION_FACTOR = 8  # a small group's delay, in durations of its last batch


class PreparedUpload(NamedTuple):
    parts: tuple[StagedSummary, ...]  # from different workers; no chunk is in two of them
    # By the index of an owner or a delegate, then by chunk index: the ID of the delegate.
    delegates: Mapping[int, dict[int, str]]
    chunk_count: int  # as declared

    @property
    def has_missing_chunks(self) -> bool:
        return sum(part.chunk_count for part in self.parts) < self.chunk_count

    @property
    def checksum(self) -> int:
        return add_checksums(part.checksum for part in self.parts)


class FoldTerm(NamedTuple):
    """An upload that is to be added with these weights."""

    term: FoldMember
    prepared: PreparedUpload

    def build_term(self, worker_index: int) -> FoldMember:
        delegates = self.prepared.delegates.get(worker_index)
        return self.term.replace(delegates=delegates) if delegates else self.term


@dataclass(eq=False)
class CompactedUploads:
    """Uploads whose chunks the workers have replaced with one sum. A batch takes all or none."""

    id: SequenceId
    # With their weights in the sums, by block. None: an earlier leader chose them.
    members: dict["PendingUpload", dict[str, float] | None] = field(
        default_factory=dict, repr=False
    )

    @property
    def is_complete(self) -> bool:
        return all(upload.state is UpdateState.COMPLETE for upload in self.members)

    @property
    def is_claimed(self) -> bool:
        return any(upload.is_claimed for upload in self.members)

    def matches_members(self, members: Mapping["PendingUpload", FoldTerm]) -> bool:
        """Return whether `members` has each of this compaction's, with its weights in the sums."""
        return all(
            upload in members and weights in (None, members[upload].term.weights)
            for upload, weights in self.members.items()
        )

    def is_stalled(self, now: float, timeout: float) -> bool:
        """Return whether a member is removed, or has staged no chunk within `timeout`."""
        return any(
            not upload.state or (not upload.completion and now - upload.progressed_at > timeout)
            for upload in self.members
        )


@dataclass(eq=False)
class PendingUpload:
    site: str
    declaration: Declaration
    active_at: float  # the last request or staged chunk
    state: UpdateState | None = None  # None unless it is in the queue
    group_name: str = DEFAULT_GROUP_NAME  # constant, because a grant is for one group's workers
    allowed_regions: tuple[str, ...] | None = None  # None: all
    declared_staleness: int = 0  # of its base, when it began to wait; 0 if that is unknown
    is_confirmed: bool = False  # it is persisted, or was accepted before a void
    is_urgent: bool = False  # its site is exiting, or its caller's timeout is near
    may_be_deferred: bool = False  # its own group is lost, and it can count in the next round
    bytes_per_second: float | None = None
    avoided_workers: tuple[Address, ...] = ()  # by the plan that the site is running
    may_delegate: bool = False
    # Set by admission.
    delegates: tuple[Address, ...] = ()  # as in `GrantClaims`
    grant: Grant | None = None
    granted_at: float = 0
    progressed_at: float = 0  # the last staged or partly received chunk
    is_slow: bool = False
    is_resumed: bool = False
    planned_routing: Routing | None = None  # of the last plan, before `avoided_workers`
    # Set when the site reports completion, and cleared if a worker lacks chunks.
    completion: Completion | None = None
    completed_at: float = 0
    is_claimed: bool = False  # by a running batch or compaction
    compaction: CompactedUploads | None = None
    summed_fraction: float = 0  # of its chunks, which need no staging space
    # Set by an early sum, with the assignment's ID. Its staged chunks change only with that.
    prepared: tuple[SequenceId, PreparedUpload] | None = None

    def get_prepared(self, assignment_id: SequenceId) -> PreparedUpload | None:
        return self.prepared[1] if self.prepared and self.prepared[0] == assignment_id else None

    @cached_property
    def record_bytes(self) -> int:
        """An upper bound on its size in a `BatchRecord`, without `allowed_regions`."""
        blocks = self.declaration.example_counts
        return (
            BYTES_PER_UPDATE
            + len(self.declaration.encode())
            + MAX_SITE_NAME_COUNT * len(self.site)
            + MAX_NUMBERS_PER_BLOCK * sum(len(block) + BYTES_PER_NUMBER for block in blocks)
        )


class UploadQueue:
    """The uploads of one worker group. `UpdateTable` maintains the indexes."""

    def __init__(self) -> None:
        self.by_site: dict[str, PendingUpload] = {}
        self.by_upload_id: dict[SequenceId, PendingUpload] = {}
        # Each in the order of the transitions.
        self.by_state: dict[UpdateState, dict[PendingUpload, None]] = defaultdict(dict)
        self.changed: dict[PendingUpload, None] = {}  # since the last admission
        self.is_blocked = False  # the last admission left an upload waiting for space
        self.is_delayed = False  # for a slot of the admission window
        self.min_batch_delay_seconds = 0.0
        self.progressed_at = 0.0  # the last progress of any upload
        self._compactions: dict[CompactedUploads, None] = {}
        self._excluded_ids: dict[str, str] = {}  # by site: an update ID

    def mark_changed(self, upload: PendingUpload) -> None:
        self.changed[upload] = None

    def add_to_compaction(
        self, upload: PendingUpload, compaction: CompactedUploads, weights: dict[str, float] | None
    ) -> None:
        upload.compaction, compaction.members[upload], self._compactions[compaction] = (
            compaction,
            weights,
            None,
        )
        self.mark_changed(upload)

    def set_summed_fraction(self, upload: PendingUpload, fraction: float) -> None:
        if fraction != upload.summed_fraction:
            upload.summed_fraction = fraction
            self.mark_changed(upload)

    def adopt_sums(self, upload: PendingUpload, prepared: PreparedUpload) -> None:
        """Record how many chunks of `upload` the workers hold in a compaction's sums."""
        summed_indexes = {index for part in prepared.parts for index in part.summed_indexes}
        self.set_summed_fraction(upload, len(summed_indexes) / max(prepared.chunk_count, 1))
        group_id = max((part.group_id for part in prepared.parts if part.group_id), default=None)
        if group_id and upload.compaction is None:
            compaction = next(
                (g for g in self.list_compactions() if g.id == group_id), CompactedUploads(group_id)
            )
            self.add_to_compaction(upload, compaction, None)

    def record_progress(self, upload_ids: Iterable[SequenceId], now: float) -> None:
        for upload_id in upload_ids:
            if upload := self.by_upload_id.get(upload_id):
                upload.active_at = upload.progressed_at = self.progressed_at = now

    def is_progressing(self, upload: PendingUpload, now: float, timeout: float) -> bool:
        """Return whether `upload` is complete, receives data, or queues behind one that does."""
        progressed_at = upload.progressed_at if upload.grant else self.progressed_at
        return upload.completion is not None or now - progressed_at < timeout

    def list_complete_uploads(self, max_count: int | None = None) -> list[PendingUpload]:
        """Return the oldest uploads that a batch can take: none of an incomplete compaction."""
        compactions = {
            None,
            *(compaction for compaction in self.list_compactions() if compaction.is_complete),
        }
        uploads = (u for u in self.by_state[UpdateState.COMPLETE] if u.compaction in compactions)
        return list(itertools.islice(uploads, max_count))

    def list_compactions(self) -> list[CompactedUploads]:
        self._compactions = {
            g: None for g in self._compactions if any(upload.state for upload in g.members)
        }
        return list(self._compactions)

    @property
    def incomplete_count(self) -> int:
        return len(self.by_site) - len(self.by_state[UpdateState.COMPLETE])

    @property
    def has_waiting_uploads(self) -> bool:
        return self.is_blocked and bool(self.by_state[UpdateState.WAITING])

    def exclude_from_compactions(self, uploads: Iterable[PendingUpload]) -> None:
        self._excluded_ids |= {upload.site: upload.declaration.update_id for upload in uploads}

    def select_compaction(self) -> list[PendingUpload]:
        """Return fast uploads whose memory others wait for: a new or unfinished compaction."""
        complete = self.list_complete_uploads() if self.has_waiting_uploads else []
        uploads = [
            upload
            for upload in complete
            if not (upload.is_claimed or upload.is_slow or upload.compaction or upload.delegates)
            and self._excluded_ids.get(upload.site) != upload.declaration.update_id
        ]
        uploads = limit_batch(uploads[:MAX_COMPACTION_SIZE])
        if count_float32_updates(uploads) >= MIN_COMPACTION_SIZE:
            return uploads
        compactions = (
            upload.compaction
            for upload in complete
            if upload.compaction and upload.summed_fraction < 1
        )
        return next(
            (list(compaction.members) for compaction in compactions if not compaction.is_claimed),
            [],
        )

    def scale_batch_delay(
        self, config: ClusterConfig, batch_seconds: float, worker_fraction: float
    ) -> None:
        """A batch copies the sums of a whole model, also if the group has few of the workers."""
        self.min_batch_delay_seconds = min(
            config.batch_delay_seconds / worker_fraction, BATCH_DURATION_FACTOR * batch_seconds
        )

    def is_batch_due(self, config: ClusterConfig, now: float) -> bool:
        """Return whether to fold now. A larger batch costs less backup traffic per update."""
        complete = self.list_complete_uploads(GROUPED_DELAY_FACTOR * config.batch_size)
        if not complete:
            return False
        uploading_count = len(self.by_upload_id) - len(complete)
        delay_seconds = max(config.batch_delay_seconds, self.min_batch_delay_seconds)
        if self.has_waiting_uploads and any(u.compaction or u.is_claimed for u in complete):
            return (
                len(complete) >= GROUPED_DELAY_FACTOR * config.batch_size
                or now - complete[0].completed_at >= GROUPED_DELAY_FACTOR * delay_seconds
                or (
                    uploading_count == 0
                    and now - complete[-1].completed_at >= config.batch_delay_seconds
                )
            )
        return (
            count_float32_updates(complete) >= config.batch_size
            or len(complete) >= GROUPED_DELAY_FACTOR * config.batch_size
            or uploading_count == 0
            or (self.has_waiting_uploads and len(complete) >= uploading_count)
            or now - complete[0].completed_at >= delay_seconds
        )


def count_float32_updates(uploads: Iterable[PendingUpload]) -> float:
    """Count each upload by its encoding's share of float32, in which sums are kept and copied."""
    return sum((u.declaration.encoding or Encoding.FLOAT32).value_bits for u in uploads) / 32


@contextmanager
def claim_uploads(uploads: list[PendingUpload]) -> Iterator[None]:
    for upload in uploads:
        upload.is_claimed = True
    try:
        yield
    finally:
        for upload in uploads:
            upload.is_claimed = False


def select_batch(uploads: Iterable[PendingUpload]) -> list[PendingUpload]:
    """Return the first unclaimed `uploads` that fit in a transaction, with whole compactions."""
    units = (u.compaction.members if u.compaction else [u] for u in uploads if not u.is_claimed)
    candidates = list(dict.fromkeys(upload for unit in units for upload in unit))
    batch = limit_batch(candidates)
    split_compaction = candidates[len(batch)].compaction if len(batch) < len(candidates) else None
    return [
        upload
        for upload in batch
        if split_compaction is None or upload.compaction is not split_compaction
    ]


def limit_batch(uploads: list[PendingUpload]) -> list[PendingUpload]:
    """Return the longest prefix of `uploads` that fits in one transaction."""
    size = 0
    for count, upload in enumerate(uploads[:MAX_BATCH_UPDATES]):
        size += upload.record_bytes + sum(len(name) + 3 for name in upload.allowed_regions or ())
        if count and size > MAX_BATCH_BYTES:
            return uploads[:count]
    return uploads[:MAX_BATCH_UPDATES]
