"""One federation of continuous sites on a local cluster.

Each site has a step budget for a round, and a round closes once all sites are idle and accepted.
The results therefore do not depend on the machine's speed.
"""

import multiprocessing
import re
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

import numpy as np
from safetensors.torch import load_file

from benchmarks.learning.rare_encoder.data import COMMON, RARE, RARE_SITE_COUNT, pool_sites
from benchmarks.learning.rare_encoder.site import POLL_SECONDS, run_site
from benchmarks.learning.rare_encoder.training import BATCH_SIZE, compute_accuracy
from blockfed.testing import LocalCluster
from blockfed.torch import write_initial_model

MEDIAN_SITE_SIZE = 200
REPORT_INTERVAL = 10  # rounds


def write_configuration(model, directory, options):
    """Write the draft, with each block's modality."""
    config_path, model_path = directory / "federation.toml", directory / "model.safetensors"
    write_initial_model(model, model_path, config_path)
    text = config_path.read_text()
    text = re.sub(r'name = "\w+\.(\w+)"', r'\g<0>\nmodalities = ["\1"]', text)
    if options.max_local_epochs:
        text = re.sub(r"(?m)^(max_local_epochs =).*", rf"\1 {options.max_local_epochs}", text)
    if options.batch_statistics:
        text = re.sub(r"(?m)^frozen_statistics.*", "", text)
    if options.momentum:
        keys = f'optimizer = "nesterov"\nmomentum = {options.momentum}'
        text = text.replace("[[blocks]]", f"[[blocks]]\n{keys}")
    names = [block["name"] for block in tomllib.loads(text)["blocks"]]
    text += "\n[has_table]\n" + "".join(f'"{name}" = false\n' for name in names)
    text += "\n[rounds]\nduration_seconds = 86400\n"
    config_path.write_text(f"{text}[cluster]\nbatch_delay_seconds = 0.1\n")
    return config_path, model_path


def train_federation(model, sites, seed, epoch_count, options):
    """Yield the test accuracies of the exported best and last versions, at intervals."""
    speeds = [*np.random.default_rng([seed, 1]).permutation(np.geomspace(0.25, 4, RARE_SITE_COUNT))]
    speeds += [1] * (len(sites) - RARE_SITE_COUNT)
    context, idle_versions = multiprocessing.get_context("forkserver"), {}
    context.set_forkserver_preload([__name__, "torch._dynamo"])  # an optimizer imports the latter
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        paths = write_configuration(model, directory, options)
        cluster = LocalCluster(*paths, directory / "cluster", 1, 1, partitionable=False)
        stack.enter_context(cluster)
        for index, (data, speed) in enumerate(zip(sites, speeds, strict=True)):
            site_directory = cluster.enroll_site(f"site-{index}", list(data.training))
            step_budget = round(speed * epoch_count * MEDIAN_SITE_SIZE / BATCH_SIZE)
            idle_version = context.Value("i", -1)
            arguments = model, data, [seed, index], step_budget, idle_version
            process = context.Process(target=run_site, args=(site_directory, options, *arguments))
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
            idle_versions[process] = idle_version
        wait_for_sites(cluster, idle_versions, 0)
        for number in range(1, options.rounds + 1):
            cluster.close_round()
            wait_for_sites(cluster, idle_versions, number)
            if number % REPORT_INTERVAL == 0 or number == options.rounds:
                yield evaluate_exports(model, pool_sites(sites).test, cluster, number)


def wait_for_sites(cluster, idle_versions, base_number):
    """Wait until every site has finished its steps on `base_number`, and its update is accepted."""
    while any(version.value < base_number for version in idle_versions.values()) or (
        cluster.operator.get_status().update_counts.get("accepted", 0) < len(idle_versions)
    ):
        if not all(process.is_alive() for process in idle_versions):
            raise RuntimeError(f"a site exited while it trained on version {base_number}")
        time.sleep(POLL_SECONDS)


def evaluate_exports(model, test, cluster, last_number):
    operator, path = cluster.operator, cluster.directory / "export.safetensors"
    best_number = operator.find_best_version(f"{RARE}_accuracy")
    result = {"best_version": best_number, "last_version": last_number}
    for label, number in (("best", best_number), ("last", last_number)):
        path.unlink(missing_ok=True)
        operator.export_version(path, number)
        model.load_state_dict(load_file(path))
        result |= {f"{label}_{key}": compute_accuracy(model, test, key) for key in (RARE, COMMON)}
    return result
