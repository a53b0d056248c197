"""The packages that a bundle needs. A site compares them with its own, and installs none."""

import importlib.metadata
import re
from collections.abc import Iterable

from packaging.requirements import InvalidRequirement, Requirement

REQUIREMENTS_FILE_NAME = "requirements.txt"
MAX_REQUIREMENT_LENGTH = 300

_COMMENT_OR_HASH = re.compile(r"(^|\s)#.*|\s--hash[= ]\S+")
_INDEX_OPTION = re.compile(r"(-i|-f|--index-url|--extra-index-url|--find-links)\b")


def parse_requirement(text: str) -> Requirement:
    """Raise `ValueError` unless `text` is a name with optional extras, versions and marker."""
    try:
        if len(text) <= MAX_REQUIREMENT_LENGTH and not (requirement := Requirement(text)).url:
            return requirement
    except (InvalidRequirement, RecursionError):
        pass
    raise ValueError(
        f"the requirement {text!r:.100} is not a package with optional versions, such as "
        "'torch>=2.6'; sites install nothing, so a URL, a path or an option has no use"
    )


def list_requirements(text: str) -> list[str]:
    """Return the lines of a pip requirements file, without what only an installer needs."""
    lines = "\n".join(text.splitlines()).replace("\\\n", " ").split("\n")
    stripped_lines = (_COMMENT_OR_HASH.sub("", line).strip() for line in lines)
    return [line for line in stripped_lines if line and not _INDEX_OPTION.match(line)]


def find_missing_requirements(requirements: Iterable[str]) -> list[str]:
    """Describe each requirement that this environment does not meet. Extras are not checked."""
    importlib.invalidate_caches()  # a package may have been installed since the last call
    return [f"{text} ({fault})" for text in requirements if (fault := _find_fault(text))]


def _find_fault(text: str) -> str | None:
    requirement = parse_requirement(text)
    try:
        if requirement.marker and not requirement.marker.evaluate():
            return None
        version = importlib.metadata.version(requirement.name)
        if requirement.specifier.contains(version, prereleases=True):
            return None
    except importlib.metadata.PackageNotFoundError:
        return "not installed"
    except (KeyError, ValueError) as error:
        return f"cannot be evaluated: {error}"
    return f"{version} is installed"
