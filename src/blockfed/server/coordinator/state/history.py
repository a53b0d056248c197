"""The coordinator's view of committed versions."""

from typing import Protocol

from blockfed.model.ledger import HoldReason
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest
from blockfed.model.version import VersionRecord
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import CountedUpdate, Declaration, Outcome


class MissingRecordError(RequestError):
    """A majority of the replicas has answered, and none of those has an intact record."""

    @property
    def is_lost(self) -> bool:
        """Whether every replica lacks it, so that waiting cannot help."""
        return self.code is ErrorCode.NOT_FOUND


class VersionHistory(Protocol):
    def get_digest(self, number: int) -> Digest | None: ...

    def append_record(self, record: VersionRecord) -> None:
        """Mark `record`, the child of a known version, as committed."""

    async def load_chain(self, latest: VersionId) -> None:
        """Mark `latest` as committed, and find the digests of all its ancestors."""

    async def read_record(self, version: VersionId) -> VersionRecord: ...

    async def read_version(self, number: int) -> VersionRecord: ...


async def read_unless_lost(history: VersionHistory, number: int) -> VersionRecord | None:
    """Return the record of version `number`, or None if every replica has lost it."""
    try:
        return await history.read_version(number)
    except MissingRecordError as error:
        if not error.is_lost:
            raise
        return None


async def find_outcome(
    history: VersionHistory, latest: VersionRecord, site: str, declaration: Declaration
) -> Outcome | None:
    """Return the update's outcome if a version up to `latest` counted it."""
    update = await find_committed_update(history, latest, site, declaration.base.number)
    return update.outcome if update and update.update_id == declaration.update_id else None


async def find_committed_update(
    history: VersionHistory, latest: VersionRecord, site: str, base: int
) -> CountedUpdate | None:
    """Return the site's update from version `base`, if a version up to `latest` counted one.

    A site's counted bases strictly increase, so only the first version whose ledger reaches `base`
    can hold the update.
    """

    def has_reached_base(record: VersionRecord) -> bool:
        return record.ledger.last_counted_bases.get(site, -1) >= base

    if not has_reached_base(latest):
        return None
    record, low, high = latest, base + 1, latest.manifest.number
    while low < high:
        middle = (low + high) // 2
        while (candidate := await read_unless_lost(history, middle)) is None and middle > low:
            middle -= 1
        if candidate is None:  # this raises if only lost records can hold the update
            middle = high - 1
            candidate = await history.read_version(middle)
        if has_reached_base(candidate):
            record, high = candidate, middle
        else:
            low = middle + 1
    update = record.ledger.updates_by_site.get(site)
    if update is None or update.base_version != base:
        return None
    held_blocks = [
        name
        for name in update.example_counts
        if record.ledger.blocks[name].is_held_for(name in update.buffer_only_blocks)
    ]
    frozen_blocks = [
        name for name in held_blocks if record.ledger.blocks[name].hold_reason is HoldReason.FROZEN
    ]
    outcome = Outcome(
        version_number=record.manifest.number,
        counted_blocks=[name for name in update.example_counts if name not in held_blocks],
        held_blocks=[name for name in held_blocks if name not in frozen_blocks],
        frozen_blocks=frozen_blocks,
        outlier_blocks=[b for b in held_blocks if site in record.ledger.blocks[b].outlier_sites],
        blocks_below_threshold=[
            name
            for name in held_blocks
            if record.ledger.blocks[name].hold_reason is HoldReason.TOO_FEW_EXAMPLES
        ],
    )
    return CountedUpdate(update_id=update.update_id, outcome=outcome)
