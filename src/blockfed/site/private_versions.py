"""The private blocks with which a site loaded each version. See journal/results-by-site.md."""

import asyncio
import contextlib
import logging
import os
from collections.abc import Collection
from pathlib import Path

from blockfed.client.fetch import Profile, VersionUnavailableError
from blockfed.client.frozen_base import FrozenBaseReader
from blockfed.client.progress import ProgressCallback
from blockfed.client.reader import VersionReader
from blockfed.client.site_directory import select_study
from blockfed.client.version_cache import Version
from blockfed.client.version_file import write_version_file
from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.model.schema import Schema, format_names
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_VERSION_NAMES, VersionNames
from blockfed.site.highest_version import read_highest_version
from blockfed.site.pinned_profile import check_pinned_schema
from blockfed.site.privacy.policy import check_participation, read_policy
from blockfed.storage.model_file import ModelFile, write_safetensors

PRIVATE_FILE_NAME = "private.safetensors"  # the current values
DIRECTORY_NAME = "private-versions"
EXPORT_SUFFIX = ".exported"  # the values of an export of a version that no loop had loaded
MAX_UNNAMED_BYTES = 2 << 30

logger = logging.getLogger(__name__)


def get_private_path(site_directory: Path, version: VersionId) -> Path:
    return site_directory / DIRECTORY_NAME / f"{version.number}-{version.digest[:16]}.safetensors"


def list_private_paths(site_directory: Path, suffix: str = ".safetensors") -> dict[Path, int]:
    """Return each file's version number."""
    paths = (site_directory / DIRECTORY_NAME).glob(f"*-*{suffix}")
    return {path: int(text) for path in paths if (text := path.name.split("-")[0]).isdecimal()}


def delete_unneeded_files(site_directory: Path, names: VersionNames) -> None:
    """Keep the files of the named versions, and of as many other retained ones as fit."""
    paths = list_private_paths(site_directory) | list_private_paths(site_directory, EXPORT_SUFFIX)
    size = 0
    numbers = names.retained_numbers or sorted(paths.values(), reverse=True)
    ranks = {number: index for index, number in enumerate(numbers)}
    for path, number in sorted(paths.items(), key=lambda item: ranks.get(item[1], len(ranks))):
        if number < max(numbers) and number not in names.numbers.values():
            size += path.stat().st_size
            if number not in ranks or size > MAX_UNNAMED_BYTES:
                path.unlink()


def _select_private_path(site_directory: Path, version: VersionId) -> Path:
    """A loop would load a version from after the site's last job with the current values."""
    path = get_private_path(site_directory, version)
    if not path.exists() and (exported_path := path.with_suffix(EXPORT_SUFFIX)).exists():
        return exported_path
    last_number = max(list_private_paths(site_directory).values(), default=version.number)
    if version.number > last_number and not read_policy(site_directory).differential_privacy:
        return site_directory / PRIVATE_FILE_NAME
    return path


def _open_private_file(
    site_directory: Path, version: VersionId, schema: Schema, modalities: Collection[str]
) -> ModelFile | None:
    """Raise unless the site has values for each of its private blocks in `version`."""
    path = _select_private_path(site_directory, version)
    private_file = ModelFile(path) if path.exists() else None
    blocks = {b.name for b in schema.blocks if b.private and set(b.modalities) <= set(modalities)}
    if private_file is None:
        if blocks:
            raise VersionUnavailableError(
                f"{path} does not exist: no PyTorch loop of this site has loaded version "
                f"{version.number}, or the file was deleted before the version had a name"
            )
        return None
    if blocks := blocks - {x.block for name, x in schema.tensors.items() if name in private_file}:
        raise VersionUnavailableError(
            f"{path} lacks the private blocks {format_names(blocks)} of version {version.number}; "
            "run a PyTorch loop whose module has them, and export a version that it has loaded"
        )
    if path.name == PRIVATE_FILE_NAME:  # the next job changes it, and may skip this version
        exported_path = get_private_path(site_directory, version).with_suffix(EXPORT_SUFFIX)
        try:
            write_safetensors(exported_path, private_file.headers, private_file.__getitem__, {})
        except OSError as error:
            logger.warning("the private blocks of this export were not kept: %s", error)
    return private_file


class SiteReader(VersionReader):
    def __init__(self, site_directory: str | os.PathLike[str], *, study: str | None = None) -> None:
        super().__init__(select_study(site_directory, study).study_path)
        self.directory = self._paths.study_path

    def export_site_model(
        self,
        path: str | Path,
        name: str,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Like `export_named_version`, with the private blocks that a PyTorch loop kept for it."""

        def write_model(profile: Profile, version: Version, schema: Schema) -> None:
            file = _open_private_file(self.directory, version.id, schema, profile.modalities)
            write_version_file(Path(path), schema, version, file)

        async def export_model() -> Version:
            profile, directory = await self._fetch_profile(), Path(path).parent
            version, layout = await self._read_named_version(directory, name, on_progress, profile)
            await asyncio.to_thread(write_model, profile, version, layout.schema)
            return version

        return self.run_coroutine(export_model(), timeout)

    def prune_private_versions(self) -> None:
        with contextlib.suppress(BlockfedError, OSError):  # the next version's call repeats it
            names = self.run_coroutine(self._leader.call(GET_VERSION_NAMES, Empty()), None)
            delete_unneeded_files(self.directory, names)

    async def _fetch_profile(self) -> Profile:
        await asyncio.to_thread(check_participation, self.directory)
        profile = await super()._fetch_profile()  # an export must work with a read-only directory
        await asyncio.to_thread(check_pinned_schema, self.directory, profile.layout.schema)
        return profile

    def _read_highest_version(self) -> VersionId | None:
        return read_highest_version(self.directory)

    def _get_frozen_base(self, profile: Profile) -> FrozenBaseReader:
        schema = profile.layout.initial_schema
        return FrozenBaseReader(self._leader, schema, self.directory, is_read_only=True)
