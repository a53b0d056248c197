from collections import Counter

import pytest

from blockfed.errors import ConfigurationError
from blockfed.simulation.population import build_sites, list_worker_groups, partition_sites
from blockfed.simulation.workload import load_workload, resize_sites, scale_workload

BLOCKS = 'blocks = [{ name = "a", parameter_count = 10 }]\n'


def count_modalities(sites):
    return Counter(name for site in sites for name in site.modalities)


@pytest.mark.parametrize(
    ("name", "expected_site_count", "expected_gigabytes"),
    [
        ("tuvara", 400, 441),
        ("tuvara-day", 400, 441),
        ("tuvara-dense", 400, 960),
        ("single-block", 32, 8),
        ("foundation", 100, 105),
    ],
)
def test_builtin_workload_has_its_documented_size(name, expected_site_count, expected_gigabytes):
    sites = build_sites(load_workload(name))

    assert len(sites) == expected_site_count
    assert round(sum(site.update_bytes for site in sites) / 1e9) == expected_gigabytes


def test_tuvara_has_its_site_mix_and_no_site_with_every_modality():
    workload = load_workload("tuvara")
    sites = build_sites(workload)

    expected_counts = {"report": 400, "xray": 300, "ecg": 140, "mri": 60, "pathology": 14}
    assert count_modalities(sites) == expected_counts
    assert max(len(site.modalities) for site in sites) == 4
    assert len(workload.blocks) == 16
    assert sum(block.parameter_count for block in workload.blocks) == 600_000_000


def test_tuvara_day_has_40_late_sites_and_3_crashing_pathology_sites():
    sites = build_sites(load_workload("tuvara-day"))

    faulty_sites = [site for site in sites if site.offline_rounds or site.transfer_seconds > 600]
    assert len(faulty_sites) == 40
    assert not any(site.is_on_time for site in faulty_sites)
    assert sum(site.is_on_time for site in sites) >= 355
    assert ["pathology" in site.modalities for site in sites if site.crash_fraction] == [True] * 3


@pytest.mark.parametrize(
    ("site_count", "expected_pathology_count"), [(1, 1), (4, 4), (20, 5), (4000, 140)]
)
def test_resize_sites_keeps_every_modality_at_or_above_k(site_count, expected_pathology_count):
    workload = resize_sites(load_workload("tuvara"), site_count)

    counts = count_modalities(build_sites(workload))

    assert counts["pathology"] == expected_pathology_count
    assert all(counts[name] >= workload.get_min_contributors((name,)) for name in counts)


@pytest.mark.parametrize(
    ("scale", "round_seconds", "expected_seconds"), [(0.1, None, 60), (0.001, None, 15), (1, 5, 5)]
)
def test_scale_workload_keeps_each_transfer_at_its_fraction_of_a_round(
    scale, round_seconds, expected_seconds
):
    workload = load_workload("tuvara-day")

    scaled = scale_workload(workload, scale, round_seconds)

    assert scaled.rounds.duration_seconds == expected_seconds
    expected_fractions = [site.transfer_seconds / 600 for site in build_sites(workload)]
    fractions = [site.transfer_seconds / expected_seconds for site in build_sites(scaled)]
    assert fractions == pytest.approx(expected_fractions)


def test_partition_sites_balances_bytes():
    parts = partition_sites(build_sites(load_workload("tuvara")), 16)

    assert sorted(site.index for part in parts for site in part) == list(range(400))
    loads = [sum(site.update_bytes for site in part) for part in parts]
    assert max(loads) / min(loads) < 1.03


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        pytest.param("site_count = ", "invalid TOML", id="syntax"),
        pytest.param(f"site_count = 2\nsites = 3\n{BLOCKS}", "sites: unknown key", id="key"),
        pytest.param('extends = "other"', "extends='other' is not one of", id="extends"),
        pytest.param(
            'extends = "tuvara"\nsite_count = 10', "site_count=400 is above", id="modality_count"
        ),
        pytest.param('extends = "tuvara"\n[modalities]', "are not in", id="unknown_modality"),
        pytest.param(
            'extends = "tuvara-day"\n[rounds]', 'needs rounds.close = "deadline"', id="no_deadline"
        ),
        pytest.param(
            'extends = "tuvara"\nrounds.arrival = [0.5, 0.1]', "minimum 0.5 is above", id="range"
        ),
        pytest.param(
            f'site_count = 2\nfaults = [{{ kind = "crash", site_count = 3 }}]\n{BLOCKS}',
            "only 2 matching sites",
            id="fault_count",
        ),
    ],
)
def test_invalid_workload_file_raises_an_error_with_the_cause(tmp_path, text, expected_message):
    path = tmp_path / "workload.toml"
    path.write_text(text)

    with pytest.raises(ConfigurationError, match=expected_message):
        build_sites(load_workload(str(path)))


def test_unknown_workload_name_lists_the_builtin_ones():
    with pytest.raises(ConfigurationError, match="tuvara, tuvara-day"):
        load_workload("tuvra")


def test_workload_file_may_have_a_byte_order_mark(tmp_path):
    (tmp_path / "workload.toml").write_text('extends = "tuvara"', "utf-8-sig")

    assert load_workload(str(tmp_path / "workload.toml")) == load_workload("tuvara")


def test_pause_is_proportional_to_the_sites_float32_bytes():
    workload = load_workload("tuvara-dense").replace(pause_seconds_per_gigabyte=5)

    assert build_sites(workload)[0].pause_seconds == pytest.approx(5 * 2.4)


def test_pause_is_two_seconds_for_each_gigabyte_of_a_sites_blocks():
    for site in build_sites(load_workload("tuvara")):
        assert site.pause_seconds == pytest.approx(2 * site.update_bytes / 1e9)


def test_regions_divide_sites_and_workers_by_their_shares():
    workload = load_workload("tuvara-global")

    regions = [site.region for site in build_sites(workload)]

    assert [regions.count(name) for name in workload.regions] == [220, 120, 60]
    for worker_count, expected_counts in [(20, [11, 6, 3]), (2, [2, 2, 2])]:
        groups = list_worker_groups(workload, worker_count)
        assert [groups.count(name) for name in workload.regions] == expected_counts


def test_regions_without_a_link_are_refused(tmp_path):
    path = tmp_path / "workload.toml"
    path.write_text('extends = "tuvara-global"\nregion_links = []')

    with pytest.raises(ConfigurationError, match="one entry for each pair of regions"):
        load_workload(str(path))
