"""Locating, finishing and resuming a study, and the exceptions that end a site's job."""

from collections.abc import Iterable
from typing import Annotated

from pydantic import Field, StringConstraints

from blockfed.model.record import OMIT_IF_EMPTY, Count, Record
from blockfed.protocol.announcements import GET_ANNOUNCEMENT, REPORT_ADOPTION
from blockfed.protocol.budget import MERGE_CHARGES
from blockfed.protocol.membership import RENEW_CERTIFICATE
from blockfed.protocol.rpc import Address, Call, Empty, Role

CLASS_NAME_PATTERN = r"^[A-Za-z_][A-Za-z0-9_]{0,63}$"
STUDY_NAME_PATTERN = r"^[a-z0-9][a-z0-9_-]{0,39}$"  # also a directory's name on any file system
STUDIES_DIRECTORY_NAME = "studies"

StudyName = Annotated[str, StringConstraints(pattern=STUDY_NAME_PATTERN)]


class StudyRequest(Record):
    name: StudyName


class StudyLocation(Record):
    port_offset: Annotated[int, Field(gt=0, lt=65535)]

    def shift_addresses(self, addresses: Iterable[Address]) -> tuple[Address, ...]:
        """Return where the study listens on the nodes with the default study's `addresses`."""
        offset = self.port_offset
        return tuple(a.replace(port=a.port + offset, port_offset=offset) for a in addresses)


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

# Served by the default study's coordinator. A site or a named operator gets `forbidden` for a study
# to which it is not invited, whether or not that exists.
OPEN_STUDY = Call("/v1/study/open", {Role.SITE, Role.OPERATOR}, StudyRequest, StudyLocation)
# What the default study serves to every enrolled site, on behalf of all studies.
ENROLLMENT_ENDPOINTS = (
    RENEW_CERTIFICATE,
    GET_ANNOUNCEMENT,
    REPORT_ADOPTION,
    MERGE_CHARGES,
    OPEN_STUDY,
)
