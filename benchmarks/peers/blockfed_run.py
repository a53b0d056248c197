"""Runs blockfed with three replicas and one worker per core, all on the server cores."""

import json
import shutil
import sys
import tempfile
from pathlib import Path

import workload
from peer_environment import SOURCE_DIRECTORY
from safetensors.numpy import save_file

from blockfed.simulation.resources import choose_staging_memory_bytes
from blockfed.simulation.workload import load_workload
from blockfed.testing import LocalCluster

CONFIG_TEMPLATE = """
name = "benchmark"
rounds = {{ close_when_complete = true, min_contributors = {site_count} }}
blocks = [{{ name = "model", tensors = ["*"] }}]
"""


def run_simulated_sites(run):
    settings = run.settings
    scale = settings.parameter_count / load_workload("single-block").blocks[0].parameter_count
    options = {
        "--sites": settings.site_count,
        "--scale": scale,
        "--rounds": settings.round_count,
        "--server-cores": ",".join(map(str, run.server_cores)),
        "--site-cores": ",".join(map(str, run.site_cores)),
    }
    # The simulator pins its own processes, and exits with an error unless every round is verified.
    command = ["taskset", "--cpu-list", f"{options['--server-cores']},{options['--site-cores']}"]
    command += [sys.executable, "-m", "blockfed", "simulate", "single-block", "--json"]
    run.run_command("simulate", command + [f"{name}={value}" for name, value in options.items()])
    rounds = json.loads(run.read_log("simulate").splitlines()[-1])["rounds"][1:]
    fields = "turnaround_max_seconds", "server_cpu_seconds", "site_cpu_seconds"
    return run.build_figures(*([report[field] for report in rounds] for field in fields))


def run_clients(run, site_filesystem=None):
    """The sites' outboxes and caches are under `site_filesystem`, or else beside the servers'."""
    config_path, model_path = run.directory / "federation.toml", run.directory / "model.safetensors"
    config_path.write_text(CONFIG_TEMPLATE.format(site_count=run.settings.site_count))
    save_file(workload.create_model(run.settings), model_path)
    worker_count, upload_bytes = len(run.server_cores), int(run.settings.round_gigabytes * 1e9 / 2)
    cluster = LocalCluster(
        config_path,
        model_path,
        run.directory / "cluster",
        worker_count=worker_count,
        staging_memory_bytes=choose_staging_memory_bytes(
            upload_bytes, run.settings.site_count, worker_count
        ),
        server_cores=run.server_cores,
        partitionable=False,
    )
    with cluster, tempfile.TemporaryDirectory(dir=site_filesystem or run.directory) as parent:
        names = [f"site-{index}" for index in range(run.settings.site_count)]
        for name in names:
            shutil.move(cluster.enroll_site(name), Path(parent, name))
        command = [sys.executable, SOURCE_DIRECTORY / "blockfed_site.py"]
        try:
            for site_index, name in enumerate(names):
                run.start_process(name, [*command, Path(parent, name), site_index])
            return run.measure_rounds()
        finally:
            run.kill_processes()  # before the sites' directories are deleted
