"""Reason codes, and the errors that carry them."""

from enum import StrEnum
from typing import Any

from pydantic import ValidationInfo, model_validator

from blockfed.errors import BlockfedError
from blockfed.model.record import Record, is_unknown_code


class RefusalReason(StrEnum):
    """Why an update is refused for good, in order of precedence."""

    UNKNOWN_BASE_VERSION = "unknown_base_version"
    BASE_ROLLED_BACK = "base_rolled_back"
    STALE_BASE_VERSION = "stale_base_version"
    DUPLICATE_UPDATE = "duplicate_update"
    STUDY_FINISHED = "study_finished"
    SITE_QUARANTINED = "site_quarantined"
    UNEXPECTED_CODE = "unexpected_code"  # under `rounds.require_current_bundle`
    NON_FINITE_VALUE = "non_finite_value"
    SCHEMA_MISMATCH = "schema_mismatch"
    BLOCK_NOT_PERMITTED = "block_not_permitted"
    INVALID_EXAMPLE_COUNT = "invalid_example_count"
    VALUE_OUT_OF_RANGE = "value_out_of_range"
    NORM_OUTLIER = "norm_outlier"
    SITE_REVOKED = "site_revoked"
    MASKING_REQUIRED = "masking_required"  # a plaintext update, under secure aggregation
    INVALID_ENVELOPE = "invalid_envelope"  # the mask service would not seal the masked update
    UNRECOGNIZED = "unrecognized"  # a later release's reason, which the detail names

    @property
    def precedence(self) -> int:
        return list(RefusalReason).index(self)


class UpdateRefusedError(BlockfedError):
    """An update was refused for good. Callers branch on `reason`, never on `detail`."""

    def __init__(self, reason: RefusalReason, detail: str) -> None:
        super().__init__(reason, detail)
        self.reason = reason
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}"


class ErrorCode(StrEnum):
    """Why one request failed."""

    # Repeating the request cannot succeed.
    BAD_REQUEST = "bad_request"
    TOO_LARGE = "too_large"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    FORKED_HISTORY = "forked_history"
    # Repeating it later, or on another node, can.
    UNREACHABLE = "unreachable"  # a timeout or a broken connection; the outcome is unknown
    CONNECTION_REFUSED = "connection_refused"
    UNAVAILABLE = "unavailable"
    RATE_LIMITED = "rate_limited"
    NOT_LEADER = "not_leader"  # `node` names the leader
    NO_QUORUM = "no_quorum"
    STALE_COMMAND = "stale_command"
    STALE_GRANT = "stale_grant"
    MISSING_STATE = "missing_state"
    PEER_UNREACHABLE = "peer_unreachable"  # `node` names the worker that the callee cannot reach
    STORAGE_FULL = "storage_full"
    INTERNAL_ERROR = "internal_error"


PERMANENT_ERROR_CODES = frozenset(
    {
        ErrorCode.BAD_REQUEST,
        ErrorCode.TOO_LARGE,
        ErrorCode.FORBIDDEN,
        ErrorCode.NOT_FOUND,
        ErrorCode.FORKED_HISTORY,
    }
)


class ErrorBody(Record):
    code: ErrorCode
    detail: str
    node: str | None = None

    @model_validator(mode="before")
    @classmethod
    def replace_unknown_code(cls, data: Any, info: ValidationInfo) -> Any:
        """A later release adds only codes after which the caller may repeat the request."""
        if isinstance(data, dict) and is_unknown_code(data.get("code"), list(ErrorCode), info):
            detail = f"{data['code']}: {data.get('detail')}"
            return data | {"code": ErrorCode.UNAVAILABLE, "detail": detail}
        return data


class RequestError(BlockfedError):
    """A request failed. A handler raises it, and the transport raises it again in the caller."""

    def __init__(self, code: ErrorCode, detail: str, node: str | None = None) -> None:
        super().__init__(code, detail, node)
        self.code = code
        self.detail = detail
        self.node = node

    @property
    def is_permanent(self) -> bool:
        return self.code in PERMANENT_ERROR_CODES

    def __str__(self) -> str:
        return f"{self.code}: {self.detail}"


class RequestTimeoutError(RequestError):
    """The peer made no progress in time, as opposed to a reply or a broken connection."""
