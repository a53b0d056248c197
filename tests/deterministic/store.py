"""A linearizable `MetadataStore` with etcd's failure modes.

A replica can use it while its member reaches a majority. A transaction that timed out may still
apply, even after its process has crashed.
"""

import math

from blockfed.server.coordinator.records import BATCH_PREFIX, PLACEMENT_KEY, STATE_KEY
from blockfed.server.metadata.leadership import LEADER_KEY
from blockfed.server.metadata.store import StoreUnavailableError, TransactionResult

TIMEOUT_SECONDS = 1
_TIMED_OUT = object()
STATE_STEP, BATCH_STEP, PLACEMENT_STEP = "store/state", "store/batch", "store/placement"
STEPS_BY_PREFIX = {STATE_KEY: STATE_STEP, BATCH_PREFIX: BATCH_STEP, PLACEMENT_KEY: PLACEMENT_STEP}


class Consensus:
    """The replicated content."""

    def __init__(self, fabric, members):
        self.values = {}
        self.fabric = fabric
        self.unavailable_until = 0.0
        self.delay_probability = 0.0  # of each request and each reply
        self.write_observers = []  # each is called with a transaction that has just applied
        self._members = members

    def has_quorum(self, node):
        now, is_blocked = self.fabric.scheduler.now, self.fabric.is_blocked
        voter_count = sum(
            member.is_running
            and member.loop.paused_until <= now
            and not (is_blocked(node, member) or is_blocked(member, node))
            for member in self._members
        )
        return voter_count > len(self._members) // 2 and now >= self.unavailable_until

    def get_quorum_latency(self, node):
        latencies = sorted(self.fabric.get_region_latency(node, other) for other in self._members)
        return latencies[len(latencies) // 2]

    def apply(self, transaction):
        actual = {key: self.values.get(key) for key in transaction.expected}
        if actual != transaction.expected:
            return TransactionResult(False, actual)
        prefixes = tuple(transaction.deleted_prefixes)
        for key in [*transaction.deletes, *(k for k in self.values if k.startswith(prefixes))]:
            self.values.pop(key, None)
        self.values.update(transaction.puts)
        for observe in self.write_observers:
            observe(transaction)
        return TransactionResult(True)

    def read_prefix(self, prefix):
        return {key: self.values[key] for key in sorted(self.values) if key.startswith(prefix)}


class SimulatedStore:
    """The `MetadataStore` of one process."""

    def __init__(self, consensus, node):
        self._consensus = consensus
        self._fabric = consensus.fabric
        self._scheduler = consensus.fabric.scheduler
        self._node = node
        self._loop = node.loop

    async def get(self, key):
        value = await self._send(lambda: self._consensus.values.get(key))
        self._node.has_read_state |= key == STATE_KEY
        return value

    async def get_prefix(self, prefix):
        return await self._send(lambda: self._consensus.read_prefix(prefix))

    async def transact(self, transaction):
        keys = [key for key in transaction.puts if key != LEADER_KEY]
        step = next((s for p, s in STEPS_BY_PREFIX.items() for k in keys if k.startswith(p)), None)

        def apply():
            result = self._consensus.apply(transaction)
            if keys:
                verb = "store applies" if result.succeeded else "store rejects"
                self._scheduler.log_event(self._node.name, verb, *keys)
            return result

        return await self._send(apply, step)

    async def _send(self, operation, step=None):
        consensus, scheduler, future = self._consensus, self._scheduler, self._loop.create_future()

        def resolve(value):
            if not future.done():
                future.set_result(value)

        def execute():
            if not self._loop.is_dead or scheduler.draw_chance(0.7):
                result = operation()
                delay = self._draw_delay(step, is_reply=True)
                if delay < TIMEOUT_SECONDS:
                    scheduler.call_later(delay, resolve, result)

        def execute_with_quorum():
            if consensus.has_quorum(self._node):
                execute()
            elif scheduler.draw_chance(0.8):  # it stays in a member's log
                scheduler.call_later(scheduler.draw_seconds(0.1, 4), execute_with_quorum)

        if not self._loop.is_dead and (delay := self._draw_delay(step, is_reply=False)) < math.inf:
            scheduler.call_later(delay, execute_with_quorum)
        timer = self._loop.call_later(TIMEOUT_SECONDS, resolve, _TIMED_OUT)
        try:
            result = await future
        finally:
            timer.cancel()
        if result is _TIMED_OUT:
            raise StoreUnavailableError(f"no reply in {TIMEOUT_SECONDS} s")
        return result

    def _draw_delay(self, step, is_reply):
        delay = self._fabric.draw_latency() + self._consensus.get_quorum_latency(self._node)
        if self._scheduler.draw_chance(self._consensus.delay_probability):
            delay += self._scheduler.draw_seconds(0.1, 15)
        if step:
            delay += self._fabric.report_step(step, is_reply, self._node, self._node, None)
        return delay
