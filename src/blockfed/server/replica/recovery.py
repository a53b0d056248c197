"""A replica's part in exposing an outdated disk, and in the operator's decision about it."""

import contextlib
from collections.abc import Sequence

from blockfed.concurrency import run_all
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Address, Network, Peer, Router
from blockfed.protocol.witnesses import (
    ACCEPT_LOSS,
    REPORT_ATTESTATION,
    Attestation,
    LossAcceptance,
    RecoveryStatus,
    WitnessReply,
    WitnessReport,
)
from blockfed.server.coordinator.recovery.witnesses import WitnessTable
from blockfed.server.coordinator.service import Coordinator
from blockfed.transport.leader import REPORT_TIMEOUT_SECONDS


def add_recovery_routes(
    router: Router,
    witnesses: WitnessTable,
    coordinator: Coordinator,
) -> None:
    async def record_report(peer: Peer, report: WitnessReport) -> WitnessReply:
        witnesses.record_report(peer, report.attestation)
        return WitnessReply(is_relaying=coordinator.connection_prober.is_relaying)

    async def accept_loss(peer: Peer, request: LossAcceptance) -> RecoveryStatus:
        coordinator.accept_loss(peer, request.highest_number)  # may refuse the number
        witnesses.disk_evidence.accept_outdated_disk()
        context = None if coordinator.find_loss() else coordinator.context
        return RecoveryStatus(
            latest_number=context.state_store.state.latest.number if context else None
        )

    router.add_call(REPORT_ATTESTATION, record_report)
    router.add_call(ACCEPT_LOSS, accept_loss)


async def report_attestation(
    network: Network, replicas: Sequence[Address], attestation: Attestation
) -> None:
    """Send `attestation` to each of `replicas` that answers."""
    report = WitnessReport(attestation=attestation)

    async def send_report(address: Address) -> None:
        with contextlib.suppress(RequestError):
            await network.call(address, REPORT_ATTESTATION, report, REPORT_TIMEOUT_SECONDS)

    await run_all(map(send_report, replicas))
