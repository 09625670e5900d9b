"""Many trials side by side. The record of each that fails is kept, with its logs and disks."""

import json
import multiprocessing
import os
import shutil
import subprocess
import tempfile
import traceback
from collections import Counter
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from . import network, what_ifs
from .cluster import PARENT
from .promises import breaches
from .reference import Reference
from .trial import Trial

SUMMED = {"faults": [], "commits": 0, "stops": [], "seconds": 0}


def change_build_hash(program):
    """Makes a program pass for one that was compiled from other sources."""
    scenario = Path(__file__).parents[1] / "examples/dragonfly.toml"
    with tempfile.TemporaryDirectory() as out:
        command = [program, "run", scenario, "--sequential", "--until=1ps", f"--out={out}"]
        subprocess.run(command, check=True, capture_output=True)
        build = json.loads(Path(out, "job.json").read_text())["build"].encode()
    # The kernel may refuse to write to a program that has only just exited, so a new file takes its place.
    changed = program.with_suffix(".changed")
    changed.write_bytes(program.read_bytes().replace(build, build[::-1]))
    shutil.copymode(program, changed)
    changed.replace(program)


@dataclass(frozen=True)
class Tools:
    program: Path
    other_build: Path
    shim: Path
    folder: Path
    can_isolate: bool

    @staticmethod
    def prepare(program, folder, other_build=None):
        """The program is copied, so that a rebuild meanwhile changes nothing."""
        folder.mkdir(parents=True, exist_ok=True)
        tools = Tools(folder / "warpsim", folder / "other-build", folder / "shim.so", folder, network.can_isolate())
        shutil.copy(program, tools.program)
        shutil.copy(other_build or program, tools.other_build)
        change_build_hash(tools.other_build)
        source = Path(__file__).with_name("shim.c")
        subprocess.run(["cc", "-O2", "-Wall", "-shared", "-fPIC", "-o", tools.shim, source, "-ldl"], check=True)
        return tools

    def reference(self, plan):
        return Reference(self.program, plan.scenario, plan.settings, self.folder / "references")


def judge(tools, plan):
    # The path of a Unix socket must be short, so the trial runs elsewhere.
    scratch = Path(tempfile.mkdtemp(prefix="faults-"))
    outcomes = [judge_one(tools, plan.parent, scratch)] if plan.parent else []
    if not any(outcome["breaches"] for outcome in outcomes):
        outcomes.append(judge_one(tools, plan, scratch))
    shutil.rmtree(scratch, ignore_errors=True)
    # A what-if and its parent count as one run.
    summed = {key: sum((outcome[key] for outcome in outcomes), zero) for key, zero in SUMMED.items()}
    return outcomes[-1] | summed


def judge_one(tools, plan, scratch):
    reference, kept = tools.reference(plan), Path(tempfile.mkdtemp(prefix=f"{plan.seed}-", dir=tools.folder))
    inherited = plan.parent and what_ifs.inherit(plan, scratch)
    trial = Trial(plan, tools, scratch, reference)
    try:
        trial.run()
        if plan.parent:
            what_ifs.note_parent(plan, scratch, inherited, trial.record)
        found = breaches(trial.record, reference)
    except Exception:
        found = [("harness", traceback.format_exc())]
    trial.record.save(kept / "record.jsonl")
    if found:
        evidence = [scratch / name for name in ("logs", "disks", PARENT)]
        subprocess.run(["cp", "-a", "--sparse=always", *evidence, kept], capture_output=True)
    if plan.fills_disks:
        subprocess.run(["umount", "--lazy", *map(trial.cluster.disk, range(plan.hosts))])
    return {
        "plan": str(plan),
        "mode": plan.mode,
        "load": plan.load,
        "faults": [(entry["fault"], entry["moment"]) for entry in trial.record.of("fault")],
        "commits": len({entry["time_ps"] for entry in trial.record.of("commit")}),
        "stops": [entry.get("reason", entry["kind"]) for entry in trial.record.of("moving", "preempted")],
        "branches": [entry["time_ps"] for entry in trial.record.of("branched")],
        "seconds": trial.record.entries[-1]["at"],
        "breaches": found,
        "kept": str(kept),
    }


def run(tools, plans, jobs):
    """Returns whether every promise was kept. In CI, no plan may be skipped either."""
    skipped = [plan for plan in plans if plan.needs_root and not tools.can_isolate]
    for plan in skipped:
        print(f"skipped, for want of root: {plan}")
    outcomes = []
    with multiprocessing.Pool(jobs, maxtasksperchild=1) as pool, (tools.folder / "outcomes.jsonl").open("a") as log:
        for outcome in pool.imap_unordered(partial(judge, tools), [plan for plan in plans if plan not in skipped]):
            outcomes.append(outcome)
            print(json.dumps(outcome), file=log, flush=True)
            show(outcome)
    summarise(outcomes)
    failed = sum(bool(outcome["breaches"]) for outcome in outcomes)
    print(f"faults: {len(outcomes) - failed} passed, {failed} failed, {len(skipped)} skipped")
    if skipped and "CI" in os.environ:
        print("FAILED: some plans need root, and CI may skip no test")
        return False
    return not failed


def show(outcome):
    lines = [f"{'FAILED' if outcome['breaches'] else 'ok'} {outcome['plan']} ({outcome['seconds']:.0f} s)"]
    lines += [f"    {check}: {found}" for check, found in outcome["breaches"][:8]]
    lines += [f"    kept in {outcome['kept']}"] * bool(outcome["breaches"])
    print("\n".join(lines), flush=True)


def summarise(outcomes):
    struck = [outcome for outcome in outcomes if outcome["faults"]]
    faults = [fault for outcome in struck for fault in outcome["faults"]]
    commits = sum(outcome["commits"] for outcome in outcomes)
    print(f"\n{len(faults)} faults struck in {len(struck)} runs, and {commits} commits were checked")
    if branches := [outcome["branches"][0] for outcome in outcomes if outcome["branches"]]:
        print(f"{sum(map(bool, branches))} of {len(branches)} what-ifs started later than zero")
    for title, names in {
        "faults": [name for name, _ in faults],
        "moments": [moment for _, moment in faults],
        "modes": [outcome["mode"] for outcome in struck],
        "loads": [outcome["load"] for outcome in struck],
        "moves and pre-emptions, as printed": [stop for outcome in outcomes for stop in outcome["stops"]],
    }.items():
        print(f"{title}: " + ", ".join(f"{name} {count}" for name, count in sorted(Counter(names).items())))
