"""Builds a copy of the package that stands for the next release, whose protocol adds fields."""

import re
import shutil
from pathlib import Path

import blockfed
from blockfed.protocol.versioning import PROTOCOL_VERSION

LATER_RELEASE = "99.0.0"
LATER_PROTOCOL_VERSION = PROTOCOL_VERSION + 1
ADDED_FIELD = "added_field"

# Replies and signed claims have the new field at once.
REPLY_CLASSES = (
    *("SiteProfile", "VersionOffer", "UpdateStatus", "UploadPlan", "Outcome", "PersistStatus"),
    *("GrantClaims", "AttestationClaims", "ErrorBody"),
    *("WorkerReport", "PrepareReply", "FinalizeReply", "Vote", "ReplicaStatus", "ClusterStatus"),
)
REPLY_FIELD = f"    {ADDED_FIELD}: str = 'added'\n"
# Requests and stored records have it only once the feature level has risen.
GATED_CLASSES = ("Assign", "Fold", "Finalize", "VoteRequest", "BatchRecord", "Manifest", "Ledger")
GATED_FIELD = f"""
    {ADDED_FIELD}: str | None = added.Field(
        default_factory=lambda: 'added' if added.is_enabled else None,
        exclude_if=lambda value: value is None,
    )
"""
STATE_FIELD = f"""
    {ADDED_FIELD}: str | None = added.Field(default=None, exclude=True)

    @added.model_serializer(mode='wrap')
    def add_field(self, serialize):
        added.is_enabled = self.feature_level >= {LATER_PROTOCOL_VERSION}
        return serialize(self) | ({{'{ADDED_FIELD}': 'added'}} if added.is_enabled else {{}})
"""


def write_later_release(directory):
    """Write the package into `directory`, and return that directory for PYTHONPATH."""
    package = shutil.copytree(Path(blockfed.__file__).parent, directory / "blockfed")
    (directory / "added.py").write_text(
        "from pydantic import Field, model_serializer\nis_enabled = False\n"
    )
    fields = (
        dict.fromkeys(REPLY_CLASSES, REPLY_FIELD)
        | dict.fromkeys(GATED_CLASSES, GATED_FIELD)
        | {"ClusterState": STATE_FIELD}
    )
    replacements = {
        rf"^class {name}\(.*\n": rf"import added\n\g<0>{field}" for name, field in fields.items()
    } | {
        r"^RELEASE = .*": f"RELEASE = {LATER_RELEASE!r}",
        r"^PROTOCOL_VERSION = .*": f"PROTOCOL_VERSION = {LATER_PROTOCOL_VERSION}",
    }
    unused_patterns = set(replacements)
    for path in package.rglob("*.py"):
        if {"testing", "simulation", "demo"}.isdisjoint(path.relative_to(package).parts):
            text = original_text = path.read_text()
            for pattern, replacement in replacements.items():
                text, match_count = re.subn(pattern, replacement, text, flags=re.MULTILINE)
                unused_patterns -= {pattern} if match_count else set()
            if text != original_text:
                path.write_text(text)
    assert not unused_patterns
    return directory
