"""Compares rules for the best version with the truth, on simulated studies.

Run it at commit d6c45a67, with the number of studies as its argument.
"""

import sys

import numpy as np

from blockfed.model.best_versions import find_optimum, select_comparable
from blockfed.model.evaluation import MetricSummary


def draw_study(rng):
    site_count, count = rng.choice([4, 6, 14]), rng.choice([8, 30])
    t = np.linspace(0, 1, count)[:, None]
    peaks = rng.uniform(0.3, 1.3) + rng.normal(0, rng.choice([0.02, 0.3]), site_count)
    values = rng.normal(75, 8, site_count) - 15 * (t - peaks) ** 2
    values += rng.normal(0, 0.3, values.shape) + rng.normal(0, 0.3, t.shape)
    is_present = rng.random(values.shape) < rng.choice([1, 0.95, 0.8])
    weights, has_left = rng.lognormal(6, 1, site_count).astype(int) + 1, np.zeros(site_count, bool)
    if rng.random() < 0.3:  # a failure, which may be repaired
        first = rng.integers(1, count)
        values[first : first + rng.choice([1, 2, count]), 0] -= 40
    if rng.random() < 0.3:
        is_present[rng.integers(1, count - 2) :, site := rng.integers(2)] = False
        has_left[site] = True
    if rng.random() < 0.3:
        is_present[: rng.integers(1, count - 2), 2] = False
    is_present[:, 3] = True
    return values, weights, is_present, values @ (weights * ~has_left) / (weights @ ~has_left)


def fill_gaps(values, combine):
    filled = values.copy()
    for site in range(values.shape[1]):
        known = np.flatnonzero(~np.isnan(values[:, site]))
        for row in np.flatnonzero(np.isnan(values[:, site])):
            if (later := known[known > row]).size:
                filled[row, site] = combine(values[[*known[known < row][-1:], later[0]], site])
    return filled


def compute_gain(values, weights, new, old):
    difference = values[new] - values[old]
    return np.nansum(difference * weights) / max(weights[~np.isnan(difference)].sum(), 1)


def run_pass(weights, *tables):
    best = 0
    for row in range(len(tables[0])):
        best = row if all(compute_gain(x, weights, row, best) > 0 for x in tables) else best
    return best


def find_minimax(x, w):
    return np.argmin([max(compute_gain(x, w, j, i) for j in range(len(x))) for i in range(len(x))])


RULES = {
    "common sites": lambda x, w: run_pass(w, x),
    "smallest largest deficit": find_minimax,
    "gaps: better": lambda x, w: run_pass(w, fill_gaps(x, max)),
    "gaps: worse": lambda x, w: run_pass(w, fill_gaps(x, min)),
    "gaps: mean": lambda x, w: run_pass(w, fill_gaps(x, np.mean)),
    "common sites, and gaps: better": lambda x, w: run_pass(w, x, fill_gaps(x, max)),
    "common sites, and gaps: mean": lambda x, w: run_pass(w, x, fill_gaps(x, np.mean)),
}
rng, results = np.random.default_rng(0), {}
for _ in range(int(sys.argv[1])):
    values, weights, is_present, truth = draw_study(rng)
    series = {}
    for number, row in enumerate(is_present):
        samples = {str(i): (values[number, i], int(weights[i])) for i in np.flatnonzero(row)}
        series[number] = MetricSummary(samples=samples).add_values(samples.values())
    numbers = list(series := select_comparable(series))
    table = np.where(is_present, values, np.nan)[numbers]
    indexes = {name: rule(table, weights) for name, rule in RULES.items()}
    indexes["means"] = np.argmax([summary.mean for summary in series.values()])
    indexes["previous rule"] = numbers.index(find_optimum(series, 1))
    for name, index in indexes.items():
        regret = truth[numbers].max() - truth[numbers[index]]
        is_dominated = (np.nanmin(table - table[index], axis=1) > 0).any()
        has_same_sites = (is_present[numbers] == is_present[numbers[index]]).all(axis=1)
        totals = np.nansum(table * weights, axis=1)
        is_lower = (totals[has_same_sites] > totals[index]).any()
        results.setdefault(name, []).append((regret, regret > 1, is_dominated, is_lower))
print("rule: mean regret, regret over 1, worse at every common site, lower mean at the same sites")
for name, rows in results.items():
    print(f"{name}: {np.mean(rows, axis=0)[0]:.3f}", *np.sum(rows, axis=0)[1:].astype(int))
