#!/bin/bash
# A Python worker takes a lock, has C code fork a child, and is killed. The child keeps the lock.
# With CONTROL=1, Python forks it.
#
# Symptom: ^WRONG: the dead worker's lock is still held
# Seconds: 10
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
lockledger agent --socket agent.sock >agent.log 2>&1 &
await 30 grep -q ^ready agent.log || broken "agent: $(tail -n 1 agent.log)"
PYTHONPATH=$CHECKOUT/examples/python python3 -B - <<'END'
import ctypes, os, signal, time
from lockledger import Agent

grant = Agent("agent.sock").acquire({"exclusive": ["account"]})
fork = os.fork if os.environ["CONTROL"] == "1" else ctypes.PyDLL(None).fork
if fork() == 0:
    time.sleep(60)
os.kill(os.getpid(), signal.SIGKILL)
END
(($? == 137)) || broken "the worker failed"
lockledger put account 1 --timeout 5s && right "the lock is free"
lockledger locks account | grep holds && wrong "the dead worker's lock is still held after 5 s"
broken put
