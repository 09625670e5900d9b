"""Turns a published collective into a scenario. docs/hardware.md describes the columns, and what is assumed."""

from collections.abc import Callable

from gpus.steps import Keys, Row, system

# An all-to-all of tokens: the GPUs post its messages themselves, each to its own NIC.
OF_EXPERTS = ("dispatch", "combine")


def simulate(row: Row, run: Callable[[Keys], Keys]) -> float:
    """The microseconds of a collective. `run` takes a scenario, and returns the `network` of its result."""
    scenario = system(row, int(row["gpus_per_server"]) * int(row["servers"]))
    operation = row["operation"]
    if operation in OF_EXPERTS:
        operation = "alltoall"
        scenario["host"]["library"]["post"] = "0ns"
        scenario["servers"]["scale_up"]["forwarding"] = False
    scenario["traffic"] = [{"kind": "collective", "operation": operation, "size": f"{row['bytes']}B"}]
    return float(run(scenario)["traffic"][0]["iteration_time_ps"]) / 1e6
