"""The sequential run, which says what the right answer is."""

import hashlib
import json
import subprocess
import tempfile
from functools import cached_property
from pathlib import Path

from .record import VERDICTS, partial_in, published_in


class Reference:
    """Answers are kept in `cache`, under the hash of the program and the scenario."""

    def __init__(self, program, scenario, settings, cache):
        self.command = [program, "run", scenario, *(f"--set={setting}" for setting in settings)]
        inputs = Path(program).read_bytes() + Path(scenario).read_bytes() + repr(list(settings)).encode()
        self.cache = Path(cache) / hashlib.sha256(inputs).hexdigest()[:16]
        self.cache.mkdir(parents=True, exist_ok=True)

    @cached_property
    def whole(self):
        """The exit `status`, the published `files`, the `verdict` among them, and the `last` line."""
        return self._run()

    @property
    def last_time_ps(self):
        verdict = self.whole["verdict"]
        return verdict["time_ps" if self.whole["status"] else "end_time_ps"]

    def prefix(self, time_ps):
        """The last line of a sequential run of the events earlier than this time."""
        return self._run(f"--until={time_ps}ps")["last"]

    def partial(self, time_ps):
        """The hash of that run's `partial.json`."""
        return self._run(f"--until={time_ps}ps")["partial"]

    def partial_tables(self, time_ps: int) -> dict[str, str]:
        """The hashes of that run's tables."""
        return self._run(f"--until={time_ps}ps")["files"]

    def _run(self, *options):
        kept = self.cache / f"sequential{''.join(options)}.json"
        if not kept.exists():
            with tempfile.TemporaryDirectory(dir=self.cache) as scratch:
                draft = Path(scratch, "answer")
                draft.write_text(json.dumps(self._compute(Path(scratch, "out"), options)))
                draft.rename(kept)
        return json.loads(kept.read_text())

    def _compute(self, out, options):
        command = [*self.command, "--sequential", "--json", "--out", out, *options]
        run = subprocess.run(command, capture_output=True, text=True)
        if run.returncode not in VERDICTS:
            raise RuntimeError(f"the sequential run failed: {run.stderr}")
        verdict = out / VERDICTS[run.returncode]
        return {
            "status": run.returncode,
            "files": published_in(out),
            "partial": partial_in(out),
            "table_bytes": sum(table.stat().st_size for table in out.glob("tables/*")),
            "verdict": json.loads(verdict.read_text()) if verdict.exists() else None,
            "last": json.loads(run.stdout.splitlines()[-1]),
        }
