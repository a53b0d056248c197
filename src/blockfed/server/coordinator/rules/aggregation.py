"""The steps of a round that secure aggregation changes. `MaskedAggregation` overrides them."""

from collections.abc import Awaitable, Callable, Mapping
from typing import NoReturn

from blockfed.protocol.errors import RequestError
from blockfed.protocol.sites import Declaration, Refusal
from blockfed.server.coordinator.rules.seal import RoundSnapshot


class Aggregation:
    """With plaintext updates, no step has an effect."""

    has_wide_sums = False
    can_finalize_early = True

    async def prepare_validation(self, declaration: Declaration) -> bool:
        """Store what `check_declaration` needs. Returns True if other tasks may have run."""
        return False

    async def validate_updates(self, updates: Mapping[str, Declaration]) -> dict[str, Refusal]:
        """Return, by site, the faults that `check_declaration` cannot find."""
        return {}

    def has_invalid_members(self) -> bool:
        """Return True if `validate_updates` is certain to refuse an accepted update."""
        return False

    async def refuse_invalid_members(self) -> None:
        pass

    async def seal_round(self, snapshot: RoundSnapshot, is_still_valid: Callable[[], bool]) -> bool:
        """Return whether `snapshot` may be released. Otherwise, the next step takes a new one."""
        return True

    async def release_sums(self, snapshot: RoundSnapshot) -> RoundSnapshot:
        """Return what the workers finalize."""
        return snapshot

    async def handle_finalize_error(self, error: RequestError) -> None:
        pass

    def list_control_loops(self) -> list[Awaitable[NoReturn]]:
        return []
