"""The reference accepts the aggregator's arithmetic, and rejects each way of miscounting."""

import numpy as np
import pytest

from blockfed.aggregation.optimizers import ChunkStep, advance_chunk
from blockfed.codec.kernels import add_rounded_products, fold_payloads, view_bytes
from blockfed.codec.masked import compute_scale
from blockfed.model.codec import Encoding
from blockfed.model.config import EncodingConfig
from blockfed.simulation.federation import build_layout
from blockfed.simulation.population import build_sites
from blockfed.simulation.reference import Contribution, Reference
from blockfed.simulation.values import ValueTable
from blockfed.simulation.workload import (
    MAX_MASKED_DELTA,
    ValueKind,
    load_workload,
    resize_sites,
    scale_workload,
)

WORKLOAD = scale_workload(load_workload("tuvara"), 0.0001, None)
LAYOUT = build_layout(WORKLOAD)
SITES = build_sites(WORKLOAD)
TABLE = ValueTable(WORKLOAD)
LIGHTEST_SITE = min(SITES, key=lambda site: site.example_counts["fusion"])
FRESH = [(site, 3, 1) for site in SITES]  # (site, base version, weight factor) in version 4


@pytest.fixture(params=[0, 10**12], ids=["every_element", "sampled"])
def reference(request):
    return Reference(WORKLOAD, LAYOUT, round_bytes=request.param)


def fold_chunk(payloads, weights):
    return fold_payloads(None, list(zip(payloads, weights, strict=True)))


def generate_initial_chunk(chunk):
    parts = [TABLE.generate_initial_values(s.name, s.start, s.stop) for s in chunk.slices]
    return np.concatenate(parts)


def aggregate_in_float32(updates):
    chunks = []
    for chunk in LAYOUT.chunks:
        members = [update for update in updates if chunk.block in update[0].example_counts]
        weights = [site.example_counts[chunk.block] * factor for site, _, factor in members]
        deltas = [TABLE.generate_payload(s.index, base, chunk) for s, base, _ in members]
        step = fold_chunk(deltas, weights) / np.float32(sum(weights))
        chunks.append(generate_initial_chunk(chunk) + step)
    return chunks


def sample_chunks(reference, chunks):
    return {c.index: reference.sample_chunk(c, view_bytes(chunks[c.index])) for c in LAYOUT.chunks}


def check_chunks(reference, chunks, updates=FRESH):
    parent = sample_chunks(reference, [generate_initial_chunk(chunk) for chunk in LAYOUT.chunks])
    counted = [Contribution(site, base_version) for site, base_version, _ in updates]
    return list(reference.check_version(4, parent, sample_chunks(reference, chunks), counted))


def test_masked_reference_accepts_ring_rounding_but_no_missing_site_or_wrong_staleness():
    workload = resize_sites(WORKLOAD, 12).replace(is_masked=True, example_count_sigma=0)
    sites, reference = build_sites(workload), Reference(workload, LAYOUT, round_bytes=0)
    scale = compute_scale(MAX_MASKED_DELTA, 2**14)
    parent = [generate_initial_chunk(chunk) for chunk in LAYOUT.chunks]

    def compute_step(chunk):
        members = [site for site in sites if chunk.block in site.example_counts]
        units = np.zeros(chunk.value_count, np.uint32)
        for site in members:
            add_rounded_products(units, TABLE.get_delta(site.index, 1, chunk), 1000 / scale)
        return (units.view(np.int32) * (scale / 1000 / len(members))).astype(np.float32)

    chunks = [parent[chunk.index] + compute_step(chunk) for chunk in LAYOUT.chunks]
    samples = sample_chunks(reference, parent), sample_chunks(reference, chunks)
    first, *others = [Contribution(site, 1, masked_staleness=0) for site in sites]

    assert not list(reference.check_version(4, *samples, [first, *others]))
    assert list(reference.check_version(4, *samples, others))
    assert list(reference.check_version(4, *samples, [Contribution(sites[0], 1, 1), *others]))


def replace_lightest_site(*updates):
    return [update for update in FRESH if update[0] is not LIGHTEST_SITE] + list(updates)


def test_correct_aggregation_passes(reference):
    assert check_chunks(reference, aggregate_in_float32(FRESH)) == []


def test_stale_update_passes_only_with_its_reduced_weight(reference):
    reduced = replace_lightest_site((LIGHTEST_SITE, 0, 0.5))
    unreduced = replace_lightest_site((LIGHTEST_SITE, 0, 1))

    assert check_chunks(reference, aggregate_in_float32(reduced), reduced) == []
    assert check_chunks(reference, aggregate_in_float32(unreduced), reduced)


@pytest.mark.parametrize(
    "lightest_updates",
    [
        pytest.param([], id="missing_site"),
        pytest.param([(LIGHTEST_SITE, 3, 1)] * 2, id="double_count"),
        pytest.param([(LIGHTEST_SITE, 3, 1.1)], id="wrong_weight"),
        pytest.param([(LIGHTEST_SITE, 2, 1)], id="previous_rounds_values"),
    ],
)
def test_fault_in_the_lightest_of_400_sites_fails(reference, lightest_updates):
    chunks = aggregate_in_float32(replace_lightest_site(*lightest_updates))

    assert any("block fusion" in error for error in check_chunks(reference, chunks))


@pytest.mark.parametrize("value", [np.nan, 0.123])
def test_one_wrong_element_at_the_end_of_a_chunk_fails(reference, value):
    chunks = aggregate_in_float32(FRESH)
    chunks[-1][-1] = value

    [error] = check_chunks(reference, chunks)

    assert f"chunk {len(chunks) - 1}: 1 of" in error


def test_block_below_k_must_keep_its_values(reference):
    pathology_updates = [update for update in FRESH if "pathology" in update[0].modalities]
    updates = [update for update in FRESH if update not in pathology_updates[4:]]
    chunks = aggregate_in_float32(updates)
    assert len(check_chunks(reference, chunks, updates)) == 3

    for chunk in LAYOUT.chunks:
        if chunk.block.endswith("pathology"):
            chunks[chunk.index] = generate_initial_chunk(chunk)

    assert check_chunks(reference, chunks, updates) == []


def test_initial_version_must_equal_the_workloads_model(reference):
    chunks = [generate_initial_chunk(chunk) for chunk in LAYOUT.chunks]
    assert list(reference.check_initial_version(sample_chunks(reference, chunks))) == []

    chunks[2][0] += 1

    assert len(list(reference.check_initial_version(sample_chunks(reference, chunks)))) == 1


@pytest.mark.parametrize("round_bytes", [0, 10**12], ids=["every_element", "sampled"])
@pytest.mark.parametrize(
    ("upload", "download"), [("bfloat16", "float32"), ("int8", "int8"), ("int4", "int4")]
)
def test_encoded_round_fails_only_if_the_lightest_site_is_missing(upload, download, round_bytes):
    workload = WORKLOAD.replace(encodings=EncodingConfig(upload=upload, download=download))
    layout, table = build_layout(workload), ValueTable(workload)
    reference = Reference(workload, layout, round_bytes)

    def aggregate_chunk(chunk, sites):
        members = [site for site in sites if chunk.block in site.example_counts]
        weights = [site.example_counts[chunk.block] for site in members]
        payloads = [table.generate_payload(site.index, 3, chunk) for site in members]
        total = fold_chunk(payloads, weights)
        config, old_values = layout.blocks[chunk.block].config, generate_initial_chunk(chunk)
        return advance_chunk(
            config, chunk, old_values, (), total, sum(weights), Encoding(download)
        ).values

    other_sites = [site for site in SITES if site is not LIGHTEST_SITE]
    assert check_chunks(reference, [aggregate_chunk(c, SITES) for c in layout.chunks]) == []
    assert check_chunks(reference, [aggregate_chunk(c, other_sites) for c in layout.chunks])


@pytest.mark.parametrize("round_bytes", [0, 10**12], ids=["every_element", "sampled"])
@pytest.mark.parametrize(
    ("site_count", "residual_factor"), [(400, 1), (399, 1), (400, 0), (400, 2)]
)
def test_ternary_rounds_fail_only_with_a_missing_site_or_a_wrong_residual(
    round_bytes, site_count, residual_factor
):
    workload = WORKLOAD.replace(encodings=EncodingConfig(upload="ternary", download="ternary"))
    table, reference = ValueTable(workload), Reference(workload, LAYOUT, round_bytes)
    states = [
        (generate_initial_chunk(chunk), np.zeros(chunk.value_count, "f4"))
        for chunk in LAYOUT.chunks
    ]

    def commit_round(number, sites, residual_factor):
        parent = sample_chunks(reference, [values for values, _ in states])
        for chunk, (values, residual) in zip(LAYOUT.chunks, states, strict=True):
            members = [site for site in sites if chunk.block in site.example_counts]
            weights = [site.example_counts[chunk.block] for site in members]
            total = fold_chunk(
                [table.generate_payload(s.index, number - 1, chunk) for s in members], weights
            )
            arguments = LAYOUT.blocks[chunk.block].config, chunk, values, (), total, sum(weights)
            step = advance_chunk(*arguments, Encoding.TERNARY, residual * residual_factor)
            states[chunk.index] = step.values, step.residual
        samples = sample_chunks(reference, [values for values, _ in states])
        return list(
            reference.check_version(
                number, parent, samples, [Contribution(s, number - 1) for s in SITES]
            )
        )

    assert commit_round(1, SITES, 1) == []
    sites = sorted(SITES, key=lambda site: site is LIGHTEST_SITE)[:site_count]
    assert (commit_round(2, sites, residual_factor) == []) == (
        (site_count, residual_factor) == (400, 1)
    )


def test_deltas_differ_by_site_base_version_and_chunk():
    windows = [
        TABLE.decode_delta(site_index, base_version, chunk, slice(4)).tobytes()
        for site_index in range(8)
        for base_version in range(3)
        for chunk in LAYOUT.chunks
    ]

    assert len(set(windows)) == len(windows)


@pytest.mark.parametrize(
    ("values", "min_ratio", "max_ratio"), [("realistic", 1.36, 1.46), ("incompressible", 1, 1)]
)
def test_deltas_compress_no_better_than_real_updates(values, min_ratio, max_ratio):
    workload = load_workload("tuvara").replace(values=ValueKind(values))
    chunk = build_layout(workload).chunks[0]

    payload = ValueTable(workload).generate_payload(0, 0, chunk)

    assert min_ratio <= chunk.size / len(payload.content) <= max_ratio


def test_no_two_sites_have_the_same_cached_payloads_in_several_chunks():
    workload = load_workload("tuvara")
    table, chunks = ValueTable(workload), build_layout(workload).chunks[:5]

    updates = {
        tuple(table.decode_delta(site_index, 0, chunk, slice(4)).tobytes() for chunk in chunks)
        for site_index in range(400)
    }

    assert len(updates) == 400


def test_initial_values_are_the_same_in_any_slicing():
    whole = TABLE.generate_initial_values("a", 0, 10_000_000)

    assert np.array_equal(
        whole[4_800_000:], TABLE.generate_initial_values("a", 4_800_000, 10_000_000)
    )


@pytest.mark.parametrize("download", ["float32", "int4", "ternary"])
@pytest.mark.parametrize("optimizer", ["nesterov", "adam"])
def test_optimizer_rounds_fail_only_if_the_state_is_lost(optimizer, download):
    workload = WORKLOAD.replace(optimizer=optimizer, encodings=EncodingConfig(download=download))
    layout, table = build_layout(workload), ValueTable(workload)
    reference = Reference(workload, layout, 10**12)
    steps = [ChunkStep(generate_initial_chunk(chunk), (), 0) for chunk in layout.chunks]

    def commit_round(number, keeps_state):
        parent = sample_chunks(reference, [step.values for step in steps])
        for chunk, old in zip(layout.chunks, steps, strict=True):
            members = [site for site in SITES if chunk.block in site.example_counts]
            weights = [site.example_counts[chunk.block] for site in members]
            payloads = [table.generate_payload(s.index, number - 1, chunk) for s in members]
            steps[chunk.index] = advance_chunk(
                layout.blocks[chunk.block].config,
                chunk,
                old.values,
                old.optimizer_state if keeps_state else (),
                fold_chunk(payloads, weights),
                sum(weights),
                Encoding(download),
                old.residual,
            )
        samples = sample_chunks(reference, [step.values for step in steps])
        counted = [Contribution(site, number - 1) for site in SITES]
        return list(reference.check_version(number, parent, samples, counted))

    assert [commit_round(number, True) for number in (1, 2, 3)] == [[]] * 3
    assert commit_round(4, False)
