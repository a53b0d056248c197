import subprocess
import sys
from contextlib import contextmanager

from playwright.sync_api import expect

from blockfed import Client
from tests.cluster.federation import RawSite
from tests.control.harness import create_cluster, submit_increment

MARKUP_NAME = '"><img src=x onerror=alert(1)>{{7*7}}'

expect.set_options(timeout=60_000)


@contextmanager
def run_forwarder(cluster):
    command = [sys.executable, "-m", "blockfed", "dashboard", "-d", cluster.federation_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process.stdout.readline().split()[-1]
        finally:
            process.terminate()


def test_the_dashboard_follows_a_cluster_through_rounds_and_outages(tmp_path, browser):
    with create_cluster(tmp_path) as cluster, run_forwarder(cluster) as url:
        sites = {name: cluster.enroll_site(name, ["xray"]) for name in ("anne", "bert", "cleo")}
        submit_increment(sites["anne"], {"trunk": 1, "encoder.xray": 1}, {MARKUP_NAME: 0.25})
        submit_increment(sites["bert"], {"trunk": 1})
        # `Client` sends no unknown block name, but the dashboard must not rely on that.
        with Client(sites["cleo"]) as client, RawSite(sites["cleo"]) as raw_site:
            base = client.fetch_version(timeout=60)
            declaration = raw_site.build_declaration(base.id, {MARKUP_NAME: 1})
            assert raw_site.submit_declaration(declaration).refusal
        page, request_urls, page_errors = browser.new_page(), [], []
        page.on("request", lambda request: request_urls.append(request.url))
        page.on("pageerror", lambda error: page_errors.append(error))
        page.on("console", lambda message: page_errors.append(message.text))

        response = page.goto(url)

        assert "default-src 'none'" in response.headers["content-security-policy"]
        expect(page.locator("#summary")).to_contain_text("2 of 3")
        expect(page.locator("#sites tbody tr").first).to_contain_text("schema_mismatch in round 1")
        expect(page.locator("#sites tbody tr").first).to_contain_text(MARKUP_NAME)
        page.fill("#filter", "BERT")
        cluster.close_round()
        expect(page.locator("#curves figcaption").first).to_have_text(f"{MARKUP_NAME} 0.25")
        expect(page.locator("#blocks tr", has_text="xray")).to_contain_text("held 1")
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
        assert all(request_url.startswith(url.split("#")[0]) for request_url in request_urls)
