"""Issues attestations, and verifies those that workers, sites and other replicas return."""

import hmac
from collections.abc import Collection

from blockfed.concurrency import Signal, get_monotonic_time
from blockfed.coordinator.history import VersionHistory
from blockfed.coordinator.state import ClusterState
from blockfed.metadata.evidence import DiskEvidence
from blockfed.model.manifest import VersionId
from blockfed.model.record import Digest, compute_digest
from blockfed.protocol.rpc import Peer, Role
from blockfed.protocol.witnesses import Attestation

# A worker reports 2 s after its last contact with a leader, and a waiting site every second.
REPORT_TIMEOUT_SECONDS = 3


class WitnessTable:
    """The verified attestations that no leader on this replica has found in its history yet."""

    def __init__(self, key: bytes, disk_evidence: DiskEvidence | None = None) -> None:
        """Only replicas have `key`, so a witness can repeat an attestation but not invent one."""
        self.changed = Signal()
        self.disk_evidence = disk_evidence or DiskEvidence()  # empty with an external etcd
        self._key = key
        self._attestations: dict[str, Attestation] = {}  # by witness
        self._attesting_workers: set[str] = set()
        self._created_at = get_monotonic_time()

    def issue_attestation(
        self, state: ClusterState, version: VersionId | None = None
    ) -> Attestation:
        """Attest that `version`, by default the latest of `state`, is committed."""
        attestation = Attestation.model_construct(
            cluster_id=_compute_cluster_id(state),
            version=version or state.latest,
            disk_generations=self.disk_evidence.member_generations,
            signature="",
        )
        return attestation.replace(signature=self._compute_signature(attestation))

    def record_report(self, peer: Peer, attestation: Attestation | None) -> None:
        """Record what `peer` has seen. An attestation with an invalid signature has no effect."""
        if attestation and hmac.compare_digest(
            attestation.signature, self._compute_signature(attestation)
        ):
            if peer.role is Role.WORKER:
                self._attesting_workers.add(peer.name)
            witness = f"{peer.role}/{peer.name}"
            if attestation.supersedes(self._attestations.get(witness)):
                self._attestations[witness] = attestation
            self.disk_evidence.record_generations(attestation.disk_generations, witness)
            self.changed.notify()

    async def wait_for_witnesses(self, worker_names: Collection[str]) -> None:
        """Let witnesses report to a new process, until each of these workers has attested."""
        timeout = self._created_at + REPORT_TIMEOUT_SECONDS - get_monotonic_time()
        if timeout > 0:
            await self.changed.wait_until(
                lambda: self._attesting_workers.issuperset(worker_names), timeout
            )

    def find_missing_versions(self, state: ClusterState, history: VersionHistory) -> dict[str, int]:
        """Return, by witness, an attested number that the chain up to `state.latest` lacks.

        A deposed leader's `state` also lacks versions. Its next write fails.
        """
        self._attestations = {
            witness: attestation
            for witness, attestation in self._attestations.items()
            if _is_missing(attestation, state, history)
        }
        return {witness: a.version.number for witness, a in self._attestations.items()}

    def _compute_signature(self, attestation: Attestation) -> Digest:
        version = attestation.version
        fields = [attestation.cluster_id, str(version.number), version.digest]
        fields += (f"{disk_id}={n}" for disk_id, n in sorted(attestation.disk_generations.items()))
        return hmac.digest(self._key, " ".join(fields).encode(), "sha256").hex()


def _is_missing(attestation: Attestation, state: ClusterState, history: VersionHistory) -> bool:
    number, digest = attestation.version.number, attestation.version.digest
    if number <= state.latest.number and history.get_digest(number) in (digest, None):
        return False
    is_loss_accepted = any(first <= number <= last for first, last in state.lost_versions)
    return not is_loss_accepted and attestation.cluster_id == _compute_cluster_id(state)


def _compute_cluster_id(state: ClusterState) -> Digest:
    """An outdated disk keeps the grant key, and a restore replaces it."""
    return compute_digest(f"cluster ID {state.grant_key}".encode())
