"""Which faults each mode stages, how often, and whom they hit. Only in chaos do they overlap."""

from collections.abc import Callable

from .backups import backup
from .cheats import cheat, lies
from .cluster import Cluster
from .links import absent, apart, deaf, dumb, exile, harmless, isolate, lossy, partial, severed, slow, split, stranded
from .orders import frost, members
from .processes import blackout, clock, clocks, comeback, copy, damage, disk, empty, evict, headless, kill, pause
from .processes import power, reboot, stumble, term, vouch

Fault = Callable[[Cluster, list[str]], None]

# Of each fault, the weight of each kind of target. See targets.
MODES: dict[str, dict[Fault, dict[str, float]]] = {
    "chaos": {
        kill: {"witness": 3, "leader": 4, "coordinator": 1, "coordinators": 1, "majority": 1, "minority+leader": 2}
        | {"client": 2, "reader": 1, "keeper": 3, "gateway": 2, "gateways": 0.5, "gateway+leader": 1}
        | {"agent": 3, "agents": 1, "agent+leader": 1},
        term: {"witness": 2, "majority": 1, "leader": 1, "gateway": 1, "agent": 2},
        pause: {"witness": 2, "leader": 3, "majority": 1, "client": 3, "reader": 1}
        | {"gateway": 2, "gateways": 0.5, "agent": 3, "agents": 0.5},
        reboot: {"witness": 2, "majority": 0.5, "witnesses+coordinators": 0.4},
        power: {"witness": 1, "leader": 1, "agent": 1},
        headless: {"coordinators": 1},
        stumble: {"anyone": 1, "witness": 1},
        copy: {"witness": 2, "coordinator": 0.5},
        disk: {"witness": 2, "coordinator": 0.5},
        empty: {"witness": 1.5, "coordinator": 0.5},
        isolate: {"anyone": 2, "majority": 0.5},
        deaf: {"anyone": 2},
        dumb: {"anyone": 2},
        partial: {"anyone": 5},
        lossy: {"anyone": 1},
        slow: {"anyone": 1},
        split: {"leader": 2},
        severed: {"leader": 2},
        stranded: {"agent": 1},
        members: {"members": 8},
        frost: {"frost": 2},
    },
    # In these, no call of another client may fail.
    "calm": {},
    "gentle": {
        kill: {"minority": 1, "leader": 1},
        term: {"witness": 1, "leader": 1},
        pause: {"minority": 1, "leader": 1},
        reboot: {"witness": 1},
        empty: {"witness": 1},
    },
    "links": {harmless: {"links": 1}},
    "clients": {fault: {"client": 1} for fault in (kill, pause, isolate, deaf, dumb)},
    "gateways": {fault: {"gateway": 1} for fault in (kill, term, pause, isolate, deaf, dumb, stranded)},
    "members": {members: {"members": 1}},
    # In these, calls may fail.
    "agents": {fault: {"agent": 1} for fault in (kill, term, pause, isolate, deaf, dumb, stranded)},
    "witnesscuts": {apart: {"minority": 1, "witness": 1}, isolate: {"minority": 1, "majority": 1}},
    "respites": {exile: {"exile": 1}},
    "absent": {absent: {"absent": 1}},
    "comeback": {comeback: {"comeback": 1}},
}

EXTRAS: dict[Fault, dict[str, float]] = {
    blackout: {"witness": 3, "majority": 3, "witnesses": 8},  # only with --faults kill,pause
    damage: {"witness": 4, "coordinator": 2},
    vouch: {"majority": 3},
    evict: {"client": 3},
    clock: {"anyone": 10},
    clocks: {"witnesses": 6},
    cheat: {"leader+gateway": 15},
    backup: {"backup": 10},
    lies: {"lies": 30},
}


def targets(c: Cluster, kinds: str) -> list[str]:
    """Chooses names of these kinds. Any other word stands for itself, so that its fault never runs twice at once."""
    everybody = dict(witnesses=c.witnesses, coordinators=c.coordinators, gateways=c.gateways, agents=c.agents)
    roles = dict(witness=c.witnesses, coordinator=c.coordinators, gateway=c.gateways, agent=c.agents)
    chosen = {
        role: c.one(names)
        for role, names in (roles | dict(client=c.clients, reader=c.readers, keeper=c.keepers)).items()
    }
    chosen |= dict(everybody, leader=c.leader(), minority=c.minority(), majority=c.majority(), anyone=c.anyone())
    return [name for kind in kinds.split("+") for name in chosen.get(kind, [kind])]


def choose(c: Cluster) -> tuple[Fault, list[str]] | None:
    """Returns a fault, and takes its targets. It needs the lock."""
    options = c.options
    faults = [(f, who) for f, who in MODES[options.mode].items() if not options.faults or f.__name__ in options.faults]
    faults += [(f, who) for f, who in EXTRAS.items() if f.__name__ in options.extra]
    menu = [(f, targets(c, kinds), weight) for f, who in faults for kinds, weight in who.items()]
    menu = [(f, names, weight) for f, names, weight in menu if names and c.busy.isdisjoint(names)]
    if not menu:
        return None
    fault, names, _ = c.random.choices(menu, [weight for _, _, weight in menu])[0]
    c.busy.update(names)
    return fault, names
