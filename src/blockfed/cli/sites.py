"""Commands that manage the sites, and those that a hospital runs to join and to test its link."""

import csv
import sys
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.audit import format_csv_cell
from blockfed.cli.common import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
    print_json,
    print_table,
)
from blockfed.client.diagnosis import Diagnosis
from blockfed.client.enrollment import enroll_site
from blockfed.client.invitation import invite_sites, is_invitation_expired
from blockfed.client.operator import Operator
from blockfed.deployment.roster import RosterEntry, build_entry, parse_modalities, read_roster
from blockfed.deployment.token import MAX_TOKEN_BYTES, TOKEN_PREFIX, decode_token
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.files import create_directory, write_file_durably
from blockfed.protocol import membership
from blockfed.protocol.membership import Registry, SiteChange, SiteName, SiteRecord, SiteState
from blockfed.protocol.rpc import Empty
from blockfed.transport.runtime import run_event_loop

COLUMNS = ("name", "state", "modalities", "weight_multiplier")
REVOCATION_TIMEOUT_SECONDS = 120

NameArgument = Annotated[str, typer.Argument(help="The site's name.")]
SiteDirectoryArgument = Annotated[Path, typer.Argument(help="The site's directory.")]
ModalitiesOption = Annotated[
    list[str] | None, typer.Option("--modalities", "-m", help="Such as report,xray.")
]
WeightOption = Annotated[float | None, typer.Option(help="Scales the site's example counts.")]

app = typer.Typer(help="Manage the sites, or join as one.", no_args_is_help=True)


@app.command("invite")
def create_invitations(
    name: Annotated[str | None, typer.Argument(help="The site's name.")] = None,
    modalities: ModalitiesOption = None,
    weight_multiplier: WeightOption = None,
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
    if (name is None) == (roster is None) or (roster and (modalities or weight_multiplier)):
        raise ConfigurationError("give either a site's name and its options, or --roster FILE")
    if not 0 < valid_days <= 90:
        raise ConfigurationError(f"--valid-days must be above 0 and at most 90; got {valid_days}")
    paths = {}
    with Operator(directory) as operator:
        registry = operator.call(membership.LIST_SITES, Empty(), timeout)
        if roster:
            entries = _select_new_entries(read_roster(roster, registry.modalities), registry)
        else:
            entries = [_build_single_entry(str(name), modalities, weight_multiplier, registry)]
        create_directory(output_directory)
        for site, token in invite_sites(operator, entries, timedelta(valid_days), timeout):
            paths[site] = output_directory / f"{site}.token"
            write_file_durably(paths[site], f"{token}\n".encode())
    if as_json:
        print_json(paths)
    elif paths:
        print("\n".join(f"Wrote {path}" for path in paths.values()))
        print(f"A token is a secret until it is used, and expires in {valid_days:g} days.")


@app.command("join")
def join_with_token(
    token_file: Annotated[Path, typer.Argument(help="The token from the operator.")],
    site_directory: SiteDirectoryArgument,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """At a hospital: create the site's key and obtain its certificate. Safe to repeat."""
    if str(token_file).startswith(TOKEN_PREFIX):
        raise ConfigurationError("pass a file that holds the token; other users can see arguments")
    try:
        with token_file.open(encoding="utf-8-sig") as file:
            invitation = decode_token(file.read(MAX_TOKEN_BYTES + 1))
    except (OSError, UnicodeDecodeError, ConfigurationError) as error:
        cause = error.strerror if isinstance(error, OSError) else error
        raise ConfigurationError(f"token file {token_file}: {cause}") from None
    name = run_event_loop(enroll_site(invitation, site_directory, timeout))
    print(f"Joined {invitation.connection.federation!r} as {name!r}.")
    print(f"Test the network with `blockfed site check {site_directory}`.")


@app.command("check")
def check_site(site_directory: SiteDirectoryArgument, as_json: JsonOption = False) -> None:
    """At a hospital: test the certificate, the clock, every port and the link's speed."""
    findings = run_event_loop(Diagnosis(site_directory).run_checks())
    if as_json:
        print_json(findings)
    else:
        print("\n".join(map(str, findings)))
    if fault_count := sum(finding.remedy is not None for finding in findings):
        raise BlockfedError(f"{fault_count} of {len(findings)} checks failed")


@app.command("list")
def list_sites(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
    as_csv: Annotated[bool, typer.Option("--csv", help="Print a roster.")] = False,
) -> None:
    """List the invited, enrolled and revoked sites."""
    with Operator(directory) as operator:
        sites = operator.call(membership.LIST_SITES, Empty(), timeout).sites
    if as_json:
        print_json(sites)
    elif as_csv:
        rows = [(format_csv_cell(name), *rest) for name, *rest in map(_format_row, sites)]
        csv.writer(sys.stdout).writerows([COLUMNS, *rows])
    else:
        print_table(COLUMNS, map(_format_row, sites))


@app.command("update")
def update_site(
    name: NameArgument,
    modalities: ModalitiesOption = None,
    weight_multiplier: WeightOption = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Replace a site's modalities or its weight multiplier, from its next update on."""
    if modalities is None and weight_multiplier is None:
        raise ConfigurationError("give --modalities, --weight-multiplier or both")
    build_entry(name, (), 1 if weight_multiplier is None else weight_multiplier)  # validates both
    with Operator(directory) as operator:
        known_names = operator.call(membership.LIST_SITES, Empty(), timeout).modalities
        names = parse_modalities(",".join(modalities), known_names) if modalities else None
        change = SiteChange(name=name, modalities=names, weight_multiplier=weight_multiplier)
        site = operator.call(membership.UPDATE_SITE, change, timeout)
    if as_json:
        print_json(site)
    else:
        print_table(COLUMNS, [_format_row(site)])


@app.command("revoke")
def revoke_site(
    name: NameArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = REVOCATION_TIMEOUT_SECONDS,
) -> None:
    """Refuse a site's key or token on every node, and drop its update from the open round."""
    request = SiteName(name=build_entry(name, (), 1).name)
    with Operator(directory) as operator:
        operator.call(membership.REVOKE_SITE, request, timeout)
    print(f"Revoked {name!r}. No later version counts it.")


def _build_single_entry(
    name: str, modalities: list[str] | None, weight_multiplier: float | None, registry: Registry
) -> RosterEntry:
    if modalities is None and registry.modalities:
        raise ConfigurationError(f"give --modalities, from {', '.join(registry.modalities)}")
    names = parse_modalities(",".join(modalities or ()), registry.modalities)
    return build_entry(name, names, 1 if weight_multiplier is None else weight_multiplier)


def _select_new_entries(entries: Sequence[RosterEntry], registry: Registry) -> list[RosterEntry]:
    """A roster never invalidates a token that was sent, and never readmits a revoked site."""
    sites = {site.name: site for site in registry.sites if not is_invitation_expired(site)}
    for entry in entries:
        if site := sites.get(entry.name):
            is_equal = set(site.modalities) == set(entry.modalities) and (
                site.weight_multiplier == entry.weight_multiplier
            )
            note = "" if is_equal else "; its row differs, so apply it with `blockfed site update`"
            print(f"Skipped {site.name}, which is {site.state}{note}.", file=sys.stderr)
    return [entry for entry in entries if entry.name not in sites]


def _format_row(site: SiteRecord) -> tuple[str, ...]:
    state = str(site.state)
    if site.state is SiteState.INVITED:
        expiry_time = datetime.fromtimestamp(site.invitation_expires_at, UTC)
        state = "expired" if is_invitation_expired(site) else f"invited until {expiry_time:%F}"
    return site.name, state, " ".join(site.modalities), f"{site.weight_multiplier:.15g}"
