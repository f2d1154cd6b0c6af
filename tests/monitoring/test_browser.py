"""The status page and the report in Chromium, which must be on PATH as `chromium`."""

import asyncio
import shutil
from contextlib import asynccontextmanager

import numpy as np
import pytest
from data.data_fixtures import write_csv
from monitoring.monitoring_fixtures import (
    MARKUP,
    FakeCoordinator,
    create_example,
    create_records,
    create_status,
)
from playwright.async_api import async_playwright, expect

from gradcode.cli.main import main
from gradcode.monitoring.report import write_report
from gradcode.monitoring.server import serve_status_page

pytestmark = pytest.mark.long
expect.set_options(timeout=30_000)
# Returns each axis label that leaves its chart, and each reason that leaves the window.
LIST_CLIPPED_TEXT = """() => [...document.querySelectorAll("svg text, td.text")].filter(node => {
    const box = node.getBoundingClientRect();
    const limit = (node.closest("svg") ?? document.body).getBoundingClientRect();
    return box.left < limit.left || box.right > limit.right;
}).map(node => node.textContent)"""


@asynccontextmanager
async def open_page(**options):
    """Yield a browser page; afterwards, check that no script failed or was injected."""
    executable_path = shutil.which("chromium")
    assert executable_path, "install Chromium, for example with `apt-get install chromium`"
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable_path)
        page, errors = await browser.new_page(**options), []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert await page.evaluate("window.injected") is None
        assert not errors


def test_status_page_follows_the_cluster():
    coordinator = FakeCoordinator(create_status(1000, 4000, MARKUP), create_records(5000))

    async def run_scenario():
        async with open_page() as page:
            async with serve_status_page(coordinator):
                await page.goto(coordinator.url)
                await expect(page.locator("#sites .node")).to_have_count(1001)
                await expect(page.locator("#exclusions")).to_contain_text(MARKUP)
                await expect(page.locator("#deadline-warning")).to_be_visible()
                await page.evaluate("document.getElementById('events').scrollTo(0, 200)")

                coordinator.status = create_status(1000, 5000, MARKUP)
                await expect(page.locator("#activity")).to_contain_text("version 5001")
                await expect(page.locator("#events")).to_have_js_property("scrollTop", 200)

                await expect(page.locator("#coordinators .alert")).to_contain_text(
                    ["slow disk", "unreachable"]
                )
                await page.locator("#activity").select_text()
                await expect(page.locator("#paused")).to_be_in_viewport()
                await page.evaluate("getSelection().removeAllRanges()")
                await expect(page.locator("#paused")).to_be_hidden()

                coordinator.status = None
                await expect(page.locator("#activity")).to_contain_text("No leader")
                await expect(page.locator("#coordinators .alert")).to_have_count(3)
                await expect(page.locator("#offline")).to_be_hidden()
            await expect(page.locator("#offline")).to_be_visible()

    asyncio.run(run_scenario())


@pytest.mark.parametrize(("width", "color_scheme"), [(1400, "light"), (390, "dark")])
def test_report_fits_the_window_and_loads_nothing(tmp_path, width, color_scheme):
    path = tmp_path / "report.html"
    status, examples = create_status(1000, 5000, MARKUP), [create_example(MARKUP)]
    examples += [create_example(scale=scale) for scale in (1e4, -1e5, 1e13, 1e-6)]
    write_report(path, status, create_records(5000), {"model_digest": "a" * 64}, examples)

    async def run_scenario():
        viewport, urls = {"width": width, "height": 900}, []
        async with open_page(viewport=viewport, color_scheme=color_scheme) as page:
            page.on("request", lambda request: urls.append(request.url))
            await page.goto(path.as_uri())
            await page.screenshot(path=tmp_path / "report.png")
            await expect(page.locator("#forecasts path.band").first).to_be_visible()
            await expect(page.locator("#history svg")).to_have_count(5)
            assert await page.evaluate("document.documentElement.scrollWidth") <= width
            assert await page.evaluate(LIST_CLIPPED_TEXT) == []
            assert urls == [path.as_uri()]

    asyncio.run(run_scenario())


@pytest.mark.parametrize("cutoff_count", [1, 3])
def test_hourly_backtest_is_readable_on_a_phone(tmp_path, cutoff_count):
    start = np.datetime64("2026-01-01T00:00")
    rows = [(name, start + 60 * hour, 50 + hour % 24) for name in "ab" for hour in range(504)]
    settings = [f"data.path={write_csv(tmp_path / 'table.csv', rows)}", "data.horizon=6"]
    settings += ["model.parameters=20000", "training.steps=2", "training.batch_size=64"]
    options = [f"--cutoff-count={cutoff_count}", *(f"--set={text}" for text in settings)]
    assert main(["backtest", f"--output-dir={tmp_path / 'out'}", *options]) == 0

    async def run_scenario():
        async with open_page(viewport={"width": 390, "height": 900}) as page:
            await page.goto((tmp_path / "out/backtest.html").as_uri())
            await page.screenshot(path=tmp_path / "backtest.png", full_page=True)
            await expect(page.locator("th", has_text="Coverage").first).to_be_visible()
            chart = page.locator("figure", has_text="WAPE by cutoff")
            labels = await chart.locator("text[text-anchor=middle]").all_text_contents()
            assert labels[1::2] == ["05:00", "11:00", "17:00"][-cutoff_count:]
            assert await chart.locator("path").first.evaluate("path => path.getBBox().width") > 3
            assert await page.evaluate("document.documentElement.scrollWidth") <= 390
            assert await page.evaluate(LIST_CLIPPED_TEXT) == []

    asyncio.run(run_scenario())


def test_page_of_a_dead_coordinator_links_to_the_others_and_drops_the_state():
    coordinator = FakeCoordinator(create_status(16, 5), create_records(5))

    async def run_scenario():
        async with open_page() as page:
            async with serve_status_page(coordinator):
                await page.goto(coordinator.url)
                await expect(page.locator("h1")).to_contain_text("running")
            await expect(page.locator("#offline")).to_be_visible()
            link = page.locator("#offline a")
            await expect(link).to_have_attribute("href", "http://[::1]:7005/")
            await expect(page.locator("h1")).to_have_text("gradcode status: unknown")
            await expect(page.locator("#activity")).to_be_hidden()

    asyncio.run(run_scenario())
