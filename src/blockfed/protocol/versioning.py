"""The release and the protocol version of this code. CONTRIBUTING.md has the rules."""

from enum import Enum

from blockfed.protocol.errors import ErrorCode, RequestError

RELEASE = "0.5.0"
# Raised by each release that adds a field, a code or an endpoint.
PROTOCOL_VERSION = 6
MIN_PROTOCOL_VERSION = 5  # of release 0.4.1, the oldest that this one works with

# The release that sends no version, and what stands for its versions.
UNVERSIONED_RELEASE = "0.1.0"
UNVERSIONED_PROTOCOL = 0


class Feature(Enum):
    """A capability that needs a feature level above `MIN_PROTOCOL_VERSION`.

    A member is `NAME = (level, description)`. Delete it with its checks when the minimum reaches
    its level.
    """

    PEER_PROBES = (6, "probes between workers")
    CODE_BUNDLES = (6, "a bundle of training code")
    PIPELINED_DOWNLOADS = (6, "a server reads a request that arrives during a download's reply")
    URGENT_UPDATES = 6, "an update that waits for no burst"
    CLOSING_BATCH = 6, "a batch without a backup"
    DELEGATED_TERMS = 6, "payloads in place of a larger partial sum"
    EARLY_SUMS = 6, "summing uploads before their batch"
    THRESHOLD_CONSENT = (6, "a site's minimum example threshold")
    VERIFIED_STEPS = (6, "a second worker's verification of steps")
    STREAMED_RESULTS = (6, "the copy of steps during their finalization")
    TRAFFIC_REPORTS = (6, "the record of timing and traffic")
    DELEGATED_UPLOADS = (6, "an upload to a few workers")
    HOME_WORKERS = (6, "a site's calls through its home worker")
    POOLED_SCORES = (6, "a report of scores")
    STUDIES = (6, "a further study")
    LATE_RESIDUALS = (6, "the copy of ternary residuals after the commit")

    def __init__(self, level: int, description: str) -> None:
        self.level = level
        self.description = description


def supports_feature(level: int, feature: Feature) -> bool:
    """Return whether a cluster's feature `level`, or a peer's protocol version, has `feature`."""
    return level >= feature.level


def require_feature(level: int, feature: Feature) -> None:
    if not supports_feature(level, feature):
        detail = (
            f"{feature.description} needs feature level {feature.level}, and the cluster has "
            f"{level}; upgrade every server first"
        )
        raise RequestError(ErrorCode.BAD_REQUEST, detail)


def check_protocol_version(
    description: str, release: str, version: int, min_version: int = MIN_PROTOCOL_VERSION
) -> None:
    """Raise a permanent error if the peer's protocol `version` is below `min_version`."""
    if version < min_version:
        detail = (
            f"{description} runs blockfed {release} (protocol version {version}), but protocol "
            f"version {min_version} or later is required; upgrade it to blockfed {RELEASE}. "
            "Its directory stays valid; see docs/upgrading.md"
        )
        raise RequestError(ErrorCode.BAD_REQUEST, detail)  # a code that every release knows
