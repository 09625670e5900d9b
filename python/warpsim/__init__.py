"""warpsim from Python: a thin layer over the program. docs/python.md is the guide."""

from .commands import check, diff, explain, report, run, saturate, sweep, trace
from .errors import BadInput, Error, ImpossibleState
from .runs import Run, UnmetExpectation
from .scenario import Scenario

__all__ = [
    "BadInput",
    "Error",
    "ImpossibleState",
    "Run",
    "Scenario",
    "UnmetExpectation",
    "check",
    "diff",
    "explain",
    "report",
    "run",
    "saturate",
    "sweep",
    "trace",
]
