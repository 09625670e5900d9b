"""Another run of the same scenario uses the same `--store`. It is aimed by hand (`sites.py`), and no seed draws it."""

import asyncio
import os

from ..processes import still_holds_files
from ..record import partial_in
from .old_disks import more_commits
from .power import blackout
from .strike import fault


@fault(modes=())
async def second_run_on_the_store(strike):
    """Both work until the power fails. Then the second goes ahead and stops, and only after that does the first go on."""
    cluster = strike.cluster
    out, until_ps = cluster.scratch / "neighbour", int(strike.random.uniform(0.2, 0.3) * cluster.moments.last_time_ps)
    command = [cluster.program, "run", *cluster.plan.arguments, f"--until={until_ps}ps", "--workers=2"]
    command += ["--store", cluster.root / "store", "--out", out, "--json"]
    cluster.spawn([*command, "--pause-file", cluster.pause_file], cluster.scratch / "logs/neighbour-1.jsonl")
    await more_commits(cluster, 2)
    with strike.keeping_down(list(cluster.seats)):
        await blackout(strike)
        second = cluster.spawn(command, cluster.scratch / "logs/neighbour-2.jsonl")
        while still_holds_files(second.pid):
            await asyncio.sleep(0.05)
        cluster.record.add("neighbour-stopped", until_ps=until_ps, partial=partial_in(out))
        look_for_checkpoint(cluster, "the first run", map(cluster.out, cluster.seats))
    await more_commits(cluster, 4)
    look_for_checkpoint(cluster, "the second run", [out])


def look_for_checkpoint(cluster, run, folders):
    """Records which files the store has of the last checkpoint that a run's own folders know of."""
    records = [path.name for folder in folders for path in folder.glob("hosts/*/*/commits/*") if "#" not in path.name]
    last = max(records, default="none")
    # The other run may be pruning its own files, and with os.walk that is no error.
    names = {name for _, _, names in os.walk(cluster.root / "store") for name in names}
    files = sorted(name for name in names if name.startswith(f"{last}-") and "#" not in name)
    cluster.record.add("in-store", run=run, checkpoint=last, files=files)
