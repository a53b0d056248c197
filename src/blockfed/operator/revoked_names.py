"""The names of the sites that an operator's directory has revoked."""

from pathlib import Path

# An empty file for each revoked name, because a restore can lose the site's credential ID.
REVOKED_SITES_DIRECTORY_NAME = "revoked-sites"


def list_revoked_names(directory: Path) -> set[str]:
    """Return the sites that the operator's `directory` has revoked, and not invited since."""
    return {path.name for path in directory.glob(f"{REVOKED_SITES_DIRECTORY_NAME}/*")}


def remove_revoked_name(directory: Path, name: str) -> None:
    (directory / REVOKED_SITES_DIRECTORY_NAME / name).unlink(missing_ok=True)
