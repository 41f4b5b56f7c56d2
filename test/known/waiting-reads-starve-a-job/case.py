# A Python worker with 64 open files holds one record. 64 threads read that record together with another, and wait.
# The holder then reads the other, which nobody holds, and gets no socket. With CONTROL=1 only 8 threads read.
#
# Symptom: ^WRONG: the holder's read gets no socket
# Seconds: 10
import os
import resource
import sys
import time

from lab import CONTROL, Process, background, broken, up, verdict

sys.path.insert(0, os.environ["CHECKOUT"] + "/examples/python")
from lockledger import Agent, AgentError  # noqa: E402

up("--witnesses", 3)
Process("agent", "agent", "--socket", "a.sock").started()
resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
agent = Agent("a.sock")
grant = agent.acquire({"exclusive": ["hot"], "hold_ms": 60_000, "lease_ms": 60_000})
for _ in range(8 if CONTROL else 64):
    background(agent.get, ["hot", "rate"])
time.sleep(1)
try:
    agent.get(["rate"], timeout=5)
except AgentError as error:
    if "short of open files" in str(error):
        verdict(True, "the holder's read gets no socket")
    broken(error)
verdict(False, "the holder has read its record")
