"""Removals of the mechanisms behind the design's invariants 1-9, which the simulation must detect.

Each mutation replaces named attributes of the production code. A replacement fails if its target
has been renamed, and the test fails if the mutation no longer has an effect.
"""

import asyncio
import contextlib
import pkgutil
from collections.abc import Callable
from dataclasses import dataclass, replace
from unittest import mock

import numpy as np

from blockfed.client import chunk_io
from blockfed.codec.summation import WeightedSum
from blockfed.protocol import replicas, sites, workers
from blockfed.protocol.errors import RefusalReason, RequestError
from blockfed.protocol.home.messages import HomeReply
from blockfed.protocol.sites import SequenceId
from blockfed.server.metadata.leadership import LEADER_KEY
from blockfed.server.metadata.store import StoreUnavailableError, TransactionResult
from tests.deterministic.config import BASE_PROBE
from tests.deterministic.store import BATCH_STEP, STATE_STEP


@dataclass(frozen=True)
class Mutation:
    wrappers: dict[str, Callable]  # by qualified name: a function of the original and its arguments
    expected_failure: str  # a regular expression
    features: tuple[str, ...] = ()  # the faults and the steps at which the mechanism matters
    steps: tuple[str, ...] = ()

    @contextlib.contextmanager
    def apply(self):
        with contextlib.ExitStack() as stack:
            stack.enter_context(mock.patch.object(chunk_io, "IS_NATIVE", False))  # C has no hooks
            for name, wrapper in self.wrappers.items():
                stack.enter_context(mock.patch(name, _bind(wrapper, pkgutil.resolve_name(name))))
            yield


def _bind(wrapper, original):
    return lambda *arguments, **options: wrapper(original, *arguments, **options)


def _return_constant(value):
    return lambda *_, **__: value


async def _ignore_lost_accumulators(original, context, group):
    return await original(context, group) or {}


def _read_missing_as_zero(original, accumulators, chunk, batch_id):
    try:
        return original(accumulators, chunk, batch_id)
    except RequestError:
        return WeightedSum(np.zeros(chunk.size // 4, np.float32))


def _fold_in_place(original, parent, *arguments):
    result = original(parent, *arguments)
    if parent is not None:
        parent.values[:] = result.values
    return result


def _is_leader_write(transaction):
    return LEADER_KEY in transaction.puts and len(transaction.puts) > 1


async def _skip_leader_comparison(original, store, transaction):
    if _is_leader_write(transaction):
        expected = {key: value for key, value in transaction.expected.items() if key != LEADER_KEY}
        result = await original(store, replace(transaction, expected=expected))
        return replace(result, actual={**transaction.expected, **result.actual})
    return await original(store, transaction)


async def _report_timeout_as_success(original, store, transaction):
    try:
        return await original(store, transaction)
    except StoreUnavailableError:
        if not _is_leader_write(transaction):
            raise
        return TransactionResult(succeeded=True)


async def _apply_reconcile_out_of_order(original, worker, peer, command):
    worker._accumulators.remove_obsolete(command.replace(sequence_id=SequenceId(2**31, 0)))
    return await original(worker, peer, command)


async def _collect_candidates(original, version_store, _latest_number):
    await original(version_store, 2**31)


def _allow_duplicates(original, *arguments):
    refusal = original(*arguments)
    return None if refusal and refusal.reason is RefusalReason.DUPLICATE_UPDATE else refusal


async def _ignore_older_outcomes(original, history, latest, *arguments):
    outcome = await original(history, latest, *arguments)
    return outcome if outcome and outcome.version_number == latest.manifest.number else None


async def _never_resend_after_acceptance(original, sender):
    await original(sender)
    sender._upload_chunks = lambda *_: asyncio.Event().wait()


async def _overwrite_staged_chunk(original, staging, upload, chunk, *arguments, **options):
    staging._remove_chunks(upload, lambda index: index == chunk.index)
    await original(staging, upload, chunk, *arguments, **options)


def _ignore_rollback_when_checking(original, open_round, state, *arguments):
    return original(open_round, state.replace(min_base_version=0), *arguments)


async def _share_earlier_offer(original, service, peer, request):
    """The home worker answers from a reply that the leader gave before the request arrived."""
    if request.path != sites.GET_VERSION.path:
        return await original(service, peer, request)
    message = sites.VersionRequest.decode(request.message_json)
    replies = vars(service).setdefault("replies", {})
    if reply := replies.get(key := message.replace(attestation=None).encode()):
        offer = sites.VersionOffer.decode(reply.message_json)
        offer = offer.replace(modalities=tuple(BASE_PROBE.get_modalities(peer.name)))
        return reply.replace(message_json=offer.model_dump_json())
    if (reply := await original(service, peer, request)).shared_json:
        replies[key] = reply
    return reply


async def _declare_update_again(original, service, peer, request):
    """The home worker hides its first outcome, and passes that update on under another ID."""
    if request.path != sites.SUBMIT_UPDATE.path:
        return await original(service, peer, request)
    update_id = sites.SubmitRequest.decode(request.message_json).declaration.update_id
    if update_id in (committed_ids := vars(service).setdefault("committed_ids", set())):
        message_json = request.message_json.replace(update_id, update_id[::-1])
        return await original(service, peer, request.replace(message_json=message_json))
    reply = await original(service, peer, request)
    if not committed_ids and '"state":"committed"' in reply.message_json:
        committed_ids.add(update_id)
        return HomeReply()
    return reply


TRANSACT = "tests.deterministic.store.SimulatedStore.transact"
CHECK_DECLARATION = "blockfed.server.coordinator.rules.round.OpenRound.check_declaration"
ANSWER_CALL = "blockfed.server.worker.home.HomeService.answer_call"
CONSTANT_TAGS = {
    f"blockfed.protocol.home.tags.compute_{kind}_tag": _return_constant("0" * 64)
    for kind in ("request", "reply")
}

MUTATIONS = {
    "1_missing_parent_reads_as_empty": Mutation(
        {
            "blockfed.server.coordinator.rounds.assignment._locate_accumulators": (
                _ignore_lost_accumulators
            ),
            "blockfed.server.worker.accumulators.Accumulators.get_sum": _read_missing_as_zero,
        },
        "P[346]",
        ("cut_all_power",),
        (workers.FINALIZE.path,),
    ),
    "1_accumulators_are_mutable": Mutation(
        {"blockfed.server.worker.shard.add_terms": _fold_in_place},
        "P[36]",
        ("crash_node",),
        (workers.FOLD.path,),
    ),
    "2_writes_do_not_compare_the_leader_key": Mutation(
        {TRANSACT: _skip_leader_comparison},
        "P[1367]|Forked|head accumulators",
        ("delay_message", "pause_node"),
        (BATCH_STEP, STATE_STEP),
    ),
    "2_unknown_outcome_is_not_resolved": Mutation(
        {TRANSACT: _report_timeout_as_success},
        "P[1367]|Forked|forked|head accumulators",
        ("delay_message", "stop_store"),
        (STATE_STEP,),
    ),
    "3_reconcile_ignores_its_stamp": Mutation(
        {"blockfed.server.worker.service.Worker._apply_reconcile": _apply_reconcile_out_of_order},
        "head accumulators",
        ("duplication", "delay"),
    ),
    "4_commit_ignores_incarnations": Mutation(
        {"blockfed.server.coordinator.state.state_store.encode_votes": _return_constant({})},
        "P1",
        ("replace_disk", "full_replica"),
        (replicas.VOTE.path,),
    ),
    "4_vote_does_not_pin_chunks": Mutation(
        {
            "blockfed.server.replica.version_store.VersionStore._collect_garbage": (
                _collect_candidates
            )
        },
        "P1",
    ),
    "4_vote_does_not_sync_chunks": Mutation(
        {"blockfed.server.replica.chunk_store.ChunkStore.sync_chunks": _return_constant(None)}, "P1"
    ),
    "5_counted_bases_need_not_increase": Mutation(
        {CHECK_DECLARATION: _allow_duplicates}, "P3", ("twin_site",)
    ),
    "6_retry_is_validated_again": Mutation(
        {"blockfed.server.coordinator.state.state_store.find_outcome": _ignore_older_outcomes}, "P7"
    ),
    "6_accepted_is_treated_as_final": Mutation(
        {
            "blockfed.site.submission.upload.UpdateSender.wait_until_accepted": (
                _never_resend_after_acceptance
            )
        },
        "liveness",
        ("cut_all_power",),
        (workers.FINALIZE.path,),
    ),
    "7_identity_ignores_content": Mutation(
        {"blockfed.model.checksum.xxh3_64_intdigest": _return_constant(0)},
        "P[36]",
        ("blend_uploads", "reset"),
        (sites.STAGE_CHUNKS.path,),
    ),
    "7_staged_chunks_are_mutable": Mutation(
        {"blockfed.server.worker.staging.Staging.add_chunk": _overwrite_staged_chunk},
        "P[36]",
        ("blend_uploads",),
        (workers.FOLD.path,),
    ),
    "8_rollback_allows_earlier_bases": Mutation(
        {CHECK_DECLARATION: _ignore_rollback_when_checking}, "P2", ("rollback",)
    ),
    "9_home_worker_shares_an_earlier_offer": Mutation(
        {ANSWER_CALL: _share_earlier_offer, **CONSTANT_TAGS}, "P1.* as the latest version after"
    ),
    "9_home_worker_has_an_update_counted_twice": Mutation(
        {ANSWER_CALL: _declare_update_again, CHECK_DECLARATION: _allow_duplicates, **CONSTANT_TAGS},
        "P3",
    ),
}

# Each validates an accepted update again. Only the schedules of revalidation.py change the inputs.
REVALIDATION_MUTATIONS = {
    name: Mutation(
        {f"blockfed.server.{target}": _return_constant(value)}, "acceptance: .*" + reason
    )
    for name, target, value, reason in [
        (
            "permissions",
            "coordinator.state.state_store.StateStore.find_acceptance",
            None,
            "not_permitted",
        ),
        (
            "guard",
            "coordinator.rules.acceptances.Acceptance.matches_content",
            False,
            "max_.*_ratio",
        ),
        ("weight_limit", "masks.previous_limits.PreviousLimits.get_limit", 0, "invalid_envelope"),
    ]
}
