"""Builds the previous release from this repository's history."""

import shutil
import subprocess
import sysconfig
from pathlib import Path

import pytest

PREVIOUS_RELEASE = "0.4.1"
COMMIT = "3615de7d"
COMMIT_031 = "f8bb5e4"  # a refused release, whose stored data must still open


def write_previous_release(directory, commit=COMMIT):
    """Return a directory for PYTHONPATH. Skips the test if the release's commit is absent."""
    git, archive_path = ["git", "-C", Path(__file__).parents[2]], directory / "source.zip"
    lookup = [*git, "cat-file", "-e", f"{commit}^{{commit}}"]
    if not shutil.which("git") or subprocess.run(lookup, capture_output=True).returncode:
        pytest.skip(f"needs commit {commit} of the git history")
    subprocess.run([*git, "archive", "--output", archive_path, commit, "src"], check=True)
    shutil.unpack_archive(archive_path, directory)
    if compiler := shutil.which("cc"):  # without one, that release uses NumPy
        options = ["-shared", "-fPIC", "-O1", "-fwrapv", "-ffp-contract=off"]
        options.append(f"-I{sysconfig.get_path('include')}")
        for path in directory.rglob("*.c"):
            output_path = path.with_suffix(".abi3.so")
            subprocess.run([compiler, *options, path, "-o", output_path], check=True)
    return directory / "src"
