"""The checker verifies the separate weights and thresholds of parameters and buffers."""

import pytest

from blockfed.testing.history.events import Outcome
from tests.faults.test_history_checker import ModelServer

BLOCK, PARAMETER = "trunk", "trunk.weight"


def list_violations(trainer_count, parameter_indexes, held_indexes=()):
    """Commit 4 updates, of which `parameter_indexes` are in the parameters. K is 2."""
    server = ModelServer()
    updates = [server.submit_update(index, [BLOCK]) for index in range(4)]
    for update in updates[trainer_count:]:
        event = server.events[update.sequence]
        server.events[update.sequence] = event.replace(buffer_only_blocks=frozenset([BLOCK]))
    values = server.versions[-1][0][PARAMETER]
    if parameter_indexes:
        values = server.aggregate_updates(BLOCK, [updates[i] for i in parameter_indexes])[PARAMETER]
    server.commit_version(updates, edit=lambda tensors, _: tensors.update({PARAMETER: values}))
    held_sites = {updates[index].actor for index in held_indexes}
    server.events = [
        event.replace(counted_blocks=frozenset(), held_blocks=frozenset([BLOCK]))
        if isinstance(event, Outcome) and event.actor in held_sites
        else event
        for event in server.events
    ]
    return {violation.promise for violation in server.list_violations()}


@pytest.mark.parametrize(
    ("trainer_count", "parameter_indexes", "held_indexes", "expected_promises"),
    [
        pytest.param(2, [0, 1], [], set(), id="k_trainers"),
        pytest.param(0, [], [], set(), id="no_trainer"),
        pytest.param(1, [], [0], set(), id="held_parameters"),
        pytest.param(2, [0, 1, 2], [], {"P3"}, id="frozen_site_in_parameters"),
        pytest.param(1, [0], [], {"P4"}, id="parameters_advance_below_k"),
        pytest.param(2, [], [0, 1], {"P4"}, id="parameters_held_at_k"),
        pytest.param(3, [0, 1], [], {"P6"}, id="trainer_in_buffers_only"),
        pytest.param(1, [], [], {"P7"}, id="held_delta_reported_as_counted"),
    ],
)
def test_checker_decodes_buffer_only_updates(
    trainer_count, parameter_indexes, held_indexes, expected_promises
):
    assert list_violations(trainer_count, parameter_indexes, held_indexes) == expected_promises
