"""Commands for the certificates of named operators."""

from pathlib import Path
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
from blockfed.model.operator_access import OperatorRole
from blockfed.operator.operator import Operator

NameArgument = Annotated[str, typer.Argument(help="The person's name in the audit log.")]


def add_operator(
    name: NameArgument,
    output_directory: Annotated[Path, typer.Argument(help="A new directory for that person.")],
    role: Annotated[OperatorRole, typer.Option(help="A viewer only reads.")] = OperatorRole.VIEWER,
    study: Annotated[
        list[str] | None, typer.Option(help="Limit it to this study. Repeatable. Default: all.")
    ] = None,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Give a person a certificate of their own, without a signing key."""
    with Operator(directory) as operator:
        record = operator.add_operator(
            name, output_directory, role=role, studies=study or (), timeout=timeout
        )
    text = f"Added {role} {name}. Hand over {output_directory} privately, for use as --directory."
    print_result(record, text, as_json)


def list_operators(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """List the named operators and viewers that are not revoked."""
    with Operator(directory) as operator:
        records = operator.list_operators(timeout)
    if as_json:
        print_json(records)
    else:
        rows = ((r.name, r.access.role, " ".join(r.access.study_names) or "(all)") for r in records)
        print_table(("Name", "Role", "Studies"), rows)


def revoke_operator(
    name: NameArgument,
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Refuse a person's certificate on every node."""
    with Operator(directory) as operator:
        operator.revoke_operator(name, timeout)
    print_result({"name": name}, f"Revoked {name}.", as_json)
