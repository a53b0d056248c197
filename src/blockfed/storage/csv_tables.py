"""Reads CSV tables as spreadsheets save them: rosters, and the tables of the data check."""

import csv
import io
import itertools
import re
from collections.abc import Callable, Iterator
from typing import NamedTuple

from blockfed.errors import ConfigurationError

DELIMITERS = ";\t|,"  # a table of one column gets the first, so that it may have decimal commas
MAX_TITLE_ROW_COUNT = 1000

Row = tuple[int, list[str]]  # the line number, and the cells without surrounding whitespace

_NUMBER_PATTERNS = {  # by decimal separator
    decimal: re.compile(
        rf"[+-]?(?=[{decimal}]?\d)(\d*|[1-9]\d{{0,2}}([{grouping}'\u2019\s]\d{{3}})+)"
        rf"([{decimal}]\d*)?([eE][+-]?\d+)?"
    )
    for decimal, grouping in (".,", ",.")
}


class Table(NamedTuple):
    delimiter: str
    header_line_number: int
    header: list[str]
    rows: Iterator[Row]  # a blank line has no cell


def find_table(text: str, is_header: Callable[[list[str]], bool], headings: str) -> Table:
    """Return the table below the first header under any delimiter. `headings` is for the error."""
    tables, cause = [], ""
    for delimiter in DELIMITERS:
        rows = _read_rows(text, delimiter)
        try:
            for line_number, cells in itertools.islice(rows, MAX_TITLE_ROW_COUNT):
                if is_header(cells):
                    tables.append(Table(delimiter, line_number, cells, rows))
                    break
        except ConfigurationError as error:
            if delimiter == ",":  # under another delimiter, valid quoting can look invalid
                cause = f" ({error})"
    if not tables:
        raise ConfigurationError(f"no row has the headings {headings}{cause}")
    return min(tables, key=lambda table: (table.header_line_number, -len(table.header)))


def parse_number(text: str, delimiter: str) -> dict[str, float]:
    """Return the value of `text` under each decimal separator with which it is a number.

    `1.234` has two values, except between commas: other delimiters come with decimal commas.
    """
    text = text.replace("\N{MINUS SIGN}", "-")
    values = {
        decimal: float(re.sub(rf"[^\d{decimal}eE+-]", "", text).replace(",", "."))
        for decimal, pattern in _NUMBER_PATTERNS.items()
        if pattern.fullmatch(text)
    }
    if delimiter == "," and "." in text and "." in values:
        return {".": values["."]}
    return values


def _read_rows(text: str, delimiter: str) -> Iterator[Row]:
    """Only a row of several lines needs valid quoting, since a stray quote would join rows."""
    lines = list(io.StringIO(text, newline=None))
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    start = 0
    try:
        for cells in reader:
            if reader.line_num > start + 1 or any("\n" in cell for cell in cells[-1:]):
                row_lines = lines[start : reader.line_num]
                next(csv.reader(row_lines, reader.dialect, strict=True))
            start = reader.line_num
            yield reader.line_num, [cell.strip() for cell in cells]
    except csv.Error as error:
        raise ConfigurationError(f"line {start + 1}: invalid CSV: {error}") from None
