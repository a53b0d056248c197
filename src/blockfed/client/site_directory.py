"""Which paths of a site's directory all studies share, and which belong to one study."""

import os
import re
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.operator_access import DEFAULT_STUDY_NAME
from blockfed.protocol.study import STUDIES_DIRECTORY_NAME, STUDY_NAME_PATTERN

STUDY_SUFFIX = ".study"
STUDY_VARIABLE_NAME = "BLOCKFED_STUDY"


def validate_study_name(name: str) -> str:
    if not (isinstance(name, str) and re.fullmatch(STUDY_NAME_PATTERN, name)):
        raise ConfigurationError(
            f"{name!r:.100} is not a study's name: a lowercase letter or a digit, then up to 39 of "
            "those, '-' or '_'"
        )
    return name


class SiteDirectory:
    """A site's directory, as one study uses it.

    `root` has what concerns the hospital and its patients, and so covers every study: the
    credential, the replicas' addresses, the policy, the egress log, the history of data checks and
    the privacy ledger. `study_path` has all other files, such as the outbox, the cache, the private
    blocks, the pinned profile and the highest version. For the default study, it is `root`.

    `SiteDirectory(study_path)` has the same root and study, so one path identifies both. That
    depends on no file, so a lost one cannot detach a study from its site's policy.
    """

    def __init__(self, path: str | os.PathLike[str], study: str | None = None) -> None:
        self.root, self.study_name = Path(path), DEFAULT_STUDY_NAME
        if self.root.suffix == STUDY_SUFFIX and self.root.parent.name == STUDIES_DIRECTORY_NAME:
            self.root, self.study_name = self.root.parent.parent, self.root.stem
            if study not in (None, self.study_name):
                raise ConfigurationError(f"{path} is for study {self.study_name!r}, not {study=}")
        self.study_name = validate_study_name(self.study_name if study is None else study)

    @property
    def further_study_name(self) -> str | None:
        """None for the default study."""
        return None if self.study_name == DEFAULT_STUDY_NAME else self.study_name

    @property
    def study_path(self) -> Path:
        if self.further_study_name is None:
            return self.root
        return self.root / STUDIES_DIRECTORY_NAME / f"{self.study_name}{STUDY_SUFFIX}"

    def resolve_study_path(self) -> Path:
        """Resolve only the root's links, because `study_path` may be a link to another disk."""
        return SiteDirectory(self.root.resolve(), self.study_name).study_path

    def list_study_paths(self) -> list[Path]:
        """Return the `study_path` of each study that the site has opened."""
        return [self.root, *sorted(self.root.glob(f"{STUDIES_DIRECTORY_NAME}/*{STUDY_SUFFIX}"))]


def select_study(path: str | os.PathLike[str], study: str | None) -> SiteDirectory:
    """For a site's public functions: the environment may name the one study of this process."""
    job_study = os.environ.get(STUDY_VARIABLE_NAME) or None
    if job_study and study not in (None, job_study):
        raise ConfigurationError(f"{study=} differs from {STUDY_VARIABLE_NAME}={job_study}")
    return SiteDirectory(path, job_study or study)
