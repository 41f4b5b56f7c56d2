# Four clients read 33 MB through gateways, and other clients of those lose their locks. With CONTROL=1 they read
# directly.
#
# Symptom: ^WRONG: 8 reads of 33 MB cost other clients
# Seconds: 60
# Pinned: 2
import time

from gateways import Cluster, Workers, traffic
from lab import CONTROL, until, verdict

c = Cluster(gateways=2)
Workers([], "fill", records=500)  # 33 MB, just under what a Get may read
short = Workers(c.gateways, "hold", 8, lease="2s")
usual = Workers(c.gateways, "hold", 8)
callers = Workers(c.gateways, "call", 4)
readers = Workers([] if CONTROL else c.gateways, "read", 4, records=500, times=2, timeout="30s")
time.sleep(2)
before, began = traffic(), time.time()
readers.go()
until("end of the reads", lambda: len(readers.all("finished")) == 4 or short.all("lost"), 90)
took = time.time() - began
time.sleep(1)
lost = len(short.all("lost")), len(usual.all("lost"))
verdict(
    sum(lost),
    f"8 reads of 33 MB cost other clients {lost[0]} of 8 locks with a lease of 2 s "
    f"and {lost[1]} of 8 with the default; "
    f"{len(readers.all('failed'))} reads failed, in {took:.0f} s and {traffic() - before:.0f} MB; "
    f"a small call took {callers.longest():.1f} s",
)
