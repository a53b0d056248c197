import asyncio
import csv
import io
import json
import time
from datetime import timedelta

import numpy as np
import pytest

from blockfed import Client, UpdateRefusedError
from blockfed.client.token import decode_token
from blockfed.errors import BlockfedError
from blockfed.operator.invitation import invite_sites
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.errors import RequestError
from blockfed.protocol.membership import LIST_SITES, REVOKE_SITE, SiteName
from blockfed.protocol.rpc import Empty
from blockfed.site import enrollment
from tests.operations.harness import run_command, start_cluster, submit_delta


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with start_cluster(tmp_path_factory.mktemp("enrollment")) as cluster:
        yield cluster


def invite_site(cluster, name, validity=timedelta(days=1)):
    entries = [RosterEntry(name=name, modalities=("report",))]
    return decode_token(dict(invite_sites(cluster.operator, entries, validity, 30))[name])


def join_site(invitation, directory):
    asyncio.run(enrollment.enroll_site(invitation, directory, 30))
    return directory


def revoke_site(cluster, name):
    cluster.operator.call(REVOKE_SITE, SiteName(name=name), 30)


def test_site_that_joins_by_command_is_counted_and_keys_are_private(cluster):
    run_command(cluster, "site", "invite", "st-anne", "-m", "Report, xray")
    run_command(cluster, "site", "join", "tokens/st-anne.token", "st-anne")
    assert "Joined" in run_command(cluster, "site", "join", "tokens/st-anne.token", "st-anne")

    with Client(cluster.directory / "st-anne") as client:
        submission = submit_delta(client, 1, "encoder.xray", "xray")
        cluster.close_round()
        assert submission.wait(30).counted_blocks == ["encoder.xray"]
    paths = [*cluster.directory.rglob("*.pem"), *cluster.directory.rglob("*.token")]
    assert {path.stat().st_mode & 0o777 for path in paths} == {0o600}
    site_key = (cluster.directory / "st-anne/credential.pem").read_text().splitlines()[2]
    assert [path.parent.name for path in paths if site_key in path.read_text()] == ["st-anne"]
    assert not [path for node in cluster.workers for path in node.directory.rglob("ca-key.pem")]


def test_join_survives_a_lost_reply_and_the_token_works_for_no_other_key(
    cluster, tmp_path, monkeypatch
):
    invitation, request = invite_site(cluster, "retrying"), enrollment._request_certificate

    async def lose_reply(*arguments):
        await request(*arguments)
        raise TimeoutError

    with monkeypatch.context() as patch:
        patch.setattr(enrollment, "_request_certificate", lose_reply)
        with pytest.raises(TimeoutError):
            join_site(invitation, tmp_path / "first")
    leader = cluster.get_leader()
    leader.kill()
    leader.start()

    with pytest.raises(RequestError, match=r"forbidden.*already used"):
        join_site(invitation, tmp_path / "second")
    with Client(join_site(invitation, tmp_path / "first")) as client:
        assert client.get_modalities(30) == ("report",)


def test_repeated_join_fails_if_the_cluster_lacks_the_enrollment(cluster, tmp_path):
    join_site(invitation := invite_site(cluster, "forgotten"), tmp_path)
    revoke_site(cluster, "forgotten")

    with pytest.raises(RequestError, match="ask the operator for a new one"):
        join_site(invitation, tmp_path)


def test_concurrent_uses_of_one_token_enroll_one_key(cluster, tmp_path):
    invitation = invite_site(cluster, "raced")

    async def join_concurrently():
        joins = (enrollment.enroll_site(invitation, tmp_path / str(i), 30) for i in range(8))
        return await asyncio.gather(*joins, return_exceptions=True)

    assert [str(result) for result in asyncio.run(join_concurrently())].count("raced") == 1


def test_replaced_revoked_and_expired_tokens_are_refused(cluster, tmp_path):
    replaced, revoked = invite_site(cluster, "late"), invite_site(cluster, "late")
    with pytest.raises(RequestError, match="replaced by a newer one"):
        join_site(replaced, tmp_path)
    revoke_site(cluster, "late")
    with pytest.raises(RequestError, match="revoked"):
        join_site(revoked, tmp_path)
    with pytest.raises(BlockfedError, match="the token expired at"):
        join_site(invite_site(cluster, "late", timedelta(seconds=-1)), tmp_path)


def test_join_never_overwrites_the_key_of_another_site(cluster, tmp_path):
    key = (join_site(invite_site(cluster, "owner"), tmp_path) / "credential.pem").read_bytes()

    with pytest.raises(BlockfedError, match="holds the key of site 'owner'"):
        join_site(invite_site(cluster, "other"), tmp_path)

    assert (tmp_path / "credential.pem").read_bytes() == key


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["invite", "../x", "-m", "xray"], "site name '../x' is not 1 to 64 ASCII"),
        (["invite", "x", "-m", "mri"], "unknown modality 'mri'"),
        (["invite", "x"], "give --modalities, from report, xray"),
        (["update", "absent", "-m", "xray"], "there is no site 'absent'"),
        (["update", "x", "--weight-multiplier", "nan"], "weight_multiplier"),
        (["revoke", "absent"], "there is no site 'absent'"),
        (["join", "blockfed1:abc", "x"], "pass a file that holds the token"),
        (["join", "../federation.toml", "x"], "a token starts with"),
    ],
)
def test_invalid_command_names_the_cause(cluster, arguments, expected_message):
    assert expected_message in run_command(cluster, "site", *arguments, expected_status=2)


def test_enrolled_name_cannot_be_invited_in_any_letter_case(cluster):
    cluster.enroll_site("taken", ["report"])

    with pytest.raises(RequestError, match="already enrolled"):
        invite_site(cluster, "taken")
    with pytest.raises(RequestError, match="only in letter case"):
        invite_site(cluster, "Taken")


def test_roster_invites_only_new_sites_when_it_is_applied_again(cluster):
    roster_path = cluster.directory / "roster.csv"
    rows = [f"r{index:03},report xray,1.5\n" for index in range(151)]
    roster_path.write_text("".join(["name,modalities,weight_multiplier\n", *rows[:150]]))
    run_command(cluster, "site", "invite", "--roster", roster_path, "-o", "roster")
    revoke_site(cluster, "r001")
    roster_path.write_text(roster_path.read_text() + rows[150])

    output = run_command(cluster, "site", "invite", "--roster", roster_path, "--json")

    assert list(json.loads(output.splitlines()[0])) == ["r150"]
    assert "Skipped r001, which is revoked." in output
    run_command(cluster, "site", "join", "roster/r149.token", "r149")
    invite_site(cluster, "1e5")
    listed_rows = list(csv.reader(io.StringIO(run_command(cluster, "site", "list", "--csv"))))
    assert "'1e5" in [row[0] for row in listed_rows]
    assert ["r149", "enrolled", "report xray", "1.5", "no"] in listed_rows


def test_running_client_follows_an_update(cluster):
    with Client(cluster.enroll_site("growing", ["report"])) as client:
        assert set(client.fetch_version(site_blocks_only=True).tensors) == {"trunk", "report"}
        with pytest.raises(UpdateRefusedError, match="block_not_permitted"):
            submit_delta(client, 1, "encoder.xray", "xray")

        run_command(cluster, "site", "update", "growing", "-m", "xray", "--weight-multiplier", 3)

        assert set(client.fetch_version(site_blocks_only=True).tensors) == {"trunk", "xray"}
        assert client.get_modalities() == ("xray",)
        submit_delta(client, 2, "encoder.xray", "xray")
        ledger = cluster.operator.get_record(cluster.close_round()).ledger
    assert ledger.updates_by_site["growing"].weight_factor == 3


def test_revocation_drops_the_accepted_update_and_the_name_can_join_again(tmp_path):
    with start_cluster(tmp_path, replica_count=1, close_when_complete=True) as cluster:
        directories = [join_site(invite_site(cluster, name), tmp_path / name) for name in "abc"]
        invite_site(cluster, "never-joins")
        with Client(directories[0]) as a, Client(directories[1]) as b:
            honest, suspect = submit_delta(a, 1), submit_delta(b, 9)

            run_command(cluster, "site", "revoke", "b")
            with pytest.raises(RequestError, match="revoked"):
                suspect.wait(30)
            time.sleep(0.5)
            assert a.fetch_version().number == 0  # site c is still awaited
            revoke_site(cluster, "c")

            assert honest.wait(30).version_number == 1
            np.testing.assert_array_equal(a.fetch_version().tensors["trunk"], 1)

            join_site(invite_site(cluster, "b"), directories[1])
            with pytest.raises(RequestError, match="revoked"):
                b.fetch_version(timeout=30)  # still holds the old key
            with Client(directories[1]) as new_b:
                submission = submit_delta(new_b, 3)
                submit_delta(a, 1)
                assert submission.wait(30).version_number == 2
            np.testing.assert_array_equal(a.fetch_version().tensors["trunk"], 3)
        states = {
            site.name: site.state for site in cluster.operator.call(LIST_SITES, Empty()).sites
        }
    assert states == {"a": "enrolled", "b": "enrolled", "c": "revoked", "never-joins": "invited"}
