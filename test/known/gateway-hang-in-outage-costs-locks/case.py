# While no coordinator runs, one gateway of two hangs, and later both. Holders lose their locks. With CONTROL=1 none
# hangs.
#
# Symptom: ^WRONG: while the provider was down, one hung gateway of two cost
# Seconds: 40
import time

from gateways import Cluster, Workers
from lab import CONTROL, broken, verdict

c = Cluster(gateways=2)
short = Workers(c.gateways, "hold", 24, lease="2s")
usual = Workers(c.gateways, "hold", 12)
time.sleep(3)
for node in c.coordinators:
    node.kill()
time.sleep(6)
if short.all("lost") or usual.all("lost"):
    broken("locks were lost before the trigger")
if not CONTROL:
    c.gateways[0].hang()
time.sleep(7)
one = len(short.all("lost"))
c.gateways[0].resume()
time.sleep(8)
for g in [] if CONTROL else c.gateways:
    g.hang()
time.sleep(8)
both = len(usual.all("lost"))
verdict(
    one or both,
    f"while the provider was down, one hung gateway of two cost {one} of 24 locks with a lease of 2 s, "
    f"and both at once cost {both} of 12 with the default lease",
)
