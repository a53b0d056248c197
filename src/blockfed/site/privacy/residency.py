"""Keeps an unmasked update from a federation with servers outside its `allowed_regions`.

Every version reaches every server, which can subtract the updates that it has received itself.
"""

import asyncio
from pathlib import Path

from blockfed.errors import ConfigurationError
from blockfed.model.schema import format_names
from blockfed.site.privacy.policy import PolicyFile
from blockfed.transport.regions import RegionSelector


async def check_server_regions(site_directory: Path, selector: RegionSelector) -> None:
    """Raise `ConfigurationError` unless the policy allows an unmasked update for these servers."""
    policy_file = await asyncio.to_thread(PolicyFile, site_directory)
    allowed_names = policy_file.policy.allowed_regions
    if allowed_names is None or policy_file.policy.allow_unmasked_sums:
        return
    names = await selector.fetch_server_regions()
    if excluded_names := {name for name in names if name and name not in allowed_names}:
        cause = f"the federation has servers in {format_names(excluded_names)}"
    elif None in names or not names:
        cause = "the federation has a server without a known region"
    else:
        return
    raise ConfigurationError(
        f"{cause}. A server outside the allowed_regions {format_names(allowed_names)} can derive "
        "an unmasked update from the versions, so the update is not sent, and stays in the outbox. "
        "Join a federation with secure aggregation, or accept that risk with "
        f"allow_unmasked_sums = true in {policy_file.path}"
    )
