"""The simulated machines, which run the production `Replica` and `Worker`."""

import functools
import json
import secrets
import tempfile
import traceback
from pathlib import Path
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat
from safetensors.numpy import save_file

from blockfed.protocol.mask_administration import MaskSite, ReleaseRules
from blockfed.protocol.rpc import Address, Peer, Role
from blockfed.protocol.workers import WorkerInfo
from blockfed.security.envelopes import SIGNING_KEY_FILE_NAME, get_public_key
from blockfed.server.cluster.initialize import initialize_federation
from blockfed.server.deployment import nodes
from blockfed.server.masks import store as mask_store
from blockfed.server.masks.service import MaskService
from blockfed.server.metadata.peers import MemberSpec
from blockfed.server.replica.service import Replica
from blockfed.server.worker.service import Worker
from blockfed.site.privacy.policy import POLICY_FILE_NAME
from blockfed.testing.history.probe import MASKING_CONFIG
from tests.deterministic.disk import Disk
from tests.deterministic.loop import ProcessLoop
from tests.deterministic.network import Fabric, SimulatedNetwork
from tests.deterministic.store import Consensus, SimulatedStore

SYNC_STEP = "disk/sync"
DRAIN_TIMEOUT_SECONDS = 10
SERVICE_KEY = X25519PrivateKey.from_private_bytes(bytes(range(32)))


class Node:
    """One machine with one process. `run(node)` is the process's main coroutine."""

    def __init__(self, cluster, role, name, run, identity=None):
        self.name = name
        self.peer = Peer(role, identity or name, identity or name)
        self.address = Address(node=name, host=name, port=1)
        self.disk = Disk(cluster.scheduler, cluster.directory / name)
        self.location = cluster.config.locations.get(name, "")
        self.clock_skew_seconds = 0.0
        self.is_powered = True
        self.loop = self.network = self.service = None
        self.has_read_state = False  # this process has read the committed state
        self._cluster = cluster
        self._run = run
        cluster.fabric.nodes[name] = self

    @property
    def is_running(self):
        return self.loop is not None and not self.loop.is_dead

    @property
    def region(self):
        return self.location.partition("/")[0] or None

    def start(self):
        scheduler, drift = self._cluster.scheduler, self._cluster.max_clock_drift
        scheduler.log_event(self.name, "starts")
        self.is_powered = True
        if self.peer.role is Role.SITE:
            self.service = None
        self.loop = ProcessLoop(scheduler, self, scheduler.draw_seconds(1 / drift, drift))
        self.network = SimulatedNetwork(self._cluster.fabric, self)
        self.loop.create_task(self._run_process())

    def crash(self, image=None):
        """End the process. With `image`, the machine loses power and its disk holds `image`."""
        self.loop.is_dead = True
        self.is_powered = image is None
        self.has_read_state = False
        self._cluster.fabric.reset_connections(self)
        if image is not None:  # after the running callback, which may be this process's
            self._cluster.scheduler.call_later(0, self.disk.restore_image, image)

    def sync_file(self, descriptor):
        self._cluster.fabric.report_step(SYNC_STEP, False, self, self, None)
        self.disk.sync_file(descriptor)

    async def _run_process(self):
        try:
            await self._run(self)
        except Exception:
            self._cluster.scheduler.record_failure(self.name, traceback.format_exc())


class Cluster:
    def __init__(self, scheduler, directory, config):
        self.scheduler = scheduler
        self.directory = directory
        self.config = config
        self.probe = config.probe
        self.max_clock_drift = config.max_clock_drift
        self.fabric = Fabric(scheduler)
        self.fabric.round_trip_seconds = config.round_trip_seconds
        federation, initial_image = create_federation(config.probe)
        self.fabric.layout = federation.layout
        self.federation = federation.replace(
            cluster=config.cluster, initial_settings=config.settings
        )
        self.mask_nodes = []
        if config.probe.is_masked:
            self._start_mask_service()
        self.replicas = [
            Node(self, Role.REPLICA, f"replica-{index}", self._run_replica)
            for index in range(config.probe.replica_count)
        ]
        self.replica_addresses = [node.address for node in self.replicas]
        self.replicas[0].disk.restore_image(initial_image)
        self.consensus = Consensus(self.fabric, self.replicas)
        self.workers = []
        for node in self.replicas:
            node.start()
        for _ in range(config.worker_count):
            self.add_worker()

    def add_worker(self):
        node = Node(self, Role.WORKER, f"worker-{len(self.workers)}", self._run_worker)
        self.workers.append(node)
        node.start()

    def drain_worker(self, node, on_exit):
        async def drain_and_stop():
            await node.service.drain_shard(DRAIN_TIMEOUT_SECONDS)
            node.crash()
            on_exit()

        node.loop.create_task(drain_and_stop())

    def list_leaders(self):
        """Return the replicas that are in a term, deposed ones included."""
        replicas = (node for node in self.replicas if node.is_running and node.service)
        return [node for node in replicas if node.service.coordinator.context]

    def find_leader(self):
        return next(iter(self.list_leaders()), None)

    def set_up_site(self, node):
        """Give a site's disk its allowed regions, the mask service's key and its signing key."""
        policy, image = "", {}
        if regions := self.config.allowed_regions.get(node.peer.name):
            policy += f"allowed_regions = {json.dumps(regions)}\n"
            policy += "allow_unmasked_sums = true\n" * (not self.probe.is_masked)
        if self.probe.is_masked:
            policy += f'mask_service_key = "{get_public_key(SERVICE_KEY)}"\n'
            image[SIGNING_KEY_FILE_NAME] = _derive_signing_key(node.peer.name).private_bytes(
                Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()
            )
        if policy:
            policy += "min_contributors = 2\n"
            node.disk.restore_image({POLICY_FILE_NAME: policy.encode(), **image})

    def _start_mask_service(self):
        async def run_node(node):
            store, rules = SimulatedStore(consensus, node), ReleaseRules(min_contributors=2)
            node.service = MaskService(self.mask_nodes.index(node), 3, SERVICE_KEY, store, rules)
            await node.service.run()

        self.mask_nodes = [Node(self, Role.MASK, f"mask-{index}", run_node) for index in range(3)]
        self.mask_consensus = consensus = Consensus(self.fabric, self.mask_nodes)
        consensus.values[mask_store.ROSTER_REVISION_KEY] = b"1"
        for name in self.probe.site_names:
            key, limit = (
                get_public_key(_derive_signing_key(name)),
                MASKING_CONFIG.local_weight_limit,
            )
            site = MaskSite(name=name, signing_key=key, weight_limit=limit)
            consensus.values[mask_store.SITE_PREFIX + name] = site.encode()
        self.federation = self.federation.replace(
            secure_aggregation=MASKING_CONFIG, mask_nodes=tuple(n.address for n in self.mask_nodes)
        )
        for node in self.mask_nodes:
            node.start()

    async def _run_replica(self, node):
        store = SimulatedStore(self.consensus, node)
        node.service = Replica(
            node.name,
            self.federation,
            self.replica_addresses,
            node.network,
            store,
            node.disk.directory,
            attestation_keys=[b"simulated"],
            region=node.region,
            open_tunnel=node.network.open_tunnel,
        )
        await node.service.run()

    async def _run_worker(self, node):
        info = WorkerInfo(
            worker_id=secrets.token_hex(8),
            address=node.address,
            machine=node.name,
            memory_bytes=self.config.staging_memory_bytes,
            disk_bytes=self.config.staging_disk_bytes,
            region=node.region,
            subgroup=node.location.partition("/")[2] or None,
        )
        node.service = Worker(
            info,
            self.federation,
            self.replica_addresses,
            node.network,
            node.disk.directory,
            foreign_bytes=self.config.staging_memory_bytes // 4,
            open_tunnel=node.network.open_tunnel,
        )
        await node.service.run()


def _derive_signing_key(site):
    return Ed25519PrivateKey.from_private_bytes(site.encode().ljust(32))


def create_federation(probe):
    """Return a federation as `blockfed init` creates it, and its first replica's disk image."""
    return _initialize_federation(probe.replace(replica_count=1, max_staleness=1, is_masked=False))


@functools.cache
def _initialize_federation(probe):
    address = Address(node="replica-0", host="localhost", port=1)
    with tempfile.TemporaryDirectory() as name, mock.patch("time.time", return_value=0.0):
        config_path, model_path, directory = (Path(name, n) for n in ("config", "model", "out"))
        config_path.write_text(probe.format_config())
        save_file(probe.create_initial_tensors(), model_path)
        members = [MemberSpec(address=address, etcd_peer_port=2, etcd_client_port=3)]
        federation = initialize_federation(config_path, model_path, directory, members, [])
        data_directory = directory / nodes.NODES_DIRECTORY_NAME / address.node
        data_directory /= nodes.DATA_DIRECTORY_NAME
        paths = sorted(path for path in data_directory.rglob("*") if path.is_file())
        image = {str(path.relative_to(data_directory)): path.read_bytes() for path in paths}
    assert federation.layout  # cached once, and shared by every copy
    return federation, image
