"""`masked-updates.json`: the ID under which each recent masked update was first submitted.

A masked update's ID covers the masking parameters, such as the site's weight limit. Its retry must
still have the first ID, unless that was refused.
"""

import logging
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import read_record, write_record

FILE_NAME = "masked-updates.json"
MAX_ID_COUNT = 256
RELEASED_SUFFIX = " released"  # of the content ID of an update that may still have counted

logger = logging.getLogger(__name__)


class _UpdateIds(Record):
    by_content_id: dict[str, str] = {}  # the oldest first


def assign_update_id(site_directory: Path, content_id: str, new_id: str) -> str:
    """Return the ID that `content_id` has, or else store and return `new_id`."""
    path = site_directory / FILE_NAME
    with hold_file_lock(path.with_suffix(".lock")):
        if content_id not in (ids := _read_ids(path)):
            ids = dict([*ids.items(), (content_id, new_id)][-MAX_ID_COUNT:])
            write_record(path, _UpdateIds(by_content_id=ids))
    return ids[content_id]


def release_update_id(site_directory: Path, update_id: str) -> None:
    """Let the content of a refused or withdrawn update be submitted with other parameters."""
    path = site_directory / FILE_NAME
    with hold_file_lock(path.with_suffix(".lock")):
        ids = {
            key.removesuffix(RELEASED_SUFFIX) + RELEASED_SUFFIX
            if other == update_id
            else key: other
            for key, other in _read_ids(path).items()
        }
        write_record(path, _UpdateIds(by_content_id=ids))


def replace_update_id(site_directory: Path, old_id: str, new_id: str) -> None:
    """Make a retry of the content of `old_id` a retry of `new_id`."""
    path = site_directory / FILE_NAME
    with hold_file_lock(path.with_suffix(".lock")):
        ids = {key: new_id if other == old_id else other for key, other in _read_ids(path).items()}
        write_record(path, _UpdateIds(by_content_id=ids))


def is_update_id_assigned(site_directory: Path, update_id: str) -> bool:
    ids = _read_ids(site_directory / FILE_NAME)
    return any(other == update_id for key, other in ids.items() if RELEASED_SUFFIX not in key)


def list_update_ids(site_directory: Path, content_id: str) -> list[str]:
    """Return the ID that `content_id` has, and the last one that was released."""
    ids = _read_ids(site_directory / FILE_NAME)
    return [ids[key] for key in (content_id, content_id + RELEASED_SUFFIX) if key in ids]


def _read_ids(path: Path) -> dict[str, str]:
    try:
        return read_record(path, _UpdateIds).by_content_id if path.exists() else {}
    except ConfigurationError as error:  # the servers still refuse a second update from one base
        logger.warning("%s; the file is replaced", error)
        return {}
