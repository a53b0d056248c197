"""Decides when the open round closes. Pure, with monotonic time as an input."""

from collections import Counter
from collections.abc import Callable, Collection, Container, Iterable, Sequence
from typing import Literal

from blockfed.server.coordinator.records import MIN_ROUND_FRACTION

MIN_EXTENSION_SECONDS = 10
MAX_EXTENSION_SECONDS = 120
MAX_EXTENSION_RESTARTS = 3  # for each cause


class Schedule:
    """One round's deadline, and its bounded extension for sites that must resend after a fault."""

    def __init__(self, now: float, seconds_to_deadline: float, duration_seconds: float) -> None:
        # The clamp bounds the effect of an earlier leader's wrong clock.
        self.deadline = now + min(seconds_to_deadline, duration_seconds * (1 + MIN_ROUND_FRACTION))
        self.is_close_requested = False
        self._duration_seconds = duration_seconds
        self._extension_seconds = min(
            max(duration_seconds / 5, MIN_EXTENSION_SECONDS), MAX_EXTENSION_SECONDS
        )
        self._awaited_until: dict[str, float] = {}  # by site
        # No other site waits for these. By lost group, or None for those with a deferred upload.
        self.excused_sites: dict[str | None, set[str]] = {}
        self.due_at: float | None = None
        self._member_wait_start: float | None = None  # if an earlier leader started that wait
        self._cutoff: float | None = None
        self._restart_counts: Counter[str] = Counter()  # by cause

    @property
    def has_cutoff(self) -> bool:
        return self._cutoff is not None

    def extend_for_sites(
        self, sites: Iterable[str], now: float, seconds: float | None = None
    ) -> None:
        """Keep the round open until `sites` are accepted again, for `seconds` at most."""
        for site in sites:
            until = now + (seconds or self._extension_seconds)
            self._awaited_until[site] = max(until, self._awaited_until.get(site, until))
            self._cutoff = None

    def limit_duration(self, duration_seconds: float) -> None:
        """Apply a lower `duration_seconds` to the wait for a sealed round's members."""
        self._duration_seconds = min(self._duration_seconds, duration_seconds)

    def resume_member_wait(self, void_times: Sequence[float]) -> None:
        """Continue an earlier leader's wait for the members of a sealed round with these voids."""
        self._restart_counts["void"] = len(void_times)
        self._member_wait_start = max(void_times[:MAX_EXTENSION_RESTARTS], default=None)

    def restrict_extension(self, sites: Container[str]) -> None:
        """Stop waiting for every site that is not in `sites`."""
        self._awaited_until = {s: until for s, until in self._awaited_until.items() if s in sites}

    def is_awaited(self, site: str) -> bool:
        return site in self._awaited_until

    def restart_extension(self, cause: Literal["void", "mask_outage"] = "void") -> None:
        """Grant a whole extension again, because `cause` has undone or blocked the resends."""
        self._restart_counts[cause] += 1
        if self._restart_counts[cause] <= MAX_EXTENSION_RESTARTS:
            self.due_at = self._member_wait_start = self._cutoff = None

    def get_cutoff(
        self,
        now: float,
        accepted_sites: Container[str],
        *,
        is_paused: bool,
        is_complete: bool,
        has_returning_member: bool = False,
        has_required_resend: Callable[[float], bool] = lambda _: False,
    ) -> float | None:
        """Return the time by which an upload must be complete, or None while the round is open.

        `has_returning_member` extends it for up to a duration: a sealed update has no later round.
        `has_required_resend` gets the seconds waited so far, if the round would close otherwise.
        """
        is_due = self.is_close_requested or (
            not is_paused and (is_complete or now >= self.deadline)
        )
        if not is_due:
            self.due_at = self._cutoff = None
        elif self._cutoff is None:
            self.due_at = now if self.due_at is None else self.due_at
            is_extended = now < self.due_at + self._extension_seconds and any(
                now < until and site not in accepted_sites and not self.is_excused(site)
                for site, until in self._awaited_until.items()
            )
            start = self.due_at if self._member_wait_start is None else self._member_wait_start
            is_extended |= has_returning_member and now < start + self._duration_seconds
            self._cutoff = None if is_extended or has_required_resend(now - start) else now
        return self._cutoff

    def has_all_sites(self, sites: Collection[str], accepted_sites: Collection[str]) -> bool:
        """Return whether a site is accepted, and each of `sites` is accepted or excused."""
        max_count = len(accepted_sites) + sum(map(len, self.excused_sites.values()))
        return (
            bool(accepted_sites)
            and 0 < len(sites) <= max_count
            and all(site in accepted_sites or self.is_excused(site) for site in sites)
        )

    def is_excused(self, site: str) -> bool:
        return any(site in sites for sites in self.excused_sites.values())

    def clear_cutoff(self) -> None:
        """Let the uploads that completed during a failed commit join the next attempt."""
        self._cutoff = None
