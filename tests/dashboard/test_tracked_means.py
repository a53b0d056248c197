"""The trackers' series equal the commands' results, and an export replaces only its own files."""

import math

import pytest

from blockfed import Client, ConfigurationError
from blockfed.model.evaluation import MAX_REPORT_DELAY_ROUNDS
from blockfed.server.monitoring.mlflow import open_mlflow_run
from blockfed.server.monitoring.series import Point, SeriesReader
from blockfed.server.monitoring.tensorboard import TensorBoardWriter
from tests.control.harness import create_cluster


def test_followed_series_has_the_results_of_old_versions(tmp_path):
    def read_values():
        points = (point for batch in reader.read_points() for point in batch)
        return {(point.tag, point.number): point.value for point in points}

    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator = cluster.operator
        operator.change_settings({"retention.best_versions": 0, "hyperparameters.mask": 2**2048})
        version = operator.get_record(cluster.close_round()).id
        for name, value in [("a", 0.75), ("b", 0.25), ("c", 80)]:
            with Client(cluster.enroll_site(name)) as client:
                client.report_evaluation(version, {"auc": value}, 10)
        for _ in range(MAX_REPORT_DELAY_ROUNDS + 2):
            cluster.close_round()
        reader = SeriesReader(operator, 0, False, 60)
        values = read_values()
        assert (values["evaluation/auc", 1], values["evaluation_omissions/auc", 1]) == (0.5, 1)
        assert read_values() == {}

        operator.revoke_sites(["b", "c"])
        values = read_values()
        assert (values["evaluation/auc", 1], values["evaluation_omissions/auc", 1]) == (0.75, 0)

        operator.exclude_report("a", 1)
        assert math.isnan(read_values()["evaluation/auc", 1])


def test_tensorboard_export_keeps_another_export(tmp_path):
    TensorBoardWriter(tmp_path / "pilot", "aa").write_points([Point("", "metrics/loss", 1, 1, 0)])

    for directory, federation_id in [(tmp_path, "aa"), (tmp_path / "pilot", "bb")]:
        with pytest.raises(ConfigurationError, match="not of an earlier export"):
            TensorBoardWriter(directory, federation_id)

    assert len(list((tmp_path / "pilot").iterdir())) == 1


@pytest.mark.parametrize("names", [("loss", "loss/train"), ("loss/train", "loss")])
def test_mlflow_file_store_has_a_metric_and_its_prefix(tmp_path, monkeypatch, names):
    monkeypatch.setenv("MLFLOW_ALLOW_FILE_STORE", "true")
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    mlflow, uri = pytest.importorskip("mlflow"), (tmp_path / "runs").as_uri()

    with open_mlflow_run(uri, "experiment", "federation") as write_points:
        write_points([Point("", f"metrics/{name}", 1, i, 0) for i, name in enumerate(names)])

    client = mlflow.MlflowClient(uri)
    (run,) = client.search_runs([client.get_experiment_by_name("experiment").experiment_id])
    assert sorted(run.data.metrics.values()) == [0, 1]
