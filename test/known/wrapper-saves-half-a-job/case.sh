#!/bin/bash
# A Python job's second step raises StopIteration inside list(map(...)), which hides it. The first step is committed alone.
# With CONTROL=1 the job is a plain loop.
#
# Symptom: ^WRONG: the debit is saved alone
# Seconds: 5
# shellcheck source=test/known/lib/lib.sh
. "$KNOWN/lib/lib.sh"

up --witnesses 3
lockledger agent --socket agent.sock >agent.log 2>&1 &
await 30 grep -q ^ready agent.log || broken "agent: $(tail -n 1 agent.log)"
PYTHONPATH=$CHECKOUT/examples/python python3 -B - >saved <<'END' || broken "the worker failed"
import contextlib, os
from lockledger import Agent

agent, names, amounts = Agent("agent.sock"), ["payer", "payee"], iter(["-25"])

def job(grant):
    def post(name):
        grant.set(name, next(amounts))
    return [post(name) for name in names] if os.environ["CONTROL"] == "1" else list(map(post, names))

with contextlib.suppress(StopIteration):
    agent.update({"exclusive": names}, job)
print(*agent.get(names))
END
[ "$(cat saved)" = "None None" ] || wrong "the debit is saved alone: $(cat saved)"
right "nothing is saved"
