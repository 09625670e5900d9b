"""`chmod -R a+r` opens a run's `.lock` to all. Another user locks it, and the run can't be resumed."""

import fcntl
import os
import subprocess
import sys
import tempfile
from pathlib import Path

DESIGN = """
topology = { kind = "hyperx", dimensions = [2, 2], endpoints_per_router = 2 }
links = { bandwidth = "100Gbps", latency = { endpoint = "25ns", local = "100ns" } }
router = { delay = "100ns", buffer = "32KiB" }
traffic = [{ kind = "uniform", messages = 60, size = "4KiB", load = 0.4 }]
"""
STRANGER = 65534


def run(*flags):
    command = [os.environ["WARPSIM"], "run", "design.toml", "--workers=1", "--out=out", *flags]
    return subprocess.run(command, capture_output=True, text=True)


if os.geteuid():
    sys.exit(77)
with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    Path("design.toml").write_text(DESIGN)
    run("--until=10us").check_returncode()
    subprocess.run(["chmod", "-R", "a+rX", "."], check=True)
    os.seteuid(STRANGER)
    fcntl.flock(os.open("out/.lock", os.O_RDONLY), fcntl.LOCK_EX)
    os.seteuid(0)
    resumed = run()
print(resumed.stderr)
sys.exit(0 if resumed.returncode == 0 else 1 if "another warpsim is running" in resumed.stderr else 2)
