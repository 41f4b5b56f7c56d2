"""Has coordinators, gateways and agents lie."""

import json
import time
from pathlib import Path

from .cluster import Cluster
from .events import note

# Those of `lockledger drill liar`. Some are here more than once, to come more often.
CHEATS = """
reads-jump-write swap-writers reorder-frames two-holders stale-value replay-grant stamp-old-grant wrong-sum ignore-floor
stale-get jump-apply false-signers few-signers repeated-signer mixed-epochs other-clusters-certificate false-log-time
invent-request invent-release alter-value release-unasked alter-entry false-busy expire-holder forge-notices drop-waiter
fork-witnesses fork-false-version break-receipt swap-body unsigned-lie keep-back fork-at-failover random random random
hoard-certificates cite-ahead false-receipt false-receipt false-receipt false-receipt-spoilt-header
false-receipt-spoilt-header propose-reordered fork-proposals two-roots forge-in-bundle replay-frames old-notices
forge-outcome alter-outcome withhold-outcome lying-gateway random-with-gateway random-with-gateway gateway-releases
gateway-reuses-secret gateway-swaps-latch gateway-relatches gateway-writes
""".split()


def order(name: str, orders: dict[str, str]) -> None:
    draft = Path(name, "orders.new")
    draft.write_text(json.dumps(orders))
    draft.rename(Path(name, "orders"))


def cheat(c: Cluster, names: list[str]) -> None:
    how = c.random.choice(CHEATS)
    names = [name for name in names if name[0] == "c" or "gateway" in how]
    note("cheat", " ".join(names), how)
    for name in names:
        order(name, {"Cheat": how})
    time.sleep(1 + c.span() / 2)
    for name in names:
        order(name, {})
        if lied := Path(name, "lied").exists():
            note("told", name, how)
        if lied or c.died(name):  # some cheats stage a crash
            c.stop(name)
            Path(name, "lied").unlink(missing_ok=True)
            c.start(name)


def start_lying_agents(c: Cluster) -> None:
    for name in c.agents:
        command = [c.recorder, "lie", "-profile", name, "-serve", ":7430", "-honest", "127.0.0.1:7431"]
        c.spawn(name, command, "lies.log")


def lies(c: Cluster, _: list[str]) -> None:
    """All agents lie at once, or workers would just move to an honest one."""
    for name in c.agents:
        Path(name, "lying").touch()
    time.sleep(1 + c.span())
    for name in c.agents:
        Path(name, "lying").unlink()
