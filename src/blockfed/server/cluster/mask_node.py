"""Runs one node of the mask service, with its etcd member, from its directory.

The node has two ports. The federation's authority admits callers to the public one. The service's
own authority admits its other nodes and its administrator, so the operator can impersonate neither.
"""

import asyncio
import logging
from concurrent.futures import ThreadPoolExecutor
from contextlib import AsyncExitStack
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from blockfed.concurrency import run_until_first
from blockfed.protocol.rpc import Router
from blockfed.security.envelopes import read_private_key
from blockfed.server.cluster.data_directory import REPLICA_LOCK_FILE_NAME, hold_lock
from blockfed.server.cluster.keys import build_replica_renewers
from blockfed.server.cluster.shutdown import wait_for_shutdown
from blockfed.server.deployment import nodes
from blockfed.server.deployment.nodes import MaskNodeConfig
from blockfed.server.masks.administration import add_administration_routes
from blockfed.server.masks.service import MaskService
from blockfed.server.metadata.binary import find_etcd_binary
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.member import MemberSupervisor
from blockfed.storage.files import create_directory
from blockfed.storage.records import read_record
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.runtime import tune_process
from blockfed.transport.tls import Credentials

SPARE_THREAD_COUNT = 8  # for the disk and for envelopes, while every core generates masks

logger = logging.getLogger(__name__)


def run_mask_node(directory: Path, data_directory: Path | None, thread_count: int) -> None:
    """Run until SIGTERM or SIGINT."""
    config = read_record(directory / nodes.MASK_NODE_FILE_NAME, MaskNodeConfig)
    binary = find_etcd_binary(config.etcd_binary)
    data_directory = create_directory(data_directory or directory / nodes.DATA_DIRECTORY_NAME)
    tune_process()
    with hold_lock(data_directory / REPLICA_LOCK_FILE_NAME):
        asyncio.run(_serve_node(directory, data_directory, config, binary, thread_count))


async def _serve_node(
    directory: Path, data_directory: Path, config: MaskNodeConfig, binary: Path, thread_count: int
) -> None:
    executor = ThreadPoolExecutor(thread_count + SPARE_THREAD_COUNT)
    asyncio.get_running_loop().set_default_executor(executor)
    key_path = directory / nodes.MASK_KEY_FILE_NAME
    private_key = read_private_key(key_path, X25519PrivateKey)  # type: ignore[type-abstract]
    credentials = Credentials(directory)
    public_credentials = Credentials(directory / nodes.MASK_CREDENTIALS_DIRECTORY_NAME)
    etcd_credentials_directory = directory / nodes.ETCD_CREDENTIALS_DIRECTORY_NAME
    async with AsyncExitStack() as stack:
        supervisor = MemberSupervisor(
            name=config.name,
            members=config.members,
            data_directory=data_directory / "etcd",
            credentials_directory=etcd_credentials_directory,
            binary=binary,
            network=await stack.enter_async_context(HttpNetwork(credentials)),
            listen_host=config.listen_host,
            peer_listen_port=config.etcd_peer_listen_port,
            requires_verified_disk=True,
        )
        store = EtcdStore([supervisor.client_url], etcd_credentials_directory)
        await stack.enter_async_context(store)
        node_index, node_count = config.replicas.index(config.address), len(config.members)
        service = MaskService(
            node_index, node_count, private_key, store, config.rules, thread_count
        )
        internal_router = Router(lambda peer: None)
        supervisor.add_routes(internal_router)
        add_administration_routes(internal_router, service.store, supervisor.describe_state)
        for router, port_credentials, port in (
            (internal_router, credentials, config.listen_port or config.address.port),
            (service.router, public_credentials, config.public_listen_port),
        ):
            server = serve_router(router, port_credentials, config.listen_host, port)
            await stack.enter_async_context(server)
        logger.info("serving as %s on port %d", config.name, config.public_listen_port)
        renewals = (renewer.run() for renewer in build_replica_renewers(config, credentials))
        await run_until_first(wait_for_shutdown(), service.run(), supervisor.run(), *renewals)
        await supervisor.record_clean_stop()
