import asyncio
import multiprocessing
import os

import psutil
import pytest

from blockfed.server.metadata.binary import EtcdBinaryError
from tests.metadata.harness import HOST, PORTS, MemberCluster, run_scenario
from tests.support import wait_until_async


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


def test_etcd_shares_process_group_and_dies_with_its_parent(tmp_path):
    context = multiprocessing.get_context("fork")
    pids = context.Queue()

    async def scenario(cluster):
        pids.put(cluster.find_etcd_processes("a")[0].pid)
        await asyncio.sleep(60)

    parent = context.Process(target=run_scenario, args=(tmp_path, "a", scenario))
    parent.start()
    try:
        etcd_process = psutil.Process(pids.get(timeout=60))
        assert os.getpgid(etcd_process.pid) == os.getpgid(parent.pid)
    finally:
        parent.kill()
        parent.join()

    asyncio.run(wait_until_async(lambda: has_exited(etcd_process)))


def test_cancellation_stops_etcd_even_if_it_is_paused(tmp_path):
    async def scenario(cluster):
        (etcd_process,) = cluster.find_etcd_processes("a")
        etcd_process.suspend()
        await cluster.stop("a")

        assert not etcd_process.is_running()

    run_scenario(tmp_path, "a", scenario)


def test_member_binds_peer_listen_port_instead_of_advertised_port(tmp_path):
    async def scenario(cluster):
        listen_port = cluster.peer_listen_ports["a"] = PORTS.reserve_port()
        cluster.start("a")
        await cluster.wait_for_state("a")

        connections = cluster.find_etcd_processes("a")[0].net_connections()
        bound_addresses = {c.laddr for c in connections if c.status == psutil.CONN_LISTEN}
        assert bound_addresses == {(HOST, listen_port), (HOST, cluster.specs["a"].etcd_client_port)}
        async with cluster.open_gateway("a") as gateway:
            assert (await gateway.list_members())[0].peer_urls == [cluster.specs["a"].peer_url]

    run_scenario(tmp_path, "a", scenario, is_started=False)


@pytest.mark.parametrize(
    ("version", "expected_message"),
    [("3.3.25", "not etcd 3.4 or later"), ("3.5.0", "can diverge"), ("3.5.5", "can diverge")],
)
def test_unsupported_binary_is_an_error(tmp_path, version, expected_message):
    binary = tmp_path / "etcd"
    binary.write_text(f"#!/bin/sh\necho 'etcd Version: {version}'\n")
    binary.chmod(0o755)

    with pytest.raises(EtcdBinaryError, match=expected_message):
        asyncio.run(MemberCluster(tmp_path, "a", binary).run_member("a"))
