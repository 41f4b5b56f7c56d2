"""Faults of the network."""

import threading
import time
from collections.abc import Sequence

from .cluster import Cluster
from .events import note, sh
from .network import RESET, Cut, both_ways, one_way
from .orders import members


def cutting(c: Cluster, links: Cut, text: str, gone: Sequence[str] = ()) -> None:
    note("cut", text=text)
    with c.network.cut(links):
        time.sleep(0.02)  # for packets that are on their way
        for name in gone:
            c.count(name, gone=True)
        time.sleep(c.span())
        for name in gone:
            c.count(name, gone=False)
    note("mend", text=text)


def any_way(c: Cluster, some: list[str], others: list[str], how: str = "drop") -> tuple[Cut, str]:
    ways = {"<->": both_ways(some, others, how), "->": one_way(some, others, how), "<-": one_way(others, some, how)}
    way = c.random.choice(list(ways))
    return ways[way], f"{some} {way} {others} ({how[-5:]})"


def isolate(c: Cluster, names: list[str]) -> None:
    cutting(c, both_ways(names, c.network.hosts), f"{names} from all", names)


def deaf(c: Cluster, names: list[str]) -> None:
    cutting(c, one_way(c.network.hosts, names), f"all -> {names}")


def dumb(c: Cluster, names: list[str]) -> None:
    cutting(c, one_way(names, c.network.hosts), f"{names} -> all")


def partial(c: Cluster, names: list[str]) -> None:
    hosts = c.network.hosts
    choices = [c.witnesses, c.coordinators, c.clients + c.gateways + c.agents, c.gateways + c.agents]
    choices += [c.minority(), c.majority(), c.coordinators + c.minority(), c.random.sample(hosts, len(hosts) // 2)]
    cutting(c, *any_way(c, names, c.random.choice(choices), c.random.choice(["drop", "drop", "drop", RESET])))


def split(c: Cluster, names: list[str]) -> None:
    side = {*names, *(name for name in c.network.hosts if c.random.random() < 0.4)}
    cutting(c, both_ways(side, set(c.network.hosts) - side), f"split {sorted(side)}")


def apart(c: Cluster, names: list[str]) -> None:
    cutting(c, both_ways(names, set(c.witnesses) - set(names)), f"{names} from the other witnesses")


def stranded(c: Cluster, names: list[str]) -> None:
    cutting(c, both_ways(names, c.nodes), f"{names} from the nodes")


def severed(c: Cluster, names: list[str]) -> None:
    """A leader still reaches clients but no witness, so its receipts are undone."""
    cutting(c, c.random.choice([both_ways, one_way])(names, c.witnesses), f"{names} from the witnesses")


def lossy(c: Cluster, names: list[str]) -> None:
    how = f"numgen random mod 100 < {c.random.choice([2, 10, 30])} drop"
    cutting(c, both_ways(names, c.network.hosts, how), f"{names} loses packets")


def slow(c: Cluster, names: list[str]) -> None:
    how = c.random.choice(["tbf rate 1mbit burst 16k latency 400ms", "tbf rate 8mbit burst 32k latency 200ms"])
    note("cut", text=f"{names[0]} {how}")
    sh(f"tc qdisc add dev {names[0]} root {how}")
    time.sleep(2 * c.span())
    sh(f"tc qdisc del dev {names[0]} root")
    note("mend", text=names[0])


def harmless(c: Cluster, _: list[str]) -> None:
    """Cuts that the manual names, or that leave f+1 witnesses, a coordinator and every client all linked."""
    callers = [name for name in c.network.hosts if name[0] not in "wc"]
    how = c.random.choice(["drop", "drop", RESET])
    named = [(c.leader(), others) for others in (callers, c.one(c.clients), c.minority(), c.majority())]
    named += [(c.minority(), callers), (c.minority(), c.coordinators), (c.one(c.witnesses), c.witnesses)]
    if c.random.random() < 0.6:
        return cutting(c, *any_way(c, *c.random.choice(named), how))
    sites = c.random.sample(range(c.options.witnesses), c.spare + 1)
    core = [group[site] for group in c.groups for site in sites] + c.one(c.coordinators)
    ends = [[name] for name in c.nodes] + [callers]
    chosen = [(name, end) for name in c.nodes if name not in core for end in ends if c.random.random() < 0.35]
    links = [link for name, end in chosen for link in both_ways([name], end, how)]
    cutting(c, links, " ".join(f"{name}-{end[0]}" for name, end in chosen) + f" ({how[-5:]})")


def exile(c: Cluster, _: list[str]) -> None:
    """Holders live on respites. Some are then cut off, witnesses forget what they can, and a leader returns."""
    leaders, change = list(c.coordinators), threading.Thread(target=members, args=(c, []))
    c.stop(*leaders)
    time.sleep(c.random.uniform(0.5, 5))
    if c.random.random() < 0.4:
        change.start()
        time.sleep(c.random.uniform(0, 2))
    away = c.random.sample(c.clients, len(c.clients) // 2) + c.random.choice([[], c.gateways + c.agents])
    spared = away + c.random.choice([[], [], c.minority()])
    links, text = any_way(c, away, [name for name in c.network.hosts if name not in spared])
    note("cut", text=text)
    with c.network.cut(links):
        early, rebooted = c.random.random() < 0.5, c.random.random() < 0.5
        for name in leaders if early else []:
            c.start(name)
        for name in c.random.sample(c.witnesses, c.random.randint(0, len(c.witnesses))):
            c.stop(name)
            if rebooted:
                c.unmark(name)
            c.start(name)
            time.sleep(c.random.choice([0, 0.2]))
        for name in [] if early else leaders:
            c.start(name)
        time.sleep(c.random.uniform(3, 8))
    note("mend")
    if change.ident:
        change.join()


def absent(c: Cluster, _: list[str]) -> None:
    """For the whole run, two clients are paused, one is cut off, and one hears nothing."""
    time.sleep(10)
    note("cut", text="k2, k3")
    with c.network.cut(both_ways(["k2"], c.network.hosts) + one_way(c.nodes, ["k3"])):
        c.pause("k0")
        c.pause("k1")
        time.sleep(c.options.seconds - 25)
        c.resume("k0")
        c.resume("k1")
    time.sleep(16)
