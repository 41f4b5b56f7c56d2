#!/bin/bash
# A Python worker takes a lock over TCP, has C code fork a child, and is killed. The child keeps the lock.
# With CONTROL=1, Python forks it.
#
# Symptom: ^WRONG: the dead worker's lock is still held
# Seconds: 20
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
lockledger agent --listen 127.0.0.1:7900 >agent.log 2>&1 &
await 30 grep -q ^ready agent.log || broken "agent: $(tail -n 1 agent.log)"
PYTHONPATH=$CHECKOUT/examples/python python3 -B - <<'END'
import ctypes, os, signal, time
from lockledger import Agent

agent = Agent(("127.0.0.1", 7900), open("c/worker/agent.token").read())
grant = agent.acquire({"exclusive": ["account"], "hold_ms": 60_000})
time.sleep(1)  # for its Watch
fork = os.fork if os.environ["CONTROL"] == "1" else ctypes.PyDLL(None).fork
if fork() == 0:
    time.sleep(60)
os.kill(os.getpid(), signal.SIGKILL)
END
(($? == 137)) || broken "the worker failed"
lockledger put account 1 --timeout 15s && right "the lock is free"
lockledger locks account | grep "holders 1" && wrong "the dead worker's lock is still held after 15 s"
broken put
