"""The writes to an empty etcd, before there is a state that `StateStore` could load."""

import time
from collections.abc import Mapping

from blockfed.server.coordinator.records import STATE_KEY, WEIGHT_CAPACITY_KEY, ClusterState
from blockfed.server.coordinator.rules.weight_capacity import INITIAL_WEIGHT_CAPACITY
from blockfed.server.coordinator.state.state_store import encode_votes
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.messages import split_puts
from blockfed.server.metadata.store import Transaction

# The workers' files have the epochs of the lost history in their names, and a worker deletes only
# what is older than the leader's epoch. So a restored cluster's epochs start at the Unix time in
# microseconds, which also exceeds those after an earlier restore.
MIN_RESTORED_EPOCH = 10**15


async def write_restored_values(leadership: Leadership, values: Mapping[str, str]) -> None:
    """Write every key of `values` but the state."""
    if leadership.epoch < MIN_RESTORED_EPOCH:
        skipped_epoch_count = max(MIN_RESTORED_EPOCH, time.time_ns() // 1000)
        await leadership.end_term(Transaction(), skipped_epoch_count)
    puts = {key: value.encode() for key, value in values.items() if key != STATE_KEY}
    for transaction in split_puts(puts):
        await leadership.write_transaction(transaction)


async def write_initial_state(
    leadership: Leadership, state: ClusterState, votes: Mapping[str, str], *, needs_capacity: bool
) -> bool:
    """Return False if a voter has restarted since its vote."""
    puts = {STATE_KEY: state.encode()}
    if needs_capacity:
        puts[WEIGHT_CAPACITY_KEY] = INITIAL_WEIGHT_CAPACITY.encode()
    return await leadership.write_transaction(Transaction(encode_votes(votes), puts))
