"""Runs one replica, with its etcd member, from its directory."""

import asyncio
import logging
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from blockfed.concurrency import run_until_first
from blockfed.protocol.announcements import CONFIRM_RETIREMENT, GET_MASK_CERTIFICATES, Announcement
from blockfed.protocol.studies.catalog import KnownStudies, Study
from blockfed.resources import count_cores
from blockfed.security.authority import AUTHORITY_DIRECTORY_NAME, CertificateAuthority
from blockfed.security.self_renewals import keep_reporting_renewals, store_renewal
from blockfed.server.cluster.data_directory import REPLICA_LOCK_FILE_NAME, hold_lock
from blockfed.server.cluster.external_etcd import get_key_prefix, retain_external_etcd
from blockfed.server.cluster.keys import build_replica_renewers, follow_authorities
from blockfed.server.cluster.replica_secrets import ReplicaSecrets
from blockfed.server.cluster.shutdown import wait_for_shutdown
from blockfed.server.cluster.study_launcher import StudyLauncher
from blockfed.server.cluster.study_replica import serve_study_replica
from blockfed.server.dashboard.service import add_dashboard
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import ReplicaConfig
from blockfed.server.metadata.binary import find_etcd_binary
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.member import MemberSupervisor
from blockfed.server.metadata.threaded_store import open_threaded_store
from blockfed.server.monitoring.metrics import monitor_replica
from blockfed.server.monitoring.traffic.service import TrafficService
from blockfed.server.replica.enrollment import add_enrollment_routes
from blockfed.server.replica.etcd_copies import maintain_etcd_copies
from blockfed.server.replica.mask_certificates import fetch_mask_certificates
from blockfed.server.replica.revocations import RevocationSynchronizer
from blockfed.server.replica.service import Replica
from blockfed.server.replica.study_catalog import add_catalog_routes
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.leader import LeaderClient
from blockfed.transport.runtime import tune_process
from blockfed.transport.tls import Credentials
from blockfed.transport.tunnel import TunnelNetwork

# Most of them wait for the disk. The default on 2 cores is 6, of which a vote's read-back takes 4.
DISK_THREAD_COUNT = min(count_cores() + 12, 32)

logger = logging.getLogger(__name__)


def run_replica(
    directory: Path, data_directory: Path | None = None, region: str | None = None
) -> None:
    """Run until SIGTERM or SIGINT."""
    config = read_record(directory / nodes.REPLICA_FILE_NAME, ReplicaConfig)
    config = config.replace(region=region or config.region)
    data_directory = create_directory(data_directory or directory / nodes.DATA_DIRECTORY_NAME)
    tune_process(is_replica=True)
    with hold_lock(data_directory / REPLICA_LOCK_FILE_NAME):
        config = retain_external_etcd(config, data_directory)
        binary = None if config.external_etcd_endpoints else find_etcd_binary(config.etcd_binary)
        asyncio.run(_serve_replica(directory, data_directory, config, binary))


def run_study_replica(
    directory: Path, data_directory: Path, study_directory: Path, region: str | None
) -> None:
    """Run a further study's replica, as a child of the one in `data_directory`."""
    config = read_record(directory / nodes.REPLICA_FILE_NAME, ReplicaConfig).replace(region=region)
    config = retain_external_etcd(config, data_directory)
    tune_process(is_replica=True)
    with hold_lock(study_directory / REPLICA_LOCK_FILE_NAME), asyncio.Runner() as runner:
        runner.get_loop().set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT))
        runner.run(serve_study_replica(directory, study_directory, config))


async def _serve_replica(
    directory: Path, data_directory: Path, config: ReplicaConfig, etcd_binary: Path | None
) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(DISK_THREAD_COUNT))
    federation = read_record(directory / nodes.FEDERATION_FILE_NAME, Federation)
    credentials = Credentials(directory)
    etcd_credentials_directory = directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME
    async with AsyncExitStack() as stack:
        network = await stack.enter_async_context(HttpNetwork(credentials))
        supervisor = etcd_binary and MemberSupervisor(
            name=config.name,
            members=config.members,
            data_directory=data_directory / "etcd",
            credentials_directory=etcd_credentials_directory,
            binary=etcd_binary,
            network=network,
            listen_host=config.listen_host,
            peer_listen_port=config.etcd_peer_listen_port,
        )
        endpoints = [supervisor.client_url] if supervisor else config.external_etcd_endpoints
        is_single_member = bool(supervisor) and len(config.members) == 1
        etcd = EtcdStore(
            endpoints,
            etcd_credentials_directory,
            is_single_member,
            is_external=not supervisor,
            confirm_reply=supervisor.confirm_history if supervisor else None,
            get_history_index=supervisor.get_history_index if supervisor else None,
        )
        if prefix := get_key_prefix(config, federation):
            logger.info("using the external etcd's keys under %s", prefix)
        store = await stack.enter_async_context(open_threaded_store(etcd, prefix))
        authority = CertificateAuthority(directory / AUTHORITY_DIRECTORY_NAME)
        secrets = ReplicaSecrets(config, directory, supervisor or None)
        replica = Replica(
            config.name,
            federation,
            config.replicas,
            network,
            store,
            data_directory,
            secrets.attestation_keys,
            supervisor or None,
            config.region,
            partial(TunnelNetwork, network),
        )
        add_enrollment_routes(replica.router, replica.coordinator, authority, secrets.confirm_trust)
        replica.router.add_call(CONFIRM_RETIREMENT, secrets.confirm_retirement)
        replica.router.add_call(
            GET_MASK_CERTIFICATES, partial(fetch_mask_certificates, network, federation.mask_nodes)
        )
        leader = LeaderClient(network, config.replicas)
        # etcd's certificate changes first, because `authority retire` checks only the replica's.
        renewers = build_replica_renewers(
            config,
            credentials,
            lambda path: asyncio.to_thread(store_renewal, path),
            secrets.update_secrets,
        )

        async def get_announcement() -> Announcement:
            return replica.state.announcement if replica.state else Announcement()

        async def list_studies(_known: KnownStudies) -> Iterable[Study]:
            return replica.state.running_studies if replica.state else ()

        command = ["replica", str(directory), f"--data={data_directory}"]
        command += [f"--region={config.region}"] if config.region else []
        launcher = StudyLauncher(
            data_directory, network, config.replicas, list_studies, lambda *_: [command]
        )
        add_catalog_routes(replica, data_directory)
        revocations = RevocationSynchronizer(directory, credentials.peer, replica, leader)
        network.revoked_servers.check_peer = replica.router.check_peer
        monitor_replica(replica, credentials)
        traffic = TrafficService(replica)
        add_dashboard(replica, config.replicas, network, federation.layout)
        if supervisor:
            supervisor.add_routes(replica.router)
        port = config.listen_port or config.address.port
        await stack.enter_async_context(
            serve_router(replica.router, credentials, config.listen_host, port, replica.file_limit)
        )
        logger.info("serving as %s", config.address)
        services = [supervisor.run()] if supervisor else []
        await run_until_first(
            _run_until_shutdown(replica, launcher),
            *services,
            revocations.run(),
            traffic.run(),
            maintain_etcd_copies(
                data_directory, store, replica.get_current_number, replica.read_action_count
            ),
            secrets.run(),
            keep_reporting_renewals(leader, [directory, etcd_credentials_directory]),
            follow_authorities(renewers[0], get_announcement),
            *(renewer.run() for renewer in renewers),
        )


async def _run_until_shutdown(replica: Replica, launcher: StudyLauncher) -> None:
    await run_until_first(
        wait_for_shutdown(), replica.run(), replica.disk.run_probes(), launcher.run()
    )
    await replica.coordinator.election.resign_leadership()  # while the etcd member still runs
