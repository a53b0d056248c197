from playwright.sync_api import expect

from tests.control.harness import create_cluster, submit_increment
from tests.dashboard.harness import PHONE_VIEWPORT, open_dashboard

METRICS = {"small": 7.234e-05, "negative": -0.001234, "longest": -8.888e300, "zeros": -0.0008888}
LIST_CLIPPED_LABELS = """[...document.querySelectorAll("#curves text")].filter((label) => {
    const [inner, outer] = [label, label.closest("svg")].map((e) => e.getBoundingClientRect());
    return inner.left < outer.left || inner.right > outer.right;
}).map((label) => label.textContent)"""


def test_axis_labels_are_not_clipped(tmp_path, browser):
    with create_cluster(tmp_path, replica_count=1) as cluster:
        submit_increment(cluster.enroll_site("a"), {"trunk": 1}, METRICS)
        cluster.close_round()
        with open_dashboard(cluster, browser) as page:
            expect(page.locator("#curves")).to_contain_text("-8.888e+300")
            for viewport in (PHONE_VIEWPORT, {"width": 1280, "height": 800}):
                page.set_viewport_size(viewport)

                assert page.evaluate(LIST_CLIPPED_LABELS) == []
