"""`profile.json`: the schema that a site first received, and the blocks appended to it since.

The schema decides which tensors are private or constant, so a server must not be able to change it.
A dry run reads the rest of the profile from the same file. A second file has a copy, so that the
loss of one removes no pin.
"""

import asyncio
import logging
from pathlib import Path
from typing import Annotated

from blockfed.client.fetch import Profile, fetch_profile
from blockfed.model.layout import Layout
from blockfed.model.record import OMIT_IF_EMPTY, Digest, Record
from blockfed.model.schema import Schema, SchemaExtension, format_names
from blockfed.model.schema_changes import find_changed_blocks
from blockfed.site.highest_version import read_highest_version
from blockfed.site.privacy.policy import PolicyError
from blockfed.site.privacy.threshold_consent import record_thresholds
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import has_record, read_record, write_record
from blockfed.transport.leader import LeaderClient

PROFILE_FILE_NAME = "profile.json"
COPY_FILE_NAME = "profile-copy.json"

logger = logging.getLogger(__name__)


class SchemaChangeError(PolicyError):
    """The servers' schema differs from the pinned one. That withdraws no pending update."""


class _StoredProfile(Record):
    pinned_schema: Schema
    extensions: tuple[SchemaExtension, ...] = ()
    # A restore has removed them. Else a server could append a private block again, as a shared one.
    lost_extensions: Annotated[tuple[SchemaExtension, ...], OMIT_IF_EMPTY] = ()
    schema_digest: Digest
    modalities: tuple[str, ...]
    feature_level: int
    upload_encodings: tuple[str, ...]
    frozen_blocks: tuple[str, ...]
    is_masked: bool


_COPIED_FIELDS = _StoredProfile.model_fields.keys() - {
    "pinned_schema",
    "extensions",
    "lost_extensions",
}


def read_pinned_profile(site_directory: Path) -> Profile | None:
    if (stored := _read_stored_profile(site_directory)) is None:
        return None
    fields = {name: getattr(stored, name) for name in _COPIED_FIELDS}
    return Profile(Layout(stored.pinned_schema, stored.extensions), **fields)


async def fetch_pinned_profile(site_directory: Path, leader: LeaderClient) -> Profile:
    """Return the leader's current profile, once it has passed `pin_profile`."""
    seen = read_highest_version(site_directory)
    profile = await fetch_profile(leader)
    await asyncio.to_thread(pin_profile, site_directory, profile, seen.number if seen else -1)
    return profile


def pin_profile(site_directory: Path, profile: Profile, version_number: int | None = None) -> None:
    """Pin the schema of `profile`, or raise `SchemaChangeError` if it changes a pinned tensor.

    With `version_number`, the other fields are as of that version or later. They then replace the
    stored ones, unless the site has seen a higher version.
    """
    path, layout = site_directory / PROFILE_FILE_NAME, profile.layout
    fields = {name: getattr(profile, name) for name in _COPIED_FIELDS}
    received = _StoredProfile(
        pinned_schema=layout.initial_schema, extensions=layout.extensions, **fields
    )
    paths = site_directory / COPY_FILE_NAME, path  # in the order of their writes
    if version_number is not None:  # before the first of `paths` exists
        record_thresholds(site_directory, profile, is_upgrade=any(x.exists() for x in paths))
    if all(x.exists() for x in paths) and has_record(path, received):
        return
    with hold_file_lock(path.with_suffix(".lock")):
        seen = read_highest_version(site_directory)
        stored = _read_stored_profile(site_directory)
        if stored is None and seen:
            logger.warning(
                "%s and its copy are missing, so the servers' schema is pinned without a "
                "comparison; check its private blocks with a dry run",
                path,
            )
        _compare_schema(path, stored, layout.schema)
        stored, extensions = stored or received, layout.extensions
        # Another process may have pinned an extension that this one has not received yet.
        if extensions == stored.extensions[: len(extensions)]:
            extensions = stored.extensions
        earlier_extensions = *stored.lost_extensions, *stored.extensions
        is_current = version_number is not None and (seen is None or seen.number <= version_number)
        merged = (received if is_current else stored).replace(
            pinned_schema=layout.initial_schema,
            extensions=extensions,
            lost_extensions=tuple(e for e in earlier_extensions if e not in extensions),
        )
        for target in paths:
            if merged != stored or not target.exists():
                write_record(target, merged)


def check_pinned_schema(site_directory: Path, schema: Schema) -> None:
    """Raise as `pin_profile` does, without a write."""
    _compare_schema(
        site_directory / PROFILE_FILE_NAME, _read_stored_profile(site_directory), schema
    )


def _compare_schema(path: Path, stored: _StoredProfile | None, schema: Schema) -> None:
    if stored and (changed_blocks := _find_changed_blocks(stored, schema)):
        raise SchemaChangeError(
            f"the servers' schema changes the blocks {format_names(changed_blocks)}, which "
            f"{path} pins; nothing was sent. A federation can only append blocks, so ask the "
            "operator for the cause. To accept the new schema, delete that file and "
            f"{COPY_FILE_NAME}"
        )


def _read_stored_profile(site_directory: Path) -> _StoredProfile | None:
    paths = site_directory / PROFILE_FILE_NAME, site_directory / COPY_FILE_NAME
    return next((read_record(path, _StoredProfile) for path in paths if path.exists()), None)


def _find_changed_blocks(stored: _StoredProfile, schema: Schema) -> set[str]:
    """Only an appended block may be absent."""
    names = {block.name for block in stored.pinned_schema.blocks}
    names -= {block.name for block in schema.blocks} | {t.block for t in schema.tensors.values()}
    pinned_parts: list[Schema | SchemaExtension] = [
        stored.pinned_schema,
        *stored.extensions,
        *stored.lost_extensions,
    ]
    return names | find_changed_blocks(pinned_parts, schema)
