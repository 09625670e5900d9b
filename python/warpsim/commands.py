"""One function for each of the program's commands."""

import hashlib
import itertools
import re
import shutil
import tempfile
import warnings
from collections.abc import Callable, Iterable, Mapping, Sequence
from decimal import Decimal
from pathlib import Path
from typing import Any, BinaryIO

import pandas

from .errors import BadInput, Error, ImpossibleState
from .files import is_in, open_in
from .program import execute, locate
from .runs import Run, UnmetExpectation, read_json
from .scenario import Scenario, StrPath, to_toml


def check(scenario: Scenario) -> dict[str, Any]:
    """Validates a scenario, and returns its size, its inventory and its forecast cost."""
    return execute("check", [*scenario.arguments(), "--json"])


def run(
    scenario: Scenario,
    out: StrPath | None = None,
    *,
    fidelity: str | None = None,
    workers: int | None = None,
    hosts: StrPath | int | None = None,
    launch: str | None = None,
    until: str | None = None,
    # Off since it fills the disk. Turn it on before a what-if, which then skips what both share: 20 variants of the
    # main job took 2.5 times as long as one. See journal/what-if.md.
    keep_checkpoints: bool = False,
    start_from: StrPath | None = None,
    # Off since it destroys a result. Turn it on to keep only the latest in `out`. See journal/sign-off.md.
    overwrite: bool = False,
    flags: Sequence[str] = (),
    progress: bool | None = None,
) -> Run:
    """Runs a scenario, or resumes it. By default each scenario and `until` has a folder of its own, in NAME-runs.

    A what-if can `start_from` an earlier run that was told to `keep_checkpoints`, and has the result of a run from zero.
    `hosts` is a hosts file or a number of hosts on this machine, and `launch` the command that reaches one.
    With `fidelity="flow"` the run is only estimated.
    """
    flags = [*_options(fidelity=fidelity), *flags]
    if keep_checkpoints:
        flags = ["--keep-checkpoints", *flags]
    if overwrite:
        flags = ["--overwrite", *flags]
    if start_from is not None:
        flags = [f"--from={Path(start_from)}", *flags]
    folders: Iterable[StrPath]
    if out is None:
        first = _own_folder(scenario, "runs", _options(until=until) + _deciding(flags) + _keeping(flags))
        # Only the program knows which files a scenario reads. Each version of those gets a numbered folder.
        folders = itertools.chain([first], (f"{first}-{number}" for number in itertools.count(2)))
    else:
        folders = [out]
    for folder in folders:
        arguments = _arguments(scenario, out=folder, workers=workers, hosts=hosts, launch=launch, until=until)
        try:
            done = execute("run", [*arguments, *flags], progress)
            break
        except BadInput as error:
            is_taken = "holds the run of another scenario" in " ".join(re.findall(r"\w+", str(error)))
            if out is not None or not (is_taken and Path(folder).exists()):
                raise
        except ImpossibleState as error:
            error.diagnostic = read_json(Path(folder), "diagnostic.json")
            raise
        except UnmetExpectation as error:
            error.run = Run(folder)
            _pass_on_warnings(error.answer)
            raise
    _pass_on_warnings(done)
    _warn_if_past(Run(folder), _options(until=until) + _deciding(flags))
    return Run(folder)


def sweep(
    scenario: Scenario,
    vary: Mapping[str, Iterable[Any] | str] | None = None,
    *,
    seeds: int | None = None,
    designs: Mapping[str, Mapping[str, Any]] | StrPath | None = None,
    # Off since it hides the single runs; turn it on with `seeds`. No gain was measured, and it has no journal entry.
    summary: bool = False,
    fidelity: str | None = None,
    # Off since it would hide a slip in one design. Turn it on for a search. See journal/search.md.
    skip_invalid: bool = False,
    where: str | Iterable[str] = (),
    by: str | None = None,
    refine: int | None = None,
    refine_set: Mapping[str, Any] | None = None,
    # Off since it runs nothing. Turn it on before a costly sweep. See journal/search.md.
    dry_run: bool = False,
    out: StrPath | None = None,
    workers: int | None = None,
    hosts: StrPath | None = None,
    launch: str | None = None,
    listen: int | str | None = None,
    flags: Sequence[str] = (),
    progress: bool | None = None,
) -> pandas.DataFrame:
    """Runs every combination, and returns a row for each run; or with `summary`, each point's means and intervals.

    A key's values are a list, or text as for `--vary`, such as "0.1:0.9:0.1". `designs` are overrides by name, or
    a file of them. The frame's `attrs["folder"]` is the sweep's folder, which by default is its own, in NAME-sweeps.
    With a `hosts` file, the runs are dealt out to its machines, which `launch` reaches. With `listen`, a port or
    an "address:port", they are dealt to machines that run `warpsim join` too.

    The arguments from `fidelity` to `dry_run` are the flags of a search. Its `attrs` then have the `findings`, the
    `finalists` and what was `skipped`. A `dry_run` returns the runs that are still to do, with their `expected_core_s`.
    """
    flags = [
        *_options(fidelity=fidelity, by=by, refine=refine),
        *(f"--where={condition}" for condition in ([where] if isinstance(where, str) else where)),
        *(f"--refine-set={key}={to_toml(value)}" for key, value in (refine_set or {}).items()),
        *(flag for flag, is_on in (("--skip-invalid", skip_invalid), ("--dry-run", dry_run)) if is_on),
        *flags,
    ]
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
        if out is None:
            named = None if designs is None else Path(designs).read_bytes()
            out = _own_folder(scenario, "sweeps", [axes, seeds, named, _deciding(flags) + _keeping(flags)])
        arguments = _arguments(
            scenario, out=out, workers=workers, hosts=hosts, launch=launch, listen=listen, seeds=seeds, designs=designs
        )
        table = execute("sweep", [*arguments, *axes, *flags], progress)
    if table["type"] == "dry_run":
        return _forecast(table)
    # The summary is written last, so it is this sweep's if the runs that are read after it are.
    frame = _read_table(pandas.read_csv, Path(table["summary"])) if summary else None
    runs = _read_table(pandas.read_parquet, Path(table["parquet"]))
    folders = [row["folder"] for row in table["rows"]]
    if list(runs["folder"]) != folders:
        raise Error(f"another sweep has replaced the table in {out}; give each its own `out`")
    _restore_types(runs)
    if frame is None:
        frame = runs
    elif keys := list(frame.columns[: list(frame.columns).index("seeds")]):
        # A CSV file has no types, so a design named "1.10" or "NA" would be read as a number or a gap.
        frame[keys] = runs[keys].drop_duplicates(ignore_index=True)
    frame.attrs.update(folder=str(Path(table["parquet"]).resolve().parent), runs=" ".join(folders))
    if "skipped" in table:
        frame.attrs["skipped"] = table["skipped"]
    if ranking := table.get("ranking"):
        finalists = (ranking["refinement"] or {}).get("finalists", [])
        frame.attrs.update(figure=ranking["figure"], findings=ranking["findings"], finalists=finalists)
    return frame


def _restore_types(runs: pandas.DataFrame) -> None:
    """A column of truths that has gaps is read as objects, and one that has only gaps as text."""
    for name in runs.columns[runs.isna().any()]:
        if name in ("pareto", "too_close") or pandas.api.types.infer_dtype(runs[name]) == "boolean":
            runs[name] = runs[name].astype(object).astype("boolean")
        elif name == "rank":
            runs[name] = runs[name].astype(float)


def _forecast(answer: Mapping[str, Any]) -> pandas.DataFrame:
    rows = [run["row"] | {key: run[key] for key in ("price", "expected_core_s")} for run in answer["to_run"]]
    frame = pandas.DataFrame(rows, columns=None if rows else ["price", "expected_core_s"])
    frame.attrs.update({key: answer[key] for key in ("expected_core_s", "expected_refine_core_s", "skipped")})
    return frame


def saturate(
    scenario: Scenario,
    out: StrPath | None = None,
    *,
    messages: int | None = None,
    workers: int | None = None,
    hosts: StrPath | None = None,
    launch: str | None = None,
    listen: int | str | None = None,
) -> dict[str, Any]:
    """Finds the `load` at which the first traffic entry saturates, or the `rate` that an inference job can serve.
    It returns saturation.json, with `curve` as a frame."""
    if out is None:
        out = _own_folder(scenario, "saturations", [messages])
    arguments = _arguments(
        scenario, out=out, messages=messages, workers=workers, hosts=hosts, launch=launch, listen=listen
    )
    answer = execute("saturate", arguments)
    keys = ("load", "rate", "low", "high", "within_expectations", "notes")
    return {key: answer[key] for key in keys if key in answer} | {"curve": pandas.json_normalize(answer["curve"])}


def explain(run: StrPath, *, slowest: int | None = None, since: str | None = None) -> dict[str, Any]:
    """Replays a finished run, and returns explanation.json. Its `causes` and `slowest`, or after an impossible state its
    `events`, are frames."""
    # The file may hold the answer to another question, if the folder can't be written or another call has been at work.
    explanation = execute("explain", ["--json", *_options(slowest=slowest, since=since), "--", str(Path(run))])
    return {
        key: pandas.json_normalize(value) if isinstance(value, list) else value
        for key, value in explanation.items()
    }


def report(*studies: StrPath | pandas.DataFrame) -> Path:
    """Draws runs, sweeps or their folders on one page, and returns its path."""
    folders = [_folder_of(one) if isinstance(one, pandas.DataFrame) else Path(one) for one in studies]
    return Path(execute("report", ["--", *map(str, folders)])["page"])


def diff(old: StrPath, new: StrPath) -> dict[str, Any]:
    """The `keys` and the `figures` in which two runs or estimates differ, as frames, and any `notes`."""
    answer = execute("diff", ["--json", "--", str(Path(old)), str(Path(new))])
    keys = pandas.DataFrame(answer["keys"], columns=["name", "old", "new", "change"], dtype=object).set_index("name")
    figures = pandas.DataFrame(answer["figures"], columns=["name", "old", "new", "change"]).set_index("name")
    return {"keys": keys, "figures": figures, "notes": answer["notes"]}


def trace(run: StrPath, out: StrPath = "trace.json", *, ranks: Iterable[int] = ()) -> Path:
    """Writes what the ranks of a run's jobs did as a file for Perfetto, and returns its path."""
    execute("trace", [f"--out={Path(out).absolute()}", *(f"--ranks={rank}" for rank in ranks), "--", str(Path(run))])
    return Path(out)


def _pass_on_warnings(done: Mapping[str, Any]) -> None:
    if done.get("outcome", "completed") != "completed":
        warnings.warn(f"the run's outcome is {done['outcome']}", stacklevel=3)
    for warning in done.get("warnings", ()):
        warnings.warn(f"{warning['code']}: {warning['text']}", stacklevel=3)


def _warn_if_past(run: Run, options: Sequence[str]) -> None:
    """A run does not go back, so a folder that has been further than `--until` keeps its later figures."""
    for option in options:
        plain = re.sub(r"[\s_]", "", re.sub("[µμ]", "u", option))
        found = re.fullmatch(r"--until=([\d.]+(?:[eE][-+]?\d+)?)([pnum]?)s", plain)
        if found and (is_in(run.folder, "result.json") or is_in(run.folder, "partial.json")):
            until = Decimal(found[1]) * 1000 ** ["p", "n", "u", "m", ""].index(found[2])
            result = run.result
            if result.get("until_ps", result["end_time_ps"] + 1) > until:
                text = f"the run in {run.folder} is past {option}, and so are its figures; give another `out`"
                warnings.warn(text, stacklevel=3)


def _read_table(read: Callable[[BinaryIO], pandas.DataFrame], path: Path) -> pandas.DataFrame:
    with open_in(path.parent, path.name) as file:
        return read(file)


def _folder_of(table: pandas.DataFrame) -> Path:
    folder = Path(table.attrs["folder"])
    if " ".join(run["folder"] for run in read_json(folder, "sweep.json")["runs"]) != table.attrs["runs"]:
        raise BadInput(f"{folder} now holds another sweep than this table's; give each its own `out`")
    return folder


def _own_folder(scenario: Scenario, kind: str, question: Sequence[object]) -> Path:
    """A folder that only calls with the same program, scenario and question share, so that none gets another's answer."""
    digest = hashlib.sha256(repr((scenario, question)).encode())
    for file in shutil.which(locate()) or locate(), scenario.path:
        digest.update(Path(file).read_bytes())
    return Path(f"{scenario.path.stem}-{kind}", digest.hexdigest()[:12])


def _deciding(flags: Sequence[str]) -> list[str]:
    """The flags that decide the answer, with their values. The others only say how it is computed."""
    found = _with_values(flags, ("--until", "--set", "--vary", "--seeds", "--designs", "--fidelity", "--where"))
    return found + [flag for flag in flags if flag == "--skip-invalid"]


def _keeping(flags: Sequence[str]) -> list[str]:
    """The flags that a finished run would not obey: it neither checks its handlers nor makes other checkpoints."""
    found = [flag for flag in flags if flag in ("--keep-checkpoints", "--check-handlers")]
    if "--keep-checkpoints" in found:
        found += _with_values(flags, ("--checkpoint-at", "--checkpoint-every", "--store"))
    return found


def _with_values(flags: Sequence[str], names: Sequence[str]) -> list[str]:
    joined = (f"{flag}={value}" if "=" not in str(flag) else flag for flag, value in zip(flags, [*flags[1:], ""]))
    return [flag for flag in joined if flag.split("=")[0] in names]


def _arguments(scenario: Scenario, **options: object) -> list[str]:
    return [*scenario.arguments(), "--json", *_options(**options)]


def _options(**options: object) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items() if value is not None]
