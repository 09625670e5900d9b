"""A majority that knows nothing of the last commits. It is aimed by hand (`plan.amnesia`), and no seed draws it."""

import asyncio
from contextlib import ExitStack

from .power import blackout
from .strike import fault

# Before the others would go on without a quorum, at about that time, and (None) only once they have finished.
WITNESSES_RETURN_AFTER_S = [5, 11, None, None]


@fault(modes=())
async def amnesia(strike):
    """Two of five miss some commits, and all lose power. The two start again with a third, whose disk is empty."""
    await restart_without_witnesses(strike, empty_disks=1)


@fault(modes=())
async def double_amnesia(strike):
    """Likewise with two empty disks. One absent host alone knows the last commit."""
    await restart_without_witnesses(strike, empty_disks=2)


async def restart_without_witnesses(strike, empty_disks):
    cluster = strike.cluster
    first, second, *rest = strike.random.sample(strike.everyone, cluster.hosts)
    emptied, witnesses = rest[:empty_disks], rest[empty_disks:]
    with ExitStack() as witnesses_away:
        with strike.unplugged(first), strike.unplugged(second):
            if not await commit_without(cluster, {first, second}):
                return
            for host in witnesses:
                witnesses_away.enter_context(strike.unplugged(host))
            await blackout(strike)
            strike.hide(*emptied)
            for host in emptied:
                strike.empty_disk(host)
                cluster.disks.sync_all(cluster.disk(host))
            cluster.record.add("amnesia", absent=[first, second], emptied=emptied, witnesses=witnesses)
        seconds = strike.random.choice(WITNESSES_RETURN_AFTER_S)
        await (asyncio.sleep(seconds) if seconds else strike.survivors_finish())


async def commit_without(cluster, absent):
    """Waits for a new commit from an epoch that lacks these hosts. Returns False if the run ends first."""
    while not cluster.finished:
        present, latest = {}, 0
        for entry in cluster.record.of("started", "commit"):
            if entry["kind"] == "started":
                present[entry["stream"]] = {host["host"] for host in entry["hosts"]}
            elif entry["time_ps"] > latest:
                latest = entry["time_ps"]
                if not absent & present.get(entry["stream"], absent):
                    return True
        await asyncio.sleep(0.01)
    return False
