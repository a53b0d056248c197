"""Checks a record against P1-P10. A ledger only names members, which the values must confirm."""

import copy
import math
import sys
from collections import Counter
from pathlib import Path

import numpy as np

from benchmarks.promise_check import workload
from benchmarks.promise_check.workload import LOOP_BLOCKS, LOOP_SITES, MAX_STALENESS


def select_events(events, event_type):
    return [event for event in events if event["type"] == event_type]


def check_values(versions, sites):
    sent = {(s, e["seed"]): e for s in sites for e in select_events(sites[s], "update")}
    last_bases = {}
    for number, version in enumerate(versions[1:], 1):
        parent, members = versions[number - 1], {}
        for entry in version["ledger"]["updates"]:
            if (site := entry["site"]) in LOOP_SITES:
                counts = dict.fromkeys(LOOP_BLOCKS, workload.get_loop_example_count(site))
                update = {"base": entry["base_version"], "counts": counts}
            else:
                update = sent[site, int(entry["metrics"]["seed"])]
            if site in members or update["base"] <= last_bases.get(site, -1):
                yield "P3 counted twice", number, site
            if number - 1 - update["base"] > MAX_STALENESS:
                yield "P4 stale update counted", number, site
            members[site], last_bases[site] = update, update["base"]
        for name, values in version["tensors"].items():
            block, change = workload.get_block(name), values - np.float64(parent["tensors"][name])
            weights = {
                site: update["counts"][block] / math.sqrt(number - update["base"])
                for site, update in members.items()
                if block in update["counts"]
            }
            shares = {site: weight / sum(weights.values()) for site, weight in weights.items()}
            is_advancing = len(shares) >= workload.MIN_CONTRIBUTORS[block]
            if not np.isfinite(values).all():
                yield "P9 non-finite value", number, name
            revision_change = version["revisions"][block] - parent["revisions"][block]
            if not is_advancing == revision_change == change.any():
                yield "P4 wrong hold or advance", number, name, version["ledger"]["blocks"][block]
            elif is_advancing and block in LOOP_BLOCKS:
                if parent["tensors"][name][change != 0].any():
                    yield "P10 step repeated or undone", number, name
                for site, row in zip(LOOP_SITES, change.reshape(len(LOOP_SITES), -1), strict=True):
                    exponents = np.log2(row[row != 0] / workload.STEP_SIZE / shares.get(site, 1e-9))
                    if not np.allclose(exponents, np.minimum(exponents.round(), 0), atol=1e-4):
                        yield "P10 wrong weight", number, name, site, exponents
            elif is_advancing:
                mean = sum(
                    np.float64(workload.build_term(name, members[site]["seed"])) * share
                    for site, share in shares.items()
                )
                error = np.abs((values if workload.is_buffer(name) else change) - mean).max()
                if not error < 3e-7:
                    yield "P3/P6 wrong mean", number, name, error


def check_sites(versions, sites):
    hashes = [workload.hash_tensors(version["tensors"]) for version in versions]
    counted = {
        (entry["site"], entry["update_id"]): (version["number"], entry)
        for version in versions
        for entry in version["ledger"]["updates"]
    }
    seen_times = [version["time"] for version in versions]
    for events in sites.values():
        for event in select_events(events, "fetch"):
            seen_times[event["number"]] = min(seen_times[event["number"]], event["time"])
    for site, events in sites.items():
        highest = 0
        for event in select_events(events, "fetch"):
            if (number := event["number"]) < highest or number == event.get("after"):
                yield "P2 wrong order", site, number
            if not event["hashes"].items() <= hashes[highest := number].items():
                yield "P2 mixed version", site, number
            if min(seen_times[number + 1 :], default=math.inf) < event.get("started_at", 0):
                yield "P1 acknowledged version missed", site, number
        for event in select_events(events, "outcome"):
            number, entry = counted.get((site, event["update_id"]), (None, None))
            if number != event["version_number"]:
                yield "P7 wrong outcome", site, event
                continue
            old, new = (versions[index]["revisions"] for index in (number - 1, number))
            held = {block for block in entry["example_counts"] if old[block] == new[block]}
            expected = held, entry["example_counts"].keys() - held
            if (set(event["held_blocks"]), set(event["counted_blocks"])) != expected:
                yield "P6 wrong blocks in outcome", site, event
        seeds = {e["update_id"]: e["seed"] for e in select_events(events, "started")}
        bases = {e["seed"]: e["base"] for e in select_events(events, "update")}
        counted_bases = [e["base_version"] for (s, _), (_, e) in counted.items() if s == site]
        refusals = select_events(events, "refused")
        for event in refusals:
            base = bases.get(event.get("seed") or seeds.get(event["update_id"]), event.get("base"))
            if (site, event.get("update_id")) in counted:
                yield "P7 refused and counted", site, event
            latest = sum(version["created_at"] < event["time"] for version in versions) - 1
            if base is not None and not {
                "stale_base_version": latest - base > MAX_STALENESS,
                "duplicate_update": base in counted_bases,
            }.get(event["reason"]):
                yield "P7 unjustified refusal", site, event
        refused_ids = {event.get("update_id") for event in refusals}
        for event in select_events(events, "accepted") + select_events(events, "exit"):
            is_due = event["time"] < versions[-8]["created_at"]
            is_refused = event["type"] == "accepted" and event["update_id"] in refused_ids
            if is_due and not is_refused and (site, event["update_id"]) not in counted:
                yield "P7 accepted or persisted update lost", site, event


def check_faults(versions, faults):
    for fault in faults:
        if not fault["has_recovered"] or fault["has_progress"] is False:
            yield "P5 no progress", fault
        for version in versions * (not fault["has_majority"]):
            if fault["started_at"] + 3 < version["time"] < fault["ended_at"]:
                yield "P5 commit without a majority", version["number"], fault


def list_violations(versions, sites, faults):
    checks = check_values(versions, sites), check_sites(versions, sites)
    return [*checks[0], *checks[1], *check_faults(versions, faults)]


def seed_violation(kind, versions, sites, faults):
    events = [event for site in sites if site not in LOOP_SITES for event in sites[site]]
    fetch, outcome = (select_events(events, name)[-1] for name in ("fetch", "outcome"))
    version = max(versions[1:], key=lambda version: len(version["ledger"]["updates"]))
    entries, tensors = version["ledger"]["updates"], version["tensors"]
    entry = min(entries, key=lambda entry: entry["example_counts"].get("report", math.inf))
    match kind:
        case "P1 acknowledged version missed" | "P2 wrong order":
            fetch["number"] = 0
        case "P2 mixed version":
            fetch["hashes"]["head.weight"] ^= 1
        case "P3 counted twice":
            entries.append(entry)
        case "P3/P6 wrong mean":
            entries.remove(entry)  # the values still have the round's lightest update
        case "P4 wrong hold or advance":
            del entries[2:]
        case "P4 stale update counted":
            for event in select_events(events, "update"):
                event["base"] -= MAX_STALENESS + 1
        case "P5 commit without a majority":
            faults[0] |= {"has_majority": False, "started_at": 0}
        case "P6 wrong blocks in outcome":
            outcome["held_blocks"].append("loop")
        case "P7 wrong outcome":
            outcome["version_number"] -= 1
        case "P7 refused and counted" | "P7 unjustified refusal":
            outcome |= {"type": "refused", "reason": "norm_outlier"}
        case "P7 accepted or persisted update lost":
            outcome |= {"type": "exit", "update_id": "", "time": 0}
        case "P9 non-finite value":
            tensors["head.weight"][0] = np.inf
        case "P10 step repeated or undone" | "P10 wrong weight":
            last = max(versions, key=lambda version: version["revisions"]["loop"])
            last["tensors"]["loop.weight"] *= 1.1


SEEDED_VIOLATIONS = """P1 acknowledged version missed,P2 wrong order,P2 mixed version
P3 counted twice,P3/P6 wrong mean,P4 wrong hold or advance,P4 stale update counted
P5 commit without a majority,P6 wrong blocks in outcome,P7 wrong outcome,P7 refused and counted
P7 unjustified refusal,P7 accepted or persisted update lost,P9 non-finite value
P10 step repeated or undone,P10 wrong weight""".replace("\n", ",").split(",")


def check_run(directory):
    versions = workload.read_events(directory / "versions.jsonl")
    for version in versions:
        version["tensors"] = dict(np.load(directory / "versions" / f"{version['number']}.npz"))
    sites = {
        path.stem: [e for e in workload.read_events(path) if e["time"] < versions[-1]["time"]]
        for path in sorted((directory / "events").iterdir())
    }
    record = versions, sites, workload.read_events(directory / "faults.jsonl")
    violations = list_violations(*record)
    for path in (directory / "cluster").rglob("*"):
        if path.is_file() and workload.PRIVATE_VALUES[:4].tobytes() in path.read_bytes():
            violations.append(("P8 private values on a server", path))
    events = [event for events in (versions, record[2], *sites.values()) for event in events]
    print(dict(Counter(event.get("reason", event["type"]) for event in events)))
    print(sum(len(v["ledger"]["updates"]) for v in versions), "counted", versions[-1]["revisions"])
    counts, missed = Counter(violation[0] for violation in violations), []
    print("violations:", dict(counts), *violations[:12], sep="\n")
    for kind in SEEDED_VIOLATIONS:
        seed_violation(kind, *(seeded := copy.deepcopy(record)))
        if sum(violation[0] == kind for violation in list_violations(*seeded)) <= counts[kind]:
            missed.append(kind)
    print(f"{len(SEEDED_VIOLATIONS)} seeded violations, {missed=}")
    return not violations and not missed


if __name__ == "__main__":
    sys.exit(not check_run(Path(sys.argv[1])))
