"""Checks that exactly the updates of a quarantined site are refused for that reason."""

from collections.abc import Iterator

from blockfed.testing.history.events import Outcome, Quarantine, Submit
from blockfed.testing.history.index import History, Violation


def check_quarantines(history: History) -> Iterator[Violation]:
    """`check_acceptances` reports an accepted update that is refused as `site_quarantined`."""
    for start, end in _list_intervals(history):
        for key, update in history.updates.items():
            outcome = history.outcomes.get(key)
            commit = outcome if outcome and outcome.version_number is not None else None
            acceptance = history.acceptances.get(key) or commit
            is_later = key.site == start.site and start.precedes(update)
            if is_later and acceptance and (end is None or acceptance.precedes(end)):
                yield Violation("quarantine", f"{key} was accepted during its site's quarantine")


def overlaps_quarantine(history: History, update: Submit, outcome: Outcome) -> bool:
    return any(
        start.site == update.actor
        and not (outcome.precedes(start) or (end and end.precedes(update)))
        for start, end in _list_intervals(history)
    )


def _list_intervals(history: History) -> Iterator[tuple[Quarantine, Quarantine | None]]:
    starts: dict[str, Quarantine] = {}
    for event in history.get_events(Quarantine):
        if event.is_quarantined:
            starts.setdefault(event.site, event)
        elif event.site in starts:
            yield starts.pop(event.site), event
    yield from ((start, None) for start in starts.values())
