"""What a site may send: `policy.toml` in its directory, which no server message changes."""

import tomllib
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any

import numpy as np
from pydantic import StrictBool, ValidationError

from blockfed.client.version_cache import Version
from blockfed.errors import BlockfedError, ConfigurationError
from blockfed.model.dtypes import get_dtype, is_bfloat16
from blockfed.model.layout import Layout
from blockfed.model.record import Digest, PositiveCount, Record, describe_validation_error
from blockfed.model.schema import TensorKind, format_names
from blockfed.site.rounding import round_base
from blockfed.storage.files import write_file_durably

POLICY_FILE_NAME = "policy.toml"

# The documents repeat this text verbatim.
EGRESS_STATEMENT = (
    "What leaves a hospital: for each shared block that it trained, the change of the parameters "
    "and the values of the buffers; its counts of examples and steps; the metrics that it "
    "reports; and its name, public key and protocol messages. Records and private blocks are not "
    "sent, nor is the change of a known lookup table that its policy does not allow. Updates are "
    "computed from patient data and can reveal some of it: the servers see each update, and every "
    "member sees their weighted mean."
)

DEFAULT_POLICY = """\
# What this site may send. Only the site changes this file.

# The lookup tables whose training this site sends, by exact tensor name. The rows that change
# reveal the words or codes in the site's records to every member of the federation.
allowed_lookup_tables = []

# true: uploads are not compressed, so a proxy cannot tell from their size how many values changed.
fixed_upload_size = false
"""


class PolicyError(BlockfedError):
    """The site's policy forbids an update. No part of it was sent."""


class SitePolicy(Record):
    allowed_lookup_tables: tuple[str, ...] = ()
    # Conceals from the network how many values changed. It is off because frozen tensors are then
    # uploaded whole; turn it on behind an untrusted proxy. See journal/lookup-tables.md.
    fixed_upload_size: StrictBool = False
    mask_service_key: Digest | None = None  # if set, only masked updates are sent
    min_contributors: PositiveCount = 3  # to a sum that includes a masked update of this site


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
    layout: Layout,
    base: Version,
    tensors: Mapping[str, Any],
    declared_blocks: Collection[str],
    module_tables: Collection[str] = (),
) -> None:
    """Raise if the update would send a change of a lookup table that the policy does not allow.

    `module_tables` names the tables of the site's own model, whatever the schema lists.
    """
    schema = layout.schema
    if unknown_names := set(module_tables) - schema.tensors.keys():
        raise ConfigurationError(f"lookup_tables has unknown tensors {format_names(unknown_names)}")
    allowed_names = read_policy(site_directory).allowed_lookup_tables
    names = [
        name
        for name in {*schema.lookup_tables, *module_tables}.difference(allowed_names)
        if (tensor := schema.tensors[name]).kind is not TensorKind.CONSTANT
        and tensor.block in declared_blocks
        and tensor.block in base.block_revisions
    ]
    if forbidden_names := [name for name in names if _has_changed(layout, base, name, tensors)]:
        raise PolicyError(
            f"the update changes the lookup tables {format_names(forbidden_names)}, whose rows "
            "can reveal the words or codes in this site's records; nothing was sent. Freeze them "
            f"before training, or add them to allowed_lookup_tables in "
            f"{site_directory / POLICY_FILE_NAME}"
        )


def _has_changed(layout: Layout, base: Version, name: str, tensors: Mapping[str, Any]) -> bool:
    """Compare with the stored base, because a trainer may change `base.tensors` in place.

    Returns False for a missing or malformed tensor, since the encoder refuses that update.
    """
    expected = layout.schema.tensors[name]
    if name not in tensors or (tensor := np.asarray(tensors[name])).shape != expected.shape:
        return False
    if tensor.dtype.kind != "f" and not is_bfloat16(tensor.dtype):
        return False
    trained_values = tensor.reshape(-1)
    for chunk in layout.blocks[expected.block].trainable_chunks:
        for piece in (piece for piece in chunk.slices if piece.name == name):
            fetched = base.read_values(chunk)[piece.chunk_range].astype(get_dtype(expected.dtype))
            values = trained_values[piece.start : piece.stop]
            if not np.array_equal(round_base(fetched.astype("f4"), values), values.astype("f4")):
                return True
    return False
