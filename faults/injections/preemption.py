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
    warn(strike, lambda process: process.role == "host" and process.host in told, SIGUSR1, may_stop=no_minority)


@fault(LAUNCHED, later=True)
async def preempt_and_cut_short(strike):
    """The power goes while the last checkpoint is being taken."""
    warn(strike, lambda process: process.role == "run")
    await asyncio.sleep(strike.random.uniform(0, 0.5) ** 2)
    await blackout(strike)


def warn(strike, is_told, number=None, may_stop=True):
    """Outside Slurm, SIGTERM simply ends the launcher of a hosts file. That is `kill-launcher`, so it gets SIGUSR1."""
    cluster = strike.cluster
    number = number or strike.random.choice([SIGUSR1] if cluster.plan.mode == "launch" else [SIGUSR1, SIGTERM])
    alive = cluster.processes.alive()
    told, hosts = list(filter(is_told, alive)), [process for process in alive if process.role == "host"]
    ends_every_host = number == SIGTERM and bool(hosts) and all(map(is_told, hosts))
    cluster.read_streams()
    for pid, stream in cluster.running.items():
        directly = any(process.pid == pid for process in told)
        if directly or (told and may_stop):
            details = {"signal": int(number), "directly": directly, "ends_every_host": ends_every_host}
            cluster.record.add("warned", stream=stream.name, **details)
    cluster.processes.signal(told, number)
