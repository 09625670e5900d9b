"""Faults of whole machines, each of which has one disk and may run several hosts. They are aimed by hand (`sites.py`).

Each cuts the power, and brings the machines that know the last commit back last, if at all.
"""

import asyncio
import time
from contextlib import contextmanager

from ..promises import COMMIT_RECORD, COPIES
from .old_disks import back_up, more_commits
from .power import blackout
from .storage import copy
from .strike import fault

# Late machines return this long after the others have begun to work, which leaves those time to commit if they would.
LATE_BY_S = 3
LATE_LIMIT_S = 12


@fault(modes=())
async def lose_any_disks(strike):
    """Some machines miss commits, and disks come back old or empty: any with a launcher, and by hand all but one."""
    cluster, random = strike.cluster, strike.random
    machines = random.sample(listed(cluster), len(listed(cluster)))
    backups = back_up(strike, [cluster.machines.index(machine) for machine in machines])
    strike.hides.extend(machines)
    behind = []
    for machine in machines[COPIES:]:
        if 2 * len(hosts_on(cluster, [*behind, machine])) < cluster.hosts and random.random() < 0.7:
            behind.append(machine)
    with switched_off(strike, behind):
        await more_commits(cluster, 5)
        await blackout(strike)
    witnesses = [machine for machine in machines if last_record(cluster, machine) >= cluster.committed_ps]
    spared = witnesses[: (cluster.plan.mode == "by-hand") + random.choice([0, 0, 0, 1, 2])]
    for host, backup in backups.items():
        if cluster.machines[host] not in spared + behind:
            strike.empty_disk(host)
            if random.random() < 0.6:
                copy(backup, cluster.disk(host))
            cluster.disks.sync_all(cluster.disk(host))
    cluster.record.add("disks-lost", behind=behind, witnesses=witnesses, spared=spared)
    await return_late(strike, spared)


@fault(modes=())
async def change_the_hosts_file(strike):
    """Lines are added, removed, repeated and put in another order, once or twice. By hand, half of the hosts stay."""
    cluster, random = strike.cluster, strike.random
    for _ in range(random.randint(1, 2)):
        before = cluster.committed_ps
        while cluster.committed_ps == before and not cluster.finished:
            await asyncio.sleep(0.02)
        await more_commits(cluster, 3)
        await blackout(strike)
        former = random.sample(listed(cluster), len(listed(cluster)))
        others = [machine for machine in range(cluster.plan.site_size) if machine not in former]
        kept = former[: random.randint(max(0, COPIES - len(others)), len(former))]
        while cluster.plan.mode == "by-hand" and 2 * len(hosts_on(cluster, kept)) < cluster.hosts:
            kept = former[: len(kept) + 1]
        added = random.sample(others, min(len(others), max(random.choice([0, 1, 6, 6]), COPIES - len(kept))))
        lines = kept + added + random.sample(kept + added, random.choice([0, 0, 2]))
        cluster.list_machines(random.sample(lines, len(lines)))
        cluster.workers = cluster.hosts
        late = kept if len(added) > len(kept) else []
        strike.hides.extend(former[len(kept) :] + late)
        cluster.record.add("hosts-file", machines=cluster.machines, late=late)
        await return_late(strike, late)


def listed(cluster):
    return sorted(set(cluster.machines))


def hosts_on(cluster, machines):
    return [host for host, machine in enumerate(cluster.machines) if machine in machines]


def last_record(cluster, machine):
    records = [COMMIT_RECORD.search(str(path)) for path in cluster.machine_disk(machine).glob("hosts/*/*/commits/*")]
    return max((int(record["time"]) for record in records if record), default=0)


@contextmanager
def switched_off(strike, machines):
    cluster, hosts = strike.cluster, hosts_on(strike.cluster, machines)
    if 2 * len(hosts) > cluster.hosts:
        cluster.excuses.append("most hosts can't be started")
    with strike.keeping_down(hosts):
        cluster.kill(lambda process: process.host in hosts)
        yield


async def return_late(strike, machines):
    record, deadline = strike.cluster.record, time.monotonic() + LATE_LIMIT_S
    earlier = len(record.of("started"))
    with switched_off(strike, machines):
        while machines and len(record.of("started")) == earlier and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
        await asyncio.sleep(LATE_BY_S * bool(machines))
