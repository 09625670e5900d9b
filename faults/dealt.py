"""A sweep or a search is dealt out to hosts that share no folder with it, and that keep failing.

It must end as it does on one machine, with the same files, and must never lose a run that it has said is over.
Each host sees a disk of its own in place of the study's folder, which needs root.
"""

import csv
import json
import re
import shutil
import subprocess
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from typing import Any

from . import network
from .campaign import Tools
from .plan import LOADS
from .processes import Process, Processes, read
from .record import published_in
from .sweeps import BUGS
from .trial import HANG_LIMIT_S

HOSTS = [f"127.0.0.{number}" for number in range(1, 5)]
SSH = """host=$1; shift; mkdir -p {folder}/$host
HOST=$host exec unshare --mount sh -c 'mount --bind $0 {folder}/shared && exec "$@"' {folder}/$host "$@"
"""
UNMET = '--set=expect.0={figure="message_latency_ps.p99", at_most="1ns"}'
SLOWLY = ["--workers-per-run=2", "--checkpoint-every=200ms", "--", "--delay-messages=4ms"]
# Each study's words, its exit status, and the flags that it has on hosts.
STUDIES = [
    (["sweep", str(LOADS / "uneven.toml"), "--seeds=4", f"--vary=faults.0={','.join(BUGS)}"], 3, SLOWLY),
    (["sweep", str(LOADS / "jobs.toml"), "--seeds=60", UNMET], 4, []),
    (["sweep", str(LOADS / "traces.toml"), "--seeds=12"], 0, SLOWLY),
    (["saturate", str(LOADS / "../../examples/dragonfly.toml"), "--messages=50"], 0, []),
]
# A freeze lasts for longer than a host may be silent.
FREEZE_S = 18
FAULTS = [*["kill-host", "empty-disk", "kill-run", "kill-study"] * 2, "stop-run", "stop-study", "freeze-host"]
FAULTS_OF_EACH = 5
MEASURED = {"wall_s", "cpu_s", "workers"}


def judge(tools: Tools, seed: int) -> tuple[int, list[str]]:
    """Returns the seed, and a sentence for each breach."""
    network.isolate()
    study = Study(tools, seed)
    try:
        found = list(study.breaches())
    except (OSError, subprocess.TimeoutExpired) as error:
        found = [str(error)]
    study.processes.kill(lambda _: True)
    print("faults:", ", ".join(f"{name} {count}" for name, count in sorted(study.struck.items())), flush=True)
    if not found:
        shutil.rmtree(study.folder)
    return seed, found + [f"kept in {study.folder}"] * bool(found)


class Study:
    def __init__(self, tools: Tools, seed: int) -> None:
        self.folder = Path(tempfile.mkdtemp(prefix=f"dealt{seed}-", dir=tools.folder))
        self.out, self.log = self.folder / "shared/out", self.folder / "lines.jsonl"
        self.random, self.processes, self.struck = Random(f"dealt/{seed}"), Processes(), Counter[str]()
        words, self.status, self.flags = STUDIES[seed % len(STUDIES)]
        self.command = [str(tools.program), *words, "--json", f"--workers={2 * len(HOSTS)}"]
        self.killed_on = defaultdict[str, set[str]](set)
        self.out.parent.mkdir()
        (self.folder / "hosts").write_text("\n".join(HOSTS))
        (self.folder / "ssh").write_text(SSH.format(folder=self.folder))

    def breaches(self) -> Iterator[str]:
        alone = self.folder / "alone"
        subprocess.run([*self.command, f"--out={alone}"], capture_output=True, timeout=HANG_LIMIT_S, check=False)
        running = self.start()
        for _ in range(FAULTS_OF_EACH):
            time.sleep(self.random.uniform(0.1, 0.9))
            if running.poll() is None:
                running = self.strike(self.random.choice(FAULTS), running)
        # A run that has been killed on three hosts has rightly failed, and the same command runs it again.
        if (status := running.wait(HANG_LIMIT_S)) == 1 and any(len(hosts) >= 3 for hosts in self.killed_on.values()):
            status = self.start().wait(HANG_LIMIT_S)
        if status != self.status:
            yield f"it exited with {status}, not {self.status}"
        ours, right = outputs(self.out), outputs(alone)
        if wrong := sorted(name for name in ours.keys() | right.keys() if ours.get(name) != right.get(name)):
            yield f"it differs from one machine's in {wrong[:4]}"
        over = set()
        for line in map(json.loads, self.log.read_text().splitlines()):
            if line["type"] == "run_ended" and line["status"] in ("done", "bug"):
                over.add(line["folder"])
            elif line["type"] == "run_started" and line["folder"] in over:
                yield f"{line['folder']} was over, and was started again"

    def start(self) -> subprocess.Popen[bytes]:
        hosts = [f"--out={self.out}", f"--hosts={self.folder}/hosts", f"--launch=sh {self.folder}/ssh {{host}}"]
        with self.log.open("a") as lines, self.log.with_suffix(".err").open("a") as errors:
            return subprocess.Popen([*self.command, *hosts, *self.flags], stdout=lines, stderr=errors)

    def strike(self, fault: str, running: subprocess.Popen[bytes]) -> subprocess.Popen[bytes]:
        """Returns the study's process, which is started again if the fault has ended it."""
        host = self.random.choice(HOSTS)

        def is_on_host(process: Process) -> bool:
            return f"HOST={host}" in read(f"/proc/{process.pid}/environ").split("\0")

        self.struck[fault] += 1
        machine = list(filter(is_on_host, self.processes.alive()))
        signal = SIGKILL if fault.startswith("kill") else SIGTERM
        if fault.endswith("study"):
            running.send_signal(signal)
            running.wait(HANG_LIMIT_S)
            return self.start()
        if fault.endswith("run"):
            for run in [process for process in machine if process.role == "run"][:1]:
                if fault == "kill-run" and (out := re.search("--out[=\0]([^\0]*)", read(f"/proc/{run.pid}/cmdline"))):
                    self.killed_on[Path(out[1]).name].add(host)
                self.processes.signal([run], signal)
        elif fault == "freeze-host":
            self.processes.signal(machine, SIGSTOP)
            time.sleep(FREEZE_S)
            self.processes.signal(machine, SIGCONT)
        else:
            # The study is held, so that it does not log in again before the disk is empty.
            running.send_signal(SIGSTOP)
            self.processes.kill(is_on_host)
            if fault == "empty-disk":
                shutil.rmtree(self.folder / host / self.out.name, ignore_errors=True)
            running.send_signal(SIGCONT)
        return running


def outputs(out: Path) -> dict[str, Any]:
    """A study's tables, but for what was measured of its processes, and the files of the runs that they list."""
    found: dict[str, Any] = {file.name: file.read_text() for file in out.glob("saturation.json")}
    for name in "results.csv", "summary.csv":
        with (out / name).open() as table:
            found[name] = [
                {column: cell for column, cell in row.items() if column.split(".")[0] not in MEASURED}
                for row in csv.DictReader(table)
            ]
    return found | {row["folder"]: published_in(out / row["folder"]) for row in found["results.csv"]}
