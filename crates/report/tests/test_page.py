"""The report, in a real browser. Every test fails on any script error and any request for the network."""

import json
import re
import shutil

import pandas
import pytest
from conftest import HERE, ROOT, WARPSIM, network, result, table
from pages import card, check_drawn, press_every_button, traces

PHOLD = ROOT / "scenarios/phold-remote.toml"
SMALL_PHOLD = ["phold.lps=64", "phold.end=1us", "phold.mean=10ns", "phold.lookahead=10ns"]


@pytest.fixture
def folder(run):
    return run("out", flags=("--workers", "2"))


def test_the_tail_passes_through_the_results_percentiles(folder, report):
    page, expected = report(folder), network(folder)
    packets = traces(page, "Tail")[0]
    assert packets["y"][packets["x"].index(100)] == expected["packet_latency_ps"]["p99"]
    assert packets["y"][-1] == pytest.approx(expected["packet_latency_ps"]["max"], rel=0.01)
    assert sum(traces(page, "Distribution")[0]["y"]) == pytest.approx(1, rel=0.001)


def test_faults_and_repairs_are_marked_on_the_throughput(folder, report):
    marks = card(report(folder), "Accepted load over time").locator(".annotation-text").all_text_contents()
    assert marks == ["2 links down, 12 µs", "repaired, 30 µs"]


def test_an_ethernet_fabric_shows_its_queues_marks_and_pauses(run, report):
    roce = run("roce", "transport.kind=roce", "router.pfc=true", scenario=ROOT / "examples/ethernet.toml")
    page, figures = report(roce), network(roce)
    [queue] = traces(page, "Queue depth over time")
    assert max(queue["y"]) * 1024 == table(roce, "links")["peak_queue_bytes"].max()
    assert sum(traces(page, "Marks and trims over time")[0]["y"][:-1]) == figures["packets"]["marked"]
    assert sum(traces(page, "Pauses over time")[0]["y"][:-1]) == figures["pauses"]
    assert page.locator("#message-sizes").count() == 0


def test_what_explain_has_found_is_shown(run, warpsim, report):
    folder = run("out", scenario=ROOT / "examples/ethernet.toml")
    assert report(folder).locator("#causes").count() == 0
    worst = json.loads(warpsim("explain", folder, "--json").stdout)["causes"][0]
    assert worst["link"] in report(folder).locator("#causes tbody tr").first.inner_text()


def test_the_causes_of_a_part_of_a_run_are_not_shown_as_the_wholes(warpsim, report, tmp_path):
    scenario, folder = ROOT / "examples/failing-link.toml", tmp_path / "out"
    warpsim("run", scenario, "--out", folder, "--workers=2", "--keep-checkpoints", "--checkpoint-at=5us")
    warpsim("explain", folder, "--since=5us")
    assert re.search(r"from 5\S*\sµs on", report(folder).locator("#causes").inner_text())


def test_recorded_messages_have_their_completion_time_and_slowdown_by_size(run, report):
    folder = run("out", "output.records=['messages']")
    page, messages = report(folder), table(folder, "messages")
    median, _ = traces(page, "Completion time by size")
    assert median["x"] == [1024, 2048]
    assert median["y"] == pytest.approx(list(messages.groupby("bytes")["latency_ps"].median()), rel=0.02)
    slowdowns = (messages["latency_ps"] / messages["idle_latency_ps"]).groupby(messages["bytes"]).median()
    assert traces(page, "Slowdown by size")[0]["y"] == pytest.approx(list(slowdowns), rel=0.02)
    assert page.locator("#congestion").count() == 0


def test_the_heat_map_has_each_routers_busiest_link_and_rings_those_that_failed(folder, report):
    links = table(folder, "links")
    heat, rings, _ = traces(report(folder), "Heat map")
    busiest = links[links["kind"] != "endpoint"].groupby("router")["utilisation"].max()
    assert [heat["z"][router % 4][router // 4] for router in range(36)] == pytest.approx(
        list(busiest), rel=0.001
    )
    assert len(rings["x"]) == table(folder, "outages")["router"].nunique()


def test_routers_have_the_numbers_and_names_of_their_file(run, report, tmp_path):
    (tmp_path / "gaps.csv").write_text("r300,r5000\nr5000,top<b>\ntop<b>,r300\n")
    folder = run(
        "named",
        f"topology={{kind='graph',file='{tmp_path}/gaps.csv',endpoints_per_router=2}}",
        "faults=[{kind='link-down',at='12us',routers=[300,'top<b>']}]",
    )
    assert table(folder, "names").values.tolist() == [["router", 5001, "top<b>"]]
    page = report(folder)
    hints = traces(page, "Heat map")[0]["hovertext"][0]
    busiest = [re.search("at router (.*?)<br>", hint)[1] for hint in hints]
    assert busiest == ["300", "5000", "5001 (top&lt;b&gt;)"]
    assert "router 5001 (top<b>)" in card(page, "Most congested links").inner_text()
    assert "link 300–top<b> down" in page.locator("main").text_content()


def test_each_job_has_its_iteration_time_and_a_timeline_under_its_name(run, report):
    folder = run("jobs", scenario=ROOT / "examples/two-jobs.toml")
    page, job = report(folder), network(folder)["traffic"][0]
    cells = card(page, "Iterations").locator("td").all_text_contents()
    assert cells[:4] == ["experts (training)", "32", f"{job['collective_count']:,}", f"{job['iteration_time_ps'] / 1e6:.3g} µs"]
    states = [state for rank in traces(page, "Timeline of experts")[0]["z"] for state in rank]
    computing = sum(state in (1, 2) for state in states) / len(states)
    assert computing == pytest.approx(job["computing_ps"] / job["iteration_time_ps"], abs=0.01)
    assert len(traces(page, "Timeline of solver")[0]["z"]) == 32


def test_an_inference_job_has_its_times_to_tokens_and_a_timeline(run, report):
    folder = run("inference", "traffic.0.requests=3", scenario=ROOT / "examples/inference.toml")
    page, job = report(folder), network(folder)["traffic"][0]
    cells = card(page, "Inference").locator("td").all_text_contents()
    assert cells[:3] == ["chat (inference)", "6", "3"]
    assert cells[4] == f"{job['time_to_first_token_ps']['mean'] / 1e9:.3g} ms"
    assert len(traces(page, "Timeline of chat")[0]["z"]) == 6


def test_a_goal_schedule_has_its_end_and_a_timeline_and_a_sweeps_table_has_each_jobs_figure(warpsim, report, tmp_path):
    schedule = tmp_path / "a.goal"
    schedule.write_text("num_ranks 2\nrank 0 {\ncalc 9000\nsend 8b to 1\n}\nrank 1 { recv 8b from 0 }")
    entries = f"traffic=[{{name='app',kind='trace',file='{schedule}'}},{{kind='allreduce',size='8B'}}]"
    printed = warpsim("sweep", ROOT / "examples/simai.toml", "--set", entries, "--vary=seed=1", "--out=sweep").stdout
    assert "trace µs  1: iteration µs" in printed and " 9.000 " in printed
    page = report(next((tmp_path / "sweep/runs").iterdir()))
    assert card(page, "Traces").locator("td").all_text_contents() == ["app (trace)", "3", "0", "9 µs"]
    assert [rank[0] for rank in traces(page, "Timeline of app")[0]["z"]] == [1, 4]


def test_hot_spots_begin_with_the_worst_link_and_the_slowest_endpoint(folder, report):
    page, links = report(folder), table(folder, "links")
    worst = links.loc[links["peak_queue_bytes"].idxmax()]
    assert (
        f"router {worst['router']} →" in card(page, "Most congested links").locator("td").first.inner_text()
    )
    slowest = table(folder, "endpoints")["mean_message_latency_ps"].idxmax()
    assert card(page, "Slowest endpoints").locator("td").first.inner_text() == f"endpoint {slowest}"


def test_all_of_the_workers_time_is_shown_and_every_button_draws(folder, report):
    page = report(folder)
    assert sum(traces(page, "Where the workers' time went")[0]["x"]) == pytest.approx(1)
    press_every_button(page)


def test_keys_that_are_left_out_have_the_models_defaults(run, report):
    folder = run("out", "output={}")
    page = report(folder)
    starts = table(folder, "time_series")["time_ps"]
    assert traces(page, "Accepted load over time")[0]["x"][:-1] == list(starts / 1e6)
    assert "minimal routing" in page.inner_text("#overview")


@pytest.mark.parametrize(
    "topology",
    [
        "kind='fat-tree', radix=4, tiers=3",
        "kind='fat-tree', radix=8, tiers=2",
        "kind='torus', dimensions=[4, 4], endpoints_per_router=1",
        "kind='hyperx', dimensions=[3, 3, 3], endpoints_per_router=1",
        "kind='mesh', dimensions=[1], endpoints_per_router=16",
        f"kind='graph', file='{ROOT}/scenarios/booksim/fattree64.csv', endpoints_per_router=1",
    ],
)
def test_every_topology_has_a_cell_for_each_router(run, report, topology):
    folder = run("out", f"topology={{ {topology} }}", "faults=[]")
    page = report(folder)
    cells = [cell for row in traces(page, "Heat map")[0]["z"] for cell in row if cell is not None]
    assert len(cells) == network(folder)["routers"]
    press_every_button(page)


def test_a_network_of_the_main_jobs_size_makes_a_small_page_with_cells_large_enough_to_see(run, report):
    few = "{ kind='uniform', messages=1, size='1KiB', load=0.5 }"
    folder = run("out", f"traffic=[{few}]", "transport.kind=none", scenario=ROOT / "scenarios/corvane.toml")
    page = report(folder)
    assert (folder / "report.html").stat().st_size < 10_000_000
    for view in "Between routers", "To endpoints", "By port", "From–to":
        page.get_by_role("button", name=view).click()
        rows = traces(page, "Heat map")[0]["z"]
        assert 32 <= len(rows) <= 96 and 32 <= len(rows[0]) <= 256


def write_sweep(folder, points):
    runs = [{"folder": name, "values": values} for name, values in points.items()]
    folder.mkdir(exist_ok=True)
    (folder / "sweep.json").write_text(json.dumps({"scenario": "design", "varied": [], "runs": runs}))
    return folder


def test_a_sweep_has_a_curve_of_latency_against_load_for_each_design(warpsim, report, tmp_path):
    axes = ["--vary", "routing.kind=minimal,ugal", "--vary", "traffic.0.load=0.6,0.2,0.4"]
    warpsim("sweep", HERE / "design.toml", *axes, "--workers", "2", "--out", "sweep")
    sweep = tmp_path / "sweep"
    runs = json.loads((sweep / "sweep.json").read_text())["runs"]
    folders = {tuple(run["values"].values()): sweep / run["folder"] for run in runs}
    (folders["ugal", "0.4"] / "result.json").unlink()
    page = report(sweep)

    minimal, ugal = traces(page, "Latency against load")
    assert (minimal["name"], minimal["x"], ugal["name"], ugal["x"]) == (
        "minimal",
        [0.2, 0.4, 0.6],
        "ugal",
        [0.2, 0.6],
    )
    assert ugal["y"][1] == network(folders["ugal", "0.6"])["message_latency_ps"]["p99"]
    assert [trace["name"] for trace in traces(page, "Tails")] == ["minimal, load 0.2", "ugal, load 0.2"]
    assert "ugal, load 0.4" in page.inner_text("#still-to-come")
    page.select_option(".picker select", label="ugal, load 0.2")
    assert "ugal routing" in page.inner_text("#overview")
    press_every_button(page)


def test_seeds_are_drawn_as_the_summarys_means_and_intervals_against_any_key(warpsim, report, tmp_path):
    axes = ["--vary=routing.kind=minimal,valiant,ugal", "--vary=traffic.0.load=0.1:0.2:0.1", "--seeds=3"]
    warpsim("sweep", HERE / "design.toml", *axes, "--set=faults=[]", "--workers=2", "--out=sweep")
    summary = pandas.read_csv(tmp_path / "sweep/summary.csv")
    page, title = report(tmp_path / "sweep"), "Any result against any key"

    def check(trace, name, rows):
        assert trace["y"] == pytest.approx(list(rows[name]))
        assert trace["error_y"]["array"] == pytest.approx(list(rows[f"{name}.ci95"]))

    lines = traces(page, "Latency against load")
    assert [(line["name"], line["x"]) for line in lines] == [
        (kind, [0.1, 0.2]) for kind in ("minimal", "valiant", "ugal")
    ]
    check(lines[2], "network.message_latency_ps.p99", summary[4:])
    names = card(page, "Inventories").locator("td:first-child").all_inner_texts()
    assert names == ["minimal", "valiant or ugal"]
    card(page, title).get_by_label("result").first.select_option("network.mean_hops")
    card(page, title).get_by_label("against").last.select_option("routing.kind")
    _, heavy = traces(page, title)
    assert (heavy["name"], heavy["x"]) == ("load 0.2", ["minimal", "valiant", "ugal"])
    check(heavy, "network.mean_hops", summary[1::2])
    press_every_button(page)


def test_named_designs_are_shown_with_their_inventories(warpsim, report, tmp_path):
    designs = ["--designs", ROOT / "examples/topologies.designs", "--set=traffic.0.messages=5"]
    warpsim("sweep", ROOT / "examples/dragonfly.toml", *designs, "--workers=2", "--out=sweep")
    rows = card(report(tmp_path / "sweep"), "Inventories").locator("tbody tr").all_inner_texts()
    assert [row.split()[:3] for row in rows] == [
        ["dragonfly", "1,024", "256"],
        ["fat-tree", "1,024", "320"],
        ["hyperx", "1,024", "256"],
    ]


def test_a_run_that_failed_is_marked_and_in_no_chart(warpsim, report, tmp_path):
    ring = "topology={ kind='torus', dimensions=[8], endpoints_per_router=2 }"
    jam = "traffic=[{ kind='shift', by=6, messages=50, size='4KiB', load=1.0 }]"
    settings = [f"--set={value}" for value in (ring, jam, "faults=[]", "transport.kind=none")]
    axis = "--vary=router.virtual_channels=1,2,3,4"
    warpsim("sweep", HERE / "design.toml", *settings, axis, "--workers=2", "--out=sweep")
    crashed = next((tmp_path / "sweep/runs").glob("4-*"))
    (crashed / "result.json").unlink()
    (crashed / "failure.txt").write_text("the disk is full")
    page = report(tmp_path / "sweep")

    sound = ["virtual_channels 2", "virtual_channels 3"]
    for title in "Latency against load", "Tails", "Accepted load over time":
        assert [trace["name"] for trace in traces(page, title)] == sound
    assert len(traces(page, "Time to the last delivery")[0]["x"]) == 2
    assert card(page, "Results").locator("td").all_inner_texts()[:4] == [
        "virtual_channels 1",
        "deadlocked",
        "–",
        "–",
    ]
    assert "virtual_channels 1" in page.inner_text("#side-by-side .notice.bad")
    assert "the disk is full" in page.inner_text("#still-to-come .notice.bad")


def test_many_curves_have_a_legend_and_each_its_own_colour_and_name(warpsim, report, tmp_path):
    shapes = [f"{{kind='{kind}',dimensions=[4,4],endpoints_per_router=1}}" for kind in ("torus", "mesh")]
    shapes += ["{kind='fat-tree',radix=6,tiers=2}"]
    axes = ["topology=" + ",".join(shapes), "seed=1,2,3,4,5,6", "traffic.0.load=0.2,0.4"]
    few = ["--set=traffic=[{ kind='uniform', messages=5, size='1KiB' }]", "--set=faults=[]"]
    warpsim(
        "sweep",
        HERE / "design.toml",
        *few,
        *(f"--vary={axis}" for axis in axes),
        "--workers=2",
        "--out=sweep",
    )
    page = report(tmp_path / "sweep")
    legend = card(page, "Latency against load").locator(".legendtext").all_text_contents()
    assert legend == [
        f"{kind}, seed {seed}" for kind in ("torus", "mesh", "fat-tree") for seed in range(1, 7)
    ]
    assert len({trace["line"]["color"] for trace in traces(page, "Latency against load")}) == 18


def test_warnings_are_shown_for_one_run_and_beside_others(run, report):
    sparse = "topology={ kind='dragonfly', groups=6, routers_per_group=4, endpoints_per_router=2, global_links_per_router=2 }"
    warned = run("warned", sparse)
    text = next(
        warning["text"] for warning in network(warned)["warnings"] if warning["code"] == "unused_ports"
    )
    page = report(warned, run("other"))
    assert (
        text.replace("`", "") in page.inner_text("#overview")
        and "unused_ports" in card(page, "Results").inner_text()
    )


def test_a_sweep_that_has_only_begun_says_so(report, tmp_path):
    assert "1 run" in report(write_sweep(tmp_path / "sweep", {"0": {"seed": "1"}})).inner_text("main")


def test_runs_side_by_side_show_only_what_differs(run, report):
    first, second = run("small"), run("large", "router.buffer=64KiB")
    page = report(first, second)
    assert card(page, "What differs").locator("th, td").all_inner_texts() == [
        *("run", "router.buffer"),
        *("small", "16KiB"),
        *("large", "64KiB"),
    ]
    assert [trace["name"] for trace in traces(page, "Tails")] == ["small", "large"]
    assert not (second / "report.html").exists()


def test_every_kind_of_ending_has_its_story_and_all_share_a_page(run, report, tmp_path):
    goal = tmp_path / "stuck.goal"
    goal.write_text("num_ranks 2\nrank 0 {\nl1: recv 8b from 1 tag 0\n}\nrank 1 {\nl1: calc 5\n}\n")
    ring = "topology={ kind='torus', dimensions=[8], endpoints_per_router=2 }"
    jam = "traffic=[{ kind='shift', by=6, messages=50, size='4KiB', load=1.0 }]"
    bug = "faults=[{ kind='duplicate-credit', at='1us', router=3 }]"
    stories = {
        "impossible state": run("bug", bug, status=3),
        "deadlocked": run("jam", ring, jam, "faults=[]", "router.virtual_channels=1", "transport.kind=none"),
        "trace could not finish": run("stuck", f"traffic=[{{ kind='trace', file='{goal}' }}]"),
        "no traffic": run("idle", "traffic=[]"),
        "last checkpoint is at 5 µs": run("begun", flags=("--workers", "2", "--until", "5us")),
        "real events": run("phold", *SMALL_PHOLD, scenario=PHOLD),
        "Percentiles": run("late", "output.measure.from=1s"),
    }
    page = report(*stories.values())
    for story, folder in stories.items():
        page.select_option(".picker select", label=folder.name)
        check_drawn(page)
        assert story in page.inner_text(".picker + div")


def test_an_unfinished_run_is_drawn_in_full_and_marked_as_partial(run, report):
    page = report(run("begun", flags=("--workers", "2", "--until", "20us")))
    assert "partial results, for the events before 20 µs" in page.inner_text(".notice")
    assert traces(page, "Tail")
    press_every_button(page)


def test_a_prefix_with_no_checkpoint_shows_its_figures_without_charts(run, report):
    folder = run("alone", flags=("--sequential", "--until", "20us"))
    shutil.rmtree(folder / "hosts")
    page = report(folder)
    assert "partial results" in page.inner_text(".notice") and "accepted_load" in page.inner_text("main")


def test_a_heat_map_of_full_links_has_a_scale_that_ends_at_all_of_a_link(run, report):
    full = "traffic=[{ kind='shift', by=1, messages=200, size='4KiB', arrivals='together' }]"
    pair = "topology={ kind='mesh', dimensions=[2], endpoints_per_router=1 }"
    page = report(run("out", full, pair, "faults=[]", "routing.kind=minimal", "output.measure={}"))
    drawn = page.locator(".chart").evaluate_all("charts => charts.flatMap(chart => chart.data)")
    assert [trace["zmax"] for trace in drawn if "zmax" in trace] == [1]


def test_rpcs_show_their_response_time(run, report):
    rpc = "{ kind='rpc', servers={ count=2 }, exponent=0, requests=3, request_size='1B', response_size='1B' }"
    assert "response time, p99" in report(run("rpc", f"traffic=[{rpc}]")).inner_text("main")


def test_the_window_that_a_run_has_found_is_marked(run, report):
    charts = report(run("steady", "output.measure=steady")).locator(".chart")
    assert any("measuring window" in text for text in charts.all_text_contents())


def test_phold_shows_its_events_over_time(run, report):
    folder = run("out", *SMALL_PHOLD, "output.records=['events']", scenario=PHOLD)
    events = result(folder)["events"]["real"]
    assert sum(traces(report(folder), "The events table over time")[0]["y"]) == events


def test_a_users_own_program_reports_on_its_own_model(run, report):
    program = WARPSIM.parent / "examples/relay_race"
    folder = run("out", scenario=ROOT / "crates/warpsim/tests/fixtures/relay_race.toml", program=program)
    text = report(folder, program=program).inner_text("main")
    assert "runners" in text and result(folder)["digest"] in text


def test_nothing_from_input_is_read_as_markup(run, report, tmp_path):
    attack = "</script><!--<script><img src=x onerror=alert(1)><a href='http://x'>x</a> /* data */ &amp;"
    folder = run("sweep/a")
    job = json.loads((folder / "job.json").read_text())
    job["scenario"] = (
        job["scenario"].replace('"incast"', json.dumps(attack)).replace('"link-down"', json.dumps(attack))
    )
    (folder / "job.json").write_text(json.dumps({**job, "files": {attack: attack}}))
    named = shutil.copytree(folder, tmp_path / "<b>bold<a href='x'>")
    run("sweep/b", "seed=2")
    page = report(
        write_sweep(tmp_path / "sweep", {"a": {attack: attack}, "b": {}, "c": {"k": attack}}), named
    )
    assert page.locator("main a, main img, main b, main script, h1 *").count() == 0
    assert any(attack in label for label in card(page, "Tails").locator(".legendtext").all_text_contents())
    assert named.name in page.inner_text("h1")


def test_what_holds_no_readable_run_is_refused_by_name(run, warpsim, tmp_path):
    assert "nowhere" in warpsim("report", run("out"), "nowhere", status=2).stderr
    (tmp_path / "out/tables/links.parquet").write_text("torn")
    assert "links.parquet" in warpsim("report", "out", status=2).stderr
    assert not (tmp_path / "out/report.html").exists()


def test_what_an_earlier_release_stored_is_drawn_whole_and_marked_beside_a_new_run(run, report, tmp_path):
    shutil.copytree(ROOT / "crates/warpsim/tests/fixtures/stored-by-0.1.0", tmp_path, dirs_exist_ok=True)
    old, new = tmp_path / "run", run("new", scenario=tmp_path / "design.toml")
    several_models = "These runs are of different versions of the model"
    page = report(old)
    assert page.locator(".chart").count() >= 5
    assert len(traces(page, "Where the workers' time went")) == 1
    assert several_models not in report(old, tmp_path / "sweep").inner_text("main")
    page = report(old, new)
    assert several_models in page.inner_text("main")
    differences = card(page, "What differs").inner_text()
    assert "0.1.0 or older" in differences and f"model_version {result(new)['model_version']}" in differences


def test_a_large_sweep_has_every_runs_figures_and_only_some_in_full(warpsim, report, tmp_path):
    small = ["--set=topology={kind='mesh', dimensions=[2], endpoints_per_router=3}", "--set=faults=[]"]
    sweep = ["sweep", HERE / "design.toml", *small, "--vary=traffic.0.load=0.1:0.5:0.1", "--out=out"]
    sizes = []
    for seeds in 20, 40:
        warpsim(*sweep, f"--seeds={seeds}")
        page = report(tmp_path / "out")
        sizes.append((tmp_path / "out/report.html").stat().st_size)
    assert sizes[1] - sizes[0] < 100 * 2000
    assert card(page, "Results").locator("tbody tr").count() == 200
    assert page.locator(".picker option").count() == 100
    assert len(traces(page, "Tails")) == 5
    means = pandas.read_csv(tmp_path / "out/summary.csv")["network.accepted_load"]
    assert traces(page, "Accepted against offered load")[0]["y"] == pytest.approx(list(means))
    page.locator(".picker select").select_option(index=99)
    check_drawn(page)


def test_a_design_that_can_deadlock_is_said_to_though_its_run_completed(run, report):
    ring = run("ring", "router.virtual_channels=1", "traffic.0.messages=1", scenario=ROOT / "examples/torus.toml")
    assert network(ring)["outcome"] == "completed"
    assert report(ring).locator(".notice strong").first.inner_text() == "Can deadlock"


def test_the_verdict_on_deadlock_says_with_how_many_virtual_channels_it_holds(run, report):
    page = report(run("out", "router.virtual_channels=7"))
    assert "with 7 virtual channels" in page.locator(".notice").first.inner_text()


def test_a_sweep_draws_its_figure_of_merit_against_what_was_varied_and_against_cost(warpsim, report, tmp_path):
    flags = ["--vary=topology.parents.1=4,8", "--set=expect=[{figure='accepted_load',at_least=0.55}]"]
    warpsim("sweep", ROOT / "examples/sign-off.toml", *flags, "--workers=2", "--out=sweep", status=4)
    page, rows = report(tmp_path / "sweep"), pandas.read_parquet(tmp_path / "sweep/results.parquet")
    verdicts = page.locator("section").first.locator("strong").all_inner_texts()
    assert verdicts == ["Expectations not met: 1 of 2 runs", "Free of deadlock: 2 of 2 runs"]
    [line] = page.locator(".chart").first.evaluate("chart => chart.data")
    assert (line["x"], line["y"]) == ([4, 8], list(rows["network.accepted_load"]))
    dots = [(*dot["x"], *dot["y"]) for dot in traces(page, "What it costs")]
    assert dots == list(zip(rows["network.inventory.price"], rows["network.accepted_load"]))
    assert f"{rows['network.inventory.price'][0]:,.0f}" in card(page, "Inventories").inner_text()
    press_every_button(page)


def test_a_run_that_met_a_bug_counts_in_a_sweeps_verdicts(warpsim, report, tmp_path):
    flags = ["--set=faults=[{kind='duplicate-ack',endpoint=1,at='1s'}]", "--vary=faults.0.at=1us,1s"]
    warpsim("sweep", ROOT / "crates/report/tests/design.toml", *flags, "--workers=2", "--out=sweep", status=3)
    verdicts = report(tmp_path / "sweep").locator("section").first.locator("strong").all_inner_texts()
    assert verdicts[0] == "Not judged: 1 of 2 runs"
    assert all(verdict.endswith("1 of 2 runs") for verdict in verdicts)


def test_probes_are_drawn_with_the_values_of_their_table(run, report):
    folder = run("out", scenario=ROOT / "examples/probes.toml")
    page, rows = report(folder), table(folder, "probes")
    [queue] = traces(page, "The link to endpoint 0: queue")
    assert max(queue["y"]) * 1024 == rows[rows["quantity"] == "queue_bytes"]["value"].max() > 0
    assert [line["name"] for line in traces(page, "Endpoint 1 to endpoint 0: window")] == [
        "window, class 0",
        "in flight, class 0",
    ]


def test_a_probe_says_that_it_has_no_window_and_that_its_samples_are_averaged(run, report):
    probes = "output.probes=[{endpoint=0,every='20ns'},{from=1,to=0}]"
    hpcc = "transport={kind='roce',congestion_control='hpcc'}"
    page = report(run("out", hpcc, probes, scenario=ROOT / "examples/probes.toml"))
    assert len(traces(page, "Endpoint 1 to endpoint 0: bytes in flight")) == 1
    assert "Each point is the mean of up to" in card(page, "The link to endpoint 0: use").inner_text()


def test_a_flapping_link_has_each_outage_listed_and_its_labels_above_the_curve(run, warpsim, report):
    flaps = ["faults.0.repair_at=70us", "faults.0.every=50us", "faults.0.times=3"]
    folder = run("out", *flaps, scenario=ROOT / "examples/failing-link.toml")
    warpsim("explain", folder)
    page = report(folder)
    when = page.locator("#causes tbody td").nth(2).inner_text()
    assert re.findall(r"\d+", when) == ["50", "70", "100", "120", "150", "170"]
    load = card(page, "Accepted load over time")
    labels = [label.bounding_box() for label in load.locator(".annotation-text").all()]
    assert max(box["y"] + box["height"] for box in labels) < load.locator(".js-line").bounding_box()["y"]


def test_a_bad_cable_is_named_with_the_count_of_replays(run, report):
    folder = run("out", scenario=ROOT / "examples/bad-cable.toml")
    text = card(report(folder), "Link errors").inner_text()
    assert f"replayed {network(folder)['link_replays']:,} corrupted packets" in text
    assert re.search(r"routers \W?0, 8\W+bit error rate 1e-6", text)


def test_an_expectation_has_its_value_in_the_unit_of_its_bound(run, report):
    folder = run("out", "expect=[{figure='completion_time_ps',at_most='900us'}]")
    value = network(folder)["completion_time_ps"] / 1e6
    assert f"is {value:.4g} µs, and must be at most 900 µs" in report(folder).inner_text("#overview")


def test_equal_prices_have_round_ticks(warpsim, report, tmp_path):
    flags = ["--vary=traffic.0.load=0.1,0.2", "--set=cost.router.price=3369", "--workers=2"]
    warpsim("sweep", HERE / "design.toml", *flags, "--out=sweep")
    ticks = card(report(tmp_path / "sweep"), "What it costs").locator(".xtick").all_text_contents()
    assert ticks and all(tick.endswith(",000") for tick in ticks)


def test_the_heat_map_of_a_topology_file_names_its_switches_in_tiers(run, report, tmp_path):
    (tmp_path / "hall.csv").write_text("left,top\nright,top\ngpu1,left\ngpu2,right\n")
    topology = f"topology={{kind='graph',file='{tmp_path}/hall.csv',endpoint_prefix='gpu'}}"
    labels = traces(report(run("out", topology, "faults=[]", "traffic.1.to=[0]")), "Heat map")[0]["text"]
    assert [[label.split("<br>")[0] for label in row] for row in labels] == [["left", "right"], ["top", ""]]
