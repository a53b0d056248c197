"""`thresholds.json`: the example thresholds that a site has received, and its own minimums.

See journal/threshold-consent.md.
"""

import contextlib
import logging
from collections.abc import Mapping
from pathlib import Path
from typing import NamedTuple

from blockfed.client.fetch import Profile
from blockfed.client.site_directory import SiteDirectory
from blockfed.errors import ConfigurationError
from blockfed.model.record import Record
from blockfed.model.schema import Schema, format_names
from blockfed.model.thresholds import (
    PublishedThresholds,
    compute_default_thresholds,
    find_token_modalities,
)
from blockfed.site.privacy.policy import SitePolicy, get_policy_path, read_policy
from blockfed.storage.files import hold_file_lock
from blockfed.storage.records import read_record, write_record

FILE_NAME = "thresholds.json"
MODALITY_FILE_NAME = "token-modalities.json"  # shared by all studies
REMEDY = (
    "A lower threshold can reveal words of this site's records. To accept it, set "
    "min_threshold_examples"
)

logger = logging.getLogger(__name__)


class _StoredThresholds(Record):
    """Each field is by block."""

    current: dict[str, int] = {}  # as of the last fetch
    defaults: dict[str, int] = {}  # the product's; no message lowers one
    inherited: dict[str, int] = {}  # they replace `defaults`, and never change


class _TokenModalities(Record):
    names: tuple[str, ...] = ()  # that any study has had with tokens


class ThresholdConsent(NamedTuple):
    """Each field is by block, and omits zeros."""

    minimums: Mapping[str, int]
    thresholds: Mapping[str, int]

    @property
    def omitted_blocks(self) -> frozenset[str]:
        minimums = self.minimums.items()
        return frozenset(name for name, n in minimums if self.thresholds.get(name, 0) < n)

    def describe_blocks(self, names: frozenset[str]) -> str:
        groups: dict[tuple[int, int], list[str]] = {}
        for name in sorted(names):
            groups.setdefault(
                (self.thresholds.get(name, 0), self.minimums.get(name, 0)), []
            ).append(name)
        return "; ".join(
            f"{format_names(blocks)}: the example threshold is {threshold:,}, and this site's "
            f"minimum is {minimum:,}"
            for (threshold, minimum), blocks in groups.items()
        )


class OmissionLog:
    """Logs each change of the blocks that a site's updates omit for their example threshold."""

    def __init__(self, site_directory: Path) -> None:
        self._directory = site_directory
        self._logged_blocks = frozenset[str]()

    def list_omitted_blocks(self, profile: Profile) -> frozenset[str]:
        try:
            consent = read_consent(self._directory, read_policy(self._directory))
        except ConfigurationError:  # it is raised before anything is sent
            return frozenset()
        permitted_blocks = profile.layout.get_permitted_blocks(profile.modalities)
        names = consent.omitted_blocks.intersection(permitted_blocks)
        if names and names != self._logged_blocks:
            path = get_policy_path(self._directory)
            logger.warning(
                "updates omit %s. %s in %s", consent.describe_blocks(names), REMEDY, path
            )
        self._logged_blocks = names
        return names


def read_consent(site_directory: Path, policy: SitePolicy) -> ThresholdConsent:
    """The result is empty until servers of protocol version 6 have sent their thresholds."""
    return _apply_policy(site_directory, _read_thresholds(site_directory), policy)


def preview_consent(
    site_directory: Path, profile: Profile, *, is_upgrade: bool
) -> ThresholdConsent:
    """Return what `read_consent` would after `record_thresholds`, without a write."""
    record = _merge_thresholds(site_directory, profile, is_upgrade)
    return _apply_policy(site_directory, record, read_policy(site_directory))


def record_thresholds(site_directory: Path, profile: Profile, *, is_upgrade: bool) -> None:
    """`is_upgrade`: the site has used this federation before, so a first record inherits."""
    _record_token_modalities(site_directory, profile)
    if _merge_thresholds(site_directory, profile, is_upgrade) == _read_thresholds(site_directory):
        return
    with hold_file_lock((path := site_directory / FILE_NAME).with_suffix(".lock")):
        is_first, record = not path.exists(), _merge_thresholds(site_directory, profile, is_upgrade)
        assert record is not None
        write_record(path, record)
    names = [name for name, n in record.defaults.items() if record.inherited.get(name, n) < n]
    if is_first and names:
        logger.warning(
            "this site keeps the current example thresholds as its minimum, which for %s are below "
            "the defaults; min_threshold_examples in %s replaces them",
            format_names(names),
            get_policy_path(site_directory),
        )


def inherit_thresholds(site_directory: Path, schema: Schema, initial: PublishedThresholds) -> None:
    """For a site on a test machine: accept those of the `initial` thresholds that are lowered."""
    defaults = compute_default_thresholds(schema, initial.token_modalities)
    values = {name: initial.min_examples.get(name, 0) for name in defaults}
    if inherited := {name: n for name, n in values.items() if n < defaults[name]}:
        record = _StoredThresholds(current=initial.min_examples, inherited=inherited)
        write_record(site_directory / FILE_NAME, record)


def _read_thresholds(site_directory: Path) -> _StoredThresholds | None:
    path = site_directory / FILE_NAME
    return read_record(path, _StoredThresholds) if path.exists() else None


def _read_token_modalities(site_directory: Path) -> set[str]:
    path = SiteDirectory(site_directory).root / MODALITY_FILE_NAME
    return set(read_record(path, _TokenModalities).names) if path.exists() else set()


def _record_token_modalities(site_directory: Path, profile: Profile) -> None:
    """The site's data is the same in every study, whatever that study's configuration says."""
    stated_names = profile.thresholds.token_modalities if profile.thresholds else ()
    names = find_token_modalities(profile.layout.schema, stated_names)
    if not names <= _read_token_modalities(site_directory):
        path = SiteDirectory(site_directory).root / MODALITY_FILE_NAME
        with hold_file_lock(path.with_suffix(".lock")):
            names |= _read_token_modalities(site_directory)
            write_record(path, _TokenModalities(names=tuple(sorted(names))))


def _merge_thresholds(
    site_directory: Path, profile: Profile, is_upgrade: bool
) -> _StoredThresholds | None:
    stored, published = _read_thresholds(site_directory), profile.thresholds
    if published is None:
        return stored
    names = _read_token_modalities(site_directory).union(published.token_modalities)
    with contextlib.suppress(ConfigurationError):  # it is raised before anything is sent
        names.update(read_policy(site_directory).token_modalities)
    defaults = compute_default_thresholds(profile.layout.schema, names)
    if stored is None:
        inherits = is_upgrade and not SiteDirectory(site_directory).further_study_name
        inherited = dict.fromkeys(defaults, 0) | published.min_examples if inherits else {}
        stored = _StoredThresholds(inherited=inherited)
    defaults = {name: max(n, stored.defaults.get(name, 0)) for name, n in defaults.items()}
    return stored.replace(current=published.min_examples, defaults=stored.defaults | defaults)


def _apply_policy(
    site_directory: Path, stored: _StoredThresholds | None, policy: SitePolicy
) -> ThresholdConsent:
    stored = stored or _StoredThresholds()
    minimums = stored.defaults | stored.inherited
    limit = policy.get_min_threshold_examples(SiteDirectory(site_directory).study_name)
    if limit is not None:
        minimums = {name: limit for name, n in minimums.items() if n or name in stored.defaults}
    return ThresholdConsent({name: n for name, n in minimums.items() if n}, stored.current)
