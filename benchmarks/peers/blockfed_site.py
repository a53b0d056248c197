"""One blockfed site, which fetches, adds its delta and submits: `DIRECTORY SITE_INDEX`."""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np
import workload

from blockfed import Client


class Timeline:
    """The monotonic time of each step of one round at one site."""

    def __init__(self):
        self.times = {}

    def record_step(self, name):
        self.times.setdefault(name, time.monotonic())

    def record_progress(self, transfer_name, completed_bytes, total_bytes):
        if completed_bytes:
            position = "last" if completed_bytes == total_bytes else "first"
            self.record_step(f"{position}_chunk_{transfer_name}")


def run_site(directory, site_index):
    settings = workload.load_settings()
    delta = workload.generate_delta(settings, site_index)
    example_counts = {"model": workload.get_example_count(site_index)}

    def record_commit(submission):
        workload.record_round(settings, submission.wait().version_number)

    with Client(directory) as client, ThreadPoolExecutor() as executor:
        version, timeline = client.fetch_version(), Timeline()
        # Like a trainer, the site has its own model.
        model = {name: np.empty_like(tensor) for name, tensor in version.tensors.items()}
        while version.number < settings.round_count:
            for name, tensor in model.items():
                np.add(version.tensors[name], delta, out=tensor)
            timeline.record_step("trained")
            on_progress = partial(timeline.record_progress, "sent")
            submission = client.submit_update(
                version, model, example_counts, on_progress=on_progress
            )
            timeline.record_step("accepted")
            workload.record_event(settings, "timeline", base=version.number, times=timeline.times)
            recording, timeline = executor.submit(record_commit, submission), Timeline()
            on_progress = partial(timeline.record_progress, "received")
            base_number, version = version.number, None  # lets the cache reuse its file
            version = client.wait_for_version(after=base_number, on_progress=on_progress)
            timeline.record_step("fetched")
            recording.result()
    if site_index == 0:
        workload.record_result(settings, version.tensors)


if __name__ == "__main__":
    run_site(sys.argv[1], int(sys.argv[2]))
