import gc
import os
import sys

import pytest

# On a busy machine, a thread pool makes the tests' tiny operations many times slower.
os.environ["OMP_NUM_THREADS"] = "1"


def pytest_collection_finish():
    """A full collection of the imported modules paused a test's event loops for up to 1 s."""
    gc.collect()
    gc.freeze()


@pytest.fixture
def frequent_thread_switches():
    """Let the interpreter switch threads at almost every opportunity, which exposes races."""
    interval_seconds = sys.getswitchinterval()
    sys.setswitchinterval(1e-6)
    yield
    sys.setswitchinterval(interval_seconds)


@pytest.fixture(autouse=True)
def reset_termination():
    """While an abandoned loop is open, a SIGTERM that one test caught would end later loops."""
    yield
    if module := sys.modules.get("blockfed.torch.boundaries.termination"):
        module.termination.reset_state()
