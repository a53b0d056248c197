"""The operator's values for the sites' training scripts. blockfed never interprets them."""

import json
import re
from typing import Annotated

from pydantic import AfterValidator, JsonValue

from blockfed.model.record import OMIT_IF_EMPTY

MAX_HYPERPARAMETER_BYTES = 16 << 10  # as JSON; every manifest repeats the table
# Without a dot, which in TOML and in `config set` would select a part of a value.
NAME_PATTERN = re.compile(r"[A-Za-z0-9_-]{1,64}")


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
