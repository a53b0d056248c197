"""What secure aggregation permits beyond plaintext rounds: other weights, and further holds."""

import math
from collections.abc import Iterator, Sequence

from blockfed.site.policy import ALLOWED_STALENESS
from blockfed.testing.history.events import Fault, Resume, SealedLoss, Submit
from blockfed.testing.history.index import History, UpdateKey
from blockfed.testing.history.probe import MAX_WEIGHT_SHARE

LIMIT_MARGIN = 7 / 8  # of the largest weight that does not dominate
MASK_MIN_CONTRIBUTORS = 3  # the mask service's default
MIN_LOST_WORKER_COUNT = 2  # an owner and its backup
SITE_PAUSE_FAULT = "pause_sites"  # keeps an open client from resending


def list_weights(history: History, number: int, block: str, update: Submit) -> list[float]:
    """Return the permitted weights. A site that keeps holding `block` may have a limit."""
    weights = _list_full_weights(history, number, block, update)
    if not weights or (start := _find_limit_start(history, block, update.actor)) is None:
        return weights
    minimum = _compute_min_weight(block, update)
    return weights + [
        max(limit, minimum)
        for latest in _list_latest_numbers(history, number, update)
        for limit in _list_limits(history, block, update, range(start, latest + 1))
        if limit < max(weights)
    ]


def _find_limit_start(history: History, block: str, site: str) -> int | None:
    """Return the first version that is a second hold of `block` in a row, and due to `site`."""

    def has_advanced(number: int) -> bool:
        return number == 0 or any(
            block in history.outcomes[key].counted_blocks and block not in update.buffer_only_blocks
            for key, update in _find_members(history, number, block).items()
        )

    numbers = (
        number
        for key, outcome in history.outcomes.items()
        if key.site == site
        and block in outcome.held_blocks
        and (number := outcome.version_number)
        and not has_advanced(number - 1)
        and may_dominate_block(history, number, block, key, is_member_counted=True)
    )
    return min(numbers, default=None)


def _list_limits(history: History, block: str, update: Submit, numbers: range) -> Iterator[float]:
    """Yield the limits that the last of `numbers` gives, or retains if it has too few members."""
    ratio, is_retained = MAX_WEIGHT_SHARE / (1 - MAX_WEIGHT_SHARE), False
    for number in reversed(numbers):
        members = _find_members(history, number, block)
        own_counts = [u.example_counts[block] for u in members.values() if u.actor == update.actor]
        others = [other for other in members.values() if other.actor != update.actor]
        trainers = [other for other in others if block not in other.buffer_only_blocks]
        min_total = max_total = 0.0
        for other in others:
            weights = _list_full_weights(history, number, block, other)
            max_total += max(weights)
            if other in trainers:
                start = _find_limit_start(history, block, other.actor)
                may_be_limited = start is not None and start < number
                min_total += _compute_min_weight(block, other) if may_be_limited else min(weights)
        count = max(own_counts, default=0) or _find_last_count(history, number, block, update.actor)
        if not history.is_complete:  # a member may have no outcome
            max_total = math.inf
        if count > ratio * min_total:
            low = max(LIMIT_MARGIN * ratio * min_total, _compute_min_weight(block, update) / 2)
            high = max(LIMIT_MARGIN * min(ratio * max_total, count), low)
            exponents = range(math.floor(math.log2(low)), math.floor(math.log2(high)) + 1)
            yield from (2.0**exponent for exponent in exponents)
        is_retained |= len(trainers) + 1 < MASK_MIN_CONTRIBUTORS
        if not is_retained:
            return


def _find_last_count(history: History, number: int, block: str, site: str) -> int:
    """Return the site's example count in its last version before `number`."""
    return max(
        (outcome.version_number, history.updates[key].example_counts[block])
        for key, outcome in history.outcomes.items()
        if key.site == site
        and outcome.version_number
        and outcome.version_number < number
        and key in history.updates
        and block in history.updates[key].example_counts
    )[1]


def _find_members(history: History, number: int, block: str) -> dict[UpdateKey, Submit]:
    return {
        key: update
        for key, update in history.updates.items()
        if block in update.example_counts
        and key in history.outcomes
        and history.outcomes[key].version_number == number
    }


def _compute_min_weight(block: str, update: Submit) -> float:
    return update.example_counts[block] / math.sqrt(1 + ALLOWED_STALENESS)


def _list_latest_numbers(history: History, number: int, update: Submit) -> range:
    """Return the versions that can have been the latest when `update` was masked."""
    key, last_number = UpdateKey(update.actor, update.sequence), number - 1
    if encoded := history.stores.get(key) or history.acceptances.get(key):
        last_number = min(last_number, history.find_max_latest_number(encoded))
    return range(min(history.find_known_number(update, update.actor), last_number), last_number + 1)


def _list_full_weights(history: History, number: int, block: str, update: Submit) -> list[float]:
    numbers = _list_latest_numbers(history, number, update)
    stalenesses = (max(latest - update.base_version, 0) for latest in numbers)
    return [update.example_counts[block] / math.sqrt(1 + staleness) for staleness in stalenesses]


def fit_staleness(
    history: History, number: int, block: str, shares: dict[UpdateKey, float]
) -> dict[UpdateKey, tuple[float, float]]:
    """Return each of `shares` with the permitted weight that explains all of them best."""
    weights = {key: list_weights(history, number, block, history.updates[key]) for key in shares}

    def fit_weights(total: float) -> dict[UpdateKey, tuple[float, float]]:
        return {
            key: (share, min((abs(w - share * total), w) for w in weights[key])[1])
            for key, share in shares.items()
        }

    def compute_error(fit: dict[UpdateKey, tuple[float, float]]) -> float:
        total = sum(weight for _, weight in fit.values())
        return max(abs(share - weight / total) for share, weight in fit.values())

    totals = (weight / share for key, share in shares.items() for weight in weights[key])
    return min(map(fit_weights, totals), key=compute_error)


def may_withhold_sum(history: History, number: int, block: str, updates: Sequence[Submit]) -> bool:
    """Return whether a sealed update can have been lost, or one site can dominate `block`."""
    if any(e.number == number and block in e.blocks for e in history.get_events(SealedLoss)):
        return True
    for members in (updates, [u for u in updates if block not in u.buffer_only_blocks]):
        weights = [list_weights(history, number, block, update) for update in members]
        min_total = sum(map(min, weights))
        if len(members) >= history.rules.get_min_contributors(block) and any(
            max(w) > MAX_WEIGHT_SHARE * (max(w) + min_total - min(w)) for w in weights
        ):
            return True
    return any(_may_be_lost(history, number, update) for update in updates)


def may_dominate_block(
    history: History, number: int, block: str, key: UpdateKey, *, is_member_counted: bool = False
) -> bool:
    """Return whether `key` can dominate `block` in version `number`, beside K other members.

    With `is_member_counted`, it is one of the K.
    """
    weights = {
        member: _list_full_weights(history, number, block, update)
        for member, update in _find_members(history, number, block).items()
    }
    max_weight = max(weights.pop(key, [0]))
    # In an incomplete history, a member may have no outcome.
    if history.is_complete and len(
        weights
    ) + is_member_counted < history.rules.get_min_contributors(block):
        return False
    return max_weight > MAX_WEIGHT_SHARE * (max_weight + sum(map(min, weights.values())))


def _may_be_lost(history: History, number: int, update: Submit) -> bool:
    """Return whether faults can have destroyed the sums of `update`, and prevented a resend."""
    key = UpdateKey(update.actor, update.sequence)
    commits = [event for n, event in history.acknowledgements if n >= number]
    faults = [
        fault
        for fault in history.get_events(Fault)
        if not fault.precedes(update)
        and history.find_max_latest_number(fault) >= number - 1
        and not any(commit.precedes(fault) for commit in commits)
    ]
    if len({worker for fault in faults for worker in fault.workers}) < MIN_LOST_WORKER_COUNT:
        return False
    persistence = history.persistences.get(key)
    if persistence and all(persistence.precedes(fault) for fault in faults if fault.workers):
        return False
    return any(fault.name == SITE_PAUSE_FAULT for fault in faults) or any(
        UpdateKey(event.actor, event.sequence) == key for event in history.get_events(Resume)
    )
