"""Revokes sites, and records that in the operator's directory."""

from collections.abc import Iterable
from pathlib import Path

from blockfed.client.revocations import record_revocations
from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.operator.roster import build_entry
from blockfed.operator.session import OperatorSession
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.membership import (
    MAX_SITES_PER_REQUEST,
    REVOKE_SITE,
    REVOKE_SITES,
    RevocationResult,
    SiteName,
    SiteNames,
    SiteState,
)
from blockfed.storage.files import create_directory, sync_directory

# An empty file for each revoked name, because a restore can lose the site's credential ID.
REVOKED_SITES_DIRECTORY_NAME = "revoked-sites"


def list_revoked_names(directory: Path) -> set[str]:
    """Return the sites that the operator's `directory` has revoked, and not invited since."""
    return {path.name for path in directory.glob(f"{REVOKED_SITES_DIRECTORY_NAME}/*")}


def remove_revoked_name(directory: Path, name: str) -> None:
    (directory / REVOKED_SITES_DIRECTORY_NAME / name).unlink(missing_ok=True)


def record_revoked_sites(operator: OperatorSession, timeout: float | None) -> None:
    """Add every revoked site's credential ID to `operator.directory`, whoever revoked it."""
    sites = operator.get_registry(timeout).sites
    if credential_ids := [site.credential_id for site in sites if site.state is SiteState.REVOKED]:
        record_revocations(operator.directory, credential_ids)


def revoke_sites(
    operator: OperatorSession, names: Iterable[str], timeout: float | None
) -> RevocationResult:
    if isinstance(names, str):
        raise ConfigurationError(f"names must be a list of site names, not the string {names!r}")
    names = tuple(dict.fromkeys(build_entry(name, (), 1).name for name in names))
    if unknown_names := set(names) - {site.name for site in operator.get_registry(timeout).sites}:
        detail = f"there is no site {format_names(unknown_names)}, so no site was revoked"
        raise RequestError(ErrorCode.NOT_FOUND, f"{detail}; see `blockfed site list`")
    if len(names) == 1:
        results = [operator.call(REVOKE_SITE, SiteName(name=name), timeout) for name in names]
    else:
        size = MAX_SITES_PER_REQUEST
        batches = (SiteNames(names=names[i : i + size]) for i in range(0, len(names), size))
        results = [operator.call(REVOKE_SITES, batch, timeout) for batch in batches]
    record_revoked_sites(operator, timeout)
    marker_directory = create_directory(operator.directory / REVOKED_SITES_DIRECTORY_NAME)
    for name in names:
        (marker_directory / name).touch()
    sync_directory(marker_directory)
    resending_sites = {name for result in results for name in result.resending_sites}
    return RevocationResult(
        is_update_dropped=any(result.is_update_dropped for result in results),
        replayed_count=max((result.replayed_count for result in results), default=0),
        resending_sites=tuple(sorted(resending_sites.difference(names))),
    )
