"""The history checker: a pure function from events to violations."""

from collections.abc import Iterator, Sequence

from blockfed.testing.history.acceptance import check_acceptances
from blockfed.testing.history.contributions import (
    Contributions,
    check_counted_updates,
    check_residual_losses,
    check_rounds,
    decode_contributions,
)
from blockfed.testing.history.events import (
    OBSERVER,
    OPERATOR,
    READER,
    Accept,
    ConnectionLimit,
    Event,
    Failure,
    Fetch,
    Scan,
)
from blockfed.testing.history.finishes import check_finishes
from blockfed.testing.history.index import History, Violation
from blockfed.testing.history.outcomes import check_outcomes
from blockfed.testing.history.probe import Probe
from blockfed.testing.history.quarantines import check_quarantines
from blockfed.testing.history.site_work import check_exits, check_reports
from blockfed.testing.history.steps import check_steps
from blockfed.testing.history.versions import (
    check_durability,
    check_fetches,
    check_isolations,
    check_pauses,
    check_revisions,
)


def check_history(probe: Probe, events: Sequence[Event]) -> list[Violation]:
    """Return every violation of P1-P10 in `events`, where each actor's events are in order.

    Every version from 0 on needs one `Fetch` with patterns. A `LatestRead` with `is_final` adds
    the checks that need a finished run: no version is lost, and every update has an outcome.
    """
    history = History(
        probe, events, is_masked=probe.is_masked, appended_blocks=probe.appended_blocks
    )
    violations = check_promises(history, decode_contributions(probe, history))
    return [*violations, *check_steps(probe, history), *_check_coverage(history)]


def check_promises(history: History, contributions: Contributions) -> list[Violation]:
    """Return every violation in `history`, given who the tensor values show to be counted."""
    violations = [
        *check_durability(history),
        *check_fetches(history),
        *check_revisions(history, contributions),
        *contributions.violations,
        *check_counted_updates(history, contributions),
        *check_rounds(history, contributions),
        *check_residual_losses(history),
        *check_isolations(history, contributions),
        *check_pauses(history),
        *check_finishes(history),
        *check_quarantines(history),
        *check_outcomes(history, contributions),
        *check_acceptances(history),
        *check_exits(history),
        *check_reports(history),
        *_check_privacy(history),
        *_check_connection_limits(history),
        *(Violation("liveness", f"{e.actor}: {e.detail}") for e in history.get_events(Failure)),
    ]
    return list(dict.fromkeys(violations))


def _check_privacy(history: History) -> Iterator[Violation]:
    enrolled_actors = {*history.rules.site_names, OBSERVER, OPERATOR, READER}
    shared_blocks = set(history.rules.block_names)
    for event in history.events:
        if isinstance(event, Fetch | Accept) and event.actor not in enrolled_actors:
            yield Violation("P8", f"{event.actor} is not enrolled, but its {event.kind} succeeded")
        if isinstance(event, Fetch) and (names := event.blocks.keys() - shared_blocks):
            yield Violation("P8", f"version {event.number} contains the unshared {sorted(names)}")
        if isinstance(event, Scan) and event.has_private_marker:
            yield Violation("P8", f"{event.location} contains the values of a private block")
        if isinstance(event, Scan) and event.has_plaintext_update:
            yield Violation("P8", f"{event.location} contains a plaintext update")


def _check_connection_limits(history: History) -> Iterator[Violation]:
    for event in history.get_events(ConnectionLimit):
        if event.actual_limit is None:
            yield Violation("liveness", f"{event.actor} adopted a connection limit, but has none")


def _check_coverage(history: History) -> Iterator[Violation]:
    """Report what could not be checked, so that an incomplete record never passes."""
    if numbers := [n for n in range(history.latest_number + 1) if not history.has_patterns(n)]:
        yield Violation("record", f"no fetch has the patterns of versions {numbers}")
    for key in history.outcomes.keys() - history.updates.keys():
        yield Violation("record", f"{key} has an outcome but no submit event")
