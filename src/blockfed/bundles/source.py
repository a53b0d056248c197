"""Reads a directory of training code, without its caches and credentials."""

import fnmatch
import os
import re
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from blockfed.bundles.bundle import MAX_BUNDLE_BYTES, Bundle, BundleError, check_limits
from blockfed.bundles.requirements import REQUIREMENTS_FILE_NAME, list_requirements

# By the reason for leaving them out: the names of files and directories, in lower case.
EXCLUDED_NAMES = {
    "hidden": (".*",),  # such as .git, .env, .ssh and most tools' caches
    "cache": ("__pycache__", "*.pyc", "*.pyo", "*.egg-info", "node_modules"),
    "credential": (
        *("*.pem", "*.key", "*.p12", "*.pfx", "*.jks", "*.keytab", "*.token", "*.env"),
        *("id_rsa*", "id_ecdsa*", "id_ed25519*", "_netrc", "kaggle.json", "credentials"),
        *(f"{n}.{x}" for n in ("credentials", "secrets") for x in ("json", "toml", "yaml", "yml")),
    ),
}
# By the name of a file: the reason for leaving out the whole directory that has it.
DIRECTORY_MARKERS = {
    "credential.pem": "credential",  # a site's, an operator's or a node's directory
    "blockfed-backup": "backup",
    "pyvenv.cfg": "environment",
    "conda-meta": "environment",
    "CACHEDIR.TAG": "cache",
}
CREDENTIAL_PATTERN = re.compile(
    rb"-----BEGIN [A-Z ]{0,20}PRIVATE KEY( BLOCK)?-----"
    rb"|\bblockfed1:[\w-]{20}"  # an invitation
    rb"|\b(hf_[A-Za-z0-9]{34}\b|gh[pousr]_[A-Za-z0-9]{36}\b|github_pat_\w{60}|AKIA[0-9A-Z]{16}\b)"
)


@dataclass(frozen=True)
class PackedDirectory:
    bundle: Bundle
    excluded_paths: dict[str, str]  # the reason, by path


def pack_directory(directory: Path, entry: str) -> PackedDirectory:
    """`entry` is relative to `directory`, or else a path that leads into it."""
    if marker := _find_marker(directory):
        raise BundleError(f"{directory} has {marker}; move the code to a directory of its own")
    excluded_paths: dict[str, str] = {}
    sizes: dict[str, int] = {}
    for name, size in _list_files(directory, "", excluded_paths):
        sizes[name] = size
        check_limits(sizes)
    contents = {}
    for name in sizes:
        with open(os.open(directory / name, os.O_RDONLY | os.O_NOFOLLOW), "rb") as file:
            content = file.read(MAX_BUNDLE_BYTES + 1)
        if not (match := CREDENTIAL_PATTERN.search(content)):
            contents[name] = content
        elif name.endswith(".py"):  # without the module, the job would fail at every site
            line_number = content.count(b"\n", 0, match.start()) + 1
            raise BundleError(f"{directory / name}:{line_number} has a key or a token; remove it")
        else:
            excluded_paths[name] = "credential"
    try:
        requirements = list_requirements(
            contents.get(REQUIREMENTS_FILE_NAME, b"").decode("utf-8-sig")
        )
    except UnicodeDecodeError as error:
        raise BundleError(f"{directory / REQUIREMENTS_FILE_NAME}: {error}") from None
    bundle = Bundle.build_bundle(contents, _get_entry_name(directory, entry), requirements)
    return PackedDirectory(bundle, dict(sorted(excluded_paths.items())))


def _list_files(
    directory: Path, prefix: str, excluded_paths: dict[str, str]
) -> Iterator[tuple[str, int]]:
    for path in sorted(directory.iterdir()):
        name = prefix + path.name
        if reason := _find_exclusion(path):
            excluded_paths[name] = reason
        elif path.is_symlink():
            raise BundleError(f"{path} is a symbolic link; replace it with a copy, or remove it")
        elif path.is_dir():
            yield from _list_files(path, f"{name}/", excluded_paths)
        elif path.is_file():
            yield name, path.stat().st_size
        else:
            raise BundleError(f"{path} is neither a regular file nor a directory")


def _find_exclusion(path: Path) -> str | None:
    for reason, patterns in EXCLUDED_NAMES.items():
        if any(fnmatch.fnmatchcase(path.name.lower(), pattern) for pattern in patterns):
            return reason
    marker = _find_marker(path) if path.is_dir() and not path.is_symlink() else None
    return DIRECTORY_MARKERS[marker] if marker else None


def _find_marker(directory: Path) -> str | None:
    return next((name for name in DIRECTORY_MARKERS if os.path.lexists(directory / name)), None)


def _get_entry_name(directory: Path, entry: str) -> str:
    for path in (directory / entry, Path(entry)):
        if path.is_file() and path.resolve().is_relative_to(directory.resolve()):
            return path.resolve().relative_to(directory.resolve()).as_posix()
    raise BundleError(f"the entry point {entry!r} is not a file inside {directory}")
