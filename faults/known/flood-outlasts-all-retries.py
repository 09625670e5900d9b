"""A flood that drops nothing fails messages, if a sender's first answer takes longer than all its retries.
Here 59 senders share a link of 10 Mb/s."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO = """
topology = { kind = "mesh", dimensions = [1], endpoints_per_router = 60 }
links = { bandwidth = "10Mbps", latency = { endpoint = "25ns" } }
router = { delay = "100ns", buffer = "256KiB" }
traffic = [{ kind = "incast", endpoints.first = 1, to = [0], size = "300kB", arrivals = "together", messages = 2 }]
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "flood.toml").write_text(SCENARIO)
    subprocess.run([os.environ["WARPSIM"], "run", "flood.toml", "--sequential", "--out=out"], cwd=folder, check=True)
    network = json.loads(Path(folder, "out/result.json").read_text())["network"]
sys.exit(2 if network["packets"]["dropped"] else 1 if network["messages"]["failed"] else 0)
