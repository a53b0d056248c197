"""Commands that list and verify the audit trail."""

import csv
import json
import sys
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import astuple, fields
from typing import Annotated

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    CsvOption,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import (
    format_csv_cell,
    format_time,
    print_json,
    print_table,
)
from blockfed.errors import ConfigurationError
from blockfed.model.ledger import Action
from blockfed.operator import audit
from blockfed.operator.operator import Operator


def list_contributions(
    first: Annotated[
        int | None, typer.Option("--from", min=0, help="The first version. Default: the last.")
    ] = None,
    last: Annotated[
        int | None, typer.Option("--to", min=0, help="The last version. Default: the latest.")
    ] = None,
    site: Annotated[str | None, typer.Option(help="Only this site.")] = None,
    block: Annotated[str | None, typer.Option(help="Only this block.")] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
    as_csv: CsvOption = False,
) -> None:
    """List which sites contributed to which block of which version."""
    with Operator(directory) as operator:
        status = operator.get_status(timeout)
        last = status.latest.number if last is None else last
        first = last if first is None else first
        if not first <= last <= status.latest.number:
            detail = f"the latest version is {status.latest.number}"
            raise ConfigurationError(f"invalid range from {first} to {last}; {detail}")
        if block is not None and block not in status.blocks:
            raise ConfigurationError(f"block {block!r} is not among {list(status.blocks)}")

        def generate_rows() -> Iterator[Sequence[object]]:
            for record in operator.read_records(range(first, last + 1), timeout):
                for contribution in audit.list_contributions(record):
                    if site in (None, contribution.site) and block in (None, contribution.block):
                        yield astuple(contribution)

        headers = [field.name for field in fields(audit.Contribution)]
        _print_rows(headers, generate_rows(), as_json, as_csv)


def list_actions(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
    as_csv: CsvOption = False,
) -> None:
    """List every operator action since the federation was created."""
    with Operator(directory) as operator:
        _print_actions(operator.list_actions(timeout), as_json, as_csv)


def list_certificate_actions(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
    as_csv: CsvOption = False,
) -> None:
    """List every enrollment, certificate renewal, revocation and rotation."""
    with Operator(directory) as operator:
        _print_actions(operator.list_certificate_actions(timeout), as_json, as_csv)


def _print_actions(actions: Iterable[Action], as_json: bool, as_csv: bool) -> None:
    rows = (
        (
            action.sequence,
            format_time(action.created_at),
            action.actor,
            action.command,
            action.arguments if as_json else json.dumps(action.arguments),
        )
        for action in actions
    )
    _print_rows(("sequence", "time", "actor", "command", "arguments"), rows, as_json, as_csv)


def verify_versions(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Check the digest chain, and every replica's records and chunks. Exits with 1 on a fault."""
    with Operator(directory) as operator:
        result = audit.verify_history(operator, timeout)
    if as_json:
        print_json(result)
    else:
        print(f"The chain up to version {result.latest.number} is intact: {result.latest.digest}")
        for name, faults in result.faults.items():
            summary = f"all records and {result.chunk_count} retained chunks are intact"
            print(f"{name}: {'; '.join(faults) or summary}")
    if any(result.faults.values()):
        sys.exit(1)


def _print_rows(
    headers: Sequence[str], rows: Iterable[Sequence[object]], as_json: bool, as_csv: bool
) -> None:
    if as_json:
        print_json([dict(zip(headers, row, strict=True)) for row in rows])
    elif as_csv:
        writer = csv.writer(sys.stdout)
        writer.writerow(headers)
        writer.writerows(map(format_csv_cell, row) for row in rows)
    else:
        columns = [index for index, header in enumerate(headers) if header != "update_id"]
        print_table(
            [headers[index] for index in columns],
            ([_format_cell(row[index]) for index in columns] for row in rows),
        )


def _format_cell(value: object) -> object:
    return f"{value:.4f}" if isinstance(value, float) else "" if value is None else value
