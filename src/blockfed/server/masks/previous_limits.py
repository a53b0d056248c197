"""The weight limits with which sites may have masked updates before the limits were lowered."""

from collections.abc import Collection, Mapping
from typing import NamedTuple, Self

from blockfed.model.config import MAX_STALENESS_LIMIT
from blockfed.model.record import Record


class PreviousLimit(NamedTuple):
    weight_limit: float
    # Above the base of every accepted update with this limit, or None until the next seal.
    round_number: int | None


class PreviousLimits(Record):
    by_site: dict[str, PreviousLimit] = {}

    def get_limit(self, site: str, base_number: int) -> float:
        """Return the previous limit that still applies to an update, or 0."""
        limit, round_number = self.by_site.get(site, (0, None))
        return limit if round_number is None or base_number < round_number else 0

    def change_sites(self, old_limits: Mapping[str, float], removed_names: Collection[str]) -> Self:
        """Add `old_limits`, by site. A site that is lowered again keeps its highest one."""
        by_site = {name: p for name, p in self.by_site.items() if name not in removed_names}
        for name, limit in old_limits.items():
            earlier_limit = by_site[name].weight_limit if name in by_site else 0
            by_site[name] = PreviousLimit(max(limit, earlier_limit), None)
        return self.replace(by_site=by_site)

    def apply_seal(
        self, round_number: int, last_bases: Mapping[str, int], highest_base: int
    ) -> Self:
        """End the new limits at `round_number`, and drop those that no valid base can use.

        If that round's version is already a checked base, they end after `highest_base`.
        """
        by_site = {}
        for name, (limit, number) in self.by_site.items():
            min_base = max(last_bases.get(name, -1) + 1, round_number - 1 - MAX_STALENESS_LIMIT)
            if number is None or min_base < number:
                by_site[name] = PreviousLimit(limit, number or max(round_number, highest_base + 1))
        return self.replace(by_site=by_site)
