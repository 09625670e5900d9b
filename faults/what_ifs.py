"""A parent keeps its checkpoints, and a what-if starts from them. Faults strike both.

Each is a trial of its own, and is held against its own scenario's sequential run from zero. They take turns in one
scratch folder, so that they have the same `--store` and the same site etcd.
"""

from dataclasses import replace
from random import Random

from . import disks
from .cluster import PARENT
from .injections import FAULTS, LAUNCHED, MODES, NETWORKED
from .plan import BUG, LATER_MOMENTS, PASSING, Plan, draw_fault
from .promises import SHARD
from .record import fingerprints

OUTAGE = 'faults.1={kind="router-down", router=5, at="150us", repair_at="190us"}'
INCAST = 'traffic.{}={{kind="incast", to=[0], start="150us", messages=5, size="4KiB", load=0.1, seed=1}}'
LATE_BUG = 'faults.1={kind="stale-hello", at="250us", router=5}'
# A load, and a change that leaves its beginning as it is.
CHANGES = [
    *[(load, OUTAGE) for load in ("uneven", "network-storm", "every-event", "classes", "uet", "roce", "training")],
    *[(load, "faults.0.repair_at=170us") for load in ("uneven", "classes-fifo", "uet-storm", "training-on-uet")],
    *[(load, LATE_BUG) for load in ("uneven", "uet")],
    ("uneven", INCAST.format(3)),
    ("roce", INCAST.format(2)),
    ("keep-alives", "faults.0.at=200us"),
    ("training", "traffic.1.iterations=12"),
    ("stale-hello", BUG.format("stale-hello", 900_000, "router")),
    ("duplicate-credit", BUG.format("duplicate-credit", 400, "router")),
]
DAMAGE = ["one-copy-damaged", "every-copy-damaged", "every-copy-lost", "piece-damaged", "piece-lost"]
# The first writes of a what-if are those that copy the checkpoint.
FIRST_MOMENTS = ["start-up", "at-work", "under-way", "mid-checkpoint", "mid-checkpoint", "last-stretch"]
MACHINE_FAULTS = ["power-loss", "blackout", "pause-machine", "cut-off", "empty-disk", "old-disk", "two-empty-disks"]
FIRST_OWING_SEED = 1001  # From here on a what-if owes commits, as in `plan.owing_commits`.


def draw(seed):
    random = Random(f"what-ifs/{seed}")
    load, change = random.choice(CHANGES)
    store, site_etcd = random.random() < 0.3, random.random() < 0.3

    def draw_run(modes, faults, count):
        mode, spent = random.choice([mode for mode in modes if not (store and mode == "single")]), set()
        hosts = 1 if mode == "single" else random.choice([2, 3, 4, 5, 5, 6])
        first = "mid-checkpoint" if faults is PASSING else random.choice(FIRST_MOMENTS)
        moments = [first, *random.sample(LATER_MOMENTS[:-1], 2)][:count]
        steps = tuple((draw_fault(faults, mode, spent, random), moment) for moment in moments)
        workers = hosts + random.randint(1, 2)
        return Plan(seed, mode, hosts, workers, load, steps, store, site_etcd=site_etcd and mode in NETWORKED)

    # A disk that can be filled vanishes with its trial. And `warpsim host` takes no `--from`.
    parent = draw_run(MODES, sorted(FAULTS.keys() - {"full-disk"}), random.randint(0, 2))
    if seed < FIRST_OWING_SEED:
        what_if = draw_run([*LAUNCHED, "launch", "launch"], sorted(FAULTS) + MACHINE_FAULTS * 3, random.randint(1, 3))
    else:
        demand = {"pause_at": 0.1} if seed % 2 else {"until": random.uniform(0.1, 0.9)}
        what_if = replace(draw_run(LAUNCHED, PASSING, random.randint(0, 1)), **demand)
    return replace(
        what_if,
        parent=replace(parent, keeps_checkpoints=True),
        changes=(change,),
        keeps_checkpoints=random.random() < 0.3,
        damage=random.choice(DAMAGE) if random.random() < 0.2 else None,
    )


def inherit(plan, scratch):
    """Clears away the parent's trial but for its folder, the store and etcd. Returns what those hold."""
    folder, store = scratch / PARENT, scratch / "disks/store"
    # Of hosts that were started by hand, the user has only one's folder: the first that has the verdict, if any has.
    outs = sorted(path for path in store.parent.iterdir() if path != store)
    max(outs, key=lambda out: (out / "result.json").exists() or (out / "diagnostic.json").exists()).rename(folder)
    for path in [*outs, *scratch.iterdir()]:
        if path.name not in (PARENT, "disks", "site-etcd"):
            disks.remove(path)
    if plan.damage:
        damage(plan.damage, [folder, store], Random(f"damage/{plan.seed}"))
    shards = [SHARD.search(str(path)) for path in [*folder.rglob("*"), *store.rglob("*")]]
    return fingerprints(folder, folder.rglob("*")), sorted({int(shard["time"]) for shard in shards if shard})


def damage(kind, folders, random):
    """To half of the checkpoints' files, or to one piece of rows."""
    pattern = "**/rows/*" if kind.startswith("piece") else "**/checkpoints/*"
    files = sorted(path for folder in folders for path in folder.glob(pattern) if path.stat().st_size)
    names = sorted({path.name for path in files})
    for name in random.sample(names, min(1, len(names)) if kind.startswith("piece") else len(names) // 2):
        copies = [path for path in files if path.name == name]
        for path in copies[:1] if kind == "one-copy-damaged" else copies:
            content = bytearray(path.read_bytes())
            content[random.randrange(len(content))] ^= 1
            path.unlink()
            if kind.endswith("damaged"):
                path.write_bytes(content)


def note_parent(plan, scratch, inherited, record):
    """Records what the what-if had to start from, and what it did to its parent's folder."""
    folder, (files, times) = scratch / PARENT, inherited
    changed = files.items() ^ fingerprints(folder, folder.rglob("*")).items()
    is_whole = not plan.damage and not plan.parent.steps and (plan.store or plan.parent.mode != "by-hand")
    record.add("parent", checkpoints=times, is_whole=is_whole, touched=sorted({name for name, _ in changed}))
