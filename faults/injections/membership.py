"""Machines join and leave a running run, and a run is taken over. These are aimed by hand (`plan.churning`)."""

import asyncio
from signal import SIGHUP, SIGTERM

from .. import disks
from .power import blackout
from .strike import Strike, fault

LEFT = "this host has handed over"
FOUND_NO_RUN = "can't join the run|no host of the run has answered"
KEPT_LINES = 4


@fault(modes=())
async def leave(strike: Strike) -> None:
    """One host gets SIGTERM. Its disk stays in reach until it has handed over, so this hides no copy."""
    cluster = strike.cluster
    cluster.record.add("terminated")
    at_work = {host["pid"] for line in cluster.record.of("started") for host in line["hosts"]}
    leaving = [process for process in strike.machine() if process.pid in at_work]
    for process in leaving:
        if process.pid in cluster.running:
            cluster.running[process.pid].excuses.append(LEFT)
    cluster.processes.signal(leaving, SIGTERM)


@fault(modes=())
async def join(strike: Strike) -> None:
    strike.cluster.launch_guest(strike.host, [FOUND_NO_RUN])


@fault(modes=())
async def shrink_and_grow(strike: Strike) -> None:
    """The launcher is told of a shorter hosts file, and later of the whole one again."""
    cluster, file = strike.cluster, strike.cluster.scratch / "hosts"
    lines = file.read_text().splitlines(keepends=True)
    for change, listed in ("lines-removed", strike.random.sample(lines, KEPT_LINES)), ("lines-restored", lines):
        cluster.record.add(change, hosts=len(listed))
        file.write_text("".join(listed))
        cluster.processes.signal([process for process in cluster.processes.alive() if process.role == "run"], SIGHUP)
        await asyncio.sleep(1 + strike.seconds)


@fault(modes=())
async def take_over(strike: Strike) -> None:
    """The power fails, the launcher's folder is lost if there is one, and the run is started with `--take-over`."""
    cluster = strike.cluster
    with strike.keeping_down(list(cluster.seats)):
        await blackout(strike)
        if cluster.plan.mode == "launch":
            disks.empty(cluster.root / "shared/launcher")
        cluster.takes_over = True
