"""Random reports, exclusions, revocations and unpins, against an independent best version."""

import asyncio
import functools
import itertools
import math
from fractions import Fraction

from blockfed.model.evaluation import ReportExclusion
from blockfed.protocol import control, evaluation, membership
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Role
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from blockfed.site.evaluation import build_evaluation_request
from blockfed.testing.history import events
from blockfed.transport.leader import LeaderClient
from tests.deterministic.cluster import Node
from tests.deterministic.network import SimulatedNetwork

EXAMPLE_COUNTS = {"judge-0": 100, "judge-1": 120, "judge-2": 150, "judge-3": 170, "judge-4": 900}
COMPARED_VERSION_COUNT = 33
MAX_PLATEAU_ROUNDS = 10**6


class EvaluationProgram:
    """Only this program changes the results, so it knows them after each acknowledged request."""

    def __init__(self, simulation):
        self.is_stopping = False
        self._simulation, self._auditor = simulation, simulation.auditor
        self._random, cluster = simulation.scheduler.random, simulation.cluster
        self._operator = LeaderClient(simulation.node.network, cluster.replica_addresses)
        self._sites = {}  # the enrolled ones
        self._values = {}  # by version and site
        self._excluded_keys = set()
        self._direction = self._random.choice([None, "max", "min"])  # None: no `stopping.metric`
        self.has_stopping_metric = bool(self._direction)
        self._sign = -1 if self._direction == "min" else 1
        for name in EXAMPLE_COUNTS:
            node = Node(cluster, Role.SITE, name, None)
            node.loop = simulation.node.loop  # no fault affects it
            network = SimulatedNetwork(cluster.fabric, node)
            self._sites[name] = LeaderClient(network, cluster.replica_addresses)

    async def run_requests(self):
        await self._simulation.wait_until(lambda: self._auditor.state, "version 0")
        sites = [
            membership.SiteRecord(name=name, credential_id=name, modalities=(), is_read_only=True)
            for name in self._sites
        ]
        await self._operator.call(membership.ADD_SITES, membership.SiteBatch(sites=sites))
        await self._change_settings({"retention.best_versions": 1})
        if self._direction:
            await self._set_plateau(MAX_PLATEAU_ROUNDS)
        requests = [self._report_version] * 4 + [self._exclude_report] * 4 + [self._revoke_site]
        while not self.is_stopping:
            await self._random.choice(requests)()
            state = self._auditor.state
            if self._random.random() < 0.5:
                await self._check_snapshot()
                await self._check_selection()
            if state.pinned_versions and self._random.random() < 0.3:
                await self._set_pinned(self._random.choice(state.pinned_versions), False)
            await asyncio.sleep(self._random.uniform(0, 1))
            self._check_retention(state)

    async def check_plateau(self):
        """The study must finish at exactly the limit."""
        auditor, simulation = self._auditor, self._simulation
        for _ in range(4):
            await self._report_version(number := auditor.state.latest.number)
            await simulation.wait_until(
                lambda n=number: auditor.state.latest.number > n, "a commit"
            )
        count = self._count_plateau_rounds()
        for limit in (count + 1, count) if count else (1,):
            started_at = simulation.scheduler.now
            await self._set_plateau(limit)
            number = auditor.state.latest.number + 2  # its round has opened after the change
            await simulation.wait_until(
                lambda n=number: auditor.state.latest.number >= n or auditor.state.finish_reason,
                "two commits, or the final version",
            )
            if is_finished := bool(auditor.state.finish_reason):
                number = auditor.state.latest.number
                simulation.workload.record(
                    events.Finish, events.OPERATOR, started_at, number=number
                )
            if self._count_plateau_rounds() != count:  # a version has left the comparison
                break
            if is_finished != (limit == count):
                self._record_failure(f"{is_finished=} on a plateau of {count} rounds, {limit=}")
        await self._set_plateau(MAX_PLATEAU_ROUNDS)

    async def _set_plateau(self, limit):
        values = {"metric": "auc", "direction": self._direction}
        values["max_rounds_without_improvement"] = limit
        await self._change_settings({f"stopping.{key}": value for key, value in values.items()})

    async def _change_settings(self, values):
        await self._operator.call(control.CHANGE_SETTINGS, control.SettingsChange(values=values))

    async def _report_version(self, number=None):
        number = number or self._random.choice(self._auditor.state.retained_versions)
        await self._set_pinned(number, True)
        for name, site in self._sites.items():
            if (number, name) not in self._values and self._random.random() < 0.9:
                value, version = self._random.random(), self._auditor.versions[number].id
                metrics = {"auc": value}
                if self._direction:  # it precedes "auc", but must not take the only slot
                    metrics["accuracy"] = self._random.random()
                request = build_evaluation_request(version, metrics, EXAMPLE_COUNTS[name])
                if not (await site.call(evaluation.REPORT_EVALUATION, request)).refusal:
                    self._values[number, name] = value

    async def _exclude_report(self):
        if self._values:
            number, name = key = self._random.choice(sorted(self._values))
            self._excluded_keys ^= {key}
            change = evaluation.ExclusionChange(
                exclusion=ReportExclusion(site=name, first_version=number, last_version=number),
                is_excluded=key in self._excluded_keys,
            )
            await self._operator.call(evaluation.SET_EXCLUDED, change)

    async def _revoke_site(self):
        if len(self._sites) > 2:
            del self._sites[name := self._random.choice(sorted(self._sites))]
            await self._operator.call(membership.REVOKE_SITE, membership.SiteName(name=name))

    async def _set_pinned(self, number, is_pinned):
        request = control.PinRequest(number=number, is_pinned=is_pinned)
        try:
            await self._operator.call(control.SET_PINNED, request)
        except RequestError as error:
            if error.code is not ErrorCode.NOT_FOUND:  # a commit has just released the version
                raise

    async def _check_snapshot(self):
        snapshot = await self._operator.call(control.GET_SNAPSHOT, Empty())
        state = ClusterState.decode(snapshot.values[STATE_KEY])
        if (number := self._find_best_version(state)) not in (None, *state.archived_versions):
            self._record_failure(f"the snapshot lacks the best version, {number}")

    async def _check_selection(self):
        state = self._auditor.state
        overview = await self._operator.call(evaluation.GET_EVALUATION_OVERVIEW, Empty())
        if overview.is_complete and self._auditor.state == state:
            selection = overview.selections.get("auc", {}).get(self._sign)
            if (selection and selection.number) != (expected := self._find_best_version(state)):
                self._record_failure(f"the best version is {expected}, and not {selection}")

    def _check_retention(self, old_state):
        """A rollback, or a version that leaves the comparison, may change the best version."""
        state, number = self._auditor.state, self._find_best_version(old_state)
        if (
            state.min_base_version == old_state.min_base_version
            and (state.latest == old_state.latest or state.latest.number < COMPARED_VERSION_COUNT)
            and number not in (None, *state.retained_versions)
        ):
            self._record_failure(f"the best version, {number}, is no longer retained")

    def _find_best_version(self, state):
        """Apply the rules of docs/versions.md."""
        rows = self._list_values(state)
        numbers = _list_comparable_numbers(rows)
        if (number := _find_optimum(rows, numbers)) in state.retained_versions:
            return number
        return _find_optimum(rows, [n for n in numbers if n in state.retained_versions])

    def _count_plateau_rounds(self):
        state, versions = self._auditor.state, self._auditor.versions
        if not (numbers := _list_comparable_numbers(rows := self._list_values(state))):
            return 0
        first_number = _find_optimum(rows, numbers)
        if state.resumed_number in self._list_lineage(state):
            first_number = max(first_number, state.resumed_number)
        first, last = (versions[n].manifest.round_count for n in (first_number, numbers[-1]))
        return max(last - first, 0)

    def _list_lineage(self, state):
        numbers = [state.latest.number]
        while numbers[0]:
            source = self._auditor.versions[numbers[0]].manifest.rollback_of
            numbers.insert(0, numbers[0] - 1 if source is None else source)
        return numbers

    def _list_values(self, state):
        """Return the values by compared version and site. A larger one is better."""
        rows = {}
        for number in self._list_lineage(state):
            row = {
                name: self._sign * Fraction(self._values[number, name])
                for name in self._sites
                if (number, name) in self._values.keys() - self._excluded_keys
            }
            is_recent = state.latest.number - number < COMPARED_VERSION_COUNT
            if row and (is_recent or number in state.retained_versions):
                rows[number] = row
        return rows

    def _record_failure(self, message):
        self._simulation.scheduler.record_failure("evaluations", message)


def _list_comparable_numbers(rows):
    counts = [len(row) for row in rows.values()]
    squares = sum(count * count for count in counts)
    totals = {
        number: sum(EXAMPLE_COUNTS[name] for name in row)
        for number, row in rows.items()
        if 4 * len(row) * sum(counts) >= 3 * squares
    }
    product, numbers = math.prod(totals.values()), []
    for has_examples, group in itertools.groupby(
        totals, lambda n: Fraction(4 * totals[n], 3) ** len(totals) >= product
    ):
        if len(group := list(group)) >= 3 or has_examples:
            numbers += group
    return numbers


def _find_optimum(rows, numbers):
    def fill_row(number):
        old_numbers = [n for n in rows if n <= max(rows) - COMPARED_VERSION_COUNT]
        row, start = (
            {},
            max((n for n in old_numbers if n < number and n + 1 not in rows), default=-1),
        )
        for name in EXAMPLE_COUNTS:
            earlier = [x[name] for n, x in rows.items() if start < n <= number and name in x]
            if later := [x[name] for n, x in rows.items() if n >= number and name in x]:
                mean = compute_mean(rows[number], rows[number])
                row[name] = max([min(x, mean) for x in earlier[-1:]] + later[:1])
        return row

    def compute_mean(row, names):
        return sum(row[x] * EXAMPLE_COUNTS[x] for x in names) / sum(map(EXAMPLE_COUNTS.get, names))

    def is_better(new, old):
        names = new.keys() & old.keys()
        return compute_mean(new, names) > compute_mean(old, names)

    def select_winner(best_number, number):
        new, old = rows[number], rows[best_number]
        if new.keys().isdisjoint(old):
            is_best = compute_mean(new, new) > compute_mean(old, old)
        else:
            is_best = is_better(new, old) and is_better(fill_row(number), fill_row(best_number))
        return number if is_best else best_number

    if not numbers:
        return None
    names = rows[functools.reduce(select_winner, numbers)].keys()
    return functools.reduce(select_winner, [n for n in numbers if rows[n].keys() == names])
