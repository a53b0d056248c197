"""The certificate authorities and replica addresses that replace those from a site's token."""

from functools import cached_property

from blockfed.model.record import Count, Record, compute_digest
from blockfed.protocol.rpc import Address, Call, Empty, Role

DIGEST_LENGTH = 16


class Authorities(Record):
    generation: Count  # the number of rotations
    certificate_pems: tuple[str, ...]  # the signing one, then its predecessor until that is retired


class ReplicaAddresses(Record):
    addresses: tuple[Address, ...]

    @cached_property
    def digest(self) -> str:
        return compute_digest(self.encode())[:DIGEST_LENGTH]


class Announcement(Record):
    """A field that is None was never announced or, in a request, keeps its value."""

    authorities: Authorities | None = None
    replicas: ReplicaAddresses | None = None

    @property
    def generation(self) -> int:
        return self.authorities.generation if self.authorities else 0

    @cached_property
    def digest(self) -> str:
        is_empty = not (self.authorities or self.replicas)
        return "" if is_empty else compute_digest(self.encode())[:DIGEST_LENGTH]


class Adoption(Record):
    """What a site's directory holds durably."""

    authority_generation: Count
    replicas_digest: str


class KeyList(Record):
    certificate_pems: tuple[str, ...]  # of the authorities whose keys a replica has


class MaskCertificates(Record):
    certificate_pems: dict[str, str]  # by name, of the mask nodes that a replica reaches


class SelfRenewal(Record):
    subject: str
    serial_number: str
    valid_until: str


_HOLDERS = {Role.SITE, Role.WORKER, Role.OPERATOR}

# Served by the coordinator.
GET_ANNOUNCEMENT = Call("/v1/announcement", _HOLDERS, Empty, Announcement)
SET_ANNOUNCEMENT = Call("/v1/operator/announcement", {Role.OPERATOR}, Announcement, Empty)
REPORT_ADOPTION = Call(
    "/v1/adoption", {Role.SITE, Role.OPERATOR}, Adoption, Empty, max_request_bytes=2000
)
REPORT_RENEWAL = Call("/v1/self-renewal", {Role.REPLICA, Role.OPERATOR}, SelfRenewal, Empty)
# Served by every replica.
LIST_AUTHORITY_KEYS = Call("/v1/operator/authorities", {Role.OPERATOR}, Empty, KeyList)
CONFIRM_RETIREMENT = Call("/v1/operator/retirement", {Role.OPERATOR}, Empty, Empty)
GET_MASK_CERTIFICATES = Call(
    "/v1/operator/mask-certificates", {Role.OPERATOR}, Empty, MaskCertificates
)
