"""A replica's check of the study's allow list. `state/reader_list.py` has the workers'."""

from collections.abc import Callable

from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.rpc import Peer
from blockfed.security.revocation import check_list_age
from blockfed.server.coordinator.records import SITE_PREFIX, ClusterState
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError


class ReaderRegistry:
    def __init__(
        self,
        store: MetadataStore,
        get_state: Callable[[], ClusterState | None],
        get_state_age_seconds: Callable[[], float],
    ) -> None:
        self._store = store
        self._get_state = get_state
        self._get_state_age_seconds = get_state_age_seconds
        # By credential ID: the state's `first_valid_number` when etcd had the site's record.
        self._confirmed_numbers: dict[str, int] = {}

    async def is_registered(self, peer: Peer) -> bool:
        """With a state, every route has already checked a named operator's record."""
        if (state := self._get_state()) is None:
            return False
        check_list_age(self._get_state_age_seconds())
        number = state.first_valid_number  # increases with each loss
        is_confirmed = self._confirmed_numbers.get(peer.credential_id) == number
        if peer.access or is_confirmed or not state.needs_allow_list:
            return True
        try:
            value = await self._store.get(SITE_PREFIX + peer.name)
        except StoreUnavailableError as error:
            raise RequestError(ErrorCode.NO_QUORUM, str(error)) from None
        if value is None or not SiteRecord.decode(value).admits_credential(peer.credential_id):
            return False
        self._confirmed_numbers[peer.credential_id] = number
        return True
