"""A virtual environment and an allocator for each peer."""

import ctypes.util
import os
import subprocess
import sys
from pathlib import Path

from harness import BenchmarkError

SOURCE_DIRECTORY = Path(__file__).resolve().parent
ENVIRONMENTS_DIRECTORY = SOURCE_DIRECTORY.parents[1] / "build" / "peers"
REQUIREMENTS = {
    "flower": ["flwr==1.42.0", "grpcio==1.86.1", "numpy==2.4.6"],
    "nvflare": ["nvflare==2.9.0", "torch==2.13.0", "safetensors==0.8.0", "numpy==2.4.6"],
}


def install_peer(name):
    directory = ENVIRONMENTS_DIRECTORY / name
    if not (directory / "bin" / "pip").exists():
        subprocess.run([sys.executable, "-m", "venv", directory], check=True)
    install = [directory / "bin" / "pip", "install", "--quiet", "--disable-pip-version-check"]
    subprocess.run([*install, *REQUIREMENTS[name]], check=True)


def activate_peer(run, name, malloc_conf):
    """Make `run` start its processes in the peer's environment, on jemalloc."""
    if not (library := ctypes.util.find_library("jemalloc")):
        raise BenchmarkError("jemalloc is not installed; on Debian, install libjemalloc2")
    run.environment.update(
        PATH=f"{ENVIRONMENTS_DIRECTORY / name / 'bin'}{os.pathsep}{os.environ['PATH']}",
        HOME=str(run.directory),
        LD_PRELOAD=library,
        MALLOC_CONF=malloc_conf,
    )
