#!/usr/bin/env python3
"""A stored sweep with a generous `--where` or `--refine` does not open if this release refuses its scenario.

What happens: a scenario gives one kind of link `watts` and no price, which 0.3.0 took and this release refuses. Release
0.3.0 has finished a sweep of it with a budget that left nothing out, and one with `--refine 5` of three designs. Both
commands now exit with 2, for that key. Mending the scenario can't help, since it is then not the stored one.

The promise: P366, and docs/results.md, "After an upgrade".

The cause: in crates/study/src/stored_sweep.rs, `passes` in `StoredSweep::open` and `are_all` in `finalists` build
today's model, and take its refusal for a sign of another command. The stored runs have their inventories, and a sweep
whose designs are all finalists needs no choice.

The control: the same sweep with no `--where`, and with `--refine 2`, opens.

It needs $WARPSIM_0_3_0, and a $WARPSIM with another release number. It exits with 1 while the bug is there, 0 once it
is fixed, and 2 if it could not set its case up.
"""

import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NoReturn

NEW = os.path.abspath(shutil.which(os.environ.get("WARPSIM", "warpsim")) or "warpsim")
OLD = os.path.abspath(os.environ.get("WARPSIM_0_3_0", "missing"))
DESIGN = """topology = { kind = "hyperx", dimensions = [2, 2], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "100ns" } }
router = { delay = "100ns", buffer = "32KiB" }
traffic = [{ kind = "uniform", messages = 20, size = "4KiB", load = 0.4 }]
"""


def end(status: int, text: str) -> NoReturn:
    print(["ok: ", "BUG: ", "could not set the case up: "][status] + text, flush=True)
    sys.exit(status)


def files(out: str) -> dict[Path, bytes]:
    return {file: file.read_bytes() for file in Path(out).rglob("*") if file.is_file()}


def opens(out: str, *words: str) -> bool:
    words = (*words, "--out", out)
    if subprocess.run([OLD, *words], capture_output=True, check=False).returncode:
        end(2, "the earlier release failed")
    before = files(out)
    status = subprocess.run([NEW, *words], capture_output=True, check=False).returncode
    print(f"{out}: status {status}, {'untouched' if files(out) == before else 'changed'}")
    return status == 0 and files(out) == before


if not (os.path.exists(NEW) and os.path.exists(OLD)):
    end(2, "it needs $WARPSIM and $WARPSIM_0_3_0")
if len({subprocess.check_output([program, "--version"]) for program in (OLD, NEW)}) == 1:
    end(2, "both programs have the same release number")
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    Path("design.toml").write_text(DESIGN + "cost.link = { endpoint.price = 10, local.watts = 3 }\n")
    sweep = ["sweep", "design.toml", "--fidelity=flow", "--vary=router.delay=50ns,100ns,150ns"]
    if not opens("control", *sweep, "--refine=2"):
        end(2, "the control did not open")
    if not all([opens("budget", *sweep, "--where=inventory.price < 1e9"), opens("finalists", *sweep, "--refine=5")]):
        end(1, "a finished sweep of an earlier release does not open")
    end(0, "both open")
