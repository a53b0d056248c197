"""Member supervisors in one event loop, each with a real etcd process and a real API server."""

import asyncio
import contextlib
import shutil

import psutil

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.rpc import Address, Peer, Role, Router
from blockfed.security.authority import CertificateAuthority
from blockfed.server.metadata.binary import find_etcd_binary
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.gateway import EtcdGateway, create_session
from blockfed.server.metadata.member import MemberSpec, MemberSupervisor
from blockfed.server.metadata.store import StoreUnavailableError, Transaction
from blockfed.testing.ports import HOST, PortReservations
from blockfed.transport.http.client import HttpNetwork
from blockfed.transport.http.server import serve_router
from blockfed.transport.tls import Credentials
from tests.support import wait_until_async

OTHER_HOST = "127.0.0.2"
TIMEOUT_SECONDS = 30
PORTS = PortReservations()  # released after each test


def create_spec(name, host=HOST):
    address = Address(node=name, host=host, port=PORTS.reserve_port())
    return MemberSpec(
        address=address, etcd_peer_port=PORTS.reserve_port(), etcd_client_port=PORTS.reserve_port()
    )


async def retry_until_available(operation):
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await operation()
            await asyncio.sleep(0.02)


class MemberCluster:
    """Members are named by the letters of `names`."""

    def __init__(self, directory, names, binary):
        self.directory = directory
        self.binary = binary
        self.specs = {name: create_spec(name) for name in names}
        self.peer_listen_ports = {}
        self.supervisors = {}
        self._tasks = {}
        authority = CertificateAuthority.create(directory / "authority", "test")
        etcd_authority = CertificateAuthority.create(directory / "etcd-authority", "etcd")
        for name in names:
            authority.issue_credentials(Peer(Role.REPLICA, name, name), directory / f"{name}-api")
            etcd_authority.issue_etcd_credentials(name, [OTHER_HOST], directory / f"{name}-etcd")

    def start(self, names):
        for name in names:
            self.supervisors.pop(name, None)
            self._tasks[name] = asyncio.create_task(self.run_member(name))

    async def run_member(self, name):
        credentials = Credentials(self.directory / f"{name}-api")
        address = self.specs[name].address
        async with HttpNetwork(credentials) as network:
            supervisor = self.supervisors[name] = MemberSupervisor(
                name=name,
                members=list(self.specs.values()),
                data_directory=self.directory / name,
                credentials_directory=self.directory / f"{name}-etcd",
                binary=self.binary,
                network=network,
                listen_host=address.host,
                peer_listen_port=self.peer_listen_ports.get(name),
            )
            router = Router(check_peer=lambda peer: None)
            supervisor.add_routes(router)
            async with serve_router(router, credentials, address.host, address.port):
                await supervisor.run()

    def find_etcd_processes(self, name):
        flag, processes = f"--data-dir={self.directory / name / 'data'}", []
        for child in psutil.Process().children():
            with contextlib.suppress(psutil.NoSuchProcess):
                processes += [child] if flag in child.cmdline() else []
        return processes

    async def kill(self, names=None):
        """Stop the supervisors, and their etcd processes without a graceful shutdown."""
        names = list(names or self._tasks)
        for name in names:
            for process in self.find_etcd_processes(name):
                with contextlib.suppress(psutil.NoSuchProcess):
                    process.kill()
        await self.stop(names)

    async def stop(self, names):
        tasks = [self._tasks.pop(name) for name in names]
        await cancel_tasks(tasks)
        for task in tasks:
            if not task.cancelled():
                raise task.exception()
        for name in self.supervisors.keys() & set(names):
            if identity_file := self.supervisors[name]._peers.identity_file:
                await identity_file.commit_change(lambda own: own)  # a write outlasts its task

    def wipe_disk(self, name):
        shutil.rmtree(self.directory / name)

    def copy_disk(self, name):
        shutil.copytree(self.directory / name, self.directory / f"{name}-copy")

    def restore_disk(self, name):
        self.wipe_disk(name)
        (self.directory / f"{name}-copy").rename(self.directory / name)

    def get_state(self, name):
        return self.supervisors[name].describe_state() if name in self.supervisors else ""

    async def wait_for_state(self, names, state="running"):
        try:
            await wait_until_async(
                lambda: all(self.get_state(name).startswith(state) for name in names)
            )
        except TimeoutError:
            states = {name: self.get_state(name) for name in names}
            raise AssertionError(f"expected {state=}, actual {states=}") from None

    def get_client_url(self, name):
        return f"https://{HOST}:{self.specs[name].etcd_client_port}"

    def open_store(self, names):
        urls = [self.get_client_url(name) for name in names]
        return EtcdStore(urls, self.directory / f"{names[0]}-etcd")

    @contextlib.asynccontextmanager
    async def open_gateway(self, name):
        async with create_session(self.directory / f"{name}-etcd") as session:
            yield EtcdGateway(session, self.get_client_url(name))

    async def write_value(self, name, value):
        async with self.open_store(name) as store:
            await retry_until_available(lambda: store.transact(Transaction(puts={"key": value})))

    async def read_values(self, names):
        """Return the distinct values that the members serve."""
        values = set()
        for name in names:
            async with self.open_store(name) as store:
                values.add(await retry_until_available(lambda: store.get("key")))
        return values


def run_scenario(directory, names, scenario, is_started=True):
    """Run `scenario(cluster)`. If `is_started`, all members run and the key's value is `v1`."""
    cluster = MemberCluster(directory, names, find_etcd_binary())

    async def run():
        try:
            if is_started:
                cluster.start(names)
                await cluster.wait_for_state(names)
                await cluster.write_value(names[0], b"v1")
            await scenario(cluster)
        finally:
            await cluster.kill()
            for path in directory.glob("*/*/member/wal"):
                shutil.rmtree(path)  # 128 MB of preallocated files per member

    asyncio.run(run())
