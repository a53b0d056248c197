"""What the cluster records of the published bundles, and of their use at the sites."""

from enum import StrEnum
from typing import Annotated

from pydantic import Field, StringConstraints

from blockfed.model.record import Digest, PositiveCount, Record

MAX_ARCHIVE_BYTES = 9 << 20  # holds the largest bundle even if it cannot be compressed
PART_BYTES = 512 << 10  # of an archive, in one message or one etcd value
MAX_SIGNATURE_COUNT = 8  # of one bundle
SHORT_DIGEST_LENGTH = 12  # in tables; no command accepts it

PUBLISH_COMMAND, SIGN_COMMAND = "code publish", "code sign"  # in the audit log

SignerKey = Digest  # an Ed25519 public key


class CodeSignature(Record):
    signer: SignerKey
    value: Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{128}$")]


Signatures = Annotated[tuple[CodeSignature, ...], Field(max_length=MAX_SIGNATURE_COUNT)]


class PublishedBundle(Record):
    digest: Digest
    archive_bytes: Annotated[PositiveCount, Field(le=MAX_ARCHIVE_BYTES)]
    published_at: int  # Unix time
    signatures: Signatures = ()

    @property
    def part_count(self) -> int:
        return -(-self.archive_bytes // PART_BYTES)


class BundleState(StrEnum):
    """Whether a site may run a bundle."""

    APPROVED = "approved"
    AWAITING_APPROVAL = "awaiting_approval"
    MISSING_REQUIREMENTS = "missing_requirements"
    INVALID = "invalid"  # the site has received no archive that matches the digest


class CodeReport(Record):
    """The claim of a site's `blockfed site run`."""

    offered_digest: Digest  # the current bundle, as far as the site knows
    state: BundleState  # of that bundle
    running_digest: Digest | None = None  # of the job that runs, or that will be started again


class SiteCode(Record):
    """One site's part in the rollout of the current bundle, by its own claims."""

    current_digest: Digest
    state: BundleState | None = None  # of the current bundle; None: no recent report of it
    running_digest: Digest | None = None  # as in `CodeReport`
    update_digest: Digest | None = None  # the bundle or script that its last accepted update named

    @property
    def digest(self) -> Digest | None:
        """The code that the site runs. Without `site run`, only its updates tell."""
        return self.running_digest if self.state else self.running_digest or self.update_digest

    @property
    def short_digest(self) -> str:
        return (self.digest or "")[:SHORT_DIGEST_LENGTH]

    @property
    def is_blocked(self) -> bool:
        return self.state not in (None, BundleState.APPROVED)

    @property
    def rollout_state(self) -> str:
        if self.is_blocked or self.digest is None:
            return self.state or "not_reported"
        return "current" if self.digest == self.current_digest else "other_code"

    def describe_state(self) -> str:
        return self.rollout_state.replace("_", " ")
