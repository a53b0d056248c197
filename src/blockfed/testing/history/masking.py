"""What secure aggregation permits beyond plaintext rounds: other weights, and further holds."""

import math
from collections.abc import Sequence

from blockfed.site.policy import ALLOWED_STALENESS
from blockfed.testing.history.events import Fault, Resume, SealedLoss, Submit
from blockfed.testing.history.index import History, UpdateKey
from blockfed.testing.history.probe import MAX_WEIGHT_SHARE

MIN_LOST_WORKER_COUNT = 2  # an owner and its backup
SITE_PAUSE_FAULT = "pause_sites"  # keeps an open client from resending


def list_weights(history: History, number: int, block: str, update: Submit) -> list[float]:
    """Return the permitted weights. A site that has held `block` may have been given a limit."""
    weights = _list_full_weights(history, number, block, update)
    if weights and any(
        key.site == update.actor
        and block in outcome.held_blocks
        and (held_number := outcome.version_number or number) < number
        and may_dominate_block(history, held_number, block, key, is_member_counted=True)
        for key, outcome in history.outcomes.items()
    ):
        minimum = update.example_counts[block] / math.sqrt(1 + ALLOWED_STALENESS)
        exponents = range(math.ceil(math.log2(minimum)), math.ceil(math.log2(max(weights))))
        weights += [minimum, *(2.0**exponent for exponent in exponents)]
    return weights


def _list_full_weights(history: History, number: int, block: str, update: Submit) -> list[float]:
    """Return the weight for each version that can have been the latest when `update` was masked."""
    key, last_number = UpdateKey(update.actor, update.sequence), number - 1
    if encoded := history.stores.get(key) or history.acceptances.get(key):
        last_number = min(last_number, history.find_max_latest_number(encoded))
    first_number = min(history.find_known_number(update, update.actor), last_number)
    stalenesses = (max(n - update.base_version, 0) for n in range(first_number, last_number + 1))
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
        for member, update in history.updates.items()
        if block in update.example_counts
        and member in history.outcomes
        and history.outcomes[member].version_number == number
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
