"""The Python package, as pip has installed it. `scripts/test-results` starts these tests."""

import json
import os
import re
import shutil
import signal
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pandas
import pytest

import warpsim

ROOT = Path(__file__).resolve().parents[2]
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def design(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.delenv("WARPSIM", raising=False)
    return warpsim.Scenario.load(ROOT / "crates/report/tests/design.toml")


def test_a_run_has_the_programs_result_and_its_tables_as_frames(design):
    busy = design.set({"traffic.0.load": numpy.float64(0.4), "output": {"records": ["messages"]}})
    run = warpsim.run(busy, out="day1", workers=2)
    flags = ["--set=traffic.0.load=0.4", "--set=output={records=['messages']}", "--sequential", "--out=own"]
    subprocess.run([Path(sys.executable).with_name("warpsim"), "run", design.path, *flags], check=True)
    assert run.result == json.loads(Path("own/result.json").read_text())
    assert len(run.messages) == run.result["network"]["messages"]["sent"] and run.account["workers"] == 2
    assert warpsim.report(run).exists() and design.overrides == ()
    with pytest.raises(AttributeError, match="output.records"):
        run.events


def test_a_trace_has_the_chosen_ranks_of_a_job(design):
    with pytest.raises(warpsim.BadInput, match="no finished run"):
        warpsim.trace(".")
    run = warpsim.run(design.set({"traffic": [{"kind": "allreduce", "size": "4KiB", "group_size": 2}]}), workers=1)
    events = json.loads(warpsim.trace(run, "step.json", ranks=[0]).read_text())["traceEvents"]
    assert [event["name"] for event in events if event["ph"] == "X"] == ["collective"]


def test_a_scenario_that_is_a_link_reads_the_files_beside_the_link(design):
    for day, size in [("monday", 1000), ("tuesday", 2000)]:
        Path(day).mkdir()
        Path(day, "messages.csv").write_text(f"0,0,1,{size}\n")
    Path("monday/design.toml").write_text(
        """topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 2 }
        links = { bandwidth = "100Gbps", latency = { endpoint = "25ns" } }
        router = { delay = "100ns", buffer = "64KiB" }
        traffic = [{ kind = "trace", file = "messages.csv" }]"""
    )
    Path("tuesday/design.toml").symlink_to("../monday/design.toml")
    runs = [warpsim.run(warpsim.Scenario.load(f"{day}/design.toml"), workers=1) for day in ("monday", "tuesday")]
    assert [run.result["network"]["bytes_delivered"] for run in runs] == [1000, 2000]


def test_each_scenario_has_a_folder_of_its_own(design):
    assert warpsim.run(design, until="5us", workers=1).result["until_ps"] == 5_000_000
    one, other = (warpsim.run(scenario, workers=1) for scenario in (design, design.set({"seed": 2})))
    assert "until_ps" not in one.result and one.result["digest"] != other.result["digest"]


def test_a_partial_result_is_never_taken_for_a_finished_runs(design):
    early, run = warpsim.run(design, until="5us", workers=1), warpsim.run(design, workers=1)
    (run.folder / "partial.json").write_text(json.dumps(early.result))
    assert "until_ps" not in run.result


@pytest.mark.parametrize("early", [{"until": "2us"}, {"flags": ["--until", "2us"]}, {"flags": ["--until=2us"]}])
def test_until_gives_its_own_time_although_the_scenario_has_been_further(design, early):
    late = warpsim.run(design, until="5us", workers=1)
    assert warpsim.run(design, **early, workers=1).result["until_ps"] == 2_000_000
    warpsim.run(design, workers=1)
    assert warpsim.run(design, **early, workers=1).result["until_ps"] == 2_000_000
    assert late.result["until_ps"] == 5_000_000


@pytest.mark.parametrize("early", [{"until": "2us"}, {"until": "2e-06s"}, {"flags": ["--until", "0.002ms"]}])
@pytest.mark.parametrize("late", ["5us", None])
def test_until_warns_if_its_folder_is_past_that_time(design, early, late, recwarn):
    warpsim.run(design, "day1", **early, workers=1)
    warpsim.run(design, "day1", until=late, workers=1)
    assert not [warning for warning in recwarn if "is past" in str(warning.message)]
    with pytest.warns(UserWarning, match="is past"):
        warpsim.run(design, "day1", **early, workers=1)


def test_checkpoints_are_kept_although_the_scenario_has_been_run_without(design):
    assert warpsim.run(design, workers=1).folder != warpsim.run(design, keep_checkpoints=True, workers=1).folder


def test_calls_that_keep_other_checkpoints_get_other_folders(design):
    runs = [warpsim.run(design, keep_checkpoints=True, workers=1, flags=["--checkpoint-at", at]) for at in ("1us", "2us")]
    assert runs[0].folder != runs[1].folder


def test_sweeps_that_keep_checkpoints_or_check_handlers_get_other_folders(design):
    flags = [[], ["--", "--keep-checkpoints"], ["--", "--check-handlers"]]
    assert len({warpsim.sweep(design, seeds=1, flags=some).attrs["folder"] for some in flags}) == 3


def test_an_edited_trace_gets_a_folder_of_its_own(design):
    design, sent = design.set({"traffic": [{"kind": "trace", "file": Path("trace.csv")}]}), []
    for messages in 1, 2, 1:
        Path("trace.csv").write_text("0,0,1,100\n" * messages)
        sent.append(warpsim.run(design, workers=1).result["network"]["messages"]["sent"])
    assert sent == [1, 2, 1] and len(list(Path("design-runs").iterdir())) == 2


def test_a_sweeps_report_draws_that_sweep_or_is_refused(design):
    loads, buffers = {"traffic.0.load": [0.1, 0.2]}, {"router.buffer": ["16KiB", "64KiB"]}
    with ThreadPoolExecutor() as threads:
        tables = list(threads.map(lambda vary: warpsim.sweep(design, vary, workers=1), [loads, buffers]))
    assert [table.columns[0] for table in tables] == ["traffic.0.load", "router.buffer"]
    page = warpsim.report(tables[0]).read_text()
    drawn = json.loads(re.search(r'type="application/json">(.*?)</script>', page, re.DOTALL)[1])["runs"]
    assert [run["values"] for run in drawn] == [{"traffic.0.load": "0.1"}, {"traffic.0.load": "0.2"}]
    replaced, _ = (warpsim.sweep(design, vary, out="both", workers=2) for vary in (loads, buffers))
    with pytest.raises(warpsim.BadInput, match="another sweep"):
        warpsim.report(replaced)


@pytest.mark.parametrize("names", [["1.1", "1.10"], ["NA", "=1+1"]])
def test_a_designs_name_stays_as_it_is_in_the_summary(design, names):
    designs = {name: {"router.delay": f"{delay}00ns"} for delay, name in enumerate(names, 1)}
    assert list(warpsim.sweep(design, designs=designs, seeds=2, summary=True, workers=2).design) == names


def test_a_what_if_starts_from_a_kept_checkpoint_or_warns_that_it_cannot(design):
    design = warpsim.Scenario.load(ROOT / "examples/failing-link.toml")
    first, changed = warpsim.run(design, keep_checkpoints=True), design.set({"faults.0.repair_at": "210us"})
    what_if = warpsim.run(changed, start_from=first, flags=["--sequential"])
    assert what_if.result == warpsim.run(changed, out="from-zero").result
    assert what_if.account["events_processed"] < 0.7 * what_if.result["events"]["real"]
    with pytest.warns(UserWarning, match="starts from zero, because `seed`"):
        warpsim.run(design.set({"seed": 2}), start_from=first)


def test_an_explanation_has_its_causes_and_slowest_messages_as_frames(design):
    run = warpsim.run(warpsim.Scenario.load(ROOT / "examples/failing-link.toml"), workers=1)
    explanation = warpsim.explain(run, slowest=5)
    assert list(explanation["slowest"]["cause.reason"]) == ["down"] * 5
    assert "down" in set(explanation["causes"].reason)


def test_an_explanation_answers_its_own_call_whatever_the_folder_holds(design, monkeypatch):
    run, program, both = warpsim.run(design, workers=1), warpsim.program.locate(), Path("both").resolve()
    both.write_text(f"#!/bin/sh\n'{program}' \"$@\" && '{program}' explain --slowest=2 '{run.folder}' >/dev/null\n")
    both.chmod(0o755)
    monkeypatch.setenv("WARPSIM", str(both))
    assert len(warpsim.explain(run, slowest=5)["slowest"]) == 5


def test_errors_name_the_key(design):
    for key, value in [("traffic.0.load", 7), ("router.bufer", "1KiB"), ("routing.kind", "psychic")]:
        for command in warpsim.check, warpsim.run:
            with pytest.raises(warpsim.BadInput) as caught:
                command(design.set({key: value}))
            assert caught.value.key == key, caught.value
    with pytest.raises(warpsim.BadInput) as caught:
        warpsim.sweep(design, vary={"traffic.0.load": [0.1, 7]})
    assert caught.value.key == "traffic.0.load"


def test_a_bug_is_an_exception_in_a_run_and_a_row_in_a_sweep(design):
    bug = {"faults": [{"kind": "duplicate-credit", "at": "1us", "router": 3}]}
    with pytest.raises(warpsim.ImpossibleState) as caught:
        warpsim.run(design.set(bug), workers=1)
    assert "credit" in caught.value.diagnostic["reason"]
    table = warpsim.sweep(design, designs={"sound": {"faults": []}, "with a bug": bug}, workers=2)
    assert list(zip(table.design, table.status)) == [("sound", "done"), ("with a bug", "bug")]


def test_a_sweep_is_a_frame_of_runs_or_of_their_means(design, capsys):
    study = {"vary": {"routing.kind": ["minimal", "ugal"]}, "seeds": 2, "workers": 2}
    runs = warpsim.sweep(design, **study, progress=True)
    assert (
        list(runs["routing.kind"]) == ["minimal", "minimal", "ugal", "ugal"]
        and "%|" in capsys.readouterr().err
    )
    means = warpsim.sweep(design, **study, summary=True)
    assert means["network.mean_hops"][1] == pytest.approx(runs["network.mean_hops"][2:].mean())


def test_a_key_that_the_scenario_has_set_can_be_varied(design):
    runs = warpsim.sweep(design.set({"traffic.0.load": 0.6}), {"traffic.0.load": [0.1, 0.2]}, workers=2)
    assert list(runs["traffic.0.load"]) == [0.1, 0.2]


def test_the_results_warnings_are_pythons(design):
    with pytest.warns(UserWarning, match="not_steady"):
        warpsim.run(design, workers=1)


def test_a_warning_about_the_scenario_is_in_the_result_and_in_a_sweeps_frame(design: warpsim.Scenario) -> None:
    with pytest.warns(UserWarning, match="may_deadlock"):
        warpsim.run(design.set({"router.virtual_channels": 1}), workers=1)
    runs = warpsim.sweep(design, {"router.virtual_channels": [1, 8]}, workers=2)
    assert ["may_deadlock" in codes for codes in runs["warnings"]] == [True, False]


def test_an_infinite_number_is_written_as_toml_writes_it() -> None:
    assert warpsim.scenario.to_toml({"flops": float("inf")}) == '{"flops" = inf}'


@pytest.fixture
def interruptible():
    """A shell starts background jobs with SIGINT ignored, and Python then leaves it so."""
    inherited = signal.signal(signal.SIGINT, signal.default_int_handler)
    yield
    signal.signal(signal.SIGINT, inherited)


def test_an_interrupted_run_stops_and_the_same_call_finishes_it(design, interruptible, monkeypatch):
    Path("pause_file").write_text("5us")
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("warpsim.program.json.loads", lambda _: signal.raise_signal(signal.SIGINT))
        warpsim.run(design, out="out", workers=1, flags=["--pause-file=pause_file"])
    assert not Path("out/result.json").exists()
    assert "digest" in warpsim.run(design, out="out", workers=1).result


def test_the_notebook_runs(design):
    shutil.copy(ROOT / "examples/fifo-switch.toml", os.curdir)
    names = {}
    for cell in json.loads((ROOT / "examples/study.ipynb").read_text())["cells"]:
        if cell["cell_type"] == "code":
            exec("".join(cell["source"]), names)
    # 8KiB holds only one packet, so a link idles for each credit's round trip.
    assert names["least"] == "16KiB"
    assert names["limit"]["load"] == pytest.approx(0.59, abs=0.02)


@pytest.mark.parametrize("page", ["python.md", "what-if.md"])
def test_the_guides_examples_run(design, page):
    shutil.copytree(ROOT / "examples", "examples", ignore=shutil.ignore_patterns("target"))
    guide = (ROOT / "docs" / page).read_text().replace("examples/dragonfly.toml", str(design.path))
    blocks = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    assert blocks
    exec("\n".join(blocks), {})


def test_a_run_and_a_sweep_of_an_earlier_release_open_whole(design, tmp_path):
    shutil.copytree(ROOT / "crates/warpsim/tests/fixtures/stored-by-0.1.0", tmp_path / "stored")
    scenario, table = warpsim.Scenario("stored/design.toml"), pandas.read_parquet("stored/sweep/results.parquet")
    arguments = {"vary": {"traffic.0.load": [0.2]}, "seeds": 2, "out": "stored/sweep"}
    with pytest.warns(UserWarning, match="Another release"):
        run = warpsim.run(scenario, "stored/run")
    assert "model_version" not in run.result
    assert run.endpoints["messages_received"].sum() == run.result["network"]["messages"]["delivered"]
    with pytest.warns(UserWarning, match="Another release"):
        pandas.testing.assert_frame_equal(warpsim.sweep(scenario, **arguments)[table.columns], table)
        assert list(warpsim.sweep(scenario, summary=True, **arguments)["seeds"]) == [2]


def test_a_machine_can_join_a_sweep(design, monkeypatch):
    monkeypatch.setenv("WARPSIM_SECRET", "q3Zr8LxT0bVw5KpN2mYdHg")
    with socket.create_server(("127.0.0.1", 0)) as free:
        address = f"127.0.0.1:{free.getsockname()[1]}"
    with subprocess.Popen([warpsim.program.locate(), "join", address, "--patience=60s"]) as machine:
        dealt = warpsim.sweep(design, seeds=2, out="dealt-out", listen=address)
    assert machine.returncode == 0
    assert list(dealt["digest"]) == list(warpsim.sweep(design, seeds=2)["digest"])


def test_runs_sweeps_and_searches_take_hosts(design):
    Path("hosts").write_text("127.0.0.1\n127.0.0.1\n")
    Path("ssh").write_text('echo "$1" >> logins; shift; exec "$@"\n')
    on_hosts = {"hosts": "hosts", "launch": "sh ssh {index}", "workers": 2}
    assert list(warpsim.sweep(design, seeds=2, **on_hosts)["digest"]) == list(
        warpsim.sweep(design, seeds=2, out="here")["digest"]
    )
    small = design.set({"topology": {"kind": "mesh", "dimensions": [2], "endpoints_per_router": 3}, "faults": []})
    assert 0 < warpsim.saturate(small, messages=50, **on_hosts)["load"] < 1
    assert sorted(Path("logins").read_text().split()) == ["0", "0", "1", "1"]
    assert warpsim.run(design, hosts=2, workers=2).account["hosts"] == 2


def test_saturate_finds_the_rate_that_an_inference_job_can_serve(design):
    # One rank serves a request at a time. Its one token takes 24h² + 4h operations, which is a millisecond here.
    job = {"kind": "inference", "layers": 1, "hidden": 100, "batch": 1, "prompt": 1, "output": 1, "requests": 200}
    job |= {"rate": 1, "burstiness": 0, "memory_bandwidth": "100Tbps", "endpoints": {"count": 1}}
    service = warpsim.Scenario.load(ROOT / "examples/inference.toml").set({"traffic": [job], "host.flops": 240_400e3})
    found = warpsim.saturate(service, workers=2)
    assert found["rate"] == pytest.approx(1000, rel=0.01) and "load" not in found
    assert list(found["curve"]["rate"]) == pytest.approx([250, 500, 750, 900], rel=0.01)
    assert list(found["curve"]["time_to_first_token_ps.mean"]) == pytest.approx([1e9] * 4, rel=0.01)


def test_an_unmet_expectation_is_raised_by_a_run_and_listed_by_a_sweep(design):
    strict = design.set({"expect": [{"figure": "routers", "at_most": 1}]})
    warpsim.run(design, out="gate", workers=1)
    with pytest.raises(warpsim.UnmetExpectation, match="must be at most 1") as caught:
        warpsim.run(strict, out="gate", workers=1, overwrite=True)
    assert not caught.value.run.result["network"]["expectations"][0]["met"]
    assert list(warpsim.sweep(strict, {"expect.0.at_most": [1, 1000]}, workers=2)["unmet"]) == ["routers", ""]


def test_a_search_screens_refines_and_says_what_it_would_cost(design):
    racks = warpsim.Scenario.load(ROOT / "examples/racks.toml").set({"traffic.experts.sequence": 64})
    vary = {"topology.parents.1": [-1, 9, 18, 36]}
    search = {"fidelity": "flow", "skip_invalid": True, "where": "price < 2e6", "refine": 1, "out": "search"}
    forecast = warpsim.sweep(racks, vary, dry_run=True, **search)
    assert list(forecast["topology.parents.1"]) == [9, 18] and not Path("search").exists()
    assert len(forecast.attrs["skipped"]) == 2 and forecast.attrs["expected_refine_core_s"] > 0

    table = warpsim.sweep(racks, vary, refine_set={"traffic.experts.sequence": 32}, workers=2, **search)
    assert list(table["rank"]) == [2, 1] and table["pareto"].all()
    [finalist] = table.attrs["finalists"]
    assert finalist["packets"] == table["refined.network.traffic.0.iteration_time_ps"][1]

    estimate = warpsim.run(racks.set({"topology.parents.1": 18}), fidelity="flow")
    assert estimate.estimate["network"]["traffic"][0]["iteration_time_ps"] == finalist["screened"]
    with pytest.raises(warpsim.Error, match="no result"):
        _ = estimate.result
    assert list(warpsim.diff(estimate, Path("search", finalist["folder"]))["keys"].index) == ["traffic.0.sequence"]
