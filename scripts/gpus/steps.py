"""Turns a published training step into a scenario. docs/hardware.md describes the columns, and what is assumed."""

import math
from collections.abc import Callable
from typing import Any

Row = dict[str, str]
Keys = dict[str, Any]

# Other GPUs are a machine with some of its host's keys overridden.
B300 = {"flops": 1.63e15, "attention_flops": 1.18e15, "memory": "288GB"}
GB300 = {"flops": 1.82e15, "attention_flops": 1.31e15, "memory": "288GB"}
GPUS: dict[str, tuple[str, Keys]] = {
    "A100": ("dgx-a100", {}),
    "H100": ("dgx-h100", {}),
    "H800": ("dgx-h100", {}),
    "H200": ("dgx-h100", {"memory": "141GB", "memory_bandwidth": "4800GB/s"}),
    "B200": ("dgx-b200", {}),
    "B300": ("dgx-b200", B300),
    "GB200": ("gb200-nvl72", {}),
    "GB300": ("gb200-nvl72", GB300),
}
# The machines' own libraries are those of InfiniBand and RoCE.
NETWORKS: dict[str, Keys] = {
    "efa": {"nic_hop": "7900ns", "nic_share": 0.97, "post": "9250ns"},
    "slingshot": {"nic_hop": "1100ns", "nic_share": 0.7, "post": "9250ns"},
}
# The machines' own rates are those of cuDNN.
FLASH_2_ON_HOPPER = 1.8e14

PORTS = 128
# From so many GPUs on, a virtual stage's identical layers are simulated in these two numbers, and the time is extrapolated.
MANY_GPUS = 64
FEW_LAYERS = (1, 2)


def simulate(row: Row, run: Callable[[Keys], Keys]) -> float:
    """The seconds of a step. `run` takes a scenario, and returns the `network` of its result."""
    layers, virtual_stages = int(row["layers"]), int(row["pipeline"]) * interleave(row)
    each = layers // virtual_stages

    def seconds(count: int) -> float:
        network = run(scenario(row, layers - (each - count) * virtual_stages))
        return float(network["traffic"][0]["iteration_time_ps"]) / 1e12

    fewer, more = FEW_LAYERS
    if int(row["gpus"]) < MANY_GPUS or each <= fewer + more:
        return seconds(each)
    low, high = seconds(fewer), seconds(more)
    return high + (high - low) * (each - more) / (more - fewer)


def scenario(row: Row, layers: int) -> Keys:
    keys = system(row, int(row["gpus"]))
    if keys["servers"]["machine"] == "dgx-h100" and row["attention"] == "flash-2":
        keys["host"]["attention_flops"] = FLASH_2_ON_HOPPER
    return {**keys, "traffic": [job(row, layers)]}


def system(row: Row, ranks: int) -> Keys:
    """A row's servers, on a fabric that does not block, since no source gives its own."""
    machine, host = GPUS[row["gpu"]]
    per_server = int(row["gpus_per_server"])
    gpus = math.ceil(ranks / per_server) * per_server
    nic = float(row["nics_per_server"] or per_server) * float(row["nic_Gbps"] or 400) / per_server
    leaf = next(ports for ports in range(PORTS, 0, -1) if gpus % ports == 0)
    topology: Keys = {"kind": "clos", "children": [leaf, gpus // leaf], "parents": [1, leaf]}
    if gpus <= 8 * PORTS:
        topology = {"kind": "mesh", "dimensions": [1], "endpoints_per_router": gpus}
    return {
        "topology": topology,
        "servers": {
            "machine": machine,
            "endpoints": per_server,
            "scale_up": {"bandwidth": f"{row['scale_up_GBps']}GB/s"},
        },
        "links": {"bandwidth": f"{round(nic * 1000)}Mbps", "latency": {"endpoint": "100ns", "global": "250ns"}},
        "router": {"delay": "300ns", "buffer": "32MiB"},
        "routing": {"kind": "adaptive"},
        "transport": {"kind": "none", "mtu": "4MiB"},
        "host": {**host, "library": {**NETWORKS.get(row["network"], {})}},
        "output": {"sample_every": "10s"},
    }


def interleave(row: Row) -> int:
    stages = int(row["pipeline"])
    if stages == 1 or row["schedule"] != "1f1b":
        return 1
    return min(int(row["interleave"] or 1), math.ceil(int(row["layers"]) / stages))


def job(row: Row, layers: int) -> Keys:
    tensor, replicas, experts = (int(row[key]) for key in ("tensor", "replicas", "experts"))
    # warpsim splits an expert over the whole tensor group. A smaller expert group then leaves each rank the same weights,
    # and reaches as many servers.
    wanted = int(row["expert"]) * int(row["expert_tensor"] or 1) // tensor
    expert = max(size for size in range(1, max(wanted, 1) + 1) if math.gcd(replicas, experts) % size == 0)
    together = replicas * int(row["micro_batch"])
    copied = "hidden feed_forward heads kv_heads attention_weights attention_width"
    copied += " experts experts_per_token shared_experts sequence micro_batch servers_per_token"
    # Tables that move beside few layers are not hidden as they are beside many. So a lone stage's shrink with its layers.
    share = layers / int(row["layers"]) if row["pipeline"] == "1" else 1
    return {
        "kind": "training",
        "layers": layers,
        **{key: int(row[key]) for key in copied.split() if row[key] and (key != "servers_per_token" or expert > 1)},
        **{key: row[key] for key in ("schedule", "sharding", "recompute")},
        "batch": math.ceil(int(row["batch"]) / together) * together,
        "vocabulary": round(int(row["vocabulary"] or 0) * share),
        "gated": row["gated"] == "1",
        "interleave": interleave(row),
        "attention": "unfused" if row["attention"] == "unfused" else "fused",
        "precision": "bf16" if row["precision"].endswith("16") else "fp8",
        "overlap": row["overlap"].split(),
        "parallel": {
            "tensor": tensor,
            "context": int(row["context"]),
            "expert": expert,
            "data": replicas // expert,
            "pipeline": int(row["pipeline"]),
            "sequence": row["sequence_parallel"] == "1",
        },
    }
