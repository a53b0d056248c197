"""The model, the sites' updates and the result check. Every system's processes import it."""

import json
import os
import time
from dataclasses import dataclass

import numpy as np

SETTINGS_VARIABLE = "PEER_BENCHMARK_SETTINGS"
TENSOR_COUNT = 100
# At 32 sites, omitting any one site in one round moves some elements by more than this.
TOLERANCE = 5e-6
WEIGHT_SCALE = 0.04
DELTA_SCALE = 3e-4
GROUP_SIZE = 128  # of weights with one scale, like a layer's row
COMMON_VARIANCE_FRACTION = 0.3  # of a delta; it keeps the mean of many sites from shrinking


@dataclass(frozen=True)
class Settings:
    site_count: int
    parameter_count: int
    round_count: int  # including one warm-up round
    event_path: str

    @property
    def tensor_size(self):
        return self.parameter_count // TENSOR_COUNT

    @property
    def round_gigabytes(self):
        """Upload plus download of all sites, in units of 1e9 bytes."""
        return 2 * self.site_count * self.parameter_count * 4 / 1e9


def load_settings():
    return Settings(**json.loads(os.environ[SETTINGS_VARIABLE]))


def create_model(settings):
    """Return the initial float32 tensors by name: normal, with a log-normal scale per group."""

    def generate_weights(generator):
        scales = generator.lognormal(0, 0.5, settings.tensor_size // GROUP_SIZE + 1)
        scales = (WEIGHT_SCALE * scales).astype(np.float32).repeat(GROUP_SIZE)
        return (
            generator.standard_normal(settings.tensor_size, "f4") * scales[: settings.tensor_size]
        )

    return {
        f"tensor_{index:03d}": generate_weights(np.random.default_rng([0, index]))
        for index in range(TENSOR_COUNT)
    }


def generate_delta(settings, site_index):
    """Return what a site adds to each tensor in each round: heavy-tailed, and partly common."""
    common = np.random.default_rng([1, 0]).standard_normal(settings.tensor_size)
    own, spread = np.random.default_rng([2, site_index]).standard_normal((2, settings.tensor_size))
    noise = COMMON_VARIANCE_FRACTION**0.5 * common + (1 - COMMON_VARIANCE_FRACTION) ** 0.5 * own
    return (DELTA_SCALE * np.exp(0.3 * spread) * noise).astype(np.float32)


def get_example_count(site_index):
    return 100 + 10 * site_index


def record_event(settings, kind, **fields):
    with open(settings.event_path, "a") as event_file:
        event_file.write(json.dumps({"kind": kind, "time": time.monotonic(), **fields}) + "\n")


def record_round(settings, round_number):
    """Record that the aggregate of `round_number` (1-based) exists."""
    record_event(settings, "round", round_number=round_number)


def record_result(settings, tensors):
    """Compare every element of the final `tensors` with the weighted mean of all rounds."""
    site_indexes = range(settings.site_count)
    total_delta = settings.round_count * np.average(
        [generate_delta(settings, index) for index in site_indexes],
        axis=0,
        weights=[get_example_count(index) for index in site_indexes],
    )
    errors = [
        np.abs(np.asarray(tensors[name], np.float64) - initial - total_delta).max()
        for name, initial in create_model(settings).items()
    ]
    record_event(settings, "result", max_error=float(np.max(errors)))
