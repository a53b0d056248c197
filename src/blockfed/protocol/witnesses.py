"""The evidence with which workers and sites expose a replica's outdated disk."""

from typing import Annotated

from pydantic import Field

from blockfed.model.manifest import VersionId
from blockfed.model.record import Count, Digest, Name, Record
from blockfed.protocol.rpc import Call, Empty, Role

MAX_ATTESTED_DISK_COUNT = 64


class Attestation(Record):
    """A replica's signed statement of what the cluster had stored. Sites keep it on disk."""

    cluster_id: Digest  # new after each restore
    version: VersionId  # committed
    # By disk ID: a generation that the disk of a current etcd member has stored.
    disk_generations: Annotated[dict[Name, Count], Field(max_length=MAX_ATTESTED_DISK_COUNT)]
    signature: Digest

    def supersedes(self, other: "Attestation | None") -> bool:
        """Return whether a witness that holds `other` should keep this one instead."""
        return (
            other is None
            or other.cluster_id != self.cluster_id
            or other.version.number <= self.version.number
        )


class WitnessReport(Record):
    """Also the base class of the requests that a site repeats while it waits."""

    attestation: Attestation | None = None  # None: the witness has received none yet


class LossAcceptance(Record):
    highest_number: Count  # at least the last version that was ever committed


class RecoveryStatus(Record):
    latest_number: int | None  # None unless this replica leads and serves requests


# Served by every replica, with or without a quorum.
REPORT_ATTESTATION = Call(
    "/v1/witness",
    {Role.SITE, Role.WORKER, Role.REPLICA},
    WitnessReport,
    Empty,
    is_served_without_quorum=True,
)
ACCEPT_LOSS = Call("/v1/operator/accept-loss", {Role.OPERATOR}, LossAcceptance, RecoveryStatus)
