"""Random faults while the operator changes the encodings, and sites select different ones."""

import asyncio
from dataclasses import replace
from random import Random

import pytest

from blockfed.model.config import EncodingConfig
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.site.updates.precision import PrecisionSelector
from blockfed.transport.leader import LeaderClient
from tests.deterministic.config import draw_config
from tests.deterministic.schedule import FAULT_SECONDS, run_schedule

UPLOADS = ["lossless", "bfloat16", "int8", "int4"]
DOWNLOADS = ["lossless", "int8", "int4"]


async def select_random_precision(_, sizes):
    """Unlike the real selection, it also gives a retry or a twin process another encoding."""
    return Random(asyncio.get_running_loop().time()).choice(list(sizes))


async def change_encodings(simulation):
    leader = LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)
    random = simulation.scheduler.random
    while not simulation.workload.is_calm:
        values = {
            "encodings.upload": ["int4", *random.sample(UPLOADS, 2)],
            "encodings.download": random.choice(DOWNLOADS),
        }
        await leader.call(CHANGE_SETTINGS, SettingsChange(values=values))
        await asyncio.sleep(random.uniform(1, 5))


async def inject_faults_and_changes(simulation):
    def has_mixed_round():
        ledgers = (record.ledger for record in simulation.auditor.versions)
        return any(len({update.encoding for update in ledger.updates}) > 1 for ledger in ledgers)

    changes = asyncio.create_task(change_encodings(simulation))
    await simulation.injector.inject_faults(FAULT_SECONDS)
    await simulation.wait_for_progress()
    await changes
    await simulation.wait_until(has_mixed_round, "a round has several encodings")


def run_mixed_schedule(seed):
    config = draw_config(Random(seed))
    # With more staleness, a weight could be less than the resolution of an int4 step.
    probe = config.probe.replace(encodings=EncodingConfig(download="int4"), max_staleness=1)
    settings = config.settings.replace(rounds=config.settings.rounds.replace(max_staleness=1))
    config = replace(config, probe=probe, settings=settings)
    return run_schedule(seed, config=config, scenario=inject_faults_and_changes)


@pytest.mark.parametrize("seed", range(12))
def test_history_of_mixed_encodings_keeps_every_promise(monkeypatch, seed):
    monkeypatch.setattr(PrecisionSelector, "select_precision", select_random_precision)

    result = run_mixed_schedule(seed)

    assert not result.failures, "\n".join(result.format_trace(is_verbose=False))
