"""Runs the program as a user would. `scripts/test-results` starts these tests."""

import json
import os
import subprocess
from pathlib import Path

import pandas
import pytest

HERE = Path(__file__).resolve().parent
ROOT = HERE.parents[2]
WARPSIM = Path(os.environ["WARPSIM"])


def result(folder):
    return json.loads((folder / "result.json").read_text())


def network(folder):
    return result(folder)["network"]


def table(folder, name):
    return pandas.read_parquet(folder / f"tables/{name}.parquet")


@pytest.fixture
def warpsim(tmp_path):
    """Runs a command in a fresh folder, and checks its exit status."""

    def command(*arguments, status=0, program=WARPSIM):
        done = subprocess.run(
            [program, *arguments], cwd=tmp_path, capture_output=True, text=True, check=False
        )
        assert done.returncode == status, done.stderr
        return done

    return command


@pytest.fixture
def run(warpsim, tmp_path):
    """Runs a scenario with some values overridden, and returns its folder."""

    def simulate(name, *values, scenario=HERE / "design.toml", flags=("--sequential",), **how):
        overrides = [word for value in values for word in ("--set", value)]
        warpsim("run", scenario, "--out", name, *flags, *overrides, **how)
        return tmp_path / name

    return simulate
