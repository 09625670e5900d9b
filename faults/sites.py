"""Plans in which a run's surroundings change: its machines, their disks, and the other users of its store.

Each run is held back, and must announce commits again once its faults are over. It is so long that it would count as
hung before it had crept to its end.
"""

from dataclasses import replace
from random import Random

from .injections import MODES, NETWORKED, SEVERAL
from .plan import Plan

# Each host's machine.
LAYOUTS = ["000111222", "001122", "012012", "0011223", "00112233", "0001234", "01234", "0123456"]


def owing(seed, mode, hosts, *steps, **shape):
    steps = tuple(tuple(step.split()) for step in steps)
    return Plan(seed, mode, hosts, hosts + 1, "long", steps, pause_at=0.1, once_founded=True, **shape)


def on_machines(seed, mode, layout, *steps, **shape):
    return owing(seed, mode, len(layout), *steps, machines=tuple(map(int, layout)), **shape)


def draw_on_machines(seed, fault):
    random = Random(f"{fault}/{seed}")
    mode = NETWORKED[seed % 2]
    also = random.choice([[], ["kill-worker mid-recovery"], ["kill-launcher mid-recovery"] * (mode == "launch")])
    shape = {"site_etcd": random.random() < 0.15, "store": random.random() < 0.15}
    return on_machines(seed, mode, random.choice(LAYOUTS), f"{fault} under-way", *also, **shape)


def losing_disks(seed):
    return draw_on_machines(seed, "lose-any-disks")


def rehosting(seed):
    return draw_on_machines(seed, "change-the-hosts-file")


def handing_over(seed: int) -> Plan:
    """Machines leave, and lose their disks once they have handed over. A power cut then shows what the others have."""
    random, mode = Random(f"hand-over/{seed}"), NETWORKED[seed % 2]
    if mode == "launch":
        return on_machines(seed, mode, random.choice(["012", "0123", "001122", "01234"]), "move-out under-way")
    return owing(seed, mode, random.choice([6, 7]), "three-leave under-way")


def sharing_a_store(seed):
    random = Random(f"neighbours/{seed}")
    mode, hosts = random.choice(SEVERAL), random.choice([2, 3, 5])
    plan = owing(seed, mode, hosts, "second-run-on-the-store under-way", store=True)
    return replace(plan, site_etcd=mode in NETWORKED and random.random() < 0.3)


def with_failing_calls(seed):
    random = Random(f"failing-calls/{seed}")
    mode, fault = MODES[seed % len(MODES)], ["reads-fail-once", "writes-fail-once"][seed // len(MODES) % 2]
    hosts = 1 if mode == "single" else random.choice([2, 3, 3, 5])
    return owing(seed, mode, hosts, f"{fault} under-way", store=random.random() < 0.25)


SHORT_SET = [
    on_machines(21, "launch", "0012", "lose-any-disks under-way"),
    on_machines(34, "launch", "012", "change-the-hosts-file under-way"),
    owing(23, "local", 2, "second-run-on-the-store under-way", store=True),
    owing(24, "single", 1, "reads-fail-once under-way"),
]
