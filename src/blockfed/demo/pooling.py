"""The pooled results of the demo's last version, beside the exact ones."""

from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import groupby, starmap
from pathlib import Path
from statistics import fmean

import numpy as np

from blockfed import Client, Operator
from blockfed.client.version_cache import Version
from blockfed.demo.evaluation import compute_auc, predict_sites
from blockfed.demo.site_host import ROUND_TIMEOUT_SECONDS
from blockfed.demo.training import SiteTrainer
from blockfed.model.scores import PooledResult
from blockfed.operator.pooled_results import format_result


@dataclass(frozen=True)
class PooledTask:
    result: PooledResult
    exact_auc: float
    mean_auc: float  # of the sites

    def summarize_aucs(self) -> dict[str, float | None]:
        auc = self.result.estimate.auc if self.result.estimate else None
        return {"pooled": auc, "exact": self.exact_auc, "mean_of_sites": self.mean_auc}

    def format_cells(self) -> list[str]:
        cells = format_result(self.result)[1:3]  # the AUC and its interval
        return [*cells, f"{self.exact_auc:.3f}", f"{self.mean_auc:.3f}"]


def pool_version(
    trainer: SiteTrainer, version: Version, directories: Mapping[str, Path], operator: Operator
) -> dict[str, PooledTask]:
    """Have each test site report the first output of each of its tasks."""
    examples = defaultdict(list)  # each site's scores and labels, by task
    for site, items in groupby(predict_sites(trainer, version.tensors), lambda item: item[0]):
        with Client(directories[site]) as client:
            for _, task, logits, labels in items:
                examples[task].append(pair := (logits[:, 0].sigmoid().numpy(), labels[:, 0]))
                client.report_scores(version, task, *pair, timeout=ROUND_TIMEOUT_SECONDS)
    return {
        result.finding: PooledTask(
            result,
            compute_auc(*map(np.concatenate, zip(*examples[result.finding], strict=True))),
            fmean(starmap(compute_auc, examples[result.finding])),
        )
        for result in operator.get_pooled_results(version.number, timeout=ROUND_TIMEOUT_SECONDS)
    }
