"""Runs stock HAProxy: the installed one, or Debian's package unpacked into the user's cache."""

import fcntl
import os
import shutil
import socket
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest

from tests.support import wait_until


def find_haproxy():
    """Return the executable, and the environment that it needs."""
    if path := shutil.which("haproxy") or shutil.which("haproxy", path="/usr/sbin"):
        return path, {}
    if not shutil.which("apt-get"):
        pytest.skip("haproxy is not installed, and there is no apt-get to download it")
    cache = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "blockfed"
    cache.mkdir(parents=True, exist_ok=True)
    with (cache / "haproxy.lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not (cache / "haproxy").exists():
            with tempfile.TemporaryDirectory(dir=cache) as directory:
                unpack_packages(Path(directory)).rename(cache / "haproxy")
    library_directories = {str(path.parent) for path in (cache / "haproxy").rglob("*.so.*")}
    return cache / "haproxy/usr/sbin/haproxy", {"LD_LIBRARY_PATH": ":".join(library_directories)}


def unpack_packages(directory):
    """Download haproxy and its missing libraries. Private package lists need no privileges."""
    for name in ("lists", "archives"):
        (directory / name / "partial").mkdir(parents=True)
    options = [
        f"Dir::State::lists={directory}/lists",
        f"Dir::Cache={directory}",
        "Debug::NoLocking=1",
    ]
    apt = ["apt-get", "--quiet", "--yes", *(f"--option={option}" for option in options)]
    subprocess.run([*apt, "update"], check=True)
    subprocess.run(
        [*apt, "install", "--download-only", "--no-install-recommends", "haproxy"], check=True
    )
    for package in directory.glob("archives/*.deb"):
        subprocess.run(["dpkg-deb", "--extract", package, directory / "root"], check=True)
    return directory / "root"


@contextmanager
def run_haproxy(config_path, port, host="127.0.0.1"):
    path, environment = find_haproxy()
    with subprocess.Popen(
        [path, "-db", "-f", config_path], env=os.environ | environment
    ) as process:

        def is_listening():
            assert process.poll() is None, "haproxy has exited"
            with socket.socket() as probe:
                return probe.connect_ex((host, port)) == 0

        try:
            wait_until(is_listening)
            yield
        finally:
            process.kill()
