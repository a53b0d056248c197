"""Reads the named columns of a table with one row for each example. No error has a cell's value."""

import csv
import logging
import math
import re
import unicodedata
from collections import defaultdict
from collections.abc import Sequence
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.storage.csv_tables import MAX_TITLE_ROW_COUNT, Row, Table, find_table, parse_number

MISSING_TEXTS = frozenset({"", "na", "n/a", "#n/a", "nan", "null"})
MIN_TOTAL_TERM_COUNT = 10  # one value can equal the sum of fewer by chance
ENCODING_REMEDY = "is not UTF-8; save it as CSV UTF-8"

_INFINITY = re.compile(r"[+-]?inf(inity)?", re.IGNORECASE)
_UNDECODED_BYTE = re.compile("[\udc80-\udcff]")

logger = logging.getLogger(__name__)

Column = list[tuple[int, str]]  # the line number and the cell of each row


def read_columns(
    path: Path, numeric_names: Sequence[str], category_names: Sequence[str]
) -> dict[str, Sequence[float | str | None]]:
    names = [*numeric_names, *category_names]
    try:
        if repeated_names := set(numeric_names).intersection(category_names):
            raise ConfigurationError(f"{format_names(repeated_names)}: both feature and category")
        # The other columns may have any encoding and any length.
        text = path.read_text("utf-8-sig", "surrogateescape")
        csv.field_size_limit(max(len(text), csv.field_size_limit()))
        table = _find_header(text, names)
        headings, rows = list(map(_normalize_heading, table.header)), _list_rows(table)
        _check_single_header(table, rows, names)
        features: dict[str, Sequence[float | str | None]] = {}
        for name in names:
            if headings.count(heading := _normalize_heading(name)) > 1:
                line_number = table.header_line_number
                raise ConfigurationError(f"line {line_number} must name the column {name!r} once")
            index = headings.index(heading)
            column = [(line_number, cells[index]) for line_number, cells in rows]
            if name in numeric_names:
                features[name] = _parse_numbers(name, column, table.delimiter)
            else:
                features[name] = _parse_categories(name, column)
    except (ConfigurationError, OSError) as error:
        raise ConfigurationError(f"{path}: {error}") from None
    return features


def _find_header(text: str, names: Sequence[str]) -> Table:
    headings = set(map(_normalize_heading, names))
    description = format_names(names, len(names))
    if _UNDECODED_BYTE.search(text):
        description += f", or the file {ENCODING_REMEDY}"
    return find_table(text, lambda x: headings <= set(map(_normalize_heading, x)), description)


def _check_single_header(table: Table, rows: Sequence[Row], names: Sequence[str]) -> None:
    """A title such as `Sorted by:,age` can pass for the header, which then looks like a row.

    A header has `names` in columns in which no different row has them, unlike a category's value.
    """
    expected_headings = sorted(set(map(_normalize_heading, names)))
    header = list(map(_normalize_heading, table.header))
    line_numbers: dict[tuple[int, ...], dict[tuple[str, ...], int]] = defaultdict(dict)
    for line_number, cells in rows[:MAX_TITLE_ROW_COUNT]:
        headings = list(map(_normalize_heading, cells))
        if headings != header and set(headings).issuperset(expected_headings):
            indexes = tuple(map(headings.index, expected_headings))
            line_numbers[indexes].setdefault(tuple(cells), line_number)
    for line_number, *other_line_numbers in map(dict.values, line_numbers.values()):
        if not other_line_numbers:
            raise ConfigurationError(
                f"lines {table.header_line_number} and {line_number} both name the columns; "
                "delete the rows above the header, or rename a column that equals a cell's value"
            )


def _list_rows(table: Table) -> list[Row]:
    """A row of empty cells has missing values, as has a blank line within a single column."""
    rows, width, table_rows = [], len(table.header), list(table.rows)
    while table_rows and not table_rows[-1][1]:
        table_rows.pop()
    for line_number, cells in table_rows:
        if width > 1 and (cells in ([], [""]) or cells == table.header):
            continue
        if width == 1 and any(cells[1:]):  # its header shows no delimiter
            cells = [table.delimiter.join(cells)]
        if any(cells[width:]) or (len(cells) < width and any(cells)):
            detail = f"{len(cells)} fields, and the header has {width}"
            raise ConfigurationError(f"line {line_number} has {detail}")
        rows.append((line_number, cells + [""] * (width - len(cells))))
    if empty_lines := [line_number for line_number, cells in rows if not any(cells)]:
        message = "%d rows have only empty cells, the first in line %d; they are missing values"
        logger.warning(message, len(empty_lines), empty_lines[0])
    return rows


def _parse_numbers(name: str, column: Column, delimiter: str) -> list[float | None]:
    """The column's unambiguous numbers decide the decimal separator of one such as `1.234`."""
    readings = {text: parse_number(text, delimiter) for text in {text for _, text in column}}
    separators = {next(iter(values)) for values in readings.values() if len(values) == 1}
    if len(separators) > 1:  # the column contradicts what its delimiter suggests
        readings = {text: parse_number(text, delimiter="") for text in readings}
    numbers: list[float | None] = []
    for line_number, text in column:
        values = set(readings[text].values())
        if len(values) > 1 and len(separators) == 1:
            values = {readings[text][separator] for separator in separators}
        if len(values) > 1:
            raise ConfigurationError(
                f"line {line_number}: the separator in {name!r} may mark decimals or thousands; "
                "save the column without thousands separators, or with 2 or 4 decimals"
            )
        if not (values or text.casefold() in MISSING_TEXTS or _INFINITY.fullmatch(text)):
            detail = f"{name!r} is not a number such as 1.5; for text, use --category"
            raise ConfigurationError(f"line {line_number}: {detail}")
        numbers.append(values.pop() if values else None)
    *earlier_numbers, last = [number for number in numbers if number is not None] or [0]
    terms = [number for number in earlier_numbers if number]
    if len(terms) >= MIN_TOTAL_TERM_COUNT and min(terms) > 0 and math.isclose(last, sum(terms)):
        line_number = max(n for (n, _), number in zip(column, numbers, strict=True) if number)
        raise ConfigurationError(f"line {line_number} has the total of {name!r}; delete that row")
    return numbers


def _parse_categories(name: str, column: Column) -> list[str | None]:
    for line_number, text in column:
        if _UNDECODED_BYTE.search(text):
            raise ConfigurationError(f"line {line_number}: {name!r} {ENCODING_REMEDY}")
    return [None if text.casefold() in MISSING_TEXTS else text for _, text in column]


def _normalize_heading(heading: str) -> str:
    return unicodedata.normalize("NFC", heading).casefold()
