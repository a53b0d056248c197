"""The operator's values for the sites' training scripts. blockfed never interprets them."""

import json
import re
from collections.abc import Mapping
from typing import Annotated

from pydantic import AfterValidator, JsonValue

from blockfed.errors import ConfigurationError
from blockfed.model.record import OMIT_IF_EMPTY

MAX_HYPERPARAMETER_BYTES = 16 << 10  # as JSON; every manifest repeats the table
MAX_NESTING_DEPTH = 32  # of the lists and tables in a new value
# Release 0.4.0 stored deeper values, with which pydantic cannot decode a ledger.
MAX_READABLE_DEPTH = 195
# Without a dot, which in TOML and in `config set` would select a part of a value.
NAME_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")


def exceeds_depth(value: object, max_depth: int) -> bool:
    if not isinstance(value, Mapping | list | tuple):
        return False
    items = value.values() if isinstance(value, Mapping) else value
    return max_depth == 0 or any(exceeds_depth(item, max_depth - 1) for item in items)


def check_new_values(values: Mapping[str, object]) -> None:
    """Refuse the settings, by key, that JSON would change or that could not be decoded again."""
    for key, value in values.items():
        if exceeds_depth(value, MAX_NESTING_DEPTH):
            detail = f"more than {MAX_NESTING_DEPTH} levels of lists and tables"
            raise ConfigurationError(f"the value of {key!r:.100} has {detail}")
        try:
            json.dumps(value, allow_nan=not str(key).startswith("hyperparameters."))
        except (ValueError, TypeError) as error:
            detail = f"expected finite numbers, strings, booleans, lists and tables; {error}"
            raise ConfigurationError(f"invalid value of {key!r:.100}: {detail}") from None


def list_unreadable_keys(values: Mapping[str, object]) -> list[str]:
    return [key for key, value in values.items() if exceeds_depth(value, MAX_READABLE_DEPTH)]


def _validate_table(table: dict[str, JsonValue]) -> dict[str, JsonValue]:
    for name, value in table.items():
        if not NAME_PATTERN.fullmatch(name):
            raise ValueError(
                f"the name {name!r:.80} must have 1 to 64 letters, digits, '_' or '-'; to change a "
                "part of a table, set the whole table"
            )
        try:
            json.dumps(value, allow_nan=False)
        except ValueError:
            raise ValueError(f"{name} has a number that is not finite") from None
    if (size := len(json.dumps(table))) > MAX_HYPERPARAMETER_BYTES:
        raise ValueError(f"{size:,} bytes are above the limit of {MAX_HYPERPARAMETER_BYTES:,}")
    return table


Hyperparameters = Annotated[dict[str, JsonValue], AfterValidator(_validate_table), OMIT_IF_EMPTY]
