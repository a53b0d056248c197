"""Schedules with ternary downloads, and faults aimed at the commit and the residuals' copy."""

from dataclasses import replace
from random import Random

from blockfed.model.config import EncodingConfig, EncodingSettings
from blockfed.protocol import replicas, workers
from tests.deterministic.cluster import SYNC_STEP
from tests.deterministic.config import draw_config
from tests.deterministic.schedule import inject_random_faults, run_schedule
from tests.deterministic.store import STATE_STEP

COMMIT_STEPS = [
    workers.FINALIZE.path,
    workers.READ_RESULTS.path,
    workers.VERIFY_STEPS.path,
    replicas.VOTE.path,
    SYNC_STEP,
    STATE_STEP,
]
RESIDUAL_STEPS = [*COMMIT_STEPS, replicas.STORE_RESIDUALS.path, workers.READ_RESIDUALS.path]


def select_download(config, download):
    probe = config.probe.replace(encodings=EncodingConfig(download=download))
    settings = config.settings.replace(encodings=EncodingSettings(download=download))
    return replace(config, probe=probe, settings=settings)


def run_residual_schedule(seed):
    async def scenario(simulation):
        await simulation.wait_for_progress()
        simulation.workload.is_calm = False
        await inject_random_faults(simulation)

    config = select_download(draw_config(Random(seed)), "ternary")
    return run_schedule(seed, steps=RESIDUAL_STEPS, config=config, scenario=scenario)
