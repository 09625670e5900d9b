"""One host of two is left alone before any checkpoint. It is aimed by hand (`plan.alone`), and no seed draws it."""

import asyncio

from .power import blackout, destroy_machine
from .strike import fault

SURVIVOR, LOST = 0, 1
SLOW_SYNC_S = 0.6


@fault(modes=())
async def alone_once_started(strike):
    """Both lose power as soon as the survivor has said that it works. It must finish by itself."""
    await leave_alone(strike, lambda line: line["kind"] == "started")


@fault(modes=())
async def alone_with_a_slow_disk(strike):
    """Likewise, once it has shown events, which a slow disk does not hold up.

    Its lines do wait for the disk, so the work may be over before it shows any. Then they lose power as they publish.
    """

    def has_worked(line):
        shows_events = line["kind"] == "progress" and line["events"] > 0
        return shows_events or (line["kind"] == "started" and strike.cluster.moments.ending.is_set())

    strike.cluster.gate.sync_delay_s[SURVIVOR] = SLOW_SYNC_S
    await leave_alone(strike, has_worked)


@fault(modes=())
async def alone_as_they_meet(strike):
    """The peer is destroyed when it has come up, and most likely before work has begun."""
    while not any(process.role == "host" and process.host == LOST for process in strike.cluster.processes.alive()):
        await asyncio.sleep(0.002)
    await asyncio.sleep(strike.random.uniform(0.02, 0.06))
    strike.host = LOST
    await destroy_machine(strike)


async def leave_alone(strike, has_worked):
    cluster = strike.cluster
    while not any(has_worked(line) for line in cluster.record.entries if f"host{SURVIVOR}" in line.get("stream", "")):
        await asyncio.sleep(0.005)
        cluster.read_streams()
    cluster.gate.sync_delay_s[SURVIVOR] = 0
    strike.host = LOST
    await asyncio.gather(destroy_machine(strike), blackout(strike))
