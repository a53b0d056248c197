"""How many examples each block needs in a round. See journal/lookup-tables.md.

A layer's gradient is spanned by its inputs, so a step from few examples identifies their tokens
even if the token table is constant.
"""

from collections.abc import Collection
from typing import Annotated, NamedTuple

from blockfed.model.config import DEFAULT_MIN_MIXED_EXAMPLES, ModalityConfig, RoundConfig, Settings
from blockfed.model.record import OMIT_IF_EMPTY, Record
from blockfed.model.schema import Schema, TensorKind

REMEDIES = (
    "A step from fewer examples can reveal their words. To train the block, add sites, train on "
    "more distinct examples in each round, or have the operator lower the threshold with "
    "`blockfed config set min_examples.BLOCK=COUNT`, which is safe only if the sites use DP-SGD "
    "and needs their min_threshold_examples. "
    "In join_continuously, a step's examples count only with "
    "finish_step(example_count=batch_size); see docs/privacy.md"
)

# The modalities of a token table's block: usually one, and none if every site has the tokens.
TokenSource = frozenset[str]


class Threshold(NamedTuple):
    min_examples: int
    sources: set[TokenSource]  # the examples of each are counted separately


class PublishedThresholds(Record):
    """What a site receives with each version."""

    min_examples: Annotated[dict[str, int], OMIT_IF_EMPTY] = {}  # by block that has a threshold
    token_modalities: Annotated[tuple[str, ...], OMIT_IF_EMPTY] = ()  # beyond the schema's tables


def find_token_sources(schema: Schema, settings: Settings) -> set[TokenSource]:
    table_blocks = {schema.tensors[name].block for name in schema.token_tables}
    sources = {frozenset(block.modalities) for block in schema.blocks if block.name in table_blocks}
    for name, config in settings.modalities.items():
        if config.has_tokens:
            sources.add(frozenset([name]))
        elif config.has_tokens is False:
            sources.discard(frozenset([name]))
    # A table in a block of slides and reports adds no source if reports already are one.
    return {source for source in sources if not any(other and other < source for other in sources)}


def compute_thresholds(schema: Schema, settings: Settings) -> dict[str, Threshold]:
    """Return the threshold of each shared, trainable block that has one."""
    all_sources, rounds = find_token_sources(schema, settings), settings.rounds
    min_mixed_examples = rounds.get_min_mixed_examples()
    trainable_blocks = {
        t.block for t in schema.tensors.values() if t.kind is not TensorKind.CONSTANT
    }
    thresholds = {}
    for block in schema.blocks:
        modalities = frozenset(block.modalities)
        sources = {s for s in all_sources if not modalities or (s and s <= modalities)}
        inputs = {frozenset([name]) for name in modalities} or {modalities}
        default = rounds.min_table_examples if inputs <= sources else min_mixed_examples
        min_examples = settings.min_examples.get(block.name, default if sources else 0)
        if min_examples and not block.private and block.name in trainable_blocks:
            thresholds[block.name] = Threshold(min_examples, sources or {frozenset()})
    return thresholds


def publish_thresholds(schema: Schema, settings: Settings) -> PublishedThresholds:
    thresholds = compute_thresholds(schema, settings)
    return PublishedThresholds(
        min_examples={name: threshold.min_examples for name, threshold in thresholds.items()},
        token_modalities=list_token_modalities(settings),
    )


def list_token_modalities(settings: Settings) -> tuple[str, ...]:
    return tuple(name for name, config in settings.modalities.items() if config.has_tokens)


def find_token_modalities(schema: Schema, stated_modalities: Collection[str]) -> set[str]:
    """Return the modalities that have tokens by themselves, by a table or by a statement."""
    sources = find_token_sources(schema, build_default_settings(stated_modalities))
    return {name for source in sources if len(source) == 1 for name in source}


def build_default_settings(token_modalities: Collection[str]) -> Settings:
    """Return the settings without anything by which an operator lowers or removes a threshold."""
    return Settings(
        rounds=RoundConfig(min_mixed_examples=DEFAULT_MIN_MIXED_EXAMPLES),
        modalities=dict.fromkeys(token_modalities, ModalityConfig(has_tokens=True)),
    )


def compute_default_thresholds(schema: Schema, token_modalities: Collection[str]) -> dict[str, int]:
    thresholds = compute_thresholds(schema, build_default_settings(token_modalities))
    return {name: threshold.min_examples for name, threshold in thresholds.items()}
