"""Random reports, exclusions, revocations and unpins, and an independent best version."""

import asyncio
import math
from fractions import Fraction

from blockfed.model.evaluation import ReportExclusion
from blockfed.protocol import control, evaluation, membership
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.protocol.rpc import Empty, Role
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from blockfed.site.evaluation import build_evaluation_request
from blockfed.transport.leader import LeaderClient
from tests.deterministic.cluster import Node
from tests.deterministic.network import SimulatedNetwork

EXAMPLE_COUNTS = {"judge-0": 100, "judge-1": 120, "judge-2": 150, "judge-3": 170, "judge-4": 900}
COMPARED_VERSION_COUNT = 33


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
        change = control.SettingsChange(values={"retention.best_versions": 1})
        await self._operator.call(control.CHANGE_SETTINGS, change)
        requests = [self._report_version] * 4 + [self._exclude_report] * 4 + [self._revoke_site]
        while not self.is_stopping:
            await self._random.choice(requests)()
            state = self._auditor.state
            if self._random.random() < 0.5:
                await self._check_snapshot()
            if state.pinned_versions and self._random.random() < 0.3:
                await self._set_pinned(self._random.choice(state.pinned_versions), False)
            await asyncio.sleep(self._random.uniform(0, 1))
            self._check_retention(state)

    async def _report_version(self):
        number = self._random.choice(self._auditor.state.retained_versions)
        await self._set_pinned(number, True)
        for name, site in self._sites.items():
            if (number, name) not in self._values and self._random.random() < 0.9:
                value, version = self._random.random(), self._auditor.versions[number].id
                request = build_evaluation_request(version, {"auc": value}, EXAMPLE_COUNTS[name])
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
        rows, number = {}, state.latest.number  # by version: the site count, examples and mean
        while number >= 0:
            samples = [
                (Fraction(value), EXAMPLE_COUNTS[name])
                for name in self._sites
                if (value := self._values.get((number, name))) is not None
                and (number, name) not in self._excluded_keys
            ]
            is_recent = state.latest.number - number < COMPARED_VERSION_COUNT
            if samples and (is_recent or number in state.retained_versions):
                total = sum(count for _, count in samples)
                rows[number] = len(samples), total, sum(x * n for x, n in samples) / total
            source = self._auditor.versions[number].manifest.rollback_of
            number = number - 1 if source is None else source
        counts = [row[0] for row in rows.values()]
        squares = sum(count * count for count in counts)
        rows = {n: row for n, row in rows.items() if 4 * row[0] * sum(counts) >= 3 * squares}
        product = math.prod(row[1] for row in rows.values())
        numbers = [n for n, row in rows.items() if Fraction(4 * row[1], 3) ** len(rows) >= product]
        if len(later_numbers := [n for n in rows if n > max(numbers)]) >= 3:  # a site has left
            numbers += later_numbers
        numbers = [n for n in numbers if n in state.retained_versions]
        return max(numbers, key=lambda n: (rows[n][2], -n), default=None)

    def _record_failure(self, message):
        self._simulation.scheduler.record_failure("evaluations", message)
