import compileall
import gc
import os
import shutil
import sys

import pytest

# On a busy machine, a thread pool makes the tests' tiny operations many times slower.
os.environ["OMP_NUM_THREADS"] = "1"


def pytest_configure(config):
    """With PYTHONDONTWRITEBYTECODE, as in many containers, each node would compile the source."""
    compileall.compile_dir(config.rootpath / "src", quiet=2)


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
