"""What a further study's sites and operator do as in the default study."""

import json
import socket
from contextlib import closing

import pytest

from blockfed import Client, Operator, PolicyError
from blockfed.client.connection import Connection
from blockfed.site.privacy.egress_log import read_log
from blockfed.storage.records import read_record, write_record
from blockfed.testing.ports import PortReservations
from tests.cluster.federation import TIMEOUT
from tests.operations.haproxy import run_haproxy
from tests.studies.harness import TwoStudies, assert_commits_mean, close_clients, submit_updates
from tests.support import record_home_replies, run_blockfed, wait_until

TRAINING_SCRIPT = """
import os
from blockfed import Client

with Client(os.environ["BLOCKFED_SITE_DIRECTORY"]) as client:
    base = client.fetch_version()
    tensors = {name: t + 1 for name, t in base.tensors.items() if name.startswith("fusion")}
    client.submit_update(base, tensors, {"fusion": 10}).wait()
"""


def test_sites_connect_only_to_the_default_studys_ports(studies, monkeypatch):
    ports, connect = set(), socket.socket.connect

    def record_port(connection, address):
        ports.add(address[1])
        return connect(connection, address)

    monkeypatch.setattr(socket.socket, "connect", record_port)
    clients = studies.open_clients([studies.add_site() for _ in range(3)], "lung")

    assert_commits_mean(studies.lung, clients[0], submit_updates(clients, 0))

    close_clients(clients)
    assert {node.address.port for node in studies.cluster.workers} <= ports
    assert ports <= {node.address.port for node in studies.cluster.nodes}


def test_gateway_needs_no_route_for_a_further_study(studies, monkeypatch):
    ports, directories = PortReservations(), [studies.add_site() for _ in range(3)]
    port, federation_directory = ports.reserve_port(), studies.cluster.federation_directory
    studies.run_command("gateway", f"127.0.0.1:{port}")
    for path in (directory / "connection.json" for directory in directories):
        write_record(path, read_record(path, Connection).replace(gateway=("127.0.0.1", port)))

    with closing(ports), run_haproxy(federation_directory / "haproxy.cfg", port):
        home_paths = record_home_replies(monkeypatch)
        clients = studies.open_clients(directories, "lung")
        assert_commits_mean(studies.lung, clients[0], submit_updates(clients, 3))
        close_clients(clients)

    assert "/v1/update" in home_paths


def test_site_leaves_a_study_by_its_policy(studies):
    directory = studies.add_site()
    with Client(directory, study="lung") as client:
        base = client.fetch_version(timeout=TIMEOUT)
        (directory / "policy.toml").write_text('allowed_studies = ["default"]')

        with pytest.raises(PolicyError, match="does not take part"):
            client.submit_update(base, base.tensors, {"fusion": 10}, timeout=TIMEOUT)
        with pytest.raises(PolicyError, match="does not take part"):
            client.fetch_version(timeout=TIMEOUT)

    assert not list(read_log(directory))


def test_site_commands_take_a_study(studies, tmp_path):
    directory, model = studies.add_site(is_in_default=False), tmp_path / "model.safetensors"

    run_blockfed("fetch", directory, "-o", model, "--study=lung", check=True)
    report = "report", directory, model, "--metric=auc=0.75", "--count=auc=50"
    run_blockfed(*report, "--study=lung", check=True)

    assert (
        "ok    study" in run_blockfed("site", "check", directory, "--study=lung", check=True).stdout
    )
    assert "study lung" in run_blockfed("site", "log", directory, check=True).stdout
    assert "not invited" in run_blockfed("fetch", directory, "-o", model).stderr
    rows = json.loads(studies.run_command("study", "compare", "auc", "--json"))
    assert [(row["name"], row["mean"]) for row in rows] == [("lung", 0.75), ("default", None)]


def test_operator_commands_take_a_study(studies, tmp_path):
    studies.run_command("config", "set", "rounds.max_staleness=1", "--study=lung")
    studies.run_command("health", "--wait=60", "--study=lung")
    studies.run_command("version", "verify", "--study=lung")
    studies.run_command("monitoring", "prometheus", tmp_path)
    studies.run_command("status", "--study=absent", expected_error="there is no study 'absent'")

    assert studies.lung.get_status(TIMEOUT).federation == "test/lung"
    operators = studies.lung, studies.cluster.operator
    assert [x.get_status(TIMEOUT).settings.rounds.max_staleness for x in operators] == [1, 2]
    jobs = json.loads((tmp_path / "prometheus.yml").read_text())["scrape_configs"]
    assert {job["static_configs"][0]["labels"]["federation"] for job in jobs} == {
        "test",
        "test/lung",
    }


def test_pilot_runs_a_bundle_on_its_roster_alone(studies, tmp_path):
    directories = [studies.enroll_site(["xray"]) for _ in range(4)]
    rows = "".join(f"{directory.name},xray\n" for directory in directories[:3])
    (roster_path := tmp_path / "pilot.csv").write_text(f"name,modalities\n{rows}")
    (code_directory := tmp_path / "code").mkdir()
    (code_directory / "train.py").write_text(TRAINING_SCRIPT)
    (studies.cluster.federation_directory / "sites").symlink_to(directories[0].parent)
    offset = f"--port-offset={studies.cluster.reserve_port_offset()}"
    studies.run_command("study", "create", "pilot", *studies.inputs, "--sites", roster_path, offset)

    options = "--entry=train.py", "--roster", roster_path, "--study=pilot"
    studies.run_command("cluster", "run", code_directory, *options)

    with Operator(studies.cluster.federation_directory, study="pilot") as pilot:
        expected_names = {directory.name for directory in directories[:3]}
        assert pilot.get_record(1, TIMEOUT).ledger.updates_by_site.keys() == expected_names
        assert {site.name for site in pilot.get_registry(TIMEOUT).sites} == expected_names
    assert {line.record.study for line in read_log(directories[0])} == {"pilot"}
    studies.run_command("study", "archive", "pilot", "--force")


def test_creation_refuses_what_a_further_study_cannot_do(studies, tmp_path):
    config_path, model_path = studies.inputs
    (masked_path := tmp_path / "masked.toml").write_text(
        config_path.read_text() + "[secure_aggregation]\nenabled = true\n"
    )
    (roster_path := tmp_path / "roster.csv").write_text("name,modalities\nunknown,xray\n")

    for arguments, expected_error in [
        (("masked", masked_path, model_path), "only the default study can use secure_aggregation"),
        (("pilot", *studies.inputs, "--sites", roster_path), "'unknown' are revoked or not"),
        (("default", *studies.inputs), "exists"),
    ]:
        studies.run_command("study", "create", *arguments, expected_error=expected_error)


def test_rotation_reaches_a_site_that_is_only_in_a_further_study(tmp_path):
    with TwoStudies(tmp_path) as studies:
        directories = [studies.add_site(is_in_default=False) for _ in range(3)]
        operator, clients = studies.cluster.operator, studies.open_clients(directories, "lung")
        operator.rotate_authority(TIMEOUT)

        def is_ready():
            for client in clients:
                client.fetch_version(timeout=TIMEOUT)
            status = operator.get_authority_status(TIMEOUT)
            return not (status.outdated_sites or status.outdated_nodes)

        wait_until(is_ready, TIMEOUT)
        operator.retire_authority(TIMEOUT)
        close_clients(clients)

        clients = studies.open_clients(directories, "lung")
        assert_commits_mean(studies.lung, clients[0], submit_updates(clients, 0))
