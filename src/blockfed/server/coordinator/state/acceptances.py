"""What a void must not discard with the sums: that an update was accepted, and with what weight."""

import math
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from typing import Annotated

from blockfed.aggregation.weights import compute_weight_factor
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.record import OMIT_IF_EMPTY, Record
from blockfed.protocol.sites import Declaration
from blockfed.server.coordinator.state.records import ACCEPTANCE_PREFIX
from blockfed.server.coordinator.updates.uploads import MAX_BATCH_BYTES, MAX_BATCH_UPDATES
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
    """The voided updates, as in etcd. The caller holds the state store's lock.

    A site has several if a copy of its directory has sent a lower base after a void.
    """

    def __init__(self, leadership: Leadership) -> None:
        self._records: defaultdict[str, dict[str, Acceptance]] = defaultdict(dict)  # by site, key
        self._leadership = leadership

    def load_values(self, values: Mapping[str, bytes]) -> None:
        self._add_records({key: Acceptance.decode(value) for key, value in values.items()})

    def list_acceptances(self) -> list[Acceptance]:
        return [record for records in self._records.values() for record in records.values()]

    def list_site_acceptances(self, site: str) -> list[Acceptance]:
        return list(self._records[site].values())

    async def save_acceptances(self, acceptances: Sequence[Acceptance], feature_level: int) -> None:
        """Each replaces those of its site with the same or a lower base, which it has overtaken."""
        new = {a.update.site: (_format_key(a.update, feature_level), a) for a in acceptances}
        changed = {key: a for site, (key, a) in new.items() if self._records[site].get(key) != a}
        for puts in _split_puts((key, acceptance.encode()) for key, acceptance in changed.items()):
            await self._leadership.write_transaction(Transaction(puts=puts))
        self._add_records(changed)
        latest = {site: self._records[site][key] for site, (key, _) in new.items()}
        await self.prune_acceptances(
            lambda a: (
                (other := latest.get(a.update.site, a)) is a
                or a.update.base_version > other.update.base_version
            )
        )

    async def prune_acceptances(self, is_pending: Callable[[Acceptance], bool]) -> None:
        sites_by_key = {
            key: site
            for site, records in self._records.items()
            for key, acceptance in records.items()
            if not is_pending(acceptance)
        }
        keys = list(sites_by_key)
        for start in range(0, len(keys), MAX_BATCH_UPDATES):
            part = keys[start : start + MAX_BATCH_UPDATES]
            await self._leadership.write_transaction(Transaction(deletes=part))
        for key, site in sites_by_key.items():
            del self._records[site][key]

    def _add_records(self, records: Mapping[str, Acceptance]) -> None:
        for key, acceptance in records.items():
            self._records[acceptance.update.site][key] = acceptance


def _format_key(update: AcceptedUpdate, feature_level: int) -> str:
    """Release 0.3.1 reads and deletes only one key for each site."""
    suffix = f"/{update.base_version}" if feature_level >= 4 else ""
    return f"{ACCEPTANCE_PREFIX}{update.site}{suffix}"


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
