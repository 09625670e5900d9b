"""Everything that was seen of one run, in the order in which it happened."""

import hashlib
import json
import time
from pathlib import Path

VERDICTS = {0: "result.json", 3: "diagnostic.json"}


class Record:
    """A list of entries, each a dictionary with a `kind`. A stream is one process's output."""

    def __init__(self, entries=()):
        self.entries = list(entries)
        self.began = time.monotonic()

    @staticmethod
    def load(path):
        return Record(map(json.loads, Path(path).read_text().splitlines()))

    def add(self, kind, **details):
        self.entries.append({"at": round(time.monotonic() - self.began, 3), "kind": kind, **details})

    def add_line(self, stream, text):
        try:
            line = json.loads(text)
            self.add(line.pop("type"), stream=stream, **line)
        except (ValueError, KeyError, TypeError, AttributeError):
            self.add("garbled", stream=stream, text=text)

    def of(self, *kinds):
        return [entry for entry in self.entries if entry["kind"] in kinds]

    def save(self, path):
        Path(path).write_text("".join(json.dumps(entry) + "\n" for entry in self.entries))


def fingerprints(folder, paths):
    """The hash of each of these files that exists, by its name within the folder."""
    found = {}
    for path in paths:
        try:
            found[str(path.relative_to(folder))] = hashlib.sha256(path.read_bytes()).hexdigest()[:16]
        except OSError:
            pass
    return found


def partial_in(folder):
    return fingerprints(folder, [folder / "partial.json"]).get("partial.json")


def published_in(folder):
    """The verdict in an output folder, and its tables. The verdict is read first, as a user's script would."""
    verdict = fingerprints(folder, [folder / name for name in VERDICTS.values()])
    try:
        return verdict | fingerprints(folder, sorted(folder.glob("tables/[!.]*")))
    except FileNotFoundError:
        return verdict
