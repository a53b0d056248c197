"""`blockfed simulate` against real clusters."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path

import pytest

from blockfed.simulation.population import build_sites
from blockfed.simulation.workload import load_workload, resize_sites, scale_workload
from blockfed.site.rounds import UPLOAD_SAFETY_FACTOR
from blockfed.testing import LocalCluster
from blockfed.testing.ports import HOST, PortReservations

SMALL_TUVARA = ("tuvara", "--sites", "12", "--scale", "0.001")
DEADLINE_WORKLOAD = """
site_count = 9
blocks = [
    { name = "trunk", parameter_count = 20_000 },
    { name = "rare", parameter_count = 20_000, modalities = ["rare"] },
]
modalities.rare = { site_count = 2 }
cluster.chunk_bytes = 8192
rounds = { close = "deadline", duration_seconds = 6, max_staleness = 1, arrival = [0.1, 0.2] }
links = { median_mbit_per_second = 10, round_trip_ms = [5, 20] }
faults = [
    { kind = "crash", site_count = 1, modality = "rare" },
    { kind = "slow", site_count = 1, upload_rounds = [1.1, 1.1] },
    { kind = "offline", site_count = 1, offline_rounds = [1, 1] },
    { kind = "offline", site_count = 1, offline_rounds = [2, 2] },
]
"""


@pytest.fixture
def start_simulation():
    with contextlib.ExitStack() as stack:

        def start_process(*arguments):
            command = [sys.executable, "-m", "blockfed", "simulate", "--json", *map(str, arguments)]
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
            process = stack.enter_context(subprocess.Popen(command, text=True, **pipes))
            stack.callback(process.terminate)
            return process

        yield start_process


@pytest.fixture
def cluster(tmp_path, start_simulation):
    paths = read_output(start_simulation(*SMALL_TUVARA, "--write-federation", tmp_path)).split()
    with LocalCluster(*paths, tmp_path / "cluster", worker_count=3, partitionable=False) as cluster:
        yield cluster


@pytest.mark.parametrize("name", ["federation.toml", "model.safetensors"])
def test_inputs_of_another_federation_are_not_replaced(tmp_path, start_simulation, name):
    (tmp_path / name).write_text("original")

    _, errors = start_simulation(*SMALL_TUVARA, "--write-federation", tmp_path).communicate()

    assert "is not a simulation's" in errors
    assert [path.read_text() for path in tmp_path.iterdir()] == ["original"]


def read_output(process):
    output, errors = process.communicate()
    assert process.returncode == 0, errors
    return output


def read_report(process):
    return json.loads(read_output(process).splitlines()[-1])


def read_error(process):
    _, errors = process.communicate()
    assert process.returncode != 0
    assert "Traceback" not in errors
    return errors


def test_local_run_reports_verified_rounds(start_simulation):
    report = read_report(start_simulation(*SMALL_TUVARA, "--rounds", 2, "--workers", 2))

    assert report["verified"]
    assert report["verified_every_element"]
    assert report["site_count"] == report["counted_site_count"] == 12
    # Thousands of parameters times sites, for the trunk and the five modalities.
    expected_bytes = 4000 * (60 * 12 + 116 * 12 + 89 * 9 + 30 * 4 + 102 * 3 + 203 * 5)
    assert 0.68 * expected_bytes < report["uploaded_bytes"] < 0.73 * expected_bytes
    assert 0.65 * expected_bytes < report["downloaded_bytes"] < 0.73 * expected_bytes  # steps
    assert 0 < report["turnaround_p99_seconds"] <= report["turnaround_max_seconds"]
    assert report["server_cpu_seconds"] > 0
    assert report["site_cpu_seconds"] > 0
    assert report["worker_peak_rss_bytes"] > 10**7
    assert [figures["version_number"] for figures in report["rounds"]] == [1, 2]


def test_deadline_run_verifies_stale_refused_resumed_and_held_updates(start_simulation, tmp_path):
    (path := tmp_path / "workload.toml").write_text(DEADLINE_WORKLOAD)

    report = read_report(start_simulation(path, "--workers", 2, "--replicas", 1))

    assert report["verified"]
    assert report["on_time_site_count"] == 6
    assert report["all_on_time_sites_counted"]
    assert [figures["stale_site_count"] for figures in report["rounds"]] == [0, 2, 0]
    assert [figures["refused_site_count"] for figures in report["rounds"]] == [0, 0, 1]
    assert 0.65 < report["downloaded_bytes"] / (6 * 80_000) < 0.75  # the held block is not fetched
    assert 0 < report["deadline_to_commit_seconds"] < 6
    assert report["min_duty_cycle"] <= report["median_duty_cycle"] < 0.4


def test_masked_shards_verify_sums_and_the_hold_of_a_dominated_block(start_simulation, tmp_path):
    (path := tmp_path / "workload.toml").write_text('extends = "tuvara"\nexample_count_sigma = 2')
    sites = build_sites(resize_sites(load_workload(str(path)), 12))
    blocks = {name for site in sites for name in site.example_counts}
    counts = [[site.example_counts.get(name, 0) for site in sites] for name in blocks]
    assert {max(values) > 0.8 * sum(values) for values in counts} == {False, True}
    arguments = path, *SMALL_TUVARA[1:], "--secure-aggregation"
    paths = read_output(start_simulation(*arguments, "--write-federation", tmp_path)).split()

    with (
        LocalCluster(*paths, tmp_path / "cluster", 1, 2, partitionable=False) as cluster,
        contextlib.closing(PortReservations()) as ports,
    ):
        arguments += "--rounds", 2, "--federation", cluster.federation_directory
        arguments += "--site-processes", 1, "--driver", f"{HOST}:{ports.reserve_port()}"
        follower = start_simulation(*arguments, "--shard", "1/2")
        report = read_report(start_simulation(*arguments, "--shard", "0/2"))
        read_output(follower)

    assert report["verified_every_element"]
    assert report["counted_site_count"] == 12


def test_continuous_run_uploads_before_the_deadline(start_simulation, tmp_path):
    # An upload takes 0.6 s of 12 s, and a pause 0.16 s for each block.
    workload = DEADLINE_WORKLOAD.replace("per_second = 10", "per_second = 0.75")
    workload = workload.replace("duration_seconds = 6", "duration_seconds = 12")
    (path := tmp_path / "workload.toml").write_text(workload + "pause_seconds_per_gigabyte = 2000")

    report = read_report(
        start_simulation(path, "--continuous", "--rounds", 2, "--workers", 2, "--replicas", 1)
    )

    assert report["verified"]
    assert report["on_time_site_count"] == 6
    assert report["all_on_time_sites_counted"]
    for figures in report["rounds"]:
        assert figures["deadline_margin_seconds"] + 0.5 < figures["upload_lead_seconds"]
        assert 0.94 < figures["min_duty_cycle"] < figures["median_duty_cycle"] < 1
    # A site's lead follows its last upload, which a slow machine lengthens.
    first, second = report["rounds"]
    upload_seconds = first["upload_lead_seconds"] - first["deadline_margin_seconds"]
    assert first["upload_lead_seconds"] < 6
    assert second["upload_lead_seconds"] < UPLOAD_SAFETY_FACTOR * upload_seconds + 4


def test_run_survives_the_loss_of_the_leader_and_a_worker(start_simulation, cluster):
    leader = cluster.get_leader()
    process = start_simulation(
        *SMALL_TUVARA,
        *("--links", "tuvara-day", "--rounds", 2, "--federation", cluster.federation_directory),
    )
    while not cluster.operator.get_status(60).update_counts.get("uploading"):
        assert process.poll() is None

    leader.kill()
    cluster.workers[0].kill()

    report = read_report(process)
    assert report["verified"]
    assert report["counted_site_count"] == 12
    assert min(figures["server_cpu_seconds"] for figures in report["rounds"]) > 0
    assert report["replica_peak_rss_bytes"] > 10**7
    assert report["turnaround_max_seconds"] > report["slowest_link_seconds"] / 2 > 0


def test_shards_merge_into_one_report_and_a_later_run_reuses_their_sites(start_simulation, cluster):
    arguments = (*SMALL_TUVARA, "--rounds", 1, "--federation", cluster.federation_directory)
    with contextlib.closing(PortReservations()) as ports:
        shard_arguments = ("--site-processes", 1, "--driver", f"{HOST}:{ports.reserve_port()}")
        follower = start_simulation(*arguments, *shard_arguments, "--shard", "1/2")
        report = read_report(start_simulation(*arguments, *shard_arguments, "--shard", "0/2"))
        read_output(follower)

    assert report["verified"]
    assert (report["counted_site_count"], report["site_process_count"]) == (12, 2)
    assert read_report(start_simulation(*arguments))["rounds"][0]["version_number"] == 2
    assert "or encodings differ" in read_error(start_simulation(*arguments, "--scale", 0.002))


def test_wrong_weight_on_the_server_fails_the_run(start_simulation, cluster):
    directory = cluster.federation_directory
    modalities = ["report", "xray", "ecg", "mri", "pathology"]
    cluster.operator.enroll_sites(
        {"simulated-00000": modalities}, directory / "simulated-sites", weight_multiplier=1.01
    )

    process = start_simulation(*SMALL_TUVARA, "--rounds", 1, "--federation", directory)

    output, errors = process.communicate()
    assert process.returncode != 0
    assert json.loads(output)["verified"] is False
    assert "verification failed: version 1, block fusion" in errors


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("--scale", "0"), "not a positive number"),
        (("--shard", "2/2"), "expected INDEX/COUNT"),
        (("--shard", "0/2"), "needs --federation and --driver"),
        (("--site-cores", "9999"), "core 9999 is not available"),
        (("--links", "tuvara"), "has no [links] table"),
    ],
)
def test_invalid_option_names_the_cause(start_simulation, arguments, expected_message):
    assert expected_message in read_error(start_simulation(*SMALL_TUVARA, *arguments))


def test_documented_workload_file_is_valid(start_simulation, tmp_path):
    path = Path(__file__).parents[2] / "examples" / "workload.toml"

    read_output(start_simulation(path, "--write-federation", tmp_path))

    assert (tmp_path / "model.safetensors").stat().st_size > 4 * 2_500_000


@pytest.mark.parametrize(("encoding", "ratio"), [("int8", 3.8), ("int4", 7.45), ("ternary", 14.98)])
def test_lossy_encoding_reduces_the_bytes_of_every_round(start_simulation, encoding, ratio):
    options = ("--rounds", 4, "--encoding", encoding, "--site-processes", 2)
    workload = scale_workload(resize_sites(load_workload("tuvara"), 12), 0.001, None)
    float32_bytes = sum(site.update_bytes for site in build_sites(workload))

    report = read_report(start_simulation(*SMALL_TUVARA, *options))

    assert report["verified_every_element"]
    for figures in report["rounds"]:
        assert ratio < float32_bytes / figures["uploaded_bytes"] < ratio + 0.1
        assert ratio < float32_bytes / figures["downloaded_bytes"] < ratio + 0.1


def test_global_workload_counts_the_bytes_between_regions(start_simulation):
    arguments = "tuvara-global", "--sites", "20", "--scale", "0.004", "--rounds", "1"
    report, model_bytes = json.loads(read_output(start_simulation(*arguments))), 0.004 * 2.4e9

    assert report["verified"]
    assert 2 * model_bytes < report["cross_region_bytes"] < 6 * model_bytes
    assert report["uploaded_bytes"] > 6 * model_bytes
    site_counts = {name: r["site_count"] for name, r in report["rounds"][0]["regions"].items()}
    assert site_counts == {"us": 11, "eu": 6, "asia": 3}
