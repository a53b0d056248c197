"""Seeded sequences of reports, with renamed, copied and changed features.

`python -m tests.privacy.report_sequences FIRST_SEED COUNT` classifies those that reveal a change.
See journal/bugs/statistics-history.md.
"""

import logging
import random
import sys
from collections import defaultdict
from itertools import combinations, product
from typing import NamedTuple

from blockfed.site.privacy.policy import SitePolicy
from blockfed.site.privacy.summaries import convert_values, summarize_feature
from blockfed.site.privacy.summary_history import SummaryHistory, release_summaries

POLICY, ROW_COUNT, REPORT_COUNT = SitePolicy(), 200, 6
COLUMN_NAMES = ["abc", "klm", "xyz"]  # each letter is a name of that column
GENERATORS = {
    "flag": lambda generator: generator.random() < 0.2,
    "score": lambda generator: generator.randrange(12),
    "measurement": lambda generator: generator.random(),
}


class Feature(NamedTuple):
    column_index: int
    values: tuple


def create_sequence(seed):
    """Return reports, each with a `Feature` by name. All columns are of one type."""
    generator = random.Random(seed)
    create_value = list(GENERATORS.values())[seed % len(GENERATORS)]

    def change_values(values):
        values, count = list(values), generator.choice([1, 3, 60])
        if generator.random() < 0.3:
            return (*values, *(create_value(generator) for _ in range(count)))
        for index in generator.sample(range(len(values)), count):
            values[index] = create_value(generator)
        return tuple(values)

    columns = [tuple(create_value(generator) for _ in range(ROW_COUNT)) for _ in COLUMN_NAMES]
    names, reports = [x[0] for x in COLUMN_NAMES], []
    for _ in range(REPORT_COUNT):
        reports.append(report := {})
        for index in generator.sample(range(3), generator.randint(1, 3)):
            previous_values = columns[index]
            if generator.random() < 0.4:
                columns[index] = change_values(previous_values)
            if generator.random() < 0.3:
                is_moved = generator.random() < 0.1
                names[index] = generator.choice(COLUMN_NAMES[index - is_moved])
            if generator.random() < 0.15:  # a copy from before or after the change
                values = generator.choice([previous_values, columns[index]])
                report[generator.choice(COLUMN_NAMES[index])] = Feature(index, values)
            report[names[index]] = Feature(index, columns[index])
    return reports


def is_small_change(first, second):
    count = sum(x != y for x, y in zip(first.values, second.values, strict=False))
    count += abs(len(first.values) - len(second.values))
    return first.column_index == second.column_index and 0 < count < POLICY.get_min_cell_count()


def reveals_small_change(reports):
    """Return whether two different sent summaries are of one column, with 1 to 10 rows changed."""
    history, sent_features = SummaryHistory(), {}
    for report in reports:
        arrays = {name: convert_values(name, x.values) for name, x in report.items()}
        summaries, history = release_summaries(history, arrays, {}, POLICY)
        for name, summary in summaries.items():
            if summary == summarize_feature(arrays[name], (), POLICY):  # else an earlier one
                sent_features[report[name]] = summary
    return any(
        sent_features[x] != sent_features[y]
        and is_small_change(x, y)
        and sorted(x.values) != sorted(y.values)  # else only the rounding errors differ
        for x, y in combinations(sent_features, 2)
    )


def shrink_sequence(reports):
    for index, report in enumerate(reports):
        for name in report:
            smaller_report = {key: x for key, x in report.items() if key != name}
            candidate = [*reports[:index], smaller_report, *reports[index + 1 :]]
            if reveals_small_change(candidate):
                return shrink_sequence(candidate)
    return [report for report in reports if report]


def classify_leak(reports):
    """Return the known issue that explains the result of `shrink_sequence`, or None."""
    items = [item for report in reports for item in report.items()]
    for (name, feature), (other_name, other) in product(items, items):
        if feature.column_index != other.column_index:
            if name == other_name:
                return "a name moves to another column"
            if sorted(feature.values) == sorted(other.values):
                return "two columns have equal counts"
    pairs = (pair for report in reports for pair in combinations(report.values(), 2))
    if len(reports) > 1 and any(x.column_index == y.column_index and x != y for x, y in pairs):
        return "a name repeats another's earlier values, after a report with both"
    return None


def find_leaks(seeds):
    """Return the seeds with a leak, by the result of `classify_leak`."""
    leaks = defaultdict(list)
    for seed in seeds:
        if reveals_small_change(reports := create_sequence(seed)):
            leaks[classify_leak(shrink_sequence(reports))].append(seed)
    return leaks


if __name__ == "__main__":
    logging.disable(logging.WARNING)
    first_seed, seed_count = map(int, sys.argv[1:])
    for cause, seeds in find_leaks(range(first_seed, first_seed + seed_count)).items():
        counts = {name: sum(x % 3 == i for x in seeds) for i, name in enumerate(GENERATORS)}
        print(f"{cause}: {counts}, seeds {seeds[:10]}")
