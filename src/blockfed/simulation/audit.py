"""Compares what the sites were told about one version with its ledger."""

from collections import Counter
from collections.abc import Iterator, Sequence

from blockfed.model.ledger import Ledger
from blockfed.simulation.control import SiteResult
from blockfed.simulation.population import SitePlan


def check_ledger(
    sites: Sequence[SitePlan], number: int, counted: Sequence[SiteResult], ledger: Ledger
) -> Iterator[str]:
    """Yield each disagreement about `counted`, the updates with an outcome in version `number`."""
    reported = Counter((sites[result.site_index].name, result.base_version) for result in counted)
    recorded = Counter((update.site, update.base_version) for update in ledger.updates)
    for name, base_version in (reported - recorded) + (recorded - reported):
        yield f"version {number}: ledger and outcome disagree on {name}, {base_version=}"
