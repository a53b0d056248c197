"""Puts sites on a further study's allow list. Their credentials stay in the default study."""

from collections.abc import Collection, Iterator, Sequence
from datetime import timedelta

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.operator.invitation import is_admitted, is_invitation_expired, issue_tokens
from blockfed.operator.roster import RosterEntry, convert_record
from blockfed.operator.session import OperatorSession
from blockfed.protocol.membership import SiteRecord, SiteState, split_site_batches
from blockfed.protocol.studies.catalog import INVITE_SITES
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME


def add_enrolled_sites(
    study: OperatorSession, entries: Sequence[RosterEntry], timeout: float | None
) -> None:
    sites = [SiteRecord(**entry.model_dump(), credential_id="") for entry in entries]
    for batch in split_site_batches(sites):
        study.call(INVITE_SITES, batch, timeout)


def invite_to_study(
    study: OperatorSession,
    entries: Sequence[RosterEntry],
    validity: timedelta,
    timeout: float | None,
) -> Iterator[tuple[str, str]]:
    """Yield each new site's name and its token, which admits it to `study` alone."""
    registry = study.get_registry(timeout)
    if names := {name for entry in entries for name in entry.modalities} - {*registry.modalities}:
        detail = f"are not among {list(registry.modalities)}"
        raise ConfigurationError(f"the modalities {format_names(names)} {detail}")
    if (study.directory / AUTHORITY_DIRECTORY_NAME).exists():  # else it can sign no token
        repeated_ids = {site.credential_id for site in registry.sites}
        with study.open_default_study() as enrollment:
            sites = {site.name: site for site in enrollment.get_registry(timeout).sites}
            groups: dict[bool, list[RosterEntry]] = {}  # by `is_enrollment_only`
            for entry in entries:
                site = sites.get(entry.name)
                if site is None or site.state is SiteState.REVOKED:
                    groups.setdefault(True, []).append(RosterEntry(name=entry.name))
                elif site.state is SiteState.INVITED and (
                    is_invitation_expired(site) or site.credential_id in repeated_ids
                ):
                    groups.setdefault(site.is_enrollment_only, []).append(convert_record(site))
            for is_enrollment_only, group in groups.items():
                yield from issue_tokens(enrollment, group, validity, timeout, is_enrollment_only)
    add_enrolled_sites(study, entries, timeout)


def list_default_entries(
    sites: Sequence[SiteRecord], modalities: Collection[str]
) -> list[RosterEntry]:
    """Return the default study's sites, each with those of its modalities that a study has."""
    return [
        convert_record(site).replace(
            modalities=tuple(name for name in site.modalities if name in modalities),
            is_read_only=not site.may_train,
        )
        for site in sites
        if is_admitted(site) and not site.is_enrollment_only
    ]


def check_enrollment(sites: Sequence[SiteRecord], entries: Sequence[RosterEntry]) -> None:
    if names := {entry.name for entry in entries} - {s.name for s in filter(is_admitted, sites)}:
        raise ConfigurationError(
            f"{format_names(names)} are revoked or not enrolled; omit them from the roster, and "
            "add them afterwards with `blockfed site invite --study`"
        )
