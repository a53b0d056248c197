"""Has a second worker rebuild each new chunk's digest from its step, while the replicas vote.

The second worker is the owner's backup. A chunk without one on another machine is rebuilt by each
voter, as is one whose second worker fails. See journal/commit-path.md.
"""

import logging
from collections import defaultdict
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from blockfed.concurrency import run_all
from blockfed.model.manifest import StoredChunk
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.versioning import Feature
from blockfed.protocol.workers import VERIFY_STEPS, NewStep, ShardDigests, VerifySteps, WorkerInfo
from blockfed.server.coordinator.context import LeaderContext
from blockfed.server.coordinator.workers.group import (
    COMMAND_TIMEOUT_SECONDS,
    MIN_COMMAND_BYTES_PER_SECOND,
    Assignment,
    WorkerGroup,
)
from blockfed.server.coordinator.workers.placement import Placement

logger = logging.getLogger(__name__)


class Verification(NamedTuple):
    """The steps that one worker verifies."""

    group: WorkerGroup
    verifier: WorkerInfo
    workers: Sequence[WorkerInfo]  # by `NewStep.owner_index`
    steps: Sequence[NewStep]


def select_verifier(context: LeaderContext, placement: Placement, owner: int) -> int | None:
    """Return the index of the worker that verifies the steps of worker `owner`, if any does.

    Another process of the owner's machine suffices only if that machine has every replica too.
    """
    backup, worker = placement.backups[owner], placement.workers[owner]
    if backup is None or not context.state_store.state.supports_feature(Feature.VERIFIED_STEPS):
        return None
    is_single_machine = all(replica.host == worker.address.host for replica in context.replicas)
    is_independent = placement.workers[backup].machine != worker.machine
    return backup if is_independent or is_single_machine else None


def has_late_residuals(context: LeaderContext) -> bool:
    """With several groups, each needs the residuals anyway, and its replicas read them there."""
    is_supported = context.state_store.state.supports_feature(Feature.LATE_RESIDUALS)
    return is_supported and len(context.list_assignments()) == 1


def list_verified_shards(
    context: LeaderContext, placement: Placement, verifier: int, chunks: Mapping[int, StoredChunk]
) -> tuple[ShardDigests, ...]:
    """Return the bases of the steps that worker `verifier` will verify."""
    return tuple(
        ShardDigests(
            owner=placement.workers[owner].address,
            digests={i: chunks[i].digest for i in shard},
        )
        for owner, shard in enumerate(placement.shards)
        if placement.backups[owner] == verifier
        and select_verifier(context, placement, owner) is not None
    )


def plan_verifications(
    context: LeaderContext, assignment: Assignment, changed_chunks: Mapping[int, StoredChunk]
) -> list[Verification]:
    """Divide the last steps of `changed_chunks`, which the workers of `assignment` computed."""
    placement, steps_by_verifier = assignment.placement, defaultdict(list)
    for owner, shard in enumerate(placement.shards):
        if (verifier := select_verifier(context, placement, owner)) is None:
            continue
        has_second_machine = placement.workers[verifier].machine != placement.workers[owner].machine
        holds_residuals = has_second_machine and has_late_residuals(context)
        for index in shard:
            if (stored := changed_chunks.get(index)) and stored.steps:
                residual_digest = stored.residual_digest if holds_residuals else None
                new = NewStep(index, owner, stored.steps[-1], stored.digest, residual_digest)
                steps_by_verifier[verifier].append(new)
    return [
        Verification(assignment.group, placement.workers[verifier], placement.workers, steps)
        for verifier, steps in steps_by_verifier.items()
    ]


async def verify_steps(
    context: LeaderContext, verifications: Sequence[Verification]
) -> list[Verification]:
    """Return those of `verifications` that have succeeded. Raises if a step is wrong."""
    results = await run_all(_run_verification(context, item) for item in verifications)
    return [item for item, is_verified in zip(verifications, results, strict=True) if is_verified]


async def _run_verification(context: LeaderContext, verification: Verification) -> bool:
    group, verifier, workers, steps = verification
    open_round = context.state_store.round
    owners = {new.owner_index: workers[new.owner_index] for new in steps}
    command = VerifySteps(
        sequence_id=context.issue_sequence_id(),
        worker_id=verifier.worker_id,
        owners=owners,
        steps=tuple(steps),
        number=open_round.number,
        has_stored_parent=context.residual_status.stored_digest == open_round.parent.digest,
    )
    size = sum(context.layout.chunks[new.chunk_index].size for new in steps)
    timeout = COMMAND_TIMEOUT_SECONDS + 2 * size / MIN_COMMAND_BYTES_PER_SECOND
    try:
        reply = await context.network.call(verifier.address, VERIFY_STEPS, command, timeout)
    except RequestError as error:
        logger.warning("worker %s has not verified its steps: %s", verifier.address, error)
        if error.code is ErrorCode.PEER_UNREACHABLE:
            group.pool.report_link_failure(verifier.worker_id, error.node or "", str(error))
        return False
    if not reply.chunk_indexes:
        return True
    new = next(new for new in steps if new.chunk_index == reply.chunk_indexes[0])
    owner = workers[new.owner_index]
    detail = (
        f"worker {verifier.address} does not get the digest of chunk {new.chunk_index} from the "
        f"step that worker {owner.address} computed; check the memory of both machines"
    )
    logger.error("%s", detail)
    if context.vote_monitor.has_failed:  # a recomputation has not helped
        group.pool.report_link_failure(verifier.worker_id, owner.worker_id, detail)
    raise RequestError(ErrorCode.INTERNAL_ERROR, detail)
