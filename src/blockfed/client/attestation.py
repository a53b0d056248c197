"""Reads the attestation on a site's or a worker's disk, each of which has its own format."""

import logging
from collections.abc import Callable
from pathlib import Path

from blockfed.protocol.witnesses import Attestation

FILE_NAME = "attestation.json"

logger = logging.getLogger(__name__)


def read_attestation_file(
    directory: Path, decode: Callable[[bytes], Attestation]
) -> Attestation | None:
    """Return None for a missing, unreadable or corrupt file. The next attestation replaces it."""
    path = directory / FILE_NAME
    try:
        attestation = decode(path.read_bytes())
        return attestation if attestation.claims else None  # `claims` validates the content
    except FileNotFoundError:
        return None
    except (OSError, ValueError) as error:
        logger.warning("%s is ignored: it is unreadable or corrupt: %s", path, error)
        return None
