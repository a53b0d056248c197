"""A round's timing and the daily traffic, from known transfers and from a real cluster."""

import json
import re

import numpy as np
import pytest

from blockfed import Client
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from blockfed.protocol.monitoring import Phase, TransferSpans
from blockfed.server.coordinator.rules.slow_links import list_delay_alerts
from blockfed.server.monitoring.traffic.summary import Commit, Transfers, summarize_round
from blockfed.testing import LocalCluster
from tests.control.harness import run_command
from tests.dashboard.test_monitoring import fetch_page
from tests.support import wait_until, write_init_inputs

CONFIG = """
name = "timing"
rounds = { min_contributors = 1, duration_seconds = 3600 }
cluster = { chunk_bytes = 65536, batch_delay_seconds = 0.02 }
encodings = { upload = "int8", download = "int8" }
blocks = [{ name = "all", tensors = ["*"] }]
"""
STEP_BYTES = 1 << 20  # one byte for each value, and a few scales
TIMEOUT = 120
MACHINES = ("a", "b", "c")
SITES = [f"site-{index}" for index in range(20)]


def build_transfers(get_interval, sites=SITES):
    transfers = Transfers()
    for machine in MACHINES:
        starts, ends = zip(*(get_interval(site, machine) for site in sites), strict=True)
        spans = TransferSpans(
            sites=tuple(sites),
            start_ages_seconds=tuple(1000.0 - time for time in starts),
            end_ages_seconds=tuple(1000.0 - time for time in ends),
            byte_counts=(100,) * len(sites),
        )
        transfers.add_spans(machine, spans, now=1000)
    return transfers


def summarize_uploads(uploads, downloads=None, acceptance_times=None):
    commit = Commit(7, SITES, acceptance_times or {}, 198, 200, unix_time=5200)
    return summarize_round(commit, uploads, downloads or Transfers())


def test_phases_start_at_the_first_counted_upload():
    def get_upload(site, _machine):
        return (50, 60) if site == "refused" else (100, 101 + SITES.index(site))

    timing = summarize_uploads(
        build_transfers(get_upload, [*SITES, "refused"]),
        build_transfers(lambda *_: (201, 204), SITES[:5]),
        dict.fromkeys(SITES[:10], 130),
    )

    assert {phase: tuple(dict(times).values()) for phase, times in timing.phases.items()} == {
        Phase.UPLOAD_STARTED: (20, 0, 0, 0),
        Phase.UPLOADED: (20, 10, 18, 20),
        Phase.ACCEPTED: (20, 30, 100, 100),
        Phase.DOWNLOAD_STARTED: (5, 101, 101, 101),
        Phase.DOWNLOADED: (5, 104, 104, 104),
    }
    assert (timing.started_at, timing.committed_seconds, timing.total_seconds) == (5100, 100, 104)
    assert (timing.uploaded_bytes, timing.downloaded_bytes) == (21 * 300, 5 * 300)
    assert [site.name for site in timing.slowest_sites] == SITES[:-6:-1]


def test_slow_machine_is_named_and_no_site_is_blamed():
    uploads = build_transfers(lambda _, machine: (100, 160 if machine == "b" else 105), SITES[:2])

    timing = summarize_uploads(uploads)

    assert (timing.slowest_machine.name, timing.slowest_machine.delay_seconds) == ("b", 55)
    assert all(uploads.find_server_limits().values())
    assert "machine b delayed the typical site by 55 s" in list_delay_alerts(timing, 7)[0]
    assert not list_delay_alerts(timing, 9)


def test_only_a_site_that_outlasts_the_burst_is_blamed():
    uploads = build_transfers(lambda site, _: (100, 190 if site == "site-3" else 110))

    timing = summarize_uploads(uploads)

    assert [site for site, x in uploads.find_server_limits().items() if not x] == ["site-3"]
    assert not list_delay_alerts(timing, 7)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory, generator = tmp_path_factory.mktemp("cluster"), np.random.default_rng(0)
    inputs = write_init_inputs(directory, CONFIG, {"w": np.zeros(STEP_BYTES, np.float32)})
    with LocalCluster(*inputs, directory, 1, 2, partitionable=False) as cluster:
        error = run_command(cluster, "round", "timing", expected_status=2)
        assert "no round has been measured" in error
        with Client(cluster.enroll_site("a")) as first, Client(cluster.enroll_site("b")) as second:
            for clients in ([first, second], [first]):
                for client in clients:
                    base = client.fetch_version(timeout=TIMEOUT)
                    trained = {"w": generator.standard_normal(STEP_BYTES, np.float32)}
                    client.submit_update(base, trained, {"all": 1}, timeout=TIMEOUT)
                cluster.close_round(TIMEOUT)
        yield cluster


def read_json(cluster, *arguments):
    return json.loads(run_command(cluster, *arguments, "--json"))


def test_each_round_has_its_own_sites_and_bytes(cluster):
    first, second = (
        read_json(cluster, "round", "timing", "1"),
        read_json(cluster, "round", "timing"),
    )

    assert [first[f"{name}_bytes"] / STEP_BYTES for name in ("uploaded", "downloaded")] == (
        pytest.approx([2, 1], rel=0.05)
    )
    assert [phase["site_count"] for phase in first["phases"].values()] == [2, 2, 2, 1, 1]
    assert first["phases"]["uploaded"]["last_seconds"] <= first["committed_seconds"]
    assert (second["version_number"], second["downloaded_bytes"]) == (2, 0)
    assert [site["name"] for site in second["slowest_sites"]] == ["a"]
    assert "Version committed" in run_command(cluster, "round", "timing", "1")
    assert "version 9 has no" in run_command(cluster, "round", "timing", "9", expected_status=2)


def test_usage_prices_what_leaves_the_servers(cluster):
    usage = read_json(cluster, "usage", "--days", "2", "--price-per-gb", "1000")

    total = usage["total"]
    assert total["received_from_sites_bytes"] / STEP_BYTES == pytest.approx(3, rel=0.1)
    assert total["sent_to_sites_bytes"] >= STEP_BYTES
    assert total["sent_within_region_bytes"] >= 2 * STEP_BYTES  # the replica stores two versions
    assert total["cost"] == pytest.approx(total["sent_to_sites_bytes"] / 1e6)
    assert {row["study"] for row in usage["rows"]} == {"default"}
    assert "Cost" not in run_command(cluster, "usage")


def test_metrics_and_the_dashboard_show_the_round(cluster):
    cluster.operator.get_round_timing(timeout=TIMEOUT)

    pages = [
        fetch_page(cluster.federation_directory, n.address, "/metrics")[1] for n in cluster.nodes
    ]
    view = cluster.operator.call(GET_DASHBOARD, SiteFilter(), TIMEOUT).regions["timing"]

    counts = re.findall(r'blockfed_received_bytes_total{peer="site"} (\S+)', "".join(pages))
    assert sum(map(float, counts)) / STEP_BYTES == pytest.approx(3, rel=0.1)
    assert 'blockfed_round_phase_seconds{phase="uploaded",share="0.9"}' in "".join(pages)
    assert "Round 2 took" in view


def test_timing_and_traffic_outlast_the_leader(cluster):
    timing = cluster.operator.get_round_timing(1, TIMEOUT)
    received_bytes = read_json(cluster, "usage")["total"]["received_from_sites_bytes"]

    cluster.replicas[0].kill()
    cluster.replicas[0].start()

    assert cluster.operator.get_round_timing(1, TIMEOUT) == timing
    assert read_json(cluster, "usage")["total"]["received_from_sites_bytes"] == received_bytes
    wait_until(lambda: cluster.operator.get_round_timing(timeout=TIMEOUT).version_number == 2)
