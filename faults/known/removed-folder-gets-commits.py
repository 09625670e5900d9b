"""A run takes the removal of its folder for a lost disk, and goes on committing there. Once it has ended, a new run of
the same scenario with an earlier --until finds those commits, and answers with their later time."""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

DESIGN = Path(__file__).resolve().with_name("small.toml")
RUN = [os.environ["WARPSIM"], "run", DESIGN, "--json", "--workers=1", "--out=out"]

with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    Path("leash").write_text("10us")
    old = subprocess.Popen([*RUN, "--until=30us", "--leash=leash", "--checkpoint-every=1h"], stdout=subprocess.PIPE)
    if not any(json.loads(line)["type"] == "started" for line in old.stdout):
        sys.exit(2)
    os.rename("out", "removed")
    time.sleep(3)  # A host looks at its folder every second.
    os.remove("leash")
    old.communicate()
    new = subprocess.run([*RUN, "--until=5us"], stdout=subprocess.PIPE)
commits = [line["time_ps"] for line in map(json.loads, new.stdout.splitlines()) if line["type"] == "commit"]
print(f"the old run ended with status {old.returncode}, and the new one with {new.returncode} at {commits} ps")
sys.exit(int(new.returncode == 0 and commits[-1:] != [5_000_000]))
