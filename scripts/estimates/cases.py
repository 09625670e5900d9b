"""Draws studies at random. A study is one workload on one kind of server, and the fabrics that it is to choose among."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random
from typing import Any

Keys = dict[str, Any]
KIB, MIB = 1 << 10, 1 << 20
FABRICS = 8


@dataclass
class Study:
    workload: str
    transport: str
    scenarios: list[Keys]
    # The text of `messages.csv`, if the scenarios read that.
    messages: str = ""


@dataclass
class Site:
    gpus: int
    per_server: int
    random: Random
    messages: str = ""

    def size(self, least: float, most: float) -> str:
        return f"{int(least * (most / least) ** self.random.random()) // 256 * 256}B"

    def shuffled(self) -> list[int]:
        servers = self.random.sample(range(self.gpus // self.per_server), self.gpus // self.per_server)
        return [server * self.per_server + place for server in servers for place in range(self.per_server)]


def collective(site: Site, operation: str, algorithms: list[str | None], size: str, gpus: int) -> Keys:
    keys: Keys = {"kind": "collective", "operation": operation, "size": size}
    if algorithm := site.random.choice(algorithms):
        keys["algorithm"] = algorithm
    keys["group_size"] = gpus // site.random.choice([1, 1, 2])
    if gpus == site.gpus and site.random.random() < 0.5:
        keys["endpoints"] = {"list": site.shuffled()}
    return keys


def alltoall(site: Site) -> list[Keys]:
    algorithms = [None, None, "hierarchical", "pairwise"]
    return [collective(site, "alltoall", algorithms, site.size(2 * MIB, 16 * MIB), site.gpus)]


def library(site: Site) -> list[Keys]:
    operation = site.random.choice(["allreduce", "allreduce", "allgather", "reduce-scatter", "broadcast"])
    return [collective(site, operation, [None], site.size(4 * MIB, 64 * MIB), site.gpus)]


def rings(site: Site) -> list[Keys]:
    operation = site.random.choice(["allreduce", "allgather"])
    algorithms: list[str | None] = ["multi-ring", "multi-ring", "hierarchical", "ring"]
    return [collective(site, operation, algorithms, site.size(8 * MIB, 64 * MIB), site.gpus)]


def trees(site: Site) -> list[Keys]:
    algorithms: list[str | None] = ["rail-tree", "double-tree", "halving-doubling", "rabenseifner", "bruck"]
    return [collective(site, "allreduce", algorithms, site.size(2 * MIB, 12 * MIB), site.gpus)]


def small(site: Site) -> list[Keys]:
    operation = site.random.choice(["allreduce", "alltoall", "allgather"])
    return [collective(site, operation, [None], site.size(64 * KIB, MIB), site.gpus) | {"iterations": 3}]


def two_jobs(site: Site) -> list[Keys]:
    order, half = site.shuffled(), site.gpus // 2
    first = collective(site, "alltoall", [None, "hierarchical"], site.size(4 * MIB, 12 * MIB), half)
    second = collective(site, "allreduce", [None, "multi-ring"], site.size(16 * MIB, 48 * MIB), half)
    return [
        keys | {"iterations": 2, "compute": f"{site.random.randint(0, 100)}us", "endpoints": {"list": ranks}}
        for keys, ranks in [(first, order[:half]), (second, order[half:])]
    ]


def training(site: Site, parallel: dict[str, int], keys: Keys) -> list[Keys]:
    replicas = site.gpus // parallel.get("tensor", 1) // parallel["pipeline"]
    common = {
        "kind": "training",
        "layers": parallel["pipeline"] * site.random.choice([1, 2]),
        "batch": replicas * parallel["pipeline"] * site.random.choice([1, 2]),
        "parallel": parallel | {"data": replicas // parallel.get("expert", 1)},
        "schedule": site.random.choice(["1f1b", "1f1b", "zero-bubble"]),
    }
    if site.random.random() < 0.3:
        common["stragglers"] = {"count": 2, "slowdown": 1.3}
    return [common | keys]


def dense(site: Site) -> list[Keys]:
    choose = site.random.choice
    keys = {
        "hidden": choose([512, 1024]),
        "sequence": choose([1024, 2048]),
        "sharding": choose(["none", "optimizer", "full"]),
        "overlap": choose([["data"], ["data", "tensor"], []]),
    }
    return training(site, {"tensor": choose([2, 4, 8]), "pipeline": choose([1, 2, 4])}, keys)


def experts(site: Site) -> list[Keys]:
    choose = site.random.choice
    keys = {
        "hidden": 512,
        "feed_forward": 256,
        "attention_weights": 200_000,
        "sequence": choose([256, 512]),
        "experts": 64,
        "experts_per_token": choose([2, 4]),
        "expert_skew": choose([0, 0.4, 0.8]),
        "overlap": choose([["data"], ["data", "expert"]]),
    }
    if site.random.random() < 0.3:
        keys["algorithm"] = {"alltoall": "direct"}
    if "expert" in keys["overlap"]:  # type: ignore[operator]
        keys["schedule"] = "1f1b"
    return training(site, {"expert": choose([16, 32]), "pipeline": choose([1, 2])}, keys)


def messages(site: Site) -> list[Keys]:
    order = site.random.sample(range(site.gpus), site.gpus)
    pairs = list(zip(order, order[1:] + order[:1], strict=True))
    if site.random.random() < 0.5:
        sizes = [site.size(4 * MIB, 12 * MIB)[:-1]] * len(pairs)
        rows = [f"0,{a},{b},{size}" for (a, b), size in zip(pairs, sizes, strict=True)]
    else:
        ends = [site.random.sample(range(site.gpus), 2) for _ in range(4 * site.gpus)]
        rows = [f"{site.random.randrange(200_000)},{a},{b},{site.size(64 * KIB, 8 * MIB)[:-1]}" for a, b in ends]
    site.messages = "\n".join(["time_ns,source,destination,bytes", *rows, ""])
    return [{"kind": "trace", "file": "messages.csv"}]


WORKLOADS: list[Callable[[Site], list[Keys]]] = [
    alltoall,
    experts,
    library,
    dense,
    rings,
    two_jobs,
    messages,
    trees,
    small,
]


def fabric(site: Site, transport: str, routing: str) -> Keys:
    choose = site.random.choice
    per_leaf, planes = choose([8, 8, 16]), choose([1, 1, 1, 2, 4])
    leaves, uplinks = site.gpus // per_leaf, per_leaf * choose([4, 4, 3, 2, 2, 1]) // 4
    topology: Keys = {"kind": "clos", "children": [per_leaf, leaves], "parents": [1, uplinks], "planes": planes}
    latency = {"endpoint": "100ns", "global": choose(["300ns", "500ns"])}
    if leaves >= 8 and site.random.random() < 0.3:
        topology |= {"children": [per_leaf, leaves // 2, 2], "parents": [1, uplinks, choose([leaves // 2, 2])]}
        latency["local"] = "200ns"
    rails = choose([count for count in (0, 0, 4, 8, 8) if count <= min(leaves, site.per_server)])
    keys: Keys = {
        "topology": topology,
        "servers": {"rails": rails or False},
        "links": {"bandwidth": f"{choose([200, 400, 400, 800]) // planes}Gbps", "latency": latency},
        "routing": {"kind": routing},
    }
    if transport == "credits":
        keys["router"] = {"delay": "300ns", "buffer": "256KiB"}
    else:
        keys["router"] = {"kind": "ethernet", "delay": "500ns", "trimming": transport == "uet"}
        kind, _, control = transport.partition("-")
        keys["transport"] = {"kind": kind} | ({"congestion_control": control} if control else {})
    if uplinks >= 8 and site.random.random() < 0.25:
        keys["faults"] = [{"kind": "link-down", "random": choose([1, 2, 4]), "at": choose(["0us", "50us"])}]
    return keys


def study(seed: int, number: int, transports: list[str]) -> Study:
    random = Random(f"{seed} {number}")
    workload = WORKLOADS[number // len(transports) % len(WORKLOADS)]
    transport = transports[number % len(transports)]
    site = Site(random.choice([64, 64, 128]), 8, random)
    servers: Keys = {"machine": random.choice(["dgx-a100", "dgx-h100", "dgx-h100", "dgx-b200", "gb200-nvl72"])}
    host: Keys = {}
    if servers["machine"] == "gb200-nvl72":
        servers["endpoints"] = site.per_server = 16
    elif random.random() < 0.3:
        switch = {"bandwidth": "3600Gbps", "latency": "700ns", "forwarding": random.random() < 0.5}
        servers, host = {"endpoints": 8, "scale_up": switch}, {"flops": 4e14}
    routing = random.choice(["adaptive", "adaptive", "spray", "minimal", "destination"])
    traffic = workload(site)
    if traffic[0]["kind"] != "training":
        host = {}
    scenarios = []
    for _ in range(FABRICS):
        keys = fabric(site, transport, routing if transport == "credits" else "ecmp")
        keys["servers"] |= servers
        scenarios.append(keys | {"seed": random.randrange(1000), "host": host, "traffic": traffic})
    return Study(workload.__name__, transport, scenarios, site.messages)
