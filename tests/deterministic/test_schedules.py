"""The production roles keep every promise in seeded schedules, and the schedules detect bugs."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

from blockfed.protocol.replicas import LIST_ANCESTORS
from blockfed.server.replica import history
from tests.deterministic.combined import run_combined_schedule
from tests.deterministic.mutations import MUTATIONS, REVALIDATION_MUTATIONS
from tests.deterministic.revalidation import run_revalidation_schedule
from tests.deterministic.schedule import run_schedule

SCHEDULE_COUNT = 200
SEEDS_PER_TEST = 20
MAX_SCHEDULES_PER_MUTATION = 150
MAX_COMBINED_SCHEDULES = 40


@pytest.mark.parametrize("first_seed", range(0, SCHEDULE_COUNT, SEEDS_PER_TEST))
def test_schedules_keep_every_promise(first_seed):
    for seed in range(first_seed, first_seed + SEEDS_PER_TEST):
        result = run_schedule(seed)
        if result.failures:
            pytest.fail(result.format_report(), pytrace=False)


def test_schedules_keep_every_promise_if_replicas_vote_without_old_records(monkeypatch):
    monkeypatch.setattr(history, "RECENT_RECORD_COUNT", 1)
    monkeypatch.setattr(history, "MAX_CHAIN_LENGTH", 1)

    results = [run_schedule(seed) for seed in range(SEEDS_PER_TEST)]

    assert [result.format_report() for result in results if result.failures] == []
    assert any(LIST_ANCESTORS.path in line for r in results for line in r.format_trace())


@pytest.mark.parametrize("first_seed", [0, 8])
def test_combined_schedules_keep_every_promise(first_seed):
    results = [run_combined_schedule(seed) for seed in range(first_seed, first_seed + 8)]

    def list_absent_events():
        return [name for name in results[0].counts if not any(r.counts[name] for r in results)]

    # Any new message changes every schedule, and a voided round occurs in about one of four.
    while list_absent_events() and len(results) < MAX_COMBINED_SCHEDULES:
        results.append(run_combined_schedule(first_seed + len(results)))

    assert {result.seed: result.failures for result in results if result.failures} == {}
    assert list_absent_events() == []


def assert_mutation_is_detected(mutation, run):
    with mutation.apply():
        for seed in range(MAX_SCHEDULES_PER_MUTATION):
            if any(re.search(mutation.expected_failure, failure) for failure in run(seed).failures):
                break
        else:
            pytest.fail(f"no failure matches {mutation.expected_failure!r}")

    assert run(seed).failures == []


@pytest.mark.parametrize("name", MUTATIONS)
def test_schedules_detect_a_removed_invariant(name):
    mutation = MUTATIONS[name]

    assert_mutation_is_detected(
        mutation, lambda seed: run_schedule(seed, mutation.features, mutation.steps)
    )


@pytest.mark.parametrize("name", REVALIDATION_MUTATIONS)
def test_schedules_detect_a_second_validation_of_an_accepted_update(name):
    assert_mutation_is_detected(REVALIDATION_MUTATIONS[name], run_revalidation_schedule)


@pytest.mark.parametrize("seed", [0, 82])
def test_trace_depends_only_on_the_seed(seed):
    run_schedule(seed + 1)  # an earlier schedule must leave nothing behind
    expected_lines = "\n".join(run_schedule(seed).format_trace()).splitlines()

    output = subprocess.check_output(
        [sys.executable, "-m", "tests.deterministic", f"--first-seed={seed}", "--trace"],
        cwd=Path(__file__).parents[2],
        env=os.environ | {"PYTHONHASHSEED": str(seed + 1)},
        text=True,
    )

    assert len(expected_lines) > 500
    assert output.splitlines() == expected_lines
