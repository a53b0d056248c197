"""Commands that release a version, and that trace a site's influence on the releases."""

from pathlib import Path
from typing import Annotated

import typer
from pydantic_core import to_json

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    OUTPUT_FILE_OPTION,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_json, print_table
from blockfed.cli.versions import VersionArgument, resolve_version
from blockfed.operator.operator import Operator
from blockfed.storage.files import write_file_durably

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
