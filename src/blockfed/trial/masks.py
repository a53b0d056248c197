"""The key exchange between sites and a mask service, if one person holds all their directories."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from blockfed.operator.masks import MaskAdministrator
from blockfed.operator.operator import Operator
from blockfed.protocol.mask_administration import MaskSite
from blockfed.server.deployment import nodes
from blockfed.server.deployment.federation import Federation
from blockfed.site.privacy.mask_setup import set_policy_value, set_up_masking
from blockfed.storage.records import read_record


def register_local_sites(
    service_directory: Path, weight_limits: Mapping[Path, float], timeout: float | None = None
) -> None:
    """Pin the service's key and the weight limit in each site directory, and register the site."""
    with MaskAdministrator(service_directory) as administrator:
        sites = []
        for directory, limit in weight_limits.items():
            name, key = set_up_masking(directory, administrator.info.service_key)
            set_policy_value(directory, "weight_limit", limit)
            sites.append(MaskSite(name=name, signing_key=key, weight_limit=limit))
        administrator.add_sites(sites, timeout)


class LocalOperator(Operator):
    """Also registers the sites that it enrolls, if its directory contains a mask service."""

    def enroll_sites(
        self,
        sites: Mapping[str, Sequence[str]],
        output_directory: Path,
        *,
        weight_multiplier: float = 1,
        timeout: float | None = None,
        weight_limits: Mapping[str, float] | None = None,
    ) -> dict[str, Path]:
        """A site that `weight_limits` lacks gets `secure_aggregation.local_weight_limit`."""
        directories = super().enroll_sites(
            sites, output_directory, weight_multiplier=weight_multiplier, timeout=timeout
        )
        service_directory = self.directory / nodes.MASK_SERVICE_DIRECTORY_NAME
        if service_directory.is_dir() and not self.is_further_study:
            federation = read_record(self.directory / nodes.FEDERATION_FILE_NAME, Federation)
            assert federation.secure_aggregation
            default_limit = federation.secure_aggregation.local_weight_limit
            limits = {
                directory: (weight_limits or {}).get(name, default_limit)
                for name, directory in directories.items()
            }
            register_local_sites(service_directory, limits, timeout)
        return directories
