"""Runs the program as a user would. `scripts/test-results` starts these tests."""

import json
import os
import shutil
import subprocess
from pathlib import Path

import pandas
import pytest
from pages import check_drawn
from playwright.sync_api import sync_playwright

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


@pytest.fixture(scope="session")
def browser():
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=shutil.which("chromium"))


@pytest.fixture
def report(warpsim, browser):
    """Reports on some folders, and opens the page. Any script error, and any request for the network, fails the test."""
    page, complaints = browser.new_page(viewport={"width": 1360, "height": 900}), []
    page.on("pageerror", lambda error: complaints.append(error.stack))
    page.on("console", lambda message: message.type == "error" and complaints.append(message.text))

    def open_report(*folders, **how):
        warpsim("report", *folders, **how)
        address = (folders[0] / "report.html").as_uri()
        page.on("request", lambda request: request.url == address or complaints.append(request.url))
        page.goto(address)
        assert complaints == []
        check_drawn(page)
        return page

    yield open_report
    page.close()
    assert complaints == []
