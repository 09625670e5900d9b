"""What a fault has to work with: a victim, a duration and random numbers."""

import asyncio
import signal
from collections.abc import Callable, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass
from random import Random
from typing import TypeVar

from .. import disks
from ..cluster import Cluster
from ..network import between
from ..processes import LAUNCHER

MODES = ("single", "local", "launch", "by-hand")
LAUNCHED, SEVERAL, NETWORKED = MODES[:3], MODES[1:], MODES[2:]
FAULTS = {}
F = TypeVar("F")


def fault(modes: Sequence[str] = MODES, limited: str | None = None, later: bool = False) -> Callable[[F], F]:
    """At most one fault of each `limited` family is drawn for a run, and a `later` one from seed 2001: see plan.py."""

    def register(function):
        function.modes, function.limited, function.later = modes, limited, later
        FAULTS[function.__name__.replace("_", "-")] = function
        return function

    return register


@dataclass
class Strike:
    cluster: Cluster
    host: int
    seconds: float
    random: Random
    hides: list  # The machines whose copies of a checkpoint this fault may put out of reach.

    @property
    def everyone(self):
        return list(range(self.cluster.hosts))

    @property
    def others(self):
        return [host for host in self.everyone if host != self.host]

    def hide(self, *hosts):
        if self.cluster.hosts > 1:
            self.hides.extend(hosts or [self.host])

    def processes(self, role):
        """Those on the victim's machine, or failing that, anywhere."""
        found = [process for process in self.cluster.processes.alive() if process.role == role]
        return [process for process in found if process.host == self.host] or found

    def one(self, role):
        found = self.processes(role)
        return [self.random.choice(found)] if found else []

    def machine(self):
        return list(filter(self.cluster.is_on(self.host), self.cluster.processes.alive()))

    def empty_disk(self, host):
        disks.empty(self.cluster.disk(host))
        self.cluster.record.add("disk-replaced", host=host)

    async def last(self):
        await asyncio.sleep(self.seconds)

    async def pause(self, processes):
        self.cluster.processes.signal(processes, signal.SIGSTOP)
        await self.last()
        self.cluster.processes.signal(processes, signal.SIGCONT)

    async def survivors_finish(self):
        while not self.cluster.finished:
            await asyncio.sleep(0.05)

    @contextmanager
    def keeping_down(self, seats):
        self.cluster.down.update(seats)
        try:
            yield
        finally:
            self.cluster.down.subtract(seats)

    @contextmanager
    def unplugged(self, host):
        """The machine is dead, and its peers hear nothing of it: not even that its connections closed."""
        cluster, peers = self.cluster, set(self.everyone) - {host}
        self.hide(host)
        silence = cluster.network.dropping(between([host], peers)) if cluster.network else nullcontext()
        with self.keeping_down([LAUNCHER if cluster.plan.mode == "single" else host]), silence:
            cluster.kill(cluster.is_on(host))
            cluster.cold |= cluster.plan.mode == "single"
            list(cluster.note_exits())
            cluster.disk(host).mkdir(parents=True, exist_ok=True)
            yield cluster.disk(host)

    async def partition(self, pairs, percent=100):
        # Whichever side goes on may have lost sight of the other.
        self.hide(*self.everyone)
        with self.cluster.network.dropping(pairs, percent):
            await self.last()
