"""Machines join and leave a running run, and a run is taken over: see `plan.churning` and `sites.handing_over`."""

import asyncio
from dataclasses import replace
from signal import SIGHUP, SIGTERM

from .. import disks
from ..cluster import Cluster
from ..promises import COPIES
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
        tell_launcher(cluster)
        await asyncio.sleep(1 + strike.seconds)


@fault(modes=())
async def name_racks(strike: Strike) -> None:
    """The launcher is told of the same machines, now in three racks."""
    file = strike.cluster.scratch / "hosts"
    lines = file.read_text().splitlines()
    file.write_text("".join(f"{line} rack={place % 3}\n" for place, line in enumerate(lines)))
    tell_launcher(strike.cluster)


def tell_launcher(cluster: Cluster) -> None:
    cluster.processes.signal([process for process in cluster.processes.alive() if process.role == "run"], SIGHUP)


async def hand_overs(cluster: Cluster, count: int) -> bool:
    """Waits until so many hosts have handed over. Returns whether they have, before the run's end."""
    while not cluster.finished and sum("has handed over" in line["text"] for line in cluster.record.of("said")) < count:
        await asyncio.sleep(0.02)
    return not cluster.finished


@fault(modes=())
async def three_leave(strike: Strike) -> None:
    """As many hosts get SIGTERM as a file has copies. They are a third of the list apart, as those copies are."""
    cluster = strike.cluster
    hosts = [(strike.host + (turn * cluster.hosts + 1) // COPIES) % cluster.hosts for turn in range(COPIES)]
    with strike.keeping_down(strike.everyone):
        for host in hosts:
            await leave(replace(strike, host=host))
            await asyncio.sleep(strike.random.choice([0, 0.3]))
        if await hand_overs(cluster, len(hosts)):
            await blackout(strike)
            for host in hosts:
                strike.empty_disk(host)


@fault(modes=())
async def move_out(strike: Strike) -> None:
    """The launcher is told of a hosts file that lists only new machines."""
    cluster, old = strike.cluster, strike.cluster.machines
    unused = [machine for machine in range(cluster.plan.site_size) if machine not in old]
    new = strike.random.sample(unused, strike.random.randint(COPIES, len(set(old))))
    cluster.record.add("lines-removed", hosts=len(new))
    cluster.list_machines(new)
    tell_launcher(cluster)
    with strike.keeping_down(list(cluster.seats)):
        if await hand_overs(cluster, len(old)):
            await blackout(strike)


@fault(modes=())
async def take_over(strike: Strike) -> None:
    """The power fails, the launcher's folder is lost if there is one, and the run is started with `--take-over`."""
    cluster = strike.cluster
    with strike.keeping_down(list(cluster.seats)):
        await blackout(strike)
        if cluster.plan.mode == "launch":
            disks.empty(cluster.root / "shared/launcher")
        cluster.takes_over = True
