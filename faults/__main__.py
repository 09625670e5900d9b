"""Injects faults into real runs of warpsim, and checks what they show against docs/promises.md."""

import argparse
import os
import sys
import tempfile
from pathlib import Path

from . import campaign, dealt, gathered, plan, sites, sweeps, test_checker, what_ifs
from .reference import Reference

CORES = len(os.sched_getaffinity(0))
# The seeds that `short` adds to its fixed plans.
SHORT_WHAT_IF, SHORT_SWEEP, SHORT_DEALT, SHORT_JOBS, SHORT_HAND_OVER = 517, 1, 1, 1, 1

# The commands that take only seeds. Each has a function that draws a plan from a seed, and its line of help.
CAMPAIGNS = {
    "commits": (plan.owing_commits, "runs that owe commits: held back, or with --until"),
    "alone": (plan.alone, "lose one host of two before any checkpoint"),
    "rows": (plan.losing_rows, "damage or lose the stored rows of tables"),
    "racks": (plan.with_racks, "lose one rack of three, with its disks"),
    "churn": (plan.churning, "have machines join and leave, and take runs over"),
    "roster": (plan.editing_with_a_guest, "edit the hosts file of a launched run that has a guest"),
    "hand-over": (sites.handing_over, "have machines leave, and lose their disks once they have"),
    "jobs": (plan.with_jobs, "any faults, under inference, MPI applications and a sharded training step"),
    "sick": (plan.with_a_sick_host, "keep one host, mostly the leader, from doing its part"),
    "sick-late": (plan.sick_among_many_pieces, "likewise, once it holds many pieces of rows"),
    "old-disks": (plan.with_old_disks, "bring old disks back after a power cut"),
    "ai": (plan.on_ai_fabrics, "any faults, under Ethernet and training jobs"),
    "classes": (plan.with_classes, "any faults, under priority classes"),
    "crowded": (plan.crowded, "any faults, with many more workers than cores"),
    "spares": (plan.with_stolen_time, "any faults, while hosts with stolen time are spares"),
    "what-ifs": (what_ifs.draw, "any faults, in a run that keeps its checkpoints and in a what-if from it"),
    "resizing": (plan.resizing, "any faults, while a run gives up hosts by itself"),
    "slow-stop": (plan.stopping_slowly, "pre-empt a run whose disks are all slow"),
    "slow-keeping": (plan.keeping_slowly, "keep every checkpoint on disks that are all slow"),
    "lost-disks": (sites.losing_disks, "lose any number of disks, on machines that run several hosts"),
    "rehosting": (sites.rehosting, "change the hosts file between launches"),
    "neighbours": (sites.sharing_a_store, "let another run use the same store"),
    "failing-calls": (sites.with_failing_calls, "make calls on the disks fail once"),
}


def seeds(text):
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def parse():
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--program", type=Path, default="target/release/warpsim", help="default: build it")
    shared.add_argument("--jobs", type=int, default=max(1, CORES // 3), help="runs side by side")
    shared.add_argument("--keep", type=Path, help="the folder for records and sequential answers")
    parser = argparse.ArgumentParser(prog="scripts/faults", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)

    commands.add_parser("short", parents=[shared], help="test the checker, and run the short fixed set")

    drawn = commands.add_parser("seeds", parents=[shared], help="run the plans that these seeds draw")
    drawn.add_argument("seeds", type=seeds, nargs="+", help="such as 1-500, or 17")
    drawn.add_argument("--load", choices=plan.LOAD, help="in place of the load that each seed draws")
    drawn.add_argument("--other-build", type=Path, help="what the wrong host runs; default: an altered copy")

    aimed = commands.add_parser("amnesia", parents=[shared], help="restart a majority that missed the last commits")
    aimed.add_argument("seeds", type=seeds, nargs="+")
    aimed.add_argument("--fault", choices=["amnesia", "double-amnesia"], default="amnesia", help="one lost disk or two")

    for name, (_, description) in CAMPAIGNS.items():
        commands.add_parser(name, parents=[shared], help=description).add_argument("seeds", type=seeds, nargs="+")

    swept = commands.add_parser("sweeps", parents=[shared], help="stop a sweep three times, and let it finish")
    swept.add_argument("seeds", type=seeds)

    on_hosts = commands.add_parser("dealt", parents=[shared], help="deal sweeps and searches out to hosts that fail")
    on_hosts.add_argument("seeds", type=seeds)

    check = commands.add_parser("check", parents=[shared], help="check real machines' output", epilog=gathered.__doc__)
    check.add_argument("scenario", type=Path)
    check.add_argument("folder", type=Path)
    check.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    check.add_argument("--lost", type=int, default=0, help="machines that were out of reach; 3 allow recomputing")
    return parser.parse_args()


def main():
    options = parse()
    folder = (options.keep or Path(tempfile.mkdtemp(prefix="warpsim-faults-"))).resolve()
    program = options.program.resolve()
    if options.command == "check":
        reference = Reference(program, options.scenario, options.set, folder / "references")
        return gathered.check(options.folder, reference, options.lost, options.jobs)
    if options.command == "seeds":
        plans = [plan.draw(seed, options.load) for span in options.seeds for seed in span]
        return campaign.run(campaign.Tools.prepare(program, folder, options.other_build), plans, options.jobs)
    tools = campaign.Tools.prepare(program, folder)
    if judge := {"sweeps": sweeps.judge, "dealt": dealt.judge}.get(options.command):
        return sweeps.run(tools, options.seeds, options.jobs, judge)
    if options.command == "amnesia":
        plans = [plan.amnesia(seed, options.fault) for span in options.seeds for seed in span]
        return campaign.run(tools, plans, options.jobs)
    if options.command in CAMPAIGNS:
        draw, _ = CAMPAIGNS[options.command]
        return campaign.run(tools, [draw(seed) for span in options.seeds for seed in span], options.jobs)
    plans = [*plan.SHORT_SET, *sites.SHORT_SET, what_ifs.draw(SHORT_WHAT_IF)]
    plans += [plan.with_jobs(SHORT_JOBS), sites.handing_over(SHORT_HAND_OVER)]
    return (
        test_checker.run(tools)
        and campaign.run(tools, plans, options.jobs)
        and sweeps.run(tools, [SHORT_SWEEP], options.jobs, sweeps.judge)
        and sweeps.run(tools, [SHORT_DEALT] * tools.can_isolate, options.jobs, dealt.judge)
    )


sys.exit(0 if main() else 1)
