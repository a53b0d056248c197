"""Schedules with three regions of unequal size, of which one has most of the rare block's sites.

Beside the usual faults, a region is lost at a protocol step, the link between two regions is cut
in one direction or both, and sites move. A site's twin process runs in another region.
"""

import asyncio
import contextlib
import itertools
import math
import random
from dataclasses import replace
from unittest import mock

from blockfed.concurrency import run_all
from blockfed.model.config import (
    ClusterConfig,
    EncodingConfig,
    ModalityConfig,
    RoundConfig,
    Settings,
)
from blockfed.protocol import workers
from blockfed.protocol.errors import RequestError
from tests.deterministic import faults, masked, schedule
from tests.deterministic.combined import force_mechanisms
from tests.deterministic.config import BASE_PROBE, Config, draw_config
from tests.deterministic.region_audit import RegionAuditor

REGIONS = ("us", "eu", "asia")
ROUND_TRIP_SECONDS = {("us", "eu"): 0.08, ("us", "asia"): 0.15, ("eu", "asia"): 0.25}
# The first three sites have the rare block, and those with an even index the image block.
SITE_REGIONS = ("us", "us", "eu", "us", "us", "eu", "asia")
WORKER_REGIONS = ("us", "us", "us", "eu", "eu", "asia", "asia")
WORKER_LOCATIONS = (
    WORKER_REGIONS,
    WORKER_REGIONS,
    ("us", "us", "eu", "asia"),  # `add_worker` adds the fifth
    ("us/a", "us/a", "us/b", "us/b", "eu", "eu"),  # no worker is in the last site's region
)
RESTRICTIONS = (
    {},
    {},
    {"site-2": ("eu",)},  # alone in its region with the rare and the image block
    {"site-2": ("eu",), "site-5": ("eu", "us")},
    {"site-1": ("us",)},
)
REGION_STEPS = (*faults.ROUND_STEPS, workers.READ_ACCUMULATORS.path)
# Each names a method of `RegionInjector` that takes a region and a duration.
REGION_LOSSES = ("cut_region_power", "isolate_region_servers")
# Each names a method that takes a region, and returns False if that has no machine to spare.
LASTING_FAULTS = ("cut_off_machine", "cut_machine_link", "cut_region_link")
REGION_FAULTS = (*REGION_LOSSES, "isolate_region", "cut_link", "cut_direction", "move_site")


def add_regions(config, worker_locations=WORKER_REGIONS, allowed_regions=None):
    probe = config.probe.replace(
        site_count=len(SITE_REGIONS), rare_site_count=3, rare_min_contributors=2
    )
    locations_by_role = {
        "site": SITE_REGIONS,
        "twin": ("eu",),
        "worker": (*worker_locations, "eu"),
        "replica": (REGIONS * 2)[: probe.replica_count],
        "mask": REGIONS,
    }
    return replace(
        config,
        probe=probe,
        settings=config.settings.replace(modalities={"rare": ModalityConfig(min_contributors=2)}),
        worker_count=len(worker_locations),
        locations={
            f"{role}-{index}": location
            for role, locations in locations_by_role.items()
            for index, location in enumerate(locations)
        },
        round_trip_seconds=ROUND_TRIP_SECONDS,
        allowed_regions=allowed_regions or {},
    )


class RegionInjector:
    def __init__(self, simulation):
        self.fault_count = self.lasting_fault_count = 0
        self._simulation = simulation
        self._cluster = simulation.cluster
        self._scheduler = simulation.scheduler

    def list_servers(self, region):
        servers = [*self._cluster.replicas, *self._cluster.workers, *self._cluster.mask_nodes]
        return [node for node in servers if node.region == region]

    def list_nodes(self, region):
        return [node for node in self._cluster.fabric.nodes.values() if node.region == region]

    def inject_fault(self, name, region, seconds=math.inf):
        """Inject one of `REGION_FAULTS`. Without `seconds`, it lasts until `heal_region`."""
        self.fault_count += 1
        self._scheduler.log_event(region, "FAULT", name, f"for {seconds:.2f} s")
        if seconds < math.inf:
            injector = self._simulation.injector
            injector.healed_at = max(injector.healed_at, self._scheduler.now + seconds)
        self._simulation.auditor.faulty_regions.add(region)
        getattr(self, name)(region, seconds)

    async def inject_at_step(self, step, is_reply, name, select_region, seconds=math.inf):
        """Inject a fault in `select_region(caller, callee)` while a message of `step` is sent."""
        fired = asyncio.get_running_loop().create_future()

        def observe_step(observed_step, is_observed_reply, caller, callee, message):
            is_match = (observed_step, is_observed_reply) == (step, is_reply)
            if is_match and not fired.done() and not isinstance(message, RequestError):
                fired.set_result(region := select_region(caller, callee))
                self.inject_fault(name, region, seconds)

        self._cluster.fabric.step_observers.append(observe_step)
        return await fired

    def heal_region(self, region):
        self._scheduler.log_event(region, "FAULT", "ends")
        self._cluster.fabric.blocked_until.clear()
        for node in self.list_servers(region):
            if not node.is_running:
                node.start()

    def cut_region_power(self, region, seconds):
        for node in self.list_servers(region):
            if node.is_running:
                self._simulation.injector.cut_power(node, seconds)

    def isolate_region_servers(self, region, seconds):
        """Its sites still reach the other regions, but not its servers."""
        self._isolate_nodes(self.list_servers(region), seconds)

    def isolate_region(self, region, seconds):
        """Its sites reach only its servers."""
        self._isolate_nodes(self.list_nodes(region), seconds)

    def cut_link(self, region, seconds):
        other = self.cut_direction(region, seconds)
        self.block_links(self.list_nodes(other), self.list_nodes(region), seconds)

    def cut_direction(self, region, seconds):
        other = self._draw_other_region(region)
        self._scheduler.log_event(region, "FAULT", "cannot send to", other)
        self._simulation.auditor.faulty_regions.add(other)
        self.block_links(self.list_nodes(region), self.list_nodes(other), seconds)
        return other

    def cut_off_machine(self, region):
        """One worker machine reaches no server of another region."""
        others = [node for name in REGIONS if name != region for node in self.list_servers(name)]
        if self._scheduler.draw_chance(0.5):  # the leader then sees no fault, wherever it is
            others = [node for node in others if node in self._cluster.workers]
        return self._cut_links(self._draw_spare_worker(region), others)

    def cut_machine_link(self, region):
        """One worker machine cannot reach one of another region."""
        others = [node for node in self._cluster.workers if node.region != region]
        return self._cut_links(
            self._draw_spare_worker(region), [self._scheduler.random.choice(others)]
        )

    def cut_region_link(self, region):
        """Two regions cannot reach each other, and the third has workers that can add the sums."""
        other = self._draw_other_region(region)
        has_third = {node.region for node in self._cluster.workers} == set(REGIONS)
        return has_third and self._cut_links(self.list_nodes(region), self.list_nodes(other))

    def _draw_spare_worker(self, region):
        nodes = [node for node in self._cluster.workers if node.region == region]
        locations = [node.location for node in nodes]
        nodes = [node for node in nodes if locations.count(node.location) > 1]
        return self._scheduler.random.sample(nodes, min(len(nodes), 1))

    def _cut_links(self, nodes, others):
        direction = self._scheduler.random.choice(["to", "from", "both", "both"])
        names = [[node.name for node in side] for side in (nodes, others)]
        self._scheduler.log_event("injector", "FAULT", "lasts", names[0], direction, names[1])
        if direction != "from":
            self.block_links(nodes, others)
        if direction != "to":
            self.block_links(others, nodes)
        return bool(nodes)

    @contextlib.contextmanager
    def forbid_voids(self):
        """Excuse no void, whatever faults came before."""
        auditor = self._simulation.auditor
        with mock.patch.multiple(auditor, is_void_justified=False, faulty_regions=set()):
            yield

    async def wait_until_healthy(self):
        """Wait until every worker owns chunks, so that no earlier fault causes a later void."""

        def is_healthy():
            leaders = self._cluster.list_leaders()
            assignments = (
                leaders[0].service.coordinator.context.list_assignments() if leaders else []
            )
            return sum(len(a.placement.workers) for a in assignments) == len(self._cluster.workers)

        await self._simulation.wait_until(is_healthy, "no worker is suspended", timeout=700)
        await self._simulation.wait_for_progress()

    async def run_lasting_fault(self, name, region):
        """Inject one of `LASTING_FAULTS` for two updates of each site."""
        await self.wait_until_healthy()
        await asyncio.sleep(self._scheduler.random.uniform(0, 5))
        with self.forbid_voids():
            if getattr(self, name)(region):
                self.lasting_fault_count += 1
                await self._simulation.wait_for_progress()
                await self._simulation.wait_for_progress()
            self.heal_region(region)

    def move_site(self, region, seconds):
        """Move a site to another region, with its outbox. Half of the moves restart it."""
        nodes = [site.node for site in self._simulation.workload.sites if site.node.is_running]
        if nodes := [node for node in nodes if node.region == region]:
            node = self._scheduler.random.choice(nodes)
            node.location = self._draw_other_region(region)
            self._scheduler.log_event(node.name, "FAULT", "moves to", node.location)
            if self._scheduler.draw_chance(0.5):
                self._simulation.injector.crash_node(node, min(seconds, 1))

    def block_links(self, sources, targets, seconds=math.inf):
        blocked_until, end = self._cluster.fabric.blocked_until, self._scheduler.now + seconds
        for link in itertools.product(sources, targets):
            blocked_until[link] = max(blocked_until.get(link, 0), end)

    def _isolate_nodes(self, nodes, seconds):
        others = [node for node in self._cluster.fabric.nodes.values() if node not in nodes]
        self.block_links(nodes, others, seconds)
        self.block_links(others, nodes, seconds)

    def _draw_other_region(self, region):
        return self._scheduler.random.choice([other for other in REGIONS if other != region])

    async def inject_random_faults(self, seconds):
        generator = self._scheduler.random

        def select_region(caller, callee):
            nodes = [caller, callee, self._cluster.find_leader(), None]
            node = generator.choice(nodes)
            return (node and node.region) or generator.choice(REGIONS)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                await asyncio.sleep(generator.uniform(1, seconds / 2))
                while True:
                    step, name = generator.choice(REGION_STEPS), generator.choice(REGION_FAULTS)
                    is_reply = step != faults.SYNC_STEP and self._scheduler.draw_chance(0.5)
                    duration = self._scheduler.draw_seconds(0.5, 20)
                    await self.inject_at_step(step, is_reply, name, select_region, duration)
                    await asyncio.sleep(self._scheduler.draw_seconds(1, 20))


def run_with_regions(seed, config, scenario, features=()):
    """Run `scenario(simulation)`, which also has `region_injector` and `region_auditor`."""
    counts = {}

    async def run_scenario(simulation):
        simulation.region_auditor = auditor = RegionAuditor(simulation.cluster)
        simulation.region_injector = injector = RegionInjector(simulation)
        mask_auditor = config.probe.is_masked and masked.MaskAuditor(simulation)
        await scenario(simulation)
        if mask_auditor:
            mask_auditor.check_hold_reasons()
        counts.update(auditor.counts, region_faults=injector.fault_count)
        counts.update(lasting_faults=injector.lasting_fault_count)

    result = schedule.run_schedule(seed, features, config=config, scenario=run_scenario)
    return replace(result, counts=result.counts | counts)


def create_region_config(is_masked=False, **options):
    """Return a federation with the default timeouts. `options` are those of `add_regions`."""
    rounds = RoundConfig(duration_seconds=10, min_contributors=2, max_staleness=3)
    config = Config(
        probe=BASE_PROBE.replace(is_masked=is_masked),
        settings=Settings(rounds=rounds),
        cluster=ClusterConfig(chunk_bytes=BASE_PROBE.chunk_bytes),
        worker_count=0,
        staging_memory_bytes=1 << 20,
        staging_disk_bytes=1 << 20,
        max_clock_drift=1,
    )
    return add_regions(config, **options)


def run_region_schedule(seed, is_masked=False):
    """Every third seed has only faults of regions. Odd seeds force the rare mechanisms."""
    generator = random.Random(seed)
    locations, restrictions = generator.choice(WORKER_LOCATIONS), generator.choice(RESTRICTIONS)
    config = add_regions(draw_config(generator), locations, restrictions)
    if is_masked:
        probe = config.probe.replace(is_masked=True, encodings=EncodingConfig(download="float32"))
        config = replace(config, probe=probe)
    probability = generator.choice([0.1, 0.25]) if seed % 3 else 0
    names = masked.FEATURES if is_masked else faults.FEATURES
    features = [name for name in names if generator.random() < probability]
    features = [name for name in features if name != "lasting_fault"]
    may_void_any_group = bool(features)
    features += ["twin_site"] * (generator.random() < 0.3)

    async def run_scenario(simulation):
        injector, scheduler = simulation.region_injector, simulation.scheduler
        simulation.auditor.is_void_justified = may_void_any_group
        await run_all(
            [
                simulation.injector.inject_faults(schedule.FAULT_SECONDS),
                injector.inject_random_faults(schedule.FAULT_SECONDS),
            ]
        )
        await simulation.wait_until(
            lambda: scheduler.now > simulation.injector.healed_at, "the faults end"
        )
        await simulation.wait_for_progress()
        required_regions = {regions[0] for regions in restrictions.values()}
        region = generator.choice([name for name in REGIONS if name not in required_regions])
        if generator.random() < 0.3 and not simulation.auditor.list_corrupt_replicas():
            injector.inject_fault(generator.choice(REGION_LOSSES), region)
            await simulation.wait_for_progress()
            injector.heal_region(region)
            await simulation.wait_for_progress()
        if generator.random() < 0.6 and not simulation.auditor.list_corrupt_replicas():
            # A restricted sum of fewer than K sites leaves no choice of the root.
            names = LASTING_FAULTS[:-1] if restrictions else LASTING_FAULTS
            await injector.run_lasting_fault(generator.choice(names), generator.choice(REGIONS))

    with force_mechanisms(config, seed % 4 == 1) if seed % 2 else contextlib.nullcontext():
        return run_with_regions(seed, config, run_scenario, features)
