"""The keys and values in etcd.

Each key has a JSON value:

- `leader`, `incarnations/`: The leader and its epoch, and each replica's process
- `state`: Feature level, latest version, deadline, settings, retention, leases and revocations
- `batches/`, `placement`: The open round's batches, and each chunk's owner and backup
- `acceptances/`, `persisted/`, `refusals/`: Updates that a void discarded, that workers persist, or
  that were refused in the last 1,000 rounds
- `sites/`, `multipliers/`, `budgets/`: Each site's registration, lowered weights and privacy
  charges
- `code/`: The archives of the bundles that `state` lists
- `actions/`, `evaluations/`: Entries for the next ledger
- `version-loss`: The highest committed version that the history lacks. It suspends the service.
- `observations/`: The dashboard's data
- `studies/NAME.ID/`: The same keys of each further study
- `revocation-count`: What each further study's commit compares, so that none misses a revocation
"""

import json
from collections.abc import Container, Iterable
from typing import Annotated, Literal, Self

from pydantic import Field

from blockfed.errors import ConfigurationError
from blockfed.model.codec import Encoding
from blockfed.model.config import Settings
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.model.evaluation_changes import EvaluationChanges
from blockfed.model.hyperparameters import list_unreadable_keys
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.manifest import FinishReason, Manifest, VersionId
from blockfed.model.record import OMIT_IF_EMPTY, OMIT_IF_NONE, Record
from blockfed.model.rollbacks import RollbackIndex
from blockfed.protocol.announcements import Announcement
from blockfed.protocol.code.records import PublishedBundle
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.masks import Envelope, SectionId
from blockfed.protocol.membership import RevocationList
from blockfed.protocol.operators import OperatorRecord
from blockfed.protocol.regions import DEFAULT_GROUP_NAME, RegionChoice
from blockfed.protocol.sites import Declaration, Refusal, SequenceId
from blockfed.protocol.studies.catalog import Study
from blockfed.protocol.study import SiteError
from blockfed.protocol.versioning import (
    MIN_PROTOCOL_VERSION,
    PROTOCOL_VERSION,
    RELEASE,
    Feature,
    require_feature,
    supports_feature,
)

STATE_KEY = "state"  # ClusterState
PLACEMENT_KEY = "placement"  # Placement, of the default group
WEIGHT_CAPACITY_KEY = "weight-capacity"  # WeightCapacity
VERSION_LOSS_KEY = "version-loss"  # VersionLoss
REVOCATION_COUNT_KEY = "revocation-count"  # see ClusterState.encode_shared_values
PLACEMENT_PREFIX = "placements/"  # + the name of any other group: Placement
BATCH_PREFIX = "batches/"  # + position in the open round: BatchRecord
SITE_PREFIX = "sites/"  # + name: SiteRecord
REFUSAL_PREFIX = "refusals/"  # + site/update ID: RefusalRecord
ACTION_PREFIX = "actions/"  # + round number/sequence: Action
EVALUATION_PREFIX = "evaluations/"  # + round number/site/version number/index: EvaluationReport
ACCEPTANCE_PREFIX = "acceptances/"  # + site/base, or up to 0.4.1 also + site: Acceptance
FURTHER_ACCEPTANCE_PREFIX = "further-acceptances/"  # + site/base: Acceptance, up to 0.4.1
MULTIPLIER_PREFIX = "multipliers/"  # + site: MultiplierHistory
PERSISTED_PREFIX = "persisted/"  # + site/update ID: PersistedUpdate
BUDGET_PREFIX = "budgets/"  # + site, and "/" + index for each further page: Charges
STATISTICS_PREFIX = "statistics/"  # + site: SiteStatistics
CODE_PREFIX = "code/"  # + bundle digest/index: ArchivePart
AGREEMENT_PREFIX = "agreement/"  # + shard index: AgreementReport
TIMING_PREFIX = "timings/"  # + version number modulo their count: RoundTiming
TRAFFIC_PREFIX = "traffic/"  # + day modulo their count: DayTraffic
OBSERVATION_PREFIX = "observations/"  # + shard name: a part of the ObservationTable
INCARNATION_PREFIX = "incarnations/"  # + replica name: the ID of its current process

MIN_ROUND_FRACTION = 0.5  # of the duration: a round skips a scheduled deadline that is nearer
SECONDS_PER_DAY = 86_400
RENEWAL_COMMAND = "certificate renew"  # in the audit log
EXTEND_COMMAND = "model extend"
CAPACITY_COMMAND = "round set-capacity"
FINISH_COMMAND = "study finish"
RESUME_COMMAND = "study resume"


class BatchRecord(Record):
    batch_id: SequenceId
    updates: tuple[AcceptedUpdate, ...] = ()
    refused_norms: dict[str, dict[str, float]] = {}  # unused; releases up to 0.3.1 stored it
    # Those with valid values, which are samples for the guard.
    refused_updates: Annotated[tuple[AcceptedUpdate, ...], OMIT_IF_EMPTY] = ()
    checksums: Annotated[dict[str, int], OMIT_IF_EMPTY] = {}  # by site
    credential_ids: Annotated[dict[str, str], OMIT_IF_EMPTY] = {}  # by site
    envelopes: Annotated[dict[str, Envelope], OMIT_IF_EMPTY] = {}  # by site
    # The group that folded `updates`, and the restrictions by site.
    group_name: Annotated[str, OMIT_IF_EMPTY] = DEFAULT_GROUP_NAME
    allowed_regions: Annotated[dict[str, tuple[str, ...]], OMIT_IF_EMPTY] = {}
    # A record with one of these fields has no updates: it seals or voids the earlier ones.
    sealed_sections: Annotated[tuple[SectionId, ...], OMIT_IF_EMPTY] = ()
    discards_accumulators: Annotated[bool, OMIT_IF_EMPTY] = False
    # The groups that `discards_accumulators` applies to. Empty: all.
    voided_groups: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()
    # The Unix time of `discards_accumulators` in a sealed round.
    voided_at: Annotated[float | None, OMIT_IF_EMPTY] = None
    # Without updates: the earlier ones' sums may have crossed regions.
    starts_reduction: Annotated[bool, OMIT_IF_EMPTY] = False


class RefusalRecord(Record):
    site: str
    update_id: str
    round_number: int
    refusal: Refusal
    index: Annotated[int, OMIT_IF_EMPTY] = 0  # among the site's refusals of the round

    @property
    def key(self) -> str:
        return f"{REFUSAL_PREFIX}{self.site}/{self.update_id}"


def build_placement_key(group_name: str) -> str:
    return PLACEMENT_PREFIX + group_name if group_name else PLACEMENT_KEY


def build_persisted_key(site: str, update_id: str) -> str:
    return f"{PERSISTED_PREFIX}{site}/{update_id}"


class PersistedUpdate(Record):
    site: str
    credential_id: str  # a site that is enrolled again does not inherit the update
    declaration: Declaration
    persisted_id: SequenceId  # names the workers' files
    checksum: int | None = None  # None: the site is still sending
    regions: Annotated[RegionChoice | None, OMIT_IF_NONE] = None
    group_name: Annotated[str, OMIT_IF_EMPTY] = DEFAULT_GROUP_NAME  # of the workers with the files

    @property
    def key(self) -> str:
        return build_persisted_key(self.site, self.declaration.update_id)

    def list_chunk_indexes(self, layout: Layout) -> list[int]:
        declaration = self.declaration
        blocks, buffer_only_blocks = declaration.example_counts, declaration.buffer_only_blocks
        return [chunk.index for chunk in layout.get_trainable_chunks(blocks, buffer_only_blocks)]


class Lease(Record):
    numbers: tuple[int, ...]
    expires_at: float  # Unix time
    site: str | None  # None: an operator


class _StateHeader(Record):
    format_version: Literal[1] = 1
    # The protocol version that every replica and worker supports. It never decreases.
    feature_level: int = 1


class ClusterState(_StateHeader):
    latest: VersionId
    deadline: float  # of the open round, in Unix time
    settings: Settings
    grant_key: str
    is_paused: bool = False
    # A round closes early to give the latest version this reason.
    finish_reason: Annotated[str | None, OMIT_IF_EMPTY] = None
    resumed_number: Annotated[int, OMIT_IF_EMPTY] = 0  # the latest version at `study resume`
    started_at: Annotated[float | None, OMIT_IF_EMPTY] = None  # Unix time, for `max_hours`
    site_errors: Annotated[dict[str, SiteError], OMIT_IF_EMPTY] = {}  # by site, the newest last
    min_base_version: int = 0  # the last rollback's version
    # By upload encoding that the operator has removed: the latest version at that time.
    removed_encodings: Annotated[dict[Encoding, int], OMIT_IF_EMPTY] = {}
    lost_versions: tuple[tuple[int, int], ...] = ()  # first and last numbers that may be lost
    # `accept-loss` alone set `lost_versions`, without an earlier restore.
    has_only_accepted_losses: Annotated[bool, OMIT_IF_EMPTY] = False
    voided_sites: tuple[str, ...] = ()  # unused; releases up to 0.4.1 stored it
    revoked_credentials: tuple[str, ...] = ()  # credential IDs, and the IDs of replaced keys
    # By the ID of a replaced key: its successor's ID, and the Unix time when it expires anyway.
    key_replacements: dict[str, tuple[str, int]] = {}
    announcement: Annotated[Announcement, Field(exclude_if=lambda a: not a.digest)] = Announcement()
    # By replica name: the region that it last reported.
    replica_regions: Annotated[dict[str, str], OMIT_IF_EMPTY] = {}
    # By the address of a worker with a region: its group and credential ID.
    worker_groups: Annotated[dict[str, tuple[str, str]], OMIT_IF_EMPTY] = {}
    operators: Annotated[dict[str, OperatorRecord], OMIT_IF_EMPTY] = {}
    code_bundles: Annotated[tuple[PublishedBundle, ...], OMIT_IF_EMPTY] = ()  # the current one last
    # These need `Feature.STUDIES`. Only the default study has the first two.
    studies: Annotated[dict[str, Study], OMIT_IF_EMPTY] = {}  # by name
    used_port_offsets: Annotated[tuple[int, ...], OMIT_IF_EMPTY] = ()
    is_further_study: Annotated[bool, OMIT_IF_EMPTY] = False
    # Retention is a function of this record, so every replica keeps the same versions.
    oldest_recent_version: int = 0
    versions_before_loss: tuple[int, ...] = ()  # still recent, because lost numbers do not count
    peak_staleness: int = 0  # the largest S of any commit since `recent_versions` was last changed
    daily_versions: dict[int, int] = {}  # the first version of each day since the Unix epoch
    pinned_versions: tuple[int, ...] = ()
    version_names: Annotated[dict[str, int], OMIT_IF_EMPTY] = {}
    best_versions: tuple[int, ...] = ()
    rollbacks: Annotated[RollbackIndex | None, OMIT_IF_EMPTY] = None
    evaluation_changes: Annotated[EvaluationChanges, OMIT_IF_EMPTY] = EvaluationChanges()
    has_initial_version: bool = False  # False also if release 0.1.0 has deleted it
    has_recent_evaluations: bool = False  # unused; releases up to 0.3.0 stored it
    leases: dict[str, Lease] = {}  # by role/name/lease ID, the last renewed last

    @classmethod
    def decode(cls, content: bytes | str) -> Self:
        """Refuse a later release's state, whose new fields this release would erase or ignore."""
        content = _remove_unreadable_hyperparameters(content)
        if (level := _StateHeader.decode_tolerantly(content).feature_level) > PROTOCOL_VERSION:
            raise ConfigurationError(
                f"the cluster's state has feature level {level}, but blockfed {RELEASE} supports "
                f"only {PROTOCOL_VERSION}; upgrade blockfed on this machine"
            )
        return super().decode(content)

    @property
    def current_bundle(self) -> PublishedBundle | None:
        return self.code_bundles[-1] if self.code_bundles else None

    @property
    def archived_versions(self) -> set[int]:
        """The versions that are retained beyond the recent ones, and in backups."""
        initial_versions = [0] if self.has_initial_version else []
        daily_versions = self.daily_versions.values()
        requests = self.evaluation_changes.get_open_requests(self.latest.number)
        selected_versions = (*self.pinned_versions, *self.version_names.values(), *requests)
        return {*initial_versions, *daily_versions, *self.best_versions, *selected_versions}

    @property
    def recent_versions(self) -> set[int]:
        numbers = range(self.oldest_recent_version, self.latest.number + 1)
        return {*self.versions_before_loss, *numbers}

    @property
    def retained_versions(self) -> list[int]:
        leased_versions = (lease.numbers for lease in self.leases.values())
        return sorted(self.archived_versions.union(self.recent_versions, *leased_versions))

    def raise_feature_level(self, level: int = MIN_PROTOCOL_VERSION) -> Self:
        """The default needs no check of the nodes, because this release refuses all older ones."""
        return self.replace(feature_level=max(self.feature_level, level))

    def supports_feature(self, feature: Feature) -> bool:
        return supports_feature(self.feature_level, feature)

    def require_feature(self, feature: Feature) -> None:
        require_feature(self.feature_level, feature)

    def set_finished(self, is_finished: bool) -> Self:
        """Apply `study finish` or `study resume`. Each needs a commit, and so ends a pause."""
        if is_finished == bool(self.finish_reason):
            return self.replace(is_paused=False)
        if is_finished:
            return self.replace(finish_reason=FinishReason.COMMAND, is_paused=False)
        return self.replace(finish_reason=None, resumed_number=self.latest.number, is_paused=False)

    def set_version_name(self, name: str, number: int | None) -> Self:
        """Return the state in which `name` is that of version `number`, or of none."""
        others = {other: n for other, n in self.version_names.items() if other != name}
        return self.replace(version_names=others if number is None else others | {name: number})

    def check_retained(self, number: int) -> None:
        if number not in self.retained_versions:
            problem = "does not exist" if number > self.latest.number else "is no longer retained"
            detail = f"version {number} {problem}; the latest is {self.latest.number}"
            raise RequestError(ErrorCode.NOT_FOUND, detail)

    @property
    def revocations(self) -> RevocationList:
        return RevocationList(
            revoked_credentials=self.revoked_credentials, key_replacements=self.key_replacements
        )

    @property
    def active_operators(self) -> dict[str, OperatorRecord]:
        revoked_ids = set(self.revoked_credentials)
        return {n: r for n, r in self.operators.items() if r.credential_id not in revoked_ids}

    def set_operator(self, record: OperatorRecord) -> Self:
        return self.replace(operators=self.active_operators | {record.name: record})

    @property
    def needs_allow_list(self) -> bool:
        """Whether a certificate may be valid without a right to this study."""
        return bool(self.lost_versions or self.studies or self.is_further_study)

    @property
    def running_studies(self) -> tuple[Study, ...]:
        return tuple(study for study in self.studies.values() if not study.is_archived)

    def encode_shared_values(self) -> dict[str, bytes]:
        """Return what further studies compare. A replaced key's site still counts."""
        if not self.studies:
            return {}
        count = len(set(self.revoked_credentials).difference(self.key_replacements))
        return {REVOCATION_COUNT_KEY: b"%d" % count}

    def add_revocations(self, revocations: RevocationList, now: float) -> Self:
        return self.replace(**dict(self.revocations.merge_list(revocations, now)))

    def add_key_replacement(
        self, key_id: str, new_key_id: str, expires_at: int, now: float
    ) -> Self:
        """Return the state that refuses `key_id`, without the keys that expired a day ago."""
        revocations = RevocationList(
            revoked_credentials=(key_id,), key_replacements={key_id: (new_key_id, expires_at)}
        )
        return self.add_revocations(revocations, now)

    @property
    def may_be_restored(self) -> bool:
        return bool(self.lost_versions) and not self.has_only_accepted_losses

    def mark_accepted_loss(self, highest_number: int) -> Self:
        """Return `mark_lost_versions(highest_number)` for `accept-loss`, which is no restore."""
        return self.mark_lost_versions(highest_number).replace(
            has_only_accepted_losses=not self.may_be_restored
        )

    def mark_lost_versions(self, highest_number: int) -> Self:
        """Return the paused state that skips the numbers up to `highest_number`.

        The range starts at 1: an earlier loss may be unrecorded, or its range too short.
        """
        last_number = max([highest_number, *(last for _, last in self.lost_versions)])
        return self.replace(
            is_paused=True,  # until the operator has repeated the lost changes
            lost_versions=((1, last_number),),
            has_only_accepted_losses=False,
            versions_before_loss=tuple(sorted(self.recent_versions)),
            evaluation_changes=self.evaluation_changes.reopen_requests(
                self.latest.number, last_number + 2
            ),
        )

    @property
    def first_valid_number(self) -> int:
        return max((last + 1 for _, last in self.lost_versions), default=0)

    def is_loss_accepted(self, number: int) -> bool:
        return number < self.first_valid_number

    def apply_commit(
        self, version: VersionId, manifest: Manifest, now: float, live_leases: Container[str] = ()
    ) -> Self:
        """Return the state after `version` commits at the Unix time `now`."""
        rounds = self.settings.rounds
        # A round that reached its deadline keeps the schedule; an early close restarts it.
        overdue_seconds = max(0, now - self.deadline) % rounds.duration_seconds
        if overdue_seconds > (1 - MIN_ROUND_FRACTION) * rounds.duration_seconds:
            overdue_seconds -= rounds.duration_seconds
        if manifest.new_extension:  # the updates in flight get a whole round
            overdue_seconds = 0
        is_rollback = manifest.rollback_of is not None
        new_pins = [version.number] if manifest.new_extension else []  # for a rollback across it
        # A copy that only skips a lost number must not be served in place of the lost version.
        is_skipped = version.number < self._first_number_after_loss
        new_days = {} if is_skipped else {int(now // SECONDS_PER_DAY): version.number}
        is_round = not (is_rollback or manifest.new_extension)  # others repeat the parent's reason
        return self.replace(
            latest=version,
            finish_reason=(is_round and manifest.finish_reason) or self.finish_reason,
            started_at=self.started_at or now,
            deadline=now - overdue_seconds + rounds.duration_seconds,
            min_base_version=version.number if is_rollback else self.min_base_version,
            pinned_versions=(*self.pinned_versions, *new_pins),
            peak_staleness=max(self.peak_staleness, rounds.max_staleness),
            daily_versions=new_days | self.daily_versions,
        ).apply_retention(now, live_leases)

    def apply_retention(self, now: float, live_leases: Container[str] = ()) -> Self:
        """Return the state without the recent, daily and leased versions that exceed the limits.

        `live_leases` has the keys of leases that stay even if they have expired at `now`.
        """
        retention, number = self.settings.retention, self.latest.number
        staleness = max(self.peak_staleness, self.settings.rounds.max_staleness)
        # A version can become the best one for as long as it accepts reports.
        recent_count = retention.recent_versions or max(staleness + 1, MAX_REPORT_DELAY_ROUNDS)
        first_number = max(number - recent_count + 1, min(number, self._first_number_after_loss))
        free_count = max(0, recent_count - max(0, number + 1 - self._first_number_after_loss))
        kept_days = _select_days(self.daily_versions, now, retention.daily_versions)
        return self.replace(
            oldest_recent_version=max(self.oldest_recent_version, first_number),
            versions_before_loss=self.versions_before_loss[-free_count:] if free_count else (),
            daily_versions={day: self.daily_versions[day] for day in kept_days},
            has_initial_version=retention.initial_version and 0 in self.retained_versions,
            leases={k: v for k, v in self.leases.items() if v.expires_at > now or k in live_leases},
        )

    @property
    def _first_number_after_loss(self) -> int:
        """Neither that version nor its parent has a lost number."""
        return self.lost_versions[-1][1] + 2 if self.lost_versions else 0


def _remove_unreadable_hyperparameters(content: bytes | str) -> bytes | str:
    """Let a cluster start again after release 0.4.0 has stored a too deeply nested value."""
    if '"hyperparameters"' not in (
        text := content if isinstance(content, str) else content.decode()
    ):
        return content
    document = json.loads(text)
    table = document["settings"].get("hyperparameters", {})
    for name in (names := list_unreadable_keys(table)):
        del table[name]
    return json.dumps(document) if names else content


def _select_days(days: Iterable[int], now: float, count: int) -> list[int]:
    """Return the last `count` of `days`, such that a wrong clock displaces none of them.

    A future day uses no slot, and neither does today if the day before it is missing.
    """
    today, days = int(now // SECONDS_PER_DAY), sorted(days, reverse=True)
    past_days = [day for day in days if day <= today]
    future_days = days[: len(days) - len(past_days)]
    has_gap = today in past_days and today - 1 not in past_days
    return [*future_days[: count + 1], *past_days[: count + has_gap]] if count else []
