# The agent's Changes should answer after 5 s without a commit. While no coordinator serves, it gives neither a page nor
# an error, though every witness is up. With CONTROL=1 the coordinators run on.
#
# Symptom: ^WRONG: Changes gave no answer
# Seconds: 25
import glob
import os
import signal

from lab import CONTROL, Process, call, until, up, verdict

up("--witnesses", 3)
Process("agent", "agent", "--socket", "a.sock")
until("agent", lambda: call("Changes", {})[0] == 200)
if not CONTROL:
    for path in glob.glob("c/coordinator-*/pid"):
        with open(path) as pid:
            os.kill(int(pid.read()), signal.SIGKILL)
status, reply = call("Changes", {"prefix": "", "after": call("Changes", {})[1]["cursor"]}, timeout=20)
verdict(status == 0, "Changes gave " + (f"status {status}" if status else "no answer in 20 s"))
