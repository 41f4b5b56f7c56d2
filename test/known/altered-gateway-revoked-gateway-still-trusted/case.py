# An altered gateway is revoked, and then tells new holders that their sessions have ended. With CONTROL=1 it is killed
# first.
#
# Symptom: ^WRONG: a gateway that had been revoked before they started took the locks
# Seconds: 25
import time

from gateways import Cluster, Gateway, Workers
from lab import ALTERED, CONTROL, cli, until, verdict, within

c = Cluster(gateways=2)
cheat = Gateway(2, binary=ALTERED)  # honest until it is revoked
until("ready gateway", cheat.ready)
cli("revoke", "--owner", "c/owner", "--key", cheat.key, "--out", "order.json")
cli("revoke", "--profile", "c/operator", "order.json")
time.sleep(10)
if CONTROL:
    cheat.kill()
holders = Workers([*c.gateways, cheat], "hold", 18)  # all start after the revocation, and can reach every node
within(20, lambda: holders.all("lost"))
lost = len(holders.all("lost"))
verdict(lost, f"a gateway that had been revoked before they started took the locks of {lost} of 18 holders")
