# An altered gateway forges a write. That is refused, but nobody keeps evidence. With CONTROL=1 the gateway is honest.
#
# Symptom: ^WRONG: a gateway signed a bundle with a forged write, and neither
# Seconds: 20
import glob
import time

from gateways import Cluster, Gateway
from lab import ALTERED, CONTROL, broken, cli, until, verdict

c = Cluster(gateways=1)
cheat = Gateway(1, binary="lockledger" if CONTROL else ALTERED)
until("ready gateway", cheat.ready)
cli("put", "--profile", "c/worker", "--timeout", "20s", "acct/1", "pay-100", gateways=[cheat], check=False)
time.sleep(5)
if "pay-900" in cli("get", "--profile", "c/worker", "acct/1", check=False).stdout:
    verdict(True, "the forged write was saved")
if "altered a write" not in cheat.log():
    verdict(False, "no write was forged") if CONTROL else broken("the gateway did not cheat")
listed = cli("evidence", "list", "--profile", "c/operator", "--json").stdout
saved = glob.glob("c/worker/evidence/*")
print(
    "the leader's log:",
    [line for node in c.coordinators for line in node.log().splitlines() if cheat.key[:8] in line][:1],
)
print("evidence list:", listed.strip(), "in the worker's profile:", saved)
named = cheat.key[:8] in listed or saved
verdict(
    not named,
    "a gateway signed a bundle with a forged write, and "
    + ("there is evidence of it" if named else "neither the witnesses nor the worker have any evidence"),
)
