"""The programs of the sites and the operator, which record what they send and get back."""

import asyncio
import contextlib
import itertools
import math
from dataclasses import dataclass
from functools import partial
from unittest import mock

from blockfed.client.fetch import VersionUnavailableError
from blockfed.client.version_cache import Version
from blockfed.protocol import operators
from blockfed.protocol.control import SET_PINNED, PinRequest
from blockfed.protocol.errors import ErrorCode, RefusalReason, RequestError, UpdateRefusedError
from blockfed.protocol.membership import ADD_SITES, SiteBatch, SiteRecord
from blockfed.protocol.operators import RollbackRequest, VersionNumber
from blockfed.protocol.rpc import Empty, Role
from blockfed.protocol.sites import (
    GET_VERSION,
    SUBMIT_UPDATE,
    Declaration,
    SubmitRequest,
    VersionRequest,
)
from blockfed.server.coordinator.records import PLACEMENT_PREFIX
from blockfed.site.site import Site
from blockfed.site.updates.delta import DeltaEncoder
from blockfed.testing.history import events
from blockfed.testing.history.events import OPERATOR
from blockfed.transport.leader import LeaderClient
from tests.deterministic.cluster import Node

MAX_TRAINING_SECONDS = 1.5
DEFECTS = (RefusalReason.NON_FINITE_VALUE, RefusalReason.SCHEMA_MISMATCH)
OUTLIER_DEFECTS = (RefusalReason.NORM_OUTLIER, RefusalReason.VALUE_OUT_OF_RANGE)  # by `is_masked`


def skip_client_finiteness_check():
    """Return a patch that makes sites send non-finite values, which the server must refuse."""
    add_fault = DeltaEncoder._add_fault

    def add_other_fault(encoder, reason, detail):
        if reason is not RefusalReason.NON_FINITE_VALUE:
            add_fault(encoder, reason, detail)

    return mock.patch.object(DeltaEncoder, "_add_fault", add_other_fault)


@dataclass(eq=False)
class Update:
    event: events.Submit
    base: Version
    declaration: Declaration | None = None  # known once the update is in the outbox
    outcome: events.Outcome | None = None

    @property
    def is_committed(self):
        return bool(self.outcome and self.outcome.version_number)


class Workload:
    def __init__(self, cluster, features):
        self.cluster = cluster
        self.scheduler = cluster.scheduler
        self.events = []
        self.is_enrolled = False
        self.is_calm = False  # sites train quickly and correctly, and the operator only reads
        self.is_stopping = False  # sites start no new update
        self.sequence_numbers = itertools.count(1)
        names = cluster.probe.site_names
        self.sites = [SiteProgram(self, name, name) for name in names]
        if "twin_site" in features:  # a second process, on a copy of the site's credentials
            self.sites.append(SiteProgram(self, "twin-0", names[0]))
            if "shared_site_directory" in features:
                self.sites[-1].node.disk = self.sites[0].node.disk
        self.operator = OperatorProgram(self, "rollback" in features)

    def record(self, event_type, actor, started_at=None, **fields):
        now = self.scheduler.now
        started_at = now if started_at is None else started_at
        event = event_type(actor=actor, started_at=started_at, finished_at=now, **fields)
        self.events.append(event)
        summary = {name: value for name, value in fields.items() if isinstance(value, int | str)}
        self.scheduler.log_event(actor, "EVENT", event.kind, summary)
        return event


class SiteProgram:
    """A training loop on the production `Site`. `updates` survives a crash, like a user's log."""

    def __init__(self, workload, node_name, site_name):
        self.updates = []
        self.name = site_name
        self.max_example_count = math.inf
        self._workload = workload
        self._scheduler = workload.scheduler
        self._probe = workload.cluster.probe
        self.node = Node(workload.cluster, Role.SITE, node_name, self._run, site_name)
        workload.cluster.set_up_site(self.node)
        self.node.start()

    async def _run(self, node):
        workload, version = self._workload, None
        while not (workload.is_enrolled and self._is_region_known()):
            await asyncio.sleep(0.2)
        leader = LeaderClient(node.network, workload.cluster.replica_addresses)
        site = node.service = Site(node.disk.directory, leader)
        await site.resume_updates()
        async with asyncio.TaskGroup() as tasks:
            for update in self.updates:
                if update.outcome is None:
                    tasks.create_task(self._resume_update(site, leader, update))
            while not workload.is_stopping:
                version = await self._fetch_version(site, version.number if version else None)
                for _ in range(2 if self._draw_anomaly(0.1) else 1):  # 2: a retrained duplicate
                    max_seconds = 10 if self._draw_anomaly(0.2) else MAX_TRAINING_SECONDS
                    await asyncio.sleep(self._scheduler.draw_seconds(0.05, max_seconds))
                    if not workload.is_stopping:
                        update = self._create_update(version)
                        tasks.create_task(self._submit_update(site, update))
                while workload.is_calm and not all(update.outcome for update in self.updates):
                    await asyncio.sleep(0.25)

    def _is_region_known(self):
        """A site refuses `allowed_regions` of which none has ever had a worker, as misspelled."""
        cluster = self._workload.cluster
        regions = cluster.config.allowed_regions.get(self.name)
        return not regions or any(
            cluster.consensus.read_prefix(PLACEMENT_PREFIX + r) for r in regions
        )

    def _draw_anomaly(self, probability):
        return not self._workload.is_calm and self._scheduler.draw_chance(probability)

    async def _fetch_version(self, site, after):
        started_at, event_count = self._scheduler.now, len(self._workload.events)
        # The checker orders one actor's fetches, and the twin's are not ordered with the site's.
        actor = self.name if self.node.name == self.name else OPERATOR
        site_blocks_only = actor == self.name and self._scheduler.draw_chance(0.5)
        fetch, version = partial(site.fetch_version, site_blocks_only=site_blocks_only), None
        if after is not None and self._draw_anomaly(0.15):
            with contextlib.suppress(VersionUnavailableError):
                version = await fetch(number=after + 1)
        is_latest, version = version is None, version or await fetch(after=after)
        # The checker assumes that a read of the latest version starts after earlier refusals.
        overlaps_refusal = any(
            event.actor == actor and getattr(event, "refusal_reason", None)
            for event in self._workload.events[event_count:]
        )
        self._workload.record(
            events.Fetch,
            actor,
            started_at,
            number=version.number,
            blocks=self._probe.observe_version(version.tensors, version.block_revisions, False),
            is_latest=is_latest and not overlaps_refusal,
            site_blocks_only=site_blocks_only,
        )
        return version

    def _create_update(self, base):
        blocks = self._probe.get_permitted_blocks(self.name)
        if self._draw_anomaly(0.2):
            blocks.remove(self._scheduler.random.choice(blocks))
        site_index, config = self._probe.site_names.index(self.name), self._workload.cluster.config
        example_count = 10 + 7 * site_index if site_index else config.first_site_example_count
        example_count = min(example_count + base.number, self.max_example_count)
        event = self._workload.record(
            events.Submit,
            self.name,
            sequence=next(self._workload.sequence_numbers),
            base_version=base.number,
            example_counts=dict.fromkeys(blocks, example_count),
            defect=self._draw_defect(blocks),
            outbox=self.node.disk.directory.name,
        )
        self.updates.append(Update(event, base))
        return self.updates[-1]

    def _draw_defect(self, blocks):
        *other_sites, last_site = self._workload.sites[: self._probe.site_count]
        # The norm guard needs a median, which one outlying site cannot move.
        has_median = all(
            any(u.is_committed and "trunk" in u.event.example_counts for u in site.updates)
            for site in other_sites
        )
        if self is last_site and has_median and "trunk" in blocks and self._draw_anomaly(0.3):
            return OUTLIER_DEFECTS[self._probe.is_masked]
        return self._scheduler.random.choice(DEFECTS) if self._draw_anomaly(0.05) else None

    async def _submit_update(self, site, update):
        tensors = self._probe.create_trained_tensors(update.base.tensors, update.event)
        if update.event.defect in OUTLIER_DEFECTS:
            tensors["trunk.weight"] += 1000
        with self._record_refusal(update):
            pending = await site.submit_update(update.base, tensors, update.event.example_counts)
            update.declaration = pending.declaration
            self._workload.record(events.Store, self.name, sequence=update.event.sequence)
            await self._wait_for_outcome(update, pending)
        if update.declaration and self._draw_anomaly(0.1):  # a retry must give the same outcome
            self._workload.record(events.Retry, self.name, sequence=update.event.sequence)
            await self._submit_update(site, update)

    async def _resume_update(self, site, leader, update):
        if update.declaration is None:
            await self._submit_update(site, update)
        elif pending := site.pending_updates.get(update.declaration.update_id):
            with self._record_refusal(update):
                await self._wait_for_outcome(update, pending)
        else:
            await self._query_outcome(leader, update)

    async def _wait_for_outcome(self, update, pending):
        await pending.wait_until_accepted()
        self._workload.record(events.Accept, self.name, sequence=update.event.sequence)
        self._record_commit(update, await pending.wait_until_committed())

    async def persist_updates(self):
        """Call `Site.persist_updates`, and record the updates that it confirms."""
        site = self.node.service
        pending = site.pending_updates.values()
        declarations = [
            u.declaration for u in pending if u.is_resumed or u.accepted_or_done.is_set()
        ]
        is_persisted = await site.persist_updates()
        for update in self.updates:
            if is_persisted and update.declaration in declarations:
                self._workload.record(events.Persist, self.name, sequence=update.event.sequence)
        return is_persisted

    async def query_outcomes(self):
        """Ask for every outcome again."""
        leader = LeaderClient(self.node.network, self._workload.cluster.replica_addresses)
        for update in self.updates:
            if update.declaration:
                await self._query_outcome(leader, update)

    async def _query_outcome(self, leader, update):
        """Record the outcome of an update that has left the outbox, and so must be final."""
        request = SubmitRequest(declaration=update.declaration)
        status = await leader.call(SUBMIT_UPDATE, request)
        while not (status.outcome or status.refusal):  # a deposed leader may not know it
            await asyncio.sleep(0.5)
            status = await leader.call(SUBMIT_UPDATE, request)
        if status.outcome:
            self._record_commit(update, status.outcome)
        else:
            self._record_outcome(update, refusal_reason=status.refusal.reason)

    @contextlib.contextmanager
    def _record_refusal(self, update):
        try:
            yield
        except UpdateRefusedError as error:
            self._record_outcome(update, refusal_reason=error.reason)

    def _record_commit(self, update, outcome):
        outcome = outcome.replace(held_blocks=outcome.held_blocks + outcome.frozen_blocks)
        self._record_outcome(update, **outcome.model_dump(include=set(events.Outcome.model_fields)))

    def _record_outcome(self, update, **fields):
        sequence = update.event.sequence
        update.outcome = self._workload.record(
            events.Outcome, self.name, sequence=sequence, **fields
        )


class OperatorProgram:
    def __init__(self, workload, may_roll_back):
        self.is_busy = True
        self._workload = workload
        self._cluster = workload.cluster
        self._scheduler = workload.scheduler
        self._may_roll_back = may_roll_back
        Node(self._cluster, Role.OPERATOR, OPERATOR, self._run).start()
        Node(self._cluster, Role.SITE, "unenrolled", self._run_unenrolled_site).start()

    async def _run(self, node):
        probe, leader = (
            self._cluster.probe,
            LeaderClient(node.network, self._cluster.replica_addresses),
        )
        sites = [
            SiteRecord(name=name, credential_id=name, modalities=probe.get_modalities(name))
            for name in probe.site_names
        ]
        await leader.call(ADD_SITES, SiteBatch(sites=sites))
        self._workload.is_enrolled = True
        async with asyncio.TaskGroup() as tasks:
            while not self._workload.is_calm:
                await asyncio.sleep(self._scheduler.draw_seconds(0.2, 3))
                for address in self._scheduler.random.sample(self._cluster.replica_addresses, 2):
                    tasks.create_task(self._read_latest(node.network, address))
                if self._may_roll_back and self._scheduler.draw_chance(0.15):
                    latest = await leader.call(operators.GET_LATEST, Empty())
                    target = max(0, latest.number - self._scheduler.random.randrange(3))
                    await self.roll_back(leader, target, latest.number)
                elif self._scheduler.draw_chance(0.05):
                    tasks.create_task(self._close_round(leader))
                elif self._scheduler.draw_chance(0.1):
                    tasks.create_task(self._toggle_pin(leader))
                elif self._scheduler.draw_chance(0.05):
                    tasks.create_task(leader.call(operators.GET_STATUS, Empty()))
        self.is_busy = False

    async def _read_latest(self, network, address):
        started_at = self._scheduler.now
        with contextlib.suppress(RequestError):
            latest = await network.call(address, operators.GET_LATEST, Empty(), 10)
            self._workload.record(
                events.LatestRead, OPERATOR, started_at, number=latest.number, replica=address.node
            )

    async def _close_round(self, leader):
        latest = await leader.call(operators.GET_LATEST, Empty())
        request = VersionNumber(number=latest.number + 1)
        try:
            while (await leader.call(operators.CLOSE_ROUND, request)).number is None:
                pass
        except RequestError as error:
            if "the study is finished" not in error.detail:
                raise

    async def _toggle_pin(self, leader):
        number, is_pinned = self._scheduler.random.randrange(3), self._scheduler.draw_chance(0.7)
        with contextlib.suppress(RequestError):  # the version is not retained
            await leader.call(SET_PINNED, PinRequest(number=number, is_pinned=is_pinned))

    async def roll_back(self, leader, target, after):
        """Return the new version's number, or None if `target` is not retained."""
        started_at, request = self._scheduler.now, RollbackRequest(number=target, after=after)
        try:
            while (number := (await leader.call(operators.ROLL_BACK, request)).number) is None:
                pass
        except RequestError as error:
            if error.code is ErrorCode.NOT_FOUND:
                return None
            raise
        self._workload.record(events.Rollback, OPERATOR, started_at, target=target, number=number)
        return number

    async def _run_unenrolled_site(self, node):
        await asyncio.sleep(self._scheduler.random.uniform(0, 15))
        with contextlib.suppress(RequestError):
            leader = LeaderClient(node.network, self._cluster.replica_addresses)
            await leader.call(GET_VERSION, VersionRequest())
            self._scheduler.record_failure(
                node.name, "P8: a site that is not enrolled fetched a manifest"
            )
