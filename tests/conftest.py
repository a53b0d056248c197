import compileall
import gc
import os
import shutil
import sys

import pytest

# On a busy machine, a thread pool makes the tests' tiny operations many times slower.
os.environ["OMP_NUM_THREADS"] = "1"

# Each takes 90 s or more, so a late start would delay the end of a parallel run.
SLOWEST_MODULES = (
    "tests/faults/test_endurance.py",
    "tests/faults/test_mixed_run.py",
    "tests/docs/test_tutorial.py",
    "tests/docs/test_site.py",
    "tests/compatibility/test_masked_upgrade.py",
)


def pytest_configure(config):
    """With PYTHONDONTWRITEBYTECODE, as in many containers, each node would compile the source."""
    compileall.compile_dir(config.rootpath / "src", quiet=2)


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Move each of `SLOWEST_MODULES` near the start of a different xdist worker's queue.

    `--dist worksteal` first gives each worker an equal, contiguous slice of `items`.
    """
    if not hasattr(config, "workerinput"):
        return
    worker_count, item_count = config.workerinput["workercount"], len(items)
    slow_items = [item for item in items if item.nodeid.startswith(SLOWEST_MODULES)]
    items[:] = [item for item in items if not item.nodeid.startswith(SLOWEST_MODULES)]
    for module_index, module_path in enumerate(SLOWEST_MODULES):
        start = module_index % worker_count * item_count // worker_count
        items[start:start] = [item for item in slow_items if item.nodeid.startswith(module_path)]


def pytest_collection_finish():
    """A full collection of the imported modules paused a test's event loops for up to 1 s."""
    gc.collect()
    gc.freeze()


@pytest.fixture(scope="module", autouse=True)
def delete_module_directories(request, tmp_path_factory):
    """Delete what a module without failures has left. Each etcd member preallocates 128 MB.

    pytest's retention policy covers neither `tmp_path_factory` nor expected failures.
    A fixture with a wider scope must therefore not use `tmp_path_factory`.
    """
    base_directory, failure_count = tmp_path_factory.getbasetemp(), request.session.testsfailed
    earlier_paths = set(base_directory.iterdir())
    yield
    if request.session.testsfailed == failure_count:
        for path in set(base_directory.iterdir()) - earlier_paths:
            shutil.rmtree(path, ignore_errors=True)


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
    if module := sys.modules.get("blockfed.torch.termination"):
        module.termination.reset_state()
