# A job holds its Once id and a record, and sends a letter. The shard fills. The job's commit makes the record one byte
# longer, and is refused. That ends the grant, so the id can no longer be marked, and a redelivery sends another letter.
# With CONTROL=1, the new value is as long as the old.
#
# Symptom: ^WRONG: 2 letters were sent
# Seconds: 5
# Deterministic: yes
import os

from lab import CONTROL, Process, call, cli, until, up, verdict

os.environ["GOMEMLIMIT"] = "100MiB"
up("--witnesses", 3)
Process("agent", "agent", "--socket", "a.sock").started()
cli("put", "letter/1", "open")
letters, fillers = [], []


def deliver(meanwhile):
    status, held = call("Acquire", {"exclusive": ["letter/1"], "once": "send-1", "holdMs": 60000, "leaseMs": 60000})
    if status != 200:
        return print("Acquire:", held)
    letters.append(held["grant"])
    meanwhile()
    writes = [{"name": "letter/1", "text": "sent" if CONTROL else "sent!"}]
    status, reply = call("Commit", {"grant": held["grant"], "writes": writes})
    if status != 200:
        print("Commit:", reply)
        print("MarkFailed:", call("MarkFailed", {"grant": held["grant"]})[1])


def grows():
    names = [f"filler/{len(fillers)}/{n}" for n in range(8)]
    fillers.append(names)
    return call("Apply", {"changes": [{"name": name, "text": "x" * 65536} for name in names]})[0] == 200


deliver(lambda: until("full shard", lambda: not grows()))
for names in fillers:
    call("Apply", {"changes": [{"name": name, "delete": True} for name in names]})
until("room", grows)
deliver(lambda: None)
verdict(len(letters) != 1, f"{len(letters)} letters were sent")
