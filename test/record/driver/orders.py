"""What the owner and an operator do while the faults go on: freezes, and changes of members."""

import itertools
import json
import threading
import time
from pathlib import Path

from .cluster import Cluster, must
from .events import note, sh, until

numbers = itertools.count()
signing = threading.Lock()  # the owner's directory takes one command at a time
lingering: list[tuple[str, float]] = []  # nodes that have left, and when to stop each


def sign(c: Cluster, *args: str) -> None:
    with signing:
        must(c.run(*args, "--owner", c.owner))


def submit(c: Cluster, *args: str) -> None:
    """Runs an operator's command until it succeeds, since other faults may be under way."""
    end = time.monotonic() + 120
    while (result := c.run(*args, "--profile", "operator", timeout=15)).returncode and time.monotonic() < end:
        note("retry", args[0], result.stderr[-300:])
        time.sleep(0.2)
    must(result)


def frost(c: Cluster, _: list[str]) -> None:
    """Freezes the cluster and thaws it. Now and then the thaw does not wait for the freeze to be complete."""
    n = next(numbers)
    for verb in "freeze", "thaw":
        sign(c, verb, "--out", f"{verb}{n}.json")
    note("freezing")
    patience = c.random.choice([0.1, 10, 10, 10])
    if c.run("freeze", "--profile", "operator", f"freeze{n}.json", timeout=patience).returncode == 0:
        note("frozen")
        time.sleep(c.span() / 3)
    note("thawing")
    submit(c, "thaw", f"thaw{n}.json")
    note("thawed")


class Change:
    """A change of the cluster file, of one kind."""

    def __init__(self, c: Cluster, kind: str) -> None:
        n = next(numbers)
        self.c, self.folder, self.owner = c, f"change{n}", c.owner
        self.groups = [list(group) for group in c.groups]
        self.new: list[str] = []
        self.old: list[str] = []
        self.flags: list[str] = []
        if kind in ("witness", "withdrawn"):
            self.replace(c.one(c.witnesses))
        elif kind == "majority":
            self.replace(c.majority())
        elif kind == "coordinator":
            self.replace(c.random.choice([c.leader(), c.one(c.coordinators), list(c.coordinators)]))
        elif kind == "resize" and len(c.witnesses) > 3:
            self.old = c.random.sample(c.witnesses, 2)
            self.flags = ["--remove", ",".join(self.old)]
            self.groups = [[name for name in c.witnesses if name not in self.old]]
        elif kind == "resize":
            self.flags = ["--add-witness", self.fresh("w"), "--add-witness", self.fresh("w")]
            self.groups = [c.witnesses + self.new]
        elif kind == "move":
            name = c.random.choice(c.nodes)
            self.flags = ["--move", f"{name}={c.network.ip[name]}:{7001 + n}"]
        elif kind == "settings":
            retention = c.options.retention + c.random.choice([0, 1, 5])
            self.flags = ["--tolerance", f"{3001 + n}us", "--retention", f"{retention}s"]
        elif kind == "rules":
            self.flags = ["--rules", str(json.loads(Path("operator/cluster.json").read_text())["rules"] + 1)]
        elif kind == "owner":
            self.owner = f"owner{n}"
            c.new_key(self.owner)
            self.flags = ["--new-owner", self.owner]

    def fresh(self, letter: str) -> str:
        self.new.append(name := f"{letter}{len(self.c.network.hosts) + 100}")
        self.c.network.add(name)
        return self.c.new_node(name)

    def replace(self, names: list[str]) -> None:
        for name in names:
            self.flags += ["--replace", f"{name}={self.fresh(name[0])}"]
            self.old.append(name)
            self.groups = [[self.new[-1] if member == name else member for member in group] for group in self.groups]

    def is_withdrawn(self) -> bool:
        """Hands the order in and takes it back. That is a race, which either may win."""
        c, back = self.c, self.folder + "-withdrawn"

        def is_made() -> bool:
            return c.key[self.new[0]] in Path("operator/cluster.json").read_text()

        def has_ended() -> bool:
            result = c.run("members", "submit", "--profile", "operator", f"{back}/order.json", timeout=15)
            return result.returncode == 0 or is_made()

        c.run("members", "submit", "--no-wait", "--profile", "operator", f"{self.folder}/order.json")
        time.sleep(c.random.random() * c.random.choice([0, 0.1, 1]))
        sign(c, "members", "withdraw", "--out", back)
        if not until(has_ended, 120):
            raise RuntimeError("the withdrawal does not end")
        return not is_made()


def members(c: Cluster, _: list[str], kind: str = "") -> None:
    """Makes one change by the steps of docs/members.md. Other faults also hit the nodes that come and go."""
    kind = kind or c.random.choice(c.options.changes)
    if len(c.network.hosts) > 240:
        kind = "settings"
    elif kind == "resize" and c.options.split > 1 or kind == "owner" and "frost" in c.busy:
        kind = "witness"
    change = Change(c, kind)
    with c.lock:
        if any(len(c.tainted.keys() & group) > len(group) // 2 for group in change.groups):
            return
        c.coming = change.groups
        c.tainted.update({name: float("inf") for name in change.new if name[0] == "w"})
        c.count("", gone=False)
        if kind == "owner":
            c.busy.add("frost")
    note("changing", text=" ".join([kind, *change.old, ">", *change.new]))
    sign(c, "members", "change", "--out", change.folder, *change.flags)
    for name in change.new:
        sh(f"cp {change.folder}/{name}/* {name}/")
        c.start(name)
        note("joins", name)
        (c.witnesses if name[0] == "w" else c.coordinators).append(name)
    if kind == "withdrawn" and change.is_withdrawn():
        change.old, change.groups = change.new, c.groups
    else:
        submit(c, "members", "submit", f"{change.folder}/order.json", *(["--anyway"] if kind == "rules" else []))
    with c.lock:
        c.groups, c.coming = change.groups, []
        c.witnesses = [name for name in c.witnesses if name not in change.old]
        c.coordinators = [name for name in c.coordinators if name not in change.old]
        c.count("", gone=False)
        c.tainted.update({name: time.monotonic() for name in change.new if name in c.tainted and name not in c.busy})
    c.owner = change.owner
    sign(c, "members", "record", "operator/cluster.json")
    if kind == "owner":
        c.busy.discard("frost")
    note("changed", text=kind)
    # After a large change the old nodes stay for longer than any client is away, as the manual asks.
    stay = 25 * c.options.pace if kind == "majority" else c.random.uniform(0, 3)
    c.may_end.update(change.old if c.options.upgrade else [])
    lingering.extend((name, time.monotonic() + stay) for name in change.old)


def retire(c: Cluster, now: float) -> None:
    for name, at in list(lingering):
        if at < now and name not in c.busy:
            lingering.remove((name, at))
            c.stop(name)
            c.tainted.pop(name, None)
            sh(f"rm -rf {name}/data {name}.old")
