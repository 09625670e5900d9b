"""A machine runs for only a part of the time, as under a CPU quota, so that its work is moved."""

import asyncio
import signal
import time

from .strike import SEVERAL, fault

# Relief takes about a second. Each stop is far shorter than the silence that counts as a failure.
AT_LEAST_S = 5
LONGEST_STOPS_S = [0.08, 0.3, 0.5]
RUNNING_S = 0.015


@fault(SEVERAL, later=True)
async def starve_host(strike):
    """The whole machine, or its workers alone."""
    workers_only, until = strike.random.random() < 0.3, time.monotonic() + AT_LEAST_S + strike.seconds
    stop_s = strike.random.choice(LONGEST_STOPS_S)
    strike.hide()
    strike.cluster.record.add("starving", host=strike.host, workers_only=workers_only, stop_s=stop_s)
    while time.monotonic() < until:
        starved = [process for process in strike.machine() if process.role == "worker" or not workers_only]
        strike.cluster.processes.signal(starved, signal.SIGSTOP)
        await asyncio.sleep(strike.random.uniform(stop_s / 2, stop_s))
        strike.cluster.processes.signal(starved, signal.SIGCONT)
        await asyncio.sleep(RUNNING_S)


@fault(SEVERAL, later=True)
async def starve_leader(strike):
    epochs = strike.cluster.record.of("started")
    strike.host = epochs[-1]["leader"] if epochs else 0
    await starve_host(strike)


@fault(SEVERAL, later=True)
async def stutter(strike):
    """A machine falls silent twice without restarting, for which it is relieved too."""
    strike.hide()
    for _ in range(2):
        strike.seconds = strike.random.uniform(1.4, 2)
        await strike.pause(strike.machine())
        await asyncio.sleep(strike.random.uniform(0.3, 1))
