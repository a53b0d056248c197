"""`profile.json`: the schema that a site first received, and the blocks appended to it since.

The schema decides which tensors are private or constant, so a server must not be able to change it.
A dry run reads the rest of the profile from the same file.
"""

from collections import defaultdict
from pathlib import Path

from blockfed.client.fetch import Profile
from blockfed.model.layout import Layout
from blockfed.model.record import Digest, Record
from blockfed.model.schema import Schema, SchemaExtension, format_names
from blockfed.site.policy import PolicyError
from blockfed.storage.records import read_record, write_record

PROFILE_FILE_NAME = "profile.json"


class _StoredProfile(Record):
    pinned_schema: Schema
    extensions: tuple[SchemaExtension, ...] = ()
    schema_digest: Digest
    modalities: tuple[str, ...]
    feature_level: int
    upload_encodings: tuple[str, ...]
    frozen_blocks: tuple[str, ...]
    is_masked: bool


_COPIED_FIELDS = _StoredProfile.model_fields.keys() - {"pinned_schema", "extensions"}


def read_pinned_profile(site_directory: Path) -> Profile | None:
    if not (path := site_directory / PROFILE_FILE_NAME).exists():
        return None
    stored = read_record(path, _StoredProfile)
    fields = {name: getattr(stored, name) for name in _COPIED_FIELDS}
    return Profile(Layout(stored.pinned_schema, stored.extensions), **fields)


def pin_profile(site_directory: Path, profile: Profile) -> None:
    """Store `profile`, or raise `PolicyError` if its schema changes a pinned block."""
    path, layout = site_directory / PROFILE_FILE_NAME, profile.layout
    fields = {name: getattr(profile, name) for name in _COPIED_FIELDS}
    received = _StoredProfile(
        pinned_schema=layout.initial_schema, extensions=layout.extensions, **fields
    )
    stored = read_record(path, _StoredProfile) if path.exists() else None
    if stored == received:
        return
    if stored:
        pinned, schema = Layout(stored.pinned_schema, stored.extensions).schema, layout.schema
        pinned_blocks, blocks = _describe_blocks(pinned), _describe_blocks(schema)
        # Another process may have pinned an extension that this one has not received yet.
        is_older = blocks.keys() < pinned_blocks.keys()
        names = blocks if is_older else pinned_blocks
        changed_blocks = {name for name in names if blocks.get(name) != pinned_blocks[name]}
        removed_tables = pinned.lookup_tables.keys() - schema.lookup_tables.keys()
        changed_blocks.update(schema.tensors[n].block for n in removed_tables & set(schema.tensors))
        if changed_blocks:
            raise PolicyError(
                f"the servers' schema changes the blocks {format_names(changed_blocks)}, which "
                f"{path} pins; nothing was sent. A federation can only append blocks, so ask the "
                "operator for the cause. To accept the new schema, delete that file"
            )
        if is_older:
            return
    write_record(path, received)


def _describe_blocks(schema: Schema) -> dict[str, list[object]]:
    """Return what decides the values that leave the site, by block."""
    blocks: dict[str, list[object]] = defaultdict(list)
    for block in schema.blocks:
        blocks[block.name].append(block.private)
    for name, tensor in sorted(schema.tensors.items()):
        blocks[tensor.block].append((name, tensor.dtype, tensor.shape, tensor.kind))
    return blocks
