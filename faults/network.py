"""A network namespace for each machine, joined by a bridge that leads nowhere else. Needs root."""

import ctypes
import os
import subprocess
from contextlib import contextmanager

CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000
SWITCH = "10.201.0.254"
PATH = os.environ["PATH"] + ":/usr/sbin:/sbin"


def shell(script):
    subprocess.run(["sh", "-ec", script], check=True, env={"PATH": PATH})


def can_isolate():
    return subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode == 0


def isolate():
    """Gives this process a network and mounts of its own, which vanish with it."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNS | CLONE_NEWNET):
        raise PermissionError("no namespaces")
    shell("mount --make-rprivate /; mkdir -p /run/netns; mount -t tmpfs none /run/netns; ip link set lo up")


def address(host):
    return f"10.201.0.{host + 1}"


def enter(host):
    return ["nsenter", f"--net=/run/netns/host{host}"]


def listeners():
    """The addresses, as /proc spells them, on which this namespace listens; and whether each is loopback."""
    for table in filter(os.path.exists, ["/proc/net/tcp", "/proc/net/tcp6"]):
        with open(table) as rows:
            for _, local, _, state, *_ in map(str.split, rows):
                if state == "0A":
                    ip = local.split(":")[0]
                    yield ip, ip.endswith("7F") or ip == "0" * 25 + "1000000"


class Network:
    def __init__(self, hosts):
        self.rules = {host: [] for host in range(hosts)}
        shell(f"ip link add name switch type bridge; ip addr add {SWITCH}/24 dev switch; ip link set switch up")
        for host in range(hosts):
            shell(f"""ip netns add host{host}
                ip link add name port{host} type veth peer name eth0 netns host{host}
                ip link set port{host} master switch up
                ip -n host{host} addr add {address(host)}/24 dev eth0
                ip -n host{host} link set eth0 up
                ip -n host{host} link set lo up""")

    def dropping(self, pairs, percent=100):
        """Loses packets from the first host of each pair to the second."""
        chance = f"numgen random mod 100 < {percent}" if percent < 100 else ""
        return self.filtering([(to, f"ip saddr {address(source)} {chance} drop;") for source, to in pairs])

    @contextmanager
    def filtering(self, rules):
        """Each rule is a host, and a line of nftables for what it receives."""
        self._change(rules, list.append)
        try:
            yield
        finally:
            self._change(rules, list.remove)

    @contextmanager
    def delaying(self, host, kbit_s):
        """Queues what a host receives behind a slow link, for up to half a second. This needs no netem."""
        shell(f"tc qdisc replace dev port{host} root tbf rate {kbit_s}kbit burst 4k latency 500ms")
        try:
            yield
        finally:
            shell(f"tc qdisc replace dev port{host} root pfifo")

    def _change(self, rules, change):
        for host, rule in rules:
            change(self.rules[host], rule)
        for host in {host for host, _ in rules}:
            chain = "type filter hook input priority 0; " + " ".join(self.rules[host])
            shell(f"{' '.join(enter(host))} nft 'flush ruleset; table ip faults {{ chain in {{ {chain} }}; }}'")


def between(side, others):
    """The pairs that cut two sets of hosts from each other, both ways."""
    return [pair for a in side for b in others for pair in ((a, b), (b, a))]
