"""Which blocks have a threshold, and which examples count toward it."""

import random
import time

import numpy as np
import pytest
from safetensors.numpy import save_file

from blockfed import Client
from blockfed.model.config import ClusterConfig, Settings, parse_config
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate
from blockfed.model.thresholds import compute_thresholds
from blockfed.protocol.membership import SiteRecord
from blockfed.protocol.sites import Declaration
from blockfed.server.coordinator.rules.example_threshold import find_smallest_cohorts
from blockfed.server.coordinator.rules.metrics import average_training_metrics
from blockfed.site.updates.counts import validate_trained_counts
from blockfed.testing import LocalCluster
from tests.privacy.test_table_detection import build_file_schema
from tests.support import run_blockfed, write_init_inputs

CONFIG = """
name = "x"
has_table.slide = false
blocks = [
    { name = "text", tensors = ["text.*"], modalities = ["report"] },
    { name = "head", tensors = ["head.*"], modalities = ["pathology", "report"] },
    { name = "slide", tensors = ["slide.*"], modalities = ["pathology"] },
    { name = "trunk", tensors = ["trunk.*"] },
]
"""
LAYER_NAMES = ["head.weight", "slide.weight", "text.0.weight", "text.1.weight", "trunk.weight"]
SHAPES = dict.fromkeys(LAYER_NAMES, (4, 4)) | {
    "text.wte.weight": (300, 4),
    "slide.pos_embed.weight": (577, 4),
    "slide.sex_embedding.weight": (2, 768),
}
FIRST_LAYER_MASK = f"{1 << sorted(SHAPES).index('text.0.weight'):x}"
DEFAULTS = {"text": 16384, "head": 8192, "trunk": 8192}


def compute_min_examples(config_text, shapes=SHAPES):
    schema, settings = build_file_schema(shapes, config_text), parse_config(config_text).settings
    return {name: t.min_examples for name, t in compute_thresholds(schema, settings).items()}


def build_update(example_counts, site="both", **fields):
    fields |= {"update_id": "", "base_version": 0, "weight_factor": 1, "norms": {}, "metrics": {}}
    return AcceptedUpdate(site=site, example_counts=example_counts, **fields)


def build_trained_update(blocks, report=0, pathology=0, **fields):
    trained_counts = {"report": report, "pathology": pathology}
    return build_update(dict.fromkeys(blocks, 10**9), trained_counts=trained_counts, **fields)


def build_site(*modalities, **fields):
    return SiteRecord(name="site", credential_id="", modalities=modalities, **fields)


def find_held_blocks(updates, schema=None):
    sites = {"both": build_site("pathology", "report"), "slides": build_site("pathology")}
    schema = schema or build_file_schema(SHAPES, CONFIG)
    cohorts = find_smallest_cohorts(schema, Settings(), updates, sites)  # mixed blocks need 512
    return {name for name, cohort in cohorts.items() if cohort.example_count < cohort.min_examples}


@pytest.mark.parametrize(
    ("setting", "expected"),
    [
        ("", DEFAULTS),
        ("min_examples = { head = 0, slide = 7 }", {"text": 16384, "trunk": 8192, "slide": 7}),
        ("rounds.min_table_examples = 0", {}),
        ("rounds.min_table_examples = 4096", dict.fromkeys(DEFAULTS, 4096)),
        ("rounds.min_mixed_examples = 9", DEFAULTS | {"head": 9, "trunk": 9}),
        ("modalities.report.has_tokens = false", {}),
        ("modalities.pathology.has_tokens = true", DEFAULTS | {"head": 16384, "slide": 16384}),
    ],
)
def test_threshold_follows_the_modalities_of_a_block(setting, expected):
    assert compute_min_examples(CONFIG + setting) == expected


def test_table_in_a_mixed_block_gives_the_other_modality_no_threshold():
    assert compute_min_examples(CONFIG, SHAPES | {"head.wte.weight": (900, 4)}) == DEFAULTS


def test_blocks_above_a_private_encoder_have_a_threshold():
    config_text = CONFIG.replace('name = "text", ', 'name = "text", private = true, ')

    assert compute_min_examples(config_text) == {"head": 8192, "trunk": 8192}


def test_table_in_a_block_without_modalities_covers_every_such_block():
    config_text = CONFIG.replace(', modalities = ["report"]', "")

    assert compute_min_examples(config_text) == {"text": 16384, "trunk": 16384}


@pytest.mark.parametrize(
    ("report_counts", "expected"),
    [
        ([256, 255, 10**6], {"text", "trunk"}),
        ([256, 256, 256], {"text"}),
        ([8192, 8191, 10**6], {"text"}),
        ([8192, 8192, 8192], set()),
    ],
)
def test_only_reports_without_the_largest_site_count(report_counts, expected):
    updates = [build_trained_update(["text", "slide", "trunk"], n, 10**5) for n in report_counts]

    assert find_held_blocks(updates) == expected


def test_mixed_block_counts_the_examples_with_all_of_its_modalities():
    assert not find_held_blocks([build_trained_update(["head"], 5000, 100)] * 14)
    assert find_held_blocks([build_trained_update(["head"], 5000, 39)] * 14) == {"head"}


@pytest.mark.parametrize(("report_count", "expected"), [(16, {"all"}), (8192, set())])
def test_model_without_modalities_has_the_smallest_count(report_count, expected):
    schema = build_file_schema(SHAPES)
    counts = validate_trained_counts(schema, {"report": report_count, "xray": 10**5})
    updates = [build_update({"all": 10**5}, trained_counts=counts)] * 3

    assert find_held_blocks(updates, schema) == expected


@pytest.mark.parametrize(
    ("counts", "expected"),
    [
        ({"text": 10, "trunk": 20_000}, {"text", "trunk"}),
        ({"text": 20_000, "trunk": 20_000, "slide": 10}, set()),
    ],
)
def test_weight_of_a_table_without_modalities_stands_in_for_its_examples(counts, expected):
    schema = build_file_schema(SHAPES, CONFIG.replace(', modalities = ["report"]', ""))

    assert find_held_blocks([build_update(counts)] * 3, schema) == expected


@pytest.mark.parametrize(("base_version", "expected"), [(6, True), (7, True), (8, False)])
def test_accepted_update_keeps_its_reports_after_its_site_has_lost_the_modality(
    base_version, expected
):
    schema = build_file_schema(SHAPES, CONFIG)
    updates = [build_update({"trunk": 10}).replace(base_version=base_version)] * 3
    sites = {"both": build_site("pathology", removal_versions={"report": 7})}

    assert ("trunk" in find_smallest_cohorts(schema, Settings(), updates, sites)) is expected


@pytest.mark.parametrize("is_frozen", [False, True])
def test_removal_of_a_modality_keeps_the_threshold_for_updates_from_earlier_bases(
    tmp_path, is_frozen
):
    config_path, model_path = tmp_path / "federation.toml", tmp_path / "model.safetensors"
    config_path.write_text(CONFIG + "rounds = { min_contributors = 1, duration_seconds = 50 }")
    save_file({name: np.ones(shape, np.float32) for name, shape in SHAPES.items()}, model_path)
    held_blocks = []
    with LocalCluster(config_path, model_path, tmp_path / "cluster", 1, 1) as cluster:
        cluster.operator.pause_rounds(120)
        cluster.operator.change_settings({"frozen.slide": is_frozen}, 120)
        with Client(cluster.enroll_site("site", ["pathology", "report"])) as client:
            for _ in range(2):
                base, counts = client.fetch_version(timeout=120), {"trunk": 10}
                if is_frozen:  # the client infers `trained_counts`, without the removed modality
                    cluster.operator.update_site("site", modalities=["pathology"], timeout=120)
                    client.fetch_version(timeout=120)
                    counts["slide"] = 10
                tensors = {n: base.tensors[n] + 1 for n in SHAPES if n.split(".")[0] in counts}
                submission = client.submit_update(base, tensors, counts, timeout=120)
                cluster.operator.update_site("site", modalities=["pathology"], timeout=120)
                cluster.close_round(120)
                held_blocks.append(list(submission.wait(120).blocks_below_threshold))

    assert held_blocks == [["trunk"], []]


def test_metric_of_a_frozen_encoder_has_the_weight_of_its_modality():
    updates = [
        build_trained_update(["trunk"], report=count).replace(metrics={"report_loss": loss})
        for count, loss in [(10, 1.0), (30, 5.0)]
    ]
    layout = Layout(build_file_schema(SHAPES, CONFIG))

    assert average_training_metrics(layout, updates) == {"report_loss": 4.0}


def test_head_counts_no_more_than_its_labeled_examples():
    update = build_update({"trunk": 20}, trained_counts={"report": 5000})

    assert find_held_blocks([update] * 3) == {"trunk"}


@pytest.mark.parametrize("trained_counts", [{"trunk": 0}, {"report": 0, "pathology": 0}])
def test_steps_without_any_count_do_not_show_that_no_report_was_used(trained_counts):
    update = build_update({"trunk": 5000}, trained_counts=trained_counts)

    assert find_held_blocks([update] * 3) == {"trunk"}


def test_sites_without_reports_neither_hold_nor_release_the_trunk():
    updates = [build_trained_update(["trunk"], pathology=5000)] * 3

    assert not find_held_blocks(updates)
    assert find_held_blocks([*updates, build_trained_update(["trunk"], 5000)]) == {"trunk"}
    assert not find_held_blocks(updates + [build_trained_update(["trunk"], 512)] * 2)


@pytest.mark.parametrize(
    "fields", [{"unchanged_mask": FIRST_LAYER_MASK}, {"buffer_only_blocks": ("text",)}]
)
def test_sites_that_leave_a_tensor_unchanged_do_not_conceal_its_step(fields):
    frozen_updates = [build_trained_update(["text"], 20000, **fields)] * 3
    update = build_trained_update(["text"], 20000)

    assert not find_held_blocks(frozen_updates)
    assert find_held_blocks([*frozen_updates, update]) == {"text"}
    assert not find_held_blocks([*frozen_updates, update, update])


@pytest.mark.parametrize(
    ("site", "example_counts", "expected"),
    [
        ("both", {"text": 16, "slide": 9000, "trunk": 9000}, {"text", "trunk"}),
        ("both", {"text": 9000, "head": 16, "trunk": 9000}, {"head"}),
        ("both", {"slide": 16, "trunk": 16}, {"trunk"}),  # its text encoder may be frozen
        ("both", {"trunk": 256}, set()),
        ("slides", {"slide": 16, "trunk": 16}, set()),
    ],
)
def test_weights_stand_for_omitted_trained_counts(site, example_counts, expected):
    assert find_held_blocks([build_update(example_counts, site)] * 3) == expected


def test_records_without_the_new_fields_encode_as_in_release_0_2_0():
    settings = Settings(modalities={"report": {"min_contributors": 2}})
    content = (build_update({"text": 1}).encode() + settings.encode()).decode()

    for key in ("trained_counts", "unchanged_mask", "min_mixed_examples", "has_tokens"):
        assert key not in content


def test_counts_of_many_blocks_fit_a_declaration():
    names = [f"b{index}" for index in range(300)]
    blocks = "".join(f'[[blocks]]\nname = "{name}"\ntensors = ["{name}"]\n' for name in names)
    schema = build_file_schema(dict.fromkeys(names, (1,)), f'name = "x"\n{blocks}')
    fields = {"update_id": "0" * 32, "base": {"number": 0, "digest": "0" * 64}}
    counts = dict.fromkeys(names, 9) | {"b7": 5}

    with pytest.raises(ValueError, match="trained_counts"):
        Declaration(**fields, example_counts=counts, trained_counts=counts)
    valid_counts = validate_trained_counts(schema, counts)
    declaration = Declaration(**fields, example_counts=counts, trained_counts=valid_counts)

    assert Declaration.decode(declaration.encode()).trained_counts == {"*": 5}


def test_init_prints_the_rule(tmp_path):
    tensors = {name: np.zeros(shape, np.float32) for name, shape in SHAPES.items()}
    paths = write_init_inputs(tmp_path, CONFIG, tensors)

    output = run_blockfed("init", *paths, "--directory", tmp_path / "federation").stdout

    assert "Modalities with tokens: 'report'." in output
    assert "Found no token table in 'pathology'." in output
    assert "8,192 examples, without the largest contributor's: 'head', 'trunk'." in output
    assert "16,384 examples, without the largest contributor's: 'text'." in output


def test_cohorts_of_sites_that_each_change_other_tensors_do_not_stall_the_leader():
    shapes = SHAPES | {f"text.expert{index}.weight": (1,) for index in range(20_000)}
    schema, generator = build_file_schema(shapes, CONFIG), random.Random(0)
    masks = (f"{generator.getrandbits(len(shapes)):x}" for _ in range(400))
    updates = [build_trained_update(["text"], report=1000, unchanged_mask=mask) for mask in masks]
    started_at = time.thread_time()

    assert find_held_blocks(updates, schema) == set()
    assert time.thread_time() - started_at < ClusterConfig().leader_timeout_seconds
