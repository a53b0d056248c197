"""The simulated cluster as a further study. The scenario writes the default study's keys."""

import contextlib
from unittest import mock

import pytest

from blockfed.concurrency import run_until_first
from blockfed.model.manifest import VersionId
from blockfed.protocol.membership import ADD_SITES, SiteRecord
from blockfed.protocol.studies.catalog import INVITE_SITES, Study
from blockfed.server.coordinator.records import (
    REVOCATION_COUNT_KEY,
    SITE_PREFIX,
    STATE_KEY,
    ClusterState,
)
from blockfed.server.metadata.prefix import PARENT_PREFIX
from blockfed.server.replica.service import Replica
from blockfed.server.replica.study_enrollment import COUNT_KEY, EnrollmentFollower
from tests.deterministic import cluster, schedule
from tests.deterministic.store import STATE_STEP
from tests.deterministic.test_persistence import accept_all_sites, get_context, set_paused
from tests.deterministic.test_regressions import run_scenario

STUDY = Study(
    name="lung",
    study_id="0" * 16,
    initial_version=VersionId(number=0, digest="0" * 64),
    federation_digest="0" * 64,
)


class StudyReplica(Replica):
    def __init__(self, name, federation, *arguments, **options):
        super().__init__(name, federation.replace(study_name="lung"), *arguments, **options)
        self._follower = EnrollmentFollower(self, self._store)
        _, invite_sites = self.router.routes[INVITE_SITES.path]
        self.router.add_call(ADD_SITES, invite_sites)  # with which the workload enrolls its sites

    async def run(self):
        await run_until_first(super().run(), self._follower.run())


class StudyCluster(cluster.Cluster):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        for name in self.probe.site_names:
            site = SiteRecord(name=name, credential_id=name, modalities=())
            self.consensus.values[PARENT_PREFIX + SITE_PREFIX + name] = site.encode()
        self.write_revocations(())

    def write_revocations(self, credential_ids, writes_count=True):
        state = ClusterState(
            latest=self.federation.initial_version,
            deadline=0,
            settings=self.federation.initial_settings,
            grant_key="",
            revoked_credentials=credential_ids,
            studies={"lung": STUDY},
        )
        self.consensus.values[PARENT_PREFIX + STATE_KEY] = state.encode()
        if writes_count:
            self.consensus.values[COUNT_KEY] = state.encode_shared_values()[REVOCATION_COUNT_KEY]


@pytest.fixture(autouse=True)
def simulate_further_study():
    with (
        mock.patch.object(cluster, "Replica", StudyReplica),
        mock.patch.object(schedule, "Cluster", StudyCluster),
    ):
        yield


@pytest.mark.parametrize("seed", range(3))
def test_random_schedule(seed):
    result = schedule.run_schedule(seed)

    assert not result.failures, result.format_report()


@pytest.mark.parametrize(
    ("is_masked", "writes_count"),
    [
        pytest.param(False, True, id="plaintext"),
        pytest.param(True, True, id="masked"),
        pytest.param(False, False, id="polling_alone_is_detected"),
    ],
)
def test_revocation_precedes_a_commit_that_is_on_its_way_to_etcd(is_masked, writes_count):
    async def scenario(simulation):
        number, site = await accept_all_sites(simulation), simulation.workload.sites.pop()
        site.node.crash()

        def revoke_site(step, is_reply, *_):
            if step == STATE_STEP and not is_reply and get_context(simulation).is_closing:
                simulation.cluster.write_revocations((site.name,), writes_count)

        simulation.cluster.fabric.step_observers.append(revoke_site)
        await set_paused(simulation, False)
        store = get_context(simulation).state_store
        await simulation.wait_until(lambda: store.state.latest.number >= number, "the commit")

        # A sealed round keeps the update in its ledger, and holds each of its blocks.
        ledger = (await store.history.read_version(number)).ledger
        counted_sites = {
            update.site
            for update in ledger.updates
            if any(ledger.blocks[block].hold_reason is None for block in update.example_counts)
        }
        assert site.name not in counted_sites, "a revoked site counts"
        assert is_masked or counted_sites == {other.name for other in simulation.workload.sites}
        # P7 requires an outcome of each update, which a revoked site never learns.
        simulation.checked_promises = {f"P{index}" for index in range(1, 100)} - {"P7"}
        if is_masked:  # P4 knows no revocation, for which a sealed round holds blocks
            simulation.checked_promises.remove("P4")

    detection = pytest.raises(pytest.fail.Exception, match="a revoked site counts")
    with contextlib.nullcontext() if writes_count else detection:
        run_scenario(scenario, is_masked=is_masked)
