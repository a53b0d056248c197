"""The reference task with slow pathology sites, which all run `join_continuously` on a cluster.

    python -m benchmarks.learning.slow_sites [--reachable-share 0.2 --round-seconds 6]

K is 5, and rounds close at their deadlines. The 14 pathology sites take 4 to 7 steps in a round,
and 50 others take at most 20. The result is the mean AUC of the last three versions.
Every site gets the first version. After that, a pathology site is reachable in random rounds. It
needs up to 2 s to reconnect, so those rounds must be several times as long.
"""

import argparse
import multiprocessing
from functools import partial
from itertools import islice
from statistics import fmean

import numpy as np
from safetensors.numpy import load_file

from benchmarks.learning.real_sites import SiteLoop, create_federation, start_federation
from benchmarks.site_links import set_network_wrapper
from blockfed.demo.evaluation import evaluate_version, get_common_auc, get_pathology_auc
from blockfed.demo.schedule import RARE_MODALITY
from blockfed.demo.training import SiteTrainer
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.simulation.links import LinkNetwork

REPORT_INTERVAL = 20  # rounds


class IntermittentNetwork(LinkNetwork):
    """Loses each request that is sent, and each reply that arrives, unless `is_reachable()`."""

    def __init__(self, is_reachable, network):
        super().__init__(network, link=None, frame_bytes=0)
        self._is_reachable = is_reachable

    async def _wait_round_trips(self, round_trips):
        if not self._is_reachable():
            raise RequestError(ErrorCode.UNREACHABLE, "the site is offline in this round")


def create_loop(options, round_index, federation, site):
    if RARE_MODALITY not in site.modalities:
        return SiteLoop(federation, site, options.round_seconds / 20)
    rng = np.random.default_rng([federation.seed, site.index])
    step_seconds = rng.uniform(80, 140) * options.round_seconds / 600
    reachable_rounds = rng.random(options.rounds + 1) < options.reachable_share
    loop = SiteLoop(federation, site, step_seconds)

    def is_reachable():
        return reachable_rounds[round_index.value] or not loop.has_joined

    set_network_wrapper(partial(IntermittentNetwork, is_reachable))
    return loop


def print_result(federation, directories, versions):
    trainer = SiteTrainer(federation)
    for site in federation.sites:
        if (path := directories[site.name] / "private.safetensors").exists():
            trainer._private_tensors[site.index] = load_file(path)
    aucs = [evaluate_version(trainer, version.tensors) for version in versions[-3:]]
    print(
        f"seed {federation.seed}: pathology AUC {fmean(map(get_pathology_auc, aucs)):.3f}, other "
        f"tasks {fmean(map(get_common_auc, aucs)):.3f}; the pathology encoder advanced "
        f"{versions[-1].block_revisions['encoder.pathology']} times in {len(versions)} rounds",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--rounds", type=int, default=60)
    parser.add_argument("--round-seconds", type=float, default=3)
    parser.add_argument("--max-local-epochs", type=float, default=2, help="0: no limit")
    parser.add_argument("--max-staleness", type=int, default=12)
    parser.add_argument("--reachable-share", type=float, default=1, help="of the rounds")
    options = parser.parse_args()
    federation = create_federation(
        options.seed,
        options.max_local_epochs,
        duration_seconds=options.round_seconds,
        min_contributors=5,
        max_staleness=options.max_staleness,
    )
    round_index, versions = multiprocessing.RawValue("i", 0), []
    create_site_loop = partial(create_loop, options, round_index)
    with start_federation(federation, create_site_loop) as (directories, results):
        for version, ledger in islice(results, options.rounds):
            versions.append(version)
            round_index.value = len(versions)
            updates = [u for u in ledger.updates if "encoder.pathology" in u.example_counts]
            print(f"round {len(versions)}: pathology steps {[u.step_count for u in updates]}")
            if len(versions) % REPORT_INTERVAL == 0 or len(versions) == options.rounds:
                print_result(federation, directories, versions)


if __name__ == "__main__":
    main()
