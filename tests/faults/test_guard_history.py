"""The history checker's knowledge of the guard's holds."""

import pytest

from blockfed.testing.history.checker import check_history
from tests.faults.test_masked_history import PROBE, ModelServer, submit_updates


@pytest.mark.parametrize(
    ("count", "expected"), [(2000, ["P4: version 1 holds trunk with 3 contributors"]), (2001, [])]
)
def test_only_a_count_above_200_medians_justifies_a_hold(count, expected):
    server = ModelServer()
    server.commit_version(submit_updates(server, [count, 10, 10]), lambda *_: [])

    assert list(map(str, check_history(PROBE, server.events))) == expected


@pytest.mark.parametrize("is_first_round_held", [False, True])
def test_outlying_count_justifies_no_hold_after_the_first_round(is_first_round_held):
    server = ModelServer()
    if is_first_round_held:
        server.commit_version(submit_updates(server, [2001, 10, 10]), lambda *_: [])
    else:
        server.commit_version(submit_updates(server, [10, 10, 10]))
    server.commit_version(submit_updates(server, [2001, 10, 10]), lambda *_: [])

    violations = check_history(PROBE, server.events)

    assert list(map(str, violations)) == ["P4: version 2 holds trunk with 3 contributors"]
