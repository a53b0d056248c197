"""What secure aggregation permits beyond plaintext rounds: other weights, and further holds."""

import math
from collections.abc import Iterable, Iterator, Sequence

from blockfed.testing.history.events import Disconnect, Fault, Resume, SealedLoss, Submit
from blockfed.testing.history.index import History, UpdateKey
from blockfed.testing.history.probe import MAX_WEIGHT_SHARE

MAX_SKIPPED_ROUNDS = 12  # between two holds that refuse a site, and after them
MIN_LOST_WORKER_COUNT = 2  # an owner and its backup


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

    The block's last two rounds with K members, up to `number`, must be holds. The site must
    dominate the K or more other members of the last that remain without any dominant one, both with
    its largest weight in the holds and with that of `update`.
    """
    return any(
        _dominates_holds(history, (earlier, last, number), block, update)
        for last in _list_last_rounds(history, number, block)
        for earlier in _list_last_rounds(history, last - 1, block)
    )


def _list_last_rounds(history: History, number: int, block: str) -> Iterator[int]:
    """Yield `number`, and each earlier one that only rounds with too few members follow."""
    for candidate in range(number, max(0, number - MAX_SKIPPED_ROUNDS - 1), -1):
        yield candidate
        if len(_find_members(history, candidate, block)) >= history.rules.get_min_contributors(
            block
        ):
            return


def _dominates_holds(
    history: History, numbers: tuple[int, int, int], block: str, update: Submit
) -> bool:
    earlier_number, number, latest_number = numbers
    members, earlier_members = (_find_members(history, n, block) for n in (number, earlier_number))
    if _has_advanced(history, block, members | earlier_members):
        return False
    weights = {key.site: _list_weights(history, number, block, u) for key, u in members.items()}
    old_weights = weights.get(update.actor, [math.inf]) + list(
        _list_held_weights(history, earlier_number, block, update.actor)
    )
    weight = min(max(old_weights), max(_list_weights(history, latest_number + 1, block, update)))
    others = sorted((w for site, w in weights.items() if site != update.actor), key=max)
    min_count = history.rules.get_min_contributors(block)

    def is_dominant(value: float, totals: Iterable[float]) -> bool:
        return value > MAX_WEIGHT_SHARE * (value + sum(totals))

    while len(others) > min_count and is_dominant(max(others[-1]), map(min, others[:-1])):
        others.pop()
    # The leader removes dominant sites in descending order, and stops at the first other one.
    trainers = [weights[u.actor] for u in members.values() if block not in u.buffer_only_blocks]
    has_balanced_superset = any(
        min(w) > max(old_weights)
        and not is_dominant(max(w), (min(x) for x in trainers if max(x) < min(w)))
        for w in trainers
    )
    if history.is_complete and (  # else a member may have no outcome
        min(len(others), len(earlier_members)) < min_count
        or has_balanced_superset
        or any(is_dominant(min(w), (max(x) for x in others if x is not w)) for w in others)
    ):
        return False
    return is_dominant(weight, map(min, others))


def _has_advanced(history: History, block: str, members: dict[UpdateKey, Submit]) -> bool:
    return any(
        block in history.outcomes[key].counted_blocks and block not in member.buffer_only_blocks
        for key, member in members.items()
    )


def _list_held_weights(history: History, number: int, block: str, site: str) -> Iterator[float]:
    """Yield the weights of `site` in the consecutive holds with K members that end at `number`."""
    for candidate in range(number, 0, -1):
        members = _find_members(history, candidate, block)
        if _has_advanced(history, block, members):
            return
        if len(members) >= history.rules.get_min_contributors(block) or not history.is_complete:
            for key, member in members.items():
                if key.site == site:
                    yield from _list_weights(history, candidate, block, member)


def _find_members(history: History, number: int, block: str) -> dict[UpdateKey, Submit]:
    return {
        key: update
        for key, update in history.updates.items()
        if block in update.example_counts
        and key in history.outcomes
        and history.outcomes[key].version_number == number
    }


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
