"""A fetch starts from the offer that arrived with the commit, and ends only with the latest one."""

import asyncio
import math

import pytest

from blockfed.client import fetch
from blockfed.protocol.sites import GET_VERSION, READ_CHUNKS
from tests.deterministic.mutations import Mutation
from tests.deterministic.schedule import run_schedule
from tests.deterministic.test_regressions import run_scenario
from tests.deterministic.test_schedules import assert_mutation_is_detected


@pytest.fixture(autouse=True)
def large_model(monkeypatch):
    monkeypatch.setattr(fetch, "MIN_PREFETCH_BYTES", 0)
    monkeypatch.setattr(fetch, "MAX_EARLY_OFFER_SECONDS", math.inf)


def test_chunks_are_read_while_the_latest_version_is_confirmed():
    async def scenario(simulation):
        await simulation.wait_for_progress()
        program, paths = simulation.workload.sites[0], []
        site, fetcher = program.node, program.node.service._fetcher
        fetch_version = fetcher.fetch_version

        async def fetch_after_commit(*arguments, **options):
            while not (fetcher._prefetch and fetcher._prefetch.done()):
                await asyncio.sleep(0.01)
            del fetcher.fetch_version
            simulation.cluster.fabric.step_observers.append(delay_offer)
            result = await fetch_version(*arguments, **options)
            simulation.cluster.fabric.step_observers.remove(delay_offer)
            paths.append("end")
            return result

        def delay_offer(path, is_reply, caller, _callee, _message):
            if caller is site and is_reply and path in (GET_VERSION.path, READ_CHUNKS.path):
                paths.append(path)
            return 0.7 * (caller is site and path == GET_VERSION.path and not is_reply)

        fetcher.fetch_version = fetch_after_commit
        await simulation.wait_until(lambda: "end" in paths, "the fetch ends")

        assert set(paths[:-2]) == {READ_CHUNKS.path}
        assert paths[-2:] == [GET_VERSION.path, "end"]

    run_scenario(scenario)


def test_schedules_keep_every_promise_with_early_offers_of_any_age():
    results = [run_schedule(seed) for seed in range(10)]

    assert [result.format_report() for result in results if result.failures] == []


def test_unconfirmed_early_offer_is_detected():
    mutation = Mutation(
        {"blockfed.client.fetch._confirm_offer": lambda *_: asyncio.sleep(0)},
        "P1.* as the latest version after",
    )

    assert_mutation_is_detected(mutation, lambda seed: run_schedule(seed, features=()))
