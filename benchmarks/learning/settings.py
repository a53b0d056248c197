"""The effect of each aggregation setting on the reference model, computed in memory.

Unless a name says otherwise, the settings are the defaults: K = 3, S = 12, no server optimizer.
"""

from dataclasses import replace
from functools import partial

from benchmarks.learning.runner import create_parser, run_experiments
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.generator import FULL_SITE_COUNT
from blockfed.demo.in_memory import InMemoryServer, train_in_memory
from blockfed.demo.schedule import RARE_MODALITY, Schedule
from blockfed.model.config import BlockConfig, RoundConfig


class UniformServer(InMemoryServer):
    def compute_weight(self, update, block_name):
        return 1


class UndiscountedServer(InMemoryServer):
    def compute_weight(self, update, block_name):
        return update.example_counts[block_name]


def merge_into_fusion(blocks, prefixes):
    merged_blocks = [block for block in blocks if block.name.startswith(("fusion", *prefixes))]
    patterns = tuple(pattern for block in merged_blocks for pattern in block.tensors)
    other_blocks = [block for block in blocks if block not in merged_blocks]
    return [BlockConfig(name="fusion", tensors=patterns), *other_blocks]


def run_setting(
    seed,
    round_count,
    server_class=InMemoryServer,
    merged_prefixes=(),
    block_settings=None,
    late_rare_site_count=0,
    **round_settings,
):
    federation = create_reference_federation(seed, FULL_SITE_COUNT, Schedule(round_count))
    rare_indexes = [site.index for site in federation.sites if RARE_MODALITY in site.modalities]
    late_indexes = frozenset(rare_indexes[:late_rare_site_count])
    blocks = merge_into_fusion(federation.model.describe_blocks(), merged_prefixes)
    federation = replace(
        federation,
        blocks=[block.replace(**block_settings or {}) for block in blocks],
        schedule=Schedule(round_count, late_site_indexes=late_indexes),
        rounds=RoundConfig(**round_settings),
    )
    return list(train_in_memory(federation, server_class(federation)))


NESTEROV = {"optimizer": "nesterov"}
SETTINGS = {
    "defaults": {},
    "projections-in-fusion": {"merged_prefixes": ["projection."]},
    "projections-and-heads-in-fusion": {"merged_prefixes": ["projection.", "head."]},
    "uniform-weights": {"server_class": UniformServer},
    "rate-2": {"block_settings": {"learning_rate": 2}},
    "rate-3": {"block_settings": {"learning_rate": 3}},
    "nesterov-0.5": {"block_settings": NESTEROV},
    "nesterov-0.9": {"block_settings": NESTEROV | {"momentum": 0.9, "learning_rate": 0.7}},
    **{f"12-late-K={k}": {"late_rare_site_count": 12, "min_contributors": k} for k in (1, 3, 5, 7)},
    **{f"12-late-S={s}": {"late_rare_site_count": 12, "max_staleness": s} for s in (0, 3, 36)},
    "12-late-undiscounted": {"late_rare_site_count": 12, "server_class": UndiscountedServer},
    "12-late-nesterov-0.5": {"late_rare_site_count": 12, "block_settings": NESTEROV},
}
EXPERIMENTS = {name: partial(run_setting, **options) for name, options in SETTINGS.items()}

if __name__ == "__main__":
    run_experiments(EXPERIMENTS, create_parser(__doc__, EXPERIMENTS).parse_args())
