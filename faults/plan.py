"""A seed becomes a plan: a cluster, a load, and faults aimed at moments.

The seed fixes the plan. It cannot fix the timing of real processes, so a replay is a likeness.
"""

from dataclasses import dataclass, replace
from pathlib import Path
from random import Random

from .injections import FAULTS, LAUNCHED, MODES, NETWORKED, SEVERAL, SICKNESSES

LOADS = Path(__file__).parent / "loads"
BUG = 'faults.0={{kind="{}", at="{}us", {}=5}}'
ON_UET = ['router={kind="ethernet", delay="300ns", ecn={}, trimming=true}', 'transport={kind="uet"}']
ON_HPCC = ["transport.congestion_control=hpcc", "transport.recovery=selective", "transport.connections=2"]
QUICK_TIMEOUT = "transport.retransmit_after=100us"
IN_CLASSES = ["traffic.1.class=1", "traffic.2.class=5"]

# Each load is a scenario, its settings, a delay in ms, and options. Delayed messages stretch a small run over seconds.
LOAD = {
    "uneven": ("uneven.toml", [], 4, []),
    "network-storm": ("uneven.toml", [], 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "phold-storm": ("phold.toml", [], 4, ["--optimism=unbounded", "--memory=1MiB"]),
    "duplicate-ack": ("uneven.toml", [BUG.format("duplicate-ack", 200, "endpoint")], 10, []),
    "duplicate-credit": ("uneven.toml", [BUG.format("duplicate-credit", 200, "router")], 10, []),
    "stale-hello": ("uneven.toml", [BUG.format("stale-hello", 200, "router")], 10, []),
    "every-event": ("uneven.toml", ['output.records=["messages", "events"]'], 8, []),
    "keep-alives": ("keep-alives.toml", [], 4, []),
    "traces": ("traces.toml", [], 10, []),
    "confined": ("confined.toml", [], 0, []),
    "confined-bug": ("confined.toml", ['faults.0={kind="duplicate-credit", at="18ms", router=5}'], 0, []),
    "uet": ("uet.toml", [], 4, []),
    "uet-credit": ("uet.toml", ["transport.congestion_control=rccc", "transport.load_balancing=oblivious"], 4, []),
    "uet-storm": ("uet.toml", [], 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "uet-every-event": ("uet.toml", ['output.records=["messages", "events"]'], 8, []),
    "roce": ("roce.toml", [], 4, []),
    "roce-storm": ("roce.toml", [], 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "roce-stale-hello": ("roce.toml", [BUG.format("stale-hello", 200, "router")], 10, []),
    "training": ("training.toml", [], 4, []),
    "training-storm": ("training.toml", [], 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "training-on-uet": ("training.toml", ON_UET, 4, []),
    "classes": ("uneven.toml", IN_CLASSES, 4, []),
    "classes-storm": ("uneven.toml", IN_CLASSES, 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "classes-fifo": ("uneven.toml", [*IN_CLASSES, "router.queueing=fifo"], 4, []),
    "classes-shared": ("uneven.toml", [*IN_CLASSES, "router.buffer=16KiB", "router.shared_buffer=256KiB"], 4, []),
    "classes-bug": ("uneven.toml", [*IN_CLASSES, BUG.format("duplicate-credit", 200, "router")], 10, []),
    "classes-training": ("training.toml", ["traffic.1.class=1"], 4, []),
    "jobs": ("jobs.toml", [], 4, []),
    "jobs-storm": ("jobs.toml", [], 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "jobs-on-uet": ("jobs.toml", ['transport={kind="uet"}'], 4, []),
    "jobs-wormhole": ("training.toml", ["router.flit=1KiB"], 4, []),
    "jobs-step": ("step.toml", [], 4, []),
    "jobs-step-storm": ("step.toml", [], 2, ["--optimism=unbounded", "--memory=1MiB"]),
    "jobs-step-on-swift": ("step.toml", ["transport.congestion_control=swift", "routing.kind=spray"], 4, []),
    "jobs-on-hpcc": ("roce.toml", [*ON_HPCC, QUICK_TIMEOUT], 4, []),
    "many-pieces": ("uneven.toml", [], 30, []),
    "long": ("uneven.toml", ["traffic.0.load=0.008"], 0, []),
    "thin": ("keep-alives.toml", ["traffic.0.messages=1500", "faults.1.at=1s"], 0, []),
    "corvane-1k": ("../../scenarios/corvane-1k.toml", [], 0, []),
}
LATER_LOADS = ["traces", "confined", "confined-bug"]
ETHERNET_LOADS = [load for load in LOAD if load.startswith(("uet", "roce"))]
AI_LOADS = ETHERNET_LOADS + [load for load in LOAD if load.startswith("training")]
CLASS_LOADS = [load for load in LOAD if load.startswith("classes")]
JOB_LOADS = [load for load in LOAD if load.startswith("jobs")]
# The main job in small runs at full speed, with large checkpoints. It is costly to check, so it is run only on request.
AIMED_LOADS = ["corvane-1k", "every-event", "many-pieces", "long", "thin"]
DRAWN_LOADS = [load for load in LOAD if load not in AIMED_LOADS + LATER_LOADS + AI_LOADS + CLASS_LOADS + JOB_LOADS]
FIRST_MOMENTS = ["start-up", "under-way", "under-way", "mid-checkpoint", "mid-checkpoint", "last-stretch", "publishing"]
LATER_MOMENTS = ["together", *["mid-recovery"] * 2, "mid-checkpoint", "under-way", "last-stretch", "publishing"]
# A seed's plan never changes. So moves of work, pre-emption and the later loads are drawn only from this seed on.
FIRST_LATER_SEED = 2001
FIRST_TRAINING_SEED = 101  # Likewise, among the seeds of sick hosts and of old disks.
SPARE_MACHINES = 6
STARVING = ["starve-host", "starve-host", "starve-leader", "starve-leader", "stutter"]
PREEMPTING = ["preempt", "preempt", "preempt-every-process", "preempt-hosts", "preempt-and-cut-short"]
PASSING = [
    *["blackout"] * 3, "power-loss", "empty-disk", "old-disk", "slow-disk", "pause-machine", "kill-worker",
    "kill-supervisor", "kill-launcher", "kill-hosts", "stop-most-hosts", "cut-off", "cut-in-halves",
]


@dataclass(frozen=True)
class Plan:
    seed: int
    mode: str
    hosts: int
    workers: int  # 0 leaves it to the run.
    load: str
    steps: tuple  # Pairs of a fault and a moment.
    store: bool = False
    checkpoint_every: str = "200ms"
    pause_at: float | None = None  # The share of its virtual time at which the run is held, until it has shown commits.
    until: float | None = None  # The share at which `--until` stops it, before it is launched to its end.
    racks: tuple = ()  # Each host's rack, if the hosts file names any.
    machines: tuple = ()  # Each host's machine, if those have disks of their own and may run several hosts.
    site_etcd: bool = False
    loses_most_disks: bool = False  # Whether all but one of the disks that know the last commit come back old.
    once_founded: bool = False  # Whether faults wait for the first commit, which by hand takes every host.
    crowd: int = 1  # Above 1, each host has so many workers, and the run has fewer cores than that.
    robbed: tuple = ()  # The hosts whose kernels report much stolen time.
    keeps_checkpoints: bool = False
    parent: "Plan | None" = None  # The run that comes first, and from which this one starts as a what-if.
    changes: tuple = ()  # The settings by which it differs from that run.
    damage: str | None = None  # What befalls that run's files in between: see what_ifs.py.

    @property
    def scenario(self):
        return LOADS / LOAD[self.load][0]

    @property
    def settings(self):
        return [f"seed={self.seed % 4}", *LOAD[self.load][1], *self.changes]

    @property
    def arguments(self):
        settings = [f"--set={setting}" for setting in self.settings]
        *_, delay_ms, options = LOAD[self.load]
        # A move takes a second or two to come about, so later runs are stretched further.
        delay_ms *= 3 if self.seed >= FIRST_LATER_SEED else 1
        delay = [f"--delay-messages={delay_ms}ms"] if delay_ms else []
        options = options + ["--keep-checkpoints"] * self.keeps_checkpoints
        return [self.scenario, *settings, *delay, *options, f"--checkpoint-every={self.checkpoint_every}"]

    @property
    def has_network(self):
        return self.mode in NETWORKED

    @property
    def site_size(self):
        """How many machines there are, counting those that a later hosts file may add."""
        return max(self.machines) + 1 + SPARE_MACHINES if self.machines else self.hosts

    @property
    def fails_calls(self):
        return any(fault.endswith("fail-once") for fault, _ in self.steps)

    @property
    def fills_disks(self):
        return any(fault == "full-disk" for fault, _ in self.steps)

    @property
    def hangs_disks(self):
        return any(fault == "disk-hangs" for fault, _ in self.steps)

    @property
    def needs_root(self):
        return self.has_network or self.fills_disks or bool(self.parent and self.parent.needs_root)

    def __str__(self):
        faults = ", ".join(f"{fault} {moment}" for fault, moment in self.steps)
        options = " store" * self.store + f" every {self.checkpoint_every}" * (self.checkpoint_every != "200ms")
        options += f" racks {''.join(self.racks)}" * bool(self.racks)
        options += f" machines {''.join(map(str, self.machines))}" * bool(self.machines)
        options += " site-etcd" * self.site_etcd + " held" * bool(self.pause_at) + " until" * bool(self.until)
        options += " keeping" * self.keeps_checkpoints + f" robbed {list(self.robbed)}" * bool(self.robbed)
        text = f"{self.seed}: {self.mode} {self.hosts}x{self.workers}{options}, {self.load}; {faults}"
        return f"{text}; {' '.join(self.changes)} from [{self.parent}] {self.damage or 'intact'}" if self.parent else text


def draw(seed, load=None):
    random = Random(seed)
    if seed >= FIRST_LATER_SEED:
        return draw_later(seed, load, random)
    mode = random.choice(["single", "local", "local", "launch", "launch", "by-hand", "by-hand", "by-hand"])
    hosts = 1 if mode == "single" else random.choice([2, 3, 3, 4, 4, 5, 5, 6])
    workers = max(2, hosts + random.randint(0, 2))
    store = mode != "single" and random.random() < 0.1
    drawn_load = random.choice(DRAWN_LOADS)
    return Plan(seed, mode, hosts, workers, load or drawn_load, tuple(draw_steps(mode, random)), store)


def draw_steps(mode, random):
    """Some faults come once a run. If all disks were lost, nothing could know what was announced;
    and a worker that aborts twice at the same place is, by the promises, a real bug."""
    spent = set()
    for step in range(random.choice([1, 2, 2, 3, 3, 4])):
        name = draw_fault([name for name, fault in sorted(FAULTS.items()) if not fault.later], mode, spent, random)
        yield name, (moment := random.choice(LATER_MOMENTS if step else FIRST_MOMENTS))
        if moment == "publishing":
            return


def draw_fault(names, mode, spent, random):
    name = random.choice([name for name in names if mode in FAULTS[name].modes and FAULTS[name].limited not in spent])
    spent |= {FAULTS[name].limited} - {None}
    return name


def draw_later(seed, load, random):
    """A host starves, the load is uneven, or the run is pre-empted; and other faults strike as it deals with that.

    With rare checkpoints, a move or a pre-emption can't lean on a periodic one.
    """
    anything, any_load = sorted(FAULTS), [*DRAWN_LOADS, "confined", *["traces"] * 3]
    meanwhile = anything + PREEMPTING
    modes, loads, aims = random.choice([
        (SEVERAL, any_load, [(STARVING, ["start-up", "at-work", "at-work"]), (meanwhile, ["mid-move"])]),
        (MODES, ["confined", "confined", "confined-bug"], [(meanwhile, ["mid-move"])]),
        (LAUNCHED, any_load, [(PREEMPTING, ["at-work", *FIRST_MOMENTS]), (anything, ["together", "mid-recovery"])]),
        (LAUNCHED, any_load, [(anything, ["at-work", "mid-checkpoint"]), (PREEMPTING, LATER_MOMENTS)]),
    ])
    mode = random.choice(modes)
    hosts = 1 if mode == "single" else random.choice([2, 3, 4, 4, 5, 5, 6])
    workers = max(3, hosts + random.randint(0, 2))
    steps, spent = [], set()
    for names, moments in aims + [(meanwhile, ["mid-move", *LATER_MOMENTS])] * random.randint(0, 2):
        if not steps or steps[-1][1] != "publishing":
            steps.append((draw_fault(names, mode, spent, random), random.choice(moments)))
    store, every = mode != "single" and random.random() < 0.1, random.choice(["200ms", "1s", "5s"])
    load = load or random.choice(loads)
    # Each commit costs a sequential run, which is long for the confined loads.
    every = "1s" if every == "200ms" and load.startswith("confined") else every
    return Plan(seed, mode, hosts, workers, load, tuple(steps), store, every)


def fixed(seed, mode, hosts, load, *steps):
    return Plan(seed, mode, hosts, hosts + 1, load, tuple(tuple(step.split()) for step in steps))


def amnesia(seed, fault):
    load = DRAWN_LOADS[seed % len(DRAWN_LOADS)]
    return Plan(seed, "by-hand", 5, 5, load, ((fault, "under-way"),), store=seed % 6 == 0)


def alone(seed):
    """Every third survivor has not worked, and so may give up."""
    early = "alone-as-they-meet" if seed % 12 in (6, 9) else "destroy-machine"
    fault = [early, "alone-once-started", "alone-with-a-slow-disk"][seed % 3]
    mode = "launch" if seed % 6 == 0 else "by-hand"
    return Plan(seed, mode, 2, 2, DRAWN_LOADS[seed % len(DRAWN_LOADS)], ((fault, "together"),), checkpoint_every="5s")


def losing_rows(seed):
    """Every event is recorded. The stored rows are damaged or lost, and then any other fault strikes."""
    random = Random(f"rows/{seed}")
    mode = random.choice(MODES)
    hosts = 1 if mode == "single" else random.choice([2, 3, 4, 5, 6])
    first = ["flip-bit-in-rows", "lose-a-piece"][seed % 2]
    others = [name for name, fault in sorted(FAULTS.items()) if not fault.later]
    steps = (first, "under-way"), (draw_fault(others, mode, {"loss"}, random), random.choice(LATER_MOMENTS))
    return Plan(seed, mode, hosts, hosts + 1, "every-event", steps)


def owing_commits(seed):
    """A run that owes `commit` lines, however slow the machine. Some have no fault, and all faults pass."""
    random, spent, is_held = Random(f"commits/{seed}"), set(), seed % 2
    mode = random.choice(MODES if is_held else LAUNCHED)
    hosts = 1 if mode == "single" else random.choice([2, 3, 4, 5, 6])
    moments = ["at-work", "mid-checkpoint", "mid-recovery"] if is_held else ["mid-checkpoint"]
    steps = [(draw_fault(PASSING, mode, spent, random), random.choice(moments)) for _ in range(random.randint(0, 2))]
    store = mode != "single" and random.random() < 0.2
    # With rare checkpoints, the faults meet the one that `--until` takes.
    demand = {"pause_at": 0.1} if is_held else {"until": random.uniform(0.1, 0.9), "checkpoint_every": "5s"}
    return Plan(seed, mode, hosts, hosts + 1, random.choice(DRAWN_LOADS), tuple(steps), store, **demand)


def with_racks(seed):
    """One rack of three is lost with its disks, for good or for a while. The run owes commits all the same."""
    random = Random(f"racks/{seed}")
    racks = tuple(random.choice(["aabbcc", "abcabc", "aaabbbccc", "abcbcacab", "aaabbcc"]))
    before = [(random.choice(["kill-worker", "pause-worker"]), "at-work")] * random.randint(0, 1)
    loss = random.choice(["lose-rack", "lose-rack", "replace-rack"]), random.choice(["under-way", "mid-checkpoint"])
    steps = (*before, loss)
    shape = {"store": random.random() < 0.1, "pause_at": 0.1, "racks": racks}
    return lasting(Plan(seed, random.choice(NETWORKED), len(racks), len(racks), random.choice(DRAWN_LOADS), steps, **shape))


def lasting(plan):
    """A plan whose faults last. Hosts started by hand owe commits meanwhile only if they have all been there once."""
    return replace(plan, once_founded=bool(plan.pause_at) and plan.mode == "by-hand" and not plan.site_etcd)


def on_ai_fabrics(seed):
    """Any faults, under Ethernet or a training job. Some hosts have several workers, which share their blocks."""
    random = Random(f"ai/{seed}")
    drawn = draw(seed, random.choice(AI_LOADS))
    return replace(drawn, workers=max(drawn.workers, drawn.hosts * random.choice([1, 1, 2, 3])))


def with_classes(seed):
    """Any faults, under priority classes on credit routers."""
    return draw(seed, Random(f"classes/{seed}").choice(CLASS_LOADS))


def with_jobs(seed: int) -> Plan:
    """Any faults, under inference, MPI applications, reducing switches and a sharded training step.

    Some runs keep their checkpoints, for `verify --windows`.
    """
    random = Random(f"jobs/{seed}")
    drawn = draw(seed, random.choice(JOB_LOADS))
    workers = max(drawn.workers, drawn.hosts * random.choice([1, 1, 2]))
    return replace(drawn, workers=workers, keeps_checkpoints=random.random() < 0.3)


def crowded(seed):
    """Any faults, while each host's workers take turns on a few cores."""
    random = Random(f"crowded/{seed}")
    drawn = draw(seed, random.choice(DRAWN_LOADS * 2 + AI_LOADS + CLASS_LOADS))
    crowd = random.choice([crowd for crowd in (6, 12, 24, 64) if crowd * drawn.hosts <= 72])
    return replace(drawn, workers=crowd * drawn.hosts, crowd=crowd)


def with_stolen_time(seed):
    """Any faults, while hosts that lose time to their neighbours are spares, and the others run their workers."""
    random, spent = Random(f"spares/{seed}"), set()
    mode, hosts = random.choice(SEVERAL), random.choice([5, 5, 6, 7, 10])
    moments = [random.choice(FIRST_MOMENTS[:-1]), *random.sample(LATER_MOMENTS[:-1], random.randint(0, 2))]
    steps = tuple((draw_fault(sorted(FAULTS), mode, spent, random), moment) for moment in moments)
    robbed = tuple(sorted(random.sample(range(hosts), random.choice([1, 2]))))
    return Plan(seed, mode, hosts, hosts + 1, random.choice(DRAWN_LOADS), steps, random.random() < 0.1, robbed=robbed)


def churning(seed: int) -> Plan:
    """Machines join and leave, perhaps after a take-over, and other faults strike as they do. The run owes commits."""
    random = Random(f"churn/{seed}")
    mode, hosts = NETWORKED[seed % 2], random.choice([5, 6, 7])
    changes = ["shrink-and-grow" if mode == "launch" else "join", "leave"]
    steps = [("take-over", "at-work")] * (seed % 3 == 0) + [(it, "mid-checkpoint") for it in random.sample(changes, 2)]
    steps += [(random.choice(["kill-worker", "pause-machine", "cut-off"]), "mid-recovery")] * random.randint(0, 1)
    return Plan(seed, mode, hosts, hosts + 1, random.choice(DRAWN_LOADS), tuple(steps), pause_at=0.1, once_founded=True)


def editing_with_a_guest(seed: int) -> Plan:
    """A guest joins a launched run whose hosts file is edited, and other faults strike. The run owes commits."""
    random = Random(f"roster/{seed}")
    hosts = random.choice([5, 6, 7])
    steps = [("join", "under-way"), (["name-racks", "shrink-and-grow"][seed % 2], "mid-checkpoint")]
    steps += [("leave", "mid-checkpoint")] * random.randint(0, 1)
    steps += [(random.choice(["kill-worker", "pause-machine", "cut-off"]), "mid-checkpoint")]
    load = random.choice(DRAWN_LOADS)
    return Plan(seed, "launch", hosts, hosts + 1, load, tuple(steps), pause_at=0.1, once_founded=True)


def resizing(seed):
    """With no `--workers`, a run with thin rounds gives up hosts by itself. Faults strike as it does."""
    random, spent = Random(f"resizing/{seed}"), set()
    mode, hosts = "local", random.choice([3, 4, 5])
    moments = ["mid-move", *random.sample(["mid-move", *LATER_MOMENTS[:-1]], random.randint(0, 2))]
    steps = tuple((draw_fault(sorted(FAULTS), mode, spent, random), moment) for moment in moments)
    return Plan(seed, mode, hosts, 0, "thin", steps, checkpoint_every="1s")


def with_a_sick_host(seed):
    """One host stays sick until the others have finished. If they are enough to commit, they owe commits meanwhile."""
    random = Random(f"sick/{seed}")
    sickness, hosts = SICKNESSES[seed % len(SICKNESSES)], random.choice([3, 4, 5, 5, 6, 7])
    moment = random.choice(["at-work", "under-way", "under-way", "mid-checkpoint", "last-stretch", "publishing"])
    # A new epoch needs new connections, and every host's disk.
    after = [("kill-worker", random.choice(["together", "mid-recovery"]))] * random.randint(0, 1)
    steps = (sickness, moment), *after * (moment != "publishing")
    mode, site_etcd = random.choice(FAULTS[sickness].sick_modes), random.random() < 0.3
    site_etcd &= mode in NETWORKED
    # A run of four reads its own disks only if all are sound, as they are known to have been once it has committed.
    can_commit = hosts > 4 or (hosts == 4 and (site_etcd or moment == "under-way"))
    pause_at = 0.1 if can_commit and moment not in ("last-stretch", "publishing") else None
    load = random.choice(DRAWN_LOADS + (AI_LOADS if seed >= FIRST_TRAINING_SEED else ETHERNET_LOADS))
    store = random.random() < 0.1
    return lasting(Plan(seed, mode, hosts, hosts + 1, load, steps, store, pause_at=pause_at, site_etcd=site_etcd))


def sick_among_many_pieces(seed):
    """A host falls sick late in a run that has stored rows at scores of checkpoints, and the tables must be collected."""
    sickness = SICKNESSES[seed % len(SICKNESSES)]
    return Plan(seed, "by-hand", 5, 5, "many-pieces", ((sickness, "last-stretch"),))


def with_old_disks(seed):
    """After a power cut some disks are old, and those that know the last commit come back late.

    From seed 201, only one disk is left that knows it.
    """
    random = Random(f"old-disks/{seed}")
    hosts = random.choice([5, 6, 7, 7, 8])
    load = random.choice(DRAWN_LOADS + (AI_LOADS if seed >= FIRST_TRAINING_SEED else ETHERNET_LOADS))
    site_etcd = seed % 4 == 0
    steps = (("every-disk-old" if site_etcd else "old-disks-after-a-power-cut", "under-way"),)
    shape = {"pause_at": 0.1, "site_etcd": site_etcd, "loses_most_disks": seed > 200}
    return Plan(seed, random.choice(NETWORKED), hosts, hosts, load, steps, **shape)


def stopping_slowly(seed):
    """A run is pre-empted while its checkpoints follow each other with no pause.

    From seed 101 it keeps its checkpoints. From 201 it does not, but is too long to end before it has stopped.
    """
    slow = ["slow-disks start-up", "slow-disks at-work"][seed % 2]
    if seed > 200:
        return fixed(3000 + seed, "local", 3, "many-pieces", slow, "preempt under-way")
    return replace(fixed(3000 + seed, "local", 3, "traces", slow, "preempt at-work"), keeps_checkpoints=seed > 100)


def keeping_slowly(seed):
    """A run keeps its checkpoints, though storing one always takes longer than the interval. It must still end."""
    mode, load = MODES[seed % len(MODES)], ["uneven", "network-storm"][seed // len(MODES) % 2]
    plan = fixed(seed, mode, 1 if mode == "single" else 4, load, "slow-disks-for-good at-work")
    return replace(plan, keeps_checkpoints=True)


SHORT_SET = [
    fixed(1, "single", 1, "uneven", "power-loss mid-checkpoint", "kill-worker mid-recovery", "blackout publishing"),
    fixed(2, "single", 1, "duplicate-ack", "flip-bit under-way", "power-loss last-stretch"),
    fixed(3, "single", 1, "phold-storm", "full-disk under-way", "second-launch mid-recovery"),
    fixed(4, "local", 4, "keep-alives", "slow-disk start-up", "blackout mid-checkpoint", "pause-machine mid-recovery"),
    fixed(5, "local", 3, "network-storm", "lose-every-shard under-way", "stop-most-hosts mid-recovery"),
    fixed(6, "local", 4, "stale-hello", "blackout-and-resize under-way", "kill-supervisor publishing"),
    fixed(7, "launch", 4, "uneven", "kill-launcher under-way", "destroy-machine mid-checkpoint"),
    fixed(8, "launch", 5, "duplicate-credit", "cut-in-halves mid-checkpoint", "two-empty-disks mid-recovery"),
    fixed(9, "launch", 3, "keep-alives", "wrong-clock start-up", "flap under-way", "power-loss publishing"),
    fixed(10, "by-hand", 4, "uneven", "old-disk under-way", "cut-one-way mid-recovery"),
    fixed(11, "by-hand", 5, "phold-storm", "another-scenario start-up", "delay-packets under-way"),
    fixed(12, "by-hand", 3, "duplicate-ack", "empty-disk mid-checkpoint", "cut-off last-stretch"),
    fixed(13, "by-hand", 4, "traces", "starve-leader at-work", "kill-worker mid-move"),
    replace(fixed(14, "local", 3, "uneven", "kill-supervisor under-way"), pause_at=0.1),
    replace(fixed(15, "local", 4, "keep-alives"), until=0.5),
    replace(fixed(16, "by-hand", 6, "uneven", "lose-rack under-way"), pause_at=0.1, racks=tuple("aabbcc")),
    replace(fixed(17, "by-hand", 5, "uet", "reach-peers-but-not-etcd under-way"), pause_at=0.1, site_etcd=True),
    fixed(18, "launch", 4, "training", "syncs-hang at-work"),
    fixed(19, "single", 1, "roce", "blackout mid-checkpoint", "kill-worker mid-recovery"),
    fixed(20, "launch", 3, "uneven", "preempt-every-process under-way"),
    churning(21),
    churning(22),
]
