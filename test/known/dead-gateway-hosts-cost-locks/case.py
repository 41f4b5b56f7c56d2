# The machines of all four gateways die, and holders that can reach the nodes lose their locks. With CONTROL=1 only the
# processes die.
#
# Symptom: ^WRONG: every gateway died, the nodes were well
# Seconds: 20
import time

from gateways import Cluster, Workers
from lab import CONTROL, verdict, within

c = Cluster(gateways=4)
holders = Workers(c.gateways, "hold", 12)  # with the default lease, and a direct route to the nodes
Workers(c.gateways, "call", 4)
time.sleep(3)
for g in c.gateways:
    g.kill() if CONTROL else g.power_off()  # in the control, the machines live and reset the links
within(10, lambda: holders.all("lost"))
lost = len(holders.all("lost"))
verdict(lost, f"every gateway died, the nodes were well, and {lost} of 12 holders lost their locks")
