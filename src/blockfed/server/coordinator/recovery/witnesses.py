"""Issues attestations, and verifies those that workers, sites and other replicas return.

The leader signs the latest version, the first number after any loss, the number of actions, the
last one's digest and each etcd disk's generation. Workers and sites store and return that
attestation. A disk below it does not start without the absent replicas, and a history that lacks
its version or actions suspends the service.
"""

from collections import deque
from collections.abc import Collection, Sequence

from blockfed.concurrency import get_monotonic_time
from blockfed.model.ledger import Action
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.witnesses import Attestation, AttestationClaims, get_restore_order
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.history import read_unless_lost
from blockfed.server.coordinator.state.state_store import StateStore
from blockfed.server.metadata.evidence import DiskEvidence

# A worker reports 2 s after its last contact with a leader, and a waiting site every second.
REPORT_TIMEOUT_SECONDS = 3
CACHED_ATTESTATION_COUNT = 32


class WitnessTable:
    """The verified attestations that no leader on this replica has found in its history yet."""

    def __init__(self, keys: Sequence[bytes], disk_evidence: DiskEvidence | None = None) -> None:
        """Only replicas have `keys`, so a witness can repeat an attestation but not invent one.

        The first key signs. The caller changes `keys` in place when the authority is rotated.
        """
        self.disk_evidence = disk_evidence or DiskEvidence()  # empty with an external etcd
        self.changed = self.disk_evidence.changed
        self.keys = keys
        self._attestations: dict[str, Attestation] = {}  # by witness
        # With their witnesses, by action digest. A witness's next report does not replace these.
        self._unverified_actions: dict[Digest, tuple[str, AttestationClaims]] = {}
        self._lost_actions: dict[Digest, tuple[str, AttestationClaims]] = {}
        self._attesting_workers: set[str] = set()
        self._created_at = get_monotonic_time()

    def attest_state(self, state_store: StateStore) -> Attestation:
        """Attest the latest version and the audit log."""
        state, actions = state_store.state, state_store.actions
        digest = _compute_action_digest(actions[-1]) if actions else None
        return self.issue_attestation(
            state, state.latest, state_store.action_count, digest, state_store.epoch
        )

    def issue_attestation(
        self,
        state: ClusterState,
        version: VersionId,
        action_count: int = 0,
        action_digest: Digest | None = None,
        epoch: int = 0,
    ) -> Attestation:
        claims = AttestationClaims.model_construct(
            cluster_id=_compute_cluster_id(state),
            version=version,
            disk_generations=self.disk_evidence.member_generations,
            action_count=action_count,
            action_digest=action_digest,
            first_valid_number=state.first_valid_number,
            epoch=epoch,
        )
        return Attestation.sign_claims(claims, self.keys[0])

    def record_report(self, peer: Peer, attestation: Attestation | None) -> None:
        """Record what `peer` has seen. An attestation with an invalid signature has no effect."""
        if attestation and any(map(attestation.is_signed_with, self.keys)):
            if peer.role is Role.WORKER:
                self._attesting_workers.add(peer.name)
            witness = f"{peer.role}/{peer.name}"
            if attestation.supersedes(self._attestations.get(witness)):
                self._attestations[witness] = attestation
            if digest := attestation.claims.action_digest:
                self._unverified_actions.setdefault(digest, (witness, attestation.claims))
            self.disk_evidence.record_generations(attestation.claims.disk_generations, witness)
            self.changed.notify()

    async def wait_for_witnesses(self, worker_names: Collection[str]) -> None:
        """Let witnesses report to a new process, until each of these workers has attested."""
        timeout = self._created_at + REPORT_TIMEOUT_SECONDS - get_monotonic_time()
        if timeout > 0:
            await self.changed.wait_until(
                lambda: self._attesting_workers.issuperset(worker_names), timeout
            )

    def find_missing_versions(self, state_store: StateStore) -> dict[str, int]:
        """Return, by witness, the number in an attestation that `state_store` contradicts.

        A deposed leader's state also lacks versions. Its next write fails. A replica with a
        divergent etcd history is a witness too, of changes that may follow any version.
        """
        self._attestations = {
            witness: attestation
            for witness, attestation in self._attestations.items()
            if _is_missing(attestation.claims, state_store)
        }
        numbers = {witness: a.claims.version.number for witness, a in self._attestations.items()}
        for witness, claims in self._lost_actions.values():
            if _is_binding(claims, state_store):
                numbers[witness] = max(claims.version.number, numbers.get(witness, 0))
        state = state_store.state
        accepted_number = state.lost_versions[-1][1] if state.lost_versions else -1
        for name, number in self.disk_evidence.find_forks(accepted_number).items():
            witness = f"{Role.REPLICA}/{name}"
            numbers[witness] = max(number, state.latest.number, numbers.get(witness, 0))
        return numbers

    async def verify_actions(self, state_store: StateStore) -> None:
        """Compare each attested action with the one that has its sequence number in the log.

        After a loss, the log may have grown to the attested length with other actions.
        """
        for digest, (witness, claims) in list(self._unverified_actions.items()):
            if _is_binding(claims, state_store):
                try:
                    action = await _find_action(claims, state_store)
                except RequestError:
                    continue  # the next call reads the record again
                if action and _compute_action_digest(action) != digest:
                    self._lost_actions[digest] = witness, claims
                    self.changed.notify()
            self._unverified_actions.pop(digest, None)


class AttestationCache:
    """The recent attestations of one term. Every site returns one of them with each request."""

    def __init__(self, witnesses: WitnessTable, state_store: StateStore) -> None:
        self._witnesses = witnesses
        self._state_store = state_store
        self._inputs: object = None
        self._issued: deque[Attestation] = deque(maxlen=CACHED_ATTESTATION_COUNT)  # newest first
        self._returned: deque[tuple[str, str]] = deque(maxlen=CACHED_ATTESTATION_COUNT)

    def attest_state(self) -> Attestation:
        state_store, witnesses = self._state_store, self._witnesses
        generations = dict(witnesses.disk_evidence.member_generations)
        inputs = state_store.state, state_store.action_count, generations, witnesses.keys[0]
        if inputs != self._inputs:
            attestation = witnesses.attest_state(state_store)
            if not self._issued or attestation != self._issued[0]:
                self._issued.appendleft(attestation)
        self._inputs = inputs
        return self._issued[0]

    def is_redundant(self, attestation: Attestation) -> bool:
        """Return whether this term has issued `attestation`, and has already had it returned."""
        if (key := (attestation.signature, attestation.content)) in self._returned:
            return True
        if any(key == (issued.signature, issued.content) for issued in self._issued):
            self._returned.appendleft(key)
        return False


async def _find_action(claims: AttestationClaims, state_store: StateStore) -> Action | None:
    """Return None if the log is shorter than in `claims`, or if the action's ledger is lost."""
    sequence, parent = claims.action_count - 1, state_store.round.parent
    actions = (*parent.ledger.actions, *state_store.actions)
    if sequence < parent.ledger.action_count - len(parent.ledger.actions):
        for number in range(claims.version.number + 1, parent.manifest.number):
            record = await read_unless_lost(state_store.history, number)
            if record and record.ledger.action_count > sequence:
                actions = record.ledger.actions
                break
    return next((action for action in actions if action.sequence == sequence), None)


def _compute_action_digest(action: Action) -> Digest:
    """Without the arguments, whose encoding may differ between etcd and a ledger."""
    fields = action.sequence, action.created_at, action.actor, action.command
    return compute_digest(repr(fields).encode())


def _is_missing(claims: AttestationClaims, state_store: StateStore) -> bool:
    state, number = state_store.state, claims.version.number
    if (
        number <= state.latest.number
        and state_store.history.get_digest(number) in (claims.version.digest, None)
        and claims.action_count <= state_store.action_count
    ):
        return False
    return _is_binding(claims, state_store)


def _is_binding(claims: AttestationClaims, state_store: StateStore) -> bool:
    """Return whether `claims` is from after the last restore and the last accepted loss."""
    state = state_store.state
    return not state.is_loss_accepted(claims.version.number) and (
        claims.cluster_id == _compute_cluster_id(state)
        or claims.restore_order > get_restore_order(state.first_valid_number, state_store.epoch)
        # Each start from the directories of `blockfed init` has a new ID, without a restore.
        or (not state.may_be_restored and claims.version.number > 0)
    )


def _compute_cluster_id(state: ClusterState) -> Digest:
    """An outdated disk keeps the grant key, and a restore replaces it."""
    return compute_digest(f"cluster ID {state.grant_key}".encode())
