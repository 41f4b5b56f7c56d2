# A follower of the feed starts while one shard of two hangs, and silently skips the other's commits. With CONTROL=1
# the shard hangs only after the start.
#
# Symptom: ^WRONG: the follower silently skipped
# Seconds: 25
import os
import shutil
import time

from lab import CONTROL, Process, broken, cli, enrol, key, until, verdict

# Two shards, each with three witnesses of its own: shard n has witnesses[n::2].
os.mkdir("c")
key("c/owner")
nodes = [f"witness-{n}" for n in range(6)] + ["coordinator-0", "coordinator-1"]
flags = [
    f"--{n[:-2]}={n},127.0.1.{i+1}:7400,{key('c/'+n)}" + (f",site{i//2}" if i < 6 else "") for i, n in enumerate(nodes)
]
cli("init", "--owner", "c/owner", "--out", "public", "--shards", 2, *flags)
for n in nodes:
    shutil.copytree("public/" + n, "c/" + n, dirs_exist_ok=True)
for n in nodes[:6]:
    cli("init", "--dir", "c/" + n)
for role in "worker", "reader":
    enrol("c/" + role, role)
witnesses = [Process(n, n[:-2], "--dir", "c/" + n) for n in nodes][:6]
until("leader", lambda: cli("status", "--profile", "c/worker", check=False).returncode == 0)


def put(name, *more):
    return cli("put", "--profile", "c/worker", name, 1, *more, check=False).returncode


for w in witnesses[1::2]:
    w.hang()
tag = next(f"{{{n}}}" for n in range(20) if put(f"{{{n}}}probe", "--timeout", "2s") == 0)  # one of shard 0
for w in witnesses[1::2] if CONTROL else []:
    w.resume()
reader = Process("reader", "changes", "--profile", "c/reader", tag + "acct/", "--follow", "--json")
cursor = Process("cursor", "changes", "--profile", "c/reader", "--cursor")
time.sleep(5)
for w in witnesses[1::2]:  # in the control, the outage begins only now
    w.hang()
names = [f"{tag}acct/{n}" for n in range(10)]
for name in names:
    if put(name, "--timeout", "10s"):
        broken("the healthy shard does not serve")
    time.sleep(0.5)
for w in witnesses[1::2]:
    w.resume()
until("last commit", lambda: put(tag + "acct/last") == 0 and "acct/last" in reader.log() or reader.p.poll())
print(reader.log()[:400])
cursor.p.wait(20)
after = cli("changes", "--profile", "c/reader", tag + "acct/", "--after", cursor.log().strip(), check=False).stdout
print(
    "of those 10 commits,",
    sum(name in after for name in names),
    "come after a cursor that was asked for 5 s before them",
)
missing = [name for name in names if f'"{name}"' not in reader.log()]
verdict(
    missing and not reader.p.poll(),
    f"the follower silently skipped {len(missing)} of 10 commits that began 5 s or more after it did",
)
