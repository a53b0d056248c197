"""Sends the workers the study's allow list, once a valid certificate may lack a right to it.

No revocation lists a site of another study, nor a site or an operator that a restore has lost.
"""

from collections.abc import Callable

from blockfed.protocol.sites import SequenceId
from blockfed.protocol.workers import WorkerReport
from blockfed.server.coordinator.state.state_store import StateStore


class ReaderList:
    def __init__(self, state_store: StateStore, issue_id: Callable[[], SequenceId]) -> None:
        self._state_store = state_store
        self._issue_id = issue_id
        self._revision: object = None  # of the records that `_credential_ids` has
        self._list_id: SequenceId | None = None
        self._credential_ids: tuple[str, ...] = ()

    def build_fields(
        self, report: WorkerReport | None
    ) -> tuple[SequenceId | None, tuple[str, ...] | None]:
        """Return `reader_list_id` and `reader_credentials` for a worker with the last `report`."""
        state = self._state_store.state
        if not state.needs_allow_list:
            return None, None
        operator_ids = [record.credential_id for record in state.operators.values()]
        if (revision := (self._state_store.registry_revision, operator_ids)) != self._revision:
            sites = self._state_store.registry.values()
            ids = (*operator_ids, *(x.credential_id for x in sites if not x.is_enrollment_only))
            if self._list_id is None or ids != self._credential_ids:
                self._credential_ids, self._list_id = ids, self._issue_id()
            self._revision = revision
        is_current = report is not None and report.reader_list_id == self._list_id
        return self._list_id, None if is_current else self._credential_ids
