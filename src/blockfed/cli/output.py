"""Tables, JSON, CSV and progress bars."""

import json
import sys
from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from datetime import UTC, datetime
from typing import Any

from pydantic_core import to_json
from rich import progress
from rich.cells import cell_len
from rich.console import Console
from rich.table import Table

from blockfed.client.progress import ProgressCallback
from blockfed.model.text import escape_text

_MONTHS = {"jan", "feb", "mar", "apr", "may", "jun", "jul", "aug", "sep", "oct", "nov", "dec"}
_BOOLEANS = {"true", "false"}

# Names come from users, so nothing that is printed is read as markup.
console = Console(markup=False, highlight=False, emoji=False)


def print_json(value: Any) -> None:
    # Only `to_json` also turns a record's infinities, which JSON lacks, into strings.
    print(json.dumps(json.loads(to_json(value, inf_nan_mode="strings"))))


def print_result(value: Any, text: str, as_json: bool) -> None:
    if as_json:
        print_json(value)
    else:
        print(text)


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Lines break only between words, so a table with long names can exceed the console's width."""
    headers, *cells = ([escape_text(str(cell)) for cell in row] for row in (headers, *rows))
    columns = list(zip(headers, *cells, strict=True))
    widths = [max(cell_len(word) for word in " ".join(c).split(" ")) for c in columns]
    padding = 2 * (len(headers) - 1)
    full_widths = [max(map(cell_len, column)) for column in columns]
    for index in sorted(range(len(columns)), key=lambda i: full_widths[i] - widths[i]):
        free_width = max(console.width - padding - sum(widths), 0)
        widths[index] = min(full_widths[index], widths[index] + free_width)
    table = Table(box=None, pad_edge=False, header_style="bold", width=padding + sum(widths))
    for header, width in zip(headers, widths, strict=True):
        table.add_column(header, overflow="fold", width=width)
    for row in cells:
        table.add_row(*row)
    console.print(table, crop=False)


def format_duration(seconds: float) -> str:
    """Return the two largest units, such as `9 min 58 s`."""
    minutes, seconds = divmod(round(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    if days or hours:
        return f"{days} d {hours} h" if days else f"{hours} h {minutes} min"
    return f"{minutes} min {seconds} s" if minutes else f"{seconds} s"


def format_time(unix_time: float) -> str:
    return datetime.fromtimestamp(unix_time, UTC).isoformat("T", "seconds")


def format_csv_cell(value: object) -> object:
    """Prefix text with an apostrophe if a spreadsheet could read it as another type."""
    if not isinstance(value, str):
        return value
    value = "\t".join(map(escape_text, value.split("\t")))  # a tab controls no terminal
    is_number_like = not (value[:1].isalpha() or value.startswith("{"))
    is_date_like = value[:3].lower() in _MONTHS and any(map(str.isdigit, value))
    return f"'{value}" if is_number_like or is_date_like or value.lower() in _BOOLEANS else value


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
