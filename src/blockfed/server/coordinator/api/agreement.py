"""The handler and the alerts that name the sites whose updates disagree with the others'."""

from collections.abc import Iterator

from blockfed.model.schema import format_names
from blockfed.protocol.activity import AgreementReport
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Peer
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.state.state_store import StateStore

MAX_ALERT_COUNT = 5


async def get_agreement(context: LeaderContext, _peer: Peer, _request: Empty) -> AgreementReport:
    if context.federation.secure_aggregation:
        detail = "agreement is unavailable with secure aggregation, where no server sees an update"
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
    store = context.state_store
    await context.confirm_leadership()
    if not store.agreements.is_loaded:
        raise RequestError(ErrorCode.UNAVAILABLE, "the new leader has not read the agreement yet")
    return AgreementReport(sites=store.agreements.rank_sites(store.sites))


def list_agreement_alerts(store: StateStore) -> Iterator[str]:
    entries = store.agreements.find_alerts(store.sites)
    for name, entry in list(entries.items())[:MAX_ALERT_COUNT]:
        yield (
            f"the updates of site {name} disagree with the other contributors', most in block "
            f"{next(iter(entry.blocks))}: cosine {entry.cosine:.2f}, against a median of "
            f"{entry.cosine + entry.deficit:.2f}, up to version {entry.version_number}. Have it "
            f"check its labels and code; `blockfed site quarantine {name}` refuses its updates"
        )
    if other_names := list(entries)[MAX_ALERT_COUNT:]:
        yield f"the sites {format_names(other_names)} also disagree; see `blockfed audit agreement`"
