# A Python job pays outside lockledger under a once id, sets nothing, and returns an async generator.
# update refuses the result and leaves the id free, so each delivery pays again. CONTROL=1 returns a list.
# Symptom: ^WRONG: paid 3 times
# Seconds: 5
# Deterministic: yes
. "$KNOWN/lib/lib.sh"
cluster 3
agent
PYTHONPATH=$CHECKOUT/examples/python python3 -B - <<'END' >paid || broken python
import os, sys
from lockledger_agent import Agent, AgentError
async def rows(grant):
    yield grant.text("payout")
def job(grant):
    print("paid")
    return [grant.text("payout")] if os.environ["CONTROL"] == "1" else rows(grant)
for delivery in range(3):
    try:
        Agent("agent.sock").update({"exclusive": ["payout"], "once": "job"}, job)
    except (AgentError, TypeError) as error:
        print(repr(error), file=sys.stderr)
END
times=$(wc -l <paid)
((times == 1)) || wrong "paid $times times under one id"
right "paid once"
