"""Publication, approval and `site run` on a real cluster."""

import json
import random
import shutil

import pytest

from blockfed import Client, RefusalReason, RequestError, UpdateRefusedError
from blockfed.bundles.bundle import MAX_BUNDLE_BYTES
from blockfed.errors import EXPECTED_ERROR_STATUS
from blockfed.protocol.activity import GET_DASHBOARD, SiteFilter
from blockfed.protocol.code.endpoints import PUBLISH_BUNDLE, Publication
from blockfed.protocol.control import GET_SNAPSHOT
from blockfed.protocol.rpc import Empty
from blockfed.server.cluster.backup import write_backup
from blockfed.server.coordinator.records import CODE_PREFIX
from blockfed.server.coordinator.rules.code_bundles import MAX_RETAINED_COUNT
from blockfed.server.replica.etcd_copies import read_prefix_copy
from blockfed.site.code.store import CodeStore
from tests.code_delivery.harness import (
    TIMEOUT,
    WAITING_SCRIPT,
    build_bundle,
    build_waiting_bundle,
    read_events,
    run_site,
    trust_signer,
)
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.control.test_restore import move_data_aside, wait_for_etcd_copies
from tests.support import run_blockfed, wait_until

TRAINING_SCRIPT = """
import os, sys
from blockfed import Client
from model import STEP

with Client(os.environ["BLOCKFED_SITE_DIRECTORY"]) as client:
    base = client.fetch_version()
    print("started", STEP, os.getpid(), file=open(sys.argv[1], "a"), flush=True)
    while not base.is_final:
        client.submit_update(base, {k: v + STEP for k, v in base.tensors.items()}, {"trunk": 1})
        base = client.wait_for_version(base.number)
"""


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        cluster.operator.change_settings({"rounds.min_contributors": 1}, TIMEOUT)
        yield cluster


def write_code(directory, step):
    directory.mkdir(exist_ok=True)
    (directory / "train.py").write_text(TRAINING_SCRIPT)
    (directory / "model.py").write_text(f"STEP = {step}\n")
    return directory


def publish_code(cluster, directory, *options):
    output = run_command(
        cluster, "code", "publish", directory, "--entry=train.py", "--json", *options
    )
    return json.loads(output)["digest"]


def run_locally(*arguments):
    result = run_blockfed(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def get_site_code(cluster):
    [site] = json.loads(run_command(cluster, "site", "list", "--json"))
    return site["code_digest"], site["code_state"]


def wait_for_update(cluster):
    wait_until(lambda: cluster.operator.get_status(TIMEOUT).update_counts["accepted"], TIMEOUT)


def test_site_follows_approvals_signatures_and_the_study(cluster, tmp_path):
    site, events_path, key_path = cluster.enroll_site("a"), tmp_path / "events", tmp_path / "key"
    with run_site(site, "--launcher", "env A=1", "--", events_path) as process:
        first = publish_code(cluster, write_code(tmp_path / "code", 1))
        wait_until(lambda: get_site_code(cluster) == (None, "awaiting_approval"), TIMEOUT)
        assert "+STEP = 1" in run_locally("site", "code", "show", site)
        assert not events_path.exists()
        run_locally("site", "code", "approve", site, first.upper())
        wait_for_update(cluster)
        cluster.close_round()
        wait_for_update(cluster)

        second = publish_code(cluster, write_code(tmp_path / "code", 2))
        wait_until(lambda: get_site_code(cluster) == (first, "awaiting_approval"), TIMEOUT)
        review = json.loads(run_locally("site", "code", "show", site, "--json"))
        assert (review["previous_digest"], review["changes"]) == (first, {"model.py": "changed"})
        assert "| awaiting approval |" in run_command(cluster, "version", "card", "1")
        assert "awaiting_approval" in run_command(cluster, "site", "list")
        address, site_filter = cluster.replicas[0].address, SiteFilter(text="awaiting")
        view = cluster.operator.call_replica(address, GET_DASHBOARD, site_filter, TIMEOUT)
        assert f"{first[:12]}</span>; the current bundle is awaiting" in view.regions["sites"]
        assert "awaiting approval (1)" in view.regions["study"]

        trust_signer(
            site, json.loads(run_locally("code", "keygen", key_path, "--json"))["public_key"]
        )
        run_command(cluster, "code", "sign", second, "--key", key_path)
        wait_until(lambda: read_events(events_path) == ["started 1", "started 2"], TIMEOUT)
        cluster.close_round()
        wait_for_update(cluster)

        number = cluster.operator.finish_study(TIMEOUT)
        wait_until(lambda: get_site_code(cluster) == (None, "approved"), TIMEOUT)
        wait_until(lambda: not any(CodeStore(site).jobs_directory.iterdir()), TIMEOUT)
        start_count = len(read_events(events_path))
        cluster.operator.resume_study(TIMEOUT)
        wait_for_update(cluster)
        assert len(read_events(events_path)) == start_count + 1

    assert process.returncode == 0
    card = cluster.operator.build_model_card(number, timeout=TIMEOUT)
    assert {(x.digest, x.update_count, x.is_bundle) for x in card.scripts} == {
        (first, 2, True),
        (second, 1, True),
    }
    commands = [x.command for x in cluster.operator.list_actions(TIMEOUT) if "code" in x.command]
    assert commands == ["code publish", "code publish", "code sign"]


def test_job_of_a_killed_supervisor_saves_before_the_next_starts(cluster, tmp_path):
    site, events_path = cluster.enroll_site("a"), tmp_path / "events"
    cluster.operator.publish_code(bundle := build_waiting_bundle("a"), timeout=TIMEOUT)
    CodeStore(site).approve_bundle(bundle.digest)
    with run_site(site, "--", events_path) as process:
        wait_until(lambda: read_events(events_path), TIMEOUT)
        (hold_path := tmp_path / "events.hold").touch()
        process.kill()

    with run_site(site, "--", events_path):
        wait_until(lambda: "waiting for the end" in (site / "run.log").read_text(), TIMEOUT)
        hold_path.unlink()
        wait_until(lambda: len(read_events(events_path)) == 3, TIMEOUT)

    assert read_events(events_path) == ["started a", "saved a"] * 2


def test_reviewer_signs_offline_before_the_publication(cluster, tmp_path):
    site, code, key_path = cluster.enroll_site("a"), tmp_path / "code", tmp_path / "key"
    build_bundle(WAITING_SCRIPT).write_files(code)
    federation_id = json.loads(run_command(cluster, "code", "list", "--json"))["federation_id"]
    trust_signer(site, json.loads(run_locally("code", "keygen", key_path, "--json"))["public_key"])
    digest = run_locally("code", "publish", code, "--entry=train.py", "--dry-run").split()[-1]
    for name, value in [("right", federation_id), ("wrong", "control:00")]:
        options = ["--key", key_path, "--federation", value, "--output", tmp_path / name]
        run_locally("code", "sign", digest, *options)

    assert publish_code(cluster, code, "--signature", tmp_path / "right") == digest
    error = run_command(
        cluster, "code", "add-signature", tmp_path / "wrong", expected_status=EXPECTED_ERROR_STATUS
    )

    assert "is not valid" in error
    assert json.loads(run_locally("site", "code", "show", site, "--json"))["is_approved"]
    run_locally("site", "code", "revoke", site, digest)
    assert "It is not approved" in run_locally("site", "code", "show", site)
    run_command(cluster, "code", "export", digest, "--output", tmp_path / "export")
    assert (tmp_path / "export" / "train.py").read_text() == WAITING_SCRIPT
    assert run_blockfed("code", "keygen", key_path).returncode == EXPECTED_ERROR_STATUS
    assert "64 hexadecimal" in run_blockfed("site", "code", "approve", site, digest[:12]).stderr


def test_setting_refuses_updates_of_other_code(cluster, monkeypatch):
    early, late, current = map(cluster.enroll_site, ["early", "late", "current"])
    cluster.operator.publish_code(bundle := build_bundle("# current"), timeout=TIMEOUT)
    submit_increment(early, {"trunk": 1})
    run_command(cluster, "config", "set", "rounds.require_current_bundle=true")

    for digest in ("", build_bundle("# old").digest):
        monkeypatch.setenv("BLOCKFED_BUNDLE_DIGEST", digest)
        with pytest.raises(UpdateRefusedError, match=bundle.digest) as caught:
            submit_increment(late, {"trunk": 1})
        assert caught.value.reason is RefusalReason.UNEXPECTED_CODE
    monkeypatch.setenv("BLOCKFED_BUNDLE_DIGEST", bundle.digest)
    submit_increment(current, {"trunk": 1})

    ledger = cluster.operator.get_record(cluster.close_round(), TIMEOUT).ledger
    assert {update.site for update in ledger.updates} == {"early", "current"}


def test_servers_verify_a_publication_and_bound_what_they_retain(cluster):
    operator, bundles = cluster.operator, [build_bundle(f"# {n}") for n in range(21)]
    publication = Publication(digest=bundles[0].digest, archive=bundles[1].encode_archive())
    with pytest.raises(RequestError, match="does not have the digest"):
        operator.call(PUBLISH_BUNDLE, publication, TIMEOUT)

    for bundle in (*bundles, bundles[-1], bundles[5]):
        operator.publish_code(bundle, timeout=TIMEOUT)

    digests = [bundle.digest for bundle in operator.list_code(TIMEOUT).bundles]
    assert digests == [bundle.digest for bundle in (*bundles[1:5], *bundles[6:], bundles[5])]
    keys = operator.call(GET_SNAPSHOT, Empty(), TIMEOUT).values
    assert sum(key.startswith(CODE_PREFIX) for key in keys) == MAX_RETAINED_COUNT
    assert sum(action.command == "code publish" for action in operator.list_actions(TIMEOUT)) == 22
    with pytest.raises(RequestError, match="no longer retained"):
        operator.fetch_code(bundles[0].digest, TIMEOUT)


def test_largest_bundle_survives_the_loss_of_the_leader(tmp_path):
    bundle = build_bundle("", table=random.Random(0).randbytes(MAX_BUNDLE_BYTES))
    with create_cluster(tmp_path) as cluster:
        site = cluster.enroll_site("a")
        cluster.operator.publish_code(bundle, timeout=TIMEOUT)

        cluster.get_leader().kill()
        run_locally("site", "code", "show", site, "--output", tmp_path / "review", "--timeout=90")

    assert (tmp_path / "review" / "table").read_bytes() == bundle.contents["table"]


@pytest.mark.parametrize("has_survivor", [False, True])
def test_restore_keeps_the_bundles(cluster, tmp_path, has_survivor):
    operator, replica, key_path = cluster.operator, cluster.replicas[0], tmp_path / "key"
    saved, later = build_bundle("# saved"), build_bundle("# later")
    run_locally("code", "keygen", key_path)
    operator.publish_code(saved, timeout=TIMEOUT)
    write_backup(operator, tmp_path / "backup", TIMEOUT)
    operator.publish_code(later, timeout=TIMEOUT)
    cluster.close_round()
    run_command(cluster, "code", "sign", later.digest, "--key", key_path)
    expected = operator.list_code(TIMEOUT).bundles[: 1 + has_survivor]
    wait_for_etcd_copies(cluster)
    wait_until(lambda: len(read_prefix_copy(replica.data_directory, CODE_PREFIX)) == 2, TIMEOUT)
    survivor = move_data_aside(cluster, tmp_path / "survivor")

    options = ["--survivor", survivor] * has_survivor + ["--data", replica.data_directory]
    run_locally("restore", tmp_path / "backup", replica.directory, "--highest-version=1", *options)
    shutil.rmtree(survivor)
    for node in cluster.nodes:
        node.start()

    assert operator.list_code(TIMEOUT).bundles == expected
    for bundle in (saved, later)[: 1 + has_survivor]:
        assert operator.fetch_code(bundle.digest, TIMEOUT) == bundle


def test_trial_runs_a_directory_as_a_bundle_under_a_launcher(cluster, tmp_path):
    (roster := tmp_path / "sites.csv").write_text("name,modalities\na,xray")
    cluster.operator.change_settings({"stopping.max_rounds": 1}, TIMEOUT)
    code = write_code(tmp_path / "code", "int(__import__('os').environ['STEP'])")
    options = ["--entry=train.py", "--roster", roster, "--launcher=env STEP=3"]

    run_command(cluster, "cluster", "run", code, tmp_path / "events", *options)

    [update] = cluster.operator.get_record(1, TIMEOUT).ledger.updates
    assert update.script_digest == cluster.operator.list_code(TIMEOUT).bundles[-1].digest
    with Client(cluster.federation_directory / "sites" / "a") as client:
        assert client.fetch_version(timeout=TIMEOUT).tensors["trunk"][0] == 3
