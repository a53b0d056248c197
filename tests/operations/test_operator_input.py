"""Rosters apply whole or not at all, and a site's text stays text."""

import pytest

from blockfed import Client
from blockfed.errors import ConfigurationError
from blockfed.operator.invitation import is_invitation_expired
from blockfed.operator.operator import Operator
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.announcements import ReplicaAddresses
from tests.operations.harness import run_command, start_cluster
from tests.support import wait_until

TIMEOUT_SECONDS = 120


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("input"), replica_count=1, worker_count=1) as c:
        yield c


def get_sites(cluster):
    return {site.name: site for site in cluster.operator.get_registry(TIMEOUT_SECONDS).sites}


def apply_roster(cluster, names, *options, expected_status=0):
    path = cluster.directory / "sites.csv"
    path.write_text("name,modalities\n" + "".join(f"{name},xray\n" for name in names))
    arguments = "site", "invite", "--roster", path, *options
    return run_command(cluster, *arguments, expected_status=expected_status)


def test_fault_after_the_first_batch_invites_nobody(cluster, monkeypatch):
    apply_roster(cluster, ["St-Anne"])
    sites, names = get_sites(cluster), [f"clinic-{index}" for index in range(120)]

    output = apply_roster(cluster, [*names, "st-anne"], expected_status=2)
    assert "line 122: site 'st-anne' differs from site 'St-Anne'" in output
    assert get_sites(cluster) == sites

    entries = [RosterEntry(name=name) for name in names]
    with pytest.raises(ConfigurationError, match="are not among"):
        cluster.operator.invite_sites([*entries, RosterEntry(name="z", modalities=("ecg",))])
    monkeypatch.setattr("blockfed.model.capacity.MAX_SITE_COUNT", 110)
    with pytest.raises(ConfigurationError, match="above the limit of 110"):
        cluster.operator.invite_sites(entries)
    assert get_sites(cluster) == sites


def test_error_names_the_invited_sites_whose_tokens_were_not_written(cluster, tmp_path):
    (tmp_path / "second.token").mkdir()
    names = "first", "second", "third"

    output = apply_roster(cluster, names, "--output", tmp_path, expected_status=2)

    assert "'second', 'third' are invited without a token" in " ".join(output.split())
    run_command(cluster, "site", "invite", "third", "--modalities=xray", "--output", tmp_path)
    assert (tmp_path / "third.token").is_file()


def test_new_token_keeps_the_settings_of_an_expired_invitation(cluster):
    apply_roster(cluster, ["lab"], "--valid-days=1e-9")
    cluster.operator.update_site("lab", is_read_only=True, weight_multiplier=0.5)
    wait_until(lambda: is_invitation_expired(get_sites(cluster)["lab"]))

    assert "its row differs" in apply_roster(cluster, ["lab"])

    site = get_sites(cluster)["lab"]
    assert (site.is_read_only, site.weight_multiplier) == (True, 0.5)
    assert not is_invitation_expired(site)


def test_new_token_counts_as_informed_of_the_addresses(cluster):
    cluster.operator.announce_replicas(TIMEOUT_SECONDS)
    apply_roster(cluster, ["informed"])

    assert "informed" not in cluster.operator.announce_replicas(TIMEOUT_SECONDS)


def test_metric_name_is_printed_as_text(cluster):
    site = cluster.enroll_site("reporter")
    with Client(site) as client:
        version = client.fetch_version(timeout=TIMEOUT_SECONDS)
        client.report_evaluation(version, {"f1\x1b[2J\nforged": 0.5}, 100, timeout=TIMEOUT_SECONDS)
    cluster.close_round()

    for arguments in ("version", "show", 0), ("version", "compare"), ("site", "log", site):
        output = run_command(cluster, *arguments)
        assert r"f1\x1b[2J\nforged" in output
        assert "\x1b" not in output


def test_announcement_lists_an_idle_named_operator(cluster, tmp_path, monkeypatch):
    operator = cluster.operator
    with monkeypatch.context() as patch:  # as if it had been added before a replica moved
        patch.setattr(ReplicaAddresses, "digest", "earlier")
        operator.add_operator("idle", tmp_path / "idle", timeout=TIMEOUT_SECONDS)
    operator.add_operator("new", tmp_path / "new", timeout=TIMEOUT_SECONDS)
    names = operator.announce_replicas(TIMEOUT_SECONDS)
    assert [name for name in names if name.startswith("operator/")] == ["operator/idle"]

    with Operator(tmp_path / "idle") as idle:
        idle.refresh_directory(TIMEOUT_SECONDS)

    assert "operator/idle" not in operator.announce_replicas(TIMEOUT_SECONDS)
