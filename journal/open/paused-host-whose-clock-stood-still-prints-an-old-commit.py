#!/usr/bin/env python3
"""A host whose clock stands still while it is paused prints an old `commit` line when it wakes.

Five hosts are started by hand. One is paused just after it has recorded a checkpoint, and the others make several more
commits. Its clocks do not count the pause, as in a virtual machine that is paused (`virsh suspend`), or for
CLOCK_MONOTONIC in any machine that is suspended. When it wakes its lease looks fresh, so it prints a commit that is
seconds behind those that have been printed. The line agrees with the sequential run, and no work is lost.

Promises: P109 (a host that was paused prints no old line when it wakes), P8, P48 (a wrong clock does no harm), and P353
(a line is late only in the three listed ways; this host is paused long before its last check).
Cause: `Lease::is_granted` (crates/recovery/src/lease.rs) counts on "the real clock, which goes on while a host is
paused", and `Supervisor::supervise` (crates/cluster/src/host.rs) gives it `Instant`, which is CLOCK_MONOTONIC. The host
acts on the first heartbeat in its socket before it reads the later ones. CLOCK_BOOTTIME would count a suspension, but
not a virtual machine's pause, which is what this script does. What can't be closed belongs under "Late lines".
Control: the same pauses with a clock that goes on give no late line.

It needs root, `unshare`, `ip` and Debian's libfaketime, or its libfaketimeMT.so.1 in $LIBFAKETIME. It exits with 1
while the bug is there, 0 once it is fixed, and 2 if it could not set its case up.
"""

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path
from typing import IO, NoReturn

SCENARIO = """seed = 1
topology = { kind = "clos", children = [4, 8], parents = [1, 2] }
links = { bandwidth = "200Gbps", latency = { endpoint = "25ns", global = "500ns" } }
router = { delay = "100ns", buffer = "64KiB" }
traffic = [{ kind = "uniform", duration = "100s", size = "256KiB", load = 0.2 }]
output = { sample_every = "100ms" }
"""
HOSTS, PAUSES = 5, 3


def give_up(why: str) -> NoReturn:
    print(f"could not set the case up: {why}", flush=True)
    os._exit(2)


def late_lines(library: str, does_clock_stand: bool) -> list[str]:
    here = Path(f"case-{does_clock_stand}").absolute()
    here.mkdir()
    (here / "job.toml").write_text(SCENARIO)
    (here / "hosts").write_text("".join(f"127.0.0.{11 + host}\n" for host in range(HOSTS)))
    commits: list[int] = []
    leaders, late, lost = [0], [], [0.0] * HOSTS
    printed: list[set[int]] = [set() for _ in range(HOSTS)]

    def set_clock(host: int) -> None:
        (here / "next").write_text(f"-{lost[host]:.4f}\n")
        (here / "next").rename(here / f"clock{host}")

    def listen(host: int, output: IO[str]) -> None:
        for line in map(json.loads, output):
            if line["type"] == "started":
                leaders.append(line["leader"])
            elif line["type"] == "commit":
                # Two later ones, so that the order in which this script reads its pipes can't matter.
                if len({later for later in commits if later > line["time_ps"]}) >= 2:
                    late.append(f"host {host} printed commit {line['time_ps']} after {max(commits)}")
                commits.append(line["time_ps"])
                printed[host].add(line["time_ps"])

    def await_commits(count: int, host: int) -> None:
        top, end = max(commits, default=0), time.time() + 60
        while sum(it > top for it in set(printed[host])) < count:
            if time.time() > end:
                give_up("commits have stopped")
            time.sleep(0.02)

    processes = []
    for host in range(HOSTS):
        set_clock(host)
        variables = dict(os.environ, LD_PRELOAD=library, FAKETIME_TIMESTAMP_FILE=f"{here}/clock{host}")
        variables.update(FAKETIME_NO_CACHE="1", FAKETIME_DONT_FAKE_MONOTONIC="0", NO_FAKE_STAT="1")
        words = f"host job.toml --json --out out{host} --hosts hosts --index {host} --workers {HOSTS}"
        process = subprocess.Popen(
            [os.environ["WARPSIM"], *words.split(), "--checkpoint-every", "300ms"],
            cwd=here, env=variables, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True, process_group=0,
        )  # fmt: skip
        processes.append(process)
        threading.Thread(target=listen, args=(host, process.stdout), daemon=True).start()
    for turn in range(PAUSES):
        await_commits(2, (turn + 1) % HOSTS)
        leader = leaders[-1]
        host = next(it for it in (turn % HOSTS, (turn + 1) % HOSTS) if it != leader)
        await_commits(1, host)
        records = next(here.glob(f"out{host}/hosts/*/*/commits"))
        known, end = set(os.listdir(records)), time.time() + 5
        while set(os.listdir(records)) <= known and time.time() < end:
            pass
        # The leader is held for a moment, as a slower network would hold its answer.
        processes[leader].send_signal(signal.SIGSTOP)
        time.sleep(0.06)
        os.killpg(processes[host].pid, signal.SIGSTOP)
        time.sleep(0.02)
        paused = time.time()
        processes[leader].send_signal(signal.SIGCONT)
        await_commits(4, leader)
        lost[host] += (time.time() - paused) * does_clock_stand
        set_clock(host)
        os.killpg(processes[host].pid, signal.SIGCONT)
        await_commits(1, host)
        if late:
            break
    for process in processes:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
    print(f"the clock {'stands still' if does_clock_stand else 'goes on'}: {late or 'no late line'}")
    return late


def main() -> int:
    if os.getpid() != 1:
        program = shutil.which(os.environ.get("WARPSIM", "warpsim"))
        found = glob.glob(os.environ.get("LIBFAKETIME", "/usr/lib/*/faketime/libfaketimeMT.so.1"))
        if not program or not found or os.geteuid():
            give_up("it needs root, libfaketime, and the program in $WARPSIM")
        with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
            alone = ["unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]
            variables = dict(os.environ, WARPSIM=os.path.abspath(program), HOME=folder)
            variables.update(WARPSIM_SECRET=os.urandom(32).hex(), LIBFAKETIME=os.path.abspath(found[0]))
            script = [sys.executable, "-u", os.path.abspath(__file__)]
            return subprocess.run([*alone, *script], cwd=folder, env=variables, check=False).returncode
    sys.excepthook = lambda *error: give_up(repr(error[1]))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "x", "/dev/shm"], check=True)  # libfaketime leaves files there.
    if late_lines(os.environ["LIBFAKETIME"], False):
        give_up("the control failed")
    return int(bool(late_lines(os.environ["LIBFAKETIME"], True)))


if __name__ == "__main__":
    sys.exit(main())
