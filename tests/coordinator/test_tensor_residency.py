"""A restricted change leaves its regions only among K of the same tensor, and holds no block."""

import pytest

from blockfed.model.config import RoundConfig, Settings, parse_config
from blockfed.model.layout import Layout
from blockfed.model.ledger import AcceptedUpdate, Ledger
from blockfed.model.manifest import BlockEntry
from blockfed.model.schema import TensorHeader, build_schema
from blockfed.model.version import VersionRecord
from blockfed.protocol.sites import SequenceId
from blockfed.server.coordinator.records import BatchRecord
from blockfed.server.coordinator.rules.reduction import select_roots
from blockfed.server.coordinator.rules.residency import select_deferred_sites
from blockfed.server.coordinator.rules.round import OpenRound
from blockfed.server.coordinator.rules.seal import seal_round

REGIONS = {name: name for name in ("asia", "eu", "us")}
CONFIG = 'name = "x"\ncluster.chunk_bytes = 4096\n[[blocks]]\nname = "trunk"\ntensors = ["*"]'
HEADERS = {name: TensorHeader(dtype="F32", shape=(3, 1024)) for name in ("lower", "upper")}
LAYOUT = Layout(build_schema(parse_config(CONFIG), HEADERS))
TWO_BLOCK_CONFIG = CONFIG.replace("*", "lower") + '\n[[blocks]]\nname = "head"\ntensors = ["upper"]'


def seal_updates(
    sites, frozen_tensors=None, max_staleness=12, layout=LAYOUT, blocks_by_site=None, ages=None
):
    """Accept `sites` with K = 3. "eu-0" uploads to eu, and "eu-0!" allows no other region."""
    entries = dict.fromkeys(layout.blocks, BlockEntry(revision=0, contributor_count=0, chunks=()))
    open_round = OpenRound(layout, VersionRecord.build(None, "0" * 64, entries, Ledger(), 0))
    open_round.number = 13
    for index, site in enumerate(sites.split()):
        region, frozen_name = site.partition("-")[0], (frozen_tensors or {}).get(site)
        blocks = (blocks_by_site or {}).get(site, ["trunk"])
        update = AcceptedUpdate(
            site=site,
            update_id="0" * 32,
            base_version=12 - (ages or {}).get(site, 0),
            example_counts=dict.fromkeys(blocks, 10),
            weight_factor=1,
            norms=dict.fromkeys(blocks, 1),
            metrics={},
            unchanged_mask=f"{1 << list(HEADERS).index(frozen_name):x}" if frozen_name else "",
        )
        batch = BatchRecord(
            batch_id=SequenceId(1, index),
            updates=(update,),
            group_name=region,
            allowed_regions={site: (region,)} if site.endswith("!") else {},
        )
        open_round.append_batch(batch, {})
    return seal_round(open_round, Settings(rounds=RoundConfig(max_staleness=max_staleness)), {})


def list_roots(sealed):
    roots = {name: set() for name in HEADERS}
    for index, root in select_roots(sealed, REGIONS, {}).items():
        for piece in LAYOUT.chunks[index].slices:
            roots[piece.name].add(root)
    return roots


@pytest.mark.parametrize(
    ("frozen_tensors", "expected_lower_roots"),
    [
        pytest.param({}, {"eu", "us"}, id="three changes"),
        pytest.param({"eu-1": "lower"}, {"eu"}, id="two changes"),
        pytest.param({"eu-1": "lower", "eu-2": "lower"}, {"eu"}, id="one change"),
        pytest.param({"eu-0!": "lower"}, {"eu", "us"}, id="no restricted change"),
    ],
)
def test_roots_follow_the_sites_that_changed_each_tensor(frozen_tensors, expected_lower_roots):
    sealed = seal_updates("eu-0! eu-1 eu-2 us-0 us-1 us-2", frozen_tensors)

    assert list_roots(sealed) == {"lower": expected_lower_roots, "upper": {"eu", "us"}}


def test_restrictions_of_different_chunks_do_not_conflict():
    frozen_tensors = {"eu-1": "lower", "us-1": "upper"}

    sealed = seal_updates("eu-0! eu-1 eu-2 us-0! us-1 us-2", frozen_tensors)

    assert list_roots(sealed) == {"lower": {"eu"}, "upper": {"us"}}


@pytest.mark.parametrize(
    ("sites", "expected_sites"),
    [
        pytest.param("eu-0 eu-1 eu-2 us-0! asia-0!", {"asia-0!"}, id="the later one"),
        pytest.param("asia-0! us-0! eu-0 eu-1 eu-2", {"us-0!"}, id="before the others"),
        pytest.param("us-0! asia-0! asia-1! eu-0 eu-1", {"us-0!"}, id="the fewer ones"),
        pytest.param("eu-0! eu-1! us-0! us-1!", set(), id="the block is held either way"),
        pytest.param("eu-0! us-0! us-1! us-2!", set(), id="no conflict"),
    ],
)
def test_conflicting_updates_wait_only_if_the_block_then_advances(sites, expected_sites):
    assert select_deferred_sites(seal_updates(sites), REGIONS) == expected_sites


def test_deferral_leaves_no_other_tensor_below_k():
    """Without us-0!, only two sites of us have changed `upper`."""
    frozen_tensors = {"us-1!": "lower", "us-2": "lower"}

    sealed = seal_updates("eu-0! eu-1! asia-0 asia-1 us-0! us-1! us-2", frozen_tensors)

    assert select_deferred_sites(sealed, REGIONS) == {"us-0!", "us-1!"}


@pytest.mark.parametrize("conflicting_sites", ["asia-0! us-0!", "us-0! asia-0!"])
def test_deferral_leaves_no_other_block_below_k(conflicting_sites):
    layout = Layout(build_schema(parse_config(TWO_BLOCK_CONFIG), HEADERS))
    blocks_by_site = {"us-0!": ["trunk", "head"], "us-1": ["head"], "us-2": ["head"]}
    sites = f"eu-0 eu-1 eu-2 us-1 us-2 {conflicting_sites}"

    sealed = seal_updates(sites, layout=layout, blocks_by_site=blocks_by_site)

    assert select_deferred_sites(sealed, REGIONS) == {"asia-0!"}


@pytest.mark.parametrize(("age", "expected_sites"), [(11, {"asia-0!"}), (12, {"us-0!"})])
def test_deferral_avoids_a_group_with_a_member_at_max_staleness(age, expected_sites):
    sealed = seal_updates("eu-0 eu-1 eu-2 asia-1 us-0! asia-0!", ages={"asia-1": age})

    assert select_deferred_sites(sealed, REGIONS) == expected_sites


def test_no_update_is_deferred_until_it_is_stale():
    sealed = seal_updates("eu-0 eu-1 eu-2 us-0! asia-0!", max_staleness=0)

    assert select_deferred_sites(sealed, REGIONS) == set()
