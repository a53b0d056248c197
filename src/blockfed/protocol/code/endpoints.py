"""The coordinator's endpoints for training code. They need `Feature.CODE_BUNDLES`."""

from typing import Annotated

from pydantic import ConfigDict, Field

from blockfed.model.record import Count, Digest, Record
from blockfed.protocol.code.records import (
    MAX_ARCHIVE_BYTES,
    CodeReport,
    PublishedBundle,
    Signatures,
)
from blockfed.protocol.rpc import Call, Empty, Role

MIN_POLL_INTERVAL_SECONDS = 2
MAX_POLL_INTERVAL_SECONDS = 600


class _BinaryRecord(Record):
    model_config = ConfigDict(ser_json_bytes="base64", val_json_bytes="base64")


class Publication(_BinaryRecord):
    digest: Digest
    archive: bytes
    signatures: Signatures = ()


class SignatureAddition(Record):
    digest: Digest
    signatures: Signatures


class BundleList(Record):
    bundles: tuple[PublishedBundle, ...]  # the retained ones; the last is the current one
    is_required: bool  # whether updates of other code are refused


class PartRequest(Record):
    digest: Digest
    index: Count


class ArchivePart(_BinaryRecord):
    content: bytes
    is_last: bool


class CodeAssignment(Record):
    """What the operator asks of the sites."""

    bundle: PublishedBundle | None = None  # the current one
    is_required: bool = False  # as in `BundleList`
    is_finished: bool = False  # the study


class CodePoll(Record):
    # The leader confirms its leadership unless the assignment still has this digest.
    known_digest: Digest | None = None
    report: CodeReport | None = None  # None also if the site's policy withholds it


class CodeOffer(Record):
    assignment: CodeAssignment
    announcement_digest: str
    interval_seconds: Annotated[
        float, Field(ge=MIN_POLL_INTERVAL_SECONDS, le=MAX_POLL_INTERVAL_SECONDS)
    ]  # until the next poll


_OPERATORS = {Role.OPERATOR}

PUBLISH_BUNDLE = Call(
    "/v1/operator/code/publish",
    _OPERATORS,
    Publication,
    Empty,
    max_request_bytes=MAX_ARCHIVE_BYTES * 3 // 2,
)
ADD_SIGNATURES = Call("/v1/operator/code/sign", _OPERATORS, SignatureAddition, Empty)
LIST_BUNDLES = Call("/v1/operator/code/list", _OPERATORS, Empty, BundleList)
GET_ARCHIVE_PART = Call("/v1/code/part", {Role.SITE, *_OPERATORS}, PartRequest, ArchivePart)
POLL_CODE = Call("/v1/code", {Role.SITE}, CodePoll, CodeOffer, max_request_bytes=2000)
