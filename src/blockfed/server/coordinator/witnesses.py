"""Issues attestations, and verifies those that workers, sites and other replicas return."""

from collections.abc import Collection, Sequence

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.witnesses import Attestation, AttestationClaims
from blockfed.server.coordinator.state import ClusterState
from blockfed.server.coordinator.state_store import StateStore
from blockfed.server.metadata.evidence import DiskEvidence

# A worker reports 2 s after its last contact with a leader, and a waiting site every second.
REPORT_TIMEOUT_SECONDS = 3


class WitnessTable:
    """The verified attestations that no leader on this replica has found in its history yet."""

    def __init__(self, keys: Sequence[bytes], disk_evidence: DiskEvidence | None = None) -> None:
        """Only replicas have `keys`, so a witness can repeat an attestation but not invent one.

        The first key signs. The caller changes `keys` in place when the authority is rotated.
        """
        self.changed = Signal()
        self.disk_evidence = disk_evidence or DiskEvidence()  # empty with an external etcd
        self._keys = keys
        self._attestations: dict[str, Attestation] = {}  # by witness
        self._attesting_workers: set[str] = set()
        self._created_at = get_monotonic_time()

    def issue_attestation(
        self, state: ClusterState, action_count: int, version: VersionId | None = None
    ) -> Attestation:
        """Attest `action_count` actions, and `version`: by default, the latest of `state`."""
        claims = AttestationClaims.model_construct(
            cluster_id=_compute_cluster_id(state),
            version=version or state.latest,
            disk_generations=self.disk_evidence.member_generations,
            action_count=action_count,
        )
        return Attestation.sign_claims(claims, self._keys[0])

    def record_report(self, peer: Peer, attestation: Attestation | None) -> None:
        """Record what `peer` has seen. An attestation with an invalid signature has no effect."""
        if attestation and any(map(attestation.is_signed_with, self._keys)):
            if peer.role is Role.WORKER:
                self._attesting_workers.add(peer.name)
            witness = f"{peer.role}/{peer.name}"
            if attestation.supersedes(self._attestations.get(witness)):
                self._attestations[witness] = attestation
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

        A deposed leader's state also lacks versions. Its next write fails.
        """
        self._attestations = {
            witness: attestation
            for witness, attestation in self._attestations.items()
            if _is_missing(attestation.claims, state_store)
        }
        return {witness: a.claims.version.number for witness, a in self._attestations.items()}


def _is_missing(claims: AttestationClaims, state_store: StateStore) -> bool:
    state, number = state_store.state, claims.version.number
    if (
        number <= state.latest.number
        and state_store.history.get_digest(number) in (claims.version.digest, None)
        and claims.action_count <= state_store.action_count
    ):
        return False
    return not state.is_loss_accepted(number) and claims.cluster_id == _compute_cluster_id(state)


def _compute_cluster_id(state: ClusterState) -> Digest:
    """An outdated disk keeps the grant key, and a restore replaces it."""
    return compute_digest(f"cluster ID {state.grant_key}".encode())
