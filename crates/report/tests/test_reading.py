"""What a reader of the report must not be misled about: whose figures they are, and whether they can be trusted."""

import json
import re
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pandas
import pytest
from conftest import HERE, ROOT, network
from pages import card, check_drawn, traces
from playwright.sync_api import Page

Command = Callable[..., Any]
Run = Callable[..., Path]
Report = Callable[..., Page]

EXAMPLES = ROOT / "examples"
SWITCH = "topology={kind='mesh',dimensions=[1],endpoints_per_router=8}"


def rows(page: Page, title: str) -> list[dict[str, str]]:
    """A card's table, by its headings."""
    headings = card(page, title).locator("th").all_inner_texts()
    found = card(page, title).locator("tbody tr").all()
    return [dict(zip(headings, row.locator("td").all_inner_texts(), strict=True)) for row in found]


def test_the_picker_names_the_run_that_is_shown_after_going_back(run: Run, report: Report) -> None:
    page = report(run("first"), run("second", "routing.kind=ugal"))

    def check() -> None:
        name = page.locator(".picker select").input_value()
        assert {"first": "minimal routing", "second": "ugal routing"}[name] in page.inner_text("#overview")

    page.get_by_role("link", name="Overview").click()
    page.select_option(".picker select", label="second")
    page.go_back()
    check()
    page.select_option(".picker select", label="second")
    page.goto("about:blank")
    page.go_back()
    check_drawn(page)
    check()


def test_a_reset_of_the_heat_map_brings_back_the_axes_of_its_present_view(run: Run, report: Report) -> None:
    page = report(run("out"))
    page.get_by_role("button", name="By port").click()
    chart = card(page, "Heat map").locator(".chart")
    axes = "chart => [chart.layout.xaxis.range, chart.layout.yaxis.range]"
    whole = chart.evaluate(axes)
    chart.scroll_into_view_if_needed()
    box = chart.locator(".nsewdrag").bounding_box()
    assert box
    page.mouse.move(box["x"] + 50, box["y"] + 50)
    page.mouse.down()
    page.mouse.move(box["x"] + 250, box["y"] + 150, steps=5)
    page.mouse.up()
    assert chart.evaluate(axes) != whole
    chart.locator(".modebar-btn").last.click()
    assert chart.evaluate(axes) == whole


def test_an_overloaded_point_is_hollow_without_a_steady_window(warpsim: Command, report: Report, tmp_path: Path) -> None:
    # At the highest load, the senders run out of messages within the example's window.
    warpsim("sweep", EXAMPLES / "dragonfly.toml", "--vary=traffic.0.load=0.1,0.5,0.9", "--out=sweep")
    page = report(tmp_path / "sweep")
    [line] = traces(page, "Latency against load")
    assert ["-open" in symbol for symbol in line["marker"]["symbol"]] == [False, True, True]
    assert "saturated" in card(page, "Latency against load").locator(".caption").inner_text()


def test_a_point_with_seeds_that_failed_is_a_cross(warpsim: Command, report: Report, tmp_path: Path) -> None:
    ring = "topology={kind='torus',dimensions=[8],endpoints_per_router=2}"
    jam = ["traffic=[{kind='uniform',messages=100,size='4KiB'}]", "router.virtual_channels=1", "router.buffer=4KiB"]
    settings = [f"--set={value}" for value in (ring, *jam, "faults=[]", "transport.kind=none")]
    warpsim("sweep", HERE / "design.toml", *settings, "--vary=traffic.0.load=0.05,0.17,0.19", "--seeds=8", "--out=sweep")
    runs = pandas.read_csv(tmp_path / "sweep/results.csv")
    jams = list((runs["outcome"] == "deadlocked").groupby(runs["traffic.0.load"]).sum())
    assert jams[0] == 0 and any(0 < count < 8 for count in jams)
    page = report(tmp_path / "sweep")
    for title in "Latency against load", "Any result against any key":
        [line] = traces(page, title)
        for count, symbol, hint in zip(jams, line["marker"]["symbol"], line["hovertext"], strict=True):
            assert (symbol == "x") == hint.endswith(f"{count} of 8 seeds did not complete") == (0 < count < 8)
        assert "At a cross" in card(page, title).inner_text()


def test_a_search_gives_its_answer_and_one_curve(warpsim: Command, report: Report, tmp_path: Path) -> None:
    warpsim("saturate", EXAMPLES / "fifo-switch.toml", "--out=search")
    page, found = report(tmp_path / "search"), json.loads((tmp_path / "search/saturation.json").read_text())
    answer = f"It saturates at a load of about {found['load']}, between {found['low']} and {found['high']}."
    assert page.locator(".notice strong").first.inner_text() == answer
    [line] = traces(page, "Latency against load")
    assert line["x"] == [trial["load"] for trial in found["curve"] if not trial["saturated"]]
    assert [row["verdict"] == "saturated" for row in rows(page, "What was tried")] == [
        trial["saturated"] for trial in found["curve"]
    ]


def test_a_search_of_a_service_gives_its_rate_and_its_limit_within_expectations(
    warpsim: Command, report: Report, tmp_path: Path
) -> None:
    small = ["--set=traffic.0.layers=2", "--set=traffic.0.prompt=64", "--set=traffic.0.output=2"]
    warpsim("saturate", EXAMPLES / "inference.toml", *small, "--out=search")
    file = tmp_path / "search/saturation.json"
    found = json.loads(file.read_text())
    file.write_text(json.dumps({**found, "within_expectations": {"low": 12, "high": 12.5}}))
    text = report(tmp_path / "search").locator(".notice").first.inner_text()
    assert f"It can serve about {found['rate']:,g} requests a second" in text
    assert "expectations up to a rate of 12, and not at 12.5" in text


def test_a_run_that_fails_its_expectations_opens_with_that(run: Run, report: Report) -> None:
    thin = run("thin", "topology.parents.1=4", scenario=EXAMPLES / "sign-off.toml", status=4)
    notices = report(thin).locator(".notice")
    assert notices.locator("strong").all_inner_texts()[:2] == ["Expectations not met: 1 of 4", "Free of deadlock"]
    assert notices.first.get_attribute("class") == "notice bad"
    assert notices.first.locator("tr").first.inner_text().startswith("not met")


def test_runs_of_which_one_lost_messages_open_with_that(run: Run, report: Report) -> None:
    page = report(run("sound"), run("lossy", "transport.kind=none"))
    assert page.locator(".notice").first.inner_text().split("\n") == ["Did not complete: 1 of 2 runs", "lossy: lossy"]


@pytest.mark.parametrize(("times", "last_us"), [(50, 100), (80, 160)])
def test_the_marks_of_a_flapping_link_go_on_to_its_last_repair(run: Run, report: Report, times: int, last_us: int) -> None:
    flaps = f"faults=[{{kind='link-down',routers=[0,1],at='1us',repair_at='2us',every='2us',times={times}}}]"
    page = report(run("out", flaps, "traffic.0.messages=400"))
    chart = card(page, "Accepted load over time").locator(".chart")
    marks = [shape for shape in chart.evaluate("chart => chart.layout.shapes") if shape["line"].get("dash")]
    assert max(shape["x1"] for shape in marks) == last_us
    assert ("link 0–1 down 80 times, 1 µs to 160 µs" in (chart.text_content() or "")) == (times == 80)


def test_a_runs_sections_name_it_by_the_whole_key_of_a_place_in_a_list(
    warpsim: Command, report: Report, tmp_path: Path
) -> None:
    warpsim("sweep", EXAMPLES / "sign-off.toml", "--vary=topology.parents.1=4,6", "--set=expect=[]", "--out=sweep")
    page = report(tmp_path / "sweep")
    assert page.locator(".picker option").all_inner_texts() == ["parents.1 4", "parents.1 6"]
    page.select_option(".picker select", label="parents.1 6")
    headings = page.locator(".picker + div h2").all_inner_texts()
    assert len(headings) > 4 and all(heading.endswith("parents.1 6") for heading in headings)
    assert "Overview" in page.locator("nav a").all_inner_texts()


def test_a_key_that_one_run_leaves_out_shows_as_its_default(run: Run, report: Report) -> None:
    page = report(run("usual", "faults=[]"), run("other", "routing.kind=ugal", "router.virtual_channels=9"))
    usual = {row["key"]: row["usual"] for row in rows(page, "What differs")}
    assert [usual[key] for key in ("routing.kind", "router.virtual_channels", "faults.0.at")] == [
        "minimal (default)",
        "default",
        "not given",
    ]


def test_side_by_side_has_each_jobs_step_and_each_services_first_token(run: Run, report: Report) -> None:
    jobs = [run(f"at-{rate}", f"links.bandwidth={rate}Gbps", scenario=EXAMPLES / "two-jobs.toml") for rate in (100, 400)]
    service = run("chat", "traffic.0.requests=3", scenario=EXAMPLES / "inference.toml")
    page = report(*jobs, service)
    steps = {row[""]: row for row in rows(page, "Iterations")}
    for folder in jobs:
        job, shown = network(folder)["traffic"][0], steps[f"{folder.name}: experts (training)"]
        number, unit = shown["iteration time"].split()
        assert float(number) * {"µs": 1e6, "ms": 1e9}[unit] == pytest.approx(job["iteration_time_ps"], rel=0.005)
        assert shown["tokens/s"] == f"{round(job['tokens_per_second']):,}"
    [chat] = rows(page, "Inference")
    assert chat[""] == "chat"
    assert chat["first token: mean"] == f"{network(service)['traffic'][0]['time_to_first_token_ps']['mean'] / 1e9:.3g} ms"


def test_a_steps_parts_memory_and_collectives_are_shown_beside_a_run_that_lacks_them(run: Run, report: Report) -> None:
    folders = [run(name, scenario=EXAMPLES / "two-jobs.toml") for name in ("new", "old")]
    page, file = report(*folders), folders[0] / "report.html"
    # A result that was edited is refused, so the page gets these round figures instead.
    data = page.locator("#study").text_content() or ""
    study = json.loads(data)
    kinds = {"tensor": 8e6, "context": 0, "expert": 4e6, "data": 7e6, "pipeline": 1e6}
    ring = {"operation": "allreduce", "bytes": 2**20, "ranks": 8, "algorithm": "ring", "protocol": "ll128"}
    times = {"iteration_time_ps": 100e6, "exposed_communication_ps": 20e6}
    split = {"computing_ps": 70e6, "bubble_ps": 10e6, "exposed_by_kind_ps": kinds, "memory_bytes": 61 * 2**30}
    owns = [{**split, "collectives": [{**ring, "bus_bandwidth_bps": 350e9}]}, {"collectives": 9}]
    for figures, own in zip((one["result"]["network"] for one in study["runs"]), owns, strict=True):
        job = {key: value for key, value in figures["traffic"][0].items() if key not in split}
        figures["traffic"] = [{**job, **times, **own}]
    file.write_text(file.read_text().replace(data, json.dumps(study)))
    page.reload()
    check_drawn(page)
    shown = [[row[key] for key in ("computing", "bubble", "memory of a rank")] for row in rows(page, "Iterations")]
    assert shown == [["70 µs", "10 µs", "61 GiB"], ["–", "–", "–"]]
    assert {bar["name"]: bar["x"] for bar in traces(page, "Where an iteration's time goes")} == {
        "computing": [70, 80],
        "bubble": [10],
        **{f"exposed: {kind}": [time / 1e6] for kind, time in kinds.items() if time},
        "exposed communication and bubble": [20],
    }
    assert [list(row.values()) for row in rows(page, "Collectives")] == [
        ["new", "allreduce", "1 MiB", "8", "ring", "ll128", "350 Gbps (43.8 GB/s)"]
    ]


def test_printing_cuts_no_table_or_chart_off(warpsim: Command, report: Report, tmp_path: Path) -> None:
    few = ["--set=faults=[]", "--set=traffic.0.messages=2", f"--set={SWITCH}"]
    warpsim("sweep", HERE / "design.toml", *few, "--vary=seed=1:30:1", "--out=sweep")
    page = report(tmp_path / "sweep")
    page.set_viewport_size({"width": 718, "height": 1000})
    page.emulate_media(media="print")
    is_cut = "box => box.scrollHeight > box.clientHeight + 1 || box.scrollWidth > box.clientWidth + 1"
    assert len(rows(page, "Results")) == 30
    assert not any(page.locator(".scroller, pre").evaluate_all(f"boxes => boxes.map({is_cut})"))
    # Plotly redraws for a window that is narrower, and not for paper.
    page.set_viewport_size({"width": 1360, "height": 900})
    page.reload()
    check_drawn(page)
    page.evaluate("document.body.style.width = '718px', dispatchEvent(new Event('beforeprint'))")
    assert page.locator(".nsewdrag").evaluate_all("areas => areas.every(it => it.getBoundingClientRect().right < 718)")


@pytest.mark.parametrize("width", [390, 950, 1360])
def test_the_top_bar_covers_no_heading(run: Run, report: Report, width: int) -> None:
    page = report(run("a-run-whose-name-is-long-enough-to-take-a-line"), run("and-another-one-that-is-no-shorter"))
    page.set_viewport_size({"width": width, "height": 700})
    for link in page.locator("nav a").all():
        link.click()
        bar = page.locator("header").bounding_box()
        heading = page.locator(re.sub(r".*#(.*)", r'[id="\1"] h2', link.get_attribute("href") or "")).bounding_box()
        assert bar and heading and heading["y"] >= max(0, bar["y"] + bar["height"])


def test_a_real_steps_parts_add_up_and_a_job_that_fits_no_gpu_is_flagged(run: Run, report: Report) -> None:
    folder = run("out", "host.memory=1MiB", scenario=EXAMPLES / "two-jobs.toml")
    page, job = report(folder), network(folder)["traffic"][0]
    assert "out of memory" in rows(page, "Iterations")[0][""]
    bars = {bar["name"]: bar["x"][0] for bar in traces(page, "Where an iteration's time goes") if bar["y"][0] == 0}
    shown = [[row[key] for key in ("operation", "algorithm")] for row in rows(page, "Collectives")]
    assert job["collectives"] and all([it["operation"], it["algorithm"]] in shown for it in job["collectives"])
    kind, longest = max(job["exposed_by_kind_ps"].items(), key=lambda pair: pair[1])
    shares = [bars[name] / sum(bars.values()) for name in ("computing", f"exposed: {kind}")]
    assert shares == pytest.approx([part / job["iteration_time_ps"] for part in (job["computing_ps"], longest)])
