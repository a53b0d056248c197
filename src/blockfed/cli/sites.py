"""Commands with which the operator manages the sites."""

import csv
import sys
import tempfile
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    CsvOption,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import (
    format_csv_cell,
    print_json,
    print_table,
)
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.schema import format_names
from blockfed.operator.code import fetch_site_code
from blockfed.operator.invitation import check_valid_days, invite_sites, is_invitation_expired
from blockfed.operator.operator import Operator
from blockfed.operator.revocation import list_revoked_names, remove_revoked_name
from blockfed.operator.roster import (
    RosterEntry,
    build_entry,
    convert_record,
    parse_modalities,
    read_roster,
)
from blockfed.operator.study_sites import invite_to_study
from blockfed.protocol.code.records import SiteCode
from blockfed.protocol.membership import Registry, SiteRecord, SiteState
from blockfed.storage.files import create_directory, write_file_durably

COLUMNS = ("name", "state", "modalities", "weight_multiplier", "read_only")
REVOCATION_TIMEOUT_SECONDS = 120

NameArgument = Annotated[str, typer.Argument(help="The site's name.")]
ModalitiesOption = Annotated[
    list[str] | None, typer.Option("--modalities", "-m", help="Such as report,xray.")
]
WeightOption = Annotated[float | None, typer.Option(help="Scales the site's example counts.")]
ReadOnlyOption = Annotated[
    bool | None,
    typer.Option("--read-only/--no-read-only", help="It can fetch and evaluate, but not train."),
]


def create_invitations(
    name: Annotated[str | None, typer.Argument(help="The site's name.")] = None,
    modalities: ModalitiesOption = None,
    weight_multiplier: WeightOption = None,
    is_read_only: ReadOnlyOption = None,
    roster: Annotated[
        Path | None, typer.Option(help="A CSV file: name, modalities, weight_multiplier.")
    ] = None,
    output_directory: Annotated[
        Path, typer.Option("--output", "-o", help="Where to write each NAME.token.")
    ] = Path("tokens"),
    valid_days: Annotated[float, typer.Option(help="Until a token expires; at most 90.")] = 14,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Write a single-use token for one site, or for each new site of a roster."""
    has_options = modalities or weight_multiplier or is_read_only is not None
    if (name is None) == (roster is None) or (roster and has_options):
        raise ConfigurationError("give either a site's name and its options, or --roster FILE")
    check_valid_days(valid_days)
    paths: dict[str, Path] = {}
    with Operator(directory) as operator:
        registry = operator.get_registry(timeout)
        if roster:
            names = [site.name for site in registry.sites]
            names_without_modality = {site.name for site in registry.sites if not site.modalities}
            entries = read_roster(roster, registry.modalities, names, names_without_modality)
            entries = _select_new_entries(entries, registry)
            entries = _remove_revoked_entries(entries, _list_revoked_names(operator, timeout))
        else:
            entry = _build_single_entry(str(name), modalities, weight_multiplier, registry)
            entries = [entry.replace(is_read_only=bool(is_read_only))]
        # A roster does not invite a site twice, so its token must be writable.
        tempfile.TemporaryFile(dir=create_directory(output_directory)).close()
        invite = invite_to_study if operator.is_further_study else invite_sites
        for site, token in invite(operator, entries, timedelta(valid_days), timeout):
            path = output_directory / f"{site}.token"
            try:
                write_file_durably(path, f"{token}\n".encode())
            except OSError as error:
                old_sites = {s.name: s for s in registry.sites}
                sites = operator.get_registry(timeout).sites
                new_sites = [s for s in sites if s != old_sites.get(s.name)]
                new_names = {s.name for s in new_sites} & {e.name for e in entries} - paths.keys()
                raise BlockfedError(
                    f"cannot write {path}: {error.strerror}. "
                    f"{format_names(new_names, len(new_names))} are invited without a token, and "
                    "a roster skips them; run `blockfed site invite NAME` for each"
                ) from None
            paths[site] = path
            remove_revoked_name(operator.directory, site)
    if as_json:
        print_json(paths)
        return
    if names := [entry.name for entry in entries if entry.name not in paths]:
        print(f"Invited {format_names(names)}, whose existing credential or token is valid here.")
    if paths:
        print("\n".join(f"Wrote {path}" for path in paths.values()))
        print(f"A token is a secret until it is used, and expires in {valid_days:g} days.")


def list_sites(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
    as_csv: CsvOption = False,
) -> None:
    """List the invited, enrolled and revoked sites. The CSV output is a valid roster."""
    with Operator(directory) as operator:
        sites = operator.get_registry(timeout).sites
        site_code = {} if as_csv else fetch_site_code(operator, timeout)
    if as_json:
        print_json([s.model_dump() | _describe_code(site_code.get(s.name)) for s in sites])
    elif as_csv:
        sites = tuple(site for site in sites if not site.is_enrollment_only)
        rows = [(format_csv_cell(name), *rest) for name, *rest in map(_format_row, sites)]
        csv.writer(sys.stdout).writerows([COLUMNS, *rows])
    elif site_code:
        cells = {n: (c.short_digest, c.rollout_state) for n, c in site_code.items()}
        code_rows = ((*_format_row(site), *cells.get(site.name, ("", ""))) for site in sites)
        print_table((*COLUMNS, "code", "code_state"), code_rows)
    else:
        print_table(COLUMNS, map(_format_row, sites))


def _describe_code(code: SiteCode | None) -> dict[str, str | None]:
    return {"code_digest": code.digest, "code_state": code.rollout_state} if code else {}


def update_site(
    name: NameArgument,
    modalities: ModalitiesOption = None,
    weight_multiplier: WeightOption = None,
    is_read_only: ReadOnlyOption = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Replace a site's modalities, weight multiplier or role, from its next update on."""
    if modalities is None and weight_multiplier is None and is_read_only is None:
        raise ConfigurationError("give --modalities, --weight-multiplier or --read-only")
    build_entry(name, (), 1 if weight_multiplier is None else weight_multiplier)  # validates both
    with Operator(directory) as operator:
        known_names = operator.get_registry(timeout).modalities
        names = parse_modalities(",".join(modalities), known_names) if modalities else None
        site = operator.update_site(
            name,
            modalities=names,
            weight_multiplier=weight_multiplier,
            is_read_only=is_read_only,
            timeout=timeout,
        )
    if as_json:
        print_json(site)
    else:
        print_table(COLUMNS, [_format_row(site)])


def revoke_sites(
    names: Annotated[list[str], typer.Argument(help="One or more sites.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = REVOCATION_TIMEOUT_SECONDS,
) -> None:
    """Refuse each site's key or token on every node, and drop its update from the open round."""
    with Operator(directory) as operator:
        result = operator.revoke_sites(names, timeout)
    pronoun, article = ("them", "Each") if names[1:] else ("it", "Its")
    print(f"Revoked {format_names(set(names))}. No later version counts {pronoun}.")
    if result.is_update_dropped:
        print(f"{article} accepted update is dropped, and the open round is rebuilt without it.")
    if result.replayed_count:
        print(f"Updates that the cluster replays for exited sites: {result.replayed_count}.")
    if result.resending_sites:
        print(f"Sites that resend from their outboxes: {format_names(result.resending_sites)}.")


def _build_single_entry(
    name: str, modalities: list[str] | None, weight_multiplier: float | None, registry: Registry
) -> RosterEntry:
    if modalities is None and registry.modalities:
        raise ConfigurationError(f"give --modalities, from {', '.join(registry.modalities)}")
    names = parse_modalities(",".join(modalities or ()), registry.modalities)
    return build_entry(name, names, 1 if weight_multiplier is None else weight_multiplier)


def _select_new_entries(entries: Sequence[RosterEntry], registry: Registry) -> list[RosterEntry]:
    """A roster never changes a site, invalidates a token, or readmits a revoked site."""
    sites, new_entries = {site.name: site for site in registry.sites}, []
    for entry in entries:
        site = sites.get(entry.name)
        if site is None or (site.is_enrollment_only and site.state is not SiteState.REVOKED):
            new_entries.append(entry)
            continue
        stored_entry = convert_record(site)
        is_equal = entry == stored_entry.replace(modalities=tuple(sorted(set(site.modalities))))
        note = "" if is_equal else "; its row differs, so apply it with `blockfed site update`"
        if not is_invitation_expired(site):
            print(f"Skipped {site.name}, which is {site.state}{note}.", file=sys.stderr)
            continue
        new_entries.append(stored_entry)
        if note:
            print(f"The new token of {site.name} keeps its settings{note}.", file=sys.stderr)
    return new_entries


def _list_revoked_names(operator: Operator, timeout: float | None) -> set[str]:
    """A further study's registry lacks the sites that were revoked before their invitation."""
    with operator.open_default_study() as session:
        sites = session.get_registry(timeout).sites if operator.is_further_study else ()
    names = {site.name for site in sites if site.state is SiteState.REVOKED}
    return names | list_revoked_names(operator.directory)


def _remove_revoked_entries(entries: Sequence[RosterEntry], names: set[str]) -> list[RosterEntry]:
    """After a restore, the registry may not show that the sites `names` are revoked."""
    for name in (entry.name for entry in entries if entry.name in names):
        remedy = f"to readmit it, run `blockfed site invite {name}`"
        print(f"Skipped {name}, which this directory has revoked; {remedy}.", file=sys.stderr)
    return [entry for entry in entries if entry.name not in names]


def _format_row(site: SiteRecord) -> tuple[str, ...]:
    state = str(site.state)
    if site.state is SiteState.ENROLLED and site.is_quarantined:
        state = "quarantined"
    if site.state is SiteState.INVITED:
        expiry_time = datetime.fromtimestamp(site.invitation_expires_at, UTC)
        state = "expired" if is_invitation_expired(site) else f"invited until {expiry_time:%F}"
    if site.is_enrollment_only and site.state is not SiteState.REVOKED:
        state += " (other studies only)"
    multiplier, read_only = f"{site.weight_multiplier:.15g}", "yes" if site.is_read_only else "no"
    return site.name, state, " ".join(site.modalities), multiplier, read_only
