"""Show where the time of each round went on separate machines, or on `benchmarks.testbed`.

    python -m benchmarks.time_breakdown.machines DIRECTORY

DIRECTORY has each machine's trace directory, under the host name by which the others reach it.
On each machine, run `benchmarks.time_breakdown.machine_sampler` on an empty trace directory. Start
the servers and `blockfed simulate` with that directory in TIME_BREAKDOWN_DIRECTORY, and with
benchmarks/time_breakdown/startup on PYTHONPATH. For the limit, also run `transfer_floor.py` against
the servers for at least 20 s while the samplers run.
"""

import argparse
import json
from pathlib import Path

import numpy as np

from benchmarks.time_breakdown.arithmetic import compute_best_rate, compute_rate
from benchmarks.time_breakdown.machine_sampler import SAMPLE_FILE_NAME
from benchmarks.time_breakdown.tables import RoundTables, format_shares, format_table

LINK_FILE_NAME = "links.json"  # the testbed's total rates, which replace the measured ones
RATE_WINDOW_SECONDS = 15
ROLES_BY_COMMAND = {"replica": "replicas", "worker": "workers", "simulate": "sites"}
TRAFFIC_FIELDS = ("received_bytes", "sent_bytes")
IDLE_FIELDS = ("iowait_seconds", "steal_seconds", "idle_seconds")
METHOD = f"""## Method

- The **limit** is the sites' bytes at the servers' total rates, up and then down. The rates are the best {RATE_WINDOW_SECONDS} s of the servers' summed network counters, or the testbed's configured links. It omits the commit and all arithmetic.
- Times are seconds from the round's start, on clocks that must agree to tens of milliseconds. Requests are timed at the caller, and a poll includes its wait.
- The intervals are: upload, until 90% have sent their last chunk; fold, from then until the commit starts; commit, until the version is published; download, from then until 90% hold it.
- The network stack is the machine's busy time less the product's. The testbed's machines share their cores, so it has only the product's.
"""  # noqa: E501


def read_lines(path):
    """The last line of a running process may be incomplete."""
    return [json.loads(line) for line in path.read_text().split("\n")[:-1]]


def shift_times(record, offset_seconds):
    """Return `record` with its monotonic times on the wall clock."""
    return record | {
        name: value + offset_seconds
        for name, value in record.items()
        if value and (name in ("start", "end") or name.endswith("_at"))
    }


def load_traces(directory, rates=None):
    """Return the raw measurements of `RoundTables`, with one process for each machine."""
    raw = {"events": [], "rounds": [], "processes": []}
    for path in sorted(directory.glob(f"*/{SAMPLE_FILE_NAME}")):
        host, role = path.parent.name, "other"
        for header, *records in filter(None, map(read_lines, path.parent.glob("*.jsonl"))):
            roles = (ROLES_BY_COMMAND[x] for x in header["arguments"] if x in ROLES_BY_COMMAND)
            role, offset = next(roles, role), header["clock_offset_seconds"]
            for record in (shift_times(record, offset) for record in records):
                if "report" in record:
                    sites = [shift_times(site, offset) for site in record["sites"]]
                    raw["rounds"].append(record | {"sites": sites})
                else:
                    raw["events"].append(record | {"pid": host, "target": record.get("host", host)})
        samples = read_lines(path)
        raw["processes"].append({"pid": host, "name": host, "role": role, "samples": samples})
    raw["rounds"].sort(key=lambda record: record["start"])
    raw["shares_cores"] = (directory / LINK_FILE_NAME).exists()
    if raw["shares_cores"]:
        raw["rates"] = json.loads((directory / LINK_FILE_NAME).read_text())
    elif rates:
        raw["rates"] = rates
    else:
        series = [p["samples"] for p in raw["processes"] if p["role"] in ("replicas", "workers")]
        raw["rates"] = [compute_best_rate(series, f, RATE_WINDOW_SECONDS) for f in TRAFFIC_FIELDS]
    return raw


class MachineTables(RoundTables):
    def format_tables(self):
        return [
            f"## Round {self._report['version_number']}\n",
            self._format_limit(),
            self._format_phases(),
            self._format_commands(),
            self._format_requests(),
            self._format_machines(),
            self._format_tail(),
        ]

    def _format_limit(self):
        report, rates = self._report, self._raw["rates"]
        sizes = report["uploaded_bytes"], report["downloaded_bytes"]
        limit = sum(size / rate for size, rate in zip(sizes, rates, strict=True))
        times = report["turnaround_p99_seconds"], report["turnaround_max_seconds"]
        row = [" / ".join(f"{value / 1e9:.3g}" for value in pair) for pair in (sizes, rates)]
        header = ("GB up / down", "GB/s in / out", "Limit, s", "p99, s", "Last, s", "p99 / limit")
        return format_table(
            f"{len(self._sites)} sites", header, [(*row, limit, *times, times[0] / limit)]
        )

    def _format_machines(self):
        sent_at = np.percentile([site["uploaded_at"] for site in self._sites], 90)
        finalizations = (
            event["start"]
            for event in self._events
            if event["path"] == "/v1/worker/finalize" and event["start"] <= self._committed_at
        )
        commit_start = max(sent_at, max(finalizations, default=sent_at))
        intervals = {
            "upload": (self._start, sent_at),
            "fold": (sent_at, commit_start),
            "commit": (commit_start, self._committed_at),
            "download": self._intervals["download"],
        }
        rows = [
            (phase, interval[1] - interval[0], role, *self._describe_role(role, interval))
            for phase, interval in intervals.items()
            for role in ROLES_BY_COMMAND.values()
            if interval[1] > interval[0]
        ]
        header = ("Interval", "Seconds", "Machines", "Product, cores", "Busiest", "MB/s in", "Out")
        if not self._raw["shares_cores"]:
            header += ("Product", "Network stack", "Disk", "Steal", "Idle")
        return format_table("The mean machine's time", header, rows)

    def _describe_role(self, role, interval):
        series = [p["samples"] for p in self._processes.values() if p["role"] == role]
        product, busy, received, sent, *idle = (
            np.array([compute_rate(samples, field, interval) for samples in series])
            for field in ("cpu_seconds", "busy_seconds", *TRAFFIC_FIELDS, *IDLE_FIELDS)
        )
        cells = [product.mean(), product.max(), received.mean() / 1e6, sent.mean() / 1e6]
        if self._raw["shares_cores"]:
            return cells
        totals = np.array([cores.sum() for cores in (product, busy - product, *idle)])
        return [*cells, *format_shares(totals / totals.sum())]


def format_machine_report(directory, rates=None):
    raw = load_traces(directory, rates)
    rounds = (MachineTables(raw, record).format_tables() for record in raw["rounds"])
    return "\n".join([*(table for tables in rounds for table in tables), METHOD])


if __name__ == "__main__":
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("directory", type=Path)
    parser.add_argument("--rates", nargs=2, type=float, help="bytes/s in and out, from another run")
    options = parser.parse_args()
    print(format_machine_report(options.directory, options.rates))
