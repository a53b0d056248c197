"""`EtcdStore` against real etcd members."""

import asyncio

import pytest

from blockfed.server.metadata import etcd
from blockfed.server.metadata.etcd import EtcdStore
from blockfed.server.metadata.gateway import EtcdGateway, create_session
from blockfed.server.metadata.store import StoreUnavailableError, Transaction, TransactionResult
from tests.metadata.harness import retry_until_available, run_scenario


def run_with_store(directory, scenario):
    async def open_store(cluster):
        async with cluster.open_store("a") as store:
            await scenario(store)

    run_scenario(directory, "a", open_store)


async def put_values(store, values, batch_size):
    items = list(values.items())
    for index in range(0, len(items), batch_size):
        await store.transact(Transaction(puts=dict(items[index : index + batch_size])))


def test_transaction_applies_only_if_every_comparison_holds(tmp_path):
    async def scenario(store):
        await store.transact(Transaction(puts={"empty": b"", "p/1": b"\xff\0", "p0": b"x"}))
        actual = {"key": b"v1", "empty": b"", "absent": None}
        changes = {"puts": {"new": b"1"}, "deletes": ["key"], "deleted_prefixes": ["p/"]}
        initial_values = await store.get_prefix("")
        for mismatch in ({"key": b"v0"}, {"key": None}, {"empty": None}, {"absent": b""}):
            result = await store.transact(Transaction(expected=actual | mismatch, **changes))
            assert result == TransactionResult(succeeded=False, actual=actual)
        assert await store.get_prefix("") == initial_values

        assert (await store.transact(Transaction(expected=actual, **changes))).succeeded
        assert await store.get_prefix("") == {"empty": b"", "new": b"1", "p0": b"x"}
        assert (await store.get("empty"), await store.get("key")) == (b"", None)

    run_with_store(tmp_path, scenario)


def test_get_prefix_paginates_small_and_large_values(tmp_path):
    small_values = {f"p/é{index:05}": b"%d" % index for index in range(20_000)}
    large_values = {f"p/é10000/{index}": bytes([index]) * (1 << 20) for index in range(9)}

    async def scenario(store):
        await put_values(store, small_values | {"p": b"before", "p0": b"after"}, batch_size=128)
        await put_values(store, large_values, batch_size=1)

        values = await store.get_prefix("p/")
        assert list(values.items()) == sorted((small_values | large_values).items())

    run_with_store(tmp_path, scenario)


def test_get_prefix_reads_one_revision_during_writes(tmp_path):
    keys = [f"p/{index:03}" for index in range(128)]

    async def rewrite_values(store):
        for index in range(100):
            await store.transact(Transaction(puts=dict.fromkeys(keys, b"%d" % index)))

    async def scenario(store):
        writer, seen_values = asyncio.create_task(rewrite_values(store)), set()
        while not writer.done():
            values = set((await store.get_prefix("p/")).values())
            assert len(values) <= 1
            seen_values |= values
        await writer
        assert len(seen_values) > 1

    run_with_store(tmp_path, scenario)


def test_read_fails_over_and_fails_without_quorum(tmp_path):
    async def scenario(cluster):
        async with cluster.open_store("abc") as store:
            await cluster.kill("a")
            await cluster.write_value("b", b"v2")
            assert await store.get("key") == b"v2"

        await cluster.kill("b")
        async with cluster.open_store("c") as store:
            with pytest.raises(StoreUnavailableError):
                await store.get("key")
            await cluster.wait_for_state("c", "waiting for quorum")
            with pytest.raises(StoreUnavailableError, match="no leader"):
                await store.transact(Transaction(puts={"key": b"v3"}))

    run_scenario(tmp_path, "abc", scenario)


def test_reads_continue_while_the_member_has_lost_its_read_index(tmp_path, monkeypatch):
    async def fail_read(gateway, request):
        raise StoreUnavailableError("timed out waiting for read index response")

    async def scenario(cluster):
        values = {f"prefix/{index:03}": b"value" for index in range(100)}
        async with cluster.open_store("a") as writer, cluster.open_store("b") as reader:
            await retry_until_available(lambda: writer.transact(Transaction(puts=values)))
            monkeypatch.setattr(EtcdGateway, "read_range", fail_read)

            assert await retry_until_available(lambda: reader.get_prefix("prefix/")) == values
            assert await retry_until_available(lambda: reader.get("absent")) is None

    run_scenario(tmp_path, "abc", scenario)


def test_pending_request_fails_once_the_raft_leader_has_changed(tmp_path, monkeypatch):
    get_status, has_request = EtcdGateway.get_status, asyncio.Event()

    async def lose_request(gateway, request):
        has_request.set()
        await asyncio.Event().wait()

    async def report_election(gateway):
        status = await get_status(gateway)
        return status.model_copy(update={"leader_id": status.leader_id + has_request.is_set()})

    async def scenario(store):
        monkeypatch.setattr(EtcdGateway, "transact", lose_request)
        monkeypatch.setattr(EtcdGateway, "get_status", report_election)

        with pytest.raises(StoreUnavailableError, match="leader changed"):
            await asyncio.wait_for(store.transact(Transaction()), 60)

    run_with_store(tmp_path, scenario)


def test_store_refuses_lower_revision(tmp_path):
    async def scenario(cluster):
        async with cluster.open_store("a") as store:
            await store.get("key")
            await cluster.kill()
            cluster.wipe_disk("a")
            cluster.start("a")
            assert await cluster.read_values("a") == {None}

            with pytest.raises(StoreUnavailableError, match="was seen before"):
                await store.get("key")

    run_scenario(tmp_path, "a", scenario)


def test_corruption_alarm_stops_reads(tmp_path, monkeypatch):
    monkeypatch.setattr(etcd, "ALARM_CHECK_INTERVAL_SECONDS", 0)

    async def scenario(cluster):
        url = cluster.get_client_url("a")
        async with create_session(tmp_path / "a-etcd") as session, cluster.open_store("a") as store:
            status = await retry_until_available(EtcdGateway(session, url).get_status)
            member_id = str(status.header.member_id)
            alarm = {"action": "ACTIVATE", "alarm": "CORRUPT", "memberID": member_id}
            await session.post(f"{url}/v3/maintenance/alarm", json=alarm, raise_for_status=True)

            with pytest.raises(StoreUnavailableError, match="CORRUPT"):
                await store.get("key")
        await cluster.wait_for_state("a", "corrupt")

    run_scenario(tmp_path, "a", scenario)


@pytest.mark.parametrize("endpoints", [[], ["http://127.0.0.1:2379"]])
def test_store_requires_https_endpoints(tmp_path, endpoints):
    with pytest.raises(ValueError, match="https URLs"):
        EtcdStore(endpoints, tmp_path)


def test_transaction_on_a_single_member_returns_only_after_a_later_read(tmp_path, monkeypatch):
    """etcd 3.4.16 acknowledges that write before its sync, but delays the read until after it."""

    async def fail_read(gateway, request):
        raise StoreUnavailableError("the log is not synced")

    async def scenario(cluster):
        urls, directory = [cluster.get_client_url("a")], cluster.directory / "a-etcd"
        async with EtcdStore(urls, directory, is_single_member=True) as store:
            assert (await store.transact(Transaction(puts={"key": b"v2"}))).succeeded
            monkeypatch.setattr(EtcdGateway, "read_range", fail_read)
            with pytest.raises(StoreUnavailableError, match="not synced"):
                await store.transact(Transaction(puts={"key": b"v3"}))

    run_scenario(tmp_path, "a", scenario)


def test_get_prefix_shrinks_a_page_that_times_out(tmp_path, monkeypatch):
    """Without a limit on the size of a reply, a page of large values exceeds the timeout."""
    values, read_range = {f"p/{index:03}": b"v" for index in range(100)}, EtcdStore._read_range

    async def read_small_range(store, request):
        if request.get("limit", 0) > etcd.FIRST_PAGE_KEY_COUNT:
            raise StoreUnavailableError("no reply within 2.0 s")
        return await read_range(store, request)

    async def scenario(store):
        await put_values(store, values, batch_size=100)
        monkeypatch.setattr(EtcdStore, "_read_range", read_small_range)

        assert await store.get_prefix("p/") == values

    run_with_store(tmp_path, scenario)
