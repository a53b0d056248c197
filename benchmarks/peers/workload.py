"""The model, the sites' updates and the result check. Every system's processes import it."""

import json
import os
import time
from dataclasses import dataclass

import numpy as np

SETTINGS_VARIABLE = "PEER_BENCHMARK_SETTINGS"
TENSOR_COUNT = 100
# At 32 sites, omitting any one site in one round moves the result by more than this.
TOLERANCE = 2e-5


@dataclass(frozen=True)
class Settings:
    site_count: int
    parameter_count: int
    round_count: int  # including one warm-up round
    event_path: str

    @property
    def round_gigabytes(self):
        """Upload plus download of all sites, in units of 1e9 bytes."""
        return 2 * self.site_count * self.parameter_count * 4 / 1e9


def load_settings():
    return Settings(**json.loads(os.environ[SETTINGS_VARIABLE]))


def create_model(settings):
    """Return the initial tensors by name: seeded, uniform in [0, 1), float32."""
    element_count = settings.parameter_count // TENSOR_COUNT
    return {
        f"tensor_{index:03d}": np.random.default_rng(index).random(element_count, np.float32)
        for index in range(TENSOR_COUNT)
    }


def get_site_offset(site_index):
    return 0.01 * (site_index + 1)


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
    total_offset = settings.round_count * np.average(
        [get_site_offset(index) for index in site_indexes],
        weights=[get_example_count(index) for index in site_indexes],
    )
    errors = [
        np.abs(np.asarray(tensors[name], np.float64) - initial - total_offset).max()
        for name, initial in create_model(settings).items()
    ]
    record_event(settings, "result", max_error=float(np.max(errors)))
