"""Starts the program as its users do, starts it again as they would, and records what they see."""

import re
import subprocess
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path

from . import network
from .disks import Disks, has_checkpoint
from .gate import Gate
from .processes import LAUNCHER, Processes, reap
from .promises import COPIES, TOO_LATE
from .record import VERDICTS, partial_in, published_in
from .services import SITE_ETCD, Services

PARENT = "parent"  # The folder, within the scratch folder, from which a what-if starts.
GUEST = 1_000_000  # The seat of a host that joins.
# Runs a command on the machine of an address, which has a disk of its own where the launcher has its folder.
SSH = """machine=$((${{1##*.}} - 1)); shift
exec nsenter --net=/run/netns/host$machine unshare --mount \\
    sh -c 'mount --bind $0 {root}/shared && exec "$@"' {root}/machine$machine "$@"
"""


@dataclass
class Stream:
    """A process that the harness started, and its output."""

    name: str
    seat: int | None  # The host that it is, LAUNCHER, or None for one that is never started again.
    process: subprocess.Popen
    log: Path
    out: Path
    until_ps: int | None
    excuses: list = field(default_factory=list)
    killed: bool = False
    read_up_to: int = 0
    heard_up_to: int = 0  # In its standard error.
    after_ps: int = 0  # The latest commit that was printed before any of its lines that are yet to be read.


class Cluster:
    def __init__(self, plan, tools, scratch, record, moments):
        self.committed_ps = 0
        self.plan, self.program, self.scratch, self.record, self.moments = plan, tools.program, scratch, record, moments
        self.other_build = tools.other_build
        self.hosts, self.workers = plan.hosts, plan.workers
        self.machines = list(plan.machines)
        self.root = scratch / "disks"
        self.disks = Disks(self.root, record)
        self.gate = Gate(self, tools.shim)
        self.processes = Processes()
        self.network = network.Network(plan.site_size) if plan.has_network else None
        self.running, self.finished, self.launches = {}, set(), 0
        self.down = Counter()  # How many faults keep each seat from starting.
        self.excuses = []  # Patterns for what a process may say as it gives up.
        self.cold = True  # Nothing is running that a new process could join.
        self.takes_over = False
        self.seen_in = {}
        self.lasting_faults = []  # Tasks that keep machines away until the run is over.
        self.pause_file = scratch / "pause_file"
        self.until_ps = plan.until and int(plan.until * moments.last_time_ps)
        self._prepare_folders()
        self.services = Services(self)

    @property
    def seats(self):
        return range(self.hosts) if self.plan.mode == "by-hand" else [LAUNCHER]

    def machine(self, host):
        return self.machines[host] if self.machines else host

    def machine_disk(self, machine):
        return self.root / f"machine{machine}"

    def out(self, seat):
        return self.machine_disk(self.machine(seat)) if self.plan.mode == "by-hand" else self.root / "shared"

    def disk(self, host):
        if self.machines:
            return self.machine_disk(self.machines[host])
        return self.out(host) if self.plan.mode in ("by-hand", "single") else self.out(host) / f"hosts/{host}"

    def is_on(self, host):
        return lambda process: process.host == host or self.plan.mode == "single"

    def command(self, seat, out=None, program=None):
        mode, hosts_file = self.plan.mode, self.scratch / "hosts"
        template = ["sh", str(self.scratch / "ssh"), "{host}"] if self.machines else network.enter("{index}")
        shape = {
            "single": [],
            "local": ["--hosts", self.hosts],
            "launch": ["--hosts", hosts_file, "--launch", " ".join(template)],
            "by-hand": ["--hosts", hosts_file, "--index", seat],
        }[mode]
        start = [program or self.program, "host" if mode == "by-hand" else "run", *self.plan.arguments]
        store = ["--store", self.root / "store"] if self.plan.store else []
        start += ["--pause-file", self.pause_file] if self.plan.pause_at else []
        start += [f"--until={self.until_ps}ps"] if self.until_ps else []
        start += ["--etcd", SITE_ETCD] if self.plan.site_etcd else []
        start += ["--take-over"] * self.takes_over
        start += ["--from", self.scratch / PARENT] if self.plan.parent else []
        out = out or self.services.as_mounted(self.out(seat))
        workers = ["--workers", self.workers] if self.plan.workers else []
        place = network.enter(self.machine(seat)) if mode == "by-hand" else []
        return [*place, *start, *shape, *store, *workers, "--out", out, "--json"]

    def spawn(self, command, log):
        environment = {"PATH": network.PATH, "HOME": self.scratch, **self.gate.environment}
        with log.open("wb") as stdout, log.with_suffix(".err").open("wb") as stderr:
            streams = {"stdin": subprocess.DEVNULL, "stdout": stdout, "stderr": stderr}
            return subprocess.Popen(map(str, command), env=environment, start_new_session=True, **streams)

    def launch(self, seat, excuses=None, command=None):
        """With excuses, this is a second launch beside the seat's own."""
        self.launches += 1
        name = f"{self.launches}-{'run' if seat == LAUNCHER else f'host{seat}'}"
        log = self.scratch / f"logs/{name}.jsonl"
        self.read_streams()
        copies = 1 if self.plan.store else min(COPIES, len(set(self.machines)) or self.hosts)
        shape = {"seat": seat, "copies": copies, "hosts": self.hosts, "store": self.plan.store, "racks": self.plan.racks}
        shape["needs_majority"] = not (self.plan.site_etcd or self.plan.store)
        self.record.add("launched", stream=name, cold=self.cold and not excuses, **shape)
        process = self.spawn(command or self.command(seat), log)
        stream = Stream(name, None if excuses else seat, process, log, self.out(seat), self.until_ps, excuses or [])
        self.running[process.pid] = stream

    def launch_guest(self, contact: int, excuses: list[str]) -> None:
        """Starts a host that no file lists, beside a listed one."""
        start = [self.program, "host", *self.plan.arguments, "--join", network.address(contact)]
        if self.plan.mode == "launch":
            start = ["sh", "-c", 'WARPSIM_SECRET=$(cat "$0") exec "$@"', self.out(LAUNCHER) / "launcher/secret", *start]
        self.launch(GUEST, excuses, [*network.enter(contact), *start, "--out", self.out(GUEST), "--json"])

    def start_what_is_missing(self):
        present = {stream.seat for stream in self.running.values()} | self.finished
        missing = [seat for seat in self.seats if seat not in present and not self.down[seat]]
        for seat in missing:
            self.launch(seat)
        self.cold &= not missing

    def kill(self, is_doomed):
        for process in filter(is_doomed, self.processes.alive()):
            if process.pid in self.running:
                self.running[process.pid].killed = True
        self.processes.kill(is_doomed)

    def read_streams(self):
        for stream in self.running.values():
            after_ps, stream.after_ps = stream.after_ps, self.committed_ps
            with stream.log.open("rb") as log:
                log.seek(stream.read_up_to)
                for line in log:
                    if not line.endswith(b"\n"):
                        stream.after_ps = after_ps
                        break  # It is being written. Reading on would take its rest for a line.
                    stream.read_up_to += len(line)
                    self.record.add_line(stream.name, line.decode(errors="replace"))
                    self._order(self.record.entries[-1], after_ps)
                    self.moments.printed(self.record.entries[-1])
            with stream.log.with_suffix(".err").open("rb") as log:
                log.seek(stream.heard_up_to)
                for line in log.read().split(b"\n")[:-1]:
                    stream.heard_up_to += len(line) + 1
                    self.record.add("said", by=stream.name, text=line.decode(errors="replace"))

    def _order(self, line, after_ps):
        """Notes which commit of other hosts a line is sure to have followed, though the streams are read in turn."""
        if line["kind"] in ("commit", "resumed") and self.plan.mode == "by-hand":
            line["after_ps"] = after_ps
        if line["kind"] == "commit":
            self.committed_ps = max(self.committed_ps, line["time_ps"])

    def look_at_folders(self):
        for seat in self.seats:
            files = published_in(out := self.out(seat))
            if files != self.seen_in.get(out, {}):
                self.seen_in[out] = files
                self.record.add("published", folder=out.name, host=seat, files=files)

    def note_exits(self):
        ended = dict(reap())
        self.read_streams()
        for pid in ended.keys() & self.running.keys():
            stream = self.running.pop(pid)
            status = stream.process.returncode = ended[pid]
            said = stream.log.with_suffix(".err").read_text(errors="replace")
            details = {"killed": stream.killed, "said": said[-2000:], "excuses": stream.excuses + self.excuses}
            details |= {"has_checkpoint": has_checkpoint(stream.out), "until_ps": stream.until_ps}
            details |= {"partial": partial_in(stream.out), "gets_all_rows": self.plan.mode != "by-hand"}
            self.record.add("exited", stream=stream.name, status=status, files=published_in(stream.out), **details)
            came_too_late = self.finished and re.search(TOO_LATE, said)
            if status == 0 and stream.until_ps:
                self.until_ps, self.cold = None, True
            elif (status in VERDICTS or came_too_late) and stream.seat is not None:
                self.finished.add(stream.seat)
            elif not stream.killed:
                # A pre-empted run leaves nothing to join, unless its hosts outlive their launcher.
                was_preempted = any(line["stream"] == stream.name for line in self.record.of("preempted"))
                self.cold |= was_preempted and not self.running and not self.plan.has_network
                yield stream

    def list_machines(self, machines):
        """Changes the hosts file. Hosts have these numbers from the next launch on."""
        self.machines, self.hosts = machines, len(machines)
        self._write_hosts_file()

    def _write_hosts_file(self):
        racks = [f" rack={rack}" for rack in self.plan.racks] or [""] * self.hosts
        lines = [f"{network.address(self.machine(host))}{rack}\n" for host, rack in enumerate(racks)]
        (self.scratch / "hosts").write_text("".join(lines))

    def _prepare_folders(self):
        (self.scratch / "logs").mkdir()
        self._write_hosts_file()
        if self.machines:
            (self.scratch / "ssh").write_text(SSH.format(root=self.root))
            for machine in range(self.plan.site_size):
                self.machine_disk(machine).mkdir(parents=True)
        for folder in [*map(self.out, self.seats), self.root / "store"]:
            folder.mkdir(parents=True, exist_ok=True)
        if self.plan.pause_at:
            self.pause_file.write_text(f"{int(self.plan.pause_at * self.moments.last_time_ps)}ps")
        if self.plan.fills_disks:
            for disk in map(self.disk, range(self.hosts)):
                network.shell(f"mkdir -p {disk}; mount -t tmpfs -o size=400m none {disk}")
        self.disks.sync_all(self.root)
        # What an earlier run left in the store is no copy of this one's.
        self.record.entries = [entry for entry in self.record.entries if entry["kind"] != "synced"]
