# While no coordinator runs, the gateways are restarted one at a time, and their holders lose their locks. With
# CONTROL=1 none is restarted.
#
# Symptom: ^WRONG: [0-9]+ of 12 holders lost their locks while the provider was down
# Seconds: 30
import time

from gateways import Cluster, Workers
from lab import CONTROL, verdict

c = Cluster(gateways=2)
c.no_direct_route()
holders = Workers(c.gateways, "hold", 12)
time.sleep(3)
for node in c.coordinators:
    node.kill()
time.sleep(2)
for g in [] if CONTROL else c.gateways:  # one at a time, so that one is always running
    g.stop()
    g.start()
    time.sleep(4)
time.sleep(12 if CONTROL else 4)
for node in c.coordinators:
    node.start()
time.sleep(4)
lost = len(holders.all("lost"))
verdict(lost, f"{lost} of 12 holders lost their locks while the provider was down and every witness was up")
