"""Commands that a site runs to join a federation and to test its connection."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_TIMEOUT_SECONDS,
    JsonOption,
    SiteDirectoryArgument,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.client.token import MAX_TOKEN_BYTES, TOKEN_PREFIX, decode_token
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.site.diagnostics.diagnosis import Diagnosis
from blockfed.site.enrollment import enroll_site
from blockfed.site.privacy.mask_setup import parse_public_key, set_up_masking
from blockfed.site.privacy.policy import EGRESS_STATEMENT, POLICY_FILE_NAME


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
    name = asyncio.run(enroll_site(invitation, site_directory, timeout))
    print(f"Joined {invitation.connection.federation!r} as {name!r}.")
    print(f"{EGRESS_STATEMENT}\nThe site's policy is {site_directory / POLICY_FILE_NAME}.")
    print(f"Test the network with `blockfed site check {site_directory}`.")


def check_site(site_directory: SiteDirectoryArgument, as_json: JsonOption = False) -> None:
    """At a hospital: test the certificate, the clock, every port and the link's speed."""
    findings = asyncio.run(Diagnosis(site_directory).run_checks())
    print_result(findings, "\n".join(map(str, findings)), as_json)
    if fault_count := sum(finding.remedy is not None for finding in findings):
        raise BlockfedError(f"{fault_count} of {len(findings)} checks failed")


def configure_masking(
    site_directory: SiteDirectoryArgument,
    service_key: Annotated[
        str, typer.Argument(help="From the mask service's organization, never from the operator.")
    ],
    may_replace: Annotated[bool, typer.Option("--replace", help="Replace a pinned key.")] = False,
    as_json: JsonOption = False,
) -> None:
    """At a hospital: pin the mask service's key and create the signing key. Safe to repeat."""
    key = parse_public_key(service_key)
    name, signing_key = set_up_masking(site_directory, key, may_replace=may_replace)
    text = (
        f"{site_directory / POLICY_FILE_NAME} pins the key, so this site sends only masked "
        "updates.\nSend the mask service's organization this line, and the most examples that the "
        f"site trains on in one round:\n{name} {signing_key}"
    )
    print_result({"name": name, "signing_key": signing_key}, text, as_json)
