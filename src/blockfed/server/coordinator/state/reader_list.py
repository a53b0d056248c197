"""Tells the workers who may read chunks, once a registration may have been lost.

No revocation lists a certificate whose site or operator a restore has lost.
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
        if not state.lost_versions:
            return None, None
        operator_ids = [record.credential_id for record in state.operators.values()]
        if (revision := (self._state_store.registry_revision, operator_ids)) != self._revision:
            site_ids = (site.credential_id for site in self._state_store.registry.values())
            self._credential_ids = (*operator_ids, *site_ids)
            self._revision, self._list_id = revision, self._issue_id()
        is_current = report is not None and report.reader_list_id == self._list_id
        return self._list_id, None if is_current else self._credential_ids
