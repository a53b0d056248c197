"""Supervised etcd processes under crashes and lost disks."""

import asyncio
import errno
import math
import os
import shutil

import pytest

from blockfed.server.metadata import identity, maintenance, startup
from blockfed.server.metadata.member import GENERATION_INTERVAL_SECONDS
from tests.metadata.harness import (
    OTHER_HOST,
    create_spec,
    retry_until_available,
    run_scenario,
)
from tests.support import wait_until_async


async def list_voters(cluster, name):
    """Return the member IDs by name, after checking that no member is a learner."""
    async with cluster.open_gateway(name) as gateway:
        members = await retry_until_available(gateway.list_members)
    assert not any(member.is_learner for member in members)
    return {member.name: member.member_id for member in members}


async def assert_rejoined(cluster, names, earlier_voters, expected_value):
    """Only the members in `names` have new IDs, and each of them votes and has the value."""
    await cluster.wait_for_state(names)
    assert await cluster.read_values(names) == {expected_value}
    voters = await list_voters(cluster, names[0])
    assert voters.keys() == earlier_voters.keys()
    assert {name for name in voters if voters[name] != earlier_voters[name]} == set(names)


async def assert_unavailable(cluster, names):
    """The members serve no read for longer than any election timeout."""
    with pytest.raises(TimeoutError):
        async with asyncio.timeout(3.5), cluster.open_store(names) as store:
            await retry_until_available(lambda: store.get("key"))


@pytest.mark.parametrize("names", ["a", "abc"])
def test_all_members_restart_after_power_loss(tmp_path, names):
    async def scenario(cluster):
        voters = await list_voters(cluster, "a")
        await cluster.kill()
        cluster.start(names)

        assert await cluster.read_values(names) == {b"v1"}
        assert await list_voters(cluster, "a") == voters

    run_scenario(tmp_path, names, scenario)


def test_majority_restarts_after_grace_period(tmp_path, monkeypatch):
    async def scenario(cluster):
        await cluster.kill()
        cluster.start("bc")
        await cluster.wait_for_state("bc", "waiting for peers: no answer from a")
        monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0.2)

        assert await cluster.read_values("bc") == {b"v1"}

    run_scenario(tmp_path, "abc", scenario)


def test_restart_skips_grace_period_if_absent_peer_stopped_first(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", math.inf)

    async def scenario(cluster):
        await cluster.kill("a")
        await asyncio.sleep(4 * GENERATION_INTERVAL_SECONDS)
        await cluster.kill("c")
        cluster.start("c")

        assert await cluster.read_values("c") == {b"v1"}

    run_scenario(tmp_path, "abc", scenario)


def test_restart_waits_if_absent_peer_stopped_last(tmp_path):
    async def scenario(cluster):
        await cluster.kill("c")
        await cluster.kill("a")
        await asyncio.sleep(2 * GENERATION_INTERVAL_SECONDS)
        cluster.start("c")

        await cluster.wait_for_state("c", "waiting for peers: no answer from a")
        await asyncio.sleep(GENERATION_INTERVAL_SECONDS)
        assert not cluster.find_etcd_processes("c")

    run_scenario(tmp_path, "abc", scenario)


@pytest.mark.parametrize("is_wiped", [False, True], ids=["outdated", "wiped"])
def test_lost_write_sequence_loses_nothing(tmp_path, is_wiped):
    """Only a and c store v2. Then b and a damaged c are a majority that lacks it."""

    async def scenario(cluster):
        voters = await list_voters(cluster, "a")
        await cluster.kill()
        cluster.copy_disk("c")
        cluster.start("abc")
        await wait_until_async(lambda: all(map(cluster.find_etcd_processes, "ac")))
        await cluster.kill("b")
        await cluster.write_value("a", b"v2")
        await cluster.kill("ac")
        (cluster.wipe_disk if is_wiped else cluster.restore_disk)("c")

        cluster.start("bc")
        await cluster.wait_for_state("c", "rejoining")
        await assert_unavailable(cluster, "bc")
        cluster.start("a")

        await assert_rejoined(cluster, "c", voters, b"v2")
        assert await cluster.read_values("ab") == {b"v2"}

    run_scenario(tmp_path, "abc", scenario)


def test_grace_period_protects_write_that_only_absent_peer_witnessed(tmp_path, monkeypatch):
    async def scenario(cluster):
        voters = await list_voters(cluster, "a")
        await cluster.kill()
        cluster.copy_disk("c")
        with monkeypatch.context() as patch:
            patch.setattr(startup, "GRACE_PERIOD_SECONDS", 0.1)
            cluster.start("ac")
            await cluster.write_value("a", b"v2")
        await cluster.kill()
        cluster.restore_disk("c")

        cluster.start("bc")
        await assert_unavailable(cluster, "bc")
        cluster.start("a")

        await assert_rejoined(cluster, "c", voters, b"v2")
        assert (tmp_path / "c" / "discarded" / "member" / "wal").is_dir()

    run_scenario(tmp_path, "abc", scenario)


def test_wiped_and_outdated_members_of_five_rejoin_together(tmp_path):
    async def scenario(cluster):
        voters = await list_voters(cluster, "c")
        await cluster.kill("b")
        cluster.copy_disk("b")
        cluster.start("b")
        await cluster.write_value("b", b"v2")
        await cluster.kill("ab")
        cluster.wipe_disk("a")
        cluster.restore_disk("b")
        cluster.start("ab")

        await assert_rejoined(cluster, "ab", voters, b"v2")

    run_scenario(tmp_path, "abcde", scenario)


def test_learner_that_died_does_not_block_another_rejoin(tmp_path):
    async def scenario(cluster):
        await cluster.kill("de")
        cluster.wipe_disk("d")
        cluster.wipe_disk("e")
        cluster.start("e")
        await cluster.wait_for_state("e", "rejoining: copying")
        await cluster.kill("e")

        cluster.start("d")
        assert await cluster.read_values("d") == {b"v1"}
        cluster.start("e")
        await cluster.wait_for_state("e")
        assert (await list_voters(cluster, "e")).keys() == set("abcde")

    run_scenario(tmp_path, "abcde", scenario)


def test_member_moves_to_another_host_and_is_then_replaced(tmp_path):
    async def move_member(cluster, host):
        cluster.specs["c"] = create_spec("c", host)
        cluster.start("abc")
        await cluster.wait_for_state("abc")

    async def scenario(cluster):
        voters = await list_voters(cluster, "a")
        await cluster.kill()
        await move_member(cluster, OTHER_HOST)
        async with cluster.open_gateway("a") as gateway, asyncio.timeout(10):
            expected_urls = [cluster.specs["c"].peer_url]
            while expected_urls not in [m.peer_urls for m in await gateway.list_members()]:
                await asyncio.sleep(0.05)
        assert await list_voters(cluster, "a") == voters

        await cluster.kill()
        cluster.wipe_disk("c")
        await move_member(cluster, "127.0.0.1")
        await assert_rejoined(cluster, "c", voters, b"v1")

    run_scenario(tmp_path, "abc", scenario)


def test_log_restored_without_its_identity_file_leads_to_rejoin(tmp_path, caplog):
    async def scenario(cluster):
        voters = await list_voters(cluster, "a")
        await cluster.kill("c")
        shutil.copytree(tmp_path / "c" / "data", tmp_path / "old-data")
        cluster.start("c")
        await cluster.write_value("c", b"v2")
        await cluster.write_value("c", b"v3")
        await asyncio.sleep(0.3)  # the leader learns that c stored the writes
        await cluster.kill("c")
        shutil.rmtree(tmp_path / "c" / "data")
        (tmp_path / "old-data").rename(tmp_path / "c" / "data")
        cluster.start("c")

        await assert_rejoined(cluster, "c", voters, b"v3")
        assert "tocommit" in caplog.text

    async def run_with_follower(cluster):
        async with cluster.open_gateway("c") as gateway:
            while (status := await gateway.get_status()).leader_id == status.header.member_id:
                await cluster.kill("c")
                await cluster.write_value("a", b"v1")
                cluster.start("c")
                await cluster.wait_for_state("c")
        await scenario(cluster)

    run_scenario(tmp_path, "abc", run_with_follower)


def test_damaged_database_leads_to_rejoin(tmp_path):
    async def scenario(cluster):
        voters = await list_voters(cluster, "a")
        await cluster.kill("c")
        (tmp_path / "c" / "data" / "member" / "snap" / "db").write_bytes(b"\xff" * 65536)
        cluster.start("c")

        await assert_rejoined(cluster, "c", voters, b"v1")

    run_scenario(tmp_path, "abc", scenario)


def test_bootstrap_waits_for_all_members_and_survives_crashes(tmp_path):
    async def scenario(cluster):
        cluster.start("ab")
        await cluster.wait_for_state("ab", "bootstrapping: no answer from c")
        assert not cluster.find_etcd_processes("a")
        cluster.start("c")
        for name in "abc":
            await wait_until_async(lambda name=name: cluster.find_etcd_processes(name))
            await cluster.kill()
            cluster.start("abc")

        await cluster.write_value("c", b"v1")
        assert await cluster.read_values("abc") == {b"v1"}

    run_scenario(tmp_path, "abc", scenario, is_started=False)


@pytest.mark.parametrize("names", ["a", "abc"])
def test_bootstrap_survives_crashes_before_the_first_raft_record(tmp_path, names):
    async def scenario(cluster):
        await cluster.kill()
        for name in names:
            member_directory = tmp_path / name / "data" / "member"
            (member_directory / "snap" / "db").unlink()
            (segment_path,) = member_directory.glob("wal/*.wal")
            with segment_path.open("r+b") as file:
                for _ in range(3):
                    header = file.read(8)
                    file.seek(int.from_bytes(header[:7], "little") + header[7] % 8, os.SEEK_CUR)
                file.write(bytes(1 << 20))
            identity_path = tmp_path / name / "identity.json"
            disk = identity.DiskIdentity.decode(identity_path.read_bytes())
            identity_path.write_bytes(disk.replace(has_started=False).encode())
        cluster.start(names)

        await cluster.write_value("a", b"v2")
        assert await cluster.read_values(names) == {b"v2"}

    run_scenario(tmp_path, names, scenario)


def test_member_with_full_disk_retries_and_keeps_its_data(tmp_path, monkeypatch):
    def fail_write(path, content):
        raise OSError(errno.ENOSPC, "No space left on device")

    async def scenario(cluster):
        with monkeypatch.context() as patch:
            patch.setattr(identity, "write_file_durably", fail_write)
            cluster.find_etcd_processes("a")[0].kill()
            await cluster.wait_for_state("a", "restarting: [Errno 28] No space left")

        assert await cluster.read_values("a") == {b"v1"}

    run_scenario(tmp_path, "a", scenario)


def test_member_recovers_from_quota_alarm(tmp_path, monkeypatch, caplog):
    monkeypatch.setattr(maintenance, "QUOTA_BYTES", 8 << 20)
    monkeypatch.setattr(maintenance, "_FIRST_SAFE_VERSIONS", [(3, 4, 0)])  # so that it defragments

    async def scenario(cluster):
        for index in range(12):
            await cluster.write_value("a", bytes([index]) * (1 << 20))
            await asyncio.sleep(0.11)  # etcd measures the size at each 100 ms commit

        assert await cluster.read_values("a") == {bytes([11]) * (1 << 20)}
        assert "reached its quota" in caplog.text

    run_scenario(tmp_path, "a", scenario)
