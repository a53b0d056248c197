"""The digest by which an update names the script or the bundle that trained it."""

import functools
import hashlib
import os
import sys
from pathlib import Path
from typing import Literal

from blockfed.bundles.signatures import parse_digest
from blockfed.errors import ConfigurationError

# A file; None for the program's main file; False for no script.
TrainingScript = str | os.PathLike[str] | Literal[False] | None

BUNDLE_DIGEST_VARIABLE = "BLOCKFED_BUNDLE_DIGEST"  # `blockfed site run` sets it for its job
PACKAGE_DIRECTORY_NAMES = frozenset({"site-packages", "dist-packages"})


def compute_script_digest(script: TrainingScript) -> str | None:
    """Return the SHA-256 of the file, as `sha256sum` prints it, or the running bundle's digest."""
    if bundle_digest := os.environ.get(BUNDLE_DIGEST_VARIABLE):
        return parse_digest(bundle_digest)
    if script is False:
        return None
    if script is None:
        return _compute_main_digest()
    try:
        with open(script, "rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()
    except OSError as error:
        detail = f"cannot read the training script {script}: {error.strerror}"
        raise ConfigurationError(detail) from None


@functools.cache  # a later edit of the file does not change the running program
def _compute_main_digest() -> str | None:
    """A notebook has no main file, and that of an installed package is only a launcher."""
    path = getattr(sys.modules.get("__main__"), "__file__", None)
    if not (path and os.path.isfile(path) and os.access(path, os.R_OK)):
        return None
    is_installed = not PACKAGE_DIRECTORY_NAMES.isdisjoint(Path(path).parts)
    return None if is_installed else compute_script_digest(path)
