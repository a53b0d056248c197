"""The reference task with DP-SGD at every site, each in its own `join_federation` loop.

python -m benchmarks.learning.differential_privacy [--seeds 0 1 2] [--site-count 400]

Late sites follow the demo's schedule. The comparison of epsilon needs Google's `dp-accounting`,
whose pins conflict with pydantic's: `pip install --no-deps dp-accounting absl-py dm-tree wrapt`.
"""

import argparse
import copy
import json
import logging
import tempfile
from contextlib import ExitStack
from dataclasses import replace
from functools import partial
from pathlib import Path

import dp_accounting
import tomli_w
import torch
from torch.nn.functional import binary_cross_entropy_with_logits

from blockfed import Client
from blockfed.demo.child_process import ChildProcess
from blockfed.demo.evaluation import evaluate_version, get_common_auc, get_pathology_auc
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.on_cluster import start_cluster
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.demo.training import SiteTrainer
from blockfed.site.privacy.budget import BudgetLedger
from blockfed.site.privacy.budget_accountant import compute_epsilon, count_steps
from blockfed.torch import join_federation
from blockfed.torch.dp import PrivateTrainer

DELTA = 1e-5
TIMEOUT_SECONDS = 600


class PrivateSite:
    def __init__(self, federation, site, directory, options):
        self._model, self._examples = copy.deepcopy(federation.model), site.training_examples
        counts = dict.fromkeys(site.modalities, round(len(self._examples), -1))
        budget = {"epsilon": options.epsilon, "delta": DELTA, "example_counts": counts}
        (directory / "policy.toml").write_text(tomli_w.dumps({"differential_privacy": budget}))
        BudgetLedger(directory).create_file()
        parameters = [
            self._model.get_parameter(name)
            for block in federation.get_site_blocks(site)
            for name in federation.tensor_names_by_block[block.name]
        ]
        self._trainer = PrivateTrainer(
            self._model,
            torch.optim.AdamW(parameters, options.learning_rate, fused=True),
            range(len(self._examples)),
            self._compute_losses,
            directory,
            sample_rate=options.sample_rate,
            planned_step_count=options.round_count * options.step_count,
            max_batch_size=512,
            collate_fn=list,
        )
        self._step_count = options.step_count
        self._rounds = join_federation(self._model, directory)

    def train_round(self):
        self._round = next(self._rounds)
        for _ in range(self._step_count):
            if not self._trainer.take_step():
                raise AssertionError("the budget ended before planned_step_count")

    def submit_update(self):
        self._round.submit(self._trainer.example_counts)

    def _compute_losses(self, rows):
        inputs, labels = self._examples.inputs, self._examples.labels
        logits = self._model({name: torch.tensor(values[rows]) for name, values in inputs.items()})
        compute_losses = partial(binary_cross_entropy_with_logits, reduction="none")
        return sum(compute_losses(logits[t], torch.tensor(labels[t][rows]))[:, 0] for t in labels)


class PrivateSiteHost:
    def __init__(self, federation, directories, options):
        torch.set_num_threads(1)
        logging.getLogger("blockfed.torch").setLevel(logging.ERROR)
        self._sites = {
            site.index: PrivateSite(federation, site, directories[site.name], options)
            for site in federation.sites
        }

    def __call__(self, request):
        starting_indexes, submitting_indexes = request
        for index, site in self._sites.items():
            if index in starting_indexes:
                site.train_round()
            if index in submitting_indexes:
                site.submit_update()


def run_seed(seed, options):
    federation = create_reference_federation(seed, FULL_SITE_COUNT, Schedule(options.round_count))
    if options.site_count < FULL_SITE_COUNT:  # keep every pathology site
        sites = sorted(federation.sites, key=lambda site: RARE_MODALITY not in site.modalities)
        federation = replace(federation, sites=sites[: options.site_count])
    # A process submits its sites' updates in turn, so none should wait for a larger batch.
    federation = replace(federation, config_tables={"cluster": {"batch_delay_seconds": 0.001}})
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(start_cluster(federation, directory))
        hosts = [stack.enter_context(ChildProcess("sites")) for _ in range(options.process_count)]
        modalities = {site.name: site.modalities for site in federation.sites}
        directories = cluster.operator.enroll_sites(modalities, directory / "sites")
        for index, host in enumerate(hosts):
            hosted = replace(federation, sites=federation.sites[index :: len(hosts)])
            host.set_handler(partial(PrivateSiteHost, hosted, directories, options))
        reader, counted_update_count = stack.enter_context(Client(cluster.enroll_site("reader"))), 0
        for number in range(1, options.round_count + 1):
            starting = {job.site_index for job in federation.jobs if job.start_round == number}
            submitting = {job.site_index for job in federation.jobs if job.submit_round == number}
            for host in hosts:
                host.send_request((starting, submitting))
            for host in hosts:
                host.receive_reply()
            cluster.close_round(TIMEOUT_SECONDS)
            counted_update_count += len(cluster.operator.get_record(number).ledger.updates)
            aucs = evaluate_version(SiteTrainer(federation), reader.fetch_version(number).tensors)
            print(f"{seed=} version {number}: {get_pathology_auc(aucs):.3f}", flush=True)
        ledgers = [BudgetLedger(path).read_file() for path in directories.values()]
    counts = max((count_steps(ledger.charges) for ledger in ledgers), key=lambda c: c.total())
    return {
        "seed": seed,
        "pathology_auc": get_pathology_auc(aucs),
        "common_auc": get_common_auc(aucs),
        "counted_update_count": counted_update_count,
        "largest_charges": list(counts.items()),
        "epsilon": compute_epsilon(counts, DELTA),
        "dp_accounting_epsilon": compute_reference_epsilon(counts),
    }


def compute_reference_epsilon(counts):
    accountant = dp_accounting.pld.PLDAccountant()
    for (noise_multiplier, sample_rate), step_count in counts.items():
        event = dp_accounting.GaussianDpEvent(noise_multiplier)
        accountant.compose(dp_accounting.PoissonSampledDpEvent(sample_rate, event), step_count)
    return accountant.get_epsilon(DELTA)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs="+", default=[0, 1, 2])
    parser.add_argument("--site-count", type=int, default=FULL_SITE_COUNT)
    parser.add_argument("--process-count", type=int, default=9)
    parser.add_argument("--epsilon", type=float, default=8)
    parser.add_argument("--round-count", type=int, default=40)
    parser.add_argument("--step-count", type=int, default=4, help="in each round")
    parser.add_argument("--sample-rate", type=float, default=0.16)
    parser.add_argument("--learning-rate", type=float, default=0.03)
    options = parser.parse_args()
    for seed in options.seeds:
        print(json.dumps(run_seed(seed, options)), flush=True)


if __name__ == "__main__":
    main()
