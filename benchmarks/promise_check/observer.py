"""Fetches every version by number, and stores its tensors and its ledger."""

import json
import sys
from pathlib import Path

import numpy as np

from benchmarks.promise_check import workload
from blockfed import Client, Operator


def record_versions(directory):
    options = json.loads((directory / "options.json").read_text())
    client_options = options["client_options"]
    with (
        Client(Path(options["sites_directory"]) / "observer", **client_options) as client,
        Operator(options["federation_directory"], **client_options) as operator,
    ):
        number = latest_number = 0
        while True:
            if number > latest_number:
                latest_number = client.start_round_poll(number - 1).result().status.latest_version
                continue
            version = client.fetch_version(number)
            np.savez(directory / "versions" / f"{number}.npz", **version.tensors)
            record = operator.get_record(number)
            workload.append_event(
                directory / "versions.jsonl",
                "version",
                number=number,
                digest=version.digest,
                revisions=version.block_revisions,
                created_at=json.loads(record.manifest_json)["created_at"],
                ledger=json.loads(record.ledger_json),
            )
            number, version = number + 1, None


if __name__ == "__main__":
    record_versions(Path(sys.argv[1]))
