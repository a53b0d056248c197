"""After random commands, a restore from a survivor yields the live state, or names what it lost."""

import contextlib
import random

import pytest

from blockfed import BlockfedError, Client
from blockfed.model.evaluation import ReportExclusion
from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.evaluation import SET_EXCLUDED, ExclusionChange
from blockfed.protocol.membership import UPDATE_SITE, SiteChange
from blockfed.protocol.rpc import Empty
from blockfed.server.cluster.backup import write_backup
from blockfed.server.coordinator.records import STATE_KEY, ClusterState
from tests.control.harness import create_cluster
from tests.control.test_restore import (
    TIMEOUT,
    move_data_aside,
    restore_cluster,
    wait_for_etcd_copies,
)

SITE_NAMES = ("a", "b", "c", "d")
COMMAND_COUNT = 30  # before the backup, after it, and after the last commit
SKIPPED_NUMBER_COUNT = 50


def run_random_commands(cluster, clients, generator, may_commit):
    operator = cluster.operator
    for _ in range(COMMAND_COUNT):
        number = generator.choice(operator.get_status(TIMEOUT).retained_versions)
        site, name = generator.choice(SITE_NAMES), generator.choice(["x", "y"])
        is_set, value = generator.random() < 0.6, generator.random()
        version_id = operator.get_record(number, TIMEOUT).id
        change = SiteChange(name=site, is_quarantined=is_set, weight_multiplier=1 + value)
        exclusion = ReportExclusion(site=site, first_version=number, last_version=number)
        report = clients[site].report_evaluation, version_id, {"auc": value}, 100
        function, *arguments = generator.choice(
            [
                *[(cluster.close_round,)] * (3 if may_commit else 0),
                *[report] * 4,
                (operator.pin_version if is_set else operator.unpin_version, number),
                (operator.name_version, number, name),
                (operator.unname_version, name),
                (operator.request_evaluation, number),
                (operator.change_settings, {"hyperparameters.rate": value}),
                (operator.call, UPDATE_SITE, change),
                (
                    operator.call,
                    SET_EXCLUDED,
                    ExclusionChange(exclusion=exclusion, is_excluded=is_set),
                ),
                (operator.revoke_site, "d") if value < 0.3 else (operator.pause_rounds,),
                (operator.enroll_sites, {f"new-{value}": ()}, cluster.directory / "new-sites"),
            ]
        )
        with contextlib.suppress(BlockfedError):  # a refused command changes neither state
            function(*arguments, timeout=TIMEOUT)


def describe_state(operator, numbers):
    state = ClusterState.decode(operator.call(GET_SNAPSHOT, Empty(), TIMEOUT).values[STATE_KEY])
    changes = state.evaluation_changes
    return {
        "sites": {site.name: site for site in operator.get_registry(TIMEOUT).sites},
        "settings": state.settings,
        "pins": set(state.pinned_versions),
        "names": state.version_names,
        "revocations": set(state.revoked_credentials),
        "exclusions": changes.exclusions,
        "requests": set(changes.get_open_requests(state.latest.number)),
        "results": {number: set(operator.get_site_results(number, TIMEOUT)) for number in numbers},
        "versions": set(numbers).intersection(state.retained_versions),
    }


@pytest.mark.parametrize("seed", range(3))
def test_restored_state_equals_the_live_one(tmp_path, caplog, seed):
    generator = random.Random(seed)
    with create_cluster(tmp_path, replica_count=1) as cluster, contextlib.ExitStack() as stack:
        operator = cluster.operator
        clients = {n: stack.enter_context(Client(cluster.enroll_site(n))) for n in SITE_NAMES}
        run_random_commands(cluster, clients, generator, may_commit=True)
        write_backup(operator, tmp_path / "backup", TIMEOUT)
        run_random_commands(cluster, clients, generator, may_commit=True)
        run_random_commands(cluster, clients, generator, may_commit=False)
        stack.close()
        status = operator.get_status(TIMEOUT)
        expected_state = describe_state(operator, status.retained_versions)
        expected_actions = operator.list_actions(TIMEOUT)
        wait_for_etcd_copies(cluster)
        survivor = move_data_aside(cluster, tmp_path / "survivor")

        restore_cluster(cluster, status.latest.number + SKIPPED_NUMBER_COUNT, survivor)

        state = describe_state(operator, status.retained_versions)
        for name in expected_state["sites"].keys() - state["sites"].keys():
            assert any("`site add`" in line and name in line for line in caplog.messages)
            del expected_state["sites"][name]
        assert state == expected_state
        assert operator.list_actions(TIMEOUT)[:-1] == expected_actions
