import asyncio
import shutil

from blockfed.operator.operator import Operator
from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.rpc import Address, Empty
from blockfed.server.cluster.initialize import initialize_federation
from blockfed.server.cluster.process import NodeProcess
from blockfed.server.deployment.nodes import ReplicaConfig
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.peers import MemberSpec
from blockfed.storage.records import read_record, write_record
from blockfed.testing.ports import HOST, PortReservations
from tests.control.harness import create_cluster, write_federation_files


async def list_keys(endpoints, credentials_directory):
    async with EtcdStore(endpoints, credentials_directory) as store:
        return list(await store.get_prefix("blockfed/"))


def test_a_federation_shares_an_existing_etcd_without_touching_its_keys(tmp_path):
    ports = PortReservations()
    address = Address(node="replica-0", host=HOST, port=ports.reserve_port())
    member = MemberSpec(address=address, etcd_peer_port=1, etcd_client_port=2)  # both unused
    initialize_federation(*write_federation_files(tmp_path), tmp_path / "guest", [member], [])
    directory = tmp_path / "guest" / "nodes" / "replica-0"
    replica = NodeProcess(["replica", str(directory)], tmp_path / "log.txt")
    # The existing etcd is the member of another federation, whose keys have the same names.
    with create_cluster(tmp_path, replica_count=1) as host, Operator(tmp_path / "guest") as guest:
        host.enroll_site("host-site")
        host_directory = host.replicas[0].directory
        (host_member,) = read_record(host_directory / "replica.json", ReplicaConfig).members
        endpoints = (f"https://{HOST}:{host_member.etcd_client_port}",)
        config = read_record(directory / "replica.json", ReplicaConfig)
        write_record(directory / "replica.json", config.replace(external_etcd_endpoints=endpoints))
        credentials_directory = directory / "etcd-credentials"
        shutil.copytree(
            host_directory / "etcd-credentials", credentials_directory, dirs_exist_ok=True
        )
        try:
            replica.start()
            guest.enroll_sites({"guest-site": []}, tmp_path / "guest-sites", timeout=60)
            assert guest.roll_back(0, timeout=60) == 1
            replica.kill()
            write_record(directory / "replica.json", config)  # as `node reissue --host` writes it
            replica.start()

            assert guest.get_status(60).latest.number == 1
            keys = guest.call(GET_SNAPSHOT, Empty(), 60).values
            assert {key for key in keys if not key.startswith("observations/")} == {
                "sites/guest-site",
                "state",
            }
            host_status = host.operator.get_status(60)
            assert (host_status.latest.number, host_status.site_count) == (0, 1)
            keys = asyncio.run(list_keys(endpoints, credentials_directory))
            assert any(key.endswith("/sites/guest-site") for key in keys)
            assert not (directory / "data" / "etcd").exists()
        finally:
            replica.kill()
            ports.close()
