"""A probe federation on real processes, whose rounds a test drives step by step."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager

from blockfed.testing import LocalCluster
from blockfed.testing.faults.experiment import wait_until
from blockfed.testing.faults.plan import Plan, RunDirectory
from blockfed.testing.faults.site import RecordingSite
from blockfed.testing.history.events import OBSERVER, Outcome
from blockfed.testing.record import read_events

TIMEOUT_SECONDS = 90


class AbortedUploadError(Exception):
    pass


class Scenario:
    def __init__(self, run_directory, cluster, sites, observer):
        self.run_directory = run_directory
        self.cluster = cluster
        self.sites = sites
        self.observer = observer
        self.number = observer.fetch_version().number

    def create_update(self, site):
        """Return the arguments of `site.submit_update` for an update of all its blocks."""
        base, blocks = site.fetch_version(), site.plan.probe.get_permitted_blocks(site.name)
        count = 10 + 7 * self.sites.index(site)
        return site.create_update(base, dict.fromkeys(blocks, count)), base

    def submit_updates(self, sites):
        """Return each site's update once all are accepted."""

        def submit_update(site):
            update, base = self.create_update(site)
            assert site.submit_update(update, base)
            return update

        with ThreadPoolExecutor(len(sites)) as executor:
            return dict(zip(sites, executor.map(submit_update, sites), strict=True))

    def abort_upload(self, site, fraction):
        """Stop `site` once it has sent `fraction` of a new update, and return the update."""

        def abort_transfer(completed_bytes, total_bytes):
            if completed_bytes >= fraction * total_bytes:
                raise AbortedUploadError

        update, base = self.create_update(site)
        try:
            site.submit_update(update, base, abort_transfer)
        except AbortedUploadError:
            site.client.close()
            return update
        raise AssertionError("the upload was not aborted")

    def close_round(self):
        self.number += 1
        assert self.cluster.close_round(TIMEOUT_SECONDS) == self.number
        self.observer.fetch_version(self.number)

    def assert_counted(self, updates):
        """Assert that the last version counts `updates` in every block, with no violation."""
        for site, update in updates.items():
            site.resume_update(update)
            outcome = read_events(self.run_directory.record_directory, site.name)[-1]
            assert isinstance(outcome, Outcome)
            assert outcome.version_number == self.number
            assert outcome.counted_blocks == update.example_counts.keys()
        assert self.run_directory.check_record() == []

    def get_status(self):
        return self.cluster.operator.get_status(TIMEOUT_SECONDS)

    def wait_for_replicas(self):
        def are_caught_up():
            statuses = self.get_status().replicas.values()
            return all(s and s.stored_version == self.number and not s.alerts for s in statuses)

        wait_until(are_caught_up, "every replica to catch up")

    def restart_nodes(self, nodes):
        self.cluster.heal()
        for node in nodes:
            node.kill()
            node.start()
        self.cluster.wait_until_ready()
        self.wait_for_replicas()


@contextmanager
def start_scenario(directory, plan=None, cluster_options=None, **sections):
    plan = (plan or Plan()).replace(round_seconds=3600, call_timeout_seconds=TIMEOUT_SECONDS)
    run = RunDirectory(directory)
    run.write_plan(plan, **sections)
    with ExitStack() as stack:
        stack.callback(remove_data_directories, directory)
        paths = run.config_path, run.model_path, run.path
        cluster = LocalCluster(*paths, plan.probe.replica_count, **(cluster_options or {}))
        run.enroll_sites(stack.enter_context(cluster).operator)
        *sites, observer = (
            stack.enter_context(RecordingSite(run, name, is_observer=name == OBSERVER))
            for name in (*plan.probe.site_names, OBSERVER)
        )
        yield Scenario(run, cluster, sites, observer)


def remove_data_directories(directory):
    """Keep the logs and the record, but not etcd's preallocated files."""
    for path in list(directory.glob("federation/**/nodes/*/data")):
        shutil.rmtree(path)
