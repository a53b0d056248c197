"""Commands that release a version, and that trace a site's influence on the releases."""

from pathlib import Path
from typing import Annotated

import typer
from pydantic_core import to_json

from blockfed.cli.options import (
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    OUTPUT_FILE_OPTION,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_json, print_result, print_table, show_transfer
from blockfed.cli.versions import VersionArgument, resolve_version
from blockfed.operator.operator import Operator
from blockfed.operator.release import write_release
from blockfed.storage.files import write_file_durably
from blockfed.transport.tls import CA_FILE_NAME

NameArgument = Annotated[str, typer.Argument(help="Such as clinical-1.0.")]


def name_version(
    number: Annotated[int, typer.Argument(min=0, help="A retained version.")],
    name: NameArgument,
    move: Annotated[bool, typer.Option("--move", help="Take it from another version.")] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Give a version a name by which sites can fetch it. It is retained while it has one."""
    with Operator(directory) as operator:
        operator.name_version(number, name, move=move, timeout=timeout)
    print(f"Sites get version {number} with `blockfed fetch SITE --name {name} -o FILE`.")


def unname_version(
    name: NameArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Remove a name. Ordinary retention may delete its version's tensors at once."""
    with Operator(directory) as operator:
        operator.unname_version(name, timeout)
    print(f"No version is named {name!r} any longer.")


def list_names(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """List the named versions. A site passes its own directory."""
    with Operator(directory) as operator:
        numbers = operator.get_version_names(timeout)
    if as_json:
        print_json(numbers)
    else:
        print_table(("name", "version"), sorted(numbers.items(), key=lambda item: item[1]))


def export_model_card(
    version: VersionArgument = None,
    output: Annotated[Path | None, OUTPUT_FILE_OPTION] = None,
    site_names: Annotated[bool, typer.Option(help="List each block's sites by name.")] = True,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Print or write a version's evaluation, lineage and contributors as Markdown."""
    with Operator(directory) as operator:
        number = resolve_version(operator, version, timeout)
        card = operator.build_model_card(number, has_site_names=site_names, timeout=timeout)
    text = to_json(card).decode() + "\n" if as_json else card.render_markdown()
    if output:
        write_file_durably(output, text.encode())
        print(f"Wrote the model card of version {card.number} to {output}.")
    else:
        print(text, end="")


def release_version(
    version: Annotated[str, typer.Argument(metavar="NAME", help="A version's name or number.")],
    output: Annotated[Path, typer.Option("--output", "-o", help="A new or empty directory.")],
    site_names: Annotated[bool, typer.Option(help="Name the sites in the card.")] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Write a version's weights, card, lineage, code digests and privacy settings, signed."""
    with Operator(directory) as operator, show_transfer("Exporting") as on_progress:
        number = resolve_version(operator, version, timeout)
        release = write_release(operator, output, number, site_names, timeout, on_progress)
        authority_path = operator.directory / CA_FILE_NAME
    text = (
        f"Wrote the release of version {release.identity.version_number} to {output}. Its "
        f"manifest has the SHA-256 digest {release.manifest_digest}.\nCheck it with "
        f"`blockfed verify {output} --authority {authority_path}`."
    )
    print_result(release.describe_fields() | {"path": output}, text, as_json)


def show_influence(
    site: Annotated[str, typer.Argument(help="An enrolled or revoked site.")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show which blocks of which versions depend on a site's updates."""
    with Operator(directory) as operator:
        influence = operator.trace_influence(site, timeout)
    if as_json:
        print_json(influence)
        return
    print_table(
        ("from", "to", "blocks with its updates", "blocks influenced indirectly"),
        (
            (
                item.first_version,
                item.last_version,
                ", ".join(item.direct_blocks) or "none",
                ", ".join(item.indirect_blocks) or "none",
            )
            for item in influence.ranges
        ),
    )
    names, number = ", ".join(influence.influenced_names), influence.independent_version
    print(f"\nNamed versions that depend on {site!r}: {names or 'none'}.")
    print(f"The newest retained version that does not: {'none' if number is None else number}.")
