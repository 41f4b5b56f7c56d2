# Two gateways of three are cut off from the nodes, and holders with a lease of 2 s lose their locks. With CONTROL=1
# the two hang.
#
# Symptom: ^WRONG: [0-9]+ of 90 holders lost their locks
# Seconds: 20
# Pinned: 2
import time

from gateways import Cluster, Workers
from lab import CONTROL, verdict

c = Cluster(gateways=3)
holders = Workers(c.gateways, "hold", 90, lease="2s")  # about a third have the first two as carrier and spare
time.sleep(5)
for g in c.gateways[:2]:
    g.hang() if CONTROL else g.cut_off()
time.sleep(6)
lost = len(holders.all("lost"))
verdict(lost, f"{lost} of 90 holders lost their locks, though a third gateway and the nodes were well and in reach")
