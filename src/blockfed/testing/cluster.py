"""A whole cluster on this machine: real processes, sockets, TLS and disks."""

import os
import time
from collections.abc import Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from blockfed.client.operator import Operator
from blockfed.cluster.initialize import initialize_federation, write_worker_directory
from blockfed.cluster.process import NodeProcess
from blockfed.cluster.worker_node import resolve_staging_budgets
from blockfed.deployment import nodes
from blockfed.deployment.connection import read_record, write_record
from blockfed.errors import BlockfedError
from blockfed.metadata.binary import find_etcd_binary
from blockfed.metadata.peers import MemberSpec
from blockfed.protocol.rpc import Address
from blockfed.testing.ports import HOST, PortReservations

START_TIMEOUT_SECONDS = 180
LOG_TAIL_CHARACTERS = 2000

PathLike = str | os.PathLike[str]


class LocalNode(NodeProcess):
    """A replica with its etcd member, or one worker. Signals reach the etcd member too."""

    def __init__(
        self, role: str, address: Address, directory: Path, cores: Sequence[int] | None
    ) -> None:
        super().__init__([role, str(directory)], directory / "log.txt", cores)
        self.name = address.node
        self.address = address
        self.directory = directory
        self.data_directory = directory / nodes.DATA_DIRECTORY_NAME

    def __repr__(self) -> str:
        return f"LocalNode({self.name!r}, pid={self.pid})"

    def read_log(self) -> str:
        return (self.directory / "log.txt").read_text(errors="replace")


class LocalCluster:
    """Starts a new federation in `directory`. Each worker counts as its own machine."""

    def __init__(
        self,
        config_path: PathLike,
        model_path: PathLike,
        directory: PathLike,
        replica_count: int = 3,
        worker_count: int = 4,
        *,
        staging_memory_bytes: int | None = None,
        staging_disk_bytes: int | None = None,
        server_cores: Sequence[int] | None = None,
        partitionable: bool = True,
    ) -> None:
        self.directory = Path(directory).absolute()
        self.federation_directory = self.directory / "federation"
        self.replicas: list[LocalNode] = []
        self.workers: list[LocalNode] = []
        self._paths = Path(config_path), Path(model_path)
        self._node_counts = replica_count, worker_count
        self._staging_budgets = staging_memory_bytes, staging_disk_bytes
        self._server_cores = server_cores
        self._ports = PortReservations()
        self._resources = ExitStack()

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            resources.callback(self._ports.close)
            resources.callback(self._kill_nodes)
            self._start_nodes()
            self.operator = resources.enter_context(Operator(self.federation_directory))
            self.wait_until_ready()
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    def enroll_site(
        self, name: str, modalities: Sequence[str] = (), weight_multiplier: float = 1
    ) -> Path:
        """Enroll a site, and return the directory for its `Client`."""
        return self.operator.enroll_sites(
            {name: modalities},
            self.directory / "sites",
            weight_multiplier=weight_multiplier,
            timeout=START_TIMEOUT_SECONDS,
        )[name]

    def close_round(self, timeout: float | None = 60) -> int:
        """Close the open round now, and return its version's number once it is committed."""
        return self.operator.close_round(timeout)

    def get_leader(self, timeout: float | None = 60) -> LocalNode:
        name = self.operator.get_status(timeout).leader
        return next(node for node in self.replicas if node.name == name)

    def add_worker(self) -> LocalNode:
        address = self._reserve_address(f"worker-{len(self.workers)}")
        replicas = [node.address for node in self.replicas]
        directory = write_worker_directory(
            self.federation_directory, self._federation, replicas, address
        )
        config = read_record(directory / nodes.WORKER_FILE_NAME, nodes.WorkerConfig).replace(
            machine=address.node,
            staging_memory_bytes=self._staging_budgets[0],
            staging_disk_bytes=self._staging_budgets[1],
        )
        memory_bytes, disk_bytes = resolve_staging_budgets(
            self._federation, config, self._node_counts[1]
        )
        config = config.replace(
            process_count=1, staging_memory_bytes=memory_bytes, staging_disk_bytes=disk_bytes
        )
        write_record(directory / nodes.WORKER_FILE_NAME, config)
        self.workers.append(node := LocalNode("worker", address, directory, self._server_cores))
        node.start()
        return node

    def wait_until_ready(self, timeout: float = START_TIMEOUT_SECONDS) -> None:
        """Wait until there is a leader and every running worker has its chunks."""
        deadline, cause = time.monotonic() + timeout, ""
        while time.monotonic() < deadline:
            for node in (*self.replicas, *self.workers):
                if node.exit_status is not None:
                    log_tail = node.read_log()[-LOG_TAIL_CHARACTERS:]
                    raise BlockfedError(f"{node.name} has exited:\n{log_tail}")
            try:
                status = self.operator.get_status(timeout=5)
            except TimeoutError as error:
                cause = str(error)
                continue
            assigned = {worker.address for worker in status.workers if worker.is_assigned}
            if assigned == {node.address for node in self.workers if node.is_running}:
                return
            cause = f"{len(assigned)} workers have chunks"
            time.sleep(0.05)
        raise TimeoutError(f"the cluster is not ready after {timeout} s: {cause}")

    def _start_nodes(self) -> None:
        find_etcd_binary()  # a first download fails here, with its own message
        replica_count, worker_count = self._node_counts
        members = [
            MemberSpec(
                address=self._reserve_address(f"replica-{index}"),
                etcd_peer_port=self._ports.reserve_port(),
                etcd_client_port=self._ports.reserve_port(),
            )
            for index in range(replica_count)
        ]
        self._federation = initialize_federation(
            *self._paths, self.federation_directory, members, workers=[]
        )
        for member in members:
            directory = self.federation_directory / nodes.NODES_DIRECTORY_NAME / member.address.node
            self.replicas.append(
                LocalNode("replica", member.address, directory, self._server_cores)
            )
            self.replicas[-1].start()
        for _ in range(worker_count):
            self.add_worker()

    def _reserve_address(self, name: str) -> Address:
        return Address(node=name, host=HOST, port=self._ports.reserve_port())

    def _kill_nodes(self) -> None:
        for node in (*self.workers, *self.replicas):
            node.kill()
