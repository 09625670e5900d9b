#!/usr/bin/env python3
"""Ctrl-C on a sweep that is still waiting for its first host replaces the folder's table.

What happens: a folder has a finished sweep. A second command has another value and `--hosts`, whose login hangs, as
for a mistyped address. It says "waiting for a host to answer" and has written nothing. The user sees the mistake and
presses Ctrl-C. Only then are `sweep.json`, `results.csv`, `results.parquet` and `summary.csv` replaced, by one row that
is `unfinished`. The runs' folders stay, so the first command brings the table back.

The promise: row L6, and journal/bugs/a-sweep-that-never-got-a-host-replaced-the-table.md (a sweep with `--hosts` writes
nothing until one has answered).

The cause: `Dealer::await_a_host` (crates/study/src/remote/dealing/mod.rs) returns `Ok` at a signal, so `command` in
lib.rs goes on to `Plan::claim` and `conclude`.

The control: if the same command is killed at that moment, no byte has changed.
"""

import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import NoReturn

WARPSIM = os.path.abspath(shutil.which(os.environ.get("WARPSIM", "warpsim")) or "warpsim")
DESIGN = """seed = 1
topology = { kind = "hyperx", dimensions = [4, 4], endpoints_per_router = 4 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "100ns" } }
router = { delay = "100ns", buffer = "32KiB" }
traffic = [{ kind = "uniform", messages = 100, size = "4KiB", load = 0.4 }]
"""


def end(status: int, text: str) -> NoReturn:
    print(["ok: ", "BUG: ", "could not set the case up: "][status] + text, flush=True)
    os._exit(status)


def isolate() -> None:
    """Runs the script again in namespaces of its own and a temporary folder, so that nothing outlives it."""
    if "CASE_FOLDER" not in os.environ:
        user = [] if os.geteuid() == 0 else ["--user", "--map-root-user"]
        unshare = ["unshare", *user, "--pid", "--fork", "--kill-child", "--mount-proc", "--net"]
        if not os.path.exists(WARPSIM) or subprocess.run([*unshare, "true"], check=False).returncode:
            end(2, "it needs $WARPSIM, and the right to make namespaces")
        with tempfile.TemporaryDirectory() as folder:
            env = dict(os.environ, CASE_FOLDER=folder, HOME=folder, WARPSIM=WARPSIM)
            line = ["sh", "-c", '"$@"; exit $?', "sh", sys.executable, os.path.abspath(__file__)]
            status = subprocess.run(unshare + line, env=env, check=False).returncode
        sys.exit(status)
    sys.excepthook = lambda _kind, error, _trace: end(2, repr(error))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    os.chdir(os.environ["CASE_FOLDER"])


def files(out: str) -> dict[str, bytes]:
    return {str(file.relative_to(out)): file.read_bytes() for file in Path(out).rglob("*") if file.is_file()}


def changed(out: str, how: signal.Signals) -> list[str]:
    sweep = [WARPSIM, "sweep", "design.toml", "--out", out, "--vary"]
    if subprocess.run([*sweep, "traffic.0.load=0.2,0.3"], capture_output=True, check=False).returncode:
        end(2, "the first sweep failed")
    before = files(out)
    words = [*sweep, "traffic.0.load=0.5", "--hosts", "hosts.txt", "--launch", f"{Path('login').absolute()} {{host}}"]
    second = subprocess.Popen(words, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    time.sleep(7)
    second.send_signal(how)
    second.wait(30)
    after = files(out)
    return [name for name in before if before[name] != after.get(name)]


isolate()
Path("design.toml").write_text(DESIGN)
Path("hosts.txt").write_text("127.0.0.2\n")
Path("login").write_text("#!/bin/sh\nexec sleep 100\n")
Path("login").chmod(0o755)
if names := changed("control", signal.SIGKILL):
    end(2, f"the control changed {names}")
if names := changed("case", signal.SIGINT):
    end(1, f"a sweep that never had a host has replaced {sorted(names)}")
end(0, "the folder is as it was")
