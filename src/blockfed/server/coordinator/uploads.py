"""The updates between declaration and acceptance. Soft state, with time as an input."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import NamedTuple, Protocol, TypeVar

from blockfed.model.config import ClusterConfig
from blockfed.protocol.sites import Completion, Declaration, Grant, SequenceId, UpdateState
from blockfed.protocol.workers import FoldMember, StagedSummary

# One batch is one etcd transaction, which holds at most 128 operations and 1.5 MiB.
MAX_BATCH_UPDATES = 100
MAX_BATCH_BYTES = 1 << 20  # the rest is for each update's fixed fields or its refusal
# Upper bounds in JSON, which needs up to 6 bytes for each character of a metric's name.
BYTES_PER_BLOCK = 275
BYTES_PER_METRIC = 630
MIN_GROUP_SIZE = 8  # a group's sums take the memory of one float32 update
GROUPED_DELAY_FACTOR = 4  # of the batch size and delay, while compaction frees the memory


class PreparedUpload(NamedTuple):
    parts: tuple[StagedSummary, ...]  # by worker; no chunk is in two of them
    # By the index of an owner or a delegate, then by chunk index: the ID of the delegate.
    delegates: Mapping[int, dict[int, str]]


class Member(NamedTuple):
    """An upload that is to be added with these weights."""

    term: FoldMember
    prepared: PreparedUpload

    def build_term(self, worker_index: int) -> FoldMember:
        delegates = self.prepared.delegates.get(worker_index)
        return self.term.replace(delegates=delegates) if delegates else self.term


@dataclass(eq=False)
class Group:
    """Uploads whose chunks the workers have replaced with one sum. A batch takes all or none."""

    sum_id: SequenceId
    members: dict["PendingUpload", Member] = field(repr=False)
    is_summed: bool = False  # at every worker


@dataclass(eq=False)
class PendingUpload:
    site: str
    declaration: Declaration
    active_at: float  # the last request or staged chunk
    bytes_per_second: float | None = None
    # Set by admission.
    grant: Grant | None = None
    granted_at: float = 0
    progressed_at: float = 0  # the last staged chunk
    is_slow: bool = False
    is_resumed: bool = False
    # Set when the site reports completion, and cleared if a worker lacks chunks.
    completion: Completion | None = None
    completed_at: float = 0
    is_claimed: bool = False  # by a running batch or compaction
    group: Group | None = None

    @property
    def state(self) -> UpdateState:
        if self.grant is None:
            return UpdateState.WAITING
        return UpdateState.COMPLETE if self.completion else UpdateState.UPLOADING

    def set_grant(self, grant: Grant, now: float, *, is_resumed: bool) -> None:
        self.grant, self.is_resumed = grant, is_resumed
        self.granted_at = self.progressed_at = now


class UploadTable:
    """At most one pending upload for each site."""

    def __init__(self) -> None:
        self.by_site: dict[str, PendingUpload] = {}
        self.by_upload_id: dict[SequenceId, PendingUpload] = {}
        # By site. An update is compacted once, so others' faults cost it at most one resend.
        self._compacted_ids: dict[str, str] = {}

    def add_upload(self, upload: PendingUpload) -> None:
        """Insert `upload` in place of the site's other one, or index its new grant."""
        if (other := self.by_site.get(upload.site)) and other is not upload:
            self.remove_upload(other)
        self.by_site[upload.site] = upload
        if upload.grant:
            self.by_upload_id[upload.grant.upload_id] = upload

    def remove_upload(self, upload: PendingUpload) -> None:
        if self.by_site.get(upload.site) is upload:
            del self.by_site[upload.site]
            if upload.grant:
                del self.by_upload_id[upload.grant.upload_id]

    def adopt_grant(self, grant: Grant, now: float) -> None:
        """Continue an upload that an earlier leader admitted, unless the site has a newer one."""
        upload = self.by_site.get(grant.site)
        if upload and upload.grant:
            if upload.grant.upload_id >= grant.upload_id:
                return
            upload = None
        if upload is None:
            upload = PendingUpload(grant.site, grant.declaration, active_at=now)
        if upload.declaration == grant.declaration:
            upload.set_grant(grant, now, is_resumed=True)
            self.add_upload(upload)

    def record_progress(self, upload_ids: Iterable[SequenceId], now: float) -> None:
        for upload_id in upload_ids:
            if upload := self.by_upload_id.get(upload_id):
                upload.active_at = upload.progressed_at = now

    def list_complete_uploads(self) -> list[PendingUpload]:
        uploads = (upload for upload in self.by_upload_id.values() if upload.completion)
        return sorted(uploads, key=lambda upload: upload.completed_at)

    def list_groups(self) -> list[Group]:
        return list(dict.fromkeys(u.group for u in self.by_upload_id.values() if u.group))

    @property
    def has_waiting_uploads(self) -> bool:
        return len(self.by_site) > len(self.by_upload_id)

    def list_live_ids(self) -> tuple[SequenceId, ...]:
        """Return the IDs of the uploads and sums that workers must keep."""
        entries = self.by_upload_id.items()
        upload_ids = (i for i, upload in entries if not (upload.group and upload.group.is_summed))
        return (*upload_ids, *(group.sum_id for group in self.list_groups()))

    def record_compaction(self, uploads: Iterable[PendingUpload]) -> None:
        self._compacted_ids |= {upload.site: upload.declaration.update_id for upload in uploads}

    def select_compaction(self) -> list[PendingUpload]:
        """Return the uploads to compact now: fast ones, whose memory others wait for."""
        uploads = [
            upload
            for upload in self.list_complete_uploads()
            if not (upload.is_claimed or upload.is_slow)
            and self._compacted_ids.get(upload.site) != upload.declaration.update_id
        ]
        uploads = limit_batch(uploads)
        return uploads if self.has_waiting_uploads and len(uploads) >= MIN_GROUP_SIZE else []

    def is_batch_due(self, config: ClusterConfig, now: float) -> bool:
        """Return whether to fold now. A larger batch costs less backup traffic per update."""
        complete = self.list_complete_uploads()
        if not complete:
            return False
        uploading_count = len(self.by_upload_id) - len(complete)
        if self.has_waiting_uploads and any(u.group or u.is_claimed for u in complete):
            return (
                len(complete) >= GROUPED_DELAY_FACTOR * config.batch_size
                or now - complete[0].completed_at
                >= GROUPED_DELAY_FACTOR * config.batch_delay_seconds
                or (
                    uploading_count == 0
                    and now - complete[-1].completed_at >= config.batch_delay_seconds
                )
            )
        return (
            len(complete) >= config.batch_size
            or uploading_count == 0
            or (self.has_waiting_uploads and len(complete) >= uploading_count)
            or now - complete[0].completed_at >= config.batch_delay_seconds
        )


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
    """Return the first unclaimed `uploads` that fit in one transaction, with their whole groups."""
    units = (u.group.members if u.group else [u] for u in uploads if not u.is_claimed)
    candidates = list(dict.fromkeys(upload for unit in units for upload in unit))
    batch = limit_batch(candidates)
    split_group = candidates[len(batch)].group if len(batch) < len(candidates) else None
    return [upload for upload in batch if split_group is None or upload.group is not split_group]


class _Declared(Protocol):
    @property
    def declaration(self) -> Declaration: ...


Declared = TypeVar("Declared", bound=_Declared)


def limit_batch(uploads: list[Declared]) -> list[Declared]:
    """Return the longest prefix of `uploads` that fits in one transaction."""
    size = 0
    for count, upload in enumerate(uploads[:MAX_BATCH_UPDATES]):
        size += BYTES_PER_BLOCK * len(upload.declaration.example_counts)
        size += BYTES_PER_METRIC * len(upload.declaration.metrics)
        size += BYTES_PER_METRIC * len(upload.declaration.trained_counts)
        size += len(upload.declaration.unchanged_mask)
        if count and size > MAX_BATCH_BYTES:
            return uploads[:count]
    return uploads[:MAX_BATCH_UPDATES]
