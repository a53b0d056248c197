"""What a void must not discard with the sums: that an update was accepted, and with what weight."""

import math
from collections.abc import Callable, Iterable, Iterator
from typing import Annotated

from blockfed.aggregation.weights import compute_weight_factor
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.record import OMIT_IF_EMPTY, Record
from blockfed.protocol.sites import Declaration
from blockfed.server.coordinator.state import ACCEPTANCE_PREFIX
from blockfed.server.coordinator.uploads import MAX_BATCH_BYTES, MAX_BATCH_UPDATES
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import Transaction

NORM_RELATIVE_TOLERANCE = 1e-3  # another worker's kernel may sum the squares in another order


class Acceptance(Record):
    update: AcceptedUpdate
    credential_id: str  # a site that is enrolled again does not inherit it
    round_number: int  # of the round that accepted the update
    weight_capacity: float | None  # of that round, with secure aggregation
    checksum: int | None = None  # of the accepted chunks, from feature level 3
    # Below feature level 4, for release 0.3.1: a "0" for each block, whose verdict is final.
    unsettled_mask: Annotated[str, OMIT_IF_EMPTY] = ""

    def matches_declaration(self, declaration: Declaration) -> bool:
        """The update ID alone is the site's own claim, and could cover other blocks."""
        return (
            declaration.update_id == self.update.update_id
            and declaration.base.number == self.update.base_version
            and declaration.example_counts == self.update.example_counts
            and declaration.buffer_only_blocks == self.update.buffer_only_blocks
        )

    def matches_content(self, update: AcceptedUpdate, checksum: int) -> bool:
        """Return whether a resend with a matching declaration has what the guard has judged."""
        accepted = self.update
        return (
            self.checksum in (None, checksum)
            and update.step_count == accepted.step_count
            and update.applied_weights == accepted.applied_weights
            and _are_norms_close(update.norms, accepted.norms)
            and _are_norms_close(update.buffer_norms, accepted.buffer_norms)
        )

    def compute_weight_factor(self, round_number: int) -> float:
        """Return the factor of the accepted multiplier, at the staleness in `round_number`."""
        old, new = (
            compute_weight_factor(1, number - 1 - self.update.base_version)
            for number in (self.round_number, round_number)
        )
        return self.update.weight_factor * (new / old)


class AcceptanceTable:
    """Each site's last voided update, as in etcd. The caller holds the state store's lock."""

    def __init__(self, leadership: Leadership) -> None:
        self.by_site: dict[str, Acceptance] = {}
        self._leadership = leadership

    def load_values(self, values: Iterable[bytes]) -> None:
        self.by_site = {record.update.site: record for record in map(Acceptance.decode, values)}

    async def save_acceptances(self, acceptances: Iterable[Acceptance]) -> None:
        changed = {a.update.site: a for a in acceptances if self.by_site.get(a.update.site) != a}
        for puts in _split_puts((ACCEPTANCE_PREFIX + s, a.encode()) for s, a in changed.items()):
            await self._leadership.write_transaction(Transaction(puts=puts))
        self.by_site |= changed

    async def prune_acceptances(self, is_pending: Callable[[Acceptance], bool]) -> None:
        sites = [site for site, acceptance in self.by_site.items() if not is_pending(acceptance)]
        for start in range(0, len(sites), MAX_BATCH_UPDATES):
            keys = [ACCEPTANCE_PREFIX + site for site in sites[start : start + MAX_BATCH_UPDATES]]
            await self._leadership.write_transaction(Transaction(deletes=keys))
        for site in sites:
            del self.by_site[site]


def _are_norms_close(norms: dict[str, float], other_norms: dict[str, float]) -> bool:
    return norms.keys() == other_norms.keys() and all(
        math.isclose(norm, other_norms[block], rel_tol=NORM_RELATIVE_TOLERANCE)
        for block, norm in norms.items()
    )


def _split_puts(entries: Iterable[tuple[str, bytes]]) -> Iterator[dict[str, bytes]]:
    puts: dict[str, bytes] = {}
    size = 0
    for key, value in entries:
        if puts and (len(puts) == MAX_BATCH_UPDATES or size + len(value) > MAX_BATCH_BYTES):
            yield puts
            puts, size = {}, 0
        puts[key] = value
        size += len(value)
    if puts:
        yield puts
