# An altered leader signs false replies of 320 KiB to a worker that can reach only gateways, and keeps the lead. With
# CONTROL=1 they are of 128 KiB.
#
# Symptom: ^WRONG: the leader signed false replies .* still leads
# Seconds: 25
import os
import time

from gateways import Cluster, READERS, Workers
from lab import ALTERED, CONTROL, broken, cli, until, verdict

RECORDS = 2 if CONTROL else 5  # of 64 KiB: a reply of under or over 256 KiB
c = Cluster(gateways=2, coordinator_binary=ALTERED)
c.no_direct_route()
Workers([], "fill", group=READERS, records=RECORDS)
reader = Workers(c.gateways, "read", records=RECORDS, times=5, timeout="10s")
leader = c.leader()
open(f"lie-{leader.p.pid}", "w").close()  # tells the leader to start
reader.go()
until("end of the reads", lambda: reader.all("finished"), 70)
time.sleep(5)
if not os.path.isdir("c/worker/evidence") or not os.listdir("c/worker/evidence"):
    broken("the leader did not lie")
listed = cli("evidence", "list", "--profile", "c/operator").stdout
print(listed.strip())
print("in the worker's profile:", os.listdir("c/worker/evidence"))
convicted = c.leader() is not leader
verdict(
    not convicted,
    f"the leader signed false replies of {RECORDS * 64} KiB to a worker behind honest gateways, and 5 s later it "
    + ("has lost the lead" if convicted else "still leads"),
)
