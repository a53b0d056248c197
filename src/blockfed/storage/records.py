"""Records as JSON files."""

from pathlib import Path
from typing import TypeVar

from pydantic import ValidationError

from blockfed.errors import ConfigurationError
from blockfed.model.record import Record, describe_validation_error
from blockfed.storage.files import write_file_durably

AnyRecord = TypeVar("AnyRecord", bound=Record)


def read_record(path: Path, record_type: type[AnyRecord]) -> AnyRecord:
    """Read a JSON file, or raise a `ConfigurationError` that names the file and the cause."""
    try:
        return record_type.decode(path.read_bytes())
    except OSError as error:
        raise ConfigurationError(f"cannot read {path}: {error.strerror}") from None
    except ValidationError as error:
        raise ConfigurationError(f"{path}: {describe_validation_error(error)}") from None


def write_record(path: Path, record: Record) -> None:
    write_file_durably(path, _format_record(record))


def has_record(path: Path, record: Record) -> bool:
    """Return whether `write_record` would change nothing. This is faster than `read_record`."""
    try:
        return path.read_bytes() == _format_record(record)
    except OSError:
        return False


def _format_record(record: Record) -> bytes:
    return f"{record.model_dump_json(indent=2)}\n".encode()
