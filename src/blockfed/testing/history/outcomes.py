"""Checks P7: what sites were told agrees with the tensor values, and never changes."""

import itertools
from collections.abc import Iterator

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.contributions import Contributions
from blockfed.testing.history.events import (
    Accept,
    Fetch,
    Finish,
    Outcome,
    Retry,
    Rollback,
    Submit,
)
from blockfed.testing.history.index import History, UpdateKey, Violation
from blockfed.testing.history.masking import may_exclude_update
from blockfed.testing.history.quarantines import overlaps_quarantine


def check_outcomes(history: History, contributions: Contributions) -> Iterator[Violation]:
    for first, later in history.changed_outcomes:
        key = UpdateKey(first.actor, first.sequence)
        yield Violation("P7", f"{key} was {first.describe()}, then {later.describe()}")
    for key, retry in history.remaskings.items():
        number = history.outcomes[key].version_number
        if number is not None and number <= history.find_known_number(retry):
            yield Violation("P7", f"{key} was refused, but is in version {number} before its retry")
    for key, update in history.updates.items():
        if key in history.outcomes:
            yield from _compare_with_values(key, update, history.outcomes[key], contributions)
        elif history.is_complete:
            yield Violation("P7", f"{key} has no final outcome")
    yield from _check_refusal_reasons(history)


def _compare_with_values(
    key: UpdateKey, update: Submit, outcome: Outcome, contributions: Contributions
) -> Iterator[Violation]:
    number = outcome.version_number
    blocks_by_version = contributions.counted_blocks.get(key, {})
    if other_numbers := sorted(blocks_by_version.keys() - {number}):
        yield Violation("P7", f"{key} was {outcome.describe()}, but is in versions {other_numbers}")
    if number is None:
        return
    if update.defect is not None:
        yield Violation("P7", f"{key} was {outcome.describe()} despite its defect {update.defect}")
    if number in contributions.advanced_blocks:
        counted_blocks = blocks_by_version.get(number, set())
        held_blocks = update.example_counts.keys() - contributions.get_advanced_blocks(
            number, update
        )
        is_accurate = (
            outcome.counted_blocks == counted_blocks and outcome.held_blocks == held_blocks
        )
        if not is_accurate or counted_blocks | held_blocks != update.example_counts.keys():
            values = f"counted {sorted(counted_blocks)}, held {sorted(held_blocks)}"
            yield Violation("P7", f"{key} was {outcome.describe()}, but the values show {values}")


def _check_refusal_reasons(history: History) -> Iterator[Violation]:
    # A site's next read of the latest version bounds the round that refused its update.
    next_latest_numbers: dict[str, int] = {}
    for event in reversed(history.events):
        if isinstance(event, Fetch) and event.is_latest:
            next_latest_numbers[event.actor] = event.number
        elif isinstance(event, Outcome) and event.refusal_reason is not None:
            key = UpdateKey(event.actor, event.sequence)
            bound = next_latest_numbers.get(event.actor)
            if key in history.updates and not _is_justified(history, key, event, bound):
                promise = "P4" if event.refusal_reason is RefusalReason.STALE_BASE_VERSION else "P7"
                base = history.updates[key].base_version
                yield Violation(promise, f"{key} (base {base}) was wrongly {event.describe()}")


def _is_justified(history: History, key: UpdateKey, outcome: Outcome, bound: int | None) -> bool:
    update = history.updates[key]
    match outcome.refusal_reason:
        case RefusalReason.STALE_BASE_VERSION:
            if bound is None and not history.is_complete:
                return True
            max_number = history.latest_number if bound is None else bound
            return history.is_stale(update.base_version, max_number)
        case RefusalReason.BASE_ROLLED_BACK:
            return any(
                (rollback.number is None or rollback.number > update.base_version)
                and not outcome.precedes(rollback)
                for rollback in history.get_events(Rollback)
            )
        case RefusalReason.STUDY_FINISHED:
            return any(
                finish.number >= history.skip_rollbacks(update.base_version)
                and not outcome.precedes(finish)
                for finish in history.get_events(Finish)
            )
        case RefusalReason.SITE_QUARANTINED:
            return overlaps_quarantine(history, update, outcome)
        case RefusalReason.DUPLICATE_UPDATE:
            return any(
                other_key.site == key.site
                and other_key != key
                and other.base_version >= update.base_version
                and not (
                    other_key in history.outcomes and history.outcomes[other_key].refusal_reason
                )
                for other_key, other in history.updates.items()
            )
        case RefusalReason.INVALID_ENVELOPE if history.is_masked and update.defect is None:
            return _may_refuse_envelope(history, key, outcome)
    return outcome.refusal_reason is update.defect


def _may_refuse_envelope(history: History, key: UpdateKey, outcome: Outcome) -> bool:
    """Only before its acceptance, and only if its site keeps holding a block."""
    update, is_refused = history.updates[key], False
    masking: Submit | Retry = update  # precedes the masking that `outcome` refuses
    for event in itertools.takewhile(lambda event: event is not outcome, history.events):
        if not isinstance(event, Accept | Retry | Outcome) or (event.actor, event.sequence) != key:
            continue
        if isinstance(event, Retry):
            masking, is_refused = event if is_refused else masking, False
        elif isinstance(event, Outcome) and history.is_envelope_refusal(event):
            is_refused = True
        else:
            return False
    first_number = max(update.base_version, history.find_known_number(masking, key.site))
    return any(
        may_exclude_update(history, number, block, update)
        for number in range(first_number, history.find_max_latest_number(outcome) + 1)
        for block in update.example_counts
    )
