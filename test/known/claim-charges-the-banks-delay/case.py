# A worker's host loses its network five times for 0.8 s, to the witnesses as much as to the provider. A second worker
# is served promptly throughout, yet the claim has late replies. With CONTROL=1 the network stays up.
#
# Symptom: ^WRONG: the claim holds [0-9]+ replies of over 500 ms against the provider
# Seconds: 35
import datetime
import json
import time

from lab import CONTROL, Process, background, broken, call, cli, nft, up, verdict


def stamp():
    return datetime.datetime.now(datetime.timezone.utc).isoformat(timespec="milliseconds")


up("--witnesses", 3, "--coordinators", 1)
Process("archive", "archive", "--profile", "c/reader", "--dir", "archive")
Process("other", "agent", "--socket", "b.sock").started()
# The worker's host is told from the others by the group of its sockets.
a = Process("agent", "agent", "--socket", "a.sock", group=4242).started()
nft("table inet cut { chain out { type filter hook output priority 0; }; }")
slowest, done = {"a.sock": 0, "b.sock": 0}, False


def work(path, name):
    while not done:
        began = time.monotonic()
        if call("Apply", {"changes": [{"name": name, "add": "1"}]}, path=path)[0] != 200:
            broken("a call failed")
        slowest[path] = max(slowest[path], time.monotonic() - began)
        time.sleep(0.05)


time.sleep(4)
start = stamp()
time.sleep(1)
workers = [background(work, path, f"acct/{i}") for i, path in enumerate(slowest)]
for _ in range(5):
    time.sleep(2)
    if not CONTROL:
        nft("add rule inet cut out meta skgid 4242 drop")
    time.sleep(0.8)
    nft("flush chain inet cut out")
time.sleep(2)
done = True
for w in workers:
    w.join()
time.sleep(2)
end = stamp()
a.stop()
time.sleep(4)
print("slowest calls, in seconds:", slowest)
if slowest["b.sock"] > 0.45:
    broken("this machine is too busy: the undisturbed worker waited too")
flags = "--profile", "c/reader", "--archive", "archive", "--from", start, "--to", end, "--reply-time", "500ms"
claim = json.loads(cli("claim", *flags, "--out", "period.claim", "--json").stdout)
late, requests = (sum(int(day[f]) for day in claim["days"]) for f in ("late", "requests"))
if requests < 100:
    broken("the claim has too few requests")
verdict(
    late,
    "the claim holds %d replies of over 500 ms against the provider, which answered another worker within %.0f ms"
    % (late, slowest["b.sock"] * 1000),
)
