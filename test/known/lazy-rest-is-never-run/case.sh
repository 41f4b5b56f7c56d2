# A Python job sets one record, and returns a generator expression that would set the other. update saves the first alone.
# CONTROL=1 returns a list.
# Symptom: ^WRONG: update saved half of the job
# Seconds: 5
# Deterministic: yes
. "$KNOWN/lib/lib.sh"
cluster 3
agent
PYTHONPATH=$CHECKOUT/examples/python python3 -B - <<'END' >saved || broken python
import os
from lockledger_agent import Agent
def job(grant):
    grant.set("a", "75")
    rest = (grant.set(name, "25") for name in ["b"])
    return list(rest) if os.environ["CONTROL"] == "1" else rest
agent = Agent("agent.sock")
agent.update({"exclusive": ["a", "b"], "once": "job"}, job)
print(*agent.get(["a", "b"]))
END
[ "$(cat saved)" != "75 None" ] || wrong "update saved half of the job, and spent its id"
[ "$(cat saved)" = "75 25" ] || broken "the records are $(cat saved)"
right "both are saved"
