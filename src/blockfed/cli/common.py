"""Options and output that several commands share."""

import json
import math
import re
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path
from typing import Annotated, Any
from urllib.parse import urlsplit

import typer
from pydantic import ByteSize, TypeAdapter, ValidationError
from pydantic_core import to_json
from rich import progress
from rich.console import Console
from rich.table import Table

from blockfed.client.upload import ProgressCallback
from blockfed.errors import ConfigurationError

DEFAULT_DIRECTORY = Path("federation")
DEFAULT_TIMEOUT_SECONDS = 30

DirectoryOption = Annotated[
    Path,
    typer.Option(
        "--directory",
        "-d",
        envvar="BLOCKFED_DIRECTORY",
        help="The federation's directory, written by `blockfed init`.",
    ),
]
JsonOption = Annotated[bool, typer.Option("--json", help="Print one JSON value.")]
TimeoutOption = Annotated[
    float | None, typer.Option(min=0, help="Seconds to keep retrying through an outage.")
]

# Names come from users, so nothing that is printed is read as markup.
console = Console(markup=False, highlight=False, emoji=False)


def parse_positive_number(text: str) -> float:
    if not 0 < float(text) < math.inf:
        raise typer.BadParameter(f"{text} is not a positive number")
    return float(text)


def parse_size(text: str) -> int:
    """Return the bytes in a size such as `512MiB` or `2GB`."""
    try:
        return int(TypeAdapter(ByteSize).validate_python(text))
    except ValidationError:
        raise typer.BadParameter(f"{text!r} is not a size such as 512MiB or 2GB") from None


def parse_host_and_port(text: str) -> tuple[str, int | None]:
    try:
        url = urlsplit(f"//{text}")
        if url.netloc != text or not re.fullmatch(r"[a-z0-9._:-]+", url.hostname or ""):
            raise ValueError("expected HOST or HOST:PORT, with an IPv6 address in brackets")
        return str(url.hostname), url.port
    except ValueError as error:
        raise ConfigurationError(f"invalid address {text!r}: {error}") from None


def print_json(value: Any) -> None:
    # Only `to_json` also turns a record's infinities, which JSON lacks, into strings.
    print(json.dumps(json.loads(to_json(value, inf_nan_mode="strings"))))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    table = Table(box=None, pad_edge=False, header_style="bold")
    for header in headers:
        table.add_column(header, overflow="fold")
    for row in rows:
        table.add_row(*map(str, row))
    console.print(table)


@contextmanager
def show_transfer(description: str) -> Iterator[ProgressCallback]:
    """Show a progress bar on the standard error, if that is a terminal."""
    columns = (progress.BarColumn(), progress.DownloadColumn(), progress.TransferSpeedColumn())
    with progress.Progress(
        description,
        *columns,
        console=Console(stderr=True),
        transient=True,
        disable=not sys.stderr.isatty(),
    ) as bar:
        task = bar.add_task(description, total=None)
        yield lambda completed, total: bar.update(task, completed=completed, total=total)
