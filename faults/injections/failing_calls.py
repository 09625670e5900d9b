"""Calls on a disk fail with EIO, once each. They are aimed by hand (`sites.py`), and no seed draws them.

Nothing is lost by that. So where every host has a copy, no checkpoint may be computed again.
"""

from itertools import product

from ..processes import LAUNCHER
from ..promises import COPIES
from .old_disks import more_commits
from .power import blackout
from .strike import fault

FOLDERS = ["/checkpoints", "/commits", "/rows"]
READING = list(product(["open", "read", "list"], FOLDERS))
WRITING = list(product(["open", "write", "sync", "rename", "remove"], FOLDERS))


@fault(modes=())
async def writes_fail_once(strike):
    await fail_once(strike, [*strike.everyone, LAUNCHER], strike.random.sample(WRITING, 4))


@fault(modes=())
async def reads_fail_once(strike):
    """After a power cut, or nothing would be read. Every host's first read of a checkpoint file is among them."""
    await blackout(strike)
    first = strike.random.choice(["open", "read"]), "/checkpoints/"
    await fail_once(strike, strike.everyone, [first, *strike.random.sample(READING, strike.random.randint(0, 2))])


async def fail_once(strike, hosts, calls):
    cluster = strike.cluster
    # A host that can't write to its disk or list it may exit. A launcher starts it again, and must not give up.
    if cluster.plan.mode in ("single", "by-hand"):
        cluster.excuses.append(r"os\W+error\W+5\b")
    if cluster.hosts > COPIES and not cluster.plan.store:
        strike.hide(*strike.everyone)
    cluster.gate.failing.update((host, *call) for host, call in product(hosts, calls))
    await more_commits(cluster, 3)
    cluster.gate.failing.clear()
