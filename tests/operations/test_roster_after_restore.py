"""A roster readmits no revoked site, even if a restore has lost its credential."""

import json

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


def test_roster_skips_a_later_site_that_a_named_operator_has_revoked(tmp_path):
    (roster := tmp_path / "sites.csv").write_text("name,modalities\nlate,xray\nother,xray\n")
    arguments = "site", "invite", "--roster", roster, "--json", "--output", tmp_path / "tokens"
    with create_cluster(tmp_path, replica_count=1) as cluster:
        run_command(cluster, "operator", "add", "ann", tmp_path / "named", "--role", "operator")
        write_backup(cluster.operator, tmp_path / "backup", TIMEOUT)
        run_command(cluster, *arguments)
        with Operator(tmp_path / "named") as operator:
            operator.revoke_sites(["late"], TIMEOUT)
        move_data_aside(cluster, tmp_path / "lost")
        restore_cluster(cluster, 5)
        with Operator(tmp_path / "named") as operator:
            operator.get_status(TIMEOUT)

        assert set(json.loads(run_command(cluster, *arguments))) == {"other"}
