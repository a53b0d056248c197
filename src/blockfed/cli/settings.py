"""Commands that show and change the settings of a running cluster."""

import contextlib
import json
import math
import re
import tomllib
from typing import Annotated, Any

import typer

from blockfed.cli.options import (
    DEFAULT_DIRECTORY,
    DEFAULT_TIMEOUT_SECONDS,
    DirectoryOption,
    JsonOption,
    TimeoutOption,
)
from blockfed.cli.output import (
    print_json,
)
from blockfed.errors import ConfigurationError
from blockfed.model.config import Settings
from blockfed.operator.operator import Operator


def show_config(
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Show the settings that can change while the cluster runs."""
    with Operator(directory) as operator:
        _print_settings(operator.get_settings(timeout), as_json)


def set_config(
    assignments: Annotated[
        list[str],
        typer.Argument(
            metavar="KEY=VALUE...",
            help="Such as rounds.min_contributors=5, frozen.BLOCK=true, hyperparameters.NAME=0.1, "
            "blocks.BLOCK.learning_rate=0.5, blocks.BLOCK.optimizer=nesterov or "
            "encodings.upload=lossless,int8. The value `default` restores the default.",
        ),
    ],
    directory: DirectoryOption = DEFAULT_DIRECTORY,
    timeout: TimeoutOption = DEFAULT_TIMEOUT_SECONDS,
    as_json: JsonOption = False,
) -> None:
    """Change settings of the running cluster, such as K, hyperparameters or frozen blocks."""
    values = dict(map(_parse_assignment, assignments))
    with Operator(directory) as operator:
        _print_settings(operator.change_settings(values, timeout), as_json)


def _parse_assignment(text: str) -> tuple[str, Any]:
    key, _, value_text = (part.strip() for part in text.partition("="))
    if value_text == "default":
        return key, None
    if key.startswith(("hyperparameters.", "stopping.")):
        return key, _parse_toml_value(key, value_text)
    if key.startswith("encodings.") or re.fullmatch(r"blocks\..+\.(optimizer|adam_betas)", key):
        # A shell removes the quotes of TOML's strings.
        names = re.findall(r"[^\s,'\"\[\]]+", value_text.lower())
        return key, names[0] if len(names) == 1 else names
    value = None
    with contextlib.suppress(tomllib.TOMLDecodeError):
        value = tomllib.loads(f"value = {value_text.lower()}")["value"]
    if not isinstance(value, int | float):
        detail = "expected KEY=VALUE with a number, true, false or default"
        raise ConfigurationError(f"invalid assignment {text!r}: {detail}")
    return key, "Infinity" if value == math.inf else value


def _parse_toml_value(key: str, text: str) -> Any:
    """A shell removes the quotes of a string, so a word that resembles no other value is one."""
    if re.fullmatch(r"[A-Za-z][\w./-]*", text) and text.lower() not in ("inf", "nan"):
        return {"true": True, "false": False}.get(text.lower(), text)
    try:
        (value,) = tomllib.loads(f"value = {text}").values()
        json.dumps(value, allow_nan=False)
    except (ValueError, TypeError, RecursionError):
        raise ConfigurationError(
            f"invalid value {text!r:.80} of {key}: expected default, or a TOML value without a "
            f'date, inf or nan, such as 0.5 or \'["a", "b"]\''
        ) from None
    return value


def _print_settings(settings: Settings, as_json: bool) -> None:
    if as_json:
        print_json(settings)
        return
    rounds = settings.rounds.replace(min_mixed_examples=settings.rounds.get_min_mixed_examples())
    tables = {
        "rounds": rounds,
        "training": settings.training,
        "stopping": settings.stopping,
        "retention": settings.retention,
    } | {f"modalities.{name}": config for name, config in settings.modalities.items()}
    for prefix, table in tables.items():
        for name, value in table:
            text = value if isinstance(value, str) else str(value).lower()
            print(f"{prefix}.{name} = {'default' if value is None else text}")
    for block, count in settings.min_examples.items():
        print(f"min_examples.{block} = {count}")
    for block in settings.frozen_blocks:
        print(f"frozen.{block} = true")
    for block, has_table in settings.has_table.items():
        print(f"has_table.{block} = {str(has_table).lower()}")
    for block, optimizer in settings.optimizers.items():
        for name, value in optimizer.model_dump(mode="json").items():
            print(f"blocks.{block}.{name} = {value}")
    for name, value in settings.hyperparameters.items():
        print(f"hyperparameters.{name} = {json.dumps(value)}")
    if settings.encodings:
        print(f"encodings.upload = {','.join(settings.encodings.upload)}")
        print(f"encodings.download = {settings.encodings.download}")
