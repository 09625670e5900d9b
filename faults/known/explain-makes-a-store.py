"""`explain` only reads its --store, and yet makes the folder if that is not there."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

DESIGN = Path(__file__).resolve().with_name("small.toml")
WARPSIM = os.environ["WARPSIM"]

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    if subprocess.run([WARPSIM, "run", DESIGN, "--workers=1", "--out=out"]).returncode:
        sys.exit(2)
    subprocess.run([WARPSIM, "explain", "out", "--since=5us", "--store=mistyped"])
    sys.exit(int(Path("mistyped").exists()))
