"""One score for each version, instead of pairwise comparisons. Run it at commit 56533ecf.

See ../bugs/absent-site-best-version.md. Prints each rule's selection in the disputed cases.
"""

import numpy as np

ABSENT = np.nan
GAP_RULES = {
    "worse": lambda forward, backward, means: np.minimum(forward, backward),
    "average": lambda forward, backward, means: (forward + backward) / 2,
    "nearest to the mean": lambda forward, backward, means: np.clip(
        means, np.minimum(forward, backward), np.maximum(forward, backward)
    ),
}
CASES = {  # the values by version and site, and the expected version
    "failure": ([[70] * 4, [80, 80, 80, ABSENT], [81, 81, 81, 10]], 1),
    "repair": ([[70] * 4, [71, 71, 71, 10], [74, 74, 74, ABSENT], [73] * 4], 2),
    "absent at the peak": ([[60, 60, 60, 80], [70, 70, 70, ABSENT], [69, 69, 69, 94]], 1),
    "later gain": ([[80, 80, 80, 40], [79, 79, 79, ABSENT], [60, 60, 60, 90]], 0),
}


def compute_scores(values, weights, gap_rule):
    is_present, rows = ~np.isnan(values), np.arange(len(values))[:, None]
    sums = (np.nan_to_num(values) * weights) @ is_present.T
    totals = (is_present * weights) @ is_present.T
    gains = np.divide(sums - sums.T, totals, out=np.zeros_like(sums), where=totals > 0)
    means = sums.diagonal() / totals.diagonal()
    previous_rows = np.maximum.accumulate(np.where(is_present, rows, 0))
    next_rows = np.minimum.accumulate(np.where(is_present, rows, rows[-1])[::-1])[::-1]
    estimates = [
        np.take_along_axis(values, x, 0) + gains[rows, x] for x in (previous_rows, next_rows)
    ]
    filled = gap_rule(*estimates, means[:, None])
    # Before its first report and after its last, a site has its offset in the best version so far.
    scores, best_index, best_row = np.zeros(len(values)), 0, filled[0]
    for index, row in enumerate(filled[1:], start=1):
        gain = means[index] - means[best_index]
        if (is_common := ~np.isnan(row - best_row)).any():
            gain = np.average((row - best_row)[is_common], weights=weights[is_common])
        scores[index] = scores[best_index] + gain
        if gain > 0:
            best_index, best_row = index, row
        else:
            best_row = np.where(np.isnan(best_row), row - gain, best_row)
    return scores


for name, (table, expected) in CASES.items():
    selections = {
        rule_name: int(compute_scores(np.array(table), np.ones(4), rule).argmax())
        for rule_name, rule in GAP_RULES.items()
    }
    print(f"{name}: expected {expected}, {selections}")
