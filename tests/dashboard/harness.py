"""Opens a cluster's dashboard in a browser, through the real command."""

import subprocess
import sys
from contextlib import contextmanager

from playwright.sync_api import expect

MARKUP_NAME = "'\"><img src=x onerror=alert(1)>{{7*7}}"
PHONE_VIEWPORT = {"width": 360, "height": 740}
TIMEOUT_MILLISECONDS = 90_000

expect.set_options(timeout=TIMEOUT_MILLISECONDS)


@contextmanager
def run_forwarder(cluster):
    """Yield the process and its one-time URL."""
    command = [sys.executable, "-m", "blockfed", "dashboard", "-d", cluster.federation_directory]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process, process.stdout.readline().split()[-1]
        finally:
            process.kill()


@contextmanager
def open_dashboard(cluster, browser):
    with run_forwarder(cluster) as (_, url), browser.new_page() as page:
        page_errors = []
        page.on("pageerror", lambda error: page_errors.append(error))
        page.set_default_timeout(TIMEOUT_MILLISECONDS)
        page.goto(url)
        expect(page.locator("#latest")).to_be_visible()
        yield page
        assert page_errors == []


def locate_site(page, name):
    return page.locator(f"#sites tr[data-site='{name}']")


def assert_fits_phone(page):
    page.set_viewport_size(PHONE_VIEWPORT)
    overflowing_elements = page.evaluate(
        """[...document.querySelectorAll("html, .scroll, #sites")]
        .filter((element) => element.scrollWidth > element.clientWidth)
        .map((element) => element.id || element.tagName)"""
    )
    assert overflowing_elements == []
