"""Percentiles, counter differences and shares of time. An interval is a (start, end) pair."""

import math
from collections import Counter

import numpy as np

TAIL_FRACTION = 0.9
SITE_STATES = (
    "training",
    "admission",
    "upload",
    "acceptance",
    "commit",
    "manifest",
    "download",
    "finished",
)


def compute_percentile(values, fraction):
    """Return the nearest-rank percentile: the value by which `fraction` of `values` are reached."""
    return sorted(values)[max(1, math.ceil(round(fraction * len(values), 9))) - 1]


def split_tail(items, key):
    """Return the items up to the 90% point of `key`, and the later ones."""
    ordered = sorted(items, key=key)
    count = math.ceil(round(TAIL_FRACTION * len(ordered), 9))
    return ordered[:count], ordered[count:]


def compute_rate(samples, field, interval):
    """Return the increase of counter `field` per second, interpolated linearly between samples."""
    if not samples or interval[1] <= interval[0]:
        return 0.0
    first, last = np.interp(interval, [s["time"] for s in samples], [s[field] for s in samples])
    return float(last - first) / (interval[1] - interval[0])


def compute_best_rate(series, field, window_seconds):
    """Return the highest mean rate of the summed counters of `series` in any one window."""
    start, end = min(s[0]["time"] for s in series), max(s[-1]["time"] for s in series)
    times = np.arange(start, end, 1.0)
    totals = sum(np.interp(times, [x["time"] for x in s], [x[field] for x in s]) for s in series)
    return float(np.max(totals[window_seconds:] - totals[:-window_seconds])) / window_seconds


def group_overlapping(events):
    """Return the runs of `events` whose intervals overlap, in the order of their starts."""
    groups, end = [], -math.inf
    for event in sorted(events, key=lambda event: event["start"]):
        if event["start"] >= end:
            groups.append([])
        groups[-1].append(event)
        end = max(end, event["end"])
    return groups


def compute_overlap(left, right):
    return max(0.0, min(left[1], right[1]) - max(left[0], right[0]))


def compute_state_shares(processes, interval):
    """Return the shares of process time that are running, in the run queue, blocked and asleep.

    A sample's state holds from halfway after the previous one until halfway to the next.
    """
    seconds = Counter()
    for process in processes:
        samples, state_seconds = process["samples"], Counter()
        times = [sample["time"] for sample in samples]
        for index, sample in enumerate(samples):
            neighbors = times[max(0, index - 1)], times[min(index + 1, len(times) - 1)]
            span = [(neighbor + sample["time"]) / 2 for neighbor in neighbors]
            state_seconds[sample["state"]] += compute_overlap(span, interval)
        cpu, queue = (compute_rate(samples, f, interval) for f in ("cpu_seconds", "queue_seconds"))
        running_seconds = state_seconds["R"] * (cpu / (cpu + queue) if cpu else 0)
        seconds.update(running=running_seconds, queued=state_seconds["R"] - running_seconds)
        seconds.update(blocked=state_seconds["D"], asleep=state_seconds["S"])
    return normalize_counts(seconds)


def compute_site_shares(timelines, interval):
    """Return the share of each of `SITE_STATES`. A timeline has the end of each but the last."""
    seconds = Counter()
    for timeline in timelines:
        start = -math.inf
        for state, end in zip(SITE_STATES, [*timeline, math.inf], strict=True):
            seconds[state] += compute_overlap((start, end), interval)
            start = max(start, end)
    return normalize_counts(seconds)


def normalize_counts(counts):
    total = sum(counts.values())
    return Counter({key: count / total for key, count in counts.items() if total})
