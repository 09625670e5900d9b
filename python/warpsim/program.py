"""Runs the program, follows its JSON lines with a progress bar, and raises its failures."""

import json
import os
import subprocess
import sys
import tempfile
import warnings
from collections.abc import Iterator, Sequence
from importlib import metadata
from typing import Any

from tqdm.auto import tqdm

from .errors import BadInput, Error, ImpossibleState
from .runs import UnmetExpectation

BAR = "{desc} {percentage:3.0f}%|{bar}| {elapsed}<{remaining}"


def locate() -> str:
    """The program that WARPSIM names, or else the one that was installed with this package."""
    if program := os.environ.get("WARPSIM"):
        return program
    return next(str(file.locate()) for file in metadata.files("warpsim") or () if file.name == "warpsim")


def execute(command: str, arguments: Sequence[str], progress: bool | None = False) -> dict[str, Any]:
    """Returns the last JSON object. With no word on `progress`, a notebook or a terminal gets a bar."""
    if progress is None:
        progress = "ipykernel" in sys.modules or sys.stderr.isatty()
    line: dict[str, Any] = {}
    with (
        tempfile.TemporaryFile("w+", encoding="utf-8") as log,
        tqdm(total=1, desc=command, bar_format=BAR, disable=not progress, leave=False) as bar,
        subprocess.Popen(
            [locate(), command, *arguments],
            stdout=subprocess.PIPE,
            stderr=log,
            encoding="utf-8",
            env={**os.environ, "NO_COLOR": "1"},
        ) as process,
    ):
        try:
            runs = 1
            if command == "report" and process.stdout:  # It prints only the page's path.
                line = {"page": process.stdout.read().removesuffix("\n")}
            for line in _objects(iter(process.stdout or ())):
                runs = line.get("runs", runs)
                if line.get("type") == "progress":
                    bar.n = line.get("share_done") or line.get("ended", 0) / runs
                bar.refresh()
        except BaseException:
            # It stops at a checkpoint, and the same call goes on from there.
            process.terminate()
            process.communicate()
            raise
        status = process.wait()
        log.seek(0)
        said = log.read().rstrip()
    # A sweep in which some runs met a bug, or missed an expectation, has its table all the same.
    if status != 0 and not (status in (3, 4) and line.get("type") == "table"):
        if status == 4:
            raise UnmetExpectation(said, line)
        failure = {2: BadInput, 3: ImpossibleState}.get(status, Error)
        raise failure(said or f"it ended with status {status}")
    if said:
        warnings.warn(said, stacklevel=3)
    return line


def _objects(lines: Iterator[str]) -> Iterator[dict[str, Any]]:
    """Each is one line, or else is indented and is all that is left."""
    for text in lines:
        if text.startswith("{"):
            yield json.loads(text + "".join(lines) if text == "{\n" else text)
