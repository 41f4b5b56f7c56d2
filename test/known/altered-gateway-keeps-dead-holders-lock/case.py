# A holder dies behind an altered gateway, which keeps its lock for nearly three leases. With CONTROL=1 the gateway is
# honest.
#
# Symptom: ^WRONG: with a lease of 5 s, a dead holder's lock passed on after
# Seconds: 30
import time

from gateways import Cluster, Gateway, Workers
from lab import ALTERED, CONTROL, cli, until, verdict

LEASE = 5
c = Cluster(gateways=0)
gateway = Gateway(0, binary="lockledger" if CONTROL else ALTERED)
until("ready gateway", gateway.ready)
c.no_direct_route()
holder = Workers([gateway], "hold", prefix="job/")
time.sleep(4)
open("begin", "w").close()  # tells the altered gateway to start
time.sleep(3.5)
if holder.all("lost"):
    verdict(False, "the holder was told that it had lost its lock")
holder.p.kill()
died = time.time()
cli("run", "--profile", "c/worker", "--timeout", "60s", "job/0", "--", "true", check=False)
kept = time.time() - died
verdict(kept > LEASE + 2.5, f"with a lease of {LEASE} s, a dead holder's lock passed on after {kept:.1f} s")
