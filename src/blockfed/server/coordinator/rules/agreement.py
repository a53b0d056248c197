"""Averages a site's cosines over rounds, and decides its alert. Pure. See journal/agreement.md.

From a site's third round, a deficit above its limit, or 0.45 above it in one block, raises an alert
in `status`, the dashboard and Prometheus. The limit is 0.36 for 14 equal sites, and higher for a
large site and for other site counts.
"""

import math
import statistics
from collections.abc import Mapping, Sequence

from blockfed.protocol.activity import SiteAgreement
from blockfed.protocol.workers import ChunkCosines

NEWEST_ROUND_WEIGHT = 0.5
MIN_ALERT_ROUND_COUNT = 3
BLOCK_LIMIT_MARGIN = 0.45  # the deficit in one block varies more than the mean
# The terms of the limit on a site's deficit over all of its blocks:
BASE_LIMIT = 0.325
LIMIT_PER_WEIGHT_SHARE = 0.5
LIMIT_PER_LOG_COUNT = 0.05
CALIBRATED_CONTRIBUTOR_COUNT = 14
MAX_BLOCKS_PER_SITE = 32  # bounds the values in etcd

Scores = tuple[float, float]  # a cosine and its deficit


def compute_block_scores(chunks: Sequence[ChunkCosines]) -> dict[str, Scores]:
    """Return each site's means over `chunks`, which are those of one block."""
    scores, counts = dict[str, Scores](), dict[str, int]()
    for chunk in chunks:
        median = statistics.median(chunk.cosines)
        for site, cosine in zip(chunk.sites, chunk.cosines, strict=True):
            if site in scores:
                counts[site] = counts.get(site, 1) + 1
                scores[site] = _mix_scores(
                    scores[site], (cosine, median - cosine), 1 / counts[site]
                )
            else:
                scores[site] = cosine, median - cosine
    return scores


def compute_deficit_limit(weight_share: float, contributor_count: int) -> float:
    """Return the limit for a site with `weight_share` of its blocks' weights.

    The model follows a large site, so the others' updates oppose it. Among few sites the deficits
    vary more, and among many the largest one is more extreme.
    """
    log_ratio = abs(math.log(contributor_count / CALIBRATED_CONTRIBUTOR_COUNT))
    return BASE_LIMIT + LIMIT_PER_WEIGHT_SHARE * weight_share + LIMIT_PER_LOG_COUNT * log_ratio


def add_round(
    previous: SiteAgreement | None,
    credential_id: str,
    version_number: int,
    scores: Mapping[str, Scores],
    limit: float,
) -> SiteAgreement:
    """Return the averages after a round with `scores`, by block."""
    cosines, deficits = zip(*scores.values(), strict=True)
    means = sum(cosines) / len(scores), sum(deficits) / len(scores)
    blocks = dict(previous.blocks if previous else scores)
    for block, new in scores.items():  # one round of a new block raises no alert
        blocks[block] = _mix_scores(blocks.get(block) or (new[0], 0), new)
    cosine, deficit = _mix_scores((previous.cosine, previous.deficit) if previous else means, means)
    ranked_blocks = sorted(blocks.items(), key=lambda item: -item[1][1])[:MAX_BLOCKS_PER_SITE]
    round_count = previous.round_count + 1 if previous else 1
    is_outlier = deficit > limit or ranked_blocks[0][1][1] > limit + BLOCK_LIMIT_MARGIN
    return SiteAgreement(
        credential_id=credential_id,
        round_count=round_count,
        version_number=version_number,
        deficit_limit=round(limit, 4),
        cosine=cosine,
        deficit=deficit,
        blocks=dict(ranked_blocks),
        has_alert=is_outlier and round_count >= MIN_ALERT_ROUND_COUNT,
    )


def _mix_scores(old: Scores, new: Scores, weight: float = NEWEST_ROUND_WEIGHT) -> Scores:
    """Four decimals keep the stored values short. `round(x, 4)` is several times slower."""
    cosine, deficit = old[0] + weight * (new[0] - old[0]), old[1] + weight * (new[1] - old[1])
    return round(cosine * 1e4) / 1e4, round(deficit * 1e4) / 1e4
