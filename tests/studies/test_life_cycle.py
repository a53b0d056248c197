"""Further studies on the nodes and the enrollment of a running federation."""

import json

import numpy as np
import pytest
from safetensors.numpy import load_file

from blockfed import Client, Operator
from blockfed.errors import BlockfedError
from tests.cluster.federation import TIMEOUT
from tests.control.test_model_changes import restore_cluster
from tests.studies.harness import (
    TwoStudies,
    allow_studies,
    assert_commits_mean,
    close_clients,
    submit_updates,
)
from tests.support import run_blockfed, wait_until


def test_crash_and_rollback_of_one_study_leave_the_other_unchanged(studies):
    directories = [studies.add_site() for _ in range(3)]
    default, lung = studies.open_clients(directories), studies.open_clients(directories, "lung")
    default_updates, lung_updates = submit_updates(default, 0), submit_updates(lung, 10)

    for process in studies.list_processes("lung"):
        process.kill()

    assert_commits_mean(studies.cluster.operator, default[0], default_updates)
    wait_until(lambda: studies.lung.get_status(TIMEOUT).update_counts.get("accepted") == 3, TIMEOUT)
    assert_commits_mean(studies.lung, lung[0], lung_updates)
    default_updates = submit_updates(default, 20)
    studies.lung.roll_back(0, TIMEOUT)
    assert_commits_mean(studies.cluster.operator, default[0], default_updates)
    close_clients(default + lung)


def test_revocation_drops_an_accepted_update_from_a_further_study(studies):
    directories = [studies.add_site(is_in_default=False) for _ in range(4)]
    clients = studies.open_clients(directories, "lung")
    tensor_sets = submit_updates(clients, 30)

    studies.cluster.operator.revoke_site(directories[3].name, TIMEOUT)

    assert_commits_mean(studies.lung, clients[0], tensor_sets[:3])
    with pytest.raises(BlockfedError, match="revoked"):
        clients[3].fetch_version(timeout=TIMEOUT)
    close_clients(clients)


def test_one_token_serves_a_later_invitation_to_the_default_study(studies, tmp_path):
    options = "north", "--modalities", "xray", "--output", tmp_path
    studies.run_command("site", "invite", *options, "--study", "lung")
    run_blockfed("site", "join", tmp_path / "north.token", tmp_path / "north", check=True)
    directory = allow_studies(tmp_path / "north")

    with Client(directory, study="lung") as client:
        assert client.fetch_version(timeout=TIMEOUT).id == studies.lung.get_status().latest
    with pytest.raises(BlockfedError, match="not invited"), Client(directory) as client:
        client.fetch_version(timeout=TIMEOUT)
    assert "existing credential" in studies.run_command("site", "invite", *options)
    with Client(directory) as client:
        expected = studies.cluster.operator.get_status().latest
        assert client.fetch_version(timeout=TIMEOUT).id == expected


def test_study_starts_from_a_named_version_of_another(studies, tmp_path):
    number = studies.lung.export_version(tmp_path / "source.safetensors", timeout=TIMEOUT)
    studies.lung.name_version(number, "release-1", timeout=TIMEOUT)
    offset = studies.cluster.reserve_port_offset()

    studies.run_command(
        "study",
        "create",
        "next",
        *studies.inputs,
        "--from=lung:release-1",
        "--port-offset",
        offset,
    )

    with Operator(studies.cluster.federation_directory, study="next") as operator:
        operator.export_version(tmp_path / "copy.safetensors", 0, timeout=TIMEOUT)
    expected, actual = (load_file(tmp_path / f"{n}.safetensors") for n in ("source", "copy"))
    np.testing.assert_equal(actual, expected)
    studies.run_command("study", "archive", "next", expected_error="is not finished")
    studies.run_command("study", "archive", "next", "--force")
    studies.run_command("study", "create", "next", *studies.inputs, expected_error="exists")
    rows = json.loads(studies.run_command("study", "list", "--json"))
    assert [(row["name"], row["state"], row["origin"]) for row in rows] == [
        ("default", "running", None),
        ("lung", "running", None),
        ("next", "archived", f"lung:{number}"),
    ]
    wait_until(lambda: not studies.list_processes("next"))


def test_study_is_restored_alone_and_keeps_later_revocations(studies, tmp_path):
    directories = [studies.add_site() for _ in range(4)]
    default = studies.open_clients(directories[:3])
    studies.run_command("backup", tmp_path / "backup", "--study", "lung")
    studies.cluster.operator.revoke_site(directories[3].name, TIMEOUT)
    highest_number, default_updates = (
        studies.lung.close_round(TIMEOUT),
        submit_updates(default, 40),
    )
    restore = "restore", tmp_path / "backup", "--study=lung", "--highest-version", highest_number

    studies.run_command(*restore, expected_error="archive it before")
    studies.cluster.operator.archive_study("lung", timeout=TIMEOUT)
    studies.run_command(*restore, "--port-offset", studies.cluster.reserve_port_offset())

    lung = studies.open_clients(directories[:3], "lung")
    assert lung[0].fetch_version(timeout=TIMEOUT).number > highest_number
    assert_commits_mean(studies.lung, lung[0], submit_updates(lung, 50))
    assert_commits_mean(studies.cluster.operator, default[0], default_updates)
    states = {site.name: site.state for site in studies.lung.get_registry(TIMEOUT).sites}
    assert states[directories[3].name] == "revoked"
    close_clients(default + lung)


def test_archiving_ends_a_waiting_sites_call_and_can_be_undone(studies):
    with Client(studies.add_site(), study="lung") as client:
        number = client.fetch_version(timeout=TIMEOUT).number
        studies.lung.archive_study("lung", timeout=TIMEOUT)

        with pytest.raises(BlockfedError, match="study 'lung' is archived"):
            client.wait_for_version(number, timeout=TIMEOUT)

        studies.lung.archive_study("lung", undo=True, timeout=TIMEOUT)
        assert client.fetch_version(timeout=TIMEOUT).number == number


def test_all_replicas_are_lost_and_each_study_is_restored(tmp_path):
    with TwoStudies(tmp_path) as studies:
        directories = [studies.add_site(is_in_default=False) for _ in range(3)]
        studies.run_command("backup", tmp_path / "default")
        studies.run_command("backup", tmp_path / "lung", "--study=lung")

        restore_cluster(studies.cluster, tmp_path / "default", 5)

        assert "not started" in studies.run_command("study", "list")
        offset = f"--port-offset={studies.cluster.reserve_port_offset()}"
        studies.run_command(
            "restore", tmp_path / "lung", "--study=lung", "--highest-version=5", offset
        )
        clients = studies.open_clients(directories, "lung")
        assert_commits_mean(studies.lung, clients[0], submit_updates(clients, 0))
        with Client(directories[0]) as client, pytest.raises(BlockfedError, match="not invited"):
            client.fetch_version(timeout=TIMEOUT)
