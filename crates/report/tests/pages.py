"""Finding things on a report's page."""

from typing import Any

from playwright.sync_api import Locator, Page

# What Plotly has put on the screen for the chart's data.
MARKS = ".scatterlayer .js-line, .scatterlayer .point, .barlayer .point, .heatmaplayer image"


def check_drawn(page: Page) -> None:
    for chart in page.locator(".chart").all():
        chart.locator(MARKS).first.wait_for(state="attached")
    text = page.inner_text("main")
    assert not any(slip in text for slip in ("undefined", "NaN", "null", "Infinity", "[object")), text


def press_every_button(page: Page) -> None:
    for button in page.locator(".choice button").all():
        button.dispatch_event("click")
        check_drawn(page)


def card(page: Page, title: str) -> Locator:
    return page.locator(".card", has=page.get_by_role("heading", name=title, exact=True)).first


def traces(page: Page, title: str) -> Any:
    return card(page, title).locator(".chart").evaluate("chart => chart.data")
