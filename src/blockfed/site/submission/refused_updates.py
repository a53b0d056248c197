"""`refused-updates`: the IDs of the site's last refused updates, one in each line.

`dropped-updates` has those that the site itself removed from its outbox, without an outcome.
Any client resumes the outbox, so a refusal may reach another process than the one that needs it.
"""

import logging
from pathlib import Path

from blockfed.storage.files import write_file_durably

FILE_NAME = "refused-updates"
DROPPED_FILE_NAME = "dropped-updates"
MAX_ID_COUNT = 64

logger = logging.getLogger(__name__)


def record_refused_update(site_directory: Path, update_id: str, file_name: str = FILE_NAME) -> None:
    try:
        ids = [*list_refused_updates(site_directory, file_name), update_id][-MAX_ID_COUNT:]
        write_file_durably(site_directory / file_name, "\n".join(ids).encode())
    except OSError as error:  # must not replace the refusal
        logger.warning("the refusal of update %s was not recorded: %s", update_id, error)


def list_refused_updates(site_directory: Path, file_name: str = FILE_NAME) -> list[str]:
    try:
        return (site_directory / file_name).read_text(errors="replace").split()
    except FileNotFoundError:
        return []
