"""With --upgrade, each process starts as this release or the next, at random. Halfway through, the rules are raised."""

import threading
import time

from .cluster import NEXT, Cluster
from .events import note, until
from .orders import members


def take(c: Cluster, name: str) -> None:
    """Waits until no fault has that name."""

    def got() -> bool:
        with c.lock:
            free = name not in c.busy
            c.busy.add(name)
        return free

    if not until(got, 300):
        raise RuntimeError(f"{name} stays busy")


def replace(c: Cluster, name: str) -> None:
    if c.build[name] != NEXT:
        c.stop(name)
        c.start(name)
    c.busy.discard(name)


def upgrade(c: Cluster, _: list[str]) -> None:
    """Replaces all programs but a few, which are shut out for some seconds."""
    time.sleep(c.options.seconds / 2)
    take(c, "members")
    c.builds = [NEXT]
    late = c.minority() + c.one(c.coordinators) + c.one(c.gateways) + c.one(c.agents) + c.random.sample(c.clients, 2)
    old = [name for name in c.everyone if c.build[name] != NEXT]
    for name in old:
        take(c, name)
        if name not in late:
            replace(c, name)
    c.may_end.update(late)
    note("raising", text=" ".join(set(late) & set(old)))

    def replace_the_late() -> None:
        for name in set(late) & set(old):
            replace(c, name)
        c.may_end.difference_update(late)

    timer = threading.Timer(8, replace_the_late)
    timer.start()
    members(c, [], "rules")
    timer.join()
    c.busy.discard("members")
