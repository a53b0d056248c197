"""Records real clients under faults, and checks the record. See journal/final-promise-check.md."""

import argparse
import functools
import itertools
import json
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

from safetensors.numpy import save_file

from benchmarks.promise_check import checker, workload
from blockfed.testing import LocalCluster
from blockfed.testing.relay import RegionLink

FAULTS = "kill_leader pause_leader cut_leader erase_leader kill_workers pause_worker cut_worker"
FAULTS += " kill_all cut_replicas kill_sites"
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("directory", type=Path)
for name, default in {"seed": 1, "sites": 200, "round-seconds": 8, "seconds": 420}.items():
    parser.add_argument(f"--{name}", type=int, default=default)
parser.add_argument("--regions", action="store_true")
parser.add_argument("--min-cut-seconds", type=int, default=0, help="of a region's cut")
options = vars(parser.parse_args())
directory, generator = options.pop("directory").absolute(), random.Random(options["seed"])
record_event = functools.partial(workload.append_event, directory / "faults.jsonl")
roster = {n: site["modalities"] for n, site in workload.build_roster(options["sites"]).items()}
commands = [("client_sites", name) for name in list(roster)[:3]]  # they crash during uploads
commands += [("client_sites", *list(roster)[index::3]) for index in (3, 4, 5)]
commands += [*(("loop_site", name) for name in workload.LOOP_SITES), ("observer",)]
roster |= dict.fromkeys(workload.LOOP_SITES, workload.LOOP_BLOCKS) | {"observer": []}
processes = {}


def start_process(index):
    module, *names = commands[index]
    command = [sys.executable, "-m", f"{__package__}.{module}", directory, *names]
    with (directory / f"process-{index}.txt").open("ab") as log:
        processes[index] = subprocess.Popen(command, stderr=log, start_new_session=True)
    if options["regions"] and module != "observer":  # it must see both sides of a cut
        cluster.set_site_region(str(index), processes[index].pid, workload.REGIONS[index % 3])


def wait_for_commit():
    """Return whether a new version has updates within 90 s. Crashed sites restart meanwhile."""
    started_at = time.time()
    for index in range(3):
        if processes[index].poll() is not None:
            start_process(index)
    while time.time() < started_at + 90:
        time.sleep(1)
        for version in workload.read_events(directory / "versions.jsonl")[-2:]:
            if version["created_at"] > started_at and version["ledger"]["updates"]:
                return True
    return False


def wait_for_observer():
    """Stop the sites. Return whether the observer records all of their versions within 90 s."""
    for index in range(len(commands) - 1):
        processes[index].kill()
        processes[index].wait()
    stopped_at = time.time()
    while time.time() < stopped_at + 90:
        if workload.read_events(directory / "versions.jsonl")[-1]["created_at"] > stopped_at:
            return True
        time.sleep(1)
    return False


def inject_fault(fault):
    action, target = fault.split("_")
    region, workers = generator.choice(workload.REGIONS), generator.sample(cluster.workers, 3)
    nodes = {
        "leader": [cluster.get_leader(240)],
        "worker": workers[:1],
        "workers": workers,
        "all": cluster.nodes,
        "replicas": cluster.replicas,
        "region": [node for node in cluster.nodes if node.region == region],
        "sites": [],
    }[target]
    time.sleep(generator.random() * options["round_seconds"])
    for index in (generator.randrange(3, 6), generator.randrange(6, 12)) * (target == "sites"):
        processes[index].kill()
        processes[index].wait()
        start_process(index)
    for node in nodes:
        if fault == "cut_region":
            cluster.partition_region(region)
        elif action == "cut":
            cluster.partition([node])
        elif action == "pause":
            node.pause()
        else:
            node.kill()
        if action == "erase":
            shutil.rmtree(node.data_directory)
    started_at, has_majority = time.time(), target not in ("all", "replicas")
    has_progress = wait_for_commit() if has_majority else time.sleep(options["round_seconds"] + 3)
    if fault == "cut_region":
        time.sleep(max(0, started_at + options["min_cut_seconds"] - time.time()))
    fields = {"started_at": started_at, "ended_at": time.time(), "has_progress": has_progress}
    cluster.heal()
    for node in nodes:
        node.resume() if node.is_running else node.start()
    has_recovered, deadline = wait_for_commit(), time.time() + 90
    while has_recovered and any(cluster.operator.check_health().values()):
        has_recovered = time.time() < deadline
        time.sleep(1)
    record_event(fault, has_majority=has_majority, has_recovered=has_recovered, **fields)


for name in ("events", "versions"):
    (directory / name).mkdir(parents=True)
(directory / "versions.jsonl").touch()
paths = [directory / name for name in ("federation.toml", "model.safetensors", "cluster")]
paths[0].write_text(workload.build_config(options, "promises"))
save_file(workload.build_initial_tensors(options["seed"]), paths[1])
regions = workload.REGIONS * options["regions"]
pairs = zip(itertools.combinations(regions, 2), (80, 150, 250), strict=False)
links = [RegionLink(regions=pair, round_trip_ms=delay_ms) for pair, delay_ms in pairs]
budgets = {"staging_memory_bytes": 32 << 20, "staging_disk_bytes": 64 << 20}
with LocalCluster(
    *paths, 3, 6 if regions else 4, regions=regions, region_links=links, **budgets
) as cluster:
    try:
        cluster.operator.enroll_sites(roster, directory / "sites")
        options["sites_directory"] = str(directory / "sites")
        options["federation_directory"] = str(cluster.federation_directory)
        (directory / "options.json").write_text(json.dumps(options | {"client_options": {}}))
        for index in range(len(commands)):
            start_process(index)
        end_time = time.time() + options["seconds"]
        wait_for_commit()
        faults = generator.sample(FAULTS.split(), len(FAULTS.split()))
        for fault in itertools.cycle(["kill_region", "cut_region"] * options["regions"] + faults):
            if wait_for_commit() is False or time.time() > end_time:
                break
            inject_fault(fault)
        is_complete = time.time() > end_time
        (directory / "stop").touch()
        time.sleep(2.5 * options["round_seconds"])
        is_complete &= not any(processes[index].poll() for index in range(3, len(commands)))
        is_complete &= wait_for_observer()
    finally:
        for process in processes.values():
            process.kill()
print(f"{is_complete=}")
sys.exit(not (checker.check_run(directory) and is_complete))
