"""Schedules with secure aggregation, and the checks of what its servers can see."""

import asyncio
import contextlib
import random
from collections import Counter
from dataclasses import replace

import numpy as np

from blockfed.model.config import EncodingConfig
from blockfed.protocol import masks, sites, workers
from blockfed.protocol.mask_administration import MaskSite
from blockfed.server.coordinator.records import BATCH_PREFIX, BatchRecord
from blockfed.server.masks.rules import Seal
from blockfed.server.masks.store import SEAL_KEY, SITE_PREFIX, SealReference
from blockfed.server.metadata.store import StoreUnavailableError
from blockfed.testing.history import events
from tests.deterministic import faults, schedule
from tests.deterministic.combined import force_mechanisms
from tests.deterministic.config import draw_config

# A site that masks is the only one that can check its values.
FEATURES = [name for name in faults.FEATURES if name != "unchecked_client"]
SEAL_STEPS = (masks.SEAL_ROUND.path, masks.READ_MASK_SUMS.path, workers.FINALIZE.path)
MIN_DISTINCT_FRACTION = 0.9  # of a chunk's values; three quarters of a probe's update are zero


class MaskAuditor:
    def __init__(self, simulation):
        self.released_sets = {}  # by site and base: the digests of the envelopes released with it
        self.counts = Counter()
        self._simulation = simulation
        self._cluster = simulation.cluster
        self._fail = simulation.scheduler.record_failure
        self._requested_sets = {}  # likewise, for every request of a seal
        self._is_sealed = False
        self._members = {}  # of the open round, by site
        self._group_names = {}  # by site
        self._lost_sites = set()
        self._cluster.fabric.step_observers.append(self._observe_step)
        self._cluster.fabric.frame_observers.append(self._check_frame)
        self._cluster.consensus.write_observers.append(self._observe_write)
        self._cluster.mask_consensus.write_observers.append(self._observe_release)

    def check_hold_reasons(self):
        for record in self._simulation.auditor.versions:
            for block, health in record.ledger.blocks.items():
                if health.hold_reason == "invalid_masked_sum":
                    self._fail("store", f"version {record.manifest.number} cannot unmask {block}")

    def _add_set(self, sets, envelopes, description):
        digests = {envelope.digest for envelope in envelopes}
        for key in ((e.header.site, e.header.base_number) for e in envelopes):
            if sets.setdefault(key, digests) != digests:
                self._fail("masks", f"the update {key} is in two {description} sets")

    def _observe_step(self, step, is_reply, _caller, _callee, message):
        """The service would refuse a second set, but the round would then lose its updates."""
        if step == masks.SEAL_ROUND.path and not is_reply:
            self._add_set(self._requested_sets, message.envelopes, "requested")

    def _observe_release(self, transaction):
        if value := transaction.puts.get(SEAL_KEY):
            parts = self._cluster.mask_consensus.read_prefix(
                SealReference.decode(value).part_prefix
            )
            seal = Seal.decode(b"".join(parts.values()))
            if seal.reply.released:
                self.counts["released_sets"] += 1
                self._add_set(self.released_sets, seal.envelopes, "released")

    def _check_frame(self, path, frame):
        """Only a version's chunks may differ from uniform values."""
        endpoints = sites.READ_CHUNKS, workers.READ_RESULTS, workers.READ_RESIDUALS
        if path == workers.RECEIVE_PROBE.path:
            if frame.payload.strip(b"\0"):
                self._fail("network", "P8: a probe has content")
        elif all(path != endpoint.path for endpoint in endpoints):
            values = np.frombuffer(frame.payload, np.uint32)
            self.counts["masked_frames"] += 1
            if len(np.unique(values)) <= MIN_DISTINCT_FRACTION * len(values):
                self._fail("network", f"P8: a frame of {path} is not masked")

    def _observe_write(self, transaction):
        """Tell the history checker which blocks lacked a sealed update at their commit."""
        for key, value in transaction.puts.items():
            if key.startswith(BATCH_PREFIX):
                batch = BatchRecord.decode(value)
                resent_sites = self._lost_sites & {update.site for update in batch.updates}
                self.counts["resent_members"] += len(resent_sites)
                self._members |= {update.site: update for update in batch.updates}
                self._group_names |= {update.site: batch.group_name for update in batch.updates}
                self._lost_sites -= resent_sites
                self._is_sealed |= bool(batch.sealed_sections)
                if batch.discards_accumulators:
                    names = batch.voided_groups or self._group_names.values()
                    voided_sites = {s for s in self._members if self._group_names[s] in names}
                    if self._is_sealed:
                        self._lost_sites |= voided_sites
                    else:
                        self._members = {
                            s: u for s, u in self._members.items() if s not in voided_sites
                        }
        if BATCH_PREFIX in transaction.deleted_prefixes:
            if blocks := {b for s in self._lost_sites for b in self._members[s].example_counts}:
                number, workload = (
                    self._simulation.auditor.state.latest.number,
                    self._simulation.workload,
                )
                workload.record(events.SealedLoss, events.OPERATOR, number=number, blocks=blocks)
                self.counts["lost_members"] += len(self._lost_sites)
            self._members, self._lost_sites, self._is_sealed = {}, set(), False


def _lose_sealed_accumulators(simulation, loss_count):
    """Crash every worker, and sometimes a site, while the first seals are in flight."""
    injector, scheduler, losses = simulation.injector, simulation.scheduler, iter(range(loss_count))

    def observe_step(step, is_reply, *_):
        is_due = step == masks.SEAL_ROUND.path and scheduler.now < schedule.FAULT_SECONDS
        if is_due and not is_reply and next(losses, None) is not None:
            simulation.auditor.is_void_justified = True
            site_nodes = [s.node for s in simulation.workload.sites if scheduler.draw_chance(0.2)]
            for node in (*simulation.cluster.workers, *site_nodes):
                if node.is_running:
                    seconds = scheduler.random.uniform(0, 30 if node in site_nodes else 2)
                    injector.healed_at = max(injector.healed_at, scheduler.now + seconds)
                    injector.crash_node(node, seconds)

    simulation.cluster.fabric.step_observers.append(observe_step)


def get_mask_site(simulation, name):
    return MaskSite.decode(simulation.cluster.mask_consensus.values[SITE_PREFIX + name])


async def _lower_example_counts(simulation, name):
    """Return a limit below the site's masked updates, which does not clamp its later ones."""
    programs = [site for site in simulation.workload.sites if site.name == name]
    updates = [update for site in programs for update in site.updates]
    counts = [count for update in updates for count in update.event.example_counts.values()]
    limit = max(min(counts, default=10) - 1, 1)
    for site in programs:
        site.max_example_count = limit = min(limit, site.max_example_count)
    await simulation.wait_until(
        lambda: all(u.declaration or u.outcome for u in updates), "the updates are masked"
    )
    return limit


async def _change_roster_randomly(simulation, counts):
    """Register sites that would need a larger weight capacity, and lower weight limits."""
    scheduler = simulation.scheduler

    async def add_site(node, site, kind):
        with contextlib.suppress(StoreUnavailableError):
            await node.service.store.change_roster([site], [])
            counts[kind] += 1

    await simulation.wait_until(  # the checker's tolerance is for the capacity of the probe's sites
        lambda: any(u.declaration for site in simulation.workload.sites for u in site.updates),
        "the first masked update fixes the capacity",
    )
    while scheduler.now < schedule.FAULT_SECONDS:
        await asyncio.sleep(scheduler.draw_seconds(0.2, 4))
        if scheduler.draw_chance(0.3):
            limit = 2 ** scheduler.random.randint(10, 20)
            site = MaskSite(name=f"new-{limit}", signing_key=f"{limit:064x}", weight_limit=limit)
            kind = "registrations"
        else:
            name = scheduler.random.choice(simulation.cluster.probe.site_names)
            limit = await _lower_example_counts(simulation, name)
            site = get_mask_site(simulation, name).replace(weight_limit=limit)
            kind = "lowered_limits"
        if nodes := [n for n in simulation.cluster.mask_nodes if n.is_running and n.service]:
            node = scheduler.random.choice(nodes)
            node.loop.create_task(add_site(node, site, kind))


def run_masked_schedule(seed, download="float32", has_frozen_base=False):
    """Odd seeds also force delegated chunks and compaction."""
    generator, auditors = random.Random(seed), []
    config = draw_config(generator)
    encodings = EncodingConfig(download=download)
    probe = config.probe.replace(
        is_masked=True, encodings=encodings, has_frozen_base=has_frozen_base
    )
    config = replace(config, probe=probe)
    probability = generator.choice([0.1, 0.25, 0.5])
    features = [name for name in FEATURES if generator.random() < probability]
    other_steps = [*faults.ROUND_STEPS, *faults.RECOVERY_STEPS, masks.CHECK_ENVELOPES.path]
    steps = [generator.choice(SEAL_STEPS), *generator.sample(other_steps, generator.randint(0, 4))]

    async def run_scenario(simulation):
        auditors.append(MaskAuditor(simulation))
        if generator.random() < 0.5:
            _lose_sealed_accumulators(simulation, generator.randint(1, 3))
        await asyncio.gather(
            schedule.inject_random_faults(simulation),
            _change_roster_randomly(simulation, auditors[0].counts),
        )
        auditors[0].check_hold_reasons()

    with force_mechanisms(config, True) if seed % 2 else contextlib.nullcontext({}) as mocks:
        result = schedule.run_schedule(seed, features, steps, config=config, scenario=run_scenario)
    counts = {name: function.call_count for name, function in mocks.items()}
    return replace(result, counts=result.counts | counts | dict(auditors[0].counts))
