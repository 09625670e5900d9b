"""A whole rack is lost with its disks. It is aimed by hand (`plan.with_racks`), and no seed draws it."""

import asyncio
from contextlib import ExitStack

from .strike import fault


@fault(modes=())
async def lose_rack(strike):
    """It never returns. The fault counts as over at once, so the others owe commits without it."""
    outage, lost = unplug_rack(strike)

    async def stay_away():
        with outage:
            await strike.survivors_finish()
            strike.cluster.finished.update(lost)

    strike.cluster.lasting_faults.append(asyncio.create_task(stay_away()))


@fault(modes=())
async def replace_rack(strike):
    """New machines take its place."""
    with unplug_rack(strike)[0]:
        await strike.last()


def unplug_rack(strike):
    """Returns what plugs the machines in again when it is closed, and their hosts."""
    racks, outage = strike.cluster.plan.racks, ExitStack()
    lost = [host for host in strike.everyone if racks[host] == racks[strike.host]]
    for host in lost:
        disk = outage.enter_context(strike.unplugged(host))
        strike.empty_disk(host)
        strike.cluster.disks.sync_all(disk)
    # However many disks a rack has, losing it is no excuse for computing a checkpoint again.
    strike.hides.clear()
    return outage, lost
