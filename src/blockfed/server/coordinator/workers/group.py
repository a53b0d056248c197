"""A set of workers among which every chunk has an owner. It knows no round and no etcd value."""

import math
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Call, Reply
from blockfed.protocol.sites import Routing, SequenceId
from blockfed.protocol.workers import AnyCommand, WorkerInfo
from blockfed.server.coordinator.rules.uploads import UploadQueue
from blockfed.server.coordinator.workers.admission import Admission
from blockfed.server.coordinator.workers.balance import Balancer
from blockfed.server.coordinator.workers.fallback import FallbackGate
from blockfed.server.coordinator.workers.placement import Placement
from blockfed.server.coordinator.workers.pool import WorkerPool

# A command's timeout catches only a worker that is slow but still answers reconciles.
COMMAND_TIMEOUT_SECONDS = 20
MIN_COMMAND_BYTES_PER_SECOND = 20e6
# Before accumulators that cannot be copied count as lost. Each machine adds one, as each attempt
# may suspend only one.
MAX_ASSIGNMENT_ATTEMPTS = 5
SUSPENSION_SECONDS = 60  # of a whole group that keeps the others from committing
MAX_REPLY_DELAY_SECONDS = 2  # below the timeout of a site's stall check


@dataclass(frozen=True)
class Assignment:
    """A placement that every worker in it has acknowledged."""

    id: SequenceId
    group: "WorkerGroup"
    placement: Placement
    admission: Admission
    balancer: Balancer


class WorkerGroup:
    def __init__(
        self, name: str, region: str | None, pool: WorkerPool, uploads: UploadQueue
    ) -> None:
        self.name, self.region = name, region
        self.pool = pool
        self.uploads = uploads
        self.is_active = False  # it gets uploads: from its first placement until its loss
        self.is_recovering = False  # still collecting the grants of earlier leaders
        self.sites: set[str] = set()  # those that have used it in the open round
        self.displaced_sites: set[str] = set()  # those that used it when it was last lost
        self.unreachable_at: dict[str, float] = {}  # by site: its last report of every worker
        self.fallback_gate = FallbackGate()
        self.suspended_until = -math.inf
        self.failure_count = 0  # of its steps, since the last batch or commit
        self.assignment: Assignment | None = None
        self.open_batch_id: SequenceId | None = None
        self.admission_signal = Signal()  # an upload may be admissible
        self.assignment_signal = Signal()  # `assignment` has changed
        self.eligible_at = get_monotonic_time()  # when a worker was last known to be eligible
        self.probed_at = -math.inf  # when the followers last reported on it, while it was silent
        self.assignment_attempt_count = 0  # since the last success
        self.is_assignment_valid = False

    @property
    def routing(self) -> Routing | None:
        return self.assignment.placement.routing if self.assignment else None

    def can_stage_update(self) -> bool:
        workers = self.assignment.placement.workers if self.assignment else ()
        return all(map(self.pool.can_stage_update, workers))

    def is_assigned_to(self, worker_ids: set[str]) -> bool:
        assignment = self.assignment if self.is_assignment_valid else None
        return (
            assignment is not None
            and assignment.placement.worker_ids == worker_ids
            and assignment.placement.shares == self.pool.get_shares(worker_ids)
        )

    async def wait_for_replacement(self) -> None:
        """Delay the reply to a stalled site while a worker of its routing does not answer."""

        def is_routing_usable() -> bool:
            worker_ids = self.assignment.placement.worker_ids if self.assignment else ()
            is_usable = bool(worker_ids) and all(map(self.pool.is_answering, worker_ids))
            return is_usable or not self.is_active  # then another group serves the site

        await self.assignment_signal.wait_until(is_routing_usable, MAX_REPLY_DELAY_SECONDS)

    def may_copy_accumulators(self) -> bool:
        return self.assignment_attempt_count <= MAX_ASSIGNMENT_ATTEMPTS + self._count_machines()

    def suspend_workers(self) -> None:
        """Have the group count as lost, as long as another one serves."""
        self.suspended_until, self.failure_count = get_monotonic_time() + SUSPENSION_SECONDS, 0

    @contextmanager
    def reassign_on_error(self) -> Iterator[None]:
        """Enclose commands whose failure leaves the state of a worker unknown."""
        try:
            yield
        except RequestError as error:
            self.is_assignment_valid = False
            self.failure_count += error.code is not ErrorCode.NO_QUORUM  # which affects all groups
            if self.failure_count > 2 * MAX_ASSIGNMENT_ATTEMPTS + self._count_machines():
                self.suspend_workers()
            raise
        self.is_assignment_valid = True

    def _count_machines(self) -> int:
        return len({member.info.machine for member in self.pool.members.values()})

    @contextmanager
    def open_batch(self, batch_id: SequenceId) -> Iterator[None]:
        """Have the workers keep the accumulators of a batch that is not recorded yet."""
        self.open_batch_id = batch_id
        try:
            yield
        finally:
            self.open_batch_id = None

    async def send_commands(
        self,
        workers: Iterable[WorkerInfo],
        endpoint: Call[AnyCommand, Reply],
        build_command: Callable[[int, WorkerInfo], AnyCommand],
        bytes_per_worker: float = 0,
    ) -> list[Reply]:
        """Send each worker `build_command(index, worker)`. The first failure ends all."""
        timeout = COMMAND_TIMEOUT_SECONDS + bytes_per_worker / MIN_COMMAND_BYTES_PER_SECOND
        commands = [build_command(index, worker) for index, worker in enumerate(workers)]
        return await self.pool.send_commands(endpoint, commands, timeout)
