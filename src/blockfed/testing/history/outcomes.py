"""Checks P7: what sites were told agrees with the tensor values, and never changes."""

import itertools
from collections.abc import Iterator

from blockfed.protocol.errors import RefusalReason
from blockfed.testing.history.contributions import Contributions
from blockfed.testing.history.events import Accept, Fetch, Outcome, Registration, Rollback, Submit
from blockfed.testing.history.index import History, UpdateKey, Violation
from blockfed.testing.history.masking import may_dominate_block


def check_outcomes(history: History, contributions: Contributions) -> Iterator[Violation]:
    for outcome in history.get_events(Outcome):
        key = UpdateKey(outcome.actor, outcome.sequence)
        first = history.outcomes[key].describe()
        if first != outcome.describe() and not history.is_envelope_refusal(outcome):
            yield Violation("P7", f"{key} was {first}, then {outcome.describe()}")
    for key, update in history.updates.items():
        if key in history.outcomes:
            yield from _compare_with_values(key, update, history.outcomes[key], contributions)
        elif history.is_complete:
            yield Violation("P7", f"{key} has no final outcome")
    yield from _check_refusal_reasons(history, contributions)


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


def _check_refusal_reasons(history: History, contributions: Contributions) -> Iterator[Violation]:
    # A site's next read of the latest version bounds the round that refused its update.
    next_latest_numbers: dict[str, int] = {}
    for event in reversed(history.events):
        if isinstance(event, Fetch) and event.is_latest:
            next_latest_numbers[event.actor] = event.number
        elif isinstance(event, Outcome) and event.refusal_reason is not None:
            key = UpdateKey(event.actor, event.sequence)
            bound = next_latest_numbers.get(event.actor)
            if key in history.updates and not _is_justified(
                history, contributions, key, event, bound
            ):
                promise = "P4" if event.refusal_reason is RefusalReason.STALE_BASE_VERSION else "P7"
                base = history.updates[key].base_version
                yield Violation(promise, f"{key} (base {base}) was wrongly {event.describe()}")


def _is_justified(
    history: History,
    contributions: Contributions,
    key: UpdateKey,
    outcome: Outcome,
    bound: int | None,
) -> bool:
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
            return _may_refuse_envelope(history, contributions, key, outcome)
    return outcome.refusal_reason is update.defect


def _may_refuse_envelope(
    history: History, contributions: Contributions, key: UpdateKey, outcome: Outcome
) -> bool:
    """Only before its acceptance: after a change of the scales, or if it keeps holding a block."""
    update = history.updates[key]
    for event in itertools.takewhile(lambda event: event is not outcome, history.events):
        is_own = isinstance(event, Accept | Outcome) and (event.actor, event.sequence) == key
        if is_own and not (isinstance(event, Outcome) and history.is_envelope_refusal(event)):
            return False
    overlaps_registration = any(
        event.clock != update.clock
        or (update.started_at < event.finished_at and event.started_at < outcome.finished_at)
        for event in history.get_events(Registration)
    )
    return overlaps_registration or any(
        _is_second_hold(contributions, number, block)
        and may_dominate_block(history, number, block, other_key)
        for other_key, other in history.outcomes.items()
        if other_key.site == key.site
        and (number := other.version_number or -1) >= update.base_version
        for block in other.held_blocks.intersection(update.example_counts)
    )


def _is_second_hold(contributions: Contributions, number: int, block: str) -> bool:
    """Return whether the version before `number` can have held `block` too."""
    return number > 1 and (
        block not in contributions.advanced_blocks.get(number - 1, ())
        or (number - 1, block) in contributions.held_parameters
    )
