# A client on a link of 50 Mbit/s reads 16 MB through gateways, and the read starts again until it fails. With
# CONTROL=1 it reads directly.
#
# Symptom: ^WRONG: a Get of 16 MB, which needs 2.7 s of its link
# Seconds: 40

from gateways import Cluster, READERS, Workers, slow_down, traffic
from lab import CONTROL, until, verdict

c = Cluster(gateways=2)
Workers([], "fill", records=250)  # 16 MB, half of what a Get may read
reader = Workers([] if CONTROL else c.gateways, "read", group=READERS, records=250, timeout="30s")
slow_down(READERS, "50mbit")  # the reply needs 2.7 s
before = traffic()
reader.go()
until("end of the read", lambda: reader.all("finished"), 60)
failed, took, sent = reader.all("failed"), reader.longest(), traffic() - before
outcome = "failed with " + repr(failed[0]["err"]) if failed else "succeeded"
verdict(
    failed or took > 15,
    f"a Get of 16 MB, which needs 2.7 s of its link, {outcome} after {took:.1f} s and {sent:.0f} MB of traffic",
)
