"""The entry point, and the one place where errors become messages."""

import gc
import io
import sys
from typing import Annotated

import typer

from blockfed.cli.commands import add_commands
from blockfed.errors import EXPECTED_ERROR_STATUS, BlockfedError
from blockfed.model.text import escape_text
from blockfed.protocol.versioning import PROTOCOL_VERSION, RELEASE

app = typer.Typer(
    help="Federated training that aggregates each block of a model from the sites that trained it.",
    no_args_is_help=True,
    add_completion=False,
    pretty_exceptions_enable=False,
    rich_markup_mode=None,  # Typer's other layout shows a flag as `--json <bool>`
)


def print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"blockfed {RELEASE} (protocol version {PROTOCOL_VERSION})")
        raise typer.Exit


@app.callback()
def read_global_options(
    _: Annotated[
        bool,
        typer.Option(
            "--version", callback=print_version, help="Show the release and its protocol version."
        ),
    ] = False,
) -> None:
    pass


def main() -> None:
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding != "utf-8":
        sys.stdout.reconfigure(errors="backslashreplace")
    add_commands(app, sys.argv[1:])
    gc.freeze()  # later collections, including those at exit, skip the imported modules
    try:
        app(prog_name="blockfed")
    except (BlockfedError, OSError) as error:  # OSError includes TimeoutError
        print(*map(escape_text, f"error: {error}".split("\n")), sep="\n", file=sys.stderr)
        sys.exit(EXPECTED_ERROR_STATUS)
