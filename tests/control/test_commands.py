import csv
import io
import json
import time

import pytest

from blockfed import Client, UpdateRefusedError
from blockfed.cli.output import format_csv_cell
from blockfed.operator.audit import BrokenChainError, list_actions, verify_history, walk_chain
from blockfed.protocol import control
from blockfed.protocol.errors import RequestError
from tests.control.harness import create_cluster, run_command, submit_increment
from tests.support import wait_until


@pytest.fixture
def cluster(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        yield cluster


def change_settings(cluster, values):
    return cluster.operator.call(control.CHANGE_SETTINGS, control.SettingsChange(values=values), 60)


def get_latest_number(cluster):
    return cluster.operator.get_status(60).latest.number


def test_contributions_list_shares_and_held_blocks(cluster):
    submit_increment(cluster.enroll_site("1e5", ["xray"]), {"trunk": 30, "encoder.xray": 5})
    submit_increment(cluster.enroll_site("st-anne"), {"trunk": 10})
    cluster.close_round()
    cluster.close_round()

    output = run_command(cluster, "audit", "contributions", "--from=0", "--csv")

    columns = ("version", "block", "site", "example_count", "share", "hold_reason")
    assert [[row[name] for name in columns] for row in csv.DictReader(io.StringIO(output))] == [
        ["1", "trunk", "'1e5", "30", "0.75", ""],
        ["1", "trunk", "st-anne", "10", "0.25", ""],
        ["1", "encoder.xray", "'1e5", "5", "0", "too_few_contributors"],
    ]


@pytest.mark.parametrize("text", ["=1+1", "+1", "-1", "@a", "\t=1", "007", "MARCH1", "true"])
def test_csv_cells_that_a_spreadsheet_would_convert_are_escaped(text):
    assert format_csv_cell(text) == f"'{text}"


def test_k_and_s_change_without_a_restart(cluster):
    site = cluster.enroll_site("only", ["xray"])
    submit_increment(site, {"trunk": 1, "encoder.xray": 1})
    assignments = ["rounds.min_contributors=1", "modalities.xray.min_contributors=2"]
    run_command(cluster, "config", "set", *assignments, "rounds.max_norm_ratio=inf")
    cluster.close_round()
    with Client(site) as client:
        base = client.fetch_version(timeout=60)
        assert base.block_revisions == {"trunk": 1, "encoder.xray": 0}

        cluster.close_round()
        change_settings(cluster, {"rounds.max_staleness": 0})
        with pytest.raises(UpdateRefusedError, match="stale_base_version"):
            client.submit_update(base, base.tensors, {"trunk": 1}, timeout=60)

    actions = json.loads(run_command(cluster, "audit", "actions", "--json"))
    assert [action["sequence"] for action in actions] == list(range(5))
    assert actions[-1]["arguments"] == {"values": {"rounds.max_staleness": 0}}


def test_an_invalid_change_names_its_cause_and_changes_nothing(cluster):
    settings = cluster.operator.get_status(60).settings
    for key, value, expected_message in [
        ("rounds.min_contributors", 0, "rounds.min_contributors: Input should be greater"),
        ("rounds.min_contributor", None, "rounds.min_contributor: unknown key"),
        ("cluster.chunk_bytes", 512, "cannot be changed"),
        ("modalities.mri.min_contributors", 2, "not among"),
    ]:
        with pytest.raises(RequestError, match=expected_message):
            change_settings(cluster, {"rounds.max_staleness": 5, key: value})

    assert cluster.operator.get_status(60).settings == settings
    assert list_actions(cluster.operator, 60) == []


def test_a_paused_round_stays_open_past_a_shortened_deadline(cluster):
    run_command(cluster, "round", "pause")
    cluster.operator.call(control.SET_PAUSED, control.PauseRequest(is_paused=True), 60)
    change_settings(cluster, {"rounds.duration_seconds": 0.2})
    time.sleep(1)
    assert get_latest_number(cluster) == 0

    run_command(cluster, "round", "resume")

    wait_until(lambda: get_latest_number(cluster) >= 3, 60)
    commands = [action.command for action in list_actions(cluster.operator, 60)]
    assert commands == ["round pause", "config set", "round resume"]


def test_a_pinned_version_outlives_retention(cluster, tmp_path):
    change_settings(cluster, {"rounds.min_contributors": 1, "retention.initial_version": False})
    site = cluster.enroll_site("only")
    run_command(cluster, "version", "pin", 0)
    for _ in range(3):
        submit_increment(site, {"trunk": 1})
        cluster.close_round()

    assert cluster.operator.get_status(60).retained_versions == (0, 2, 3)
    assert cluster.operator.export_version(tmp_path / "0.safetensors", 0, timeout=60) == 0
    assert "no longer retained" in run_command(cluster, "version", "pin", 1, expected_status=2)
    run_command(cluster, "version", "unpin", 0)
    assert cluster.operator.get_status(60).retained_versions == (2, 3)


def test_walk_chain_detects_a_changed_ledger(cluster, monkeypatch):
    cluster.close_round()
    cluster.close_round()
    records = [cluster.operator.get_record(number) for number in range(3)]
    records[1] = records[1].replace(ledger_json=records[0].ledger_json)
    monkeypatch.setattr(cluster.operator, "get_record", lambda number, _: records[number])

    with pytest.raises(BrokenChainError, match="version 1"):
        list(walk_chain(cluster.operator, records[2].id, 60))


def test_audit_checks_each_record_once_and_in_bounded_requests(cluster, monkeypatch):
    for _ in range(4):
        cluster.close_round()
    call_replica, numbers_by_request = cluster.operator.call_replica, []

    def record_call(address, endpoint, request, timeout):
        if endpoint is control.CHECK_STORAGE and request.versions:
            numbers_by_request.append([version.number for version in request.versions])
        return call_replica(address, endpoint, request, timeout)

    monkeypatch.setattr(cluster.operator, "call_replica", record_call)
    monkeypatch.setattr("blockfed.operator.audit.MAX_ITEMS_PER_CHECK", 2)

    assert not any(verify_history(cluster.operator, 60).faults.values())
    assert numbers_by_request == [[4], [3, 2], [1, 0]]
