"""What a run has left in its folder."""

import json
from pathlib import Path
from typing import Any

import pandas

from .errors import Error
from .scenario import StrPath


class Run:
    """A run's folder. Each of its tables is a data frame: `run.links`, `run.messages` and so on."""

    def __init__(self, folder: StrPath) -> None:
        self.folder = Path(folder).resolve()

    @property
    def result(self) -> dict[str, Any]:
        """result.json, or partial.json if the run has stopped at `until`."""
        result, partial = self.folder / "result.json", self.folder / "partial.json"
        if (self.folder / "estimate.json").exists() and not result.exists():
            raise Error(f"{self.folder} has a flow estimate, and no result; read its `estimate`")
        return read_json(partial if partial.exists() and not result.exists() else result)

    @property
    def estimate(self) -> dict[str, Any]:
        """estimate.json, which a run with `fidelity="flow"` has in place of a result."""
        return read_json(self.folder / "estimate.json")

    @property
    def account(self) -> dict[str, Any]:
        """run.json: how the simulation went."""
        return read_json(self.folder / "run.json")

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


class UnmetExpectation(Error):
    """A run has a result, which misses some of the scenario's `[[expect]]`. `run` is that run."""

    run: Run | None = None

    def __init__(self, message: str, answer: dict[str, Any] | None = None) -> None:
        super().__init__(message)
        self.answer = answer or {}


def read_json(file: Path) -> dict[str, Any]:
    return dict(json.loads(file.read_text(encoding="utf-8")))
