"""The pooled results in a browser."""

from playwright.sync_api import expect

from tests.control.harness import create_cluster
from tests.control.test_pooled_results import generate_examples, report_examples
from tests.dashboard.harness import assert_fits_phone, open_dashboard


def test_page_shows_each_subgroup_with_its_curves(tmp_path, browser):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        for seed in range(2):
            report_examples(cluster.enroll_site(f"site-{seed}"), generate_examples(seed, seed))

        with open_dashboard(cluster, browser) as page:
            expect(page.locator("#pooled td[data-label=subgroup]")).to_have_text(
                ["all", "<f>", "m"]
            )
            expect(page.locator(".plots polyline")).to_have_count(6)
            assert_fits_phone(page)
