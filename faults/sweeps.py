"""A sweep is stopped in every way, and given again until it is over. Its runs must be the sequential ones."""

import csv
import math
import multiprocessing
import shutil
import subprocess
import tempfile
import time
from functools import partial
from pathlib import Path
from random import Random
from signal import SIGINT, SIGKILL, SIGTERM, SIGUSR1

from .plan import LOADS
from .processes import Processes
from .record import published_in
from .reference import Reference
from .trial import HANG_LIMIT_S, LEFT_OVER_LIMIT_S

SCENARIO = LOADS / "uneven.toml"
# The second bug is due after the run's end.
BUGS = [f'{{kind="duplicate-ack", at="{at}", endpoint=5}}' for at in ("200us", "1s")]
VARIED = {"seed": ["0", "1"], "faults.0": BUGS}
# From this seed on, the runs differ only in a late fault, so they share a beginning. The last fault is a bug.
FIRST_SHARING_SEED = 101
OUTAGES = [f'{{kind="router-down", at="{at}us", repair_at="{at + 30}us", router=5}}' for at in (150, 250, 400)]
SHARING = {"seed": ["0", "1"], "faults.1": [*OUTAGES, '{kind="stale-hello", at="300us", router=5}']}
STATUS = {0: "done", 3: "bug"}
# A signal, and the role of the one process that gets it; None for all processes.
STOPS = [(SIGINT, None), (SIGKILL, None), (SIGUSR1, None), (SIGTERM, None), (SIGTERM, "sweep"), (SIGUSR1, "sweep")]
STOPS += [(SIGKILL, "sweep"), (SIGKILL, "run"), (SIGKILL, "worker")]


def run(tools, seeds, jobs, judge):
    """Returns whether every promise was kept."""
    failed = 0
    with multiprocessing.Pool(jobs, maxtasksperchild=1) as pool:
        for seed, found in pool.imap_unordered(partial(judge, tools), seeds):
            print(f"{'FAILED' if found else 'ok'} sweep {seed}", *found, sep="\n    ", flush=True)
            failed += bool(found)
    print(f"sweeps: {len(seeds) - failed} passed, {failed} failed")
    return not failed


def judge(tools, seed):
    folder, processes = Path(tempfile.mkdtemp(prefix=f"sweep{seed}-", dir=tools.folder)), Processes()
    varied = SHARING if seed >= FIRST_SHARING_SEED else VARIED
    try:
        found = [*stop_and_go_on(tools, folder, varied, processes, Random(seed)), *wrong_rows(tools, folder / "out", varied)]
        if varied is SHARING and not any('"type":"beginning"' in log.read_text() for log in folder.glob("*.log")):
            found.append("no beginning was shared")
    except (OSError, subprocess.TimeoutExpired) as error:
        found = [str(error)]
    processes.kill(lambda _: True)
    if not found:
        shutil.rmtree(folder)
    return seed, found + [f"kept in {folder}"] * bool(found)


def stop_and_go_on(tools, folder, varied, processes, random):
    """One or two processes share the folder each time, as the tasks of a job array do."""
    command = [tools.program, "sweep", SCENARIO]
    command += [f"--vary={key}={','.join(values)}" for key, values in varied.items()]
    command += ["--workers=4", "--workers-per-run=2", "--checkpoint-every=200ms", "--json", "--out", folder / "out"]
    command += ["--", "--delay-messages=4ms"]
    for attempt, stop in enumerate([*random.sample(STOPS, 3), None]):
        with (folder / f"{attempt}.log").open("a") as log:
            print(stop, file=log, flush=True)
            sweeps = [subprocess.Popen(command, stdout=log, stderr=log) for _ in range(random.randint(1, 2))]
        if stop:
            time.sleep(random.uniform(0.1, 1.2))
            number, role = stop
            told = [process for process in processes.alive() if role in (None, process.role)]
            processes.signal(told if role in (None, "sweep") else told[:1], number)
        statuses = [sweep.wait(HANG_LIMIT_S) for sweep in sweeps]
        deadline = time.monotonic() + LEFT_OVER_LIMIT_S
        while processes.alive() and time.monotonic() < deadline:
            time.sleep(0.1)
        for process in processes.alive():
            yield f"left over after {stop}: {' '.join(process.arguments)[:120]}"
    # Of two processes, the one that ends first need not have seen every run's end.
    if 3 not in statuses or set(statuses) - {0, 3}:
        yield f"left alone, it exited with {statuses}"


def wrong_rows(tools, out, varied):
    with (out / "results.csv").open() as table:
        rows = list(csv.DictReader(table))
    if len({row["folder"] for row in rows}) != len(rows) or len(rows) != math.prod(map(len, varied.values())):
        yield f"the table has the rows {[row['folder'] for row in rows]}"
    for row in rows:
        settings = [f"{key}={row[key]}" for key in varied]
        right = Reference(tools.program, SCENARIO, settings, tools.folder / "references").whole
        if (row["status"], row["digest"]) != (STATUS[right["status"]], right["verdict"].get("digest", "")):
            yield f"{row['folder']} is {row['status']} with the digest {row['digest']!r}"
        if published_in(out / row["folder"]) != right["files"]:
            yield f"{row['folder']} has other files than the sequential run"
