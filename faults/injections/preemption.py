"""A queue asks for its machines back. The harness then gives the same command again, as a requeued job would."""

import asyncio
from signal import SIGTERM, SIGUSR1

from .power import blackout
from .strike import LAUNCHED, fault


@fault(LAUNCHED, later=True)
async def preempt(strike):
    """The launcher alone is told, perhaps twice."""
    for _ in range(strike.random.randint(1, 2)):
        warn(strike, lambda process: process.role == "run")
        await asyncio.sleep(strike.random.uniform(0, 0.05))


@fault(LAUNCHED, later=True)
async def preempt_every_process(strike):
    warn(strike, lambda _: True)


@fault(LAUNCHED[1:], later=True)
async def preempt_hosts(strike):
    """One host is told, or all are, and the launcher is not."""
    told = strike.random.choice([[strike.host], strike.everyone])
    if len(told) == 1:
        strike.hide()
    no_minority = 2 * len(told) >= strike.cluster.hosts
    warn(strike, lambda process: process.role == "host" and process.host in told, may_stop=no_minority)


@fault(LAUNCHED, later=True)
async def preempt_and_cut_short(strike):
    """The power goes while the last checkpoint is being taken."""
    warn(strike, lambda process: process.role == "run")
    await asyncio.sleep(strike.random.uniform(0, 0.5) ** 2)
    await blackout(strike)


def warn(strike, is_told, may_stop=True):
    """Signals some processes. Even if they are a minority, the run may stop if no other host is up."""
    cluster = strike.cluster
    number = strike.random.choice([SIGUSR1, SIGTERM])
    alive = cluster.processes.alive()
    told = list(filter(is_told, alive))
    may_stop = may_stop or all(is_told(process) for process in alive if process.role == "host")
    cluster.read_streams()
    for pid, stream in cluster.running.items():
        directly = any(process.pid == pid for process in told)
        if directly or (told and may_stop):
            cluster.record.add("warned", stream=stream.name, signal=int(number), directly=directly)
    if number == SIGTERM:
        cluster.record.add("terminated")
    cluster.processes.signal(told, number)
