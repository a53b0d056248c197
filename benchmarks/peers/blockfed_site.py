"""One blockfed site, which fetches, adds its delta and submits: `DIRECTORY SITE_INDEX`."""

import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import workload

from blockfed import Client


def run_site(directory, site_index):
    settings = workload.load_settings()
    delta = workload.generate_delta(settings, site_index)
    example_counts = {"model": workload.get_example_count(site_index)}

    def record_commit(submission):
        workload.record_round(settings, submission.wait().version_number)

    with Client(directory) as client, ThreadPoolExecutor() as executor:
        version = client.fetch_version()
        # Like a trainer, the site has its own model. Changing `version` would copy it page by page.
        model = {name: np.empty_like(tensor) for name, tensor in version.tensors.items()}
        while version.number < settings.round_count:
            for name, tensor in model.items():
                np.add(version.tensors[name], delta, out=tensor)
            submission = client.submit_update(version, model, example_counts)
            recording = executor.submit(record_commit, submission)
            version = client.wait_for_version(after=version.number)
            recording.result()
    if site_index == 0:
        workload.record_result(settings, version.tensors)


if __name__ == "__main__":
    run_site(sys.argv[1], int(sys.argv[2]))
