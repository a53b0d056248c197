"""The state in etcd, mirrored in the leader's memory. Every write goes through here."""

import asyncio
import contextlib
import functools
import logging
import time
from collections import Counter
from collections.abc import (
    Awaitable,
    Callable,
    Collection,
    Coroutine,
    Iterable,
    Iterator,
    Mapping,
    Sequence,
)
from typing import Any, Concatenate, NoReturn, ParamSpec, Self, TypeVar

from blockfed.concurrency import get_monotonic_time, run_all, run_to_completion
from blockfed.model.config import MAX_STALENESS_LIMIT, EncodingSettings, SecureAggregationConfig
from blockfed.model.evaluation import EvaluationReport
from blockfed.model.layout import Layout
from blockfed.model.ledger import Action, Ledger
from blockfed.model.record import Record
from blockfed.model.thresholds import PublishedThresholds, publish_thresholds
from blockfed.model.version import VersionRecord
from blockfed.protocol.budget import Charges
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError
from blockfed.protocol.masks import MaskLimits
from blockfed.protocol.membership import SiteRecord, SiteState
from blockfed.protocol.sites import (
    Declaration,
    Refusal,
    UpdateState,
    UpdateStatus,
    build_refusal,
    select_refusal,
)
from blockfed.protocol.workers import WorkerInfo
from blockfed.server.coordinator import records as keys
from blockfed.server.coordinator.records import (
    BatchRecord,
    ClusterState,
    PersistedUpdate,
    RefusalRecord,
)
from blockfed.server.coordinator.rules.acceptances import Acceptance
from blockfed.server.coordinator.rules.encodings import check_upload_encoding
from blockfed.server.coordinator.rules.envelopes import check_masking
from blockfed.server.coordinator.rules.lifecycle import FOLDED_STATES, SEALED_STATES, Event
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.weight_capacity import WeightCapacity
from blockfed.server.coordinator.state.agreements import AgreementTable
from blockfed.server.coordinator.state.audit import check_readable, decode_action, list_new_actions
from blockfed.server.coordinator.state.charges import store_charges
from blockfed.server.coordinator.state.code_archives import CodeArchives
from blockfed.server.coordinator.state.evaluations import Comparison, EvaluationHistory
from blockfed.server.coordinator.state.history import VersionHistory, find_outcome
from blockfed.server.coordinator.state.lease_timer import LeaseTimer
from blockfed.server.coordinator.state.multipliers import MultiplierHistory
from blockfed.server.coordinator.state.observations import ObservationTable
from blockfed.server.coordinator.workers.placement import Placement
from blockfed.server.metadata.leadership import Leadership
from blockfed.server.metadata.store import MetadataStore, Transaction

MAX_VALUE_BYTES = 1400 << 10  # of an etcd transaction, which holds 128 operations and 1.5 MiB
MAX_TRANSACTION_KEYS = 100
# For each site, because a refusal is stored for MAX_STALENESS_LIMIT rounds.
MAX_REFUSALS_PER_ROUND = 256
STORED_REFUSAL_THRESHOLD = 1024
MAX_REFUSALS_PER_ROUND_ABOVE_THRESHOLD = 2

Parameters = ParamSpec("Parameters")
Result = TypeVar("Result")

logger = logging.getLogger(__name__)


def serialize_calls(
    method: Callable[Concatenate["StateStore", Parameters], Awaitable[Result]],
) -> Callable[Concatenate["StateStore", Parameters], Coroutine[Any, Any, Result]]:
    """Run `method` alone, and to its end even if a disconnecting caller is cancelled."""

    @functools.wraps(method)
    async def run_serialized(
        state_store: "StateStore", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Result:
        async def run_locked() -> Result:
            async with state_store.lock:
                return await method(state_store, *args, **kwargs)

        return await run_to_completion(run_locked())

    return run_serialized


def serialize_requests(
    method: Callable[Concatenate["StateStore", Parameters], Awaitable[Result]],
) -> Callable[Concatenate["StateStore", Parameters], Coroutine[Any, Any, Result]]:
    """Like `serialize_calls`, for a method that request handlers call any number of times."""

    @functools.wraps(method)
    async def run_serialized(
        state_store: "StateStore", /, *args: Parameters.args, **kwargs: Parameters.kwargs
    ) -> Result:
        async def run_locked() -> Result:
            async with state_store.request_lock, state_store.lock:
                return await method(state_store, *args, **kwargs)

        return await run_to_completion(run_locked())

    return run_serialized


class StateStore:
    """Memory changes only after etcd has, and each decision is rechecked under the lock."""

    def __init__(
        self,
        store: MetadataStore,
        leadership: Leadership,
        history: VersionHistory,
        state: ClusterState,
        open_round: OpenRound,
        secure_aggregation: SecureAggregationConfig | None = None,
    ) -> None:
        self.lock = asyncio.Lock()
        # Requests queue here first, so that at most one is ahead of the scheduler at `lock`.
        self.request_lock = asyncio.Lock()
        self._site_request_lock = asyncio.Lock()
        self.history = history
        self.lease_timer = LeaseTimer()
        self.state = state
        self.round = open_round
        self.previous_manifest_json = ""  # of the latest version's parent, after a commit
        self.registry: dict[str, SiteRecord] = {}  # invited, enrolled and revoked sites
        self.registry_revision = 0  # increases with each change of `registry`
        self.evaluation_history = EvaluationHistory(history, self.registry)
        self.sites: dict[str, SiteRecord] = {}  # the enrolled ones that take part in this study
        self.training_sites: set[str] = set()  # the enrolled ones that may train
        self.site_counts: Counter[str] = Counter()  # by block: the sites that may train it
        self.placements: dict[str, Placement] = {}  # by group name
        self.weight_capacity = WeightCapacity()
        self.updates = open_round.table
        self._stored_acceptances: dict[str, Acceptance] = {}  # by key
        self._multipliers: dict[str, MultiplierHistory] = {}  # by site, with secure aggregation
        self.actions: list[Action] = []  # those that no committed ledger holds yet
        self.evaluations: list[EvaluationReport] = []  # likewise
        self.epoch = leadership.epoch
        self.observations = ObservationTable({})
        self.agreements = AgreementTable()
        self.acceptance_times: dict[str, float] = {}  # by site, for the open round's timing
        self.code_archives = CodeArchives(store, leadership, lambda: self.state)
        self.commit_conditions: dict[str, bytes] = {}  # values that each commit compares, by key
        self._thresholds: tuple[object, object, PublishedThresholds] | None = None
        self._store = store
        self._leadership = leadership
        self._secure_aggregation = secure_aggregation

    @classmethod
    async def load_state(
        cls,
        store: MetadataStore,
        leadership: Leadership,
        history: VersionHistory,
        layout: Layout,
        state: ClusterState,
        secure_aggregation: SecureAggregationConfig | None,
    ) -> Self:
        await history.load_chain(state.latest)
        latest = await history.read_record(state.latest)
        open_round = OpenRound(layout.select_extensions(latest.manifest.extensions), latest)
        state_store = cls(store, leadership, history, state, open_round, secure_aggregation)
        values = await _read_prefixes(
            store,
            keys.SITE_PREFIX,
            keys.MULTIPLIER_PREFIX,
            keys.ACTION_PREFIX,
            keys.EVALUATION_PREFIX,
            keys.PLACEMENT_KEY,
            keys.OBSERVATION_PREFIX,
        )
        site_values = values[keys.SITE_PREFIX].values()
        state_store._index_sites([SiteRecord.decode(value) for value in site_values])
        await state_store._load_updates(store)
        if secure_aggregation:
            await state_store._load_weight_capacity(store)
        state_store._multipliers = {
            key.removeprefix(keys.MULTIPLIER_PREFIX): MultiplierHistory.decode(value)
            for key, value in values[keys.MULTIPLIER_PREFIX].items()
        }
        actions = map(decode_action, values[keys.ACTION_PREFIX].values())
        state_store.actions = list_new_actions(open_round.parent.ledger, actions)
        report_values = values[keys.EVALUATION_PREFIX].values()
        reports = map(EvaluationReport.decode, report_values)
        state_store.evaluations = open_round.parent.ledger.evaluations.list_new_reports(reports)
        placement_values = values[keys.PLACEMENT_KEY].values()  # of all groups
        state_store.placements = {p.group_name: p for p in map(Placement.decode, placement_values)}
        state_store.observations = ObservationTable(values[keys.OBSERVATION_PREFIX])
        state_store.observations.record_version(latest)
        # If another leader had written between those reads, this write would fail.
        await leadership.write_transaction(Transaction(puts=state.encode_shared_values()))
        # From here on, no release starts that cannot read the values of this level.
        await state_store.change_state(ClusterState.raise_feature_level, None)
        return state_store

    async def read_value(self, key: str) -> bytes | None:
        return await self._store.get(key)

    async def read_values(self, prefix: str = "") -> dict[str, bytes]:
        return await self._store.get_prefix(prefix)

    async def read_retained_version(self, number: int) -> VersionRecord:
        self.state.check_retained(number)
        return await self.history.read_version(number)

    @property
    def action_count(self) -> int:
        return self.round.parent.ledger.action_count + len(self.actions)

    @property
    def is_finished(self) -> bool:
        return bool(self.state.finish_reason and self.round.parent.manifest.finish_reason)

    @property
    def is_idle(self) -> bool:
        """Whether the open round stays open past its deadline."""
        return self.state.is_paused or self.is_finished

    @property
    def encodings(self) -> EncodingSettings:
        return self.state.settings.get_encodings(self.round.layout.schema.encodings)

    def get_thresholds(self) -> PublishedThresholds:
        """The result is cached, because each offer of a version has it."""
        layout, settings, cached = self.round.layout, self.state.settings, self._thresholds
        if cached is None or cached[0] is not layout or cached[1] is not settings:
            cached = layout, settings, publish_thresholds(layout.schema, settings)
            self._thresholds = cached
        return cached[2]

    def list_placed_workers(self) -> list[WorkerInfo]:
        return [worker for placement in self.placements.values() for worker in placement.workers]

    async def look_up_update(self, site: str, declaration: Declaration) -> UpdateStatus | None:
        """Return the update's recorded state, if it has one at the instant of the return."""
        while True:
            open_round = self.round
            outcome = await find_outcome(self.history, open_round.parent, site, declaration)
            if outcome:
                return UpdateStatus(state=UpdateState.COMMITTED, outcome=outcome)
            if self.round is open_round:
                break
        update = self.updates.get_update(site, declaration.update_id)
        if record := self.updates.refusals.get(update):
            return UpdateStatus(state=UpdateState.REFUSED, refusal=record.refusal)
        return UpdateStatus(state=UpdateState.ACCEPTED) if update.state in FOLDED_STATES else None

    def check_declaration(self, site: SiteRecord, declaration: Declaration) -> Refusal | None:
        if self.round.has_sealed_update(site.name, declaration):
            return None
        layout, base_number = self.round.layout, declaration.base.number
        if self.find_acceptance(site.name, declaration):  # later changes do not apply to it
            refusal = check_upload_encoding(layout, self.state, declaration)
        else:
            base_digest = self.history.get_digest(base_number)
            refusal = self.round.check_declaration(self.state, site, declaration, base_digest)
        if history := self._multipliers.get(site.name):
            multiplier = max(site.weight_multiplier, history.get_max_multiplier(base_number))
            site = site.replace(weight_multiplier=multiplier)
        return refusal or check_masking(
            self._secure_aggregation, layout, site, declaration, self.weight_capacity.value
        )

    def find_acceptance(self, site: str, declaration: Declaration) -> Acceptance | None:
        """Return the acceptance of a voided update that can still count."""
        acceptance = self.updates.voided.get(self.updates.get_update(site, declaration.update_id))
        is_match = (
            acceptance
            and self.is_acceptance_pending(acceptance)
            and acceptance.matches_declaration(declaration)
            and declaration.base.digest == self.history.get_digest(declaration.base.number)
        )
        return acceptance if is_match else None

    def find_predecessor(self, site: str, declaration: Declaration) -> str | None:
        """Return the ID of the update for which `declaration` must wait.

        No server can tell a lost update from one on a machine that will return, so the wait lasts
        until that update is final or stale, or its site withdraws it.
        """
        if (update := self.updates.find_predecessor(site, declaration, self._can_count)) is None:
            return None
        if update.awaited_round_number not in (None, self.round.number):
            message = "site %s waits until its update %s is resent or stale"
            logger.warning(message, site, update.update_id)
        update.awaited_round_number = self.round.number
        return update.update_id

    def list_pending_acceptances(self) -> list[Acceptance]:
        return list(filter(self.is_acceptance_pending, self.updates.voided.values()))

    def list_voided_sites(self) -> list[str]:
        """Return the sites that the open round has accepted, and that must resend."""
        acceptances = self.list_pending_acceptances() if not self.round.is_sealed else []
        sites = [a.update.site for a in acceptances if self._is_from_open_round(a)]
        return sorted({*sites, *self.updates.members} - self.updates.folded.keys())

    def list_awaited_sites(self) -> list[str]:
        """Return the sites with an accepted or persisted update that the open round lacks."""
        members = self.updates.members
        sites = {
            update.site
            for update, acceptance in self.updates.voided.items()
            if not update.is_withdrawn and self.is_acceptance_pending(acceptance)
        }
        return sorted(
            sites.union(
                update.site
                for update in self.updates.persisted.values()
                if not (
                    update.site in members
                    and members[update.site].update.base_version >= update.declaration.base.number
                )
                and self._can_count(update)
            )
        )

    def check_refusal_limit(self, site: str) -> None:
        """Raise `rate_limited` if `site` may have no further refusal in the open round."""
        count = self.updates.count_refusals(site, self.round.number)
        if count >= MAX_REFUSALS_PER_ROUND or (
            count >= MAX_REFUSALS_PER_ROUND_ABOVE_THRESHOLD
            and self.updates.count_refusals(site) >= STORED_REFUSAL_THRESHOLD
        ):
            detail = f"site {site!r} had {count} refusals in this round"
            if self.is_finished:
                raise RequestError(ErrorCode.BAD_REQUEST, f"{detail}, and the study is finished")
            raise RequestError(ErrorCode.RATE_LIMITED, detail)

    def is_acceptance_pending(self, acceptance: Acceptance) -> bool:
        """Return whether the update can still count. Only a later round can find it stale."""
        update, open_round = acceptance.update, self.round
        site, base_number = self.sites.get(update.site), update.base_version
        return (
            site is not None
            and site.credential_id == acceptance.credential_id
            and base_number >= self.state.min_base_version
            and base_number > open_round.parent.ledger.last_counted_bases.get(update.site, -1)
            and (
                self._is_from_open_round(acceptance)
                or open_round.compute_age(base_number) <= self.state.settings.rounds.max_staleness
            )
        )

    @serialize_requests
    async def refuse_declaration(
        self, site: SiteRecord, declaration: Declaration, fault: Refusal | None
    ) -> None:
        """Make the declaration's refusal final, unless it has a state or no longer has a fault."""
        if self.updates.get_update(site.name, declaration.update_id).state in SEALED_STATES:
            detail = f"round {self.round.number} has sealed this update, and decides its outcome"
            raise RequestError(ErrorCode.UNAVAILABLE, detail)
        if await self.look_up_update(site.name, declaration) is None and (
            refusal := select_refusal([fault, self.check_declaration(site, declaration)])
        ):
            self.check_refusal_limit(site.name)
            records = self._build_refusals({(site.name, declaration.update_id): refusal})
            await self._write_records(records)
            self.updates.refuse_updates(records.values())

    @serialize_calls
    async def record_batch(
        self,
        batch: BatchRecord,
        refusals: Mapping[tuple[str, str], Refusal],
        is_still_valid: Callable[[], bool],
    ) -> bool:
        """Append `batch` to the round. Returns False if `is_still_valid` abandons it."""
        if not is_still_valid():
            return False
        records = self._build_refusals(refusals)
        key = f"{keys.BATCH_PREFIX}{self.round.batch_count:08d}"
        await self._write_records({key: batch} | records)
        self.acceptance_times |= {update.site: get_monotonic_time() for update in batch.updates}
        self.round.append_batch(batch, self.sites)
        self.updates.refuse_updates(records.values())
        return True

    async def write_persisted_updates(
        self, updates: Collection[PersistedUpdate], removed_keys: Sequence[str]
    ) -> None:
        """The caller serializes these writes, on which no decision under the lock depends."""
        await self._write_records({update.key: update for update in updates})
        await self._delete_keys(removed_keys)
        for update in updates:
            self.updates.set_persisted(update, is_stored=True)
        for update in filter(None, map(self.updates.persisted.get, removed_keys)):
            self.updates.set_persisted(update, is_stored=False)

    @serialize_calls
    async def commit_version(
        self,
        record: VersionRecord,
        votes: Mapping[str, str],
        is_still_valid: Callable[[], bool] = lambda: True,
        change_state: Callable[[ClusterState], ClusterState] = lambda state: state,
    ) -> bool:
        """Publish `record`, together with `change_state`, and open the next round.

        Returns False if `is_still_valid` abandons it, or if a voter has restarted since its vote.
        """
        if not is_still_valid():
            return False
        await self._expire_records()
        state = await self._update_retention(record)
        live_leases = self.lease_timer.list_live_leases(state)
        state = change_state(
            state.apply_commit(record.id, record.manifest, time.time(), live_leases)
        )
        voided_members = self.updates.members.values() if record.manifest.new_extension else ()
        await self._carry_acceptances(voided_members)
        transaction = Transaction(
            expected=encode_votes(votes) | self.commit_conditions,
            puts={keys.STATE_KEY: state.encode()},
            deleted_prefixes=[
                keys.BATCH_PREFIX,
                # An entry of this round may be newer than `record`; none of the previous round is.
                f"{keys.ACTION_PREFIX}{self.round.number - 1}/",
                f"{keys.EVALUATION_PREFIX}{self.round.number - 1}/",
            ],
        )
        if not await self._leadership.write_transaction(transaction):
            return False
        self.history.append_record(record)
        self.state = state
        self.previous_manifest_json = self.round.parent.manifest_json
        self._open_round(record)
        self.actions = list_new_actions(record.ledger, self.actions)
        self.evaluations = record.ledger.evaluations.list_new_reports(self.evaluations)
        return True

    @serialize_calls
    async def save_placement(self, placement: Placement) -> None:
        name = placement.group_name
        await self._write_values({keys.build_placement_key(name): placement.encode()})
        self.placements[name] = placement

    @serialize_calls
    async def delete_placement(self, group_name: str, is_still_valid: Callable[[], bool]) -> None:
        if is_still_valid():
            del self.placements[group_name]  # first, so that a concurrent assignment saves its own
            await self._delete_keys([keys.build_placement_key(group_name)])

    @serialize_requests
    async def save_sites(self, build: Callable[[], Sequence[SiteRecord]], action: Action) -> None:
        """Store the records from `build`, which may raise. A retry is not logged again."""
        await self._refuse_revoked_updates()  # before their site can enroll again
        if not (sites := [site for site in build() if self.registry.get(site.name) != site]):
            return
        state, puts = self.state, {keys.SITE_PREFIX + site.name: site.encode() for site in sites}
        if revoked := [site.credential_id for site in sites if site.state is SiteState.REVOKED]:
            state = state.replace(revoked_credentials=(*state.revoked_credentials, *revoked))
            puts |= {keys.STATE_KEY: state.encode()} | state.encode_shared_values()
        multipliers = self._build_multiplier_histories(sites)
        puts |= {keys.MULTIPLIER_PREFIX + name: h.encode() for name, h in multipliers.items()}
        await self._write_values(puts, action)
        self.state = state
        self._multipliers |= multipliers
        self._index_sites(sites)

    @serialize_requests
    async def change_state(
        self, change: Callable[[ClusterState], ClusterState], action: Action | None
    ) -> None:
        """Apply `change`, which may raise. A retry that changes nothing is not logged again."""
        state = change(self.state)
        if released := set(self.state.retained_versions).difference(state.retained_versions):
            # Reports, exclusions and revocations since the last commit change the best versions.
            best_numbers = released.intersection(await self.list_best_versions())
            state = state.replace(
                best_versions=tuple(sorted({*state.best_versions, *best_numbers}))
            )
        await self._save_state(state, action)

    @serialize_requests
    async def apply_retention(self) -> None:
        """Apply changed retention settings without a commit, which a full disk would prevent."""
        state = await self._update_retention(self.round.parent)
        state = state.apply_retention(time.time(), self.lease_timer.list_live_leases(state))
        await self._save_state(state)

    async def compare_versions(self, timeout: float | None) -> Comparison:
        return await self.evaluation_history.compare_versions(
            self.state, self.round.parent, self.evaluations, timeout
        )

    async def list_best_versions(self) -> tuple[int, ...]:
        """Return the current value of `state.best_versions`. The caller holds the lock."""
        return (await self._update_retention(self.round.parent)).best_versions

    async def complete_comparisons(self) -> NoReturn:
        """Finish the reads that have timed out, and release the versions kept for them."""
        has_timed_out = self.evaluation_history.has_timed_out
        while True:
            await has_timed_out.wait()
            has_timed_out.clear()
            state, parent = self.state, self.round.parent
            comparison = await self.compare_versions(None)
            best_numbers = self.evaluation_history.select_best_versions(comparison, state, parent)
            if not best_numbers.issuperset(self.state.best_versions):
                with contextlib.suppress(RequestError):  # the next commit releases them
                    await self._save_best_versions()

    @serialize_requests
    async def _save_best_versions(self) -> None:
        """Apply no other limit: a restore retains further versions until the first commit."""
        await self._save_state(await self._update_retention(self.round.parent))

    async def save_records(self, records: Mapping[str, Record]) -> None:
        """Store `records` by key. No decision reads them, so this needs no lock."""
        await run_to_completion(self._write_records(records))

    async def merge_charges(self, site: str, charges: Charges) -> Charges:
        return await store_charges(self._store, site, charges)

    async def write_observations(self) -> NoReturn:
        await self.observations.record_earlier_rounds(self.history, self.round.parent)
        await self.observations.write_checkpoints(self._store, self._leadership)

    async def read_version_loss(self) -> bytes | None:
        return await self._store.get(keys.VERSION_LOSS_KEY)

    async def save_version_loss(self, value: bytes) -> None:
        await self._write_values({keys.VERSION_LOSS_KEY: value})

    async def save_suspended_sites(self, sites: Iterable[SiteRecord]) -> None:
        """Store `sites` for the next term. A term with a version loss serves no request."""
        await self._write_records({keys.SITE_PREFIX + site.name: site for site in sites})

    async def end_suspended_term(self, skipped_epoch_count: int) -> None:
        transaction = Transaction(deletes=[keys.VERSION_LOSS_KEY])
        await self._leadership.end_term(transaction, skipped_epoch_count)

    @serialize_requests
    async def fix_weight_capacity(self, limits: MaskLimits) -> None:
        if not self.weight_capacity.is_fixed:
            await self._save_weight_capacity(self.weight_capacity.select_value(limits))

    @serialize_requests
    async def change_weight_capacity(
        self, value: float, check_change: Callable[[], None], action: Action
    ) -> None:
        """Store `value`, unless `check_change` raises. A retry is not logged again."""
        if value != self.weight_capacity.value:
            check_change()
            # Until the write ends, declarations wait in `fix_weight_capacity`.
            self.weight_capacity = WeightCapacity()
            await self._save_weight_capacity(value, action)

    async def run_site_request(self, write: Callable[[], Awaitable[None]]) -> None:
        """Run a `write` that all sites may request at once, as after `authority rotate`.

        Only one is ahead of other requests, and a caller that disconnects leaves this queue.
        """

        async def run_locked() -> None:
            try:
                await write()
            finally:
                self._site_request_lock.release()

        await self._site_request_lock.acquire()
        await run_to_completion(run_locked())

    @serialize_requests
    async def log_request(self, action: Action) -> None:
        """Log `action` before the scheduler performs it, unless that was done in this round."""
        logged = [other.arguments for other in self.actions if other.command == action.command]
        if action.command == keys.EXTEND_COMMAND:  # a restore applies the last attempt's settings
            logged = logged[-1:]
        if action.arguments not in logged:
            await self._write_values({}, action)

    async def write_evaluations(self, reports: Sequence[EvaluationReport]) -> None:
        """Store `reports` until a ledger holds them. The caller holds the lock."""
        prefix = f"{keys.EVALUATION_PREFIX}{self.round.number}"
        puts = {
            f"{prefix}/{report.site}/{report.version_number}/{index}": report.encode()
            for index, report in enumerate(reports, start=len(self.evaluations))
        }
        await self._write_values(puts)
        self.evaluations += reports

    async def _update_retention(self, record: VersionRecord) -> ClusterState:
        return await self.evaluation_history.update_retention(self.state, record, self.evaluations)

    async def _load_updates(self, store: MetadataStore) -> None:
        """Repeat the events that etcd has recorded, in their order."""
        values = await _read_prefixes(
            store,
            keys.ACCEPTANCE_PREFIX,
            keys.FURTHER_ACCEPTANCE_PREFIX,
            keys.BATCH_PREFIX,
            keys.REFUSAL_PREFIX,
            keys.PERSISTED_PREFIX,
        )
        acceptance_values = values[keys.FURTHER_ACCEPTANCE_PREFIX] | values[keys.ACCEPTANCE_PREFIX]
        for key, value in acceptance_values.items():
            record = self._stored_acceptances[key] = Acceptance.decode(value)
            update = self.updates.get_update(record.update.site, record.update.update_id)
            self.updates.apply_event(update, Event.RESTORE, record)
        for value in values[keys.BATCH_PREFIX].values():
            self.round.append_batch(BatchRecord.decode(value), self.sites)
            await asyncio.sleep(0)  # a large round takes longer than the leader timeout
        refusal_values = values[keys.REFUSAL_PREFIX].values()
        self.updates.refuse_updates(map(RefusalRecord.decode, refusal_values))
        for value in values[keys.PERSISTED_PREFIX].values():
            self.updates.set_persisted(PersistedUpdate.decode(value), is_stored=True)

    def _is_from_open_round(self, acceptance: Acceptance) -> bool:
        return self.round.compute_age(acceptance.round_number - 1) == 0

    def _can_count(self, record: Acceptance | PersistedUpdate) -> bool:
        if isinstance(record, Acceptance):
            return self.is_acceptance_pending(record)
        site = self.sites.get(record.site)
        return (
            site is not None
            and site.credential_id == record.credential_id
            and self.check_declaration(site, record.declaration) is None
        )

    async def _carry_acceptances(self, voided_members: Collection[Acceptance]) -> None:
        """Give each voided update its own key, before a commit deletes the batches."""
        acceptances = {
            f"{keys.ACCEPTANCE_PREFIX}{record.update.site}/{record.update.base_version}": record
            for record in (*self.list_pending_acceptances(), *voided_members)
        }
        changed = {k: r for k, r in acceptances.items() if self._stored_acceptances.get(k) is not r}
        await self._write_records(changed)
        await self._delete_keys([key for key in self._stored_acceptances if key not in acceptances])
        self._stored_acceptances = acceptances

    async def _write_values(self, puts: dict[str, bytes], action: Action | None = None) -> None:
        """Store `puts` and log `action`, atomically."""
        if action:
            action = action.replace(sequence=self.action_count)
            check_readable(Ledger(actions=(action,)), action.command)
            puts[f"{keys.ACTION_PREFIX}{self.round.number}/{action.sequence}"] = action.encode()
        if await self._leadership.write_transaction(Transaction(puts=puts)) and action:
            self.actions.append(action)

    async def _save_state(self, state: ClusterState, action: Action | None = None) -> None:
        # Python takes the hyperparameters 1, 1.0 and true for equal.
        if state != self.state or state.settings.encode() != self.state.settings.encode():
            if action:
                check_readable(state, action.command)
            puts = {keys.STATE_KEY: state.encode()} | state.encode_shared_values()
            await self._write_values(puts, action)
            self.state = state

    async def _write_records(
        self, records: Mapping[str, Record], deleted_prefixes: Sequence[str] = ()
    ) -> None:
        """Write `records` by key, in order. The first transaction has `deleted_prefixes`."""
        for puts in _split_records(records):
            transaction = Transaction(puts=puts, deleted_prefixes=deleted_prefixes)
            await self._leadership.write_transaction(transaction)
            deleted_prefixes = ()

    async def _delete_keys(self, deleted_keys: Sequence[str]) -> None:
        for start in range(0, len(deleted_keys), MAX_TRANSACTION_KEYS):
            part = deleted_keys[start : start + MAX_TRANSACTION_KEYS]
            await self._leadership.write_transaction(Transaction(deletes=part))

    async def _load_weight_capacity(self, store: MetadataStore) -> None:
        """Release 0.3.1 did not store the key, so the round's updates have precedence."""
        if value := await store.get(keys.WEIGHT_CAPACITY_KEY):
            self.weight_capacity = WeightCapacity.decode(value)
        acceptances = (*self.updates.members.values(), *self.list_pending_acceptances())
        capacity = next((a.weight_capacity for a in acceptances if self._is_from_open_round(a)), 0)
        if capacity and capacity != self.weight_capacity.value:
            await self._save_weight_capacity(capacity)

    async def _save_weight_capacity(self, value: float, action: Action | None = None) -> None:
        capacity = WeightCapacity(value=value)
        await self._write_values({keys.WEIGHT_CAPACITY_KEY: capacity.encode()}, action)
        self.weight_capacity = capacity

    def _build_multiplier_histories(
        self, sites: Iterable[SiteRecord]
    ) -> dict[str, MultiplierHistory]:
        """Return those that change. Only a masked update has its multiplier in its values."""
        return {
            site.name: self._multipliers.get(site.name, MultiplierHistory()).add_multiplier(
                old_site.weight_multiplier, self.state.latest.number
            )
            for site in (sites if self._secure_aggregation else ())
            if (old_site := self.sites.get(site.name))
            and site.weight_multiplier < old_site.weight_multiplier
        }

    async def _refuse_revoked_updates(self) -> None:
        """Store the outcome of a revoked key's voided updates, before they expire."""
        table, revoked_ids = self.updates, set(self.state.revoked_credentials)
        updates = [u for u, record in table.voided.items() if record.credential_id in revoked_ids]
        if updates:
            refusal = build_refusal(RefusalReason.SITE_REVOKED, "the site was revoked")
            records = self._build_refusals({(u.site, u.update_id): refusal for u in updates})
            await self._write_records(records)
            table.refuse_updates(records.values())

    async def _expire_records(self) -> None:
        """A refusal expires once the update's base is stale under any configuration."""
        await self._refuse_revoked_updates()
        oldest_number, table = self.state.latest.number - MAX_STALENESS_LIMIT, self.updates
        expired = [u for u, record in table.refusals.items() if record.round_number < oldest_number]
        await self._delete_keys([table.refusals[update].key for update in expired])
        expired += [u for u, a in table.voided.items() if not self.is_acceptance_pending(a)]
        for update in expired:
            table.apply_event(update, Event.EXPIRE)

    def _open_round(self, parent: VersionRecord) -> None:
        is_extension = parent.manifest.new_extension
        self.updates.apply_round_event(Event.VOID if is_extension else Event.COMMIT)
        if not is_extension:
            self.round = OpenRound(self.round.layout, parent, self.updates)
            return
        layout = self.round.layout.select_extensions(parent.manifest.extensions)
        self.round, self.sites = OpenRound(layout, parent, self.updates), {}
        self.site_counts.clear()  # in place, because the admission reads it
        self._index_sites(list(self.registry.values()))

    def _index_sites(self, sites: Sequence[SiteRecord]) -> None:
        get_permitted_blocks = self.round.layout.get_permitted_blocks
        self.registry_revision += 1
        self.round.guard.invalidate_sites()
        for site in sites:
            self.registry[site.name] = site
            if (old_site := self.sites.pop(site.name, None)) and old_site.may_train:
                self.training_sites.remove(site.name)
                self.site_counts.subtract(get_permitted_blocks(old_site.modalities))
            if site.state is SiteState.ENROLLED and not site.is_enrollment_only:
                self.sites[site.name] = site
                if site.may_train:
                    self.training_sites.add(site.name)
                    self.site_counts.update(get_permitted_blocks(site.modalities))

    def _build_refusals(
        self, refusals: Mapping[tuple[str, str], Refusal]
    ) -> dict[str, RefusalRecord]:
        records = (
            RefusalRecord(
                site=site,
                update_id=update_id,
                round_number=self.round.number,
                refusal=refusal,
                index=self.updates.count_refusals(site, self.round.number),
            )
            for (site, update_id), refusal in refusals.items()
        )
        return {record.key: record for record in records}


async def _read_prefixes(store: MetadataStore, *prefixes: str) -> dict[str, dict[str, bytes]]:
    """Read concurrently, because each read is a round trip to a quorum, which may span regions."""
    return dict(zip(prefixes, await run_all(map(store.get_prefix, prefixes)), strict=True))


def encode_votes(votes: Mapping[str, str]) -> dict[str, bytes]:
    """Return the comparisons that hold while no voter has restarted."""
    return {keys.INCARNATION_PREFIX + name: value.encode() for name, value in votes.items()}


def _split_records(records: Mapping[str, Record]) -> Iterator[dict[str, bytes]]:
    """Yield the puts of each transaction."""
    puts, size = dict[str, bytes](), 0
    for key, record in records.items():
        value = record.encode()
        if puts and (len(puts) > MAX_TRANSACTION_KEYS or size + len(value) > MAX_VALUE_BYTES):
            yield puts
            puts, size = {}, 0
        puts[key], size = value, size + len(value)
    if puts:
        yield puts
