"""The release and the protocol version of this code. CONTRIBUTING.md has the rules."""

from blockfed.protocol.errors import ErrorCode, RequestError

RELEASE = "0.4.1"
# Raised by each release that adds a field, a code or an endpoint.
PROTOCOL_VERSION = 5
MIN_PROTOCOL_VERSION = 3  # of release 0.3.1, the oldest that this one works with

# The release that sends no version, and what stands for its versions.
UNVERSIONED_RELEASE = "0.1.0"
UNVERSIONED_PROTOCOL = 0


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
