"""Everything that defines one training run, whether on a cluster or in memory."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, field
from fnmatch import fnmatch
from functools import cached_property, partial
from typing import Any

import torch

from blockfed.demo.dataset import Arrays, Site
from blockfed.demo.generator import FULL_SITE_COUNT, generate_sites
from blockfed.demo.model import FusionModel, ReferenceModel
from blockfed.demo.schedule import Schedule, TrainingJob, plan_jobs
from blockfed.model.config import BlockConfig, RoundConfig

DEMO_EXCHANGE_STEP_COUNT = 5  # a fifth of a round's steps
DEMO_MIN_MIXED_EXAMPLES = 512  # 14 pathology sites cannot meet the default

OptimizerFactory = Callable[[list[torch.Tensor]], torch.optim.Optimizer]


@dataclass(frozen=True)
class Federation:
    seed: int
    model: FusionModel
    blocks: Sequence[BlockConfig]
    sites: Sequence[Site]
    schedule: Schedule
    rounds: RoundConfig = field(default_factory=RoundConfig)
    token_modalities: tuple[str, ...] = ()  # the example thresholds apply to them
    # Steps between a site's snapshot and the next version. 0: it waits, and keeps no progress.
    exchange_step_count: int = 0
    # Further tables of `federation.toml` for a cluster, such as the wire encoding.
    config_tables: Mapping[str, Any] = field(default_factory=dict)
    # The sites' optimizer. It must treat each element independently: see `training`.
    create_optimizer: OptimizerFactory = field(
        default=partial(torch.optim.AdamW, lr=0.003, fused=True)
    )

    @property
    def lowered_thresholds(self) -> dict[str, int]:
        """The sites have too few examples for these defaults, and no real text."""
        if len(self.sites) < FULL_SITE_COUNT:
            return {"min_table_examples": 0, "min_mixed_examples": 0}
        is_set = self.rounds.min_mixed_examples is not None
        return {} if is_set else {"min_mixed_examples": DEMO_MIN_MIXED_EXAMPLES}

    @cached_property
    def initial_tensors(self) -> Arrays:
        return {name: tensor.numpy() for name, tensor in self.model.state_dict().items()}

    @cached_property
    def tensor_names_by_block(self) -> dict[str, list[str]]:
        return {
            block.name: [
                name
                for name in self.initial_tensors
                if any(fnmatch(name, pattern) for pattern in block.tensors)
            ]
            for block in self.blocks
        }

    @cached_property
    def jobs(self) -> list[TrainingJob]:
        return plan_jobs(self.seed, self.sites, self.schedule)

    def get_site_blocks(self, site: Site) -> list[BlockConfig]:
        return [block for block in self.blocks if set(block.modalities) <= set(site.modalities)]


def create_reference_federation(seed: int, site_count: int, schedule: Schedule) -> Federation:
    torch.manual_seed(seed)
    model = ReferenceModel()
    blocks = [block.replace(optimizer="nesterov") for block in model.describe_blocks()]
    sites = generate_sites(seed, site_count)
    return Federation(seed, model, blocks, sites, schedule, token_modalities=("report",))
