"""Injects faults. Each schedule enables a random subset, and aims most at protocol steps."""

import asyncio
import contextlib
import math
from typing import NamedTuple

from blockfed.codec.kernels import decode_values, encode_values
from blockfed.concurrency import run_all
from blockfed.model.codec import Payload
from blockfed.protocol import persistence, replicas, sites, workers
from blockfed.protocol.errors import RequestError
from blockfed.protocol.home.messages import POLL_RESULTS, SEND_CALLS
from blockfed.protocol.rpc import Frame, Role
from blockfed.testing.history import events
from blockfed.testing.history.events import OPERATOR
from tests.deterministic.cluster import SYNC_STEP
from tests.deterministic.network import MessageFaults
from tests.deterministic.store import BATCH_STEP, PLACEMENT_STEP, STATE_STEP

# Each names a method of `Injector` that takes a node and a duration.
NODE_FAULTS = (
    "crash_node",
    "cut_power",
    "cut_all_power",
    "pause_node",
    "isolate_node",
    "cut_links",
    "skew_clock",
    "replace_disk",
    "corrupt_file",
    "fill_disk",
    "slow_disk",
    "stop_store",
    "add_worker",
    "drain_worker",
    "delay_message",
    "blend_uploads",
    "exit_sites",
)
MESSAGE_FAULTS = ("loss", "reset", "delay", "duplication", "corruption")
FEATURES = (
    *NODE_FAULTS,
    *MESSAGE_FAULTS,
    "store_delay",
    "full_replica",  # one replica cannot vote, so that every other vote matters
    "twin_site",
    "shared_site_directory",
    "unchecked_client",
    "rollback",
    "lasting_fault",
)
ROUND_STEPS = (
    sites.SUBMIT_UPDATE.path,
    SEND_CALLS.path,
    POLL_RESULTS.path,
    sites.STAGE_CHUNKS.path,
    workers.PREPARE.path,
    workers.FOLD.path,
    workers.BACK_UP_ACCUMULATORS.path,
    BATCH_STEP,
    workers.FINALIZE.path,
    replicas.VOTE.path,
    SYNC_STEP,
    STATE_STEP,
    sites.READ_CHUNKS.path,
    workers.RECONCILE.path,
)
RECOVERY_STEPS = (
    workers.LIST_ACCUMULATORS.path,
    workers.ASSIGN.path,
    workers.READ_ACCUMULATORS.path,
    PLACEMENT_STEP,
    replicas.READ_CHAIN.path,
    persistence.PERSIST_UPDATE.path,
    persistence.PERSIST_CHUNKS.path,
    persistence.RESTAGE.path,
    persistence.READ_PERSISTED.path,
)
SINGLE_NODE_FAULTS = ("crash_node", "cut_power", "pause_node", "isolate_node", "drain_worker")
# Of the message at which a fault is aimed, so that the fault takes effect before it arrives.
DELAY_PROBABILITIES = {"delay_message": 1, "replace_disk": 0.7, "blend_uploads": 0.7}
STEP_TIMEOUT_SECONDS = 4
MAX_FAULT_SEQUENCE_COUNT = 4  # that run concurrently
MAX_WORKER_COUNT = 5


class _Trigger(NamedTuple):
    step: str
    is_reply: bool
    fault: str
    fired: asyncio.Future


class Injector:
    def __init__(self, cluster, workload, auditor, features, steps=None):
        self.fault_count = 0
        self.healed_at = 0.0  # every fault so far has ended by then
        self._cluster = cluster
        self._workload = workload
        self._auditor = auditor
        self._features = features
        self._scheduler = cluster.scheduler
        self._random = cluster.scheduler.random
        self._fabric = cluster.fabric
        self._steps = steps or [
            *self._random.sample(ROUND_STEPS, self._random.randint(1, 6)),
            *self._random.sample(RECOVERY_STEPS, self._random.randint(0, 2)),
        ]
        self._triggers = []
        self._exit_tasks = []
        self._old_images = {}  # by replica
        self._fabric.step_observers.append(self._observe_step)

    async def inject_faults(self, seconds):
        """Inject faults for `seconds`, and return once all of them have ended."""
        rate = self._scheduler.draw_seconds(0.002, 0.05)
        enabled = [name for name in MESSAGE_FAULTS if name in self._features]
        self._fabric.faults = MessageFaults(**dict.fromkeys(enabled, rate))
        self._cluster.consensus.delay_probability = rate * ("store_delay" in self._features)
        self._auditor.is_void_justified |= bool(enabled) or self._cluster.config.worker_count == 1
        if "full_replica" in self._features:
            self.fill_disk(self._cluster.replicas[-1], seconds)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                sequence_count = self._random.randint(1, MAX_FAULT_SEQUENCE_COUNT)
                await run_all(self._inject_node_faults() for _ in range(sequence_count))
        self._triggers.clear()
        self._fabric.faults = MessageFaults()
        self._cluster.consensus.delay_probability = 0
        while self._scheduler.now < self.healed_at:
            await asyncio.sleep(self.healed_at - self._scheduler.now)

    @contextlib.contextmanager
    def inject_lasting_fault(self):
        """Disable a minority of the replicas and all workers but one. Rounds must still commit."""
        cluster, auditor = self._cluster, self._auditor
        if "lasting_fault" not in self._features or not auditor.state:
            yield
            return
        auditor.is_void_justified = True
        spare_count = len(cluster.replicas) // 2 - len(auditor.list_corrupt_replicas())
        leader = cluster.find_leader()
        nodes = sorted(cluster.replicas, key=lambda node: node is not leader)[:spare_count]
        running_workers = [node for node in cluster.workers if node.is_running]
        nodes += running_workers[1:2] + cluster.mask_nodes[:1]
        for node in nodes:
            faults = [self.isolate_node, self.cut_off_sites]
            fault = self._random.choice(faults + [self.fill_disk] * (node in cluster.replicas))
            self._scheduler.log_event(node.name, "FAULT", fault.__name__, "until the next commits")
            fault(node, math.inf)
        yield
        self._scheduler.log_event("injector", "FAULT", "ends")
        self._fabric.blocked_until.clear()
        for node in nodes:
            node.disk.full_until = 0

    async def _inject_node_faults(self):
        names = [name for name in NODE_FAULTS if name in self._features]
        max_gap_seconds = self._random.choice([1, 4, 10])
        await asyncio.sleep(self._random.choice([0, 1, 1, 2]) if names else math.inf)
        while True:
            name = self._random.choice(names)
            if self._scheduler.draw_chance(0.2):
                self._inject(name, [])
            else:
                step = self._random.choice(self._steps)
                is_reply = step != SYNC_STEP and self._scheduler.draw_chance(0.5)
                trigger = _Trigger(step, is_reply, name, asyncio.get_running_loop().create_future())
                self._triggers.append(trigger)
                await asyncio.wait([trigger.fired], timeout=STEP_TIMEOUT_SECONDS)
                self._triggers.remove(trigger)
            await asyncio.sleep(self._scheduler.draw_seconds(0.01, max_gap_seconds))

    def _observe_step(self, step, is_reply, caller, callee, message):
        if step == STATE_STEP and is_reply and self._scheduler.draw_chance(0.3):
            node = self._random.choice(self._cluster.replicas)
            self._old_images[node] = node.disk.read_durable_image()
        delay = 0
        for trigger in self._triggers:
            is_match = (step, is_reply) == (trigger.step, trigger.is_reply)
            if not is_match or trigger.fired.done() or isinstance(message, RequestError):
                continue
            if self._scheduler.draw_chance(0.6):
                trigger.fired.set_result(None)
                self._inject(trigger.fault, [caller, callee])
                if self._scheduler.draw_chance(DELAY_PROBABILITIES.get(trigger.fault, 0.1)):
                    delay = self._scheduler.draw_seconds(0.3, 10)
        return delay

    def _inject(self, name, participants):
        cluster = self._cluster
        nodes = [*cluster.replicas, *cluster.workers, *(s.node for s in self._workload.sites)]
        nodes += cluster.mask_nodes
        if name in ("replace_disk", "corrupt_file"):
            nodes = cluster.replicas
        elif name == "drain_worker":
            nodes = cluster.workers
        elif name == "fill_disk":
            nodes = [*cluster.replicas, *cluster.workers]
        nodes = [node for node in nodes if node.is_running]
        targets = [*participants, *participants[-1:] * 2, cluster.find_leader()]
        if (target := self._random.choice(targets)) in nodes and self._scheduler.draw_chance(0.8):
            nodes = [target]
        if nodes:
            node, seconds = self._random.choice(nodes), self._scheduler.draw_seconds(0.05, 10)
            self.fault_count += 1
            self._auditor.is_void_justified |= (
                self.fault_count > 1 or name not in SINGLE_NODE_FAULTS
            )
            self.healed_at = max(self.healed_at, self._scheduler.now + seconds)
            self._scheduler.log_event(node.name, "FAULT", name, f"for {seconds:.2f} s")
            getattr(self, name)(node, seconds)

    def crash_node(self, node, seconds, image=None):
        node.crash(image)
        self._scheduler.call_later(seconds, node.start)

    def cut_power(self, node, seconds):
        image = node.disk.draw_power_loss_image()
        for other in self._fabric.nodes.values():
            if other.disk is node.disk and other.is_running:
                self.crash_node(other, seconds, image)

    def cut_all_power(self, _, seconds):
        for node in [*self._cluster.replicas, *self._cluster.workers]:
            if node.is_running:
                self.cut_power(node, seconds * self._random.uniform(0.1, 1))

    def pause_node(self, node, seconds):
        node.loop.paused_until = max(node.loop.paused_until, self._scheduler.now + seconds)

    def isolate_node(self, node, seconds):
        """Cut `node` off from the other servers, in one direction or in both."""
        servers = [*self._cluster.replicas, *self._cluster.workers, *self._cluster.mask_nodes]
        self._block_links(node, [server for server in servers if server is not node], seconds)
        if node.peer.role is Role.REPLICA and seconds < math.inf:
            now = self._scheduler.now
            event = events.Isolation(
                actor=OPERATOR, started_at=now, finished_at=now + seconds, replicas={node.name}
            )
            self._workload.events.append(event)

    def cut_off_sites(self, node, seconds):
        """Make a worker unreachable for sites only, or a replica for workers only."""
        is_worker = node.peer.role is Role.WORKER
        others = (
            [site.node for site in self._workload.sites] if is_worker else self._cluster.workers
        )
        self._block_links(node, others, seconds)

    def cut_links(self, node, seconds):
        others = [other for other in self._fabric.nodes.values() if other is not node]
        others = self._random.sample(others, self._random.randint(1, len(others)))
        self._block_links(node, others, seconds)

    def skew_clock(self, node, _):
        node.clock_skew_seconds = self._random.choice([-1, 1]) * self._scheduler.draw_seconds(
            1, 1e6
        )

    def replace_disk(self, node, seconds):
        """Restart a replica with an empty or an old disk."""
        if self._may_corrupt(node):
            digests = self._auditor.destroyed_digests.setdefault(node, set())
            digests.update(self._auditor.read_intact_files(node))
            image = self._random.choice([{}, self._old_images.get(node, {})])
            self.crash_node(node, seconds * self._random.choice([0.1, 1]), image)

    def corrupt_file(self, node, _):
        if self._may_corrupt(node) and (paths := list(node.disk.read_durable_image())):
            path = self._random.choice(paths)
            self._auditor.record_corruption(node, path)
            node.disk.corrupt_file(path)

    def fill_disk(self, node, seconds):
        node.disk.full_until = max(node.disk.full_until, self._scheduler.now + seconds)

    def slow_disk(self, node, seconds):
        node.disk.slow_until = self._scheduler.now + seconds

    def stop_store(self, _, seconds):
        self._cluster.consensus.unavailable_until = self._scheduler.now + seconds

    def add_worker(self, *_):
        if len(self._cluster.workers) < MAX_WORKER_COUNT:
            self._cluster.add_worker()

    def drain_worker(self, node, seconds):
        def restart_later():
            self.healed_at = max(self.healed_at, self._scheduler.now + seconds)
            self._scheduler.call_later(seconds, node.start)

        self._cluster.drain_worker(node, restart_later)

    def exit_sites(self, _, seconds):
        """End every site's process once it has persisted its updates, as a batch job does."""

        async def persist_and_exit(site):
            await site.persist_updates()
            self.healed_at = max(self.healed_at, self._scheduler.now + seconds)
            self.crash_node(site.node, seconds)

        for site in self._workload.sites:
            if site.node.is_running and site.node.service:
                self._exit_tasks.append(site.node.loop.create_task(persist_and_exit(site)))

    def have_sites_restarted(self):
        """Return whether every exit, which can outlast the other faults, has ended."""
        have_exited = all(task.done() or task.get_loop().is_dead for task in self._exit_tasks)
        return have_exited and all(site.node.is_running for site in self._workload.sites)

    def delay_message(self, *_):
        """`_observe_step` delays the message of the step."""

    def blend_uploads(self, *_):
        """Repeat the latest uploads with other values, as a site's faulty second process would."""
        layout = self._fabric.layout
        for node, *upload in list(self._fabric.recent_uploads):
            if node.is_running:
                node.loop.create_task(_upload_negated_frames(layout, node.network, *upload))

    def _may_corrupt(self, node):
        """Return whether the replicas that have lost data would still be a minority."""
        if not self._auditor.state:
            return False
        corrupt_replicas = {node, *self._auditor.list_corrupt_replicas()}
        return len(corrupt_replicas) <= len(self._cluster.replicas) // 2

    def _block_links(self, node, others, seconds):
        directions = self._random.choice([(1,), (-1,), (1, -1), (1, -1)])
        blocked_until, end = self._fabric.blocked_until, self._scheduler.now + seconds
        for link in ((node, other)[::direction] for other in others for direction in directions):
            blocked_until[link] = max(blocked_until.get(link, 0), end)


async def _upload_negated_frames(layout, network, address, grant, frames):
    async def generate_frames():
        for index, content, encoding in frames:
            chunk = layout.chunks[index]
            values = decode_values(Payload(encoding, chunk.value_count, memoryview(content)))
            declared = chunk.select_encoding(grant.declaration.encoding or chunk.upload_encoding)
            negated = encode_values(-values, declared.precision)
            yield Frame(index, negated.content, negated.encoding)

    with contextlib.suppress(RequestError):
        await network.upload(address, sites.STAGE_CHUNKS, grant, generate_frames(), timeout=10)
