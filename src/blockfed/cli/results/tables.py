"""The tables of each site's evaluation."""

import math
from collections import defaultdict
from collections.abc import Mapping, Sequence

from blockfed.cli.output import console, print_json, print_table
from blockfed.errors import ConfigurationError
from blockfed.model.evaluation import SiteResult
from blockfed.model.metric_names import list_directions
from blockfed.model.schema import format_names


def print_site_results(
    results: Mapping[int, Sequence[SiteResult]],
    metric_names: Sequence[str] | None = None,
    direction: str | None = None,
    as_json: bool = False,
) -> None:
    """Print a table for each metric, with a column for each version in `results`.

    The sites are ranked by the newest version among those with the most reports.
    """
    tables: dict[str, dict[str, dict[int, SiteResult]]] = defaultdict(lambda: defaultdict(dict))
    items = [
        (number, result)
        for number in sorted(results)
        for result in results[number]
        if not metric_names or result.metric in metric_names
    ]
    for number, result in items:
        tables[result.metric][result.site][number] = result
    if unknown := set(metric_names or ()) - tables.keys():
        raise ConfigurationError(f"these versions have no evaluation of {format_names(unknown)}")
    if as_json:
        print_json([{"version_number": number} | dict(result) for number, result in items])
        return
    if not items:
        print("No site has reported an evaluation.")
    for name, table in sorted(tables.items()):
        sign = {"max": 1, "min": -1, None: list_directions(name)[0]}[direction]
        numbers = sorted({number for row in table.values() for number in row})
        # Values of different versions are not comparable.
        number = max(numbers, key=lambda n: (sum(n in row for row in table.values()), n))
        scores = {
            site: math.inf if (x := row.get(number)) is None or x.value is None else sign * x.value
            for site, row in table.items()
        }
        print_table(
            (name, *(f"version {number}" for number in numbers), "examples"),
            (
                (site, *(_format_result(row.get(n)) for n in numbers), row[max(row)].example_count)
                for site in sorted(scores, key=scores.__getitem__)
                if (row := table[site])
            ),
        )
        console.print()


def _format_result(result: SiteResult | None) -> str:
    if result is None:
        return ""
    value = "no AUC of its own" if result.value is None else f"{result.value:.4g}"
    return value + (f" (omitted: {result.omission})" if result.omission else "")
