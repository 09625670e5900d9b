#!/usr/bin/env python3
"""With a straggler, paired passes still book 7% of a step as exposed on a network that takes microseconds.

What happens: a `dualpipe` job has full sharding, skewed experts, a vocabulary, one straggler, and overlaps `context`
and `expert`. Its step takes 4.69 s, of which 0.33 s are exposed, at 100 Gb/s as at 10 Tb/s. In 0.3.0 it took 4.33 s,
with nothing exposed. Taking `context` out of `overlap` makes it quicker, at 4.37 s.
Promise: P318; training.md: exposed communication is "the most that a better network could gain".
Cause (a guess): training/executor.rs, `lane_task`: ranks of different paces still run their lanes in different orders.
`run_ideally` has only two paces for each stage, and meets only in the collectives of experts and data.
Control: the same with `sharding = "none"`.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

PROGRAM = os.environ.get("WARPSIM", "warpsim")
WARPSIM = os.path.abspath(shutil.which(PROGRAM) or PROGRAM)


class SetUpError(Exception):
    """The case could not be set up."""


def need(holds: bool, what: str) -> None:
    if not holds:
        raise SetUpError(what)


def call(folder: Path, *words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run([WARPSIM, *words], cwd=folder, capture_output=True, text=True, timeout=50, check=False)


def run(folder: Path, name: str, scenario: str, *flags: str) -> Any:
    (folder / f"{name}.toml").write_text(scenario)
    done = call(folder, "run", f"{name}.toml", "--out", name, *flags)
    need(done.returncode == 0, f"{name} ended with status {done.returncode}: {done.stderr}")
    return json.loads((folder / name / ("estimate.json" if "flow" in flags else "result.json")).read_text())["network"]


SCENARIO = """
seed = 470
topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 32 }
links = { bandwidth = "10Tbps", latency = { endpoint = "1ns" } }
router = { delay = "1ns", buffer = "1MiB" }
transport={mtu="64KiB"}
host = { flops = 1e8 }
[[traffic]]
kind = "training"
layers = 8
hidden = 96
experts = 12
experts_per_token=1
expert_skew = 2.0
sequence = 32
batch = 12
parallel = { tensor=1,expert = 3, pipeline = 2,data=1,context=2 }
schedule="dualpipe"
overlap=["tensor", "context", "expert", "data"]
vocabulary=5000
stragglers={count=1,slowdown=1.5}
"""


def exposed(folder: Path, sharding: str) -> float:
    job = run(folder, sharding, SCENARIO + f'sharding = "{sharding}"')["traffic"][0]
    print(f"{sharding}: {job['exposed_communication_ps'] / 1e12:.4f} s of {job['iteration_time_ps'] / 1e12:.2f} s")
    return float(job["exposed_communication_ps"] / job["iteration_time_ps"])


def is_wrong(folder: Path) -> bool:
    need(exposed(folder, "none") < 0.001, "the control is exposed")
    return exposed(folder, "full") > 0.01


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        try:
            is_there = is_wrong(Path(folder))
        except (SetUpError, OSError, subprocess.TimeoutExpired) as error:
            print("could not set the case up:", error)
            return 2
    print("WRONG" if is_there else "right")
    return int(is_there)


if __name__ == "__main__":
    sys.exit(main())
