"""One function for each of the program's commands."""

import hashlib
import json
import tempfile
import warnings
from collections.abc import Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import pandas

from .errors import ImpossibleState
from .program import execute
from .scenario import Scenario, StrPath, to_toml


class Run:
    """A run's folder. Each of its tables is a data frame: `run.links`, `run.messages` and so on."""

    def __init__(self, folder: StrPath) -> None:
        self.folder = Path(folder).resolve()

    @property
    def result(self) -> dict[str, Any]:
        """result.json, or partial.json if the run has stopped at `until`."""
        partial = self.folder / "partial.json"
        return _read(partial if partial.exists() else self.folder / "result.json")

    @property
    def account(self) -> dict[str, Any]:
        """run.json: how the simulation went."""
        return _read(self.folder / "run.json")

    @property
    def tables(self) -> list[str]:
        """The names of its tables."""
        return sorted(file.stem for file in self.folder.glob("tables/*.parquet"))

    def __getattr__(self, name: str) -> pandas.DataFrame:
        if name.startswith("_"):
            raise AttributeError(name)
        if name not in self.tables:
            raise AttributeError(
                f"the run has no table {name}, only {self.tables}; output.records adds others"
            )
        return pandas.read_parquet(self.folder / f"tables/{name}.parquet")

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *self.tables]

    def __fspath__(self) -> str:
        return str(self.folder)

    def __repr__(self) -> str:
        return f"Run({str(self.folder)!r})"


def check(scenario: Scenario) -> dict[str, Any]:
    """Validates a scenario, and returns its size, its inventory and its forecast cost."""
    return execute("check", [*scenario.arguments(), "--json"])


def run(
    scenario: Scenario,
    out: StrPath | None = None,
    *,
    workers: int | None = None,
    until: str | None = None,
    keep_checkpoints: bool = False,
    start_from: StrPath | None = None,
    flags: Sequence[str] = (),
    progress: bool | None = None,
) -> Run:
    """Runs a scenario, or resumes it. By default each scenario has a folder of its own, in NAME-runs.

    A what-if can `start_from` an earlier run that was told to `keep_checkpoints`, and has the result of a run from zero.
    """
    if keep_checkpoints:
        flags = ["--keep-checkpoints", *flags]
    if start_from is not None:
        flags = [f"--from={Path(start_from)}", *flags]
    if out is None:
        digest = hashlib.sha256(scenario.path.read_bytes() + repr(scenario).encode()).hexdigest()
        out = Path(f"{scenario.path.stem}-runs", digest[:12])
    try:
        done = execute(
            "run", [*_arguments(scenario, out=out, workers=workers, until=until), *flags], progress
        )
    except ImpossibleState as error:
        error.diagnostic = _read(Path(out, "diagnostic.json"))
        raise
    if done.get("outcome", "completed") != "completed":
        warnings.warn(f"the run's outcome is {done['outcome']}", stacklevel=2)
    for warning in done.get("warnings", ()):
        warnings.warn(f"{warning['code']}: {warning['text']}", stacklevel=2)
    return Run(out)


def sweep(
    scenario: Scenario,
    vary: Mapping[str, Iterable[Any] | str] | None = None,
    *,
    seeds: int | None = None,
    designs: Mapping[str, Mapping[str, Any]] | StrPath | None = None,
    summary: bool = False,
    out: StrPath | None = None,
    workers: int | None = None,
    flags: Sequence[str] = (),
    progress: bool | None = None,
) -> pandas.DataFrame:
    """Runs every combination, and returns a row for each run; or with `summary`, each point's means and intervals.

    A key's values are a list, or text as for `--vary`, such as "0.1:0.9:0.1". `designs` are overrides by name, or
    a file of them. The frame's `attrs["folder"]` is the sweep's folder.
    """
    scenario = scenario.without(vary or {})  # The program refuses a key that is both set and varied.
    axes = [
        f"--vary={key}={values if isinstance(values, str) else ','.join(map(to_toml, values))}"
        for key, values in (vary or {}).items()
    ]
    with tempfile.NamedTemporaryFile("w", encoding="utf-8", suffix=".toml") as file:
        if isinstance(designs, Mapping):
            for name, values in designs.items():
                print(f"[{to_toml(name)}]", file=file)
                file.writelines(f"{to_toml(key)} = {to_toml(value)}\n" for key, value in values.items())
            file.flush()
            designs = file.name
        arguments = _arguments(scenario, out=out, workers=workers, seeds=seeds, designs=designs)
        table = execute("sweep", [*arguments, *axes, *flags], progress)
    frame = pandas.read_csv(table["summary"]) if summary else pandas.read_parquet(table["parquet"])
    frame.attrs["folder"] = str(Path(table["parquet"]).resolve().parent)
    return frame


def saturate(
    scenario: Scenario,
    out: StrPath | None = None,
    *,
    messages: int | None = None,
    workers: int | None = None,
) -> dict[str, Any]:
    """Finds the `load` at which the first traffic entry saturates. It returns saturation.json, with `curve` as a frame."""
    answer = execute("saturate", _arguments(scenario, out=out, messages=messages, workers=workers))
    return {key: answer[key] for key in ("load", "low", "high")} | {
        "curve": pandas.json_normalize(answer["curve"])
    }


def explain(run: StrPath, *, slowest: int | None = None, since: str | None = None) -> dict[str, Any]:
    """Replays a finished run, and returns explanation.json. Its `causes` and `slowest`, or after an impossible state its
    `events`, are frames."""
    execute("explain", [*_options(slowest=slowest, since=since), "--", str(Path(run))])
    explanation = _read(Path(run, "explanation.json"))
    return {
        key: pandas.json_normalize(value) if isinstance(value, list) else value
        for key, value in explanation.items()
    }


def report(*studies: StrPath | pandas.DataFrame) -> Path:
    """Draws runs, sweeps or their folders on one page, and returns its path."""
    folders = [Path(one.attrs["folder"] if isinstance(one, pandas.DataFrame) else one) for one in studies]
    execute("report", ["--", *map(str, folders)])
    return folders[0] / "report.html"


def _arguments(scenario: Scenario, **options: object) -> list[str]:
    return [*scenario.arguments(), "--json", *_options(**options)]


def _options(**options: object) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items() if value is not None]


def _read(file: Path) -> dict[str, Any]:
    return dict(json.loads(file.read_text(encoding="utf-8")))
