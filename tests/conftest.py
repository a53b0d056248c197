import gc
import os

# On a busy machine, a thread pool makes the tests' tiny operations many times slower.
os.environ["OMP_NUM_THREADS"] = "1"


def pytest_collection_finish():
    """A full collection of the imported modules paused a test's event loops for up to 1 s."""
    gc.collect()
    gc.freeze()
