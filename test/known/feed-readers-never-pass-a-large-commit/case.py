# 300 readers follow the feed. One commit deletes 256 records of 64 KiB, and they stall at it. With CONTROL=1, 16
# commits delete the same records.
#
# Symptom: ^WRONG: [0-9]+ of 300 readers got past 16 MiB of changes
# Seconds: 85
# Pinned: 4
import json
import os
import subprocess

from lab import CONTROL, cli, up, verdict

up("--witnesses", 3)
r = subprocess.run([os.environ["CASE"], "300", "16" if CONTROL else "256", "70"], stdout=subprocess.PIPE, check=True)
passed, took = map(int, r.stdout.split())
witnesses = json.loads(cli("status", "--json", check=False).stdout)["shards"][0]["witnesses"]
sent = sum(w.get("changes", {}).get("served_bytes", 0) for w in witnesses) >> 20
verdict(passed < 300, f"{passed} of 300 readers got past 16 MiB of changes in {took} s, and were sent {sent} MiB")
