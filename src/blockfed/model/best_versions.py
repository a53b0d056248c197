"""Selects the versions with the best evaluations, which retention keeps."""

import re
from collections import defaultdict
from collections.abc import Container, Mapping
from typing import NamedTuple

from blockfed.model.evaluation import Summaries

MINIMIZED_METRICS = frozenset(
    {"loss", "error", "mse", "rmse", "mae", "nll", "perplexity", "wer", "cer", "ece", "hd95"}
)
MAXIMIZED_METRICS = frozenset(
    {"accuracy", "acc", "auc", "auroc", "auprc", "f1", "dice", "iou", "precision", "recall"}
    | {"sensitivity", "specificity", "bleu", "rouge", "psnr", "ssim", "r2"}
)
INVERTING_WORDS = frozenset({"1", "neg", "negative", "negated", "minus", "inv", "inverse"})


class _Rank(NamedTuple):
    """The order in which optimal versions fill a limited number of slots."""

    is_discontinued: bool
    has_few_sites: bool
    direction_count: int
    negative_site_count: int
    metric_name: str
    version_number: int


def list_directions(metric_name: str) -> tuple[int, ...]:
    """Return (1,) if higher is better, (-1,) if lower is, and both if the name does not tell."""
    words = re.findall(r"[a-z0-9]+", metric_name.lower())
    if words and INVERTING_WORDS.isdisjoint(words) and not metric_name.startswith("-"):
        if words[-1] in MAXIMIZED_METRICS:
            return (1,)
        if words[-1] in MINIMIZED_METRICS:
            return (-1,)
    return (1, -1)


def select_best_versions(
    summaries: Mapping[int, Summaries], current_metric_names: Container[str], max_count: int
) -> set[int]:
    """Return up to `max_count` versions of `summaries` that are optimal in at least one metric.

    A mean over few sites is noisy. Each metric therefore also selects among only the versions that
    have at least half of its largest site count. Of equal means, the earliest is selected.
    """
    summaries_by_metric: dict[str, dict[int, tuple[float, int]]] = defaultdict(dict)
    for number in sorted(summaries):
        for name, summary in summaries[number].items():
            summaries_by_metric[name][number] = summary.mean, summary.site_count
    ranks = []
    for name, results in summaries_by_metric.items():
        site_count = max(count for _, count in results.values())
        directions = list_directions(name)
        for direction in directions:
            for has_few_sites in (False, True):
                _, number = min(
                    (-direction * mean, number)
                    for number, (mean, count) in results.items()
                    if has_few_sites or 2 * count >= site_count
                )
                is_discontinued = name not in current_metric_names
                ranks.append(
                    _Rank(
                        is_discontinued, has_few_sites, len(directions), -site_count, name, number
                    )
                )
    return set(list(dict.fromkeys(rank.version_number for rank in sorted(ranks)))[:max_count])
