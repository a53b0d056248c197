"""Runs a further study's replica, with the keys and the etcd member of the default study's."""

import logging
from contextlib import AsyncExitStack
from functools import partial
from pathlib import Path

from blockfed.concurrency import run_until_first
from blockfed.protocol.studies.catalog import Study
from blockfed.server.cluster.external_etcd import get_key_prefix
from blockfed.server.cluster.replica_secrets import ReplicaSecrets
from blockfed.server.cluster.shutdown import wait_for_shutdown
from blockfed.server.cluster.study_launcher import follow_credentials
from blockfed.server.dashboard.service import add_dashboard
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.server.deployment.nodes import ReplicaConfig
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.process import format_url
from blockfed.server.metadata.threaded_store import open_threaded_store
from blockfed.server.monitoring.metrics import monitor_replica
from blockfed.server.monitoring.traffic.service import TrafficService
from blockfed.server.replica.service import Replica
from blockfed.server.replica.study_enrollment import EnrollmentFollower
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.tls import Credentials
from blockfed.transport.tunnel import TunnelNetwork

logger = logging.getLogger(__name__)


async def serve_study_replica(
    directory: Path, study_directory: Path, config: ReplicaConfig
) -> None:
    study = read_record(study_directory / nodes.STUDY_FILE_NAME, Study)
    federation = read_record(study_directory / nodes.FEDERATION_FILE_NAME, Federation)
    default_federation = read_record(directory / nodes.FEDERATION_FILE_NAME, Federation)
    credentials, replicas = Credentials(directory), study.location.shift_addresses(config.replicas)
    member = config.members[config.replicas.index(config.address)]
    is_external = bool(config.external_etcd_endpoints)
    etcd = EtcdStore(
        config.external_etcd_endpoints or [format_url("127.0.0.1", member.etcd_client_port)],
        directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME,
        len(config.members) == 1 and not is_external,
        is_external=is_external,
    )
    async with AsyncExitStack() as stack:
        network = await stack.enter_async_context(HttpNetwork(credentials))
        prefixes = get_key_prefix(config, default_federation), study.path
        store = await stack.enter_async_context(open_threaded_store(etcd, *prefixes))
        key_purpose = f"attestation of {study.name} {study.initial_version.digest}"
        secrets = ReplicaSecrets(config, directory, None, key_purpose)
        replica = Replica(
            config.name,
            federation,
            replicas,
            network,
            store,
            create_directory(study_directory / nodes.DATA_DIRECTORY_NAME),
            secrets.attestation_keys,
            region=config.region,
            open_tunnel=partial(TunnelNetwork, network),
        )
        enrollment = EnrollmentFollower(replica, store)
        network.revoked_servers.check_peer = replica.router.check_peer
        monitor_replica(replica, credentials)
        traffic = TrafficService(replica)
        add_dashboard(replica, replicas, network, federation.layout)
        port = (config.listen_port or config.address.port) + study.port_offset
        await stack.enter_async_context(
            serve_router(
                replica.router,
                credentials,
                config.listen_host,
                port,
                replica.file_limit,
                study.port_offset,
            )
        )
        logger.info("serving study %s on port %d", study.name, port)
        await run_until_first(
            wait_for_shutdown(),
            replica.run(),
            replica.disk.run_probes(),
            enrollment.run(),
            traffic.run(),
            secrets.run(),
            follow_credentials(credentials),
        )
        await replica.coordinator.election.resign_leadership()
