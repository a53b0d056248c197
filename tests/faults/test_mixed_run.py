"""Fault runs with continuous sites, connection limits and a reader by number."""

import numpy as np
import pytest

from blockfed.model.config import EncodingConfig
from blockfed.testing.faults.plan import Plan
from blockfed.testing.faults.runner import run_faults
from blockfed.testing.history import Probe, check_history
from blockfed.testing.history.events import OBSERVER, READER, ConnectionLimit, Fetch, Rollback
from blockfed.testing.history.index import History
from blockfed.testing.history.probe import STEP_TENSOR
from blockfed.testing.history.steps import check_steps
from blockfed.testing.record import read_events
from tests.faults.harness import remove_data_directories


def test_every_kind_of_site_keeps_training_through_node_faults(tmp_path):
    plan = Plan(probe=Probe(site_count=5, chunk_bytes=65536)).add_mixed_sites()
    schedule = [("kill_leader_and_worker", "sustained"), ("kill_owner_and_backup", "brief")]

    violations = run_faults(tmp_path, plan, schedule)

    remove_data_directories(tmp_path)
    assert violations == []
    events = read_events(tmp_path / "record")
    limited_sites = {event.actor for event in events if isinstance(event, ConnectionLimit)}
    assert limited_sites >= {"continuous-0", "site-3", "site-4"}
    assert sum(event.actor == READER and not event.is_latest for event in events) > 20


@pytest.mark.parametrize(
    ("last_values", "is_rollback", "expected_details"),
    [
        ([[0.5, 0.25, 0.5], [0.5, 0.5, 0]], False, []),
        ([[0, 0, 0], [0, 0, 0]], True, []),
        ([[0.5, 0, 0], [0.75, 0.5, 0]], False, ["version 2 repeats steps [0] of continuous-1"]),
        ([[0.25, 0, 0], [0.5, 0.5, 0]], False, ["version 2 undoes steps [0] of continuous-0"]),
        ([[0.5, 1, 0], [0.5, 0.5, 0]], False, ["the steps in version 2 have weights of sum 1.5"]),
    ],
)
@pytest.mark.parametrize("download", ["float32", "ternary"])
def test_checker_reports_repeated_and_undone_steps(
    last_values, is_rollback, expected_details, download
):
    probe = Probe(continuous_site_count=2, encodings=EncodingConfig(download=download))
    events = [Rollback(actor="operator", target=0, number=2)] if is_rollback else []
    for number, values in enumerate([[[0, 0, 0]] * 2, [[0.5, 0, 0]] * 2, last_values]):
        steps = probe.encode_steps({STEP_TENSOR: np.array(values, np.float32)})
        events.append(Fetch(actor=OBSERVER, number=number, blocks={}, steps=steps))

    violations = check_steps(probe, History(probe, events))

    assert [violation.detail for violation in violations] == expected_details


@pytest.mark.parametrize("is_held", [False, True])
@pytest.mark.parametrize(("weights", "must_hold"), [([1, 0], True), ([0.5, 0.5], False)])
def test_checker_derives_holds_from_the_block_that_needs_one_contributor(
    weights, must_hold, is_held
):
    probe = Probe(continuous_site_count=2)
    old, new = (probe.encode_steps({STEP_TENSOR: np.float32(w)}) for w in ([0, 0], weights))
    first = Fetch(actor=OBSERVER, number=0, blocks={}, steps=old, unheld_steps=old)
    second = first.replace(number=1, steps=old if is_held else new, unheld_steps=new)

    violations = check_steps(probe, History(probe, [first, second]))

    assert [v.promise for v in violations] == ([] if is_held == must_hold else ["P4"])


def test_checker_reports_a_contributor_whose_steps_are_in_only_one_block():
    probe = Probe(continuous_site_count=3)
    old, new, unheld = (
        probe.encode_steps({STEP_TENSOR: np.float32(weights) / 3})
        for weights in ([0, 0, 0], [1, 1, 0], [1, 1, 1])
    )
    first = Fetch(actor=OBSERVER, number=0, blocks={}, steps=old, unheld_steps=old)
    second = first.replace(number=1, steps=new, unheld_steps=unheld)

    [violation] = check_steps(probe, History(probe, [first, second]))

    assert violation.detail == "version 1 advances encoder.steps without steps [0] of continuous-2"


def test_checker_reports_a_connection_limit_that_does_not_exist():
    events = [
        ConnectionLimit(actor="site-0", actual_limit=None),
        ConnectionLimit(actor="site-1", actual_limit=2),
    ]

    details = [v.detail for v in check_history(Probe(), events) if v.promise == "liveness"]

    assert details == ["site-0 adopted a connection limit, but has none"]
