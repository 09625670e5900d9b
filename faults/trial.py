"""Carries out one plan, and returns the record of it. A trial needs a process of its own."""

import asyncio
import os
import re
import resource
import subprocess
import time
from pathlib import Path
from random import Random

from . import network
from .cluster import Cluster
from .injections import FAULTS, Strike
from .moments import Moments
from .plan import JOB_LOADS
from .promises import FRESH_COMMITS, fresh_commits
from .record import Record, fingerprints

# A run takes a few seconds. These leave room for a machine that is loaded many times over.
HANG_LIMIT_S = 180
LEFT_OVER_LIMIT_S = 60
TICK_S = 0.02
RELAUNCH_AFTER_S = 0.5


class Trial:
    def __init__(self, plan, tools, scratch, reference):
        self.plan, self.tools, self.record = plan, tools, Record()
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        if not plan.workers or plan.crowd > 1:
            # With many cores on each host, so small a run would start on one host, and no worker would wait for a turn.
            cores = sorted(os.sched_getaffinity(0))
            os.sched_setaffinity(0, Random(plan.seed).sample(cores, min(4, len(cores))))
        if tools.can_isolate:
            network.isolate()
        self.record.add("watching-disks", lps=count_lps(tools.program, plan))
        self.cluster = Cluster(plan, tools, scratch, self.record, Moments(reference.last_time_ps))
        self.striking, self.noted = [], set()
        self.last_strike = time.monotonic()

    def run(self):
        try:
            asyncio.run(self._run())
        finally:
            self.cluster.services.stop()
            self.cluster.processes.kill(lambda _: True)
        if not self.record.of("hang"):
            self._try_the_folder()
        return self.record

    async def _run(self):
        async with await self.cluster.gate.open():
            aiming = asyncio.create_task(self._aim())
            await self._watch()
            aiming.cancel()
            if not self.record.of("hang"):
                await self._await_left_overs()
            for task in [aiming, *self.striking, *self.cluster.lasting_faults]:
                if task.done() and not task.cancelled():
                    task.result()

    async def _aim(self):
        while self.plan.once_founded and not self.record.of("commit"):
            await asyncio.sleep(TICK_S)
        for step, (fault, moment) in enumerate(self.plan.steps):
            random = Random(f"{self.plan.seed}/{step}")
            host = random.randrange(self.plan.hosts)
            seconds = random.choice([0.1, 0.5, 1.5, 3, 6]) * random.uniform(0.7, 1.3)
            moment, caught = await self.cluster.moments.reach(moment, Random(random.random()), at_all_costs=step == 0)
            if caught is not None and caught >= 0 and random.random() < 0.75:
                host = caught
            strike = Strike(self.cluster, host % self.cluster.hosts, seconds, random, hides=[])
            self.cluster.read_streams()
            self.record.add("fault", fault=fault, moment=moment, host=strike.host, seconds=seconds, hides=strike.hides)
            self.last_strike = time.monotonic()
            self.striking.append(asyncio.create_task(FAULTS[fault](strike)))
            await asyncio.sleep(0)
        if self.plan.pause_at:
            await self._await_fresh_commits()

    async def _await_fresh_commits(self):
        """Once all is mended, the run stays held back until it announces more. If it never does, it hangs."""
        await asyncio.gather(*self.striking)
        self.record.add("commits-owed")
        while len(fresh_commits(self.record)) < FRESH_COMMITS:
            await asyncio.sleep(TICK_S)
        self.cluster.pause_file.unlink()

    async def _watch(self):
        cluster, relaunch_at = self.cluster, 0
        while cluster.running or not cluster.finished >= set(cluster.seats) or not self._all_mended():
            if list(cluster.note_exits()):
                relaunch_at = time.monotonic() + RELAUNCH_AFTER_S
            if time.monotonic() > relaunch_at:
                cluster.start_what_is_missing()
            cluster.look_at_folders()
            self._look_around()
            if time.monotonic() > self.last_strike + HANG_LIMIT_S:
                streams = [stream.name for stream in cluster.running.values()]
                return self.record.add("hang", limit_s=HANG_LIMIT_S, streams=streams)
            await asyncio.sleep(TICK_S)

    def _all_mended(self):
        return all(task.done() for task in self.striking)

    async def _await_left_overs(self):
        deadline = time.monotonic() + LEFT_OVER_LIMIT_S
        while (left := self.cluster.processes.alive()) and time.monotonic() < deadline:
            await asyncio.sleep(0.1)
        for process in left:
            self.record.add("left-over", command=" ".join(process.arguments))
        self.cluster.look_at_folders()

    def _look_around(self):
        """At command lines, secrets and sockets, five times a second."""
        if not self._is_new(int(time.monotonic() * 5)):
            return
        for process in filter(self._is_new, self.cluster.processes.alive()):
            self.record.add("process", pid=process.pid, host=process.host, command=" ".join(process.arguments))
        for path, mode, content in filter(self._is_new, secrets_below(self.cluster.scratch)):
            spellings = [content.hex(), content.decode(errors="replace").strip()] if len(content) >= 16 else []
            self.record.add("secret", path=str(path), mode=mode, spellings=spellings)
        if self.tools.can_isolate and not self.plan.has_network:
            for address, loopback in filter(self._is_new, network.listeners()):
                self.record.add("listening", address=address, loopback=loopback)

    def _is_new(self, thing):
        known = thing in self.noted
        self.noted.add(thing)
        return not known

    def _try_the_folder(self):
        for out in [out for out, files in self.cluster.seen_in.items() if files and any(out.iterdir())][:1]:
            # A host's own folder has only a part of each checkpoint.
            has_windows = self.plan.keeps_checkpoints and self.plan.mode != "by-hand" and not self.plan.store
            has_windows &= self.plan.load in JOB_LOADS and not self.record.of("disk-replaced", "damaged")
            for flags in [[]] + [["--windows=4", "--jobs=2"]] * has_windows:
                run = self._call("verify", out, *flags)
                self.record.add("verified", status=run.returncode, said=run.stdout + run.stderr)
            before = fingerprints(out, out.rglob("*"))
            for what, program, change in [
                ("scenario", self.tools.program, ["--set=seed=99"]),
                ("build", self.tools.other_build, []),
            ]:
                run = self._call("run", *self.plan.arguments, *change, "--workers=1", "--out", out, program=program)
                touched = {name for name, _ in before.items() ^ fingerprints(out, out.rglob("*")).items()}
                self.record.add(f"offered-another-{what}", status=run.returncode, touched=sorted(touched))

    def _call(self, *arguments, program=None):
        command = [program or self.tools.program, *arguments]
        return subprocess.run(command, capture_output=True, text=True, timeout=HANG_LIMIT_S)


def count_lps(program, plan):
    size = subprocess.run([program, "check", plan.scenario], capture_output=True, text=True, check=True).stdout
    return int(re.search(r"([\d,]+) logical processes", size)[1].replace(",", ""))


def secrets_below(folder):
    for parent, _, names in os.walk(folder):
        for path in (Path(parent, name) for name in names if "secret" in name or name == "key.pem"):
            try:
                yield path, path.stat().st_mode & 0o777, path.read_bytes()
            except OSError:
                pass
