"""Members whose etcd histories diverge, because a majority has run from old disks."""

import asyncio
from collections import Counter
from unittest.mock import AsyncMock

import pytest
from pydantic import Field

from blockfed.concurrency import cancel_tasks
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Peer, Role
from blockfed.server.metadata import divergence, gateway, peers, startup
from blockfed.server.metadata.divergence import remove_unconfirmed_members
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.identity import DiskIdentity, IdentityFile
from blockfed.server.metadata.member import MemberSupervisor
from blockfed.server.metadata.messages import GatewayReply
from blockfed.server.metadata.store import StoreUnavailableError, Transaction
from tests.metadata.harness import TIMEOUT_SECONDS, retry_until_available, run_scenario
from tests.metadata.test_member import list_voters
from tests.support import wait_until_async

known_issue = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


async def accept_loss(cluster, names):
    for name in names:
        cluster.supervisors[name].disk_evidence.record_accepted_loss(1)
    await retry_until_available(lambda: cluster.supervisors["a"].remove_divergent_members(1))


async def accept_forks(cluster, names, divergent_names):
    """Check that `names` report the forks and admit no `divergent_names`. Then accept the loss."""
    await cluster.wait_for_state(names)
    await cluster.wait_for_state(divergent_names, "rejoining: waiting for a quorum")
    evidences = [cluster.supervisors[name].disk_evidence for name in names]
    expected_forks = dict.fromkeys(divergent_names, 0)
    await wait_until_async(lambda: all(e.find_forks() == expected_forks for e in evidences))
    for name in divergent_names:
        request = peers.AdmissionRequest(peer_url=cluster.specs[name].peer_url)

        async def request_admission(group=cluster.supervisors[name]._peers, request=request):
            with pytest.raises(RequestError) as error:
                await group.request_admission(request)
            if "no loss is accepted" not in error.value.detail:
                raise StoreUnavailableError(error.value.detail)

        await retry_until_available(request_admission)
    assert not list(cluster.directory.glob("*/discarded"))
    for evidence in evidences:
        evidence.record_accepted_loss(1)


def test_quorum_of_five_replicas_stays_three(tmp_path):
    async def scenario(cluster):
        await cluster.kill("de")

        await accept_loss(cluster, "abc")

        assert startup.compute_majority(len(await list_voters(cluster, "a"))) == 3
        await accept_loss(cluster, "abc")
        assert await get_quorum_size(cluster) == 3
        cluster.start("de")
        await wait_for_rejoin(cluster, "de")
        assert (await list_voters(cluster, "a")).keys() == set("abcde")

    run_scenario(tmp_path, "abcde", scenario)


@pytest.mark.parametrize("is_learner_absent", [False, True])
def test_quorum_of_five_replicas_stays_three_during_two_rejoins(
    tmp_path, monkeypatch, is_learner_absent
):
    async def scenario(cluster):
        await cluster.kill("de")
        group, urls = cluster.supervisors["a"]._peers, {n: cluster.specs[n].peer_url for n in "de"}
        monkeypatch.setattr(peers, "LEARNER_TIMEOUT_SECONDS", 3600)
        absent_names = {"d"} if is_learner_absent else set()
        attribute = property(lambda _: absent_names, lambda _, names: None)
        monkeypatch.setattr(peers.PeerGroup, "absent_names", attribute, raising=False)

        async def request_admission(name):
            request = peers.AdmissionRequest(peer_url=urls[name])
            try:
                await group._handle_admission(Peer(Role.REPLICA, name, name), request)
            except RequestError as error:
                if not any(text in error.detail for text in ("too many learner", "already exists")):
                    raise StoreUnavailableError(error.detail) from error

        for name in urls:
            await retry_until_available(lambda name=name: request_admission(name))

        async with cluster.open_gateway("a") as member:
            learner_urls = [m.peer_urls for m in await member.list_members() if m.is_learner]
        assert learner_urls == [[urls["e" if is_learner_absent else "d"]]]
        assert await get_quorum_size(cluster) == 3

    run_scenario(tmp_path, "abcde", scenario)


def test_supervisor_without_a_running_voter_permits_no_removal(tmp_path, monkeypatch):
    monkeypatch.setattr(divergence, "CONFIRMATION_TIMEOUT_SECONDS", 0)

    async def scenario(cluster):
        supervisor, old_ids = cluster.supervisors["a"], await list_member_ids(cluster)
        exchange_counts = Counter()

        async def exchange_without_b(name, exchange=supervisor._peers._exchange_identity):
            exchange_counts[name] += 1
            return None if name == "b" else await exchange(name)

        monkeypatch.setattr(supervisor._peers, "_exchange_identity", exchange_without_b)
        cluster.supervisors["c"]._peers.gateway = None  # as while its etcd is stopped
        monkeypatch.setattr(supervisor._peers, "compare_state", AsyncMock(return_value=True))

        removal = asyncio.create_task(
            remove_unconfirmed_members("a", supervisor._peers, 0, must_wait_for_absent=False)
        )
        await wait_until_async(lambda: removal.done() or exchange_counts["b"] > 10)
        await cancel_tasks([removal])

        assert await list_member_ids(cluster) == old_ids

    run_scenario(tmp_path, "abc", scenario)


def test_member_that_is_briefly_absent_during_a_suspension_keeps_its_vote(tmp_path, monkeypatch):
    monkeypatch.setattr(divergence, "CONFIRMATION_TIMEOUT_SECONDS", 3600)

    async def scenario(cluster):
        supervisor, old_ids = cluster.supervisors["a"], await list_member_ids(cluster)
        await cluster.kill("c")
        await cluster.write_value("a", b"v2")
        compare_state = AsyncMock(wraps=supervisor._peers.compare_state)
        monkeypatch.setattr(supervisor._peers, "compare_state", compare_state)

        removal = asyncio.create_task(
            retry_until_available(lambda: supervisor.remove_divergent_members(None))
        )
        await wait_until_async(lambda: removal.done() or compare_state.await_count > 2)
        cluster.start("c")
        await removal

        assert await list_member_ids(cluster) == old_ids

    run_scenario(tmp_path, "abc", scenario)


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

        await wait_for_rejoin(cluster, "c")
        assert await cluster.read_values("abc") == {b"v1"}

    run_scenario(tmp_path, "abc", scenario)


def test_member_that_returns_before_a_suspension_loses_its_vote(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)
    monkeypatch.setattr(gateway, "HASH_PAGE_KEY_COUNT", 1)

    async def scenario(cluster):
        await start_on_old_disks(cluster, is_marker_effective=False)
        cluster.start("c")
        await wait_until_async(lambda: cluster.find_etcd_processes("c"))

        supervisor = cluster.supervisors["a"]
        old_ids = await list_member_ids(cluster)
        await retry_until_available(lambda: supervisor.remove_divergent_members(None))

        new_ids = await list_member_ids(cluster)
        assert [name for name in "abc" if old_ids[name] != new_ids.get(name)] == ["c"]

    run_scenario(tmp_path, "abc", scenario)


@known_issue
def test_divergent_member_without_a_marker_does_not_depose_the_raft_leader(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await cluster.kill()
        for name in "ab":
            cluster.copy_disk(name)
        for _ in range(4):  # each start raises the term
            cluster.start("abc")
            await cluster.write_value("c", b"lost")
            lost_term = await get_raft_term(cluster, "c")
            await cluster.kill()
        for name in "ab":
            cluster.restore_disk(name)
        monkeypatch.setattr(DiskIdentity, "mark_start", lambda own: own.advance_generation(10_000))
        cluster.start("ab")
        await cluster.write_value("a", b"v2")

        cluster.start("c")

        term = 0
        async with asyncio.timeout(TIMEOUT_SECONDS):
            while term < lost_term and not cluster.get_state("c").startswith("rejoining"):
                term = await get_local_raft_term(cluster, "a")
                await asyncio.sleep(0.1)
        assert term < lost_term

    run_scenario(tmp_path, "abc", scenario)


def test_divergent_member_rejoins_only_after_an_accepted_loss(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await start_on_old_disks(cluster)

        cluster.start("c")

        await accept_forks(cluster, "ab", "c")
        await wait_for_rejoin(cluster, "c")
        assert await cluster.read_values("abc") == {b"v2"}
        assert not cluster.supervisors["c"].disk_evidence.find_forks()
        async with cluster.open_store("c") as store:
            assert await retry_until_available(lambda: store.get("lost")) is None

    run_scenario(tmp_path, "abc", scenario)


def test_restored_member_keeps_its_data_beside_disks_from_before_the_restore(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await cluster.kill()
        for name in "abc":
            cluster.copy_disk(name)
            cluster.wipe_disk(name)
        cluster.start("abc")  # founds another cluster, as after a restore
        await cluster.wait_for_state("abc")
        group = cluster.supervisors["c"]._peers
        group.evidence.record_accepted_loss(1)  # as when the replica reads the restored state
        await wait_until_async(
            lambda: group.identity_file.identity.generation >= group.evidence.min_generation
        )
        await cluster.kill()
        for name in "ab":
            cluster.restore_disk(name)
        cluster.start("ab")
        await cluster.wait_for_state("ab")

        cluster.start("c")

        evidence = cluster.supervisors["a"].disk_evidence
        discarded_directory = tmp_path / "c" / "discarded"
        await wait_until_async(lambda: evidence.find_forks() or discarded_directory.exists())
        await cluster.wait_for_state("c", "rejoining: waiting for a quorum")
        assert evidence.find_forks() == {"c": 2}
        assert not discarded_directory.exists()
        for name in "ab":
            cluster.supervisors[name].disk_evidence.record_accepted_loss(2)
        await wait_for_rejoin(cluster, "c")

    run_scenario(tmp_path, "abc", scenario)


def test_fork_is_reported_to_a_member_that_the_divergent_one_cannot_reach(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)
    exchange_identity = peers.PeerGroup._exchange_identity

    async def exchange_unless_partitioned(group, name):
        (own_name,) = group.peer_urls.keys() - group._addresses.keys()
        return None if {own_name, name} == {"a", "c"} else await exchange_identity(group, name)

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        monkeypatch.setattr(peers.PeerGroup, "_exchange_identity", exchange_unless_partitioned)

        cluster.start("c")

        evidence = cluster.supervisors["a"].disk_evidence
        await wait_until_async(evidence.find_forks)
        assert evidence.find_forks() == {"c": 0}
        cluster.supervisors["c"].disk_evidence.get_highest_number = lambda: 3
        await wait_until_async(lambda: evidence.find_forks() == {"c": 3})

    run_scenario(tmp_path, "abc", scenario)


def test_divergent_member_asks_no_peer_of_release_030_for_admission(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)
    handle_report = peers.PeerGroup._handle_fork_report
    old_groups = []

    async def handle_report_unless_old(group, caller, report):
        if group in old_groups:
            raise RequestError(ErrorCode.NOT_FOUND, "no such endpoint")
        return await handle_report(group, caller, report)

    monkeypatch.setattr(peers.PeerGroup, "_handle_fork_report", handle_report_unless_old)

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        old_groups.append(cluster.supervisors["a"]._peers)
        monkeypatch.setattr(old_groups[0].evidence, "record_fork", lambda *_: None)

        cluster.start("c")

        discarded_directory = tmp_path / "c" / "discarded"
        await wait_until_async(
            lambda: discarded_directory.exists() or "diverge" in cluster.get_state("c")
        )
        assert not discarded_directory.exists()
        await accept_forks(cluster, "b", "c")
        await wait_for_rejoin(cluster, "c")

    run_scenario(tmp_path, "abc", scenario)


def test_store_accepts_lower_revisions_after_a_divergent_rejoin(tmp_path, monkeypatch):
    """The store outlasts the rejoin, as in a replica that was paused instead of stopped."""
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        cluster.start("c")
        await cluster.wait_for_state("c", "rejoining: waiting for a quorum")
        urls, get_index = [cluster.get_client_url("c")], cluster.supervisors["c"].get_history_index
        async with EtcdStore(urls, tmp_path / "c-etcd", get_history_index=get_index) as store:
            store._highest_revisions[get_index()] = 1_000_000

            await accept_forks(cluster, "ab", "c")

            assert await retry_until_available(lambda: store.get("key")) == b"v2"

    run_scenario(tmp_path, "abc", scenario)


def test_old_disks_stop_for_a_divergent_member_if_no_leader_can_suspend(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        groups = [cluster.supervisors[name]._peers for name in "ab"]
        generations = {group.identity_file.identity.disk_id: 10**6 for group in groups}
        await IdentityFile(tmp_path / "c", has_log=True).commit_change(
            lambda own: own.replace(seen_generations=own.seen_generations | generations)
        )
        for group in groups:
            group._can_suspend = False  # as in the mask service

        cluster.start("c")

        await cluster.wait_for_state("abc", "rejoining: waiting for a quorum")
        assert not list(tmp_path.glob("*/discarded"))

    run_scenario(tmp_path, "abc", scenario)


def test_divergent_member_forms_no_quorum_with_a_member_of_the_other_history(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        await cluster.kill("b")

        cluster.start("c")

        await cluster.wait_for_state("ac", "rejoining: waiting for a quorum")
        assert not cluster.find_etcd_processes("a") + cluster.find_etcd_processes("c")
        cluster.start("b")
        await accept_forks(cluster, "ab", "c")
        await wait_for_rejoin(cluster, "c")
        assert await cluster.read_values("abc") == {b"v2"}
        assert not any((tmp_path / name / "discarded").exists() for name in "ab")

    run_scenario(tmp_path, "abc", scenario)


@pytest.mark.parametrize("is_reachable", [True, pytest.param(False, marks=known_issue)])
def test_member_with_a_divergent_history_confirms_no_reply(tmp_path, monkeypatch, is_reachable):
    """As after a pause, `c` has not stopped or rejoined yet. Any member's reply will do."""
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def read_value(cluster, name):
        urls, confirm_reply = (
            [cluster.get_client_url("a")],
            cluster.supervisors[name].confirm_history,
        )
        async with EtcdStore(urls, tmp_path / "a-etcd", confirm_reply=confirm_reply) as store:
            try:
                return await store.get("key")
            except StoreUnavailableError as error:
                if "this member's history" not in str(error):
                    raise
                return "refused"

    async def scenario(cluster):
        await start_on_old_disks(cluster)
        monkeypatch.setattr(MemberSupervisor, "_wait_until_startable", lambda *_: asyncio.Future())
        if not is_reachable:
            monkeypatch.setattr(peers.PeerGroup, "_exchange_identity", lambda *_: asyncio.sleep(0))

        cluster.start("c")

        await wait_until_async(lambda: "c" in cluster.supervisors)
        group = cluster.supervisors["c"]._peers
        await wait_until_async(
            lambda: group.divergent_names if is_reachable else group.identity_file
        )
        assert await retry_until_available(lambda: read_value(cluster, "c")) == "refused"
        assert await retry_until_available(lambda: read_value(cluster, "a")) == b"v2"

    run_scenario(tmp_path, "abc", scenario)


def test_reply_is_confirmed_if_no_supervisor_answers(tmp_path, monkeypatch):
    monkeypatch.setattr(peers, "AGREEMENT_SECONDS", 0)

    async def scenario(cluster):
        await cluster.kill("bc")

        assert await cluster.supervisors["a"].confirm_history() is None

    run_scenario(tmp_path, "abc", scenario)


def test_two_divergent_members_of_five_rejoin(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        await start_on_old_disks(cluster, old_names="cde", current_names="ab")

        cluster.start("ab")

        await accept_forks(cluster, "cde", "ab")
        await wait_for_rejoin(cluster, "ab")
        assert await cluster.read_values("abcde") == {b"v2"}

    run_scenario(tmp_path, "abcde", scenario)


def test_member_that_misses_restarts_of_the_others_keeps_its_data(tmp_path, monkeypatch):
    monkeypatch.setattr(startup, "GRACE_PERIOD_SECONDS", 0)

    async def scenario(cluster):
        for names in ("ab", "ab", "bc"):
            await cluster.kill()
            cluster.start(names)
            await cluster.write_value("b", names.encode())

        cluster.start("a")

        assert await cluster.read_values("abc") == {b"bc"}
        assert not list(tmp_path.glob("*/discarded"))

    run_scenario(tmp_path, "abc", scenario)


async def get_quorum_size(cluster):
    async with cluster.open_gateway("a") as member:
        members = await retry_until_available(member.list_members)
    return startup.compute_majority(sum(not member.is_learner for member in members))


class RaftStatus(GatewayReply):
    term: int = Field(alias="raftTerm")


async def get_raft_term(cluster, name):
    await cluster.read_values(name)  # so an election has ended
    return await get_local_raft_term(cluster, name)


async def get_local_raft_term(cluster, name):
    async with cluster.open_gateway(name) as member:
        status = await retry_until_available(
            lambda: member._post_request("maintenance/status", {}, RaftStatus)
        )
    return status.term


async def wait_for_rejoin(cluster, names):
    await wait_until_async(
        lambda: all((cluster.directory / name / "discarded").exists() for name in names)
    )
    await cluster.wait_for_state(names)


async def list_member_ids(cluster):
    async with cluster.open_gateway("a") as member:
        return {m.name: m.member_id for m in await retry_until_available(member.list_members)}


async def start_on_old_disks(cluster, old_names="ab", current_names="c", is_marker_effective=True):
    """Run `old_names` without a write of `current_names`, at generations that those cannot expose.

    Without `is_marker_effective`, the generations rise before the start, so no marker conflicts.
    """
    await cluster.kill()
    for name in old_names:
        cluster.copy_disk(name)
    cluster.start(old_names + current_names)
    await cluster.wait_for_state(old_names + current_names)
    async with cluster.open_store(current_names) as store:
        await retry_until_available(lambda: store.transact(Transaction(puts={"lost": b""})))
    await cluster.stop(current_names)
    lost_term = await get_raft_term(cluster, old_names[0])
    await cluster.kill()
    for name in old_names:
        cluster.restore_disk(name)
        if not is_marker_effective:
            identity_file = IdentityFile(cluster.directory / name, has_log=True)
            await identity_file.commit_change(lambda own: own.advance_generation(10_000))
    cluster.start(old_names)
    # Without a marker, a member with a higher term would win etcd's election, and commit nothing.
    while not is_marker_effective and await get_raft_term(cluster, old_names[0]) < lost_term:
        await cluster.kill()
        cluster.start(old_names)
    for _ in range(20):  # beyond the last index of `current_names`
        await cluster.write_value(old_names[0], b"v2")
    for name in old_names:
        await cluster.wait_for_state(name)
        identity_file = cluster.supervisors[name]._peers.identity_file
        await identity_file.commit_change(lambda own: own.advance_generation(10_000))
