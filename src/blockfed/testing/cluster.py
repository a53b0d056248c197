"""A whole cluster on this machine: real processes, sockets, TLS and disks."""

import itertools
import os
import time
from collections.abc import Collection, Iterable, Sequence
from contextlib import ExitStack
from pathlib import Path
from typing import Self

from blockfed.errors import BlockfedError
from blockfed.model.capacity import DEFAULT_PLANNED_SITE_COUNT
from blockfed.model.thresholds import publish_thresholds
from blockfed.operator.masks import MaskAdministrator
from blockfed.operator.operator import Operator
from blockfed.protocol.rpc import Address
from blockfed.protocol.studies.catalog import PORT_OFFSET_STEP
from blockfed.server.cluster.initialize import (
    initialize_federation,
    write_worker_directory,
)
from blockfed.server.cluster.process import NodeProcess
from blockfed.server.cluster.study_creation import StudyOptions, create_study
from blockfed.server.cluster.worker_node import resolve_staging_budgets
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.server.metadata.binary import find_etcd_binary
from blockfed.server.metadata.peers import MemberSpec
from blockfed.site.privacy.policy import write_default_policy
from blockfed.site.privacy.threshold_consent import inherit_thresholds
from blockfed.storage.model_inputs import read_config
from blockfed.storage.records import read_record, write_record
from blockfed.testing.ports import HOST, PortReservations
from blockfed.testing.relay import RegionLink, Relay
from blockfed.testing.relay_process import SITES
from blockfed.trial.masks import LocalOperator

START_TIMEOUT_SECONDS = 180
MASK_NODE_COUNT = 3
LOG_TAIL_CHARACTERS = 2000

PathLike = str | os.PathLike[str]


class LocalNode(NodeProcess):
    """A replica, a worker or a mask node. Signals reach its etcd member too."""

    def __init__(
        self,
        command: str,
        address: Address,
        directory: Path,
        cores: Sequence[int] | None,
        relay: Relay | None,
        region: str | None = None,
    ) -> None:
        super().__init__([*command.split(), str(directory)], directory / "log.txt", cores)
        self.name = address.node
        self.address = address
        self.directory = directory
        self.data_directory = directory / nodes.DATA_DIRECTORY_NAME
        self.region = region
        self._relay = relay
        if relay and region:
            relay.set_region(self.name, region)

    def __repr__(self) -> str:
        return f"LocalNode({self.name!r}, pid={self.pid})"

    def start(self) -> None:
        super().start()
        if self._relay and self.pid:
            self._relay.set_pid(self.name, self.pid)

    def read_log(self) -> str:
        return (self.directory / "log.txt").read_text(errors="replace")


class LocalCluster:
    """Starts a new federation in `directory`. Each `workers_per_machine` workers share a machine.

    Every connection passes through a relay process, unless `partitionable` is false.

    Worker machines take the entries of `regions` in turn, each "REGION" or "REGION/SUBGROUP".
    Replicas and mask nodes take the distinct regions in turn. The relay emulates `region_links`.
    """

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
        planned_site_count: int = DEFAULT_PLANNED_SITE_COUNT,
        workers_per_machine: int = 1,
        regions: Sequence[str] = (),
        region_links: Sequence[RegionLink] = (),
    ) -> None:
        self.directory = Path(directory).absolute()
        self.federation_directory = self.directory / "federation"
        self.replicas: list[LocalNode] = []
        self.workers: list[LocalNode] = []
        self.mask_nodes: list[LocalNode] = []  # with secure aggregation
        self.mask_service_directory = self.federation_directory / nodes.MASK_SERVICE_DIRECTORY_NAME
        self._paths = Path(config_path), Path(model_path)
        self._node_counts = replica_count, worker_count
        self._staging_budgets = staging_memory_bytes, staging_disk_bytes
        self._server_cores = server_cores
        self._planned_site_count = planned_site_count
        self._workers_per_machine = workers_per_machine
        self.region_names = list(dict.fromkeys(name.partition("/")[0] for name in regions))
        self._group_names = regions or [""]
        self._region_links = region_links
        self._site_regions: dict[str, str] = {}  # by the relay's name for some sites
        self._is_partitionable = partitionable
        self._relay: Relay | None = None
        self._blocked_links: set[tuple[str, str]] = set()
        self._ports = PortReservations()
        self._listen_ports: dict[int, int] = {}  # by advertised port
        self._port_offset = 0  # of the newest study
        self._resources = ExitStack()

    def __enter__(self) -> Self:
        with ExitStack() as resources:
            resources.callback(self._ports.close)
            if self._is_partitionable:
                self._relay = Relay()
                resources.callback(self._relay.close)
            for link in self._region_links:
                self._get_relay().add_link(link)
            resources.callback(self._kill_nodes)
            self._start_nodes()
            self.operator = resources.enter_context(LocalOperator(self.federation_directory))
            self.wait_until_ready(all_replicas=True)
            self._resources = resources.pop_all()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._resources.close()

    @property
    def nodes(self) -> list[LocalNode]:
        return [*self.replicas, *self.workers, *self.mask_nodes]

    def enroll_site(
        self,
        name: str,
        modalities: Sequence[str] = (),
        weight_multiplier: float = 1,
        *,
        weight_limit: float | None = None,
    ) -> Path:
        """Enroll a site, and return the directory for its `Client`.

        The site accepts the example thresholds of the initial configuration. With secure
        aggregation, the mask service also registers it, with `weight_limit`.
        """
        directory = self.operator.enroll_sites(
            {name: modalities},
            self.directory / "sites",
            weight_multiplier=weight_multiplier,
            timeout=START_TIMEOUT_SECONDS,
            weight_limits=None if weight_limit is None else {name: weight_limit},
        )[name]
        write_default_policy(directory)
        self.accept_thresholds([directory])
        return directory

    def accept_thresholds(self, site_directories: Iterable[Path]) -> None:
        """Let sites from `Operator.enroll_sites` accept the initial example thresholds."""
        federation = read_record(self.federation_directory / nodes.FEDERATION_FILE_NAME, Federation)
        schema = federation.layout.schema
        thresholds = publish_thresholds(schema, federation.initial_settings)
        for directory in site_directories:
            inherit_thresholds(directory, schema, thresholds)

    def create_study(
        self,
        name: str,
        config_path: PathLike,
        model_path: PathLike,
    ) -> Operator:
        """Start a further study, and return its operator. The cluster closes it.

        A node's signals and partitions also reach its processes of the study.
        """
        create_study(
            self.operator,
            name,
            Path(config_path),
            Path(model_path),
            StudyOptions(self.reserve_port_offset()),
            planned_site_count=self._planned_site_count,
            timeout=START_TIMEOUT_SECONDS,
        )
        return self._resources.enter_context(Operator(self.federation_directory, study=name))

    def reserve_port_offset(self) -> int:
        """Reserve and route the ports of a further study on the current nodes."""
        addresses = [node.address for node in (*self.replicas, *self.workers)]
        ports = {a.port for a in addresses}
        ports |= {self._listen_ports.get(port, port) for port in ports}
        offset = self._ports.reserve_offset(ports, self._port_offset + PORT_OFFSET_STEP)
        self._port_offset = offset
        for address in addresses if self._relay else ():
            listen_port = self._listen_ports[address.port] + offset
            self._get_relay().add_route(address.node, address.port + offset, listen_port)
        return offset

    def close_round(self, timeout: float | None = 60) -> int:
        """Close the open round now, and return its version's number once it is committed."""
        return self.operator.close_round(timeout)

    def get_leader(self, timeout: float | None = 60) -> LocalNode:
        name = self.operator.get_status(timeout).leader
        return next(node for node in self.replicas if node.name == name)

    def partition(
        self,
        nodes: Collection[LocalNode],
        *,
        one_way: bool = False,
        others: Collection[LocalNode] | None = None,
    ) -> None:
        """Cut `nodes` off from `others`, by default all other servers. Partitions add up.

        Sites reach both sides. With `one_way`, only what `nodes` send is lost.
        """
        names = {node.name for node in nodes}
        self._block_links(names, {node.name for node in others or self.nodes} - names, one_way)

    def limit_links(self, nodes: Collection[LocalNode], bytes_per_second: float) -> None:
        """Limit what each of `nodes` receives from callers in its region, and end other limits."""
        self._get_relay().set_ingress_rates({node.name: bytes_per_second for node in nodes})

    def partition_from_sites(self, nodes: Collection[LocalNode]) -> None:
        """Make `nodes` unreachable for sites and operators, but not for the other servers."""
        self._block_links(
            {node.name for node in nodes}, {SITES, *self._site_regions}, one_way=False
        )

    def partition_region(
        self, region: str, *, one_way: bool = False, others: Collection[str] | None = None
    ) -> None:
        """Cut the servers and sites of `region` off from those of `others`, by default of all."""
        regions = {node.name: node.region for node in self.nodes} | self._site_regions
        other_regions = set(others or self.region_names) - {region}
        self._block_links(
            [name for name in regions if regions[name] == region],
            [name for name in regions if regions[name] in other_regions],
            one_way,
        )

    def set_site_region(self, site: str, pid: int, region: str) -> None:
        """Put the process group of leader `pid`, which runs `site`, in `region`."""
        self._get_relay().set_pid(self._add_sites(site, region), pid)

    def add_site_routes(self, region: str) -> dict[int, int]:
        """Return, by advertised port, the port that a site in `region` calls, from any process.

        Its connections to the servers of `region` bypass the relay, which would limit their rate.
        """
        source, ports = self._add_sites(f"*{region}", region), {}
        for node in (*self.replicas, *self.workers):
            port = listen_port = self._listen_ports[node.address.port]
            if node.region != region:
                port = self._ports.reserve_port()
                self._get_relay().add_route(node.name, port, listen_port, source)
            ports[node.address.port] = port
        return ports

    def add_relay_process(self) -> None:
        self._get_relay().add_process()

    def count_cross_region_bytes(self) -> int:
        """Return the bytes that `region_links` have delivered, with TLS but without TCP headers."""
        return self._get_relay().count_link_bytes()

    def heal(self) -> None:
        """End every partition."""
        self._blocked_links.clear()
        if self._relay:
            self._relay.set_blocked_links([])

    def add_worker(self) -> LocalNode:
        address = self._reserve_address(f"worker-{len(self.workers)}")
        replicas = [node.address for node in self.replicas]
        directory = write_worker_directory(
            self.federation_directory, self._federation, replicas, address
        )
        first_index = len(self.workers) - len(self.workers) % self._workers_per_machine
        group_index = first_index // self._workers_per_machine % len(self._group_names)
        region, _, subgroup = self._group_names[group_index].partition("/")
        config = read_record(directory / nodes.WORKER_FILE_NAME, nodes.WorkerConfig).replace(
            region=region or None,
            subgroup=subgroup or None,
            machine=f"worker-{first_index}",
            listen_port=self._add_route(address.node, address.port),
            staging_memory_bytes=self._staging_budgets[0],
            staging_disk_bytes=self._staging_budgets[1],
        )
        memory_bytes, disk_bytes = resolve_staging_budgets(
            self._federation, config, self._node_counts[1], directory
        )
        config = config.replace(
            process_count=1, staging_memory_bytes=memory_bytes, staging_disk_bytes=disk_bytes
        )
        write_record(directory / nodes.WORKER_FILE_NAME, config)
        node = LocalNode(
            "worker", address, directory, self._server_cores, self._relay, config.region
        )
        self.workers.append(node)
        node.start()
        return node

    def wait_until_ready(
        self, timeout: float = START_TIMEOUT_SECONDS, *, all_replicas: bool = False
    ) -> None:
        """Wait until there is a leader and every running worker has its chunks.

        A majority suffices, unless `all_replicas` requires each to know the leader and the state.
        """
        deadline, cause = time.monotonic() + timeout, ""
        while time.monotonic() < deadline:
            for node in self.nodes:
                if node.exit_status is not None:
                    log_tail = node.read_log()[-LOG_TAIL_CHARACTERS:]
                    raise BlockfedError(f"{node.name} has exited:\n{log_tail}")
            try:
                status = self.operator.get_status(timeout=5)
            except TimeoutError as error:
                cause = str(error)
                continue
            assigned = {worker.address for worker in status.workers if worker.is_assigned}
            joining_names = [
                name
                for name, replica in status.replicas.items()
                if not replica or replica.leader is None or replica.latest_version is None
            ]
            if assigned != {node.address for node in self.workers if node.is_running}:
                cause = f"{len(assigned)} workers have chunks"
            elif all_replicas and joining_names:
                cause = f"replicas {joining_names} have not joined"
            elif all_replicas and (joining_names := self._list_joining_mask_nodes()):
                cause = f"mask nodes {joining_names} have not joined"
            else:
                return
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
        is_masked = read_config(self._paths[0]).secure_aggregation.enabled
        mask_nodes = [
            self._reserve_address(f"mask-{index}", nodes.MASK_PORT_COUNT)
            for index in range(MASK_NODE_COUNT if is_masked else 0)
        ]
        self._federation = initialize_federation(
            *self._paths,
            self.federation_directory,
            members,
            [],
            self._planned_site_count,
            local_mask_nodes=mask_nodes,
        )
        for address in mask_nodes:
            self._start_mask_node(address)
        for member in members:
            directory = self.federation_directory / nodes.NODES_DIRECTORY_NAME / member.address.node
            config = read_record(directory / nodes.REPLICA_FILE_NAME, nodes.ReplicaConfig).replace(
                listen_port=self._add_route(member.address.node, member.address.port),
                etcd_peer_listen_port=self._add_route(member.address.node, member.etcd_peer_port),
                region=self._select_region(len(self.replicas)),
            )
            write_record(directory / nodes.REPLICA_FILE_NAME, config)
            self.replicas.append(
                LocalNode(
                    "replica",
                    member.address,
                    directory,
                    self._server_cores,
                    self._relay,
                    config.region,
                )
            )
            self.replicas[-1].start()
        for _ in range(worker_count):
            self.add_worker()

    def _start_mask_node(self, address: Address) -> None:
        directory = self.mask_service_directory / nodes.NODES_DIRECTORY_NAME / address.node
        config = read_record(directory / nodes.MASK_NODE_FILE_NAME, nodes.MaskNodeConfig)
        member = config.members[len(self.mask_nodes)]
        config = config.replace(
            public_listen_port=self._add_route(address.node, address.port) or address.port,
            listen_port=self._add_route(address.node, member.address.port),
            etcd_peer_listen_port=self._add_route(address.node, member.etcd_peer_port),
        )
        write_record(directory / nodes.MASK_NODE_FILE_NAME, config)
        region = self._select_region(len(self.mask_nodes))
        node = LocalNode("masks node", address, directory, self._server_cores, self._relay, region)
        self.mask_nodes.append(node)
        node.start()

    def _list_joining_mask_nodes(self) -> list[str]:
        if not self.mask_nodes:
            return []
        with MaskAdministrator(self.mask_service_directory) as administrator:
            statuses = administrator.get_status()
        return [n.name for n in self.mask_nodes if n.is_running and not statuses[n.name].has_quorum]

    def _reserve_address(self, name: str, port_count: int = 1) -> Address:
        return Address(node=name, host=HOST, port=self._ports.reserve_ports(port_count))

    def _add_route(self, name: str, advertised_port: int) -> int | None:
        """Return the port that node `name` must bind in place of `advertised_port`, if any."""
        if self._relay is None:
            return None
        self._relay.add_route(name, advertised_port, listen_port := self._ports.reserve_port())
        self._listen_ports[advertised_port] = listen_port
        return listen_port

    def _select_region(self, index: int) -> str | None:
        return self.region_names[index % len(self.region_names)] if self.region_names else None

    def _add_sites(self, name: str, region: str) -> str:
        """Return the relay's name for sites in `region`."""
        self._site_regions[name := f"{SITES}/{name}"] = region
        self._get_relay().set_region(name, region)
        return name

    def _get_relay(self) -> Relay:
        if self._relay is None:
            raise BlockfedError("partitions need a running LocalCluster with partitionable=True")
        return self._relay

    def _block_links(
        self, senders: Collection[str], receivers: Collection[str], one_way: bool
    ) -> None:
        self._blocked_links.update(itertools.product(senders, receivers))
        if not one_way:
            self._blocked_links.update(itertools.product(receivers, senders))
        self._get_relay().set_blocked_links(self._blocked_links)

    def _kill_nodes(self) -> None:
        for node in (*self.workers, *self.replicas, *self.mask_nodes):
            node.kill()
