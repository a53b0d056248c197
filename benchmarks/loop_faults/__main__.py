"""Runs six sites under faults and operator commands, and accounts for each of their steps.

Usage: python -m benchmarks.loop_faults DIRECTORY SECONDS SEED [MAX_LOCAL_EPOCHS]
With MASKED=1 in the environment, the federation uses secure aggregation.
"""

import json
import os
import random
import signal
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
from safetensors.numpy import save_file

from benchmarks.loop_faults.check import MAX_STALENESS, check_run
from benchmarks.loop_faults.site_jobs import RARE_SITE_COUNT, SITE_COUNT, STEP_CAPACITY
from blockfed.testing import LocalCluster

CONFIG = f"""
name = "loops"
[rounds]
duration_seconds = 2.5
min_contributors = 1
max_staleness = {MAX_STALENESS}
max_norm_ratio = inf
[modalities.report]
has_tokens = false
[modalities.pathology]
has_tokens = false
min_contributors = 3
[retention]
recent_versions = 2000
[[blocks]]
name = "report_encoder"
tensors = ["report.*"]
modalities = ["report"]
[[blocks]]
name = "pathology_encoder"
tensors = ["pathology.*"]
modalities = ["pathology"]
[[blocks]]
name = "local_head"
tensors = ["local.*"]
private = true
"""
IS_MASKED = bool(os.environ.get("MASKED"))
if IS_MASKED:
    CONFIG = CONFIG.replace("min_contributors = 1", "min_contributors = 3")
    CONFIG += "[secure_aggregation]\nenabled = true\nmax_delta = 2\n"
run_directory, seconds = Path(sys.argv[1]), float(sys.argv[2])
random.seed(int(sys.argv[3]))
run_directory.mkdir()
config_path, model_path = run_directory / "federation.toml", run_directory / "model.safetensors"
training_table = f"[training]\nmax_local_epochs = {sys.argv[4]}\n" if sys.argv[4:] else ""
config_path.write_text(CONFIG.replace("[retention]", training_table + "[retention]"))
zeros = np.zeros((SITE_COUNT, STEP_CAPACITY), np.float32)
save_file({f"{name}.weight": zeros for name in ("report", "pathology", "local")}, model_path)
faults = []
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))


def inject_fault(cluster):
    operator = cluster.operator
    kinds = ["kill_leader", "kill_worker", "kill_workers", "pause_leader", "cut_sites", "partition"]
    kinds += ["freeze", "rollback", "pause_rounds", "extend", "close", "remove_modality"]
    if IS_MASKED:
        kinds.remove("extend")
    fault = {"kind": (kind := random.choice(kinds)), "time": round(time.time(), 2)}
    if kind.startswith("kill"):
        nodes = {"kill_worker": [random.choice(cluster.workers)], "kill_workers": cluster.workers}
        nodes = nodes.get(kind) or [cluster.get_leader()]
        for node in nodes:
            node.kill()
        time.sleep(random.uniform(1, 5))
        for node in nodes:
            node.start()
    elif kind == "pause_leader":
        (leader := cluster.get_leader()).pause()
        time.sleep(random.uniform(2, 7))
        leader.resume()
    elif kind in ("cut_sites", "partition"):
        if kind == "cut_sites":
            cluster.partition_from_sites(cluster.nodes)
        else:
            cluster.partition([cluster.get_leader()])
        time.sleep(random.uniform(3, 9))
        cluster.heal()
    elif kind == "freeze":
        operator.change_settings({"frozen.pathology_encoder": True})
        time.sleep(random.uniform(1, 6))
        operator.change_settings({"frozen.pathology_encoder": False})
    elif kind == "rollback":
        fault["target"] = max(0, operator.close_round(60) - random.randint(1, 2))
        fault["number"] = operator.roll_back(fault["target"], 60)
    elif kind == "pause_rounds":
        operator.pause_rounds()
        time.sleep(random.uniform(3, 8))
        operator.resume_rounds()
    elif kind == "extend":
        name = f"extra{len(faults)}"
        block = f'[[blocks]]\nname = "{name}"\ntensors = ["{name}.*"]\n'
        config_path.write_text(config_path.read_text() + block)
        save_file({f"{name}.weight": np.ones(4, np.float32)}, model_path)
        fault["number"] = operator.extend_model(config_path, model_path, 60)
    elif kind == "remove_modality":
        fault["site"] = name = f"site-{random.randrange(RARE_SITE_COUNT)}"
        operator.update_site(name, modalities=["report"])
        time.sleep(random.uniform(1, 6))
        operator.update_site(name, modalities=["report", "pathology"])
    else:
        operator.close_round(60)
    faults.append(fault | {"end_time": round(time.time(), 2)})


with LocalCluster(config_path, model_path, run_directory / "cluster", 3, 2) as cluster:
    for index in range(SITE_COUNT):
        cluster.enroll_site(
            f"site-{index}", ["report", "pathology"][: 1 + (index < RARE_SITE_COUNT)]
        )
    script = Path(__file__).with_name("site_jobs.py")
    sites = [
        subprocess.Popen([sys.executable, script, run_directory, str(i)]) for i in range(SITE_COUNT)
    ]
    try:
        deadline = time.monotonic() + seconds
        while time.monotonic() < deadline:
            time.sleep(random.uniform(6, 16))
            inject_fault(cluster)
            cluster.wait_until_ready()
    finally:
        (run_directory / "stop").touch()
        for process in sites:
            process.wait()
        (run_directory / "faults.json").write_text(json.dumps(faults))
    cluster.close_round()
    latest = cluster.close_round()
    cluster.operator.pause_rounds()
    (run_directory / "versions").mkdir()
    for number in range(latest + 1):
        cluster.operator.export_version(
            run_directory / "versions" / f"{number}.safetensors", number
        )
    rows = [
        vars(row) for n in range(1, latest + 1) for row in cluster.operator.list_contributions(n)
    ]
    (run_directory / "contributions.json").write_text(json.dumps(rows, default=str))
sys.exit(not check_run(run_directory))
