"""The guard's samples: each site's latest report on each block, as a ledger stores them. Pure."""

from collections import defaultdict
from collections.abc import Iterable, Mapping

from blockfed.aggregation.norm_guard import MIN_SAMPLE_COUNT
from blockfed.model.config import Settings
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger, Quantity
from blockfed.protocol.membership import SiteRecord

BlockSamples = dict[Quantity, dict[str, float]]  # by quantity, then by site

SAMPLE_LIFETIME_ROUNDS = 24  # counting only the rounds with a report on the block


def compute_min_site_count(layout: Layout, settings: Settings, block: str) -> int:
    """Return how many sites' samples `block` needs to have limits."""
    return min(MIN_SAMPLE_COUNT, settings.get_min_contributors(layout.blocks[block].config))


def get_stored_samples(ledger: Ledger, block: str) -> BlockSamples:
    stored = ledger.latest_samples | {Quantity.NORM: ledger.latest_norms}
    return {quantity: stored.get(quantity, {}).get(block, {}) for quantity in Quantity}


def collect_samples(updates: Iterable[AcceptedUpdate]) -> defaultdict[str, BlockSamples]:
    """Return the samples of `updates`, by block."""
    columns = {quantity: defaultdict[str, dict[str, float]](dict) for quantity in Quantity}
    norms, buffer_norms = columns[Quantity.NORM], columns[Quantity.BUFFER_NORM]
    counts, step_counts = columns[Quantity.EXAMPLE_COUNT], columns[Quantity.STEP_COUNT]
    for update in updates:
        site, step_count = update.site, update.step_count
        for block, norm in update.norms.items():  # 0 shows that the site has weight in the delta
            norms[block][site] = norm
        for block, norm in update.buffer_norms.items():
            if norm:
                buffer_norms[block][site] = norm
        for block, count in update.example_counts.items():
            counts[block][site] = count
            if step_count:
                step_counts[block][site] = step_count
    samples = defaultdict[str, BlockSamples](lambda: {quantity: {} for quantity in Quantity})
    for quantity, values_by_block in columns.items():
        for block, values in values_by_block.items():
            samples[block][quantity] = values
    return samples


def record_samples(
    ledger: Ledger,
    reports: Iterable[AcceptedUpdate],
    layout: Layout,
    settings: Settings,
    sites: Mapping[str, SiteRecord],
) -> Ledger:
    """Return `ledger`, which has its parent's samples, with those of its round's `reports`.

    `reports` includes refused updates, so that the limits follow a change at most sites.
    """
    new_samples = collect_samples(reports)
    stored: dict[Quantity, dict[str, dict[str, float]]] = {quantity: {} for quantity in Quantity}
    stored_ages = {}
    for block, permitted_sites in _index_permitted_sites(layout, sites).items():
        old, new = get_stored_samples(ledger, block), new_samples[block]
        reporters = new[Quantity.EXAMPLE_COUNT]
        old_ages = ledger.old_sample_round_counts.get(block, {})
        ages = {
            site: 0 if site in reporters else old_ages.get(site, 0) + bool(reporters)
            for site in sorted(permitted_sites & set(reporters).union(*old.values()))
        }
        # A hold shows that the older samples no longer describe the reporting sites.
        lifetime = 0 if ledger.blocks[block].outlier_sites else SAMPLE_LIFETIME_ROUNDS
        newest_ages = sorted(ages.values())[: compute_min_site_count(layout, settings, block)]
        max_age = max([lifetime, *newest_ages])
        ages = {site: age for site, age in ages.items() if age <= max_age}
        for quantity in Quantity:
            latest = {s: v for s, v in old[quantity].items() if s not in reporters} | new[quantity]
            if values := {site: latest[site] for site in ages if site in latest}:
                stored[quantity][block] = values
        if positive_ages := {site: age for site, age in ages.items() if age}:
            stored_ages[block] = positive_ages
    return ledger.replace(
        latest_norms=stored.pop(Quantity.NORM),
        latest_samples=stored,
        old_sample_round_counts=stored_ages,
    )


def _index_permitted_sites(layout: Layout, sites: Mapping[str, SiteRecord]) -> dict[str, set[str]]:
    """Return the sites that may train each block."""
    groups = defaultdict(list)
    for site in sites.values():
        if not site.is_read_only:
            groups[site.modalities].append(site.name)
    return {
        name: set[str]().union(*(g for key, g in groups.items() if block.is_permitted(key)))
        for name, block in layout.blocks.items()
    }
