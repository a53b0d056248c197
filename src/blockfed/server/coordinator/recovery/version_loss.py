"""Suspends the service while the history lacks a committed version, until an operator decides.

Besides the cases in docs/runbooks.md, an old disk stays undetected in these:

- The disk is from between two restores, and the witnesses have statements only from a leader of
  release 0.3.0 or earlier.
- The disk is from before a restore, and the only witness is a replica whose restore had no higher
  `--highest-version` than a restore or `accept-loss` on the old disks.
"""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Sequence
from typing import NoReturn

from blockfed.concurrency import run_until_first
from blockfed.model.ledger import Action
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import VoteRequest
from blockfed.protocol.rpc import Address, Network, Peer
from blockfed.protocol.sites import SequenceId
from blockfed.server.coordinator.recovery.restore import build_successor, expire_invitations
from blockfed.server.coordinator.recovery.witnesses import WitnessTable
from blockfed.server.coordinator.state.audit import build_action
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.coordinator.state.votes import collect_votes
from blockfed.server.metadata.leadership import LeadershipLostError

MAX_EXTRA_VERSION_COUNT = 10_000
ACTION_CHECK_INTERVAL_SECONDS = 0.5
# Workers refuse the epochs of the lost history, and sites hold grants with their sequence IDs.
SKIPPED_EPOCH_COUNT = 1_000_000

# `remove_divergent_members` of a supervisor
MemberRemover = Callable[[int | None], Awaitable[None]]

logger = logging.getLogger(__name__)


class VersionLoss(Record):
    number: int  # the highest committed version that the history is known to lack
    witness: str

    def __str__(self) -> str:
        return (
            f"{self.witness} proves that version {self.number} was committed, but the replicas' "
            "history lacks it or later changes, so the service is suspended; run "
            "`blockfed restore` or `blockfed version accept-loss`"
        )


class LossGuard:
    """Compares one term's history with the witnesses' attestations."""

    def __init__(self, witnesses: WitnessTable, state_store: StateStore) -> None:
        self.loss: VersionLoss | None = None  # as stored in etcd
        self._witnesses = witnesses
        self._state_store = state_store
        self._acceptance: tuple[int, Action] | None = None
        self._declared_loss: VersionLoss | None = None  # by an operator, without a witness

    def find_loss(self) -> VersionLoss | None:
        """Return the highest missing version, even if it is not stored in etcd yet."""
        numbers = self._witnesses.find_missing_versions(self._state_store)
        losses = [VersionLoss(number=n, witness=witness) for witness, n in numbers.items()]
        known_losses = filter(None, [self.loss, self._declared_loss, *losses])
        return max(known_losses, key=lambda loss: loss.number, default=None)

    def accept_loss(self, operator: Peer, highest_number: int) -> None:
        """Give up the numbers up to `highest_number`, unless the history has passed them."""
        loss, latest_number = self.find_loss(), self._state_store.state.latest.number
        if self._is_accepted(loss) if loss else highest_number < latest_number:
            return
        kind, number = ("attested", loss.number) if loss else ("latest", latest_number)
        if not 0 <= highest_number - number <= MAX_EXTRA_VERSION_COUNT:
            raise RequestError(
                ErrorCode.BAD_REQUEST,
                f"the highest version must be between the {kind} version {number} and "
                f"{number + MAX_EXTRA_VERSION_COUNT}; got {highest_number}",
            )
        if loss is None:  # the witness of an outdated disk need not have seen a lost version
            witness = f"{operator.role}/{operator.name}"
            self._declared_loss = VersionLoss(number=highest_number, witness=witness)
        action = build_action(operator, "version accept-loss", highest_number=highest_number)
        self._acceptance = highest_number, action
        self._witnesses.changed.notify()

    async def detect_loss(self) -> NoReturn:
        """End the term once a version is missing. Every later term then starts suspended."""
        await run_until_first(
            self._witnesses.changed.wait_until(lambda: self.find_loss() is not None),
            self._verify_actions(),
        )
        await self._store_loss()
        raise LeadershipLostError(str(self.loss))

    async def _verify_actions(self) -> NoReturn:
        while True:
            await self._witnesses.verify_actions(self._state_store)
            await asyncio.sleep(ACTION_CHECK_INTERVAL_SECONDS)

    async def resolve_loss(
        self,
        network: Network,
        replicas: Sequence[Address],
        remove_members: MemberRemover | None,
    ) -> None:
        """Return if no version is missing. Otherwise, end the term once an operator accepts it."""
        if value := await self._state_store.read_version_loss():
            self.loss = VersionLoss.decode(value)
        may_have_absent_voters = True
        while loss := self.find_loss():
            if loss != self.loss:
                await self._store_loss()
            elif self._is_accepted(loss):
                state = self._state_store.state
                if remove_members:
                    await remove_members(state.lost_versions[-1][1])
                await self._skip_lost_numbers(network, replicas)
                # The lost history may have had a restore or an accepted loss, with the same skip.
                count = max(SKIPPED_EPOCH_COUNT, time.time_ns() // 1000 - self._state_store.epoch)
                await self._state_store.end_suspended_term(count)
            elif self._acceptance:
                await self._store_acceptance(*self._acceptance)
                self._acceptance = None
            elif remove_members and may_have_absent_voters:  # one may return before the decision
                await remove_members(None)
                may_have_absent_voters = False
            else:
                await self._witnesses.changed.wait()

    def _is_accepted(self, loss: VersionLoss) -> bool:
        return self._state_store.state.is_loss_accepted(loss.number)

    async def _store_loss(self) -> None:
        loss = self.find_loss()
        assert loss is not None
        await self._state_store.save_version_loss(loss.encode())
        self.loss = loss
        logger.error("%s", loss)

    async def _store_acceptance(self, highest_number: int, action: Action) -> None:
        sites = expire_invitations(self._state_store.registry.values())
        await self._state_store.save_suspended_sites(sites)
        await self._state_store.change_state(
            lambda state: state.mark_accepted_loss(highest_number), action
        )

    async def _skip_lost_numbers(self, network: Network, replicas: Sequence[Address]) -> None:
        """Repeat the latest content until neither the version nor its parent has a lost number."""
        state_store = self._state_store
        latest_number = state_store.state.latest.number
        # At least one commit: it refuses the bases of both histories, and logs the acceptance.
        target_number = max(latest_number + 1, state_store.state.lost_versions[-1][1] + 2)
        while (number := state_store.round.number) <= target_number:
            evaluations = await state_store.evaluation_history.build_evaluations(
                state_store.state, state_store.round.parent, state_store.evaluations
            )
            record = build_successor(
                state_store.round.parent,
                latest_number,
                state_store.actions,
                evaluations,
            )
            # The term's own sequence numbers are positive, and a bootstrap precedes any loss.
            sequence_id = SequenceId(self._state_store.epoch, number - (1 << 62))
            request = VoteRequest(sequence_id=sequence_id, record=record, routing=None)
            await state_store.commit_version(
                record, await collect_votes(network, replicas, request)
            )
