"""An update reaches only the workers of the regions that the site's policy allows."""

import pytest

from blockfed import Client, ConfigurationError
from blockfed.protocol.persistence import PERSIST_CHUNKS, PERSIST_UPDATE
from blockfed.protocol.regions import GET_REGIONS
from blockfed.protocol.sites import STAGE_CHUNKS, SUBMIT_UPDATE
from blockfed.site.privacy.policy import read_policy
from blockfed.testing import LocalCluster
from blockfed.transport.http.client import HttpNetwork
from tests.privacy.egress.support import (
    CONFIG,
    TIMEOUT,
    build_model,
    intercept_replies,
    read_records,
    submit_update,
)
from tests.support import run_blockfed, wait_until, write_init_inputs

COUNTS = {"encoder": 10}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("regions")
    tensors = {name: tensor.numpy() for name, tensor in build_model().state_dict().items()}
    paths = write_init_inputs(directory, CONFIG, tensors)
    with LocalCluster(*paths, directory, 1, 2, regions=["us", "eu"]) as cluster:
        cluster.enroll_site("absent")  # so that no round is complete
        yield cluster


@pytest.fixture
def uploads(cluster, monkeypatch):
    """The path and the region of each stream of chunks that this process sends."""
    regions, streams = {node.name: node.region for node in cluster.workers}, set()
    upload = HttpNetwork.upload

    async def record_upload(self, address, endpoint, *arguments):
        streams.add((endpoint.path, regions.get(address.node)))
        return await upload(self, address, endpoint, *arguments)

    monkeypatch.setattr(HttpNetwork, "upload", record_upload)
    return streams


def write_policy(site, text):
    (site / "new.toml").write_text(text)
    (site / "new.toml").replace(site / "policy.toml")


def allow_region(site, name):
    write_policy(site, f'allowed_regions = ["{name}"]\nallow_unmasked_sums = true')


@pytest.mark.parametrize("region", ["us", "eu"])
def test_upload_and_persisted_copy_stay_in_the_region_that_the_log_names(site, uploads, region):
    allow_region(site, region)

    with Client(site) as client:
        submit_update(client, COUNTS)

    assert uploads == {(STAGE_CHUNKS.path, region), (PERSIST_CHUNKS.path, region)}
    update, _ = read_records(site)
    expected_text = f"upload of update {update.declaration.update_id} to region {region}"
    assert expected_text in run_blockfed("site", "log", site).stdout


def test_update_waits_in_the_outbox_until_an_unknown_region_is_corrected(cluster, site, uploads):
    allow_region(site, "EU")

    with Client(site) as client:
        with pytest.raises(ConfigurationError, match=r"allowed_regions 'EU'; it has 'eu', 'us'"):
            submit_update(client, COUNTS)
        assert not uploads
        assert not any(cluster.operator.get_status().update_counts.values())
        allow_region(site, "eu")
        submission = submit_update(client, COUNTS)
        cluster.close_round()

        assert submission.wait(TIMEOUT).counted_blocks == ["encoder"]


@pytest.mark.parametrize("endpoint", [SUBMIT_UPDATE, PERSIST_UPDATE], ids=["upload", "persist"])
def test_site_refuses_a_plan_for_another_region(site, uploads, monkeypatch, endpoint):
    allow_region(site, "eu")

    def move_plan(status):
        return status.replace(plan=status.plan and status.plan.replace(region="us"))

    intercept_replies(monkeypatch, PERSIST_UPDATE, move_plan)
    with Client(site) as client:
        if endpoint is SUBMIT_UPDATE:
            intercept_replies(monkeypatch, SUBMIT_UPDATE, move_plan)
            with pytest.raises(ConfigurationError, match="offered workers with region='us'"):
                submit_update(client, COUNTS)
        else:
            submit_update(client, COUNTS)

    assert uploads == (set() if endpoint is SUBMIT_UPDATE else {(STAGE_CHUNKS.path, "eu")})


def test_site_check_names_the_region_of_uploads(site):
    allow_region(site, "eu")

    assert " ms; uploads go to eu" in run_blockfed("site", "check", site).stdout


@pytest.mark.parametrize("value", ["[]", '"eu"', '["e u"]'])
def test_invalid_allowed_regions_are_an_error(tmp_path, value):
    (tmp_path / "policy.toml").write_text(f"allowed_regions = {value}")

    with pytest.raises(ConfigurationError, match="allowed_regions"):
        read_policy(tmp_path)


def test_site_check_reports_a_server_in_an_excluded_region(site):
    write_policy(site, 'allowed_regions = ["eu"]')

    assert "allow_unmasked_sums = true" in run_blockfed("site", "check", site, check=False).stdout


def test_unmasked_update_stays_in_the_outbox_beside_an_excluded_region(cluster, site, uploads):
    write_policy(site, 'allowed_regions = ["eu"]')
    update_counts = cluster.operator.get_status().update_counts
    expected_error = r"servers in 'us'.*secure aggregation.*allow_unmasked_sums = true"

    with Client(site) as client, pytest.raises(ConfigurationError, match=expected_error):
        submit_update(client, COUNTS)
    assert cluster.operator.get_status().update_counts == update_counts
    with Client(site) as client:
        with pytest.raises(ConfigurationError, match=expected_error):
            submit_update(client, COUNTS)
        assert not uploads
        allow_region(site, "eu")
        submission = submit_update(client, COUNTS)
        cluster.close_round()

        assert submission.wait(TIMEOUT).counted_blocks == ["encoder"]


@pytest.mark.parametrize(
    ("server_regions", "cause"),
    [
        (("eu", "us", "asia"), "servers in 'asia'"),
        (("eu", None), "without a known"),
        ((), "without a known"),
    ],
    ids=["excluded region", "server without a region", "no servers"],
)
def test_servers_are_checked_again_before_the_first_chunk(
    site, uploads, monkeypatch, server_regions, cause
):
    write_policy(site, 'allowed_regions = ["eu", "us"]')

    def change_servers(status):
        intercept_replies(monkeypatch, GET_REGIONS, replace_regions)
        return status

    def replace_regions(reply):
        return reply.replace(server_regions=server_regions)

    intercept_replies(monkeypatch, SUBMIT_UPDATE, change_servers)
    with Client(site) as client, pytest.raises(ConfigurationError, match=cause):
        submit_update(client, COUNTS)

    assert not uploads


def test_accepted_update_gets_its_outcome_after_a_region_is_excluded(cluster, site):
    write_policy(site, 'allowed_regions = ["eu", "us"]')
    with Client(site) as client:
        submit_update(client, COUNTS)
    write_policy(site, 'allowed_regions = ["eu"]')
    cluster.close_round()
    assert list(site.glob("outbox/*.json"))

    with Client(site) as client:
        client.fetch_version(timeout=TIMEOUT)
        wait_until(lambda: not list(site.glob("outbox/*.json")))
