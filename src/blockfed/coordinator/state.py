"""The keys and values in etcd."""

from typing import Literal, Self

from blockfed.model.config import Settings
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.manifest import Manifest, VersionId
from blockfed.model.record import Record
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.sites import Refusal, Stamp

STATE_KEY = "state"  # ClusterState
PLACEMENT_KEY = "placement"  # Placement
BATCH_PREFIX = "batches/"  # + position in the open round: BatchRecord
SITE_PREFIX = "sites/"  # + name: SiteRecord
REFUSAL_PREFIX = "refusals/"  # + site/update ID: RefusalRecord
ACTION_PREFIX = "actions/"  # + round number/sequence: Action
EVALUATION_PREFIX = "evaluations/"  # + round number/site/version number: EvaluationReport
INCARNATION_PREFIX = "incarnations/"  # + replica name: the ID of its current process

SECONDS_PER_DAY = 86_400
RENEWAL_COMMAND = "certificate renew"  # in the audit log


class BatchRecord(Record):
    batch_id: Stamp
    updates: tuple[AcceptedUpdate, ...]
    refused_norms: dict[str, dict[str, float]] = {}  # by site, then by block


class RefusalRecord(Record):
    site: str
    update_id: str
    round_number: int
    refusal: Refusal

    @property
    def key(self) -> str:
        return f"{REFUSAL_PREFIX}{self.site}/{self.update_id}"


class ClusterState(Record):
    format_version: Literal[1] = 1
    latest: VersionId
    deadline: float  # of the open round, in Unix time
    settings: Settings
    grant_key: str
    is_paused: bool = False
    min_base_version: int = 0  # the last rollback's version
    lost_versions: tuple[tuple[int, int], ...] = ()  # each restore's first and last lost number
    voided_sites: tuple[str, ...] = ()  # accepted in the open round before it was voided
    revoked_credentials: tuple[str, ...] = ()  # credential IDs, and the IDs of replaced keys
    # By the ID of a replaced key: its successor's ID, and the Unix time when it expires anyway.
    key_replacements: dict[str, tuple[str, int]] = {}
    # Retention is a function of this record, so every replica keeps the same versions.
    oldest_recent_version: int = 0
    daily_versions: dict[int, int] = {}  # the first version of each day since the Unix epoch
    pinned_versions: tuple[int, ...] = ()

    @property
    def retained_versions(self) -> list[int]:
        recent_versions = range(self.oldest_recent_version, self.latest.number + 1)
        return sorted({*recent_versions, *self.daily_versions.values(), *self.pinned_versions})

    def check_retained(self, number: int) -> None:
        if number not in self.retained_versions:
            problem = "does not exist" if number > self.latest.number else "is no longer retained"
            detail = f"version {number} {problem}; the latest is {self.latest.number}"
            raise RequestError(ErrorCode.NOT_FOUND, detail)

    def add_key_replacement(
        self, key_id: str, new_key_id: str, expires_at: int, now: float
    ) -> Self:
        """Return the state that refuses `key_id`, without the keys that expired a day ago."""
        replacements = self.key_replacements | {key_id: (new_key_id, expires_at)}
        expired_ids = {i for i, (_, end) in replacements.items() if end + SECONDS_PER_DAY < now}
        revoked_ids = dict.fromkeys([*self.revoked_credentials, key_id])
        return self.replace(
            revoked_credentials=tuple(i for i in revoked_ids if i not in expired_ids),
            key_replacements={
                i: entry for i, entry in replacements.items() if i not in expired_ids
            },
        )

    def apply_commit(self, version: VersionId, manifest: Manifest, now: float) -> Self:
        """Return the state after `version` commits at the Unix time `now`."""
        rounds, retention = self.settings.rounds, self.settings.retention
        # A round that reached its deadline keeps the schedule; an early close restarts it.
        overdue_seconds = max(0, now - self.deadline) % rounds.duration_seconds
        recent_count = retention.recent_versions or rounds.max_staleness + 1
        daily_versions = {int(now // SECONDS_PER_DAY): version.number} | self.daily_versions
        kept_days = sorted(daily_versions, reverse=True)[: retention.daily_versions]
        is_rollback = manifest.rollback_of is not None
        return self.replace(
            latest=version,
            deadline=now - overdue_seconds + rounds.duration_seconds,
            min_base_version=version.number if is_rollback else self.min_base_version,
            voided_sites=(),
            oldest_recent_version=max(
                self.oldest_recent_version, version.number - recent_count + 1
            ),
            daily_versions={day: daily_versions[day] for day in kept_days},
        )
