"""Gives each process a network namespace, and routes between them, so that any direction of any link can be cut."""

import os
import subprocess
import threading
import time
from collections.abc import Collection, Iterator
from contextlib import contextmanager

from .events import sh

Cut = list[tuple[str, str, str]]  # from, to, and what nft does with the packets
RESET = "meta l4proto tcp reject with tcp reset"


def one_way(sources: Collection[str], targets: Collection[str], how: str = "drop") -> Cut:
    return [(a, b, how) for a in sources for b in targets if a != b]


def both_ways(some: Collection[str], others: Collection[str], how: str = "drop") -> Cut:
    return one_way(some, others, how) + one_way(others, some, how)


class Network:
    def __init__(self) -> None:
        self.ip: dict[str, str] = {}
        self.walled: list[str] = []  # hosts with no route to any node
        self._namespace: dict[str, int] = {}
        self._cuts: dict[object, Cut] = {}
        self._lock = threading.Lock()
        sh("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")

    @property
    def hosts(self) -> list[str]:
        return list(self.ip)

    def add(self, name: str) -> None:
        pid = self._namespace[name] = subprocess.Popen(["unshare", "-n", "sleep", "inf"]).pid
        while os.readlink(f"/proc/{pid}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        net = f"10.77.{len(self.ip) + 1}"
        inside = f"ip link set lo up; ip addr add {net}.2/24 dev e; ip link set e up; ip route add default via {net}.1"
        sh(f"ip link add {name} type veth peer name e netns {pid} && ip addr add {net}.1/24 dev {name}")
        sh(f"ip link set {name} up && nsenter -t {pid} -n sh -c '{inside}'")
        self.ip[name] = f"{net}.2"
        self._filter()

    def on(self, name: str) -> list[str]:
        """Returns what to put before a command to run it on that host."""
        return ["nsenter", "-t", str(self._namespace[name]), "-n"]

    @contextmanager
    def cut(self, links: Cut) -> Iterator[None]:
        key = object()
        self._cuts[key] = links
        self._filter()
        try:
            yield
        finally:
            del self._cuts[key]
            self._filter()

    def _filter(self) -> None:
        with self._lock:
            walls = one_way(self.walled, [name for name in self.hosts if name[0] in "wc"], "reject")
            links = sum(list(self._cuts.values()), walls)
            rules = "".join(f"ip saddr {self.ip[a]} ip daddr {self.ip[b]} {how}\n" for a, b, how in links)
            table = "flush ruleset\ntable ip t { chain f { type filter hook forward priority 0;\n" + rules + "}\n}\n"
            subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
