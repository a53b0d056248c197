"""Names an unsupported operating system, before the import of a module that it lacks fails."""

import importlib.util
import sys
from pathlib import Path

COMMAND_NAMES = ("blockfed", "-m")  # `sys.argv[0]` is "-m" while Python locates the module

if importlib.util.find_spec("fcntl") is None:
    message = (
        f"blockfed needs a POSIX system such as Linux, and this Python on {sys.platform} has no "
        "fcntl module. On Windows, run it in WSL 2 or in a Linux container."
    )
    if Path(sys.argv[0]).stem in COMMAND_NAMES:
        sys.exit(f"error: {message}")
    raise ImportError(message)
