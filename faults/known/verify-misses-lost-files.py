"""With several hosts, `verify` passes a stopped run that has lost every copy of one file of each checkpoint."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

DESIGN = Path(__file__).resolve().with_name("small.toml")
WARPSIM = os.environ["WARPSIM"]

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    if subprocess.run([WARPSIM, "run", DESIGN, "--hosts=2", "--workers=2", "--until=5us", "--out=out"]).returncode:
        sys.exit(2)
    # A file is named TIME-ROUND-RANK-RANKS-…
    files = list(Path("out/hosts").glob("*/*/checkpoints/*"))
    lost = [file for file in files if int(file.name.split("-")[2]) == 0]
    if len(lost) in (0, len(files)):
        sys.exit(2)
    for file in lost:
        file.unlink()
    sys.exit(int(subprocess.run([WARPSIM, "verify", "out"]).returncode == 0))
