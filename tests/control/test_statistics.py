"""The data check on a running cluster."""

import json

import numpy as np
import pytest

from blockfed import BlockfedError, Client, report_statistics
from blockfed.site.privacy.egress_log import read_log
from blockfed.site.privacy.mask_setup import set_policy_value
from blockfed.site.privacy.policy import write_default_policy
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import run_blockfed

TIMEOUT = 60
SITE_SIZES = {"a": 100, "b": 140, "c": 200, "scaled": 120}
PIXELS = {name: np.random.default_rng(size).random(size) for name, size in SITE_SIZES.items()}
PIXELS["scaled"] *= 255


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("statistics")) as cluster:
        cluster.sites = {name: cluster.enroll_site(name, ["xray"]) for name in SITE_SIZES}
        for name, size in SITE_SIZES.items():
            labels = ["yes", "no"] if name != "c" else ["1", "0"]
            features = {"pixel": PIXELS[name], "label": labels * (size // 2)}
            with Client(cluster.sites[name]) as client:
                client.report_statistics({"xray": size}, features, timeout=TIMEOUT)
        yield cluster


def test_operator_sees_pooled_values_and_outlying_sites(cluster):
    check = json.loads(run_command(cluster, "statistics", "--json"))

    pixels, pooled = np.concatenate(list(PIXELS.values())), check["features"]["pixel"]
    assert pooled["mean"] == pytest.approx(pixels.mean())
    assert pooled["standard_deviation"] == pytest.approx(pixels.std())
    assert check["features"]["label"]["cells"] == {"yes": 180, "no": 180, "0": 100, "1": 100}
    outliers = {(outlier["site"], outlier["feature"]) for outlier in check["outliers"]}
    assert outliers == {("scaled", "pixel"), ("c", "label")}
    assert "scaled" in run_command(cluster, "statistics")
    assert "no: 50, yes: 50" in run_command(cluster, "statistics", "--site=a")


@pytest.mark.parametrize(("min_examples", "hold_reason"), [(361, "too_few_examples"), (360, None)])
def test_forecast_agrees_with_the_next_round(cluster, min_examples, hold_reason):
    settings = {"modalities.xray.has_tokens": True, "min_examples.trunk": min_examples}
    cluster.operator.change_settings(settings, TIMEOUT)

    forecasts = cluster.operator.get_statistics(TIMEOUT).blocks
    for name, size in SITE_SIZES.items():
        write_default_policy(cluster.sites[name])
        set_policy_value(cluster.sites[name], "min_threshold_examples", 360)
        submit_increment(cluster.sites[name], {"trunk": size, "encoder.xray": size})
    blocks = cluster.operator.get_record(cluster.close_round(), TIMEOUT).ledger.blocks

    assert forecasts["trunk"].example_count == 360  # without the largest site
    expected_reasons = {"trunk": hold_reason, "encoder.xray": "too_few_examples"}
    assert {name: block.hold_reason for name, block in forecasts.items()} == expected_reasons
    assert {name: block.hold_reason for name, block in blocks.items()} == expected_reasons


def test_second_report_does_not_reveal_one_added_example(cluster):
    site = cluster.enroll_site("growing", ["xray"])
    labels = ["yes", "no"] * 50

    reports = [
        report_statistics(site, {"xray": 100}, {"label": labels + ["yes"] * count}, timeout=TIMEOUT)
        for count in (0, 1, 10, 11)
    ]

    assert [report.features["label"].cells["yes"] for report in reports] == [50, 50, 50, 61]
    assert [line.record.statistics for line in read_log(site)] == reports
    assert "features: label" in run_blockfed("site", "log", site).stdout
    stored_report = cluster.operator.get_statistics(TIMEOUT).reports["growing"]
    assert stored_report.features == reports[-1].features
    cluster.operator.revoke_site("growing", TIMEOUT)
    assert cluster.operator.get_statistics(TIMEOUT).reports.keys() == SITE_SIZES.keys()


def test_command_sends_only_the_named_columns(cluster, tmp_path):
    site, path = cluster.enroll_site("table", ["xray"]), tmp_path / "patients.csv"
    rows = [f"p{i}; {40 + i};{'fm'[i % 2]}\r\n" for i in range(40)]
    path.write_text("\ufeffID;Age;Sex\r\n" + "".join(rows) + "\r\n")
    command = "site", "report-statistics", site, path, "--count=xray=40"

    error = run_blockfed(*command, "--feature=sex").stderr
    with pytest.raises(BlockfedError, match="unknown keys 'xary'"):
        report_statistics(site, {"xary": 40}, timeout=TIMEOUT)
    preview = run_blockfed(*command, "--feature=age=60", "--dry-run").stdout
    assert "line 2: 'sex' is not a number" in error
    assert "..60: 20, 60..: 20" in preview
    assert not list(read_log(site))
    assert cluster.operator.get_statistics(TIMEOUT).missing_sites == ("table",)

    run_blockfed(*command, "--feature=age", "--category=sex", check=True)
    features = cluster.operator.get_statistics(TIMEOUT).reports["table"].features
    assert features.keys() == {"age", "sex"}
    assert (features["age"].moments.mean, features["sex"].cells) == (59.5, {"f": 20, "m": 20})
    cluster.operator.revoke_site("table", TIMEOUT)


def test_reports_survive_a_rollback_and_a_failover(cluster):
    expected_check = cluster.operator.get_statistics(TIMEOUT)

    number = cluster.close_round()
    cluster.operator.roll_back(number - 1, TIMEOUT)
    cluster.get_leader().kill()

    assert expected_check.reports
    assert cluster.operator.get_statistics(TIMEOUT) == expected_check
