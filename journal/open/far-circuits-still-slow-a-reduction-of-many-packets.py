#!/usr/bin/env python3
"""A change of circuits at 1 s still makes an in-network allreduce seven times as slow, in a run that ends within 10 ms.

What happens: 16 switches are fully connected, and are rewired as a ring at 1 s. A thousand allreduces of 8 B take
9.85 us each, on nine levels along the future ring. Ten of them take 1.37 us each, as the thousand did in 0.3.0. Ten are
as slow if another entry sends 35,000 packets in 4 ms, or one packet at 2 s. There is no warning.
Promise: what is due after the last event never happens, and a misleading figure gets its warning (P78).
Cause: crates/network/src/design/entries.rs, `starts_and_horizon`, charges each packet of every entry a round trip
through every router, here 32 us. So 32,000 packets put the horizon beyond 1 s, and it is not the entry's own.
Control: the entry at 1 s connects the same pairs as the first.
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
topology = { kind = "hyperx", dimensions = [16], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "500ns" } }
router = { delay = "100ns", buffer = "64KiB", reduction = true }
traffic = [{ kind = "allreduce", algorithm = "in-network", size = "8B", iterations = 1000 }]
"""
ALL = [[one, other] for one in range(16) for other in range(one + 1, 16)]
RING = [[one, (one + 1) % 16] for one in range(16)]


def iteration(folder: Path, name: str, later: list[list[int]]) -> tuple[float, bool]:
    circuits = f'circuits = [{{ connect = {ALL} }}, {{ at = "1s", connect = {later} }}]'
    found = run(folder, name, SCENARIO + circuits, "--sequential")
    need(found["outcome"] == "completed" and found["completion_time_ps"] < 2e10, "it did not end within 20 ms")
    time = found["traffic"][0]["iteration_time_ps"] / 1e6
    print(f"{name}: {time:.2f} us, {found['reduction']['levels']} levels, warnings {found['warnings']}")
    return time, bool(found["warnings"])


def is_wrong(folder: Path) -> bool:
    (control, _), (case, is_warned) = iteration(folder, "control", ALL), iteration(folder, "case", RING)
    return case > 1.1 * control and not is_warned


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
