"""Applies the keys of `config set` to the cluster's state. Pure."""

from collections.abc import Collection, Mapping
from typing import Any

from pydantic import JsonValue, ValidationError

from blockfed.model.config import OptimizerSettings, Settings
from blockfed.model.layout import Layout
from blockfed.model.record import describe_validation_error
from blockfed.protocol.errors import ErrorCode, RequestError
from blockfed.server.coordinator.records import ClusterState
from blockfed.server.coordinator.rules.encodings import replace_encodings

# Their keys are not fixed.
MAPPING_SECTIONS = ("min_examples", "frozen", "has_table", "hyperparameters")
# By section whose keys are SECTION.NAME.KEY: its field of `Settings`.
NAMED_SECTIONS = {"modalities": "modalities", "blocks": "optimizers"}
MIXED_THRESHOLD_KEY = "rounds.min_mixed_examples"


def resolve_mixed_threshold(state: ClusterState, values: Mapping[str, JsonValue]) -> dict[str, int]:
    """Return the setting of `min_mixed_examples` that `values` imply, if any.

    It takes its default on request, and when an equal `min_table_examples` rises, which may have
    capped it. Only its own key lowers it.
    """
    round_values = {key: value for key, value in values.items() if key.startswith("rounds.")}
    old, new = state.settings.rounds, _build_settings(state.settings, round_values).rounds
    default_count = new.default_mixed_examples
    if MIXED_THRESHOLD_KEY in values:
        needs_default = values[MIXED_THRESHOLD_KEY] is None
    else:
        needs_default = old.min_mixed_examples == old.min_table_examples < default_count
    return {MIXED_THRESHOLD_KEY: default_count} if needs_default else {}


def apply_change(
    layout: Layout, state: ClusterState, values: Mapping[str, JsonValue]
) -> ClusterState:
    """Return `state` with the new settings. Only a key in `[retention]` shortens retention.

    It checks no block's name, because a restore repeats the changes with the initial `layout`.
    """
    peak_staleness = 0
    if "retention.recent_versions" not in values:
        # Release 0.1.0 did not store the peak.
        age = state.latest.number - state.oldest_recent_version
        peak_staleness = max(state.peak_staleness, min(age, state.settings.rounds.max_staleness))
    encodings = state.settings.get_encodings(layout.schema.encodings)
    settings = _build_settings(state.settings.replace(encodings=encodings), values)
    state = replace_encodings(layout, state, settings.encodings or encodings)
    settings = settings.replace(encodings=state.settings.encodings)
    return state.replace(settings=settings, peak_staleness=peak_staleness)


def _build_settings(settings: Settings, values: Mapping[str, JsonValue]) -> Settings:
    document: dict[str, Any] = {
        "frozen": {},
        "has_table": {},
        "training": {},
        "optimizers": {},
        "hyperparameters": {},
        "stopping": settings.stopping.model_dump(),
    } | settings.model_dump()
    for key, value in values.items():
        # Only the name of a modality or a block can contain a dot.
        section, _, remainder = key.partition(".")
        table_name, _, name = remainder.rpartition(".")
        if section in MAPPING_SECTIONS:
            table_name, name = "", remainder
        is_known = section in NAMED_SECTIONS or (section in document and section != "optimizers")
        if not is_known or not name or bool(table_name) != (section in NAMED_SECTIONS):
            detail = (
                f"{key!r} cannot be changed; expected rounds.KEY, retention.KEY, "
                "training.KEY, encodings.KEY, frozen.BLOCK, has_table.BLOCK, min_examples.BLOCK, "
                "hyperparameters.NAME, blocks.NAME.KEY or modalities.NAME.KEY"
            )
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        table = document[NAMED_SECTIONS.get(section, section)]
        table = table.setdefault(table_name, {}) if table_name else table
        if value is None and (name in table or section in MAPPING_SECTIONS):
            table.pop(name, None)
        else:
            table[name] = value
    try:
        new = Settings.model_validate(document)
    except ValidationError as error:
        raise RequestError(ErrorCode.BAD_REQUEST, describe_validation_error(error)) from None
    optimizers = {name: table for name, table in new.optimizers.items() if table.model_dump()}
    return new.replace(optimizers=optimizers)


def validate_table_statements(layout: Layout, old: Settings, state: ClusterState) -> None:
    """Raise unless `state` may have the entries of `has_table` that `old` lacks."""
    names = state.settings.has_table.keys() - old.has_table.keys()
    if unknown := sorted(names - layout.blocks.keys()):
        raise RequestError(ErrorCode.BAD_REQUEST, f"the model has no shared blocks {unknown}")


def validate_optimizers(
    layout: Layout, old: Settings, state: ClusterState, keys: Collection[str]
) -> list[str]:
    """Return the blocks whose optimizer the change of `keys` replaces, or raise."""
    new, replaced_names = state.settings, []
    for name in sorted({*old.optimizers, *new.optimizers}):
        if old.optimizers.get(name) == new.optimizers.get(name):
            continue
        if name not in layout.blocks:
            raise RequestError(ErrorCode.BAD_REQUEST, f"the model has no shared block {name!r}")
        block, table = layout.blocks[name].config, new.optimizers.get(name, OptimizerSettings())
        previous = old.optimizers.get(name, OptimizerSettings()).optimizer or block.optimizer
        optimizer = table.optimizer or block.optimizer
        # A rate belongs to the optimizer that was in force when it was set.
        if table.learning_rate is None:
            rate_optimizer = block.optimizer
        else:
            rate_optimizer = optimizer if f"blocks.{name}.learning_rate" in keys else previous
        if [optimizer, rate_optimizer].count("adam") == 1:
            detail = (
                f"a change to or from the optimizer 'adam' needs blocks.{name}.learning_rate: "
                "adam moves each element by about that rate, such as 0.01, and the others by "
                "that multiple of the mean delta, such as 1"
            )
            raise RequestError(ErrorCode.BAD_REQUEST, detail)
        if optimizer != previous:
            replaced_names.append(name)
    return replaced_names
