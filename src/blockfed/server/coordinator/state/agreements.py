"""The sites' agreement, of which etcd holds one value for each shard of sites."""

import asyncio
import zlib
from collections import defaultdict
from collections.abc import Mapping

from blockfed.protocol.activity import AgreementReport, SiteAgreement
from blockfed.protocol.membership import SiteRecord
from blockfed.server.coordinator.records import AGREEMENT_PREFIX

SHARD_COUNT = 64  # at most 0.6 MB each, at the limit of sites


def get_shard_key(site: str) -> str:
    return f"{AGREEMENT_PREFIX}{zlib.crc32(site.encode()) % SHARD_COUNT}"


class AgreementTable:
    def __init__(self) -> None:
        self.is_loaded = False  # a new leader serves rounds first
        self.shards = defaultdict[str, dict[str, SiteAgreement]](dict)  # by key, then by site

    async def load_shards(self, values: Mapping[str, bytes]) -> None:
        for key, value in values.items():
            self.shards[key] = AgreementReport.decode(value).sites
            await asyncio.sleep(0)
        self.is_loaded = True

    def rank_sites(self, sites: Mapping[str, SiteRecord]) -> dict[str, SiteAgreement]:
        """Return the entries of `sites`, the largest deficit first."""
        entries = [
            (name, entry)
            for shard in self.shards.values()
            for name, entry in shard.items()
            if name in sites and sites[name].credential_id == entry.credential_id
        ]
        return dict(sorted(entries, key=lambda item: (-item[1].deficit, item[0])))

    def find_alerts(self, sites: Mapping[str, SiteRecord]) -> dict[str, SiteAgreement]:
        """A site that can no longer train needs no action."""
        names = (
            n for shard in self.shards.values() for n, entry in shard.items() if entry.has_alert
        )
        return self.rank_sites({n: sites[n] for n in names if n in sites and sites[n].may_train})
