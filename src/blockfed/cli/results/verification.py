"""The offline check of a release."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import JsonOption
from blockfed.cli.output import print_result
from blockfed.security.signed_release import verify_release


def verify_directory(
    release_directory: Annotated[
        Path, typer.Argument(metavar="DIRECTORY", exists=True, file_okay=False)
    ],
    authority: Annotated[
        Path,
        typer.Option(metavar="FILE", exists=True, dir_okay=False, help="The federation's ca.pem."),
    ],
    as_json: JsonOption = False,
) -> None:
    """Check a directory of `version release` against the authority's certificate, offline."""
    release = verify_release(release_directory, authority)
    identity = release.identity
    text = (
        f"Verified version {identity.version_number} of study {identity.study!r} of "
        f"{identity.federation!r}, released at {identity.released_at}.\n"
        f"Its manifest has the SHA-256 digest {release.manifest_digest}."
    )
    if release.has_previous_signer:
        text += (
            "\nA rotation has since replaced the key that signed it. If a copy of that key may "
            "remain, confirm this digest with the operator."
        )
    print_result(release.describe_fields(), text, as_json)
