# One holder and 250 readers of the feed share an agent that has 1,024 open files, and the holder loses its lock. With
# CONTROL=1 the 250 wait for the lock instead.
#
# Symptom: ^WRONG: beside 250 readers of the feed, the holder's (Renew|Commit) failed
# Seconds: 45
import os
import time

from lab import Agent, CONTROL, Process, background, broken, call, cli, up, verdict

FILES, CALLERS = 1024, 250
up("--shards", 4)
a = Process("agent", f"--nofile={FILES}", "lockledger", "agent", "--socket", "a.sock", binary="prlimit").started()
cursor = call("Changes", {})[1]["cursor"]
status, grant = call("Acquire", {"exclusive": ["held"]})
if status != 200:
    broken(str(grant))


def follow(n):
    at, conn = cursor, Agent("a.sock", timeout=60)
    while True:
        status, page = conn.call("Changes", {"prefix": "bank-%d/" % n, "after": at})
        if status == 200:
            at = page["cursor"]
        else:
            time.sleep(1)


def wait(n):
    call("Acquire", {"exclusive": ["held"]}, 100)


most = 0


def count():
    global most
    while True:
        most = max(most, len(os.listdir("/proc/%d/fd" % a.p.pid)))
        time.sleep(0.1)


background(count)
end, name = time.time() + 45, "Renew"
for n in range(CALLERS):
    background(wait if CONTROL else follow, n)
while time.time() < end and status == 200:
    time.sleep(1)
    status, reply = call(name, {"grant": grant["grant"]}, 10)
if status == 200:
    name = "Commit"
    status, reply = call(name, {"grant": grant["grant"], "writes": [{"name": "held", "text": "1"}]}, 10)
print("the agent had up to %d of %d files open; its log ends with:" % (most, FILES), a.log()[-200:].strip())
if status == 200:
    verdict(False, "the holder renewed and committed beside %d other callers" % CALLERS)
taken = cli("run", "--timeout", "10s", "held", "--", "true", check=False).returncode == 0
verdict(
    True,
    "beside %d readers of the feed, the holder's %s failed (%s)%s"
    % (CALLERS, name, reply.get("message"), ", and another worker got its lock" if taken else ""),
)
