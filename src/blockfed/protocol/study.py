"""Finishing and resuming a study, and the exceptions that end a site's job."""

from typing import Annotated

from pydantic import StringConstraints

from blockfed.model.record import OMIT_IF_EMPTY, Count, Record
from blockfed.protocol.rpc import Call, Empty, Role

CLASS_NAME_PATTERN = r"^[A-Za-z_][A-Za-z0-9_]{0,63}$"


class FinishRequest(Record):
    is_finished: bool
    after: Count  # the latest version that the operator saw, which identifies a retry
    is_poll: Annotated[bool, OMIT_IF_EMPTY] = False  # it changes nothing


class FinishProgress(Record):
    number: int | None = None  # of the resulting version; None: not done yet, so ask again
    awaited_sites: tuple[str, ...] = ()  # whose confirmed updates delay the final version
    accepts_polls: bool = False  # always true; an operator of 0.4.1 needs it to poll


class ErrorReport(Record):
    """The message of an exception can hold patient data, so only its class is sent."""

    error_class: Annotated[str, StringConstraints(pattern=CLASS_NAME_PATTERN)]


class SiteError(ErrorReport):
    reported_at: int  # Unix time
    version_number: int  # the latest at that time


# Served by the coordinator.
SET_FINISHED = Call("/v1/operator/finish", {Role.OPERATOR}, FinishRequest, FinishProgress)
REPORT_ERROR = Call("/v1/error", {Role.SITE}, ErrorReport, Empty, max_request_bytes=2000)
