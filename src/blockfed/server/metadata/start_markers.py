"""Markers that tell two copies of one disk apart, however far their generations have advanced.

A disk that starts without some peer stores a random marker together with its next generation.
Markers are keys of `seen_generations`, which every release stores and passes on whole. So a member
that has seen a later generation of that disk, but not the marker, has seen another copy.
"""

import secrets
from collections import defaultdict
from collections.abc import Mapping

MAX_MARKER_COUNT = 32  # for each disk
_PREFIX = "start-"


def create_marker(disk_id: str, generation: int) -> str:
    """Return a marker for a start of `disk_id`, whose last stored generation is `generation`."""
    return f"{_PREFIX}{disk_id}-{generation:016x}-{secrets.token_hex(4)}"


def select_disks(generations: Mapping[str, int]) -> dict[str, int]:
    """Return `generations` without its markers."""
    return {key: value for key, value in generations.items() if not key.startswith(_PREFIX)}


def prune_markers(generations: Mapping[str, int]) -> dict[str, int]:
    """Return `generations` with only the `MAX_MARKER_COUNT` latest markers of each disk."""
    markers = defaultdict[str, list[str]](list)
    for key in generations:
        if key.startswith(_PREFIX):
            markers[_parse_marker(key)[0]].append(key)
    old_markers = {key for keys in markers.values() for key in sorted(keys)[:-MAX_MARKER_COUNT]}
    return {key: value for key, value in generations.items() if key not in old_markers}


def has_conflict(first: Mapping[str, int], second: Mapping[str, int]) -> bool:
    """Return whether the generations in `first` and `second` are from different copies of a disk.

    A marker that either side has pruned is also pruned from their union.
    """
    for key in prune_markers({**first, **second}):
        if key.startswith(_PREFIX):
            disk_id, generation = _parse_marker(key)
            if any(key not in s and s.get(disk_id, 0) > generation for s in (first, second)):
                return True
    return False


def _parse_marker(marker: str) -> tuple[str, int]:
    disk_id, generation, _ = marker.removeprefix(_PREFIX).rsplit("-", 2)
    return disk_id, int(generation, 16)
