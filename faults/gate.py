"""The harness's end of shim.c: it answers each question once the faults in force allow."""

import asyncio
import mmap
import os
import re
import socket
import struct
from collections import defaultdict
from pathlib import Path

CLOCKS_BYTES = 4096


class Gate:
    def __init__(self, cluster, shim):
        self.cluster = cluster
        self.sync_delay_s = defaultdict(float)
        self.hung = set()  # The hosts whose syncs do not return.
        self.failing = set()  # The calls that are to fail once: each a host, a call and a part of the path.
        self.address = cluster.scratch / "gate"
        clocks = cluster.scratch / "clocks"
        clocks.write_bytes(bytes(CLOCKS_BYTES))
        with clocks.open("r+b") as file:
            self.clock_errors_s = memoryview(mmap.mmap(file.fileno(), 0)).cast("q")
        self.environment = {"LD_PRELOAD": shim, "FAULTS_GATE": self.address, "FAULTS_CLOCKS": clocks}
        if cluster.plan.fails_calls:
            self.environment["FAULTS_DISKS"] = cluster.root
        if cluster.plan.robbed:
            self.environment["FAULTS_STAT"] = cluster.scratch / "stat"
            for host in range(cluster.hosts):
                (cluster.scratch / f"stat{host}").write_text(kernel_statistics(host in cluster.plan.robbed))

    async def open(self):
        return await asyncio.start_unix_server(self._serve, self.address)

    def set_clock_error(self, host, seconds):
        self.clock_errors_s[0 if self.cluster.plan.mode == "single" else host + 1] = seconds

    async def _serve(self, reader, writer):
        credentials = writer.get_extra_info("socket").getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12)
        pid = struct.unpack("3i", credentials)[0]
        try:
            verb, host, subject = (await reader.readline()).decode().strip().split(" ", 2)
            host = 0 if self.cluster.plan.mode == "single" else int(host)
            agreed = await getattr(self, f"_{verb}")(host, pid, subject)
            writer.write(b"n" if agreed is False else b"y")
        except (OSError, ValueError, asyncio.CancelledError):
            pass  # The asker was killed, or the trial is over.
        writer.close()

    async def _boot(self, host, *_):
        """A machine that is down refuses a remote launch, and holds up a local one."""
        while self.cluster.down[host] and self.cluster.plan.mode == "local":
            await asyncio.sleep(0.02)
        return not (self.cluster.down[host] and self.cluster.plan.mode == "launch")

    async def _call(self, host, _, subject):
        call, path = subject.split(" ", 1)
        for failure in sorted(self.failing):
            if failure[:2] == (host, call) and failure[2] in path:
                self.failing.remove(failure)
                self.cluster.record.add("call-failed", host=host, call=call, path=path)
                return False

    async def _rename(self, host, _, target):
        await self.cluster.moments.writing(host, target)
        self.cluster.look_at_folders()

    async def _sync(self, host, pid, descriptor):
        file = Path(f"/proc/{pid}/fd/{descriptor}")
        await self.cluster.moments.writing(host, os.readlink(file))
        await asyncio.sleep(self.sync_delay_s[host])
        while host in self.hung:
            await asyncio.sleep(0.02)
        # Whatever was printed up to now must stand before this sync in the record.
        self.cluster.read_streams()
        self.cluster.look_at_folders()
        self.cluster.disks.sync(self.cluster.services.as_stored(file))


def kernel_statistics(is_robbed):
    """This machine's /proc/stat, with a third of its processors' time stolen, or a thousandth."""
    times = f"1000000 0 1000000 0 0 0 0 {1000000 if is_robbed else 2000} 0 0"
    return re.sub(r"(?m)^(cpu\d* +).*", rf"\g<1>{times}", Path("/proc/stat").read_text())
