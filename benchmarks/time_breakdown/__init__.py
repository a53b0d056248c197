"""Where the time of a simulated round goes. `python -m benchmarks.time_breakdown --help`."""

import os
from pathlib import Path


def build_trace_environment(directory):
    """Return the variables with which a Python process traces its requests into `directory`."""
    paths = [str(Path(__file__).with_name("startup")), os.environ.get("PYTHONPATH")]
    return {
        "PYTHONPATH": os.pathsep.join(filter(None, paths)),
        "TIME_BREAKDOWN_DIRECTORY": str(directory),
    }
