"""Machines lose power, and with it what they had not synced."""

import asyncio

from ..processes import LAUNCHER
from ..promises import gave_up_stranded
from .strike import NETWORKED, fault


@fault()
async def power_loss(strike):
    with strike.unplugged(strike.host) as disk:
        strike.cluster.disks.lose_unsynced(disk, strike.random)
        strike.cluster.look_at_folders()
        await strike.last()


@fault()
async def blackout(strike):
    """All machines lose power, and the same command is given again, with another number of workers."""
    cluster = strike.cluster
    with strike.keeping_down(list(cluster.seats)):
        cluster.kill(lambda _: True)
        list(cluster.note_exits())
        cluster.disks.lose_unsynced(cluster.root, strike.random)
        cluster.look_at_folders()
        cluster.workers = cluster.hosts * cluster.plan.crowd + strike.random.randint(1, 3)
        cluster.cold = True
        cluster.finished.clear()
        await asyncio.sleep(0.1)


@fault(["local"], limited="loss")
async def blackout_and_resize(strike):
    cluster, before = strike.cluster, strike.everyone
    with strike.keeping_down([LAUNCHER]):
        await blackout(strike)
        cluster.hosts = cluster.workers = max(2, cluster.hosts + strike.random.choice([-2, -1, 1, 2]))
        strike.hides.extend(before[cluster.hosts :])


@fault(NETWORKED, limited="loss")
async def destroy_machine(strike):
    """It never returns, so the others must finish without it.

    Only if they are stranded, and give up, does a new machine take its place. Then all must finish.
    """
    cluster = strike.cluster
    with strike.unplugged(strike.host):
        strike.empty_disk(strike.host)
        cluster.record.add("destroyed", host=strike.host)
        cluster.finished.discard(strike.host)
        while not cluster.finished:
            if any(gave_up_stranded(cluster.record, end) for end in cluster.record.of("exited")):
                return cluster.record.add("replaced", host=strike.host)
            await asyncio.sleep(0.05)
        cluster.finished.add(strike.host)
