"""A bundle, its digest and its archive.

The manifest is one line of canonical JSON with the entry point, the requirements, and each file's
path, size and SHA-256. The bundle's digest is the SHA-256 of that line. The archive is one zlib
stream of the line, a line feed, and the files' contents in the manifest's order. The format cannot
express a link, an owner or a mode.
"""

import hashlib
import json
import zlib
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path, PurePosixPath
from typing import Annotated, Literal, Self

from pydantic import Field, ValidationError

from blockfed.bundles.requirements import parse_requirement
from blockfed.errors import BlockfedError
from blockfed.model.record import Count, Digest, Record, describe_validation_error

MAX_FILE_COUNT = 1000
MAX_BUNDLE_BYTES = 8 << 20  # of all files
MAX_PATH_BYTES = 255
MAX_REQUIREMENT_COUNT = 1000
MAX_MANIFEST_BYTES = 768 << 10


class BundleError(BlockfedError):
    """A directory cannot become a bundle, or an archive is not the expected bundle."""


class BundleFile(Record):
    path: str  # relative, with "/" as the separator
    size: Count
    sha256: Digest


class BundleManifest(Record):
    format_version: Literal[1] = 1
    entry: str
    requirements: Annotated[tuple[str, ...], Field(max_length=MAX_REQUIREMENT_COUNT)]
    files: tuple[BundleFile, ...]  # sorted by path

    def encode(self) -> bytes:
        return json.dumps(self.model_dump(), sort_keys=True, separators=(",", ":")).encode()


@dataclass(frozen=True)
class Bundle:
    """`build_bundle` and `decode_archive` return only valid ones."""

    manifest: BundleManifest
    contents: Mapping[str, bytes]  # by path, in the manifest's order

    @cached_property
    def digest(self) -> Digest:
        return hashlib.sha256(self.manifest.encode()).hexdigest()

    @classmethod
    def build_bundle(
        cls, contents: Mapping[str, bytes], entry: str, requirements: Sequence[str] = ()
    ) -> Self:
        contents = dict(sorted(contents.items()))
        check_limits({path: len(content) for path, content in contents.items()})
        _check_paths(list(contents))
        if entry not in contents or not entry.endswith(".py"):
            raise BundleError(f"the entry point {entry!r:.300} is not a Python file of the bundle")
        files = (
            BundleFile(path=path, size=len(content), sha256=hashlib.sha256(content).hexdigest())
            for path, content in contents.items()
        )
        try:
            for requirement in requirements:
                parse_requirement(requirement)
            manifest = BundleManifest(
                entry=entry, requirements=tuple(requirements), files=tuple(files)
            )
        except ValidationError as error:
            raise BundleError(describe_validation_error(error)) from None
        except ValueError as error:
            raise BundleError(str(error)) from None
        if len(manifest.encode()) > MAX_MANIFEST_BYTES:
            raise BundleError(f"the paths and requirements exceed {MAX_MANIFEST_BYTES} bytes")
        return cls(manifest, contents)

    @classmethod
    def decode_archive(cls, archive: bytes, expected_digest: Digest) -> Self:
        """Raise `BundleError` unless `archive` is a valid bundle with `expected_digest`."""
        decompressor = zlib.decompressobj()
        try:
            content = decompressor.decompress(archive, MAX_MANIFEST_BYTES + MAX_BUNDLE_BYTES + 2)
        except zlib.error as error:
            raise BundleError(f"the archive of {expected_digest} is corrupt: {error}") from None
        if not decompressor.eof or decompressor.unused_data:
            detail = "is truncated, has trailing bytes or exceeds the size limit"
            raise BundleError(f"the archive of {expected_digest} {detail}")
        line, _, body = content.partition(b"\n")
        mismatch = BundleError(f"the archive's content does not have the digest {expected_digest}")
        if len(line) > MAX_MANIFEST_BYTES or hashlib.sha256(line).hexdigest() != expected_digest:
            raise mismatch
        try:
            manifest = BundleManifest.decode(line)
        except ValidationError as error:
            raise BundleError(f"invalid manifest: {describe_validation_error(error)}") from None
        contents, offset = {}, 0
        for file in manifest.files:
            contents[file.path] = body[offset : offset + file.size]
            offset += file.size
        # The digest of what was actually read decides, so no field of the manifest is trusted.
        bundle = cls.build_bundle(contents, manifest.entry, manifest.requirements)
        if bundle.digest != expected_digest or offset != len(body):
            raise mismatch
        return bundle

    def encode_archive(self) -> bytes:
        return zlib.compress(b"".join([self.manifest.encode(), b"\n", *self.contents.values()]))

    def write_files(self, directory: Path) -> None:
        """Write the files into `directory`, which must be empty or missing."""
        directory.mkdir(parents=True, exist_ok=True)
        if any(directory.iterdir()):
            raise BundleError(f"{directory} is not empty")
        for name, content in self.contents.items():
            (path := directory / name).parent.mkdir(parents=True, exist_ok=True)
            with path.open("xb") as file:  # fails if the file system equates two of the names
                file.write(content)


def check_limits(sizes: Mapping[str, int]) -> None:
    """`sizes` has each file's bytes, by path."""
    if len(sizes) > MAX_FILE_COUNT:
        raise BundleError(f"a bundle has at most {MAX_FILE_COUNT} files")
    if sum(sizes.values()) > MAX_BUNDLE_BYTES:
        path = max(sizes, key=sizes.__getitem__)
        raise BundleError(
            f"a bundle has at most {MAX_BUNDLE_BYTES >> 20} MiB, and {path!r:.300} alone has "
            f"{sizes[path]:,} bytes; keep models and data out of the code's directory"
        )


def _check_paths(paths: Sequence[str]) -> None:
    for path in paths:
        if not path.isprintable() or "\\" in path or len(path.encode()) > MAX_PATH_BYTES:
            raise BundleError(
                f"the path {path!r:.300} has a backslash, an unprintable character or more than "
                f"{MAX_PATH_BYTES} bytes"
            )
        if not {"", ".", ".."}.isdisjoint(path.split("/")):
            raise BundleError(f"the path {path!r} is not a normalized path inside the bundle")
        if path.casefold().endswith(".pyc"):  # Python would run it in place of the reviewed source
            raise BundleError(f"the file {path!r} is compiled Python")
    directories = {str(parent) for path in paths for parent in PurePosixPath(path).parents}
    seen_paths: dict[str, str] = {}
    for path in (*sorted(directories), *paths):
        if other_path := seen_paths.get(path.casefold()):
            raise BundleError(f"the paths {other_path!r} and {path!r} can name the same file")
        seen_paths[path.casefold()] = path
