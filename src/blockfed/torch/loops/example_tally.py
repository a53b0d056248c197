"""The examples in one block's uncounted training, as the progress record and its file hold them."""

from collections.abc import Mapping
from typing import Any

from pydantic import GetCoreSchemaHandler
from pydantic_core import CoreSchema, core_schema

from blockfed.torch.declarations.rows import Fingerprints, merge_fingerprints

Counts = dict[str, int]  # by the keys of `example_counts`


class ExampleTally(dict[str, int]):
    """The steps' stated counts. A record encodes only those, like the releases without rows."""

    def __init__(
        self,
        counts: Mapping[str, int] | None = None,
        exact_counts: Counts | None = None,
        rows: Fingerprints | None = None,
    ) -> None:
        super().__init__(counts or {})
        self.exact_counts = exact_counts or {}  # the part that the program counted for each key
        self.rows = rows or {}

    @classmethod
    def __get_pydantic_core_schema__(cls, _: Any, handler: GetCoreSchemaHandler) -> CoreSchema:
        return core_schema.no_info_wrap_validator_function(
            lambda value, validate: value if isinstance(value, cls) else cls(validate(value)),
            handler(Counts),
        )

    def __add__(self, other: "ExampleTally") -> "ExampleTally":
        return ExampleTally(
            add_counts(self, other),
            add_counts(self.exact_counts, other.exact_counts),
            merge_fingerprints(self.rows, other.rows),
        )


NO_EXAMPLES = ExampleTally()


def add_counts(first: Counts, second: Counts) -> Counts:
    return first | {key: first.get(key, 0) + count for key, count in second.items()}
