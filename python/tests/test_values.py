"""Values keep their types, and warnings are passed on, whichever way a call ends."""

from pathlib import Path

import pytest
import warpsim

EXAMPLES = Path(__file__).resolve().parents[2] / "examples"
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


@pytest.fixture
def switch(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> warpsim.Scenario:
    monkeypatch.chdir(tmp_path)
    return warpsim.Scenario.load(EXAMPLES / "fifo-switch.toml").set({"traffic.0.messages": 10})


def test_a_dry_run_has_the_values_of_the_sweeps_table(switch: warpsim.Scenario) -> None:
    vary = {"traffic.0.load": [0.1, 0.2], "router.queueing": ["fifo", "voq"]}
    dry, real = (warpsim.sweep(switch, vary, seeds=2, dry_run=flag)[[*vary, "seed"]] for flag in (True, False))
    assert dry.to_dict("records") == real.to_dict("records")


def test_a_difference_of_keys_has_their_values(switch: warpsim.Scenario) -> None:
    old, new = (warpsim.run(switch.set({"traffic.0.load": load}), workers=1) for load in (0.25, 0.5))
    assert warpsim.diff(old, new)["keys"].loc["traffic.0.load"].to_dict() == {"old": 0.25, "new": 0.5, "change": 1}


def test_a_run_that_misses_a_bound_gives_its_warnings(switch: warpsim.Scenario) -> None:
    strict = switch.set({"traffic.0.messages": 500, "expect": [{"figure": "routers", "at_most": 0}]})
    with pytest.warns(UserWarning) as told, pytest.raises(warpsim.UnmetExpectation) as caught:
        warpsim.run(strict.set({"traffic.0.load": 1}), workers=1)
    assert caught.value.run
    codes = [warning["code"] for warning in caught.value.run.result["network"]["warnings"]]
    assert codes and [str(warning.message).split(":")[0] for warning in told] == codes


@pytest.mark.parametrize(("spines", "front"), [([0, 18, 36], [18, 36]), ([0], [])])
def test_the_front_can_be_picked_though_a_design_has_no_rank(
    switch: warpsim.Scenario, spines: list[int], front: list[int]
) -> None:
    racks = warpsim.Scenario.load(EXAMPLES / "racks.toml").set({"traffic.experts.sequence": 64})
    table = warpsim.sweep(racks, {"topology.parents.1": spines}, fidelity="flow", skip_invalid=True)
    assert table["rank"].isna().sum() == 1
    assert sorted(table[table["pareto"]].sort_values("rank")["topology.parents.1"]) == front
