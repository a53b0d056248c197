"""What secure aggregation permits beyond plaintext rounds: other weights, and further holds."""

import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from blockfed.testing.history.events import Disconnect, Fault, Resume, SealedLoss, Submit
from blockfed.testing.history.index import History, UpdateKey
from blockfed.testing.history.probe import MAX_WEIGHT_SHARE

MAX_SKIPPED_ROUNDS = 12  # between two holds that refuse a site, and after them
MAX_SKIPPED_ROUNDS_FOR_ABSENT_SITES = 1  # after the last hold, if the site has dominated none
MIN_LOST_WORKER_COUNT = 2  # an owner and its backup


class _Member(NamedTuple):
    """An update in a block's sum. The history leaves its weight open between two bounds."""

    key: UpdateKey
    update: Submit
    min_weight: float  # 0 if the update has no outcome, and may not be a member
    min_weight_if_member: float
    max_weight: float


def _list_weights(history: History, number: int, block: str, update: Submit) -> list[float]:
    """Return the weight for each version that can have been the latest when `update` was masked."""
    key, last_number = UpdateKey(update.actor, update.sequence), number - 1
    if encoded := history.stores.get(key) or history.acceptances.get(key):
        last_number = min(last_number, history.find_max_latest_number(encoded))
    known_number = history.find_known_number(history.remaskings.get(key, update), update.actor)
    first_number = min(max(update.base_version, known_number), last_number)
    stalenesses = (max(n - update.base_version, 0) for n in range(first_number, last_number + 1))
    return [update.example_counts[block] / math.sqrt(1 + staleness) for staleness in stalenesses]


def fit_staleness(
    history: History, number: int, block: str, shares: dict[UpdateKey, float]
) -> dict[UpdateKey, tuple[float, float]]:
    """Return each of `shares` with the permitted weight that explains all of them best."""
    weights = {key: _list_weights(history, number, block, history.updates[key]) for key in shares}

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
    if any(
        loss.number == number
        and block in loss.blocks
        and (not loss.is_from_ledger or any(_may_be_lost(history, number, u) for u in updates))
        for loss in history.get_events(SealedLoss)
    ):
        return True
    for members in (updates, [u for u in updates if block not in u.buffer_only_blocks]):
        weights = [_list_weights(history, number, block, update) for update in members]
        min_total = sum(map(min, weights))
        if len(members) >= history.rules.get_min_contributors(block) and any(
            max(w) > MAX_WEIGHT_SHARE * (max(w) + min_total - min(w)) for w in weights
        ):
            return True
    return False


def may_exclude_update(history: History, number: int, block: str, update: Submit) -> bool:
    """Return whether the round after `number` may refuse `update`, so that `block` advances.

    The block's last two or more rounds with K members must be holds with a dominant site. This
    site must have dominated one, or else be absent from the last while two sites have dominated
    and at most `MAX_SKIPPED_ROUNDS_FOR_ABSENT_SITES` rounds have followed it.
    The last must have K other members of which none dominates, and `update` must dominate all of
    its members that remain without the dominant ones.
    """
    weight = max(_list_weights(history, number + 1, block, update))
    min_count, site = history.rules.get_min_contributors(block), update.actor
    for last_number in _list_last_holds(history, number, block):
        if not any(
            _may_both_be_holds(history, (previous_number, last_number), block)
            for previous_number in _list_last_holds(history, last_number - 1, block)
        ):
            continue
        dominant_sites = {
            member.key.site
            for hold_number in {last_number, *_collect_holds(history, last_number - 1, block)}
            for members in _list_sums(history, hold_number, block)
            for member in _remove_balanced_members(members)
        }
        sums = _list_sums(history, last_number, block)
        is_member = any(member.update.actor == site and member.min_weight for member in sums[0])
        is_recent = number - last_number <= MAX_SKIPPED_ROUNDS_FOR_ABSENT_SITES
        if site not in dominant_sites and (is_member or len(dominant_sites) < 2 or not is_recent):
            continue
        for members in sums[: 1 if block in update.buffer_only_blocks else 2]:
            others = [member for member in members if member.update.actor != site]
            balanced = _find_balanced_members(members)
            min_total = max(
                sum(member.min_weight for member in balanced if member.update.actor != site),
                sum(sorted(member.min_weight for member in others)[:min_count]),
            )
            if _may_be_released(others, min_count) and _is_dominant(weight, min_total):
                return True
    return False


def _may_both_be_holds(history: History, numbers: tuple[int, int], block: str) -> bool:
    """An update without an outcome is a possible member of several rounds, but was in only one."""
    min_count = history.rules.get_min_contributors(block)
    sums = [members for number in numbers for members in _list_sums(history, number, block)]
    keys = {member.key for members in sums for member in members}
    dominant_keys = {m.key for ms in sums for m in ms if _may_dominate_sum(m, ms, min_count)}
    return len(keys) >= 2 * min_count and len(dominant_keys) >= 2


def _may_dominate_sum(member: _Member, members: Sequence[_Member], min_count: int) -> bool:
    """Return whether `member` can dominate the certain `members`, filled up to `min_count`."""
    others = [other for other in members if other is not member]
    weights = [other.min_weight for other in others if other.min_weight]
    possible_weights = sorted(
        other.min_weight_if_member for other in others if not other.min_weight
    )
    weights += possible_weights[: max(0, min_count - 1 - len(weights))]
    return len(weights) + 1 >= min_count and _is_dominant(member.max_weight, sum(weights))


def _is_dominant(weight: float, other_total: float) -> bool:
    return weight > MAX_WEIGHT_SHARE * (weight + other_total)


def _find_balanced_members(members: Sequence[_Member]) -> list[_Member]:
    """Return the largest set of the lightest `members` in which certainly none dominates."""
    remaining = sorted(members, key=lambda member: member.max_weight)
    while remaining:
        min_total = sum(member.min_weight for member in remaining)
        if not any(_is_dominant(m.max_weight, min_total - m.min_weight) for m in remaining):
            break
        remaining.pop()
    return remaining


def _remove_balanced_members(members: Sequence[_Member]) -> list[_Member]:
    balanced = _find_balanced_members(members)
    return [member for member in members if member not in balanced]


def _may_be_released(members: Sequence[_Member], min_count: int) -> bool:
    """Return whether `min_count` or more of `members` can have a sum without a dominant one."""
    for largest in members:
        weights = [
            member.max_weight
            for member in members
            if member is not largest and member.min_weight <= largest.max_weight
        ]
        if len(weights) + 1 >= min_count and not _is_dominant(largest.min_weight, sum(weights)):
            return True
    return False


def _collect_holds(history: History, number: int, block: str) -> set[int]:
    """Return the rounds that can be in an uninterrupted series of holds up to `number`."""
    numbers, pending_numbers = set[int](), [number]
    while pending_numbers:
        new_numbers = set(_list_last_holds(history, pending_numbers.pop(), block)) - numbers
        numbers |= new_numbers
        pending_numbers += [new_number - 1 for new_number in new_numbers]
    return numbers


def _list_last_holds(history: History, number: int, block: str) -> Iterator[int]:
    """Yield each hold with a dominant site that can be the last with K members up to `number`."""
    min_count = history.rules.get_min_contributors(block)
    for candidate in range(number, max(0, number - MAX_SKIPPED_ROUNDS - 1), -1):
        outcomes = (o for o in history.outcomes.values() if o.version_number == candidate)
        if any(block in outcome.counted_blocks for outcome in outcomes):
            return
        sums = _list_sums(history, candidate, block)
        if any(len(members) >= min_count and _remove_balanced_members(members) for members in sums):
            yield candidate
        if sum(member.min_weight > 0 for member in sums[0]) >= min_count:
            return


def _list_sums(history: History, number: int, block: str) -> list[list[_Member]]:
    """Return the members of the sum of the buffers in round `number`, then of the parameters."""
    members = []
    for key, update in history.updates.items():
        outcome = history.outcomes.get(key)
        is_possible = not (outcome or history.is_complete) and (
            max(update.base_version, history.find_known_number(update)) < number
        )
        is_certain = outcome is not None and outcome.version_number == number
        if block in update.example_counts and (is_certain or is_possible):
            weights = _list_weights(history, number, block, update)
            min_weight = min(weights) if is_certain else 0
            members.append(_Member(key, update, min_weight, min(weights), max(weights)))
    return [members, [m for m in members if block not in m.update.buffer_only_blocks]]


def _may_be_lost(history: History, number: int, update: Submit) -> bool:
    """Return whether the site was offline between a loss of two workers and version `number`."""
    commits = [event for n, event in history.acknowledgements if n >= number]

    def may_affect_round(event: Fault | Disconnect) -> bool:
        return not (event.precedes(update) or any(commit.precedes(event) for commit in commits))

    faults = [
        fault
        for fault in history.get_events(Fault)
        if fault.workers
        and may_affect_round(fault)
        and history.find_max_latest_number(fault) >= number - 1
    ]
    persistence = history.persistences.get(UpdateKey(update.actor, update.sequence))
    if persistence and all(persistence.precedes(fault) for fault in faults):
        return False
    for disconnect in history.get_events(Disconnect):
        if disconnect.site == update.actor and may_affect_round(disconnect):
            end = _find_reconnection(history, disconnect)
            workers = {w for f in faults if not (end and end.precedes(f)) for w in f.workers}
            if len(workers) >= MIN_LOST_WORKER_COUNT:
                return True
    return False


def _find_reconnection(history: History, disconnect: Disconnect) -> Disconnect | Resume | None:
    """Return an event at whose end the site has a running client again."""
    if disconnect.is_pause:
        return disconnect
    resumptions = (e for e in history.get_events(Resume) if e.actor == disconnect.site)
    return next((event for event in resumptions if disconnect.precedes(event)), None)
