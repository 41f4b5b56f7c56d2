# As map-that-raises-saves-half, but the map is inside chain, zip_longest or a generator expression, which swallow the StopIteration.
# CONTROL=1 returns the bare map.
# Symptom: ^WRONG: update saved half
# Seconds: 15
. "$KNOWN/lib/lib.sh"
cluster 3
agent
cat >job.py <<'END'
import itertools, os
from lockledger_agent import Agent
agent = Agent("agent.sock")
for kind, wrap in dict(chain=itertools.chain, zip_longest=itertools.zip_longest, expression=lambda m: (x for x in m)).items():
    names, amounts = [kind + "/a", kind + "/b"], iter("1")
    wrap = iter if os.environ["CONTROL"] == "1" else wrap
    try:
        agent.update({"exclusive": names, "once": kind}, lambda g: wrap(map(lambda name: g.set(name, next(amounts)), names)))
    except RuntimeError:
        pass
    print(kind, agent.get(names))
END
PYTHONPATH=$CHECKOUT/examples/python timeout 8 python3 -B job.py >out || broken python
grep -q "'1', None" out && wrong "update saved half: $(xargs <out)"
right "$(xargs <out)"
