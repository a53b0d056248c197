"""Checks that an accepted or persisted update counts, and that a site's updates count in order.

Only a revocation, a rollback or staleness may end an accepted update. So may a removal from the
mask roster and a withdrawal by its site, but no recorded workload has these.
"""

from collections import defaultdict
from collections.abc import Iterator

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.events import Accept, Outcome
from blockfed.testing.history.index import History, UpdateKey, Violation

# A leader reports these for any update that a later one has overtaken, by their precedence.
BASE_REASONS = (
    RefusalReason.BASE_ROLLED_BACK,
    RefusalReason.STALE_BASE_VERSION,
    RefusalReason.DUPLICATE_UPDATE,
)
REASONS_AFTER_ACCEPTANCE = (
    None,  # committed
    RefusalReason.SITE_REVOKED,
    RefusalReason.BASE_ROLLED_BACK,
    RefusalReason.STALE_BASE_VERSION,
)


def check_acceptances(history: History) -> Iterator[Violation]:
    """Check what ended each refused update. `check_outcomes` checks that the reason is true."""
    accepted_keys, reported_keys = set(), set()
    for event in history.events:
        if isinstance(event, Accept):
            accepted_keys.add(UpdateKey(event.actor, event.sequence))
        elif isinstance(event, Outcome) and event.refusal_reason not in REASONS_AFTER_ACCEPTANCE:
            key = UpdateKey(event.actor, event.sequence)
            if key in accepted_keys:
                reported_keys.add(key)
                yield Violation("acceptance", f"{key} was accepted, then {event.describe()}")
    commits: dict[str, list[tuple[int, UpdateKey]]] = defaultdict(list)  # by site
    for key, outcome in history.outcomes.items():
        if outcome.version_number is not None and key in history.updates:
            commits[key.site].append((outcome.version_number, key))
    for key, update in history.updates.items():
        if key in reported_keys or key not in history.outcomes:
            continue
        if (reason := history.outcomes[key].refusal_reason) in BASE_REASONS:
            base = update.base_version
            later = [c for c in commits[key.site] if history.updates[c[1]].base_version >= base]
            if later and update.defect is None:
                yield from _check_precedence(history, key, *min(later))
        elif key in history.acceptances and reason not in REASONS_AFTER_ACCEPTANCE:
            yield Violation("acceptance", f"{key} was refused as {reason}, then accepted")


def _check_precedence(
    history: History, key: UpdateKey, number: int, other_key: UpdateKey
) -> Iterator[Violation]:
    """Check that version `number` could count `other_key`, which made `key` a duplicate."""
    update, other = history.updates[key], history.updates[other_key]
    base = update.base_version
    if history.is_stale(base, number - 1) or any(base < n <= number for n in history.rollbacks):
        return
    detail = f"but {other_key} (base {other.base_version}) overtook it in version {number}"
    store, persistence = history.stores.get(key), history.persistences.get(key)
    is_ordered = base < other.base_version and update.outbox == other.outbox
    is_tie = base == other.base_version and other_key in history.persistences
    if persistence and (key in history.acceptances or (persistence.precedes(other) and not is_tie)):
        yield Violation("acceptance", f"{key} (base {base}) was persisted, {detail}")
    elif key in history.acceptances:
        yield Violation("acceptance", f"{key} (base {base}) was accepted, {detail}")
    elif is_ordered and store and store.precedes(other):
        yield Violation("order", f"{key} (base {base}) was in the outbox first, {detail}")
