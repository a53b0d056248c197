"""The alert for sites whose links are too slow for the rounds."""

import re

import numpy as np
import pytest

from blockfed import Client
from blockfed.model.config import EncodingSettings
from blockfed.server.coordinator.rules.slow_links import SiteLink, list_link_alerts
from blockfed.testing import LocalCluster
from tests.cluster.federation import TIMEOUT, RawSite, add_noise
from tests.operations.proxy import Proxy
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "links"
rounds = { duration_seconds = 3600, min_contributors = 1 }
cluster = { chunk_bytes = 65536, batch_delay_seconds = 0.1 }
blocks = [{ name = "all", tensors = ["*"] }]
"""
VALUE_COUNT = 1 << 17  # of the trained tensor: about 380 kB as lossless, and 35 kB as ternary


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster whose version 1 has the update of a site with 2.4 Mbit/s."""
    directory = tmp_path_factory.mktemp("links")
    values = np.random.default_rng(0).normal(0, 0.04, 4 * VALUE_COUNT).astype(np.float32)
    tensors = {"frozen": values[VALUE_COUNT:], "weight": values[:VALUE_COUNT]}
    inputs = write_init_inputs(directory, CONFIG, tensors)
    with (
        LocalCluster(*inputs, directory, 1, 1, partitionable=False) as cluster,
        Proxy([node.address.port for node in cluster.nodes], bytes_per_second=3e5) as proxy,
    ):
        cluster.operator.pause_rounds(TIMEOUT)
        with Client(cluster.enroll_site("rural")) as client:
            base = client.fetch_version(timeout=TIMEOUT)
        with pytest.MonkeyPatch.context() as patch:
            for name, value in proxy.environment.items():
                patch.setenv(name, value)
            with Client(client.directory) as client:
                tensors["weight"] = add_noise(base, 0, 1e-3)["weight"]
                client.submit_update(base, tensors, {"all": 1}, timeout=TIMEOUT)
                cluster.close_round(TIMEOUT)
        with RawSite(client.directory) as site:
            cluster.layout = site.layout
        cluster.close_round(TIMEOUT)
        cluster.operator.get_round_timing(1, TIMEOUT)  # the leader then has measured the upload
        yield cluster


def test_status_names_a_slow_site_until_its_setting_is_applied(cluster):
    options = "--directory", cluster.federation_directory
    assert not cluster.operator.get_status(TIMEOUT).alerts
    cluster.operator.change_settings({"rounds.duration_seconds": 1}, TIMEOUT)

    output = " ".join(run_blockfed("status", *options, check=True).stdout.split())

    assert "ALERT: sites that miss rounds for lack of bandwidth: 'rural'." in output
    run_blockfed(*re.search("`blockfed (.*)`", output)[1].split(), *options, check=True)
    assert not cluster.operator.get_status(TIMEOUT).alerts


@pytest.mark.parametrize(
    ("kilobytes_per_round", "is_masked", "expected"),
    [
        (900, False, None),  # the frozen tensor does not count
        (600, False, "encodings.upload=lossless,int8"),
        (300, False, "encodings.upload=lossless,int8 encodings.download=int8"),
        (80, False, "encodings.upload=lossless,int8,int4,ternary encodings.download=ternary"),
        (35, False, "encodings.download=ternary rounds.duration_seconds=199"),
        (2150, True, "set encodings.download=ternary"),
    ],
)
def test_alert_proposes_the_most_exact_sufficient_setting(
    cluster, kilobytes_per_round, is_masked, expected
):
    def list_alerts(number):
        record, links = cluster.operator.get_record(number), {"rural": link}
        return list_link_alerts(cluster.layout, record, links, EncodingSettings(), 100, is_masked)

    link = SiteLink((), 1000 * kilobytes_per_round / 80)

    assert [alert.endswith(f"{expected}`") for alert in list_alerts(2)] == [True] * bool(expected)
    assert list_alerts(1) == []  # that round counted the site


def test_init_prints_the_transfer_time_of_each_encoding(tmp_path):
    tensors = {"weight": np.zeros(10**7, np.float32), "base": np.zeros(10**6, np.float32)}
    inputs = write_init_inputs(tmp_path, CONFIG + 'model.constants = ["base"]', tensors)

    output = run_blockfed("init", *inputs, "--directory", tmp_path / "new", check=True).stdout

    assert "2.2 s as lossless, 0.8 s as int8, 0.4 s as int4, 0.2 s as ternary" in output
