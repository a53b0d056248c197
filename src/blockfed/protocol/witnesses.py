"""The evidence with which workers and sites expose a replica's outdated disk."""

from functools import cached_property
from typing import Annotated

from pydantic import Field, StringConstraints

from blockfed.model.manifest import VersionId
from blockfed.model.record import OMIT_IF_EMPTY, Count, Digest, Name, Record
from blockfed.protocol.rpc import Call, Role
from blockfed.protocol.signed import SignedRecord

MAX_ATTESTED_DISK_COUNT = 64
MAX_ATTESTATION_LENGTH = 16 << 10


def get_restore_order(first_valid_number: int, epoch: int) -> tuple[int, int]:
    """Order clusters by their last restore. `epoch` orders two restores with one highest number."""
    return first_valid_number, epoch if first_valid_number else 0


class AttestationClaims(Record):
    cluster_id: Digest  # new after each restore
    version: VersionId  # committed
    # By disk ID: a generation that the disk of a current etcd member has stored.
    disk_generations: Annotated[dict[Name, Count], Field(max_length=MAX_ATTESTED_DISK_COUNT)]
    action_count: Count = 0  # of the audit log, with the entries that no ledger has yet
    action_digest: Digest | None = None  # of the last one, unless the ledger of `version` has it
    first_valid_number: Count = 0  # above the numbers that a restore or an accepted loss gave up
    epoch: Count = 0  # of the leader; a restore raises it to the Unix time in microseconds

    @property
    def restore_order(self) -> tuple[int, int]:
        return get_restore_order(self.first_valid_number, self.epoch)

    @property
    def position(self) -> tuple[int, int]:
        """Orders the attestations of one cluster."""
        return self.version.number, self.action_count


class Attestation(SignedRecord):
    """A replica's signed statement of what the cluster had stored. Sites keep it on disk."""

    content: Annotated[str, StringConstraints(max_length=MAX_ATTESTATION_LENGTH)]

    @cached_property
    def claims(self) -> AttestationClaims:
        return AttestationClaims.decode_tolerantly(self.content)

    def supersedes(self, other: "Attestation | None") -> bool:
        """Return whether a witness that holds `other` should keep this one instead."""
        if other is None or other.claims.position <= self.claims.position:
            return True
        is_before_restore = self.claims.restore_order < other.claims.restore_order
        return other.claims.cluster_id != self.claims.cluster_id and not is_before_restore


class WitnessReport(Record):
    """Also the base class of the requests that a site repeats while it waits."""

    attestation: Attestation | None = None  # None: the witness has received none yet


class WitnessReply(Record):
    # For replicas of protocol version 5: a site has recently asked this one for a relay.
    is_relaying: Annotated[bool, OMIT_IF_EMPTY] = False


class LossAcceptance(Record):
    highest_number: Count  # at least the last version that was ever committed


class RecoveryStatus(Record):
    latest_number: int | None  # None unless this replica leads and serves requests


# Served by every replica, with or without a quorum.
REPORT_ATTESTATION = Call(
    "/v1/witness",
    {Role.SITE, Role.WORKER, Role.REPLICA},
    WitnessReport,
    WitnessReply,
    is_served_without_quorum=True,
)
ACCEPT_LOSS = Call("/v1/operator/accept-loss", {Role.OPERATOR}, LossAcceptance, RecoveryStatus)
