"""What a run has left in its folder."""

import json
from pathlib import Path
from typing import Any

import pandas

from .errors import BadInput, Error
from .files import is_in, names_in, open_in, real_path
from .scenario import StrPath


class Run:
    """A run's folder. Each of its tables is a data frame: `run.links`, `run.messages` and so on."""

    def __init__(self, folder: StrPath) -> None:
        self.folder = real_path(Path(folder))

    @property
    def result(self) -> dict[str, Any]:
        """result.json, or partial.json if the run has stopped at `until`."""
        names = [name for name in ("result.json", "partial.json", "estimate.json") if is_in(self.folder, name)]
        if "estimate.json" in names and "result.json" not in names:
            raise Error(f"{self.folder} has a flow estimate, and no result; read its `estimate`")
        is_partial = "partial.json" in names and "result.json" not in names
        return read_json(self.folder, "partial.json" if is_partial else "result.json")

    @property
    def estimate(self) -> dict[str, Any]:
        """estimate.json, which a run with `fidelity="flow"` has in place of a result."""
        return read_json(self.folder, "estimate.json")

    @property
    def account(self) -> dict[str, Any]:
        """run.json: how the simulation went."""
        return read_json(self.folder, "run.json")

    @property
    def tables(self) -> list[str]:
        """The names of its tables."""
        return sorted(Path(name).stem for name in names_in(self.folder, "tables") if name.endswith(".parquet"))

    def __getattr__(self, name: str) -> pandas.DataFrame:
        if name.startswith("_"):
            raise AttributeError(name)
        if not is_in(self.folder, f"tables/{name}.parquet"):
            raise AttributeError(
                f"the run has no table {name}, only {self.tables}; output.records adds others"
            )
        # A result takes the place of partial.json, which only comes back with a backup, and with its tables.
        if is_in(self.folder, "result.json") and is_in(self.folder, "partial.json"):
            raise BadInput(
                f"{self.folder} has a partial.json beside its result, so its tables may be of that earlier result. "
                "Remove partial.json, and give the run's command with --sequential to make them again"
            )
        with open_in(self.folder, f"tables/{name}.parquet") as file:
            return pandas.read_parquet(file)

    def __dir__(self) -> list[str]:
        return [*super().__dir__(), *self.tables]

    def __fspath__(self) -> str:
        return str(self.folder)

    def __repr__(self) -> str:
        return f"Run({str(self.folder)!r})"


class UnmetExpectation(Error):
    """A run has a result, which misses some of the scenario's `[[expect]]`. `run` is that run."""

    run: Run | None = None

    def __init__(self, message: str, answer: dict[str, Any] | None = None) -> None:
        super().__init__(message)
        self.answer = answer or {}


def read_json(folder: Path, name: str) -> dict[str, Any]:
    with open_in(folder, name) as file:
        return dict(json.load(file))
