"""What a site may send: `policy.toml` in its directory, which no server message changes."""

import tomllib
from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from pydantic import ValidationError

from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.files import write_file_durably
from blockfed.model.record import Record, describe_validation_error
from blockfed.model.schema import Schema, TensorKind, format_names

POLICY_FILE_NAME = "policy.toml"
COMPARED_ROW_COUNT = 4096

# The documents repeat this text verbatim.
EGRESS_STATEMENT = (
    "What leaves a hospital: for each shared block that it trained, the change of the parameters, "
    "the values of the buffers and the example count; the metrics and step counts that it reports; "
    "and its name, public key and protocol messages. Records and private blocks are not sent, nor "
    "is a lookup table that its policy does not allow. Updates are computed from patient data and "
    "can reveal some of it: the servers see each update, and every member sees their weighted mean."
)

DEFAULT_POLICY = """\
# What this site may send. Only the site changes this file.

# The lookup tables whose training this site sends, by exact tensor name. The rows that change
# reveal the words or codes in the site's records to every member of the federation.
allowed_lookup_tables = []
"""


class PolicyError(BlockfedError):
    """The site's policy forbids an update. No part of it was sent."""


class SitePolicy(Record):
    allowed_lookup_tables: tuple[str, ...] = ()


def write_default_policy(site_directory: Path) -> None:
    """Create the policy file, unless it exists."""
    if not (path := site_directory / POLICY_FILE_NAME).exists():
        write_file_durably(path, DEFAULT_POLICY.encode())


def read_policy(site_directory: Path) -> SitePolicy:
    """Return the site's policy. A directory without the file has the default one."""
    path = site_directory / POLICY_FILE_NAME
    try:
        return SitePolicy.model_validate(tomllib.loads(path.read_text("utf-8-sig")))
    except FileNotFoundError:
        return SitePolicy()
    except ValidationError as error:
        raise ConfigurationError(f"{path}: {describe_validation_error(error)}") from None
    except (OSError, ValueError) as error:
        raise ConfigurationError(f"{path}: {error}") from None


def check_lookup_tables(
    site_directory: Path,
    schema: Schema,
    table_names: Iterable[str],
    base_tensors: Mapping[str, Any],
    trained_tensors: Mapping[str, Any],
    declared_blocks: Collection[str],
) -> None:
    """Raise if the update would send a change of one of `table_names` that the policy forbids."""
    allowed_names = read_policy(site_directory).allowed_lookup_tables
    forbidden_names = [
        name
        for name in table_names
        if name not in allowed_names
        and schema.tensors[name].kind is not TensorKind.CONSTANT
        and schema.tensors[name].block in declared_blocks
        and _has_changed(base_tensors.get(name), trained_tensors.get(name))
    ]
    if forbidden_names:
        raise PolicyError(
            f"the update changes the lookup tables {format_names(forbidden_names)}, whose rows "
            "can reveal the words or codes in this site's records; nothing was sent. Freeze them "
            f"before training, or add them to allowed_lookup_tables in "
            f"{site_directory / POLICY_FILE_NAME}"
        )


def _has_changed(base_tensor: Any, trained_tensor: Any) -> bool:
    """Return False for a missing or malformed tensor too: the encoder refuses that update."""
    if base_tensor is None or trained_tensor is None:
        return False
    base, trained = np.atleast_1d(base_tensor, trained_tensor)
    starts = range(0, len(base), COMPARED_ROW_COUNT)
    return base.shape == trained.shape and not all(
        np.array_equal(base[rows].astype(trained.dtype), trained[rows])
        for rows in (slice(start, start + COMPARED_ROW_COUNT) for start in starts)
    )
