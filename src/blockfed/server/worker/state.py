"""What the coordinator has told a worker, and the checks of requests against it."""

import math

from blockfed.concurrency import get_monotonic_time
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.replicas import RECONCILE_TIMEOUT_SECONDS
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.sites import Grant, SequenceId
from blockfed.protocol.witnesses import Attestation
from blockfed.protocol.workers import (
    Command,
    Reconcile,
    ShardCommand,
    WorkerInfo,
)
from blockfed.security.grants import is_grant_authentic
from blockfed.security.revocation import check_list_age, check_revocation
from blockfed.server.worker.shard import Shard


class WorkerState:
    def __init__(self, info: WorkerInfo) -> None:
        self.info = info
        self.shard: Shard | None = None
        self.mirror: WorkerInfo | None = None
        self.reconcile: Reconcile | None = None  # the newest one
        self.attestation: Attestation | None = None  # of the highest version
        self.reader_list_id: SequenceId | None = None  # None: each valid certificate may read
        self._reader_credentials: frozenset[str] = frozenset()
        self._epoch = 0
        self._reconciled_at = -math.inf
        # A grant below this sequence ID is valid only if it is among the live IDs.
        self._live_sequence_id = SequenceId(0, 0)
        self._live_upload_ids: frozenset[SequenceId] = frozenset()

    def record_reconcile(self, command: Reconcile) -> bool:
        """Return False, and change nothing, unless `command` is the newest one."""
        if self.reconcile and command.sequence_id <= self.reconcile.sequence_id:
            return False
        self.reconcile, self._reconciled_at = command, get_monotonic_time()
        if command.attestation.supersedes(self.attestation):
            self.attestation = command.attestation
        if command.reader_list_id is None or command.reader_credentials is not None:
            self.reader_list_id = command.reader_list_id
            self._reader_credentials = frozenset(command.reader_credentials or ())
        if command.live_upload_ids is not None:
            self._live_sequence_id = command.sequence_id
            self._live_upload_ids = frozenset(command.live_upload_ids)
        return True

    def has_leader(self, grace_seconds: float = 0) -> bool:
        silent_seconds = get_monotonic_time() - self._reconciled_at
        return silent_seconds < RECONCILE_TIMEOUT_SECONDS + grace_seconds

    def get_revoked_ids(self) -> tuple[str, ...] | None:
        return self.reconcile.revoked_credentials if self.reconcile else None

    def check_peer(self, peer: Peer) -> None:
        check_revocation(peer, self.get_revoked_ids(), get_monotonic_time() - self._reconciled_at)
        if peer.role is Role.SITE and not self._is_listed(peer):  # retryable: this list may lag
            detail = f"this node has no registration of {peer.role} {peer.name!r}"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)

    async def is_reader_registered(self, peer: Peer) -> bool:
        check_list_age(get_monotonic_time() - self._reconciled_at)  # infinite after a restart
        return self._is_listed(peer)

    def _is_listed(self, peer: Peer) -> bool:
        return self.reader_list_id is None or peer.credential_id in self._reader_credentials

    def check_grant(self, peer: Peer, grant: Grant) -> None:
        is_authentic = self.reconcile and is_grant_authentic(grant, self.reconcile.grant_key)
        if not is_authentic or (peer.role is Role.SITE and grant.site != peer.name):
            raise RequestError(ErrorCode.FORBIDDEN, f"the grant was not issued to {peer.name!r}")
        if (name := grant.claims.group_name) != self.info.group_name:
            detail = f"the grant is for group {name!r}, not {self.info.group_name!r}"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)  # a restart has changed the group

    def get_grant_key(self) -> str:
        if self.reconcile is None:
            raise RequestError(ErrorCode.UNAVAILABLE, "this worker has not reached the cluster yet")
        return self.reconcile.grant_key

    def is_upload_obsolete(self, upload_id: SequenceId) -> bool:
        return upload_id < self._live_sequence_id and upload_id not in self._live_upload_ids

    def is_persisted_obsolete(self, persisted_id: SequenceId) -> bool:
        if self.reconcile is None or persisted_id > self.reconcile.sequence_id:
            return False
        return persisted_id not in self.reconcile.persisted_id_set

    def fence_command(self, command: Command) -> None:
        if command.worker_id != self.info.worker_id:
            raise RequestError(ErrorCode.STALE_COMMAND, "the command is for an earlier process")
        if command.sequence_id.epoch < self._epoch:
            detail = f"epoch {command.sequence_id.epoch} is older than epoch {self._epoch}"
            raise RequestError(ErrorCode.STALE_COMMAND, detail)
        self._epoch = command.sequence_id.epoch

    def get_shard(self, command: ShardCommand) -> Shard:
        self.fence_command(command)
        if self.shard is None or self.shard.id != command.assignment_id:
            detail = f"assignment {command.assignment_id} is not the current one"
            raise RequestError(ErrorCode.MISSING_STATE, detail)
        return self.shard
