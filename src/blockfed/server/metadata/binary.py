"""Finds an etcd executable, and installs a pinned build if there is none."""

import asyncio
import fcntl
import hashlib
import logging
import os
import platform
import re
import shutil
import tempfile
from pathlib import Path

from blockfed.errors import BlockfedError
from blockfed.storage.files import create_directory, write_file_durably

logger = logging.getLogger(__name__)

ENVIRONMENT_VARIABLE = "BLOCKFED_ETCD"
PINNED_VERSION = "3.4.16"
PINNED_SHA256 = "2f41d4e180d766213eba231a2e86e3d9f6c04a37df7af0a3da6941fec8d09677"
_REMEDY = f"install etcd 3.4 or later, then add it to PATH or set {ENVIRONMENT_VARIABLE}"

EtcdVersion = tuple[int, ...]


class EtcdBinaryError(BlockfedError):
    """No usable etcd executable exists, and none could be installed."""


def parse_version(text: str) -> EtcdVersion:
    """Return the major, minor and patch numbers with which `text` starts, or an empty tuple."""
    match = re.match(r"(\d+)\.(\d+)\.(\d+)", text)
    return tuple(map(int, match.groups())) if match else ()


def can_diverge(version: EtcdVersion) -> bool:
    """Return whether the members of this release can differ after a crash."""
    return (3, 5) <= version < (3, 5, 6)


def find_etcd_binary(configured_path: Path | None = None) -> Path:
    """Return the first of: `configured_path`, $BLOCKFED_ETCD, `etcd` on PATH, the pinned build.

    The pinned build is downloaded on first use, so call this outside any event loop.
    """
    if configured_path is not None:
        return _check_executable(configured_path, "the configured etcd path")
    if environment_path := os.environ.get(ENVIRONMENT_VARIABLE):
        return _check_executable(Path(environment_path), ENVIRONMENT_VARIABLE)
    if found_path := shutil.which("etcd"):
        return Path(found_path).absolute()
    cache_root = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache")
    cache_directory = cache_root.absolute() / "blockfed"
    try:
        return _install_pinned_build(cache_directory)
    except OSError as error:
        detail = f"cannot install etcd into {cache_directory}: {error}; {_REMEDY}"
        raise EtcdBinaryError(detail) from error


def _check_executable(path: Path, origin: str) -> Path:
    path = path.expanduser().absolute()
    if not (path.is_file() and os.access(path, os.X_OK)):
        raise EtcdBinaryError(f"{origin} is {path}, which is not an executable file")
    return path


def _install_pinned_build(cache_directory: Path) -> Path:
    path = cache_directory / f"etcd-{PINNED_VERSION}"
    if _is_installed(path):
        return path
    with open(create_directory(cache_directory) / "etcd.lock", "w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if not _is_installed(path):
            content = _download_pinned_build(cache_directory)
            if (digest := hashlib.sha256(content).hexdigest()) != PINNED_SHA256:
                detail = f"the downloaded etcd has SHA-256 {digest}, expected {PINNED_SHA256}"
                raise EtcdBinaryError(f"{detail}; {_REMEDY}")
            write_file_durably(path, content)
            path.chmod(0o755)
    return path


def _is_installed(path: Path) -> bool:
    return (
        os.access(path, os.X_OK) and hashlib.sha256(path.read_bytes()).hexdigest() == PINNED_SHA256
    )


def _download_pinned_build(cache_directory: Path) -> bytes:
    if (system := f"{platform.system()} {platform.machine()}") != "Linux x86_64":
        raise EtcdBinaryError(f"there is no pinned etcd build for {system}; {_REMEDY}")
    logger.info("installing etcd %s from conda-forge into %s", PINNED_VERSION, cache_directory)
    with tempfile.TemporaryDirectory(dir=cache_directory) as work_directory:
        try:
            return asyncio.run(_install_package(Path(work_directory))).read_bytes()
        except Exception as error:  # rattler's exceptions have no common base class
            detail = f"cannot download etcd {PINNED_VERSION} from conda-forge: {error}; {_REMEDY}"
            raise EtcdBinaryError(detail) from error


async def _install_package(work_directory: Path) -> Path:
    import rattler

    gateway = rattler.Gateway(cache_dir=work_directory / "index")
    records = await rattler.solve(["conda-forge"], [f"etcd=={PINNED_VERSION}"], gateway=gateway)
    prefix = work_directory / "prefix"
    await rattler.install(
        records, prefix, cache_dir=work_directory / "packages", show_progress=False
    )
    return prefix / "bin" / "etcd"
