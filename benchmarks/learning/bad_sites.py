"""The round in which a local cluster's alert names a faulty site, and the honest sites it names."""

import argparse
import itertools
import json
import tempfile
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from benchmarks.learning.bad_site_tasks import (
    FAULTS,
    SITE_COUNT,
    TASKS,
    create_federation,
    list_jobs,
)
from blockfed import Client
from blockfed.demo.on_cluster import start_cluster
from blockfed.demo.training import SiteTrainer


def run_round(cluster, clients, trainer, jobs):
    """Return the agreement after the round."""
    bases = [client.fetch_version() for client in clients]
    for update in trainer.run_jobs(jobs, lambda job: bases[job.site_index].tensors):
        index = update.job.site_index
        clients[index].submit_update(
            bases[index], update.tensors, update.example_counts, step_count=update.step_count
        )
    number = cluster.close_round()
    while True:
        entries = cluster.operator.get_agreement()
        if any(entry.version_number == number for entry in entries.values()):
            return entries
        time.sleep(0.02)


def run_federation(federation, fault):
    """Return the round of each site's first alert, and the site that ranks worst in each round."""
    trainer, alert_rounds, worst_sites = SiteTrainer(federation), {}, []
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(federation, directory))
        paths = [cluster.enroll_site(str(site.index), site.modalities) for site in federation.sites]
        clients = [stack.enter_context(Client(path)) for path in paths]
        for number in range(1, federation.schedule.round_count + 1):
            entries = run_round(cluster, clients, trainer, list_jobs(federation, fault, number))
            alert_rounds = {n: number for n, x in entries.items() if x.has_alert} | alert_rounds
            worst_sites.append(int(next(iter(entries))))
    return {"alert_rounds": alert_rounds, "worst_sites": worst_sites}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tasks", nargs="+", choices=TASKS, default=TASKS)
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    parser.add_argument("--seeds", type=int, nargs="+", default=range(100, 110))
    parser.add_argument("--rounds", type=int, default=10)
    parser.add_argument("--sites", type=int, default=SITE_COUNT)
    arguments = parser.parse_args()
    for task, fault, seed in itertools.product(arguments.tasks, arguments.faults, arguments.seeds):
        federation = create_federation(task, fault, seed, arguments.rounds)
        result = run_federation(
            replace(federation, sites=federation.sites[: arguments.sites]), fault
        )
        print(json.dumps({"task": task, "fault": fault, "seed": seed} | result), flush=True)


if __name__ == "__main__":
    main()
