"""Commands that control the open round."""

from typing import Annotated

import typer

from blockfed.cli.options import (
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
    parse_positive_number,
)
from blockfed.cli.output import (
    print_result,
)
from blockfed.operator.operator import Operator


def close_round(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Close the open round now, and wait for its version."""
    with Operator(directory) as operator:
        number = operator.close_round(timeout)
    print_result({"version_number": number}, f"Committed version {number}.", as_json)


def pause_rounds(
    directory: DirectoryOption = DEFAULT_DIRECTORY, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Keep the round open past its deadline. Sites can still fetch and submit."""
    with Operator(directory) as operator:
        operator.pause_rounds(timeout)
        status = operator.get_status(timeout)
    print("Rounds are paused. Only `blockfed round close` commits a version.")
    if status.is_sealed:
        print(f"Round {status.latest.number + 1} was already sealed, and still commits.")


def resume_rounds(
    directory: DirectoryOption = DEFAULT_DIRECTORY, timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS
) -> None:
    """Close rounds on their deadlines again. An overdue round closes now."""
    with Operator(directory) as operator:
        operator.resume_rounds(timeout)
    print("Rounds close on their deadlines.")


def set_weight_capacity(
    weight_capacity: Annotated[
        float,
        typer.Argument(
            parser=parse_positive_number,
            metavar="NUMBER",
            help="At least the total of the mask service's weight limits.",
        ),
    ],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Change the scale of masked updates, in a paused round without a pending update."""
    with Operator(directory) as operator:
        operator.set_weight_capacity(weight_capacity, timeout)
    print(f"The weight capacity is {weight_capacity:.15g}. Run `blockfed round resume`.")
