"""A host whose line names no port listens on one of 16 known ports. Whoever holds them all first keeps it out, and a
run of three hosts then commits nothing. CONTROL=1 leaves one port free."""

import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

JOB = """
model = "phold"
phold = { lps = 64, start_events = 4, remote = 0.1, lookahead = "1us", mean = "1us", end = "100s" }
"""
FLAGS = "--hosts hosts --launch env --out out --json --workers 3 --checkpoint-every 1s".split()
PORTS = range(7411, 7426 if os.getenv("CONTROL") else 7427)
# Addresses of its own, so that no other run's ports are held.
NAMES = [f"127.{os.getpid() % 200 + 20}.{os.getpid() // 200 % 250}.{last}" for last in (2, 3, 4)]

seen = {"started": threading.Event(), "commit": threading.Event()}


def hang_up(server):
    """Silence would slow the search for a free port, which is not what this shows."""
    while True:
        server.accept()[0].close()


def listen(run):
    for line in run.stdout:
        seen.get(json.loads(line)["type"], threading.Event()).set()


for port in PORTS:
    threading.Thread(target=hang_up, args=[socket.create_server((NAMES[2], port))], daemon=True).start()
with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    Path(folder, "hosts").write_text("\n".join(NAMES))
    Path(folder, "job.toml").write_text(JOB)
    run = subprocess.Popen([os.environ["WARPSIM"], "run", "job.toml", *FLAGS], cwd=folder, stdout=subprocess.PIPE)
    reader = threading.Thread(target=listen, args=[run], daemon=True)
    reader.start()
    status = 2 if not seen["started"].wait(240) else 0 if seen["commit"].wait(15) else 1
    for _ in range(2):
        run.send_signal(signal.SIGINT)
        reader.join(0.5)
    run.wait()
sys.exit(status)
