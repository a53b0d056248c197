"""The registry of sites, enrollment, certificate renewal and the connection test."""

from collections.abc import Iterable, Iterator
from enum import StrEnum
from typing import Annotated, Literal, Self

from pydantic import Field, FiniteFloat, StringConstraints

from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Digest, Name, Record
from blockfed.protocol.rpc import Address, Call, Download, Empty, Role, Upload

MAX_SITES_PER_REQUEST = 100
MAX_SITE_BATCH_BYTES = 500_000  # one etcd transaction holds the records and their audit entry
PROBE_FRAME_BYTES = 128 << 10
MAX_PROBE_FRAME_COUNT = 128
EXPIRED_KEY_SECONDS = 86_400  # for which a replaced key stays listed after its expiry

WeightMultiplier = Annotated[float, Field(ge=1e-6, le=1e6)]


class SiteState(StrEnum):
    INVITED = "invited"
    ENROLLED = "enrolled"
    REVOKED = "revoked"


class SiteRecord(Record):
    name: Name
    credential_id: str  # new for each invitation
    modalities: tuple[Name, ...]
    weight_multiplier: WeightMultiplier = 1
    state: SiteState = SiteState.ENROLLED
    invitation_expires_at: FiniteFloat = 0  # Unix time
    join_key_digest: Digest | None = None  # of the public key that used the token
    is_read_only: Annotated[bool, OMIT_IF_EMPTY] = False  # it may write no block
    is_quarantined: Annotated[bool, OMIT_IF_EMPTY] = False  # likewise
    # In the default study's registry: the site takes part only in further studies.
    is_enrollment_only: Annotated[bool, OMIT_IF_EMPTY] = False
    # What the site has adopted, as in `announcements.Adoption`.
    authority_generation: Annotated[int, OMIT_IF_EMPTY] = 0
    replicas_digest: Annotated[str, OMIT_IF_EMPTY] = ""
    # By modality: the latest version when an operator removed it.
    removal_versions: Annotated[dict[Name, int], OMIT_IF_EMPTY] = {}

    @property
    def may_train(self) -> bool:
        return not (self.is_read_only or self.is_quarantined)

    def admits_credential(self, credential_id: str) -> bool:
        """Return whether this record puts the credential on its study's allow list."""
        return self.credential_id == credential_id and not self.is_enrollment_only

    def record_removals(self, old_modalities: Iterable[str], latest_number: int) -> Self:
        """Return the record after a change from `old_modalities` at version `latest_number`."""
        versions = {name: latest_number for name in old_modalities if name not in self.modalities}
        return self.replace(removal_versions=self.removal_versions | versions)

    def list_usable_modalities(self, base_version: int) -> list[str]:
        """Return the modalities on which an update from `base_version` may have been trained."""
        removed = (name for name, number in self.removal_versions.items() if base_version <= number)
        return [*self.modalities, *removed]


class SiteBatch(Record):
    sites: Annotated[tuple[SiteRecord, ...], Field(max_length=MAX_SITES_PER_REQUEST)]


def split_site_batches(sites: Iterable[SiteRecord]) -> Iterator[SiteBatch]:
    batch, size_bytes = list[SiteRecord](), 0
    for site in sites:
        size_bytes += (site_bytes := len(site.encode()))
        if batch and (len(batch) == MAX_SITES_PER_REQUEST or size_bytes > MAX_SITE_BATCH_BYTES):
            yield SiteBatch(sites=tuple(batch))
            batch, size_bytes = [], site_bytes
        batch.append(site)
    if batch:
        yield SiteBatch(sites=tuple(batch))


class Registry(Record):
    sites: tuple[SiteRecord, ...]  # in every state, ordered by name
    modalities: tuple[str, ...]  # that the model's blocks need


class SiteName(Record):
    name: Name


class SiteNames(Record):
    names: Annotated[tuple[Name, ...], Field(min_length=1, max_length=MAX_SITES_PER_REQUEST)]


class SiteChange(SiteName):
    """A field that is None keeps its value."""

    modalities: tuple[Name, ...] | None = None
    weight_multiplier: WeightMultiplier | None = None
    is_read_only: Annotated[bool | None, OMIT_IF_NONE] = None
    is_quarantined: Annotated[bool | None, OMIT_IF_NONE] = None
    is_enrollment_only: Annotated[Literal[False] | None, OMIT_IF_NONE] = None


class RevocationResult(Record):
    """If the open round had accepted the site's update, it is rebuilt from the other updates."""

    is_update_dropped: bool = False
    replayed_count: int = 0  # of the other updates, those that are persisted
    resending_sites: tuple[str, ...] = ()  # the sites of the rest


class Revocation(Record):
    name: str
    credential_id: str


class RevocationList(Record):
    """The fields of the cluster's state that no restore may undo."""

    revoked_credentials: tuple[str, ...] = ()
    key_replacements: dict[str, tuple[str, int]] = {}

    def merge_list(self, other: "RevocationList", now: float) -> Self:
        """Return the union, without the replaced keys that had expired at the Unix time `now`."""
        replacements = other.key_replacements | self.key_replacements
        expired_ids = {i for i, (_, end) in replacements.items() if end + EXPIRED_KEY_SECONDS < now}
        revoked_ids = dict.fromkeys([*self.revoked_credentials, *other.revoked_credentials])
        return self.replace(
            revoked_credentials=tuple(i for i in revoked_ids if i not in expired_ids),
            key_replacements={i: new for i, new in replacements.items() if i not in expired_ids},
        )


class SigningRequest(Record):
    public_key_pem: Annotated[str, StringConstraints(max_length=1000)]


class Certificate(Record):
    pem: str


class NodeTime(Record):
    unix_time: float


class RoundRequirements(Record):
    """What a site's network must reach and carry in each round."""

    workers: tuple[Address, ...]
    upload_bytes: int
    download_bytes: int
    duration_seconds: float


_OPERATORS = {Role.OPERATOR}
_SITES = {Role.SITE}

# Served by the coordinator.
ADD_SITES = Call("/v1/operator/sites/add", _OPERATORS, SiteBatch, Empty)
LIST_SITES = Call("/v1/operator/sites/list", _OPERATORS, Empty, Registry)
UPDATE_SITE = Call("/v1/operator/sites/update", _OPERATORS, SiteChange, SiteRecord)
REVOKE_SITE = Call("/v1/operator/sites/revoke", _OPERATORS, SiteName, RevocationResult)
REVOKE_SITES = Call("/v1/operator/sites/revoke-batch", _OPERATORS, SiteNames, RevocationResult)
REVOKE_CREDENTIAL = Call("/v1/operator/credentials/revoke", _OPERATORS, Revocation, Empty)
# States that the node of a credential returns with the next credential ID.
RECORD_REISSUE = Call("/v1/operator/credentials/reissue", _OPERATORS, Revocation, Empty)
REPEAT_REVOCATIONS = Call(
    "/v1/replica/revocations/repeat",
    {Role.REPLICA},
    RevocationList,
    Empty,
    max_request_bytes=2 << 20,
)
JOIN = Call("/v1/join", {Role.INVITEE}, SigningRequest, Certificate, max_request_bytes=2000)
RENEW_CERTIFICATE = Call(
    "/v1/renew",
    {Role.SITE, Role.OPERATOR, Role.WORKER},
    SigningRequest,
    Certificate,
    max_request_bytes=2000,
    accepts_replaced_key=True,  # only to repeat the renewal that replaced it
)
GET_REQUIREMENTS = Call("/v1/check/requirements", _SITES, Empty, RoundRequirements)
# Served by every replica.
GET_REVOCATIONS = Call("/v1/replica/revocations", {Role.REPLICA}, Empty, RevocationList)
GET_TIME = Call("/v1/check/time", _SITES | _OPERATORS, Empty, NodeTime)
PROBE_UPLOAD = Upload("/v1/check/upload", _SITES, Empty, Empty)
PROBE_DOWNLOAD = Download("/v1/check/download", _SITES, Empty)
