"""Processes are killed and paused."""

import signal

from ..processes import LAUNCHER
from .strike import LAUNCHED, SEVERAL, fault


@fault()
async def kill_worker(strike):
    strike.cluster.processes.signal(strike.one("worker"), signal.SIGKILL)


@fault(limited="abort")
async def abort_worker(strike):
    strike.cluster.processes.signal(strike.one("worker"), signal.SIGABRT)


@fault()
async def pause_worker(strike):
    strike.hide()
    await strike.pause(strike.one("worker"))


@fault(SEVERAL)
async def kill_supervisor(strike):
    """Its workers and its etcd member are left behind as orphans."""
    strike.hide()
    strike.cluster.kill(lambda process, doomed=strike.machine(): process in doomed and process.role == "host")


@fault(LAUNCHED)
async def kill_launcher(strike):
    with strike.keeping_down([LAUNCHER]):
        strike.cluster.kill(lambda process: process.role == "run")
        await strike.last()


@fault()
async def pause_machine(strike):
    strike.hide()
    await strike.pause(strike.machine())


@fault(SEVERAL)
async def kill_etcd_member(strike):
    strike.cluster.processes.signal(strike.one("etcd"), signal.SIGKILL)


@fault(SEVERAL)
async def stop_etcd_majority(strike):
    members = [process for process in strike.cluster.processes.alive() if process.role == "etcd"]
    majority = strike.random.sample(members, min(len(members), len(members) // 2 + 1))
    await strike.pause(majority)
    strike.cluster.processes.signal(majority if strike.random.random() < 0.5 else [], signal.SIGKILL)
