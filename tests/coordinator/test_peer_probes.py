"""Which workers a symptom suspends once their peers have probed them, with a timeout of 6 s."""

import asyncio
import math

import pytest

from blockfed.concurrency import get_monotonic_time, run_until_first
from blockfed.protocol.errors import ErrorCode, RequestError, RequestTimeoutError
from blockfed.protocol.workers import (
    FOLD,
    PROBE_PEER,
    RECONCILE,
    Fold,
    Ingress,
    ProbeResult,
    Reconcile,
    WorkerReport,
)
from blockfed.server.coordinator.workers.placement import place_chunks
from tests.coordinator.test_placement import SITE_COUNTS, build_layout
from tests.coordinator.test_suspension import create_pool
from tests.virtual_time import run_in_virtual_time

LAYOUT = build_layout({"report": 20})
FULL_RATE = 100e6
LEADER = "leader"


class FakeGroup:
    """Workers with one-letter names, whose links have rates and may be cut."""

    def __init__(self, names="abcdef", machines=None):
        self.pool, self.workers = create_pool(6, names, self, machines)
        self.pool._on_report = lambda *_: None
        self.pool._build_reconcile = lambda _: Reconcile.model_construct(
            revoked_credentials=(), live_upload_ids=self.upload_ids, last_batch_ids={}
        )
        self.pool.placement = place_chunks(LAYOUT, self.workers, SITE_COUNTS, None)
        self.upload_ids = ((1, 1),)
        self.capacities = dict.fromkeys(names, FULL_RATE)
        self.demands = dict.fromkeys(names, 0)  # the rate at which sites could send to a worker
        self.stream_count = 20  # of a worker with a demand
        self.cut_links = set()  # of (source, target)
        self.paused_until = {}
        self.fold_seconds = {}  # by worker; infinite for a timeout
        self.failed_backups = {}  # by owner
        self.last_reconciles = {}
        self.probe_count = 0
        self._counters = dict.fromkeys(names, (0, 0, 0))

    def cut_link(self, first, others):
        self.cut_links |= {pair for other in others for pair in [(first, other), (other, first)]}

    def list_excluded_names(self):
        eligible_ids = {worker.worker_id for worker in self.pool.list_eligible_workers()}
        return "".join(sorted(set(self.capacities) - eligible_ids))

    async def send_folds(self):
        commands = [Fold.model_construct(worker_id=name) for name in self.pool.members]
        await self.pool.send_commands(FOLD, commands, 20)

    async def fail_folds(self, max_count=1):
        try:
            for _ in range(max_count):
                await self.send_folds()
        except RequestError:
            return
        pytest.fail(f"{max_count} folds succeeded")

    async def call(self, address, endpoint, request, timeout):
        name = address.node
        if not await self._wait_for_answer(LEADER, name, timeout):
            raise RequestTimeoutError(ErrorCode.UNREACHABLE, "no progress")
        if endpoint is RECONCILE:
            self.last_reconciles[name] = request
            return WorkerReport.model_construct(
                is_draining=False, active_upload_ids=(), ingress=self._read_ingress(name)
            )
        if endpoint is PROBE_PEER:
            return await self._probe_peer(name, request)
        await asyncio.sleep(min(seconds := self.fold_seconds.get(name, 0.5), timeout))
        if seconds > timeout:
            raise RequestTimeoutError(ErrorCode.UNREACHABLE, "no progress")
        if backup := self.failed_backups.get(name):
            raise RequestError(ErrorCode.PEER_UNREACHABLE, "no progress", node=backup)
        return None

    async def _probe_peer(self, name, request):
        target, self.probe_count = request.target.worker_id, self.probe_count + 1
        if not await self._wait_for_answer(name, target, request.timeout_seconds):
            return ProbeResult(is_answered=False)
        await asyncio.sleep(request.timeout_seconds * bool(request.max_bytes))
        capacity = self.capacities[target]
        spare_rate = max(capacity - self.demands[target], capacity / 100)
        return ProbeResult(is_answered=True, bytes_per_second=spare_rate / 2)

    async def _wait_for_answer(self, source, target, timeout):
        seconds = max(self.paused_until.get(target, 0) - get_monotonic_time(), 0.001)
        seconds = math.inf if (source, target) in self.cut_links else seconds
        await asyncio.sleep(min(seconds, timeout))
        return seconds <= timeout

    def _read_ingress(self, name):
        counted_at, size, stream_seconds = self._counters[name]
        now = get_monotonic_time()
        size += int((now - counted_at) * min(self.demands[name], self.capacities[name]))
        count = self.stream_count * bool(self.demands[name])
        stream_seconds += (now - counted_at) * count
        self._counters[name] = now, size, stream_seconds
        return Ingress(
            seconds=now, received_bytes=size, stream_seconds=stream_seconds, open_stream_count=count
        )


def run_group(scenario, names="abcdef", machines=None):
    async def run_pool():
        group = FakeGroup(names, machines)

        async def run_scenario():
            await asyncio.sleep(10.1)
            return await scenario(group)

        return await run_until_first(group.pool.run(), run_scenario())

    return run_in_virtual_time(run_pool())


async def measure_exclusion_seconds(group, expected_names, max_seconds=60):
    started_at = get_monotonic_time()
    while group.list_excluded_names() != expected_names:
        if get_monotonic_time() > started_at + max_seconds:
            return math.inf
        await asyncio.sleep(0.05)
    return get_monotonic_time() - started_at


@pytest.mark.parametrize("names", ["a", "ab"])
def test_workers_that_no_peer_reaches_are_suspects_after_one_second(names):
    async def scenario(group):
        group.paused_until = dict.fromkeys(names, math.inf)
        return await measure_exclusion_seconds(group, names)

    assert 0.7 < run_group(scenario) < 1.4


def test_worker_that_only_the_leader_does_not_reach_is_a_suspect_after_three_seconds():
    async def scenario(group):
        group.cut_link(LEADER, "a")
        return await measure_exclusion_seconds(group, "a")

    assert 2.7 < run_group(scenario) < 3.3


def test_silence_of_half_of_the_machines_causes_no_suspicion_and_no_probe():
    async def scenario(group):
        group.paused_until = dict.fromkeys("abc", get_monotonic_time() + 5)
        for _ in range(100):
            await asyncio.sleep(0.05)
            assert group.list_excluded_names() == ""
        return group.probe_count

    assert run_group(scenario) == 0


@pytest.mark.parametrize(
    ("earlier_names", "is_suspect"),
    [("", True), ("b", True), ("a", False), ("bc", False)],
    ids=["no_pause", "one_other_machine", "own_pause", "two_other_machines"],
)
def test_recent_pauses_delay_the_suspicion(earlier_names, is_suspect):
    async def scenario(group):
        group.paused_until = dict.fromkeys(earlier_names, get_monotonic_time() + 0.9)
        await asyncio.sleep(30)
        group.paused_until = {"a": get_monotonic_time() + 1.6}
        return await measure_exclusion_seconds(group, "a", max_seconds=3)

    assert math.isfinite(run_group(scenario)) == is_suspect


@pytest.mark.parametrize("factor", [3, 10])
def test_slow_worker_is_suspended_and_returns_with_a_share_that_follows_its_rate(factor):
    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, FULL_RATE)
        await asyncio.sleep(5)
        group.capacities["c"] /= factor
        assert await measure_exclusion_seconds(group, "c") < {3: 7, 10: 4.5}[factor]
        await asyncio.sleep(30)
        assert group.list_excluded_names() == "c"

        group.demands, group.upload_ids = dict.fromkeys(group.demands, 0), ()
        assert await measure_exclusion_seconds(group, "") < 15
        assert group.pool.get_shares("abcdef") == {"c": pytest.approx(0.75 / factor, rel=0.25)}

        group.capacities["c"] = FULL_RATE
        await asyncio.sleep(65)
        assert group.pool.get_shares("abcdef") == {}

    run_group(scenario)


def test_slow_worker_refuses_uploads_only_once_its_chunks_have_moved():
    async def scenario(group):
        group.demands, group.capacities["c"] = dict.fromkeys(group.demands, FULL_RATE), 1e6
        await asyncio.sleep(10)
        assert group.last_reconciles["c"].live_upload_ids == group.upload_ids
        workers = group.pool.list_eligible_workers()
        group.pool.placement = place_chunks(LAYOUT, workers, SITE_COUNTS, group.pool.placement)
        await asyncio.sleep(2)
        return {name for name, c in group.last_reconciles.items() if not c.live_upload_ids}

    assert run_group(scenario) == {"c"}


def test_slow_machine_is_suspended_with_all_of_its_processes():
    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, FULL_RATE)
        group.capacities |= dict.fromkeys("ab", FULL_RATE / 5)
        return await measure_exclusion_seconds(group, "ab")

    assert run_group(scenario, "abcdefgh", "wwxxyyzz") < 7


@pytest.mark.parametrize(
    ("demands", "capacity"),
    [
        pytest.param({"c": 1e3}, FULL_RATE, id="slow_sites_at_one_worker"),
        pytest.param({"c": 1e3} | dict.fromkeys("abdef", 0), FULL_RATE, id="only_slow_sites"),
        pytest.param({}, FULL_RATE / 2, id="twice_as_slow"),
    ],
)
def test_healthy_worker_at_which_streams_queue_is_not_suspended(demands, capacity):
    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, FULL_RATE) | demands
        group.capacities["c"] = capacity
        return await measure_exclusion_seconds(group, "c")

    assert run_group(scenario) == math.inf


@pytest.mark.parametrize(("is_lasting", "expected"), [(True, {"c": 0.34}), (False, {})])
def test_worker_at_under_half_of_the_rate_gets_a_smaller_share_between_rounds(is_lasting, expected):
    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, FULL_RATE)
        group.capacities["c"] *= 0.44
        assert await measure_exclusion_seconds(group, "c", max_seconds=20) == math.inf
        assert group.pool.get_shares("abcdef") == {}

        group.demands, group.upload_ids = dict.fromkeys(group.demands, 0), ()
        group.capacities["c"] = group.capacities["c"] if is_lasting else FULL_RATE
        await asyncio.sleep(20)
        return group.pool.get_shares("abcdef")

    assert run_group(scenario) == pytest.approx(expected, abs=0.02)


def test_last_busy_worker_is_not_compared_with_the_probes_of_idle_ones():
    """Many streams reach only a quarter of the rate of a probe."""

    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, FULL_RATE)
        await asyncio.sleep(5)
        group.demands = dict.fromkeys(group.demands, 0) | {"c": FULL_RATE}
        group.capacities = dict.fromkeys(group.demands, 4 * FULL_RATE) | {"c": 0.6 * FULL_RATE}
        return await measure_exclusion_seconds(group, "c"), group.probe_count > 0

    assert run_group(scenario) == (math.inf, True)


def test_very_slow_worker_is_suspended_although_its_peers_have_never_been_busy():
    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, 0) | {"c": FULL_RATE}
        group.capacities["c"] = FULL_RATE / 50
        for name in "abdef":
            group.pool.members[name].ingress.peak_bytes_per_second = FULL_RATE / 50
        return await measure_exclusion_seconds(group, "c")

    assert run_group(scenario) < 7


@pytest.mark.parametrize(("factor", "seconds"), [(4, 4), (100, 2)])
def test_brief_dip_of_a_workers_rate_suspends_nobody(factor, seconds):
    async def scenario(group):
        group.demands = dict.fromkeys(group.demands, FULL_RATE)
        await asyncio.sleep(5)
        group.capacities["c"] /= factor
        await asyncio.sleep(seconds)
        group.capacities["c"] = FULL_RATE
        return await measure_exclusion_seconds(group, "c"), group.probe_count > 0

    assert run_group(scenario) == (math.inf, True)


@pytest.mark.parametrize(("demand", "expected_count"), [(0, 2), (FULL_RATE, 5)])
def test_failed_backup_over_a_working_link_suspends_only_if_it_repeats(demand, expected_count):
    async def scenario(group):
        group.demands, group.failed_backups = dict.fromkeys(group.demands, demand), {"a": "b"}
        await asyncio.sleep(3)
        for count in range(1, 10):
            await group.fail_folds()
            if group.list_excluded_names():
                return count
        return None

    assert run_group(scenario) == expected_count


@pytest.mark.parametrize(
    ("machines", "cut_links", "expected_names"),
    [
        pytest.param("abcdef", {"a": "bcdef"}, "a", id="isolated_caller"),
        pytest.param("abcdef", {"c": "abdef"}, "c", id="isolated_callee"),
        pytest.param("abcdef", {"a": "c"}, "c", id="one_link"),
        pytest.param("xxyyzz", {"a": "cd", "b": "cd"}, "cd", id="link_between_machines"),
        pytest.param("xxyyzz", {"a": "cdef", "b": "cdef"}, "ab", id="isolated_machine"),
        pytest.param("xxyyzz", {"c": "abef"}, "c", id="one_closed_port"),
    ],
)
def test_first_failure_of_a_cut_link_suspends_the_end_at_fault(machines, cut_links, expected_names):
    async def scenario(group):
        for name, others in cut_links.items():
            group.cut_link(name, others)
        group.failed_backups = {"a": "c"}
        await group.fail_folds()
        return group.list_excluded_names()

    assert run_group(scenario, machines=machines) == expected_names


def test_lasting_cut_suspends_the_same_end_for_ever_longer():
    async def scenario(group):
        group.cut_link("a", "b")
        suspensions = []
        for owner, backup in ("ab", "ba", "ab"):
            group.failed_backups = {owner: backup}
            await group.fail_folds()
            name = group.list_excluded_names()
            suspensions.append((name, round(await measure_exclusion_seconds(group, "", 600))))
        return suspensions

    assert run_group(scenario) == [("b", 20), ("b", 80), ("b", 320)]


@pytest.mark.parametrize("symptom", ["failed_transfer", "timeout", "late_replies"])
def test_worker_that_waits_for_its_slow_backup_is_not_suspended(symptom):
    async def scenario(group):
        group.capacities["b"] /= 10
        if symptom == "late_replies":
            group.fold_seconds["a"] = 10
            await group.fail_folds(4)
        else:
            group.failed_backups = {"a": "b"} if symptom == "failed_transfer" else {}
            group.fold_seconds = {"a": math.inf} if symptom == "timeout" else {}
            await group.fail_folds()
        return group.list_excluded_names()

    assert run_group(scenario) == "b"


def test_machine_that_only_waits_for_its_slow_backups_is_not_suspended():
    """The processes `def` are slow, but answer reconciles at once, and are the backups of `abc`."""

    async def scenario(group):
        group.capacities |= dict.fromkeys("def", FULL_RATE / 10)
        group.fold_seconds = dict.fromkeys("abcdef", 10)
        group.pool.members["a"].reconcile_seconds = 1
        await group.fail_folds(4)
        return group.list_excluded_names()

    assert run_group(scenario, "abcdefghijklmno", "vvvwwwxxxyyyzzz") == "def"


def test_command_ends_when_one_of_its_workers_is_found_slow():
    async def scenario(group):
        group.demands, group.capacities["c"] = dict.fromkeys(group.demands, FULL_RATE), 1e6
        group.fold_seconds["c"], started_at = 19, get_monotonic_time()
        with pytest.raises(RequestError, match="is too slow"):
            await group.send_folds()
        return get_monotonic_time() - started_at

    assert run_group(scenario) < 5
