"""What a named operator's certificate permits. A path that is not listed here is refused."""

from enum import StrEnum
from typing import Annotated

from pydantic import Field

from blockfed.model.record import Name, Record

DEFAULT_STUDY_NAME = "default"
MAX_STUDIES_PER_OPERATOR = 32

# For every named operator. They find a leader or a permitted study, or renew the caller's own key.
SESSION_PATHS = frozenset(
    {
        *("/v1/relay", "/v1/leader", "/v1/renew", "/v1/announcement", "/v1/adoption"),
        *("/v1/check/time", "/v1/study/open", "/v1/operator/studies/list"),
    }
)
# For viewers and operators of the study. None returns a tensor.
READ_PATHS = frozenset(
    {
        *("/health", "/metrics", "/v1/usage", "/v1/replica/status", "/v1/masks/limits"),
        *("/v1/profile", "/v1/regions", "/v1/round", "/v1/version/names"),
        *("/v1/evaluation/get", "/v1/evaluation/sites", "/v1/evaluation/overview"),
        "/v1/evaluation/pooled",
        *("/v1/operator/status", "/v1/operator/latest", "/v1/operator/record"),
        *("/v1/operator/actions", "/v1/operator/activity", "/v1/operator/agreement"),
        *("/v1/operator/dashboard", "/v1/operator/statistics", "/v1/operator/sites/list"),
        *("/v1/operator/timing", "/v1/operator/traffic"),
        *("/v1/operator/code/list", "/v1/code/part"),
    }
)
# For operators of the study.
STUDY_PATHS = frozenset(
    {
        *("/v1/version", "/v1/version/lease", "/v1/chunks", "/v1/operator/check"),
        *("/v1/evaluation/request", "/v1/evaluation/exclude", "/v1/operator/sites/update"),
        *("/v1/operator/close", "/v1/operator/pause", "/v1/operator/finish"),
        *("/v1/operator/rollback", "/v1/operator/pin", "/v1/operator/name"),
        *("/v1/operator/settings", "/v1/operator/capacity", "/v1/operator/chunks/put"),
        *("/v1/operator/code/publish", "/v1/operator/code/sign"),
        *(
            "/v1/operator/extension/check",
            "/v1/operator/extension/commit",
            "/v1/operator/chunks/reserve",
        ),
    }
)
# For viewers and operators without a limit on studies.
FEDERATION_READ_PATHS = frozenset({"/v1/operator/operators/list"})
# For operators without a limit on studies, because these affect every study.
FEDERATION_PATHS = frozenset(
    {
        *("/v1/operator/sites/revoke", "/v1/operator/sites/revoke-batch"),
        *("/v1/operator/studies/add", "/v1/operator/studies/state", "/v1/operator/studies/file"),
        *("/v1/operator/snapshot", "/v1/study/federation", "/v1/operator/studies/invite"),
    }
)


class OperatorRole(StrEnum):
    OPERATOR = "operator"
    VIEWER = "viewer"


class OperatorAccess(Record):
    role: OperatorRole
    # Empty: every study.
    study_names: Annotated[tuple[Name, ...], Field(max_length=MAX_STUDIES_PER_OPERATOR)] = ()

    def covers_study(self, study_name: str) -> bool:
        return not self.study_names or study_name in self.study_names

    def find_refusal(self, path: str, study_name: str) -> str | None:
        """Return why `path` is refused at a process of the study `study_name`."""
        if path in SESSION_PATHS:
            return None
        if path in READ_PATHS or path in STUDY_PATHS:
            is_covered = self.covers_study(study_name)
        elif path in FEDERATION_READ_PATHS or path in FEDERATION_PATHS:
            is_covered = not self.study_names
        else:
            return "it needs the directory that `blockfed init` wrote"
        if not is_covered:
            return f"this certificate is limited to the studies {list(self.study_names)}"
        is_read = path in READ_PATHS or path in FEDERATION_READ_PATHS
        if self.role is OperatorRole.VIEWER and not is_read:
            return "a viewer can neither change anything nor download a model"
        return None
