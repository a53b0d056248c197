"""Adds sites to the registry, in as many requests as their number and size need."""

import logging
from collections import Counter
from collections.abc import Iterator, Sequence

from blockfed.errors import ConfigurationError
from blockfed.model.capacity import find_capacity_fault
from blockfed.operator.revocation import record_revoked_sites
from blockfed.operator.roster import check_letter_case
from blockfed.operator.session import OperatorSession
from blockfed.protocol.membership import (
    ADD_SITES,
    SiteRecord,
    SiteState,
    split_site_batches,
)

logger = logging.getLogger(__name__)


def register_sites(
    operator: OperatorSession, sites: Sequence[SiteRecord], timeout: float | None
) -> Iterator[Sequence[SiteRecord]]:
    """Yield each batch once it is registered. A fault in any of `sites` registers none."""
    batches = list(split_site_batches(sites))
    if batches[1:]:  # the leader validates one batch at a time
        _validate_sites(operator, sites, timeout)
    try:  # a new record replaces a revoked site's credential ID
        record_revoked_sites(operator, timeout)
    except OSError as error:
        if error.filename is None:  # the request failed, as with TimeoutError
            raise
        logger.warning("a copy of the revocations may be outdated at a restore: %s", error)
    for batch in batches:
        operator.call(ADD_SITES, batch, timeout)
        yield batch.sites


def _validate_sites(
    operator: OperatorSession, sites: Sequence[SiteRecord], timeout: float | None
) -> None:
    registry, layout = operator.get_registry(timeout), operator.fetch_layout(timeout)
    records = {site.name: site for site in registry.sites}
    spellings = {name.lower(): name for name in records}
    for site in sites:
        check_letter_case(site.name, spellings)
        if site.name in records and records[site.name].state is SiteState.ENROLLED:
            raise ConfigurationError(f"site {site.name!r} is already enrolled; revoke it first")
        if names := sorted(set(site.modalities).difference(registry.modalities)):
            detail = f"{names} are not among {list(registry.modalities)}"
            raise ConfigurationError(f"site {site.name!r}: {detail}")
        records[site.name] = site
    groups = Counter(s.modalities for s in records.values() if s.state is not SiteState.REVOKED)
    contribution_count = sum(n * len(layout.get_permitted_blocks(key)) for key, n in groups.items())
    if fault := find_capacity_fault(groups.total(), contribution_count):
        raise ConfigurationError(
            f"{fault}; revoke unused sites and invitations, or give sites fewer modalities"
        )
