"""Compares what the sites were told about one version with the workload and with the ledger."""

from collections import Counter
from collections.abc import Iterator, Sequence

from blockfed.model.ledger import Ledger
from blockfed.model.manifest import VersionId
from blockfed.protocol.errors import RefusalReason
from blockfed.simulation.control import SiteResult
from blockfed.simulation.population import SitePlan
from blockfed.simulation.workload import Workload


def check_outcomes(
    workload: Workload,
    sites: Sequence[SitePlan],
    number: int,
    counted: Sequence[SiteResult],
    ledger: Ledger,
) -> Iterator[str]:
    """Yield each disagreement about `counted`, the updates with an outcome in version `number`."""
    told = Counter((sites[result.site_index].name, result.base_version) for result in counted)
    recorded = Counter((update.site, update.base_version) for update in ledger.updates)
    for name, base_version in (told - recorded) + (recorded - told):
        yield f"version {number}: ledger and outcome disagree on {name}, {base_version=}"
    for name, count in Counter(name for name, _ in told.elements()).items():
        if count > 1:
            yield f"version {number}: {name} is counted {count} times"

    contributor_counts = Counter(
        name for result in counted for name in sites[result.site_index].example_counts
    )
    advanced_blocks = {
        block.name
        for block in workload.blocks
        if contributor_counts[block.name] >= workload.get_min_contributors(block.modalities)
    }
    for result in counted:
        site = sites[result.site_index]
        expected_blocks = sorted(advanced_blocks.intersection(site.example_counts))
        if result.outcome and sorted(result.outcome.counted_blocks) != expected_blocks:
            actual_blocks = result.outcome.counted_blocks
            yield f"version {number}: {site.name} has {actual_blocks=}, {expected_blocks=}"
        if (staleness := number - 1 - result.base_version) > workload.rounds.max_staleness:
            yield f"version {number}: {site.name} is counted with {staleness=}"


def check_site_result(
    workload: Workload, result: SiteResult, versions: dict[int, VersionId], latest_number: int
) -> Iterator[str]:
    """Yield a description of a refusal without cause, or of a fetch of an unverified version."""
    site = f"round {result.round_number}: site {result.site_index}"
    may_be_stale = latest_number - result.base_version > workload.rounds.max_staleness
    allowed_reasons = (None, RefusalReason.STALE_BASE_VERSION) if may_be_stale else (None,)
    if result.refusal_reason not in allowed_reasons:
        yield f"{site} was refused with {result.refusal_reason}"
    if (fetched := result.fetched_version) and versions.get(fetched.number, fetched) != fetched:
        yield f"{site} holds a version {fetched.number} that differs from the verified one"
