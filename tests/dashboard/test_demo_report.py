from blockfed.demo.comparison import Comparison
from blockfed.demo.display import TASK_TITLES
from blockfed.demo.federation import create_reference_federation
from blockfed.demo.on_cluster import RoundResult
from blockfed.demo.report import write_report
from blockfed.demo.schedule import Schedule
from blockfed.model.ledger import BlockHealth, Ledger
from tests.dashboard.harness import PHONE_VIEWPORT, assert_fits_phone


def test_the_report_fits_a_phone_and_defines_its_terms(tmp_path, browser):
    aucs = dict.fromkeys(TASK_TITLES, 0.75)
    ledger = Ledger(blocks={f"head.{task}": BlockHealth(contributor_count=400) for task in aucs})
    results = [RoundResult(number, {}, aucs, ledger, {}) for number in (1, 2)]
    comparison = Comparison(create_reference_federation(0, 20, Schedule(2)), results, [aucs] * 2)
    page = browser.new_page(viewport=PHONE_VIEWPORT)

    page.goto(write_report(comparison, tmp_path).as_uri())

    assert_fits_phone(page)
    image_box = page.locator("img").bounding_box()
    assert image_box["height"] > 3 * image_box["width"]  # one panel in each row
    assert {"AUC", "Block-wise", "Whole-model FedAvg"} <= set(page.locator("dt").all_inner_texts())
