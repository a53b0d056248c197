import math

import pytest

from blockfed.codec.masked import compute_scale
from blockfed.model.config import BlockConfig
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger
from blockfed.model.schema import Schema, TensorKind, TensorSchema
from blockfed.protocol.masks import contains_chunk, encode_chunk_set
from blockfed.server.coordinator.rules.wide_chunks import select_wide_chunks

VALUE_COUNT = 1 << 22
SCALE = compute_scale(1, 2**21)  # of 400 sites with the default weight limit
BUFFERS, TRUNK, RARE, HEAD = SECTIONS = [
    ("trunk", TensorKind.BUFFER),
    ("trunk", TensorKind.PARAMETER),
    ("rare", TensorKind.PARAMETER),
    ("head", TensorKind.PARAMETER),
]


def build_layout(chunk_bytes=2 << 20):
    tensors = {
        f"{block}.{kind}": TensorSchema(block=block, kind=kind, dtype="F32", shape=(size,))
        for (block, kind), size in zip(SECTIONS, [64, VALUE_COUNT, VALUE_COUNT, 1000], strict=True)
    }
    blocks = tuple(BlockConfig(name=name, tensors=(f"{name}.*",)) for name, _ in SECTIONS[1:])
    return Layout(Schema(blocks=blocks, tensors=tensors, chunk_bytes=chunk_bytes))


def build_ledger(weight, delta):
    """Every site trains the trunk and the head, and 14 of them the rare block."""
    updates = []
    for index in range(400):
        blocks = ["trunk", "head", "rare"] if index < 14 else ["trunk", "head"]
        updates.append(
            AcceptedUpdate(
                site=f"site-{index}",
                update_id="",
                base_version=0,
                example_counts=dict.fromkeys(blocks, weight),
                weight_factor=1,
                norms=dict.fromkeys(blocks, delta * math.sqrt(VALUE_COUNT)),
                metrics={},
                applied_weights=dict.fromkeys(blocks, weight),
            )
        )
    return Ledger(updates=tuple(updates))


def select_sections(layout, ledger, max_bytes=math.inf):
    indexes = select_wide_chunks(layout, ledger, SCALE, max_bytes)
    return {(layout.chunks[index].block, layout.chunks[index].kind) for index in indexes}


@pytest.mark.parametrize(
    ("weight", "delta", "expected"),
    [
        (4000, 1e-3, {BUFFERS, HEAD}),
        (400, 1e-3, {BUFFERS, HEAD, RARE}),
        (100, 1e-1, {BUFFERS, HEAD, RARE, TRUNK}),
        (4000, 1e-6, {BUFFERS, HEAD, RARE, TRUNK}),
    ],
)
def test_only_a_large_block_with_little_noise_is_narrow(weight, delta, expected):
    assert select_sections(build_layout(), build_ledger(weight, delta)) == expected


def test_block_without_a_previous_contribution_is_wide():
    assert select_sections(build_layout(), Ledger()) == set(SECTIONS)


def test_wide_chunks_fit_the_staging_budget_and_a_frame():
    assert select_sections(build_layout(), Ledger(), VALUE_COUNT) == {BUFFERS, HEAD}
    assert select_sections(build_layout(16 << 20), Ledger()) == {BUFFERS, HEAD}


@pytest.mark.parametrize("indexes", [set(), {0}, {3, 4}, {1, 2, 17, 63}])
def test_chunk_set_contains_exactly_its_indexes(indexes):
    chunk_set = encode_chunk_set(indexes)

    assert {index for index in range(100) if contains_chunk(chunk_set, index)} == indexes
