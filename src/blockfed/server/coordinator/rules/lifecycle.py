"""The state machine of an update. Pure. See journal/update-state-machine.md.

An update has two states. Its record is what etcd holds, and changes only after a write. Its upload
is soft state, and starts again after each void. A persisted copy is a second source of uploads.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from enum import Enum, auto
from typing import TypeVar

from blockfed.model.ledger import AcceptedUpdate
from blockfed.protocol.sites import Completion, Declaration, Grant, UpdateState
from blockfed.server.coordinator.records import PersistedUpdate, RefusalRecord
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.uploads import PendingUpload, UploadQueue

Key = TypeVar("Key")
Value = TypeVar("Value")


class State(Enum):
    UNRECORDED = auto()  # new, or else a ledger has its outcome
    ACCEPTED = auto()  # in the accumulators
    VOIDED = auto()  # must be resent, and keeps its verdict
    SEALED = auto()  # in the accumulators, and a final member of the round
    LOST = auto()  # a final member that must be resent
    REFUSED = auto()


class Event(Enum):
    ACCEPT = auto()
    REFUSE = auto()
    VOID = auto()
    SEAL = auto()
    COMMIT = auto()  # of its round, or of a rollback
    RESTORE = auto()  # a new leader reads an acceptance that has outlived its batch
    EXPIRE = auto()  # the record can no longer affect an outcome
    DECLARE = auto()
    GRANT = auto()
    COMPLETE = auto()
    REOPEN = auto()  # a worker lacks chunks
    REMOVE = auto()


RECORD_TRANSITIONS = {
    (State.UNRECORDED, Event.ACCEPT): State.ACCEPTED,
    (State.UNRECORDED, Event.REFUSE): State.REFUSED,
    (State.UNRECORDED, Event.RESTORE): State.VOIDED,
    (State.ACCEPTED, Event.VOID): State.VOIDED,
    (State.ACCEPTED, Event.SEAL): State.SEALED,
    (State.ACCEPTED, Event.COMMIT): State.UNRECORDED,
    (State.VOIDED, Event.ACCEPT): State.ACCEPTED,
    (State.VOIDED, Event.REFUSE): State.REFUSED,
    (State.VOIDED, Event.RESTORE): State.VOIDED,  # from the keys of two feature levels
    (State.VOIDED, Event.EXPIRE): State.UNRECORDED,
    (State.SEALED, Event.VOID): State.LOST,
    (State.SEALED, Event.COMMIT): State.UNRECORDED,
    (State.LOST, Event.ACCEPT): State.SEALED,
    (State.LOST, Event.COMMIT): State.UNRECORDED,
    (State.REFUSED, Event.EXPIRE): State.UNRECORDED,
}
UPLOAD_TRANSITIONS: dict[tuple[UpdateState | None, Event], UpdateState | None] = {
    (None, Event.DECLARE): UpdateState.WAITING,
    (UpdateState.WAITING, Event.GRANT): UpdateState.UPLOADING,
    (UpdateState.WAITING, Event.REMOVE): None,
    (UpdateState.UPLOADING, Event.COMPLETE): UpdateState.COMPLETE,
    (UpdateState.UPLOADING, Event.REMOVE): None,
    (UpdateState.COMPLETE, Event.REOPEN): UpdateState.UPLOADING,
    (UpdateState.COMPLETE, Event.REMOVE): None,
}
UPLOAD_ENDING_EVENTS = (Event.ACCEPT, Event.REFUSE)
FOLDED_STATES = (State.ACCEPTED, State.SEALED)
SEALED_STATES = (State.SEALED, State.LOST)
MEMBER_STATES = (*FOLDED_STATES, State.LOST)


@dataclass(eq=False)
class Update:
    site: str
    update_id: str
    state: State = State.UNRECORDED
    record: Acceptance | RefusalRecord | None = None
    upload: PendingUpload | None = None
    persisted: PersistedUpdate | None = None
    is_withdrawn: bool = False  # its site will not resend it
    awaited_round_number: int | None = None  # the last in which a later update waited for it


class UpdateTable:
    """The updates with a record, an upload or a persisted copy. Only events change the indexes."""

    def __init__(self) -> None:
        self.uploads_by_site: dict[str, PendingUpload] = {}  # so a site is in one group at most
        self.queues: defaultdict[str, UploadQueue] = defaultdict(UploadQueue)  # by group name
        self.members: dict[str, Acceptance] = {}  # of the open round, by site
        self.folded: dict[str, AcceptedUpdate] = {}  # the members in the accumulators, by site
        self.voided: dict[Update, Acceptance] = {}
        self.refusals: dict[Update, RefusalRecord] = {}
        self.persisted: dict[str, PersistedUpdate] = {}  # by key
        self._by_site: defaultdict[str, dict[str, Update]] = defaultdict(dict)

    def get_update(self, site: str, update_id: str) -> Update:
        return self._by_site[site].get(update_id) or Update(site, update_id)

    def get_member(self, site: str) -> Update:
        return self._by_site[site][self.members[site].update.update_id]

    def count_refusals(self, site: str, min_round_number: int = 0) -> int:
        records = filter(None, map(self.refusals.get, self._by_site[site].values()))
        return sum(record.round_number >= min_round_number for record in records)

    def find_predecessor(
        self,
        site: str,
        declaration: Declaration,
        can_count: Callable[[Acceptance | PersistedUpdate], bool],
    ) -> Update | None:
        """Return the voided or persisted update that `declaration` would displace.

        Bases count in ascending order. Of one base, the accepted update counts, or else the one
        that was persisted first.
        """
        ranks: dict[Update, tuple[int, ...]] = {}
        for update in self._by_site[site].values() if site not in self.members else ():
            acceptance, persisted = self.voided.get(update), update.persisted
            if acceptance and (persisted or not update.is_withdrawn) and can_count(acceptance):
                ranks[update] = acceptance.update.base_version, 0
            elif persisted and can_count(persisted):
                ranks[update] = persisted.declaration.base.number, 1, *persisted.persisted_id
        _, *own_rank = ranks.pop(self.get_update(site, declaration.update_id), (0, 2))
        first = min(ranks, key=ranks.__getitem__, default=None)
        return first if first and ranks[first] < (declaration.base.number, *own_rank) else None

    def apply_event(
        self, update: Update, event: Event, record: Acceptance | RefusalRecord | None = None
    ) -> None:
        """Raises `KeyError`, and changes nothing, if `RECORD_TRANSITIONS` lacks the transition."""
        old, new = update.state, RECORD_TRANSITIONS[update.state, event]
        record = None if new is State.UNRECORDED else record or update.record
        acceptance = record if isinstance(record, Acceptance) else None
        update.state, update.record = new, record
        if old in MEMBER_STATES or new in MEMBER_STATES:
            _set_entry(self.members, update.site, acceptance if new in MEMBER_STATES else None)
            folded = acceptance.update if acceptance and new in FOLDED_STATES else None
            _set_entry(self.folded, update.site, folded)
        _set_entry(self.voided, update, acceptance if new is State.VOIDED else None)
        _set_entry(self.refusals, update, record if isinstance(record, RefusalRecord) else None)
        if update.upload and event in UPLOAD_ENDING_EVENTS:
            self.remove_upload(update.upload)
        self._index_update(update)

    def apply_round_event(self, event: Event) -> None:
        """Apply a seal or a commit to the members, or a void to those in the accumulators."""
        for site in list(self.folded if event is Event.VOID else self.members):
            self.apply_event(self.get_member(site), event)

    def accept_update(self, acceptance: Acceptance) -> None:
        """It overtakes its site's voided updates with the same or a lower base."""
        new = acceptance.update
        update = self.get_update(new.site, new.update_id)
        if update.state is State.LOST:  # the seal fixes all but the group that has folded it
            acceptance = self.members[new.site].replace(group_name=acceptance.group_name)
        self.apply_event(update, Event.ACCEPT, acceptance)
        for other in list(self._by_site[new.site].values()):
            if other in self.voided and self.voided[other].update.base_version <= new.base_version:
                self.apply_event(other, Event.EXPIRE)

    def refuse_updates(self, records: Iterable[RefusalRecord]) -> None:
        for record in records:
            self.apply_event(self.get_update(record.site, record.update_id), Event.REFUSE, record)

    def set_persisted(self, persisted: PersistedUpdate, *, is_stored: bool) -> None:
        update = self.get_update(persisted.site, persisted.declaration.update_id)
        update.persisted = persisted if is_stored else None
        _set_entry(self.persisted, persisted.key, update.persisted)
        self._index_update(update)

    def start_upload(self, upload: PendingUpload) -> None:
        """It replaces its site's other upload."""
        if other := self.uploads_by_site.get(upload.site):
            self.remove_upload(other)
        self._apply_upload_event(upload, Event.DECLARE)

    def grant_upload(self, upload: PendingUpload, grant: Grant, now: float) -> None:
        self._apply_upload_event(upload, Event.GRANT)
        upload.grant, upload.granted_at, upload.progressed_at = grant, now, now
        self.queues[upload.group_name].by_upload_id[grant.upload_id] = upload

    def adopt_grant(self, grant: Grant, now: float) -> None:
        """Continue an upload that an earlier leader admitted, unless the site has a newer one."""
        upload = self.uploads_by_site.get(grant.site)
        if grant.site in self.folded:
            return
        if upload is None or (
            upload.grant.upload_id < grant.upload_id
            if upload.grant
            else upload.declaration == grant.declaration
        ):
            upload = PendingUpload(
                grant.site, grant.declaration, now, group_name=grant.claims.group_name
            )
            upload.delegates = grant.claims.delegates
            self.start_upload(upload)
            self.grant_upload(upload, grant, now)
            upload.is_resumed = True

    def complete_upload(self, upload: PendingUpload, completion: Completion, now: float) -> None:
        self._apply_upload_event(upload, Event.COMPLETE)
        upload.completion, upload.completed_at = completion, now

    def reopen_upload(self, upload: PendingUpload) -> None:
        if upload.state is UpdateState.COMPLETE:
            self._apply_upload_event(upload, Event.REOPEN)
            upload.completion = None

    def remove_upload(self, upload: PendingUpload) -> None:
        if upload.state:
            self._apply_upload_event(upload, Event.REMOVE)
            if upload.grant:
                del self.queues[upload.group_name].by_upload_id[upload.grant.upload_id]
        if (compaction := upload.compaction) and not any(
            member.state for member in compaction.members
        ):
            compaction.members.clear()  # a reference cycle would outlive the batch

    def _apply_upload_event(self, upload: PendingUpload, event: Event) -> None:
        old, upload.state = upload.state, UPLOAD_TRANSITIONS[upload.state, event]
        update = self.get_update(upload.site, upload.declaration.update_id)
        update.upload = upload if upload.state else None
        queue = self.queues[upload.group_name]
        _set_entry(queue.by_site, upload.site, update.upload)
        _set_entry(self.uploads_by_site, upload.site, update.upload)
        if event not in (Event.COMPLETE, Event.REOPEN):  # these keep the reservation
            queue.mark_changed(upload)
        if old:
            del queue.by_state[old][upload]
        if upload.state:
            queue.by_state[upload.state][upload] = None
        self._index_update(update)

    def _index_update(self, update: Update) -> None:
        is_live = update.record or update.upload or update.persisted
        _set_entry(self._by_site[update.site], update.update_id, update if is_live else None)


def _set_entry(index: dict[Key, Value], key: Key, value: Value | None) -> None:
    if value is None:
        index.pop(key, None)
    else:
        index[key] = value
