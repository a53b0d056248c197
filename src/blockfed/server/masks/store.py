"""The roster, seal and revoked keys in the mask service's own etcd. Every read needs a quorum."""

import time
from collections.abc import Sequence

from blockfed.model.capacity import MAX_SITE_COUNT
from blockfed.model.record import Digest, Record, compute_digest
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.mask_administration import MaskSite
from blockfed.protocol.membership import RevocationList
from blockfed.server.masks.previous_limits import PreviousLimits
from blockfed.server.masks.rules import Roster, Seal
from blockfed.server.metadata.store import MetadataStore, StoreUnavailableError, Transaction

ROSTER_REVISION_KEY = "masks/roster-revision"
SITE_PREFIX = "masks/sites/"
# Not a field of `MaskSite`, which a node of release 0.3.1 would refuse.
PREVIOUS_LIMITS_KEY = "masks/previous-limits"
HIGHEST_BASE_KEY = "masks/highest-base"
SEAL_KEY = "masks/seal"
REVOCATIONS_KEY = "masks/revocations"
PART_BYTES = 1 << 20  # a seal can exceed the size of an etcd value


class SealReference(Record):
    round_number: int
    digest: Digest

    @property
    def part_prefix(self) -> str:
        return f"{_get_round_prefix(self.round_number)}{self.digest}/"


class MaskStore:
    """Each method raises `StoreUnavailableError` without a quorum."""

    def __init__(self, store: MetadataStore) -> None:
        self._store = store
        self._cached_roster = Roster({})
        self._cached_seal: tuple[bytes | None, Seal] = None, Seal()
        self._cached_revocations: tuple[bytes | None, RevocationList] = None, RevocationList()

    @property
    def revoked_credentials(self) -> tuple[str, ...]:
        """As of the last `read_revocations`."""
        return self._cached_revocations[1].revoked_credentials

    async def read_revocations(self) -> tuple[bytes | None, RevocationList]:
        value = await self._store.get(REVOCATIONS_KEY)
        if value is not None and value != self._cached_revocations[0]:
            self._cached_revocations = value, RevocationList.decode(value)
        return value, self._cached_revocations[1]

    async def add_revocations(self, revocations: RevocationList) -> None:
        while True:
            value, stored = await self.read_revocations()
            if (merged := stored.merge_list(revocations, time.time())) == stored:
                return
            puts = {REVOCATIONS_KEY: merged.encode()}
            await self._store.transact(Transaction({REVOCATIONS_KEY: value}, puts))

    async def read_roster(self) -> Roster:
        revision = await self._store.get(ROSTER_REVISION_KEY)
        if revision != self._cached_roster.revision:
            sites = map(MaskSite.decode, (await self._store.get_prefix(SITE_PREFIX)).values())
            # Read last, so that it covers every lowered limit in `sites`.
            limits = PreviousLimits.decode(await self._store.get(PREVIOUS_LIMITS_KEY) or b"{}")
            highest_base = int(await self._store.get(HIGHEST_BASE_KEY) or 0)
            sites_by_name = {site.name: site for site in sites}
            self._cached_roster = Roster(sites_by_name, limits, revision, highest_base)
        return self._cached_roster

    async def change_roster(self, sites: Sequence[MaskSite], removed_names: Sequence[str]) -> None:
        """Add `sites`, or change their weight limits, and remove `removed_names`. Idempotent."""
        while True:
            roster = await self.read_roster()
            _check_new_sites(roster, sites)
            old_limits = {
                site.name: old.weight_limit
                for site in sites
                if (old := roster.sites.get(site.name)) and site.weight_limit < old.weight_limit
            }
            limits = roster.previous_limits.change_sites(old_limits, removed_names)
            puts = {SITE_PREFIX + site.name: site.encode() for site in sites}
            puts[PREVIOUS_LIMITS_KEY] = limits.encode()
            deletes = [SITE_PREFIX + name for name in removed_names]
            if await self._write_roster(roster, puts, deletes):
                return

    async def replace_previous_limits(self, roster: Roster, limits: PreviousLimits) -> bool:
        """Returns False if `limits` need a write, and `roster` is outdated."""
        if limits == roster.previous_limits:
            return True
        return await self._write_roster(roster, {PREVIOUS_LIMITS_KEY: limits.encode()}, [])

    async def raise_highest_base(self, roster: Roster, base_number: int) -> bool:
        """Returns False if `base_number` needs a write, and `roster` is outdated."""
        if base_number <= roster.highest_base:
            return True
        return await self._write_roster(roster, {HIGHEST_BASE_KEY: b"%d" % base_number}, [])

    async def read_seal(self) -> Seal:
        value = await self._store.get(SEAL_KEY)
        cached_value, seal = self._cached_seal
        if value is not None and value != cached_value:
            reference = SealReference.decode(value)
            content = b"".join((await self._store.get_prefix(reference.part_prefix)).values())
            if compute_digest(content) != reference.digest:
                raise StoreUnavailableError(f"the seal of round {reference.round_number} is gone")
            self._cached_seal = value, (seal := Seal.decode(content))
        return seal

    async def replace_seal(self, last_seal: Seal, seal: Seal) -> bool:
        """Store `seal` if `last_seal` is still the latest one, and return whether it was."""
        last_value = await self._store.get(SEAL_KEY)
        last_number = SealReference.decode(last_value).round_number if last_value else 0
        if last_number != last_seal.round_number:
            return False
        content = seal.encode()
        reference = SealReference(round_number=seal.round_number, digest=compute_digest(content))
        expected = {SEAL_KEY: last_value}
        *first_parts, last_part = (
            {f"{reference.part_prefix}{offset:012}": content[offset : offset + PART_BYTES]}
            for offset in range(0, len(content), PART_BYTES)
        )
        commit = Transaction(
            expected,
            last_part | {SEAL_KEY: reference.encode()},
            deleted_prefixes=[_get_round_prefix(last_number)],
        )
        for transaction in (*(Transaction(expected, part) for part in first_parts), commit):
            if not (await self._store.transact(transaction)).succeeded:
                return False
        self._cached_seal = reference.encode(), seal
        return True

    async def _write_roster(
        self, roster: Roster, puts: dict[str, bytes], deletes: list[str]
    ) -> bool:
        """Write the successor of `roster` if that is still current, and return whether it was."""
        puts = puts | {ROSTER_REVISION_KEY: b"%d" % (int(roster.revision or 0) + 1)}
        transaction = Transaction({ROSTER_REVISION_KEY: roster.revision}, puts, deletes)
        return (await self._store.transact(transaction)).succeeded


def _get_round_prefix(round_number: int) -> str:
    return f"masks/parts/{round_number}/"


def _check_new_sites(roster: Roster, sites: Sequence[MaskSite]) -> None:
    """Raise unless each name has one key and each key one name, so that no site counts twice."""
    keys = {site.name: site.signing_key for site in roster.sites.values()}
    names = {key: name for name, key in keys.items()}
    for site in sites:
        if keys.setdefault(site.name, site.signing_key) != site.signing_key:
            detail = f"site {site.name!r} is registered with another key; remove it first"
        elif (name := names.setdefault(site.signing_key, site.name)) != site.name:
            detail = f"the key of site {site.name!r} is registered for site {name!r}"
        elif len(keys) > MAX_SITE_COUNT:
            detail = f"a roster has at most {MAX_SITE_COUNT} sites"
        else:
            continue
        raise RequestError(ErrorCode.BAD_REQUEST, detail)
