"""The base class and the constrained field types of everything that is stored or sent as JSON."""

from collections.abc import Collection
from typing import Annotated, Any, Self

from blake3 import blake3
from pydantic import (
    BaseModel,
    ConfigDict,
    Field,
    StringConstraints,
    ValidationError,
    ValidationInfo,
)

MAX_DESCRIBED_ERROR_COUNT = 1000
TOLERANT_CONTEXT = "tolerant"

Digest = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{64}$")]
# Safe as a file name, an etcd key segment and a certificate's common name.
Name = Annotated[str, StringConstraints(pattern=r"^[A-Za-z0-9][A-Za-z0-9._-]*$", max_length=64)]
Count = Annotated[int, Field(strict=True, ge=0)]
PositiveCount = Annotated[int, Field(strict=True, gt=0)]
PositiveNumber = Annotated[float, Field(gt=0, allow_inf_nan=False)]
# For a field that an older release refuses: a record encodes it only if it has content.
OMIT_IF_EMPTY = Field(exclude_if=lambda value: not value)
OMIT_IF_NONE = Field(exclude_if=lambda value: value is None)
# For frequent messages: pydantic would call `deepcopy` on a literal default.
EMPTY_DICT: Any = Field(default_factory=dict)


class Record(BaseModel):
    """An immutable value. An unknown key is an error, which exposes misspellings."""

    model_config = ConfigDict(
        frozen=True,
        extra="forbid",
        ser_json_inf_nan="strings",
        defer_build=True,
        validate_by_name=True,
        serialize_by_alias=True,  # an alias is the field's name on the wire
    )

    def encode(self) -> bytes:
        return self.model_dump_json().encode()

    @classmethod
    def decode(cls, content: bytes | str) -> Self:
        return cls.model_validate_json(content)

    @classmethod
    def decode_tolerantly(cls, content: bytes | str) -> Self:
        """Decode what a later release may have written: unknown keys are ignored at every depth."""
        return cls.model_validate_json(content, extra="ignore", context=TOLERANT_CONTEXT)

    def replace(self, **changes: Any) -> Self:
        """Return a copy with `changes`, which are not validated."""
        return self.model_copy(update=changes)


def is_unknown_code(value: object, codes: Collection[str], info: ValidationInfo) -> bool:
    """Return whether `decode_tolerantly` has found a code that is not among `codes`."""
    return info.context == TOLERANT_CONTEXT and isinstance(value, str) and value not in codes


def compute_digest(content: bytes | memoryview) -> Digest:
    """Return the BLAKE3 digest that names `content`."""
    return blake3(content).hexdigest()


def describe_validation_error(error: ValidationError) -> str:
    """Return one line that names the first few invalid keys and their faults."""
    if error.error_count() > MAX_DESCRIBED_ERROR_COUNT:  # listing them all would take too long
        return f"{error.error_count()} values are missing, unknown or invalid"
    descriptions = []
    for details in error.errors()[:5]:
        is_unknown_key = details["type"] == "extra_forbidden"
        message = "unknown key" if is_unknown_key else details["msg"].removeprefix("Value error, ")
        if not is_unknown_key and isinstance(details["input"], str | int | float):
            message += f" (got {details['input']!r:.80})"
        location = ".".join(str(part)[:80] for part in details["loc"])
        descriptions.append(f"{location}: {message}" if location else message)
    return "; ".join(descriptions)
