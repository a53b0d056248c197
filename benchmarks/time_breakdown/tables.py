"""Formats the raw measurements as Markdown."""

from collections import Counter, defaultdict
from statistics import fmean, median

from benchmarks.time_breakdown.arithmetic import (
    SITE_STATES,
    TAIL_FRACTION,
    compute_percentile,
    compute_rate,
    compute_site_shares,
    compute_state_shares,
    group_overlapping,
    normalize_counts,
    split_tail,
)
from benchmarks.time_breakdown.sampling import CPU_CATEGORIES, PERF_FREQUENCY, ROLE_PATTERNS

CLOCK_TOLERANCE_SECONDS = 0.05  # a site's results are on its estimate of the driver's clock
SITE_PHASES = {
    "submitted_at": "Update ready",
    "admitted_at": "Admitted",
    "uploaded_at": "Last chunk staged",
    "accepted_at": "Accepted",
    "offered_at": "First download request",
    "fetched_at": "Version verified",
}
SERVER_PHASES = {
    "/v1/staging/put": "Workers: receive uploads",
    "/v1/worker/prepare": "Workers: prepare batches",
    "/v1/worker/fold": "Workers: fold and back up",
    "record_batch": "Leader: record acceptances in etcd",
    "/v1/worker/finalize": "Commit: workers compute the version",
    "/v1/replica/vote": "Commit: replicas store it",
    "commit_version": "Commit: leader publishes it in etcd",
    "/v1/worker/distribute": "Workers: distribute chunks",
    "/v1/chunks": "Workers: serve downloads",
}
COMMAND_NAMES = ("prepare", "compact", "fold", "record_batch", "reduce", "finalize", "vote")
COMMAND_NAMES += ("distribute", "commit_version", "assign")
MAX_COMMAND_ROWS = 40
SITE_FIELDS = {
    "uploaded_megabytes": "Uploaded, MB",
    "downloaded_megabytes": "Downloaded, MB",
    "block_count": "Blocks",
    "submitted_at_rank": "Rank at the start, %",
    "admitted_at_rank": "Rank at admission, %",
    "offered_at_rank": "Rank at the first download request, %",
    **{f"{state}_seconds": f"In {state}, s" for state in SITE_STATES[1:-1]},
    "link_seconds": "Time that its emulated link needs, s",
    "deferral_count": "Deferrals (`waiting` replies)",
    "retry_count": "Repeated upload plans",
    "error_count": "Failed requests",
    "stream_timeout_count": "Stream timeouts",
    "resent_bytes": "Resent bytes",
    "has_injected_crash": "Injected crashes",
    "process_gigabytes": "Its process: GB of all its sites",
    "cpu_seconds": "Its process: cores used in the phase",
    "queue_seconds": "Its process: threads in the run queue",
}
METHOD = """## Method

- Processes stand for machines, and share the cores, the memory and one disk. The network is loopback. The machine's counters include any other load.
- The **wire floor** is `transfer_floor.py` on the same cores: bare mutual-TLS sockets that move the round's bytes up and then down, for 400 sites. It is measured once, and scaled to each round's bytes. It sends one cache-resident buffer and discards it. It leaves out handshakes, checksums, decoding, folding, backups, the commit, disks and emulated links, and ignores `--site-cores` and `--server-cores`.
- Times are seconds from the round's start, for the on-time sites. Requests are timed at the caller, and a poll includes its wait. The leader stops waiting at a majority of the replicas, so a later one has no finish time, or that of an early vote. The commit's rows include those early votes. Simulated sites encode nothing and never persist an update.
- The intervals are: upload, until 90% are accepted; commit, from the last acceptance until the version is published, with any wait for a deadline; download, from then until 90% hold it; round, from the start until then.
- A process is runnable if any thread is, else blocked if any is in uninterruptible sleep (disk or a kernel lock), else asleep. These states are sampled. Cores, run-queue threads and bytes are kernel counters, interpolated between samples. An interval of few samples is imprecise.
- **Inferred:** runnable time is divided between the run queue and the CPU by `schedstat`, and CPU time between computing, sending (TLS and socket, both directions) and file I/O by the `perf` samples. Disk is blocked time plus file I/O. Without `perf`, all CPU time counts as computing. etcd's own code counts as other.
"""  # noqa: E501


def format_cell(value):
    return f"{value:.2f}" if isinstance(value, float) else str(value)


def format_table(title, header, rows):
    lines = [header, ["---"] * len(header), *rows]
    body = "".join(f"| {' | '.join(map(format_cell, line))} |\n" for line in lines)
    return f"### {title}\n\n{body}"


def format_shares(shares):
    return [f"{share:.0%}" for share in shares]


def format_top_counts(counts, limit):
    shares = normalize_counts(counts).most_common(limit)
    return ", ".join(f"`{name}` {share:.0%}" for name, share in shares)


def list_failures(events):
    return [event for event in events if event.get("error", "CancelledError") != "CancelledError"]


def build_site(site, events, committed_at):
    """Return `site` with the times and counts of its requests. `events` covers all rounds."""
    start, end = site["submitted_at"] - CLOCK_TOLERANCE_SECONDS, site["fetched_at"]
    events = [event for event in events if start <= event["start"] <= end]
    plans = [e for e in events if e.get("state") == "uploading" and "stall" not in e["path"]]
    uploads = [e for e in events if e["path"] == "/v1/staging/put"]
    downloads = [e["start"] for e in events if e["path"] == "/v1/chunks"]
    site = site | {
        "pid": events[0]["pid"],
        "admitted_at": min((e["start"] for e in uploads), default=site["submitted_at"]),
        "uploaded_at": min(max((e["end"] for e in uploads), default=end), site["accepted_at"]),
        "offered_at": min(downloads, default=end),
        "deferral_count": sum(event.get("state") == "waiting" for event in events),
        "retry_count": max(0, len(plans) - 1),
        "error_count": len(list_failures(events)),
        "uploaded_megabytes": site["uploaded_bytes"] / 1e6,
        "downloaded_megabytes": site["downloaded_bytes"] / 1e6,
    }
    times = site["timeline"] = [site[field] for field in SITE_PHASES]
    times.insert(-2, max(site["accepted_at"], min(committed_at, site["offered_at"])))
    for state, start, end in zip(SITE_STATES[1:], times, times[1:], strict=False):
        site[f"{state}_seconds"] = end - start
    return site


class RoundTables:
    def __init__(self, raw, record):
        self._raw, self._report, self._start = raw, record["report"], record["start"]
        self._processes = {process["pid"]: process for process in raw["processes"]}
        commits = [e for e in raw["events"] if e["path"] == "commit_version"]
        commit_ends = sorted(e["end"] for e in commits if e["start"] <= record["committed_at"])
        # With a deadline, a round starts before the previous one has committed.
        *_, previous_committed_at, self._committed_at = [self._start, *commit_ends]
        events_by_caller = defaultdict(list)
        for event in raw["events"]:
            events_by_caller[event["caller"]].append(event)
        self._sites = [
            build_site(site, events_by_caller[site["name"]], self._committed_at)
            for site in record["sites"]
            if site["accepted_at"] and site["fetched_at"]
        ]
        process_bytes = Counter()
        for site in self._sites:
            process_bytes[site["pid"]] += site["uploaded_bytes"] + site["downloaded_bytes"]
        for field in ("submitted_at", "admitted_at", "offered_at"):
            for rank, site in enumerate(sorted(self._sites, key=lambda site: site[field])):
                site[f"{field}_rank"] = 100 * (rank + 0.5) / len(self._sites)
                site["process_gigabytes"] = process_bytes[site["pid"]] / 1e9
        accepted, fetched = ([s[f] for s in self._sites] for f in ("accepted_at", "fetched_at"))
        self._end = max(fetched)
        start = max(self._start, previous_committed_at)
        self._events = [e for e in raw["events"] if start <= e["start"] <= self._end]
        self._intervals = {
            "upload": (self._start, compute_percentile(accepted, TAIL_FRACTION)),
            "commit": (min(max(accepted), self._committed_at), self._committed_at),
            "download": (self._committed_at, compute_percentile(fetched, TAIL_FRACTION)),
            "round": (self._start, compute_percentile(fetched, TAIL_FRACTION)),
        }

    def format_tables(self):
        return [
            f"## Round {self._report['version_number']}\n",
            self._format_limit(),
            self._format_phases(),
            self._format_commands(),
            self._format_requests(),
            *self._format_roles(),
            self._format_intervals(),
            self._format_tail(),
        ]

    def _sum_rates(self, processes, field, interval):
        return sum(compute_rate(process["samples"], field, interval) for process in processes)

    def _format_limit(self):
        report, floor = self._report, self._raw["floor"]
        interval = self._end - report["turnaround_max_seconds"], self._end
        cores = self._sum_rates(self._processes.values(), "cpu_seconds", interval)
        gigabytes = report["uploaded_bytes"] / 1e9, report["downloaded_bytes"] / 1e9
        limits = {}
        if floor:
            seconds = floor["upload_wall_seconds"], floor["download_wall_seconds"]
            up, down = (s * g / floor["gigabytes"] for s, g in zip(seconds, gigabytes, strict=True))
            limits[f"**Wire floor** ({up:.1f} s up, {down:.1f} s down)"] = up + down
        if report["slowest_link_seconds"]:
            limits["The slowest emulated link alone"] = report["slowest_link_seconds"]
        name = "Inferred: the turnaround's measured CPU time, spread evenly over all cores"
        limits[name] = cores * report["turnaround_max_seconds"] / self._raw["core_count"]
        turnaround = report["turnaround_max_seconds"]
        rows = [("**Turnaround**, 99% of the sites", report["turnaround_p99_seconds"], "")]
        rows.append(("Turnaround, the last site", turnaround, ""))
        rows += ((name, seconds, turnaround / seconds) for name, seconds in limits.items())
        title = f"{len(self._sites)} sites, {gigabytes[0]:.1f} GB up, {gigabytes[1]:.1f} GB down"
        return format_table(title, ("", "Seconds", "Last site / limit"), rows)

    def _format_phases(self):
        def summarize_times(times):
            half, most, last = (compute_percentile(times, f) for f in (0.5, TAIL_FRACTION, 1))
            return len(times), *(t - self._start for t in (half, most, last)), last - most

        rows = [
            (f"Sites: {name.lower()}", "", *summarize_times([s[field] for s in self._sites]), "")
            for field, name in SITE_PHASES.items()
        ]
        nodes = {process["name"]: process for process in self._processes.values()}
        site_names = {site["name"] for site in self._sites}
        for path, name in SERVER_PHASES.items():
            events = [e for e in self._events if e["path"] == path and "error" not in e]
            if path == "/v1/chunks":
                events = [e for e in events if e["caller"] in site_names]
                events = [e for e in events if e["start"] > self._intervals["commit"][0]]
            elif path != "/v1/worker/distribute":  # later ones belong to the next round
                events = [e for e in events if e["start"] <= self._committed_at]
            if not events:
                continue
            ends = {e["target"]: e["end"] for e in sorted(events, key=lambda e: e["end"])}
            start, last_node = min(e["start"] for e in events), max(ends, key=ends.get)
            details = [last_node]
            for field, label in (("cpu_seconds", "cores"), ("queue_seconds", "queued")):
                rates = {
                    node: compute_rate(nodes[node]["samples"], field, (start, ends[last_node]))
                    for node in ends.keys() & nodes.keys()
                }
                if last_node in rates:
                    details.append(f"{label} {rates[last_node]:.2f} ({median(rates.values()):.2f})")
            times = summarize_times(list(ends.values()))
            rows.append((name, start - self._start, *times, ", ".join(details)))
        header = ("Phase", "First start", "Count", "50%", "90%", "Last", "Tail")
        return format_table("Finish times, s", (*header, "Last node's load (median node's)"), rows)

    def _format_commands(self):
        rows = []
        for name in COMMAND_NAMES:
            events = [e for e in self._events if e["path"].rpartition("/")[2] == name]
            for group in group_overlapping(events):
                ends = [event["end"] - self._start for event in group]
                last, start = max(group, key=lambda e: e["end"]), group[0]["start"] - self._start
                counts = len(group), last.get("member_count", ""), len(list_failures(group))
                rows.append((start, name, median(ends), max(ends), last["target"], *counts))
        header = (
            "Start",
            "Command",
            "Median end",
            "Last end",
            "Last",
            "Calls",
            "Updates",
            "Failed",
        )
        rows = sorted(rows, key=lambda row: row[0])[-MAX_COMMAND_ROWS:]
        return format_table(f"The leader's last {len(rows)} steps, s", header, rows)

    def _format_requests(self):
        groups, rows = defaultdict(list), []
        for event in self._events:
            role = self._processes.get(event["pid"], {}).get("role", "other")
            if role != "other":
                groups[role, event["path"]].append(event)
        for (role, path), events in sorted(groups.items()):
            if durations := [1e3 * (e["end"] - e["start"]) for e in events if "error" not in e]:
                times = (f"{compute_percentile(durations, f):.0f}" for f in (0.5, 0.99, 1))
            else:
                times = ("", "", "")
            errors = Counter(event["error"] for event in list_failures(events))
            failures = ", ".join(f"{count} {code}" for code, count in errors.items())
            if durations or failures:
                rows.append((role, f"`{path}`", len(durations), *times, failures))
        header = ("Caller", "Request", "Count", "Median", "99%", "Maximum", "Failures")
        return format_table("Single requests, ms", header, rows)

    def _format_roles(self):
        state_rows, cpu_rows = [], []
        for phase, interval in self._intervals.items():
            profile = [s for s in self._raw["profile"] if interval[0] <= s[1] < interval[1]]
            for role in ROLE_PATTERNS:
                processes = {pid: p for pid, p in self._processes.items() if p["role"] == role}
                samples = [sample for sample in profile if sample[0] in processes]
                cpu = normalize_counts(Counter(sample[2] for sample in samples))
                states = compute_state_shares(processes.values(), interval)
                sending = states["running"] * (cpu["TLS"] + cpu["socket"])
                file_io = states["running"] * cpu["file I/O"]
                shares = [states["running"] - sending - file_io, sending]
                shares += [states["blocked"] + file_io, states["queued"], states["asleep"]]
                cores, queued, disk_bytes = (
                    [compute_rate(p["samples"], field, interval) for p in processes.values()] or [0]
                    for field in ("cpu_seconds", "queue_seconds", "disk_bytes")
                )
                wait_channels = Counter(
                    channel
                    for process in processes.values()
                    for sample in process["samples"]
                    if interval[0] <= sample["time"] < interval[1]
                    for channel in sample["wait_channels"]
                )
                loads = sum(cores), max(cores), sum(queued), f"{sum(disk_bytes) / 1e6:.0f}"
                blocked_in = format_top_counts(wait_channels, 1)
                label = f"{len(processes)} {role}" if role != "sites" else "site processes"
                state_rows.append((phase, label, *format_shares(shares), *loads, blocked_in))
                if samples and phase != "round":
                    shares = format_shares(cpu[category] for category in CPU_CATEGORIES)
                    symbols = format_top_counts(Counter(sample[3] for sample in samples), 2)
                    cpu_rows.append((phase, role, len(samples), *shares, symbols))
        header = ("Interval", "Role", "Computing", "Sending", "Disk", "Run queue", "Asleep")
        header += ("Cores", "Busiest process", "Threads queued", "Disk MB/s", "Mostly blocked in")
        yield format_table("Process time up to the 90% point", header, state_rows)
        if cpu_rows:
            header = ("Interval", "Role", "Samples", *CPU_CATEGORIES, "Top symbols")
            yield format_table(f"CPU time (`perf`, {PERF_FREQUENCY} Hz)", header, cpu_rows)

    def _format_intervals(self):
        def format_machine_share(field, divisor=1):
            rates = (compute_rate(self._raw["machine"], field, i) for i in self._intervals.values())
            return [f"{rate / divisor:.1%}" for rate in rates]

        timelines = [site["timeline"] for site in self._sites]
        shares = [compute_site_shares(timelines, interval) for interval in self._intervals.values()]
        labels = ("before their update", "waiting for admission", "uploading")
        labels += ("waiting for acceptance", "waiting for other sites and the commit")
        labels += ("waiting for the committed manifest", "downloading", "finished")
        rows = [("Seconds", *(end - start for start, end in self._intervals.values()))]
        for state, label in zip(SITE_STATES, labels, strict=True):
            rows.append((f"Sites {label}", *format_shares(share[state] for share in shares)))
        core_count = self._raw["core_count"]
        rows += [
            ("Cores idle", *format_machine_share("idle_seconds", core_count)),
            ("Cores taken by the hypervisor", *format_machine_share("steal_seconds", core_count)),
            ("Cores used by the sampler", *format_machine_share("sampler_cpu_seconds", core_count)),
            ("Disk busy", *format_machine_share("disk_busy_seconds")),
        ]
        for resource in ("cpu", "io", "memory"):
            pressures = format_machine_share(f"{resource}_pressure_seconds")
            rows.append((f"Pressure (`some`): {resource}", *pressures))
        return format_table("What sites waited for, and the machine", ("", *self._intervals), rows)

    def _format_tail(self):
        columns = []
        for field, start in (("accepted_at", self._start), ("fetched_at", self._committed_at)):
            interval = start, max(site[field] for site in self._sites)
            loads = {
                pid: {
                    counter: compute_rate(process["samples"], counter, interval)
                    for counter in ("cpu_seconds", "queue_seconds")
                }
                for pid, process in self._processes.items()
            }
            for group in split_tail(self._sites, lambda site, field=field: site[field]):
                sites = [site | loads[site["pid"]] for site in group]
                means = [
                    fmean(site[name] for site in sites) if sites else "" for name in SITE_FIELDS
                ]
                columns.append([*means, len({site["pid"] for site in sites})])
        rows = zip([*SITE_FIELDS.values(), "Distinct processes"], *columns, strict=True)
        header = ("Mean", "Accepted: first 90%", "Last 10%", "Verified: first 90%", "Last 10%")
        return format_table("The last sites against the others", header, rows)


def format_report(raw):
    machine = raw["machine"]
    memory, disk = (
        (machine[0][field] - min(sample[field] for sample in machine)) / 1e9
        for field in ("available_memory_bytes", "free_disk_bytes")
    )
    seconds = machine[-1]["time"] - machine[0]["time"]
    validity = "passed verification" if raw["exit_status"] == 0 else "**FAILED**"
    process_counts, peak_bytes = Counter(), Counter()
    for process in raw["processes"]:
        role, sizes = process["role"], (sample["anonymous_bytes"] for sample in process["samples"])
        process_counts[role] += 1
        peak_bytes[role] += max(sizes, default=0)
    rows = [(role, count, peak_bytes[role] / 1e9) for role, count in process_counts.items()]
    sections = [
        f"# `blockfed simulate {' '.join(raw['arguments'])}`\n",
        f"The run {validity}, on {raw['core_count']} cores in {seconds:.0f} s. The machine's "
        f"available memory fell by up to {memory:.1f} GB, and its free disk by {disk:.1f} GB. "
        f"Samples are {seconds / len(machine):.2f} s apart.\n",
        format_table("Processes", ("Role", "Count", "Sum of peak anonymous memory, GB"), rows),
    ]
    for record in raw["rounds"]:
        sections += RoundTables(raw, record).format_tables()
    if raw["control"]:
        pairs = zip((r["report"] for r in raw["rounds"]), raw["control"]["rounds"], strict=False)
        fields = ("turnaround_p99_seconds", "server_cpu_seconds", "site_cpu_seconds")
        rows = [
            (left["version_number"], *(f"{left[f]:.1f} / {right[f]:.1f}" for f in fields))
            for left, right in pairs
        ]
        header = ("Round", "Turnaround, s", "Server CPU, s", "Site CPU, s")
        title = "This run / a run without instrumentation, which includes the noise between runs"
        sections += ["## Overhead\n", format_table(title, header, rows)]
    return "\n".join([*sections, METHOD])
