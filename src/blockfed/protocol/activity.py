"""What the leader knows of each site's recent work, and the dashboard that shows it."""

from typing import Annotated

from pydantic import StringConstraints

from blockfed.model.record import OMIT_IF_EMPTY, Count, Record
from blockfed.protocol.code.records import SiteCode
from blockfed.protocol.membership import SiteState
from blockfed.protocol.rpc import Call, Empty, Role
from blockfed.protocol.sites import Refusal, Telemetry, UpdateState

FilterText = Annotated[str, StringConstraints(max_length=200), OMIT_IF_EMPTY]


class Contribution(Record):
    """A site's committed update."""

    version_number: int
    committed_at: int  # Unix time
    blocks: tuple[str, ...]
    hold_reasons: dict[str, str] = {}  # by block that discarded it
    encoding: str | None = None
    buffer_only_blocks: tuple[str, ...] = ()


class SiteActivity(Record):
    name: str
    modalities: tuple[str, ...]
    seconds_since_contact: float | None  # None: no request is recorded
    update_state: UpdateState | None  # in the open round
    last_counted_base: int | None
    last_refusal: Refusal | None
    last_refusal_round: int | None
    membership: SiteState = SiteState.ENROLLED
    invitation_expires_at: float = 0  # Unix time
    is_read_only: bool = False
    is_quarantined: bool = False
    declared_blocks: tuple[str, ...] = ()  # of its update in the open round
    declared_encoding: str | None = None  # likewise
    declared_base: int | None = None  # likewise
    buffer_only_blocks: tuple[str, ...] = ()  # likewise
    first_seen_number: int | None = None  # of the latest version at its first recorded request
    # The newest first. Each has only the blocks that no newer one has.
    contributions: tuple[Contribution, ...] = ()
    release: str | None = None
    telemetry: Telemetry = Telemetry()
    disagreeing_block: str | None = None  # with an alert for its agreement: the worst block
    code: Annotated[SiteCode | None, OMIT_IF_EMPTY] = None  # None unless a bundle is published


class SiteActivities(Record):
    sites: tuple[SiteActivity, ...]  # in every state of membership
    block_modalities: dict[str, tuple[str, ...]] = {}  # of the blocks that sites can train now
    parameter_blocks: tuple[str, ...] = ()  # the blocks that have parameters
    rollbacks: dict[int, int] = {}  # by version number: the version that it restored
    extensions: dict[int, tuple[str, ...]] = {}  # by version number: the blocks that it appended


class SiteAgreement(Record):
    """Moving averages over the rounds that measured the site.

    A deficit is the median contributor's cosine minus the site's.
    """

    credential_id: str  # a site that is enrolled again starts anew
    round_count: int
    version_number: int  # of the last measurement
    cosine: float  # the mean over its blocks
    deficit: float  # likewise
    deficit_limit: float  # in the last round
    blocks: dict[str, tuple[float, float]]  # the cosine and the deficit, the largest deficit first
    has_alert: bool


class AgreementReport(Record):
    sites: dict[str, SiteAgreement]  # in a reply, the largest deficit first


class SiteFilter(Record):
    """Selects one page of the dashboard's sites. An empty field matches every site."""

    text: FilterText = ""
    state: FilterText = ""
    missing_block: FilterText = ""
    page_index: Annotated[Count, OMIT_IF_EMPTY] = 0


class DashboardView(Record):
    has_leader: bool
    regions: dict[str, str]  # HTML by element ID


# Served by the coordinator.
GET_AGREEMENT = Call("/v1/operator/agreement", {Role.OPERATOR}, Empty, AgreementReport)
GET_SITE_ACTIVITY = Call(
    "/v1/operator/activity", {Role.OPERATOR, Role.REPLICA}, Empty, SiteActivities
)
# Served by every replica.
GET_DASHBOARD = Call("/v1/operator/dashboard", {Role.OPERATOR}, SiteFilter, DashboardView)
