"""A roster readmits no revoked site, even if a restore has lost its credential."""

import json

import pytest

from blockfed import Operator
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import create_cluster, run_command
from tests.control.test_restore import TIMEOUT, move_data_aside, restore_cluster


def test_roster_skips_the_sites_that_were_revoked_after_the_backup(tmp_path):
    def invite_sites(*arguments):
        options = "--json", "--output", tmp_path / "tokens"
        return set(json.loads(run_command(cluster, "site", "invite", *arguments, *options)))

    (roster := tmp_path / "sites.csv").write_text(
        "name,modalities\nearly,xray\nlate,xray\nreadmitted,xray\n"
    )
    with create_cluster(tmp_path, replica_count=1) as cluster:
        invite_sites("early", "-m", "xray")
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        invite_sites("early", "-m", "xray")  # a new token has a new credential ID
        invite_sites("--roster", roster)
        cluster.operator.revoke_sites(["early", "late", "readmitted"], TIMEOUT)
        invite_sites("readmitted", "-m", "xray")
        move_data_aside(cluster, tmp_path / "lost")
        restore_cluster(cluster, 5)

        assert invite_sites("--roster", roster) == {"readmitted"}
        assert invite_sites("late", "-m", "xray") == {"late"}


def test_named_operator_revokes_no_site_that_was_invited_again(tmp_path):
    (roster := tmp_path / "sites.csv").write_text("name,modalities\nlate,xray\nMayo,xray\n")
    arguments = "site", "invite", "--json", "--output", tmp_path / "tokens"
    with create_cluster(tmp_path, replica_count=1) as cluster:
        revoke_later_sites(cluster, tmp_path, ["late", "mayo"])
        run_command(cluster, *arguments, "late", "-m", "xray")
        restore_with_named_operator(cluster, tmp_path)

        assert json.loads(run_command(cluster, *arguments, "--roster", roster)).keys() == {
            "late",
            "Mayo",
        }


def test_commands_ignore_a_file_that_is_no_site_name(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        run_command(cluster, "site", "invite", "site", "-m", "xray", "-o", tmp_path / "tokens")
        cluster.operator.revoke_sites(["site"], TIMEOUT)
        (cluster.federation_directory / "revoked-sites" / ".DS_Store").touch()

        with Operator(cluster.federation_directory) as operator:
            assert [site.name for site in operator.get_registry(TIMEOUT).sites] == ["site"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
def test_roster_skips_a_later_site_that_a_named_operator_has_revoked(tmp_path):
    (roster := tmp_path / "sites.csv").write_text("name,modalities\nlate,xray\nother,xray\n")
    arguments = "site", "invite", "--roster", roster, "--json", "--output", tmp_path / "tokens"
    with create_cluster(tmp_path, replica_count=1) as cluster:
        revoke_later_sites(cluster, tmp_path, ["late"])
        restore_with_named_operator(cluster, tmp_path)

        assert set(json.loads(run_command(cluster, *arguments))) == {"other"}


def revoke_later_sites(cluster, directory, names):
    """Write a backup, invite `names`, and revoke them as a named operator."""
    run_command(cluster, "operator", "add", "ann", directory / "named", "--role", "operator")
    write_backup(cluster.operator, directory / "backup", TIMEOUT)
    for name in names:
        run_command(cluster, "site", "invite", name, "-m", "xray", "-o", directory / "tokens")
    with Operator(directory / "named") as operator:
        operator.revoke_sites(names, TIMEOUT)


def restore_with_named_operator(cluster, directory):
    move_data_aside(cluster, directory / "lost")
    restore_cluster(cluster, 5)
    with Operator(directory / "named") as operator:
        operator.get_status(TIMEOUT)
