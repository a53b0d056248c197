"""The leader stores no setting that it cannot decode, and sites get each value unchanged."""

import json
import math

import pytest

from blockfed import ConfigurationError, RequestError
from blockfed.model.config import Settings, parse_config
from blockfed.model.hyperparameters import MAX_NESTING_DEPTH
from blockfed.model.ledger import Action, Ledger
from blockfed.protocol.control import CHANGE_SETTINGS, SettingsChange
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.state.audit import check_readable, decode_action
from tests.control.harness import CONFIG, create_cluster
from tests.coordinator.test_store_limits import PARENT


def build_nested_value(depth):
    value = 1
    for _ in range(depth):
        value = [value]
    return value


def test_invalid_hyperparameters_are_refused_and_rounds_continue(tmp_path):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        operator, value = cluster.operator, build_nested_value(MAX_NESTING_DEPTH)
        operator.change_settings({"hyperparameters.x": value}, 60)

        for invalid in ([value], build_nested_value(5000), math.nan, {"a": [math.inf]}, {1, 2}):
            with pytest.raises(ConfigurationError, match=r"hyperparameters\.x"):
                operator.change_settings({"hyperparameters.x": invalid}, 60)
        change = SettingsChange(values={"hyperparameters.x": build_nested_value(196)})
        with pytest.raises(RequestError, match="more than 32 levels"):
            operator.call(CHANGE_SETTINGS, change, 60)

        assert operator.get_record(cluster.close_round()).manifest.hyperparameters == {"x": value}


def test_configuration_file_has_the_same_limit():
    text = CONFIG.format(leader_timeout_seconds=3)

    with pytest.raises(ConfigurationError, match="more than 32 levels"):
        parse_config(f"{text}\n[hyperparameters]\nx = {build_nested_value(33)}")


@pytest.mark.parametrize("depth", [195, 196, 198])
def test_values_that_release_040_stored_are_decoded(depth):
    values = {"hyperparameters.x": (value := build_nested_value(depth))}
    action = Action(created_at=0, actor="operator/a", command="config set", arguments={})
    action = action.replace(arguments={"values": values})
    settings = Settings().replace(hyperparameters={"x": value, "y": 1})
    state = ClusterState(latest=PARENT.id, deadline=0, settings=settings, grant_key="")

    decoded_action, decoded_state = decode_action(action.encode()), state.decode(state.encode())

    check_readable(Ledger(actions=(decoded_action,)), action.command)
    if depth == 195:
        assert (decoded_action, decoded_state) == (action, state)
        return
    assert decoded_state.settings.hyperparameters == {"y": 1}
    assert decoded_action.arguments["unreadable_values"] == {"hyperparameters.x": json.dumps(value)}
    with pytest.raises(RequestError, match="cannot be stored"):
        check_readable(Ledger(actions=(action,)), action.command)
