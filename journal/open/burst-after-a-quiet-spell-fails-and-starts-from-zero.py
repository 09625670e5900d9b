#!/usr/bin/env python3
"""A sound run, with no fault, says that "an event failed", throws its work away and goes on from zero.

The case: 128 endpoints on links of 50 us are nearly idle for 9 ms, and then send small messages for 20 us. On one
worker the run prints "recovering, because of host 0: an event failed by ..., so that stretch is run again with care"
and "going on from 0ps". No event has failed. All since the last checkpoint is computed again without the fast paths,
and run.json counts two recoveries. The result is right. Release 0.3.0 has no recovery here.

The promise: P60 (run.json counts what the run did), and journal/budget-of-speculation.md, by which safe events have
no budget, since they are right. The line blames an event, and a host, for what is only a busy stretch.

The cause: Run::check_for_storm (crates/engine/src/block/quantum/run.rs) abandons a safe quantum that has more than
Tuning::most_late, 2 million, late events, and that is a FastPathFailure which ends the epoch. In a quiet spell the
calendar's buckets and the stride (worker/stride.rs) grow to tens of microseconds. So the first quantum of a burst
holds so many ordinary timers, with no storm and no bug.

The control: the same burst at time zero, before those have grown, has no recovery.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """
topology = { kind = "clos", children = [32, 4], parents = [1, 32] }
links = { bandwidth = "800Gbps", latency = { endpoint = "50us", global = "50us" } }
router = { delay = "100ns", buffer = "8MiB" }
transport = { kind = "none", mtu = "64B", header = "16B" }
traffic = [
  { kind = "uniform", size = "64B", load = 0.000003, duration = "10ms" },
  { kind = "shift", by = 1, size = "64B", load = 0.9, duration = "20us", start = "START" },
]
"""


def run(start: str) -> tuple[int, list[str]]:
    """Returns the recoveries that the run counts, and what it says of them."""
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        (folder / "s.toml").write_text(SCENARIO.replace("START", start))
        command = [os.environ.get("WARPSIM", "warpsim"), "run", "s.toml", "--workers", "1", "--out", "out"]
        try:
            done = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=180, check=True)
        except (OSError, subprocess.SubprocessError) as error:
            print(f"could not set the case up: {error}")
            sys.exit(2)
        lines = (done.stdout + done.stderr).splitlines()
        said = [line for line in lines if line.startswith(("recovering", "going on"))]
        return json.loads((folder / "out/run.json").read_text())["recoveries"], said


def main() -> int:
    recoveries, said = run("0ms")
    if recoveries or said:
        print(f"the control has {recoveries} recoveries: {said}")
        return 2
    recoveries, said = run("9ms")
    print(f"the control has no recovery; the late burst has {recoveries}", *said, sep="\n")
    return int(bool(recoveries or said))


if __name__ == "__main__":
    sys.exit(main())
