# A command is paused, as by Ctrl-Z, just while it saves a new cluster file. Others with that profile hang. With
# CONTROL=1 none is paused.
#
# Symptom: ^WRONG: one paused command made these hang
# Seconds: 30
import os
import time

from gateways import Cluster
from lab import CONTROL, Process, cli, until, verdict

c = Cluster(gateways=0)
cli("members", "change", "--owner", "c/owner", "--out", "change", "--retention", "2h")
cli("members", "submit", "--profile", "c/operator", "change/order.json")
if not CONTROL:
    Process(
        "paused",
        "-f",
        "-qq",
        "-o",
        "trace",
        "-e",
        "trace=flock",
        "-e",
        "inject=flock:signal=SIGSTOP:when=1",
        "lockledger",
        "get",
        "--profile",
        "c/worker",
        "unrelated",
        binary="strace",
    )
    until("pause", lambda: os.path.exists("trace") and "stopped by SIGSTOP" in open("trace").read())
others = {
    " ".join(words): Process(words[0], *words, "--profile", "c/worker")
    for words in (["put", "a", "1", "--timeout", "2s"], ["get", "first", "--timeout", "2s"], ["changes", "--cursor"])
}


def running(seconds):
    end = time.time() + seconds
    while (left := [what for what, p in others.items() if p.p.poll() is None]) and time.time() < end:
        time.sleep(0.1)
    return left


hung = running(20)
for what in hung:
    others[what].p.terminate()
print("still running 5 s after SIGTERM:", running(5))
verdict(hung, f"one paused command made these hang for 20 s: {hung}" if hung else "every command ended")
