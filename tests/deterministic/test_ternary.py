"""Random faults with ternary transfers, which the operator switches off and on."""

import asyncio
from dataclasses import replace
from random import Random

import pytest

from blockfed.aggregation import optimizers
from blockfed.codec.advance import advance_values
from blockfed.model.config import EncodingConfig
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.site.updates.precision import PrecisionSelector
from blockfed.transport.leader import LeaderClient
from tests.deterministic.config import draw_config
from tests.deterministic.masked import run_masked_schedule
from tests.deterministic.schedule import FAULT_SECONDS, run_schedule
from tests.deterministic.test_mixed_encodings import select_random_precision


async def change_encodings(simulation, leader):
    random, download = simulation.scheduler.random, "ternary"
    while not simulation.workload.is_calm:
        uploads = ["ternary", random.choice(["ternary", "lossless"])]
        values = {"encodings.upload": uploads, "encodings.download": download}
        await leader.call(CHANGE_SETTINGS, SettingsChange(values=values))
        await asyncio.sleep(random.uniform(5, 15))
        download = random.choice(["ternary"] * 3 + ["lossless"])


async def inject_faults_and_changes(simulation):
    leader = LeaderClient(simulation.node.network, simulation.cluster.replica_addresses)
    changes = asyncio.create_task(change_encodings(simulation, leader))
    versions = simulation.auditor.versions
    await simulation.wait_until(
        lambda: any("ternary" in v.manifest_json for v in versions[-1:]), "a step"
    )
    number = versions[-1].manifest.number
    await simulation.workload.operator.roll_back(leader, number, number)
    await simulation.injector.inject_faults(FAULT_SECONDS)
    await simulation.wait_for_progress()
    await changes


@pytest.fixture(autouse=True)
def select_precisions_randomly(monkeypatch):
    monkeypatch.setattr(PrecisionSelector, "select_precision", select_random_precision)


def run_ternary_schedule(seed):
    config = draw_config(Random(seed))
    probe = config.probe.replace(encodings=EncodingConfig(upload="ternary", download="ternary"))
    return run_schedule(
        seed, config=replace(config, probe=probe), scenario=inject_faults_and_changes
    )


@pytest.mark.parametrize("seed", range(8))
def test_history_with_ternary_transfers_keeps_every_promise(seed):
    result = run_ternary_schedule(seed)

    assert not result.failures, "\n".join(result.format_trace(is_verbose=False))


@pytest.mark.parametrize("seed", range(3))
def test_masked_history_with_ternary_downloads_keeps_every_promise(seed):
    result = run_masked_schedule(seed, "ternary")

    assert not result.failures, "\n".join(result.format_trace(is_verbose=False))


def test_checker_reports_a_lost_residual(monkeypatch):
    monkeypatch.setattr(
        optimizers,
        "advance_values",
        lambda *inputs: advance_values(*inputs)._replace(residual=None),
    )

    assert "the mean plus the residual" in str(run_ternary_schedule(0).failures)
