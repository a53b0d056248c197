"""Commands that name a site whose updates disagree with the others', and quarantine it."""

from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_json, print_result, print_table
from blockfed.errors import ConfigurationError
from blockfed.operator.operator import Operator


def show_agreement(
    site: Annotated[str | None, typer.Option(help="Show this site's blocks.")] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Rank the sites by how far their updates' cosine with the others' is below the median."""
    with Operator(directory) as operator:
        entries = operator.get_agreement(timeout)
    if site is not None and site not in entries:
        raise ConfigurationError(f"no update of an enrolled site {site!r} has been compared")
    if as_json:
        print_json(entries if site is None else entries[site])
    elif site is not None:
        rows = [
            (b, f"{cosine:.2f}", f"{deficit:.2f}")
            for b, (cosine, deficit) in entries[site].blocks.items()
        ]
        print_table(("block", "cosine", "deficit"), rows)
    elif entries:
        print_table(
            ("site", "cosine", "deficit", "limit", "worst block", "rounds", "version", "alert"),
            (
                (
                    name,
                    f"{x.cosine:.2f}",
                    f"{x.deficit:.2f}",
                    f"{x.deficit_limit:.2f}",
                    next(iter(x.blocks)),
                    x.round_count,
                    x.version_number,
                    "yes" if x.has_alert else "",
                )
                for name, x in entries.items()
            ),
        )
    else:
        print("No round has had three updates of a block with at least 256 changed parameters.")


def quarantine_site(
    name: Annotated[str, typer.Argument(help="The site.")],
    undo: Annotated[bool, typer.Option("--undo", help="Accept its updates again.")] = False,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Refuse a site's later updates. It stays enrolled, and can fetch and evaluate."""
    with Operator(directory) as operator:
        site = operator.quarantine_site(name, undo=undo, timeout=timeout)
    refusal_text = (
        f"Later updates of {name} are refused. One that is already accepted still counts."
    )
    print_result(site, f"Updates of {name} are accepted again." if undo else refusal_text, as_json)
