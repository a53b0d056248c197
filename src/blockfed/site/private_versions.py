"""The private blocks with which a site loaded each version. See journal/results-by-site.md."""

import contextlib
from pathlib import Path

from blockfed.client.fetch import VersionUnavailableError, fetch_profile
from blockfed.client.progress import ProgressCallback
from blockfed.client.reader import VersionReader
from blockfed.client.version_cache import Version
from blockfed.client.version_file import write_version_file
from blockfed.errors import BlockfedError
from blockfed.model.manifest import VersionId
from blockfed.protocol.rpc import Empty
from blockfed.protocol.sites import GET_VERSION_NAMES, VersionNames
from blockfed.site.privacy.policy import read_policy
from blockfed.storage.model_file import ModelFile

PRIVATE_FILE_NAME = "private.safetensors"  # the current values
DIRECTORY_NAME = "private-versions"
MAX_UNNAMED_BYTES = 2 << 30


def get_private_path(site_directory: Path, version: VersionId) -> Path:
    return site_directory / DIRECTORY_NAME / f"{version.number}-{version.digest[:16]}.safetensors"


def list_private_paths(site_directory: Path) -> dict[Path, int]:
    """Return each file's version number."""
    paths = (site_directory / DIRECTORY_NAME).glob("*-*.safetensors")
    return {path: int(text) for path in paths if (text := path.name.split("-")[0]).isdecimal()}


def delete_unneeded_files(site_directory: Path, names: VersionNames) -> None:
    """Keep the files of the named versions, and of as many other retained ones as fit."""
    paths, size = list_private_paths(site_directory), 0
    numbers = names.retained_numbers or sorted(paths.values(), reverse=True)
    ranks = {number: index for index, number in enumerate(numbers)}
    for path, number in sorted(paths.items(), key=lambda item: ranks.get(item[1], len(ranks))):
        if number < max(numbers) and number not in names.numbers.values():
            size += path.stat().st_size
            if number not in ranks or size > MAX_UNNAMED_BYTES:
                path.unlink()


def _select_private_path(site_directory: Path, version: VersionId) -> Path:
    """A loop would load a version from after the site's last job with the current values."""
    last_number = max(list_private_paths(site_directory).values(), default=version.number)
    if version.number > last_number and not read_policy(site_directory).differential_privacy:
        return site_directory / PRIVATE_FILE_NAME
    return get_private_path(site_directory, version)


class SiteReader(VersionReader):
    def export_site_model(
        self,
        path: str | Path,
        name: str,
        *,
        timeout: float | None = None,
        on_progress: ProgressCallback | None = None,
    ) -> Version:
        """Like `export_named_version`, with the private blocks that a PyTorch loop kept for it."""
        profile = self.run_coroutine(fetch_profile(self._leader), timeout)
        version, layout = self._download_named_version(
            name, Path(path).parent, timeout, on_progress
        )
        private_path, private_file = _select_private_path(self.directory, version.id), None
        if private_path.exists():
            private_file = ModelFile(private_path)
        elif any(
            block.private and set(block.modalities) <= set(profile.modalities)
            for block in layout.schema.blocks
        ):
            raise VersionUnavailableError(
                f"{private_path} does not exist: no PyTorch loop of this site has loaded version "
                f"{version.number}, or the file was deleted before the version had a name"
            )
        write_version_file(Path(path), layout.schema, version, private_file)
        return version

    def prune_private_versions(self) -> None:
        with contextlib.suppress(BlockfedError, OSError):  # the next version's call repeats it
            names = self.run_coroutine(self._leader.call(GET_VERSION_NAMES, Empty()), None)
            delete_unneeded_files(self.directory, names)
