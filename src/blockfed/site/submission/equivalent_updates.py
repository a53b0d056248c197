"""`update-contents.json`: a digest of the arguments of each recent update, by update ID.

An ID covers the rounded counts and the masking parameters, so a retry has another ID after a change
of the site's policy. The digest covers the unrounded counts, and never leaves the site.
"""

import contextlib
import logging
from collections.abc import Callable, Mapping
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.manifest import VersionId
from blockfed.model.record import Record
from blockfed.site.privacy.egress_log import find_records
from blockfed.site.privacy.masked_update_ids import list_update_ids
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import read_record, write_record

FILE_NAME = "update-contents.json"
MAX_ID_COUNT = 256

logger = logging.getLogger(__name__)


class _UpdateContents(Record):
    digests: dict[str, str] = {}  # the oldest first


def record_content(site_directory: Path, update_id: str, content_digest: str) -> None:
    path = site_directory / FILE_NAME
    with hold_file_lock(path.with_suffix(".lock")):
        if (digests := _read_digests(path)).get(update_id) != content_digest:
            digests = dict([*digests.items(), (update_id, content_digest)][-MAX_ID_COUNT:])
            write_record(path, _UpdateContents(digests=digests))


def find_equivalent_ids(site_directory: Path, update_id: str) -> set[str]:
    """Return the other IDs under which the site has submitted the content of `update_id`."""
    digests = _read_digests(site_directory / FILE_NAME)
    own_digest = digests.pop(update_id, None)
    return {other_id for other_id, digest in digests.items() if digest == own_digest}


def find_unrecorded_ids(
    site_directory: Path, base: VersionId, compute_content_id: Callable[[Mapping[str, int]], str]
) -> set[str]:
    """Return the IDs under which a release before 0.4.1 has sent the same values from `base`."""
    ids: set[str] = set()
    with contextlib.suppress(OSError):  # the refusal then stands
        for record in find_records(site_directory, base.digest):
            if record.kind == "update" and record.declaration:
                content_id = compute_content_id(record.declaration.example_counts)
                update_id = record.declaration.update_id
                if update_id in (content_id, *list_update_ids(site_directory, content_id)):
                    ids.add(update_id)
    return ids - _read_digests(site_directory / FILE_NAME).keys()


def _read_digests(path: Path) -> dict[str, str]:
    try:
        return read_record(path, _UpdateContents).digests if path.exists() else {}
    except (ConfigurationError, OSError) as error:  # the servers still count one update of a base
        logger.warning("%s; the file is ignored", error)
        return {}
