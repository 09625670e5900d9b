"""Python reads a folder by the program's rules."""

import os
import shutil
import tempfile
from pathlib import Path

import pandas
import pytest
import warpsim

COLLEAGUE = 65534
needs_root = pytest.mark.skipif(os.geteuid() != 0 and "CI" not in os.environ, reason="it needs root")
READS = {
    "result.json": lambda run: run.result,
    "run.json": lambda run: run.account,
    "tables": lambda run: run.links,
    "tables/links.parquet": lambda run: run.links,
}


@pytest.fixture(autouse=True)
def runs(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    for name in "private", "run":
        Path(name, "tables").mkdir(parents=True)
        pandas.DataFrame({"of": [name]}).to_parquet(f"{name}/tables/links.parquet")
        for file in "result.json", "run.json":
            Path(name, file).write_text(f'{{"of": "{name}"}}')


@pytest.mark.parametrize("name", READS)
@pytest.mark.parametrize("trap", ["link", "pipe"])
def test_no_link_or_pipe_among_a_runs_files_is_read(name, trap):
    path = Path("run", name)
    path.rename("aside")
    if trap == "link":
        path.symlink_to(Path("private", name).absolute())
    else:
        os.mkfifo(path)
    with pytest.raises(warpsim.BadInput, match="is a link|not a plain file"):
        READS[name](warpsim.Run("run"))


def test_a_users_own_link_leads_to_a_run():
    Path("latest").symlink_to("run")
    run = warpsim.Run("latest")
    assert run.result == {"of": "run"} and list(run.links["of"]) == ["run"] and run.folder == Path("run").resolve()


@needs_root
def test_a_colleagues_link_leads_only_to_their_own_run():
    shutil.chown("run", COLLEAGUE)
    for link, target in ("theirs", "run"), ("trap", "private"):
        Path(link).symlink_to(target)
        os.lchown(link, COLLEAGUE, -1)
    assert warpsim.Run("theirs").result == {"of": "run"}
    with pytest.raises(warpsim.BadInput, match="another user's link"):
        warpsim.Run("trap")


def test_tables_that_came_back_with_a_partial_result_are_refused():
    Path("run/partial.json").write_text("{}")
    with pytest.raises(warpsim.BadInput, match="partial.json"):
        _ = warpsim.Run("run").links


@needs_root
@pytest.mark.parametrize(("working_mode", "runs_mode"), [(0o700, 0o755), (0o755, 0o711)])
def test_a_run_is_read_from_a_closed_folder_and_without_being_listed(working_mode, runs_mode):
    with tempfile.TemporaryDirectory() as folder:
        shutil.copytree("run", folder, dirs_exist_ok=True)
        for path in Path(folder), *Path(folder).rglob("*"):
            path.chmod(runs_mode if path.is_dir() else 0o644)
        Path().chmod(working_mode)
        # This imports what reads a table, which may be closed to others.
        _ = warpsim.Run(folder).links
        os.seteuid(COLLEAGUE)
        try:
            run = warpsim.Run(folder)
            assert run.result == {"of": "run"} and list(run.links["of"]) == ["run"]
        finally:
            os.seteuid(0)
