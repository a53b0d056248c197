"""Commands that change the model of a running federation."""

from pathlib import Path
from typing import Annotated

import typer

from blockfed.cli.options import (
    CHECKPOINT_HELP,
    COMMIT_TIMEOUT_SECONDS,
    DEFAULT_DIRECTORY,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import print_result
from blockfed.model.schema import TensorKind, format_names
from blockfed.operator.operator import Operator


def extend_model(
    config: Annotated[Path, typer.Argument(help="federation.toml, with the new blocks added.")],
    model: Annotated[Path, typer.Argument(help=f"The new blocks' values. {CHECKPOINT_HELP}")],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = COMMIT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Append new blocks and modalities as one version. Existing blocks keep their values."""
    with Operator(directory) as operator:
        number = operator.extend_model(config, model, timeout)
        extension = operator.get_record(number, timeout).manifest.extensions[-1]
    names = [block.name for block in extension.blocks]
    text = f"Committed version {number} with the new blocks {format_names(names)}."
    tables = extension.lookup_tables
    if constants := [
        name for name in tables if extension.tensors[name].kind is TensorKind.CONSTANT
    ]:
        text += f" The lookup tables {format_names(constants)} are constants."
    print_result({"version_number": number, "new_blocks": names}, text, as_json)
