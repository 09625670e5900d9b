"""The page of a search among designs, and that of an estimate."""

from pathlib import Path

import pandas
from conftest import ROOT
from pages import card, check_drawn, press_every_button, traces

RACKS = ROOT / "examples/racks.toml"
FLOW = ("--fidelity", "flow", "--set", "traffic.experts.sequence=64")
GRID = ("--vary", "topology.parents.1=4,9,18,36", "--vary", "links.bandwidth=100Gbps,400Gbps")


def cells(page, title):
    return [row.locator("td").all_inner_texts() for row in card(page, title).locator("tbody tr").all()]


def test_a_search_opens_with_the_tables_answer_and_can_be_filtered(warpsim, report, tmp_path: Path):
    warpsim("sweep", RACKS, *FLOW, *GRID, "--refine", "2", "--workers", "2", "--out", "search")
    table, page = pandas.read_parquet(tmp_path / "search/results.parquet"), report(tmp_path / "search")
    assert page.locator("h2").first.inner_text() == "The answer"
    assert "The best finalist as packets is" in page.locator(".notice").first.inner_text()

    def keys(rows):
        return [[str(row[0]), row[1]] for row in rows[["topology.parents.1", "links.bandwidth"]].to_numpy()]

    assert [row[1:3] for row in cells(page, "The best designs")] == keys(table.sort_values("rank"))
    front = table[table["pareto"]].sort_values("rank", ascending=False)
    assert [row[1:3] for row in cells(page, "The Pareto front")] == keys(front) and 1 < len(front) < len(table)
    _, *estimates, finalists = traces(page, "What each design costs")
    assert [symbol for dots in estimates for symbol in dots["marker"]["symbol"]] == ["circle-open"] * 8
    assert finalists["marker"]["symbol"] == "diamond" and len(finalists["x"]) == 2
    chart = card(page, "What each design costs")
    assert chart.locator(".ytitle").text_content() == "iteration time (estimate)"

    press_every_button(page)
    chart.locator(".filters select").last.select_option("100Gbps")
    chart.locator(".filters input").fill(str(table["estimate.network.inventory.price"][2]))
    assert [row[1:3] for row in cells(page, "The best designs")] == [["9", "100Gbps"], ["4", "100Gbps"]]
    card(page, "The best designs").get_by_text("details").last.click()
    check_drawn(page)
    assert "parents.1 4, bandwidth 100Gbps" in page.locator("#estimate h2").inner_text()


def test_estimates_under_dcqcn_have_no_best_and_no_front(warpsim, report, tmp_path: Path):
    roce = ("--set", "router={kind='ethernet', delay='200ns'}", "--set", "transport.kind=roce")
    warpsim("sweep", RACKS, *FLOW, *GRID[:2], *roce, "--out", "search")
    text = report(tmp_path / "search").inner_text("#the-answer")
    assert "No winner is named" in text and "Pareto" not in text and "The best designs" not in text


def test_a_lone_estimate_says_that_it_is_one(run, report):
    text = report(run("guess", scenario=RACKS, flags=FLOW)).inner_text("main")
    assert "This is a flow estimate, and not a result." in text and "about " in text and "Latency" not in text
