import re
import signal

import numpy as np
import pytest
from playwright.sync_api import expect

from blockfed import Client, UpdateRefusedError, report_error
from blockfed.operator.roster import RosterEntry
from blockfed.protocol.membership import ADD_SITES, MAX_SITES_PER_REQUEST, SiteBatch, SiteRecord
from blockfed.server.dashboard.sites import PAGE_SIZE
from tests.cluster.federation import RawSite
from tests.control.harness import CONFIG, create_cluster, submit_increment
from tests.dashboard.harness import (
    MARKUP_NAME,
    assert_fits_phone,
    locate_site,
    open_dashboard,
    run_forwarder,
)
from tests.support import write_init_inputs


def test_the_dashboard_follows_a_cluster_through_rounds_and_outages(tmp_path, browser):
    with create_cluster(tmp_path) as cluster, run_forwarder(cluster) as (_, url):
        sites = {name: cluster.enroll_site(name, ["xray"]) for name in ("anne", "bert", "cleo")}
        submit_increment(sites["anne"], {"trunk": 1, "encoder.xray": 1}, {MARKUP_NAME: 0.25})
        submit_increment(sites["bert"], {"trunk": 1})
        # `Client` sends no unknown block name, but the dashboard must not rely on that.
        with Client(sites["cleo"]) as client, RawSite(sites["cleo"]) as raw_site:
            base = client.fetch_version(timeout=60)
            for _ in range(2):
                declaration = raw_site.build_declaration(base.id, {MARKUP_NAME: 1})
                assert raw_site.submit_declaration(declaration).refusal
        page, request_urls, page_errors = browser.new_page(), [], []
        page.on("request", lambda request: request_urls.append(request.url))
        page.on("pageerror", lambda error: page_errors.append(error))
        page.on("console", lambda message: page_errors.append(message.text))

        response = page.goto(url)

        assert "default-src 'none'" in response.headers["content-security-policy"]
        assert cluster.operator.get_status(60).update_counts == {"accepted": 2, "refused": 2}
        expect(page.locator("#round-card")).to_contain_text("Updates: 2 accepted, 2 refused")
        expect(locate_site(page, "cleo")).to_contain_text("Refused in round 1: schema_mismatch")
        expect(locate_site(page, "cleo")).to_contain_text(MARKUP_NAME)
        page.fill("#filter", "BERT")
        cluster.close_round()
        expect(page.locator("#curves figcaption").first).to_have_text(f"{MARKUP_NAME} 0.25")
        expect(page.locator("#blocks tr", has_text="xray")).to_contain_text("held for 1 round")
        expect(page.locator("#sites tbody tr:visible")).to_have_count(1)
        assert page.locator("img").count() == 0
        assert page_errors == []

        other_page = browser.new_page()  # with its own storage
        other_page.goto(url)
        expect(other_page.locator("#connection")).to_contain_text("works only once")
        expect(other_page.locator("main")).to_be_hidden()
        assert other_page.request.get(url.split("#")[0] + "view").status == 403
        other_page.close()

        page.reload()
        cluster.replicas[0].kill()
        expect(page.locator("#alerts")).to_contain_text("replica-0: no answer")
        cluster.replicas[1].kill()
        expect(page.locator("#alerts")).to_contain_text("No leader answers")
        expect(page.locator("#replicas tr", has_text="replica-2")).to_contain_text("no quorum")
        expect(page.locator("#connection")).to_contain_text("out of date")
        expect(page.locator("#machine-card")).to_contain_text("replica-0, replica-1 down")
        expect(page.locator("#machine-card")).to_contain_text("1 of 3 replicas answer")
        assert all(request_url.startswith(url.split("#")[0]) for request_url in request_urls)


def test_each_site_has_its_state_outcome_and_missing_blocks(tmp_path, browser):
    with create_cluster(tmp_path, 1) as cluster, open_dashboard(cluster, browser) as page:
        names = ("regular", "omitting", "stopped", "withdrawn", "evaluator")
        sites = {name: cluster.enroll_site(name, ["xray"]) for name in names}
        for name in names[:3]:
            submit_increment(sites[name], {"trunk": 1, "encoder.xray": 1})
        cluster.close_round()
        submit_increment(sites["regular"], {"trunk": 1, "encoder.xray": 1})
        submit_increment(sites["omitting"], {"trunk": 1})
        cluster.close_round()
        cluster.operator.revoke_site("withdrawn", 60)
        cluster.operator.update_site("evaluator", is_read_only=True, timeout=60)
        cluster.operator.invite_sites([RosterEntry(name="new", modalities=("xray",))], timeout=60)

        for name, pattern in {
            "new": r"invited\s+The invitation expires in 14 d",
            "withdrawn": "revoked",
            "evaluator": "read-only",
            "stopped": "Counted in version 1",
            "omitting": "Counted in version 2.*Omitted encoder.xray",
            "regular": "Partly counted in version 2.*encoder.xray held: too few contributors",
        }.items():
            expect(locate_site(page, name)).to_contain_text(re.compile(pattern, re.DOTALL))

        page.locator("#blocks tr", has_text="xray").get_by_role("button", name="2 of 3").click()

        expect(page.locator("#sites tbody th")).to_have_text(["omitting xray", "stopped xray"])
        last_versions = page.locator("[data-label='Last sent the block']")
        expect(last_versions).to_have_text([re.compile(r"^version 1, \d+ \w+ ago$")] * 2)
        page.reload()
        expect(page.locator("#sites tbody th")).to_have_text(["omitting xray", "stopped xray"])
        assert_fits_phone(page)

        page.get_by_role("button", name="all 6 sites").click()
        page.fill("#filter", "regular")

        expect(page.locator("#sites tbody th")).to_have_text(["regular xray"])


def test_a_refusal_has_a_remedy_and_omitted_metrics_have_a_notice(tmp_path, browser):
    with create_cluster(tmp_path, 1) as cluster, open_dashboard(cluster, browser) as page:
        anne, bert = map(cluster.enroll_site, ("anne", "bert"))
        with Client(anne) as client:
            base = client.fetch_version(timeout=60)
            with pytest.raises(UpdateRefusedError):
                client.submit_update(base, {"trunk": base.tensors["trunk"] + np.nan}, {"trunk": 1})
        submit_increment(bert, {"trunk": 1}, {f"common{index}": 1 for index in range(16)})

        expect(page.locator("#latest")).to_have_text(str(cluster.close_round()))

        expect(locate_site(page, "anne")).to_contain_text(
            re.compile(r"refused\s+Refused in round 1: non_finite.*lower its learning", re.DOTALL)
        )
        expect(page.locator("#curves figure", has_text="common")).to_have_count(16)
        expect(page.locator("#omitted-curves")).to_have_count(0)

        submit_increment(anne, {"trunk": 1}, {f"rare{index}": 1 for index in range(50)})
        cluster.close_round()

        expect(page.locator("#omitted-curves")).to_contain_text("the 2 metrics")
        expect(locate_site(page, "anne")).not_to_contain_text("efused")


def test_the_study_has_its_settings_end_and_worst_site(tmp_path, browser):
    with create_cluster(tmp_path, 1) as cluster, open_dashboard(cluster, browser) as page:
        sites, operator = list(map(cluster.enroll_site, ("anne", "bert"))), cluster.operator
        cluster.close_round()
        values = {"hyperparameters.items": MARKUP_NAME, "stopping.max_rounds": 9}
        operator.change_settings(values | {"hyperparameters.rate": 0.25}, 60)
        rate_cells = page.locator("#study tr", has_text="rate").locator("td")
        expect(rate_cells).to_have_text(["none", "0.25"])
        for site, value in zip(sites, (0.9, 0.07), strict=True):
            submit_increment(site, {"trunk": 1})
            with Client(site) as client:
                client.report_evaluation(client.fetch_version(timeout=60), {"auc": value}, 10)
        report_error(sites[1], MemoryError())

        operator.finish_study(60)

        expect(rate_cells).to_have_text(["0.25", ""])
        expect(page.locator("#study")).to_contain_text(
            "1 round counted of at most 9. The study finished by command"
        )
        expect(page.locator("#curves .legend")).to_contain_text("version 2: changed 'items'")
        expect(locate_site(page, "bert")).to_contain_text("ended with MemoryError")
        expect(page.locator("#site-card")).to_contain_text("1 needs attention")
        expect(page.locator("#results")).to_contain_text("0.07 (bert)")
        assert page.locator("img").count() == 0

        operator.exclude_report("bert", 1, timeout=60)

        expect(page.locator("#results")).to_contain_text("Excluded: every metric of bert")
        expect(page.locator("#curves figcaption").first).to_have_text("auc (evaluation) 0.9")
        assert_fits_phone(page)


def test_curves_have_marks_and_many_holds_are_grouped(tmp_path, browser):
    with create_cluster(tmp_path, 1) as cluster, open_dashboard(cluster, browser) as page:
        for name in ("anne", "bert"):
            submit_increment(cluster.enroll_site(name), {"trunk": 1}, {"loss": 1})
        cluster.operator.name_version(cluster.close_round(), "v1.0", timeout=60)
        cluster.close_round()
        cluster.operator.roll_back(1, 60)
        tensors = {f"head{index}": np.zeros(8, np.float32) for index in range(18)}
        config = CONFIG.format(leader_timeout_seconds=3)
        config += "".join(
            f'[[blocks]]\nname = "{name}"\ntensors = ["{name}"]\n' for name in tensors
        )
        cluster.operator.extend_model(*write_init_inputs(tmp_path, config, tensors), 60)
        for _ in range(8):
            cluster.close_round()

        trunk_row = page.locator("#blocks tr", has_text="trunk")
        expect(trunk_row).to_contain_text("advanced in 1 of 10")
        expect(trunk_row.locator("rect")).to_have_count(2)
        expect(page.locator("#curves figure").first.locator("rect")).to_have_text(
            [
                "version 1: named v1.0",
                "version 3: rollback to version 1",
                re.compile("version 4: extended with 'head0'"),
            ]
        )
        expect(locate_site(page, "anne")).to_contain_text("No update in the last 11 versions")
        expect(page.locator("#site-card")).to_contain_text("2 need attention")
        group = page.locator("#alerts-blocks")
        expect(group.locator("summary")).to_contain_text("Blocks: 20 alerts")
        expect(group.locator("li:visible")).to_have_count(0)
        group.locator("summary").click()
        expect(page.locator("#latest")).to_have_text(str(cluster.close_round()))
        expect(group.locator("li:visible")).to_have_count(20)  # a refresh leaves it open
        assert_fits_phone(page)


def test_the_page_is_out_of_date_while_its_server_is_suspended_or_stopped(tmp_path, browser):
    with create_cluster(tmp_path, 1) as cluster, run_forwarder(cluster) as (process, url):
        page = browser.new_page()
        page.clock.install()
        page.goto(url)
        banner = page.locator("#connection")
        expect(page.locator("#latest")).to_have_text("0")
        expect(banner).to_be_hidden()
        page.locator("#machine-card").click()  # scrolls to the end

        process.send_signal(signal.SIGSTOP)
        page.clock.fast_forward(15_000)

        expect(banner).to_contain_text(re.compile("out of date since .*no answer yet"))
        expect(banner).to_be_in_viewport()
        process.send_signal(signal.SIGCONT)
        expect(banner).to_be_hidden()
        process.terminate()
        expect(banner).to_contain_text(re.compile("out of date since .*does not answer"))


def test_the_page_has_a_bounded_size_with_4000_sites(tmp_path, browser):
    records = [
        SiteRecord(name=f"site-{index:04}", credential_id=f"{index:032x}", modalities=("xray",))
        for index in range(4000)
    ]
    with create_cluster(tmp_path, 1) as cluster:
        for start in range(0, len(records), MAX_SITES_PER_REQUEST):
            batch = SiteBatch(sites=records[start : start + MAX_SITES_PER_REQUEST])
            cluster.operator.call(ADD_SITES, batch, 60)
        with open_dashboard(cluster, browser) as page:
            names = page.locator("#sites tbody th")

            expect(page.locator("#sites nav")).to_contain_text("4,000 sites; page 1 of 400")
            assert page.locator("*").count() < 1000
            page.get_by_role("button", name="Next").click()
            expect(names.first).to_contain_text(records[PAGE_SIZE].name)
            page.reload()
            expect(page.locator("#sites nav")).to_contain_text("page 2 of 400")
            page.locator("#filter").press_sequentially("XRAY 3999")
            expect(names).to_have_text(["site-3999 xray"])
            page.reload()
            expect(names).to_have_text(["site-3999 xray"])
            expect(page.locator("#filter")).to_have_value("XRAY 3999")
