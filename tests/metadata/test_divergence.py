"""The removal of etcd members after a loss, and what it does not cover."""

import asyncio
import contextlib

import pytest

from blockfed.server.metadata import gateway, startup
from blockfed.server.metadata.identity import IdentityFile
from blockfed.server.metadata.store import Transaction
from tests.metadata.harness import retry_until_available, run_scenario
from tests.metadata.test_member import list_voters
from tests.support import wait_until_async

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


async def accept_loss(cluster, names):
    for name in names:
        cluster.supervisors[name].disk_evidence.record_accepted_loss(1)
    await retry_until_available(lambda: cluster.supervisors["a"].remove_divergent_members(1, 3))


@known_issue
def test_quorum_of_five_replicas_stays_three(tmp_path):
    async def scenario(cluster):
        await cluster.kill("de")

        await accept_loss(cluster, "abc")

        assert startup.compute_majority(len(await list_voters(cluster, "a"))) == 3

    run_scenario(tmp_path, "abcde", scenario)


@known_issue
def test_member_that_the_old_disks_do_not_know_rejoins(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await cluster.kill()
        cluster.wipe_disk("c")
        for name in "ab":
            cluster.copy_disk(name)
        cluster.start("abc")
        await cluster.wait_for_state("abc")
        await cluster.kill()
        for name in "ab":
            cluster.restore_disk(name)
        cluster.start("ab")
        await cluster.wait_for_state("ab")
        await accept_loss(cluster, "ab")
        await asyncio.sleep(1)  # both have raised their generations

        cluster.start("c")

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(10):
                await cluster.wait_for_state("c", "rejoining")
        assert cluster.get_state("c").startswith("rejoining")

    run_scenario(tmp_path, "abc", scenario)


def test_member_that_returns_before_a_suspension_loses_its_vote(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)
    monkeypatch.setattr(gateway, "HASH_PAGE_KEY_COUNT", 1)

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        cluster.start("c")
        await wait_until_async(lambda: cluster.find_etcd_processes("c"))

        supervisor = cluster.supervisors["a"]
        old_ids = await list_member_ids(cluster)
        await retry_until_available(lambda: supervisor.remove_divergent_members(None, 3))

        new_ids = await list_member_ids(cluster)
        assert [name for name in "abc" if old_ids[name] != new_ids.get(name)] == ["c"]

    run_scenario(tmp_path, "abc", scenario)


@known_issue
def test_divergent_member_rejoins_without_a_witness(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await start_on_old_disks(cluster)

        cluster.start("c")

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(5):
                await cluster.wait_for_state("c", "rejoining")
        assert cluster.get_state("c").startswith("rejoining")

    run_scenario(tmp_path, "abc", scenario)


async def list_member_ids(cluster):
    async with cluster.open_gateway("a") as member:
        return {m.name: m.member_id for m in await retry_until_available(member.list_members)}


async def start_on_old_disks(cluster):
    """Run `a` and `b` without a write that `c` has, at generations that `c` cannot expose."""
    await cluster.kill()
    for name in "ab":
        cluster.copy_disk(name)
    cluster.start("abc")
    async with cluster.open_store("c") as store:
        await retry_until_available(lambda: store.transact(Transaction(puts={"lost": b""})))
    await cluster.stop("c")
    await cluster.kill()
    for name in "ab":
        cluster.restore_disk(name)
        identity_file = IdentityFile(cluster.directory / name, has_log=True)
        await identity_file.commit_change(lambda own: own.advance_generation(10_000))
    cluster.start("ab")
    for _ in range(20):  # beyond the last index of `c`
        await cluster.write_value("a", b"v2")
