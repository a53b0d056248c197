"""The wall time until the reference task's pathology AUC is 0.88, with real sites of either loop.

    python -m benchmarks.learning.time_to_auc {continuous,fixed} [--seed 0]

The 14 pathology sites and 50 others have the links of on-time sites of `tuvara-day`, scaled so that
a transfer and the margin before the deadline take the same share of a round. A step takes a
twentieth of a round. A fixed-work site takes 8 steps, as `tuvara-day`'s sites train for 40% of it.
Fewer printed steps than that mean that the machine needs longer rounds.
"""

import argparse
import time
from functools import partial
from itertools import islice

from benchmarks.learning.real_sites import SiteLoop, create_federation, start_federation
from benchmarks.site_links import set_client_link
from blockfed.demo.evaluation import evaluate_version, get_pathology_auc
from blockfed.demo.schedule import RARE_MODALITY
from blockfed.demo.training import SiteTrainer
from blockfed.simulation.links import Link
from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload
from blockfed.site import rounds
from blockfed.site.rounds import MAX_MARGIN_SECONDS
from blockfed.torch import join_federation

TARGET_AUC = 0.88
STEPS_PER_ROUND = 20
FIXED_STEP_COUNT = 8
MAX_ROUND_COUNT = 40


class FixedWorkLoop(SiteLoop):
    def run_forever(self, directory):
        for training_round in join_federation(self.model, directory):
            for _ in range(FIXED_STEP_COUNT):
                self.train_step()
            training_round.submit(self.example_counts)


LOOPS = {"continuous": SiteLoop, "fixed": FixedWorkLoop}


def set_scaled_link(federation, site, round_seconds):
    is_rare = RARE_MODALITY in site.modalities
    plans = build_sites(load_workload("tuvara-day"))
    plans = [p for p in plans if p.is_on_time and (RARE_MODALITY in p.modalities) == is_rare]
    peers = [s.index for s in federation.sites if (RARE_MODALITY in s.modalities) == is_rare]
    plan = plans[peers.index(site.index) % len(plans)]
    update_bytes = sum(
        federation.initial_tensors[name].nbytes
        for block in federation.get_site_blocks(site)
        for name in federation.tensor_names_by_block[block.name]
    )
    time_factor = round_seconds / 600
    rounds.MAX_MARGIN_SECONDS = MAX_MARGIN_SECONDS * time_factor
    rate = plan.link.bytes_per_second * update_bytes / plan.update_bytes / time_factor
    set_client_link(Link(rate, plan.link.round_trip_seconds * time_factor), update_bytes // 4)


def create_loop(options, federation, site):
    set_scaled_link(federation, site, options.round_seconds)
    return LOOPS[options.loop](federation, site, options.round_seconds / STEPS_PER_ROUND)


def measure_time(federation, options):
    """Return the seconds until a version reaches `TARGET_AUC`, or None."""
    trainer = SiteTrainer(federation)
    with start_federation(federation, partial(create_loop, options)) as (_, results):
        started_at = time.monotonic()
        for version, ledger in islice(results, MAX_ROUND_COUNT):
            seconds, updates = time.monotonic() - started_at, ledger.updates
            auc = get_pathology_auc(evaluate_version(trainer, version.tensors))
            step_count = sum(update.step_count or 0 for update in updates)
            print(
                f"{seconds:6.1f} s: {len(updates)} updates with {step_count} steps, AUC {auc:.3f}",
                flush=True,
            )
            if auc >= TARGET_AUC:
                return seconds
    return None


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("loop", choices=LOOPS)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--round-seconds", type=float, default=20)
    parser.add_argument("--max-local-epochs", type=float, default=2, help="0: no limit")
    options = parser.parse_args()
    federation = create_federation(
        options.seed, options.max_local_epochs, duration_seconds=options.round_seconds
    )
    seconds = measure_time(federation, options)
    result = f"after {seconds:.0f} s" if seconds else f"not within {MAX_ROUND_COUNT} rounds"
    print(f"{options.loop} loop, seed {options.seed}: pathology AUC {TARGET_AUC} {result}")


if __name__ == "__main__":
    main()
