"""The updates between declaration and acceptance. Soft state, with time as an input."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import Protocol, TypeVar

from blockfed.model.config import ClusterConfig
from blockfed.protocol.sites import Completion, Declaration, Grant, SequenceId, UpdateState

# One batch is one etcd transaction, which holds at most 128 operations and 1.5 MiB.
MAX_BATCH_UPDATES = 100
MAX_BATCH_BYTES = 1 << 20  # the rest is for each update's fixed fields or its refusal
# Upper bounds in JSON, which needs up to 6 bytes for each character of a metric's name.
BYTES_PER_BLOCK = 275
BYTES_PER_METRIC = 630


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

    def is_batch_due(self, config: ClusterConfig, now: float) -> bool:
        """Return whether to fold now. A larger batch costs less backup traffic per update."""
        complete = self.list_complete_uploads()
        if not complete:
            return False
        uploading_count = len(self.by_upload_id) - len(complete)
        has_waiting_uploads = len(self.by_site) > len(self.by_upload_id)
        return (
            len(complete) >= config.batch_size
            or uploading_count == 0
            or (has_waiting_uploads and len(complete) >= uploading_count)
            or now - complete[0].completed_at >= config.batch_delay_seconds
        )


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
