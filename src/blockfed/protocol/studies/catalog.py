"""The catalog of further studies. The default study's replicas serve it, with the enrollment."""

from typing import Annotated

from pydantic import Field, StringConstraints

from blockfed.model.manifest import VersionId
from blockfed.model.record import Count, Digest, Record
from blockfed.protocol.membership import SiteBatch
from blockfed.protocol.rpc import Call, Empty, Role, Upload
from blockfed.protocol.study import STUDIES_DIRECTORY_NAME, StudyLocation, StudyName

PORT_OFFSET_STEP = 200
PORT_OFFSETS = range(1000, 25_000, PORT_OFFSET_STEP)  # default ports stay below ephemeral ones
MAX_PROCESS_COUNT = 100  # on one worker machine, whose next port may be another study's replica's

StudyId = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{16}$")]


class StudyKey(Record):
    name: StudyName
    study_id: StudyId  # new for each creation and restore

    @property
    def path(self) -> str:
        """The study's prefix in etcd, and its directory in a node's data directory."""
        return f"{STUDIES_DIRECTORY_NAME}/{self.name}.{self.study_id}/"


class StudyResources(Record):
    """What a study uses on each worker machine. None: a share of the default study's."""

    process_count: Annotated[int, Field(ge=1, le=MAX_PROCESS_COUNT)] | None = None
    staging_memory_bytes: Count | None = None  # for each process
    staging_disk_bytes: Count | None = None


class Study(StudyKey):
    initial_version: VersionId
    federation_digest: Digest  # of its `federation.json`
    port_offset: Annotated[int, Field(ge=0, lt=65535)] = 0  # in `ADD_STUDY`, 0 selects a free one
    is_archived: bool = False
    resources: StudyResources = StudyResources()
    origin: str | None = None  # the study and the version from which version 0 was copied

    @property
    def location(self) -> StudyLocation:
        return StudyLocation(port_offset=self.port_offset)


class StudyList(Record):
    studies: tuple[Study, ...]
    # By name, also of the default study. One that has never started has no number.
    latest_numbers: dict[str, int] = {}
    finished_names: tuple[str, ...] = ()


class RunningStudies(Record):
    studies: tuple[Study, ...] = ()


class KnownStudies(Record):
    study_ids: tuple[StudyId, ...]


class StudyAddition(Record):
    study: Study
    is_dry_run: bool = False


class StudyChange(StudyKey):
    is_archived: bool


class StudyFile(StudyKey):
    relative_path: Annotated[str, StringConstraints(pattern=r"^\w[\w.-]*(/\w[\w.-]*){0,4}$")]
    size: Count


class FederationFile(Record):
    content: str


_OPERATORS = {Role.OPERATOR}

# Served by the default study's coordinator, with `Feature.STUDIES`.
LIST_STUDIES = Call("/v1/operator/studies/list", _OPERATORS, Empty, StudyList)
ADD_STUDY = Call("/v1/operator/studies/add", _OPERATORS, StudyAddition, Study)
SET_STUDY_STATE = Call("/v1/operator/studies/state", _OPERATORS, StudyChange, Empty)
# It waits while the running studies are the known ones.
WATCH_STUDIES = Call("/v1/study/watch", {Role.WORKER}, KnownStudies, RunningStudies)
# Served by each of the default study's replicas.
STORE_STUDY_FILE = Upload("/v1/operator/studies/file", _OPERATORS, StudyFile, Empty)
GET_STUDY_FEDERATION = Call(
    "/v1/study/federation", {Role.OPERATOR, Role.REPLICA, Role.WORKER}, StudyKey, FederationFile
)
# Served by a further study's coordinator, which takes each site's credential from the enrollment.
INVITE_SITES = Call("/v1/operator/studies/invite", _OPERATORS, SiteBatch, Empty)
