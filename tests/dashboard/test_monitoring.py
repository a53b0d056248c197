import http.client
import json
import logging
import re
import socket
import ssl
import struct
import subprocess
import sys
from importlib.resources import files
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families
from tensorboardX.proto.event_pb2 import Event

from blockfed import Client, ConfigurationError
from blockfed.operator.operator import Operator
from blockfed.protocol import activity, control, operators, replicas, sites
from blockfed.protocol.errors import RequestError
from blockfed.protocol.rpc import Empty
from blockfed.server.monitoring.logs import JsonFormatter, TerminalFormatter
from blockfed.server.monitoring.tensorboard import TensorBoardWriter
from blockfed.transport.tls import get_server_name
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import wait_until

METRIC_NAME = "../val loss\n<b>"
EXAMPLE_COUNT = 987_654_321


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("cluster"), replica_count=1) as cluster:
        for name, loss in (("st-anne", 1), ("st-bert", 2)):
            site = cluster.enroll_site(name)
            submit_increment(site, {"trunk": EXAMPLE_COUNT}, {METRIC_NAME: loss})
            with Client(site) as client:
                client.report_evaluation(
                    client.fetch_version(), {METRIC_NAME + " auc": loss / 4}, 1
                )
        cluster.close_round()
        run_command(cluster, "monitoring", "prometheus", cluster.directory / "monitor")
        yield cluster


def fetch_page(directory, address, path):
    context = ssl.create_default_context(cafile=directory / "ca.pem")
    context.load_cert_chain(directory / "credential.pem")
    connection = http.client.HTTPConnection(address.host)
    raw_socket = socket.create_connection((address.host, address.port), timeout=60)
    with context.wrap_socket(raw_socket, server_hostname=get_server_name(address)) as tls_socket:
        connection.sock = tls_socket
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()


def scrape_metrics(cluster, node):
    status, text = fetch_page(cluster.directory / "monitor", node.address, "/metrics")
    assert status == 200
    return {
        (sample.name, *sample.labels.values()): sample.value
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }


def test_nodes_serve_every_metric_that_the_alerts_use(cluster):
    replica_metrics = scrape_metrics(cluster, cluster.replicas[0])
    worker_metrics = scrape_metrics(cluster, cluster.workers[0])

    assert replica_metrics["blockfed_block_revision", "trunk"] == 1
    assert replica_metrics["blockfed_block_consecutive_holds", "encoder.xray"] == 1
    assert replica_metrics["blockfed_evaluation_best_mean", METRIC_NAME + " auc"] == 0.375
    assert worker_metrics["blockfed_staging_budget_bytes", "memory"] > 0
    rules = (files("blockfed.server.monitoring") / "alerts.yml").read_text()
    assert set(re.findall(r"blockfed_\w+", rules)) <= {key[0] for key in replica_metrics}


def test_a_site_cannot_read_other_sites_counts(cluster):
    directory = cluster.directory / "sites" / "st-anne"
    for node in (*cluster.replicas, *cluster.workers):
        assert fetch_page(directory, node.address, "/metrics")[0] == 403
    version = cluster.operator.get_record(1).id
    with Operator(directory) as session:
        for endpoint, request in [
            (activity.GET_DASHBOARD, Empty()),
            (activity.GET_SITE_ACTIVITY, Empty()),
            (control.GET_RECENT_ACTIONS, Empty()),
            (control.GET_SNAPSHOT, Empty()),
            (control.GET_RESTORE_POINT, Empty()),
            (operators.GET_STATUS, Empty()),
            (operators.GET_RECORD, operators.VersionNumber(number=1)),
            (replicas.READ_CHAIN, replicas.ChainRequest(newest=version, max_count=1)),
        ]:
            with pytest.raises(RequestError, match="forbidden"):
                session.call(endpoint, request, 60)
        offer = session.call(sites.GET_VERSION, sites.VersionRequest(), 60).model_dump_json()

    assert not re.search(f"st-bert|{EXAMPLE_COUNT}", offer)
    assert str(EXAMPLE_COUNT) in cluster.operator.get_record(1).ledger_json


def test_the_monitoring_certificate_cannot_read_the_model(cluster):
    directory = cluster.directory / "monitor"
    (directory / "connection.json").write_bytes(cluster.operator.connection.encode())
    digests = cluster.operator.get_record(1).chunk_digests

    with Operator(directory) as session, pytest.raises(RequestError, match="forbidden"):
        session.download_chunks(list(digests), None)


def read_scalars(directory):
    scalars = {}
    for path in directory.glob("events.*"):
        content = path.read_bytes()
        while content:  # each record: its length, a checksum, the event, a checksum
            (size,) = struct.unpack_from("<Q", content)
            event = Event.FromString(content[12 : 12 + size])
            scalars |= {
                (event.step, value.tag): value.simple_value for value in event.summary.value
            }
            content = content[16 + size :]
    return scalars


def test_tensorboard_events_keep_names_as_text(cluster, tmp_path):
    for option in ("--by-site", "--no-by-site"):  # the second export replaces the first
        run_command(cluster, "monitoring", "tensorboard", tmp_path / "events", option)

    (path,) = (path for path in tmp_path.rglob("*") if path.is_file())
    scalars = read_scalars(path.parent)
    assert scalars[1, f"metrics/{METRIC_NAME}"] == 1.5
    assert scalars[1, "contributors/trunk"] == 2
    path.rename(path.with_suffix(".other"))
    with pytest.raises(ConfigurationError, match="not empty"):
        TensorBoardWriter(path.parent)


def test_mlflow_has_a_child_run_for_each_site(cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("MLFLOW_ALLOW_FILE_STORE", "true")
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    mlflow, uri = pytest.importorskip("mlflow"), (tmp_path / "runs").as_uri()

    run_command(cluster, "monitoring", "mlflow", uri)

    client = mlflow.MlflowClient(uri)
    runs = client.search_runs([client.get_experiment_by_name("blockfed").experiment_id])
    key = "metrics/_x2e_./val loss_xa__x3c_b_x3e_"
    values = {run.info.run_name: run.data.metrics.get(key) for run in runs}
    assert values == {"control": 1.5, "st-anne": 1, "st-bert": 2}
    assert sum("mlflow.parentRunId" in run.data.tags for run in runs) == 2
    assert {run.info.status for run in runs} == {"FINISHED"}


def test_tensorboard_follows_a_study_to_its_last_evaluation(tmp_path):
    output = tmp_path / "events"
    with create_cluster(tmp_path, replica_count=1) as cluster:
        command = [
            sys.executable,
            "-m",
            "blockfed",
            "monitoring",
            "tensorboard",
            output,
            "--follow",
        ]
        with subprocess.Popen([*command, "-d", cluster.federation_directory]) as process:
            try:
                cluster.operator.change_settings({"hyperparameters.rate": 0.5}, 60)
                cluster.operator.finish_study(60)
                for name, value in (("anne", 0.25), ("bert", 0.75)):
                    with Client(cluster.enroll_site(name)) as client:
                        client.report_evaluation(client.fetch_version(), {"auc": value}, 1)
                wait_until(lambda: read_scalars(output).get((1, "evaluation/auc")) == 0.5, 60)
                cluster.operator.exclude_report("anne", 1, timeout=60)
                wait_until(lambda: read_scalars(output)[1, "evaluation/auc"] == 0.75, 60)
            finally:
                process.terminate()

    assert process.returncode == 0
    assert read_scalars(output)[1, "hyperparameters/rate"] == 0.5
    assert read_scalars(output / "sites" / "anne") == {(1, "evaluation/auc"): 0.25}


def test_a_node_logs_json_lines(cluster):
    events = [json.loads(line) for line in cluster.replicas[0].read_log().splitlines()]

    assert {"INFO replica-0"} == {
        f"{event['level']} {event['node']}" for event in events if "committed" in event["message"]
    }


def test_a_name_cannot_forge_a_log_line():
    record = logging.makeLogRecord({"msg": "site %s", "args": ("a\nERROR \x1b[2J",)})

    assert TerminalFormatter().format(record) == r"site a\nERROR \x1b[2J"
    (line,) = JsonFormatter("node").format(record).splitlines()
    assert json.loads(line)["message"] == "site a\nERROR \x1b[2J"


def test_health_reports_a_lost_quorum(tmp_path):
    with create_cluster(tmp_path) as cluster:
        nodes = (cluster.replicas[0], cluster.workers[0])

        def get_statuses():
            return [fetch_page(node.directory, node.address, "/health")[0] for node in nodes]

        wait_until(lambda: get_statuses() == [200, 200])
        for replica in cluster.replicas[1:]:
            replica.kill()

        wait_until(lambda: get_statuses() == [503, 503])
        run_command(cluster, "health", expected_status=1)


def test_each_alert_links_a_section_of_the_manual():
    rules = (files("blockfed.server.monitoring") / "alerts.yml").read_text()
    links = re.findall(r"runbook: (.*)#(.*)", rules)

    assert len(links) == rules.count("- alert:")
    for path, anchor in links:
        text = (Path(__file__).parents[2] / path).read_text().lower()
        assert f"# {anchor.replace('-', ' ')}\n" in text
