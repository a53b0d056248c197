"""Named versions, model cards, read-only sites, withdrawals and bulk revocation."""

import json
from dataclasses import astuple

import numpy as np
import pytest
from markdown_it import MarkdownIt
from safetensors.numpy import load_file

from blockfed import Client
from blockfed.cli.status import _print_status
from blockfed.client.fetch import VersionUnavailableError
from blockfed.errors import ConfigurationError
from blockfed.operator.roster import RosterEntry, parse_roster
from blockfed.protocol.errors import RequestError, UpdateRefusedError
from blockfed.protocol.versioning import RELEASE
from blockfed.server.cluster.backup import write_backup
from tests.control.harness import (
    CONFIG,
    TIMEOUT_SECONDS,
    create_cluster,
    run_command,
    submit_increment,
)
from tests.support import run_blockfed, write_init_inputs

XRAY = "encoder.xray"
METRIC_NAME = "<b>auc</b> | [x](y) `z` *w*"


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def history(tmp_path_factory):
    """Site c is held in version 2 and counted in 3. Version 5 restores 2, and 7 restores 4."""
    with create_cluster(tmp_path_factory.mktemp("history"), replica_count=1) as cluster:
        sites = {name: cluster.enroll_site(name, ["xray"]) for name in "abc"}
        operator = cluster.operator
        operator.change_settings({"retention.recent_versions": 10})

        def run_round(names, block):
            for name in names:
                submit_increment(sites[name], {block: 10})
            cluster.close_round()

        for names, block in (("ab", "trunk"), ("c", XRAY), ("ac", XRAY), ("ab", "trunk")):
            run_round(names, block)
        operator.roll_back(2)
        run_round("ab", XRAY)
        assert operator.roll_back(4) == 7
        operator.name_version(6, "independent")
        operator.name_version(7, "dependent")
        with Client(sites["a"]) as client:
            client.report_evaluation(
                client.fetch_named_version("independent"), {METRIC_NAME: 0.5}, 20
            )
        yield cluster


def test_influence_follows_holds_bases_and_rollbacks(history):
    influence = history.operator.trace_influence("c")

    assert list(map(astuple, influence.ranges)) == [
        (0, 2, (), ()),
        (3, 3, (XRAY,), ()),
        (4, 4, (XRAY,), ("trunk",)),
        (5, 6, (), ()),
        (7, 7, (XRAY,), ("trunk",)),
    ]
    output = run_command(history, "audit", "influence", "c")
    assert "depend on 'c': dependent." in output
    assert "that does not: 6." in output
    with pytest.raises(ConfigurationError, match="no site 'd'"):
        history.operator.trace_influence("d")


def test_model_card_counts_only_the_lineage(history):
    card = history.operator.build_model_card(6)
    latest_card = json.loads(run_command(history, "version", "card", "--json"))
    anonymous_card = history.operator.build_model_card(6, has_site_names=False)

    assert list(map(astuple, card.lineage)) == [(0, 2, None), (5, 6, 2)]
    for block in card.blocks.values():
        assert list(map(astuple, block.contributors)) == [("a", 1, 10), ("b", 1, 10)]
    assert [row["site"] for row in latest_card["blocks"][XRAY]["contributors"]] == ["a", "c"]
    assert latest_card["blocks"]["trunk"]["example_count"] == 40
    assert anonymous_card.blocks[XRAY].site_count == 2
    assert "| a |" in card.render_markdown()
    assert "| a |" not in anonymous_card.render_markdown()


def test_model_card_keeps_a_metric_name_as_text(history, tmp_path):
    run_command(history, "version", "card", "independent", "-o", tmp_path / "card.md")

    tokens = MarkdownIt().enable("table").parse((tmp_path / "card.md").read_text())
    children = [child for token in tokens for child in token.children or ()]
    assert {child.type for child in children} == {"text"}
    texts = [child.content for child in children]
    assert texts[texts.index(METRIC_NAME) :][:4] == [METRIC_NAME, "0.5", "1", "20"]


def test_status_is_readable_with_long_names_and_many_sites(history, capsys):
    status, block_name = history.operator.get_status(), "encoder." + "pathology_" * 5
    replica = status.replicas["replica-0"].replace(stored_version=None)

    _print_status(
        status.replace(
            seconds_to_deadline=12_000,
            blocks={block_name: status.blocks["trunk"]},
            replicas={"replica-0": replica},
            sites_by_release={RELEASE: [f"site-{i}" for i in range(400)], "0.2.0": ["outdated"]},
        )
    )

    output = capsys.readouterr().out
    for expected in ("closes in 3 h 20 min", block_name, "contributors", "copying", "'outdated'"):
        assert expected in output
    assert "None" not in output
    assert "site-0" not in output


def test_named_version_is_retained_and_fetched_beside_training(cluster, tmp_path):
    operator, site = cluster.operator, cluster.enroll_site("a")
    operator.change_settings({"rounds.min_contributors": 1})
    for number in range(1, 5):
        submit_increment(site, {"trunk": 1})
        cluster.close_round()
        if number == 1:
            run_command(cluster, "version", "name", "1", "clinical-1.0")
    assert operator.get_status().retained_versions == (0, 1, 3, 4)

    def read_site_files():
        return {path: path.read_bytes() for path in site.rglob("*") if path.is_file()}

    with Client(site) as client:
        base, path = client.fetch_version(), tmp_path / "named.safetensors"
        files = read_site_files()
        np.testing.assert_array_equal(
            client.fetch_named_version("clinical-1.0").tensors["trunk"], 1
        )
        assert run_blockfed("fetch", site, "--name", "clinical-1.0", "-o", path).returncode == 0
        np.testing.assert_array_equal(load_file(path)["trunk"], 1)
        assert read_site_files() == files
        client.submit_update(base, {"trunk": base.tensors["trunk"] + 1}, {"trunk": 1})
        cluster.close_round()
        np.testing.assert_array_equal(client.fetch_version().tensors["trunk"], 5)
        with pytest.raises(VersionUnavailableError, match=r"the names are 'clinical-1\.0'"):
            client.fetch_named_version("clinical")

    for number, name, message in (
        (5, "clinical-1.0", "belongs to version 1"),
        (5, "12", "not be an integer"),
        (5, "a/b", "ASCII letters"),
        (2, "deleted", "no longer retained"),
    ):
        with pytest.raises(RequestError, match=message):
            operator.name_version(number, name)
    operator.name_version(5, "clinical-1.0", move=True)
    assert 1 not in operator.get_status().retained_versions
    assert json.loads(run_blockfed("version", "names", "--json", "-d", site).stdout) == {
        "clinical-1.0": 5
    }
    run_command(cluster, "version", "unname", "clinical-1.0")
    assert operator.get_version_names() == {}


def test_read_only_site_evaluates_but_writes_no_block(cluster, tmp_path):
    operator, reader = cluster.operator, tmp_path / "reader"
    entry = RosterEntry(name="reader", modalities=("xray",), is_read_only=True)
    (token_path := tmp_path / "token").write_text(operator.invite_sites([entry])["reader"])
    assert run_blockfed("site", "join", token_path, reader).returncode == 0
    assert parse_roster(run_command(cluster, "site", "list", "--csv"), ["xray"]) == [entry]
    invitations = [a for a in operator.list_actions() if a.command == "site add"]
    assert invitations[-1].arguments["sites"][0].get("is_read_only") is True
    operator.change_settings({"rounds.min_contributors": 1, "rounds.close_when_complete": True})

    with pytest.raises(UpdateRefusedError, match=r"block_not_permitted: .* is read-only"):
        submit_increment(reader, {"trunk": 1})
    submit_increment(cluster.enroll_site("trainer"), {"trunk": 1})
    with Client(reader) as client:
        version = client.wait_for_version(0, timeout=TIMEOUT_SECONDS)  # without the reader's update
        client.report_evaluation(version, {"auc": 0.5}, 10)
    assert operator.get_evaluation(1)["auc"].example_count == 10
    assert [row.site for row in operator.list_contributions(1)] == ["trainer"]

    run_command(cluster, "site", "update", "reader", "--no-read-only")
    operator.update_site("trainer", is_read_only=True)
    submit_increment(reader, {"trunk": 1})
    with Client(reader) as client:
        client.wait_for_version(1, timeout=TIMEOUT_SECONDS)
    assert [row.site for row in operator.list_contributions(2)] == ["reader"]


def test_several_sites_are_revoked_together_or_not_at_all(cluster, tmp_path):
    operator, names = cluster.operator, [f"site-{index:03d}" for index in range(104)]
    sites = operator.enroll_sites(dict.fromkeys(names, ()), tmp_path / "sites")
    for name in names[:4]:
        submit_increment(sites[name], {"trunk": 1})

    with pytest.raises(RequestError, match="no site 'misspelled'"):
        operator.revoke_sites([names[0], "misspelled"])
    assert operator.get_status().site_count == 104
    assert "is dropped" in run_command(cluster, "site", "revoke", *names[2:])

    assert operator.get_status().site_count == 2
    assert [row.site for row in operator.list_contributions(cluster.close_round())] == names[:2]
    actions = [action for action in operator.list_actions() if action.command == "site revoke"]
    assert [action.arguments["names"] for action in actions] == [names[2:102], names[102:]]


def test_names_revocations_and_lineage_span_an_extension_and_a_restore(cluster, tmp_path):
    operator, replica = cluster.operator, cluster.replicas[0]
    sites = [cluster.enroll_site(name) for name in "abc"]
    operator.name_version(0, "initial")
    write_backup(operator, tmp_path / "backup", TIMEOUT_SECONDS)
    config = (
        CONFIG.format(leader_timeout_seconds=3) + '[[blocks]]\nname = "head"\ntensors = ["head"]'
    )
    tensors = {name: np.zeros(8, np.float32) for name in ("trunk", "xray", "head")}
    operator.extend_model(*write_init_inputs(tmp_path, config, tensors))
    for site in sites[1:]:
        submit_increment(site, {"trunk": 1, "head": 1})
    operator.name_version(cluster.close_round(), "extended")
    operator.revoke_sites(["b", "c"])
    operator.rotate_authority()
    assert operator.roll_back(0) == 3
    operator.verify_history(TIMEOUT_SECONDS)  # waits until the replica stores version 3
    for node in cluster.nodes:
        node.kill()
    survivor = replica.data_directory.rename(tmp_path / "survivor")
    options = "--highest-version=3", f"--survivor={survivor}"
    assert run_blockfed("restore", tmp_path / "backup", replica.directory, *options).returncode == 0
    for node in cluster.nodes:
        node.start()
    cluster.wait_until_ready()

    assert operator.rotate_authority() == 1  # only the announcement was lost
    assert operator.get_status().site_count == 1
    with Client(sites[0]) as client:
        assert set(client.fetch_named_version("initial").tensors) == {"trunk", "xray"}
        np.testing.assert_array_equal(client.fetch_named_version("extended").tensors["head"], 1)
        np.testing.assert_array_equal(client.fetch_version().tensors["head"], 0)  # the rollback
    head, card = operator.build_model_card(2).blocks["head"], operator.build_model_card()
    assert (head.first_version, head.site_count) == (1, 2)
    assert [block.site_count for block in card.blocks.values()] == [0, 0, 0]
    assert list(map(astuple, operator.trace_influence("b").ranges)) == [
        (0, 1, (), ()),
        (2, 2, ("head", "trunk"), ()),
        (3, card.number, (), ()),
    ]
