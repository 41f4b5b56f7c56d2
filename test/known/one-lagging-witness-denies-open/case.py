# One witness is cut off from the other nodes while the owner's key changes. A worker of the new owner can still reach
# it, and is told that it is not allowed. With CONTROL=1 that witness is down.
#
# Symptom: ^WRONG: [0-9]+ of 30 commands of a rightly enrolled worker were told
# Seconds: 25
import os
import sys

from gateways import Cluster, WORKERS
from lab import CONTROL, Process, cli, enrol, nft, until, verdict

c = Cluster(gateways=0)
lagging, (host, port) = c.witnesses[2], c.file["shards"][0]["witnesses"][2]["address"].split(":")
lagging.stop()
lagging.group = 1007
nft("add element inet lab cut { 1007 }")
nft(f"add rule inet lab out ip daddr {host} tcp dport {port} tcp flags syn meta skgid != 2002 drop")
if not CONTROL:  # in which that witness is simply down
    lagging.start()
cli("keygen", "--dir", "owner-2")
cli("members", "change", "--owner", "c/owner", "--out", "change", "--new-owner", "owner-2")
cli("members", "submit", "--profile", "c/operator", "change/order.json")
cli("members", "record", "--owner", "owner-2", "c/operator/cluster.json")
enrol("new", "worker", owner="owner-2")
# The workers are 15 ms from every node.
addresses = [node["address"] for node in c.file["shards"][0]["witnesses"] + c.file["coordinators"]]
proxy = Process("far", os.path.dirname(__file__) + "/far.py", 0.015, *addresses, binary=sys.executable, group=2002)
until("proxy", lambda: "ready" in proxy.log())
nft(
    "table ip far {\nchain out {\ntype nat hook output priority -100;\n%s\n}\n}"
    % "\n".join(
        "meta skgid %d ip daddr %s tcp dport %s dnat to 127.0.0.1:%d" % (WORKERS, *a.split(":"), 6000 + n)
        for n, a in enumerate(addresses)
    )
)
runs = [cli("put", "--profile", "new", "acct/1", n, "--timeout", "20s", check=False, group=WORKERS) for n in range(30)]
denied = [r for r in runs if r.returncode]
for r in denied[:1]:
    print("status", r.returncode, r.stderr)
verdict(denied, f"{len(denied)} of 30 commands of a rightly enrolled worker were told that it is not allowed")
