"""A user's file that is put in a stopped run's folder, under the name of one of its outputs, is written over."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

DESIGN = Path(__file__).resolve().with_name("small.toml")
WARPSIM = os.environ["WARPSIM"]
RUN = [WARPSIM, "run", DESIGN, "--workers=1", "--out=out"]

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    if subprocess.run([*RUN, "--until=5us"]).returncode:
        sys.exit(2)
    notes = Path("out/summary.txt")
    notes.write_text("my notes")
    subprocess.run(RUN)
    sys.exit(int(notes.read_text() != "my notes"))
