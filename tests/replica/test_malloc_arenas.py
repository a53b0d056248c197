"""A replica never trims its heaps, so each further arena keeps its own peak resident."""

import platform
import subprocess
import sys

import pytest

PROGRAM = """
import ctypes, pathlib
from blockfed.cli import nodes
from blockfed.transport.runtime import tune_process

nodes.run_replica = lambda *_: tune_process(is_replica=True)
nodes.start_replica(pathlib.Path("replica-0"))
ctypes.CDLL(None).malloc_stats()
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="needs glibc's allocator")
def test_threads_of_a_replica_share_one_arena():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)

    assert result.stderr.count("Arena ") == 1, result.stderr
