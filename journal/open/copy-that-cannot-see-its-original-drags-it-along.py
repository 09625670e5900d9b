#!/usr/bin/env python3
"""A copy with its own --run-name still drags its original past --until, unless it sees that at its first path.

A run with `--store S --run-name a` is stopped by Ctrl-C at T. Its folder is copied, and the copy runs on, far past T,
with `--run-name b`. Either the copy is on a second login node with a disk of its own, or the original is renamed
meanwhile. No fault happens. The original is then given an --until shortly after T. It takes the copy's last commit for
its own, writes partial.json for that much later time, and exits with 0. Release 0.3.0 stops at --until.

Promises: P348 and P111 (`--run-name` keeps a folder and its copy apart), and P41.
Cause: `Asker::log_in` (crates/launcher/src/recall.rs) looks for the original only at its former path on the copy's own
machine. If it is not there, the copy passes for the original's heir and leaves a `moved.json` in the original's hosts'
folders, whatever its --run-name. The original obeys that note.
Control: with the copy beside the original, which keeps its name, the original stops at --until.

It needs root, `unshare` and `ip`. It exits with 1 while the bug is there, 0 once it is fixed, and 2 if it
could not set its case up.
"""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, NoReturn

SCENARIO = """seed = 1
topology = { kind = "clos", children = [4, 4], parents = [1, 2] }
links = { bandwidth = "200Gbps", latency = { endpoint = "25ns", global = "500ns" } }
router = { delay = "100ns", buffer = "64KiB" }
traffic = [{ kind = "uniform", duration = "100s", size = "64KiB", load = 0.2 }]
output = { records = ["messages"], sample_every = "100ms" }
"""
# Each address has a disk of its own, which it sees at `out`.
LOGIN = """#!/bin/sh
host=$1; shift
exec unshare --mount sh -c 'mount --bind "$0" {here}/out && exec "$@"' {here}/disk-$host "$@"
"""
MACHINES = [f"127.0.0.{n}" for n in range(11, 21)]


def give_up(why: str) -> NoReturn:
    print(f"could not set the case up: {why}", flush=True)
    os._exit(2)


def make_site() -> Path:
    here = Path(tempfile.mkdtemp(dir=".")).absolute()
    (here / "job.toml").write_text(SCENARIO)
    (here / "login").write_text(LOGIN.format(here=here))
    (here / "login").chmod(0o755)
    (here / "out").mkdir()
    for machine in MACHINES:
        (here / f"disk-{machine}").mkdir()
        options = "size=64M,nr_inodes=1000,mode=755"
        subprocess.run(["mount", "-t", "tmpfs", "-o", options, "x", here / f"disk-{machine}"], check=True)
    return here


class Launch:
    def __init__(self, here: Path, folder: str, machines: list[str], *flags: str, behind: tuple[str, ...] = ()) -> None:
        (here / "hosts").write_text("\n".join(machines) + "\n")
        command = [*behind, os.environ["WARPSIM"], "run", "job.toml", "--json", "--out", f"{here}/out/{folder}", *flags]
        command += ["--hosts", "hosts", "--launch", f"{here}/login {{host}}", "--workers", str(len(machines))]
        command += ["--checkpoint-every", "500ms"]
        self.errors = here / "errors"
        self.lines: list[dict[str, Any]] = []
        with open(self.errors, "w") as errors:
            self.process = subprocess.Popen(command, cwd=here, stdout=subprocess.PIPE, stderr=errors, text=True)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        for text in self.process.stdout or []:
            self.lines.append(json.loads(text))

    def of(self, *kinds: str) -> list[dict[str, Any]]:
        return [line for line in list(self.lines) if line["type"] in kinds]

    def wait_for(self, test: Callable[[], object]) -> None:
        end = time.time() + 90
        while not test():
            if time.time() > end:
                give_up(f"a launch did not get far enough: {self.errors.read_text()[-600:]}")
            time.sleep(0.05)

    def end_after(self, commits: int, how: signal.Signals) -> int:
        """Sends the launcher a signal after so many commits. Returns the time of its last."""
        self.wait_for(lambda: len(self.of("commit")) >= commits)
        self.process.send_signal(how)
        self.process.wait(90)
        self.reader.join(5)
        return int(self.of("commit")[-1]["time_ps"])


def cut_power() -> None:
    """All other processes are this script's own, since it has a namespace to itself."""
    for pid in (int(name) for name in os.listdir("/proc") if name.isdigit() and name != "1"):
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, signal.SIGKILL)
    time.sleep(0.5)


def misses_its_time(case: str) -> bool:
    here, machines = make_site(), MACHINES[:3]
    (here / "store").mkdir()
    (here / "node").mkdir()
    named, name = ["--store", f"{here}/store", "--run-name"], "original"
    until = Launch(here, name, machines, *named, "a").end_after(2, signal.SIGINT) + 1_000_000
    disk, behind = "out", tuple[str, ...]()
    if case == "on another login node":
        disk, behind = "node", ("unshare", "--mount", "sh", "-c", 'mount --bind node out && exec "$@"', "sh")
    subprocess.run(["cp", "-a", "out/original", f"{disk}/second"], cwd=here, check=True)
    if case == "of a folder that is then renamed":
        name = (here / "out/original").rename(here / "out/first").name
    other = Launch(here, "second", machines, *named, "b", behind=behind).end_after(6, signal.SIGINT)
    if other <= until:
        give_up("the second run did not get far enough")
    launch = Launch(here, name, machines, *named, "a", "--until", f"{until}ps")
    status = launch.process.wait(90)
    launch.reader.join(5)
    cut_power()
    reached = [line["time_ps"] for line in launch.of("commit")][-1:]
    print(f"a copy {case} ran to {other} ps. The original, with --until {until}ps: status {status}, commit {reached}")
    return status != 0 or reached != [until]


def main() -> int:
    if os.getpid() != 1:
        program = shutil.which(os.environ.get("WARPSIM", "warpsim"))
        if not program or os.geteuid():
            give_up("it needs root, and the program in $WARPSIM")
        with tempfile.TemporaryDirectory() as folder:
            alone = ["unshare", "--net", "--pid", "--mount-proc", "--fork", "--kill-child"]
            variables = dict(os.environ, WARPSIM=os.path.abspath(program), HOME=folder)
            script = [sys.executable, os.path.abspath(__file__)]
            return subprocess.run([*alone, *script], cwd=folder, env=variables, check=False).returncode
    sys.excepthook = lambda *error: give_up(repr(error[1]))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    if misses_its_time("beside it"):
        give_up("the control failed")
    missed = [misses_its_time("on another login node"), misses_its_time("of a folder that is then renamed")]
    return int(any(missed))


if __name__ == "__main__":
    sys.exit(main())
