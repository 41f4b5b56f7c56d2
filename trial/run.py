#!/usr/bin/env python3
"""run.py BINARY VARIANTS RATE:TURNS,... [workload fields as JSON] [bench flags]: the variants take turns, a second each."""
import json, os, random, statistics as st, subprocess, sys
binary, names, plan = sys.argv[1], sys.argv[2].split(), sys.argv[3]
def parse(name):
    v = {"Name": name}
    for part in name.split("+"):
        k, _, n = part.partition("=")
        if k != "base": v[k] = int(n) if n else True
    return v
variants, phases, order = [parse(n) for n in names], [], []
for item in plan.split(","):
    rate, turns, *hot = map(int, item.split(":"))
    phases.append({"seconds": 1.5, "grants_per_s": rate}); order.append({**variants[0], "Name": ""})
    for _ in range(turns):
        for v in random.sample(variants, len(variants)):
            phases.append({"seconds": float(os.environ.get("LEN", 0.6)), "grants_per_s": rate, "hot_waiters": hot[0] if hot else 0}); order.append(v)
w = {"name": "t", "seed": random.randrange(1 << 30), "records": 1000000, "value_bytes": 128, "workers": 25000, "clients": 16,
     "keys": {"zipf": 0.45}, "mix": {"read": 0.9, "transfer": 0.1}, "phases": phases}
w.update(json.loads(sys.argv[4]))
json.dump(w, open("w.json", "w"))
def steal(): return int(open("/proc/stat").readline().split()[8])
before = steal()
out = subprocess.run([binary, "bench", "--workload", "w.json", "--json", "--drain", "5s", *sys.argv[5:]], capture_output=True, text=True, env={**os.environ, "LL_VARIANTS": json.dumps(order)})
if out.returncode: print(out.stderr[-300:])
r, groups = json.loads(out.stdout), {}
for v, p in zip(order, r["phases"]):
    if v["Name"]: groups.setdefault((p.get("grants_per_s", 0), p.get("hot_waiters", 0), names.index(v["Name"])), []).append(p)
print(sys.argv[4:], "steal", (steal() - before) / 100)
for (rate, hot, n), ps in sorted(groups.items()):
    m = lambda f: st.median(map(f, ps))
    cpu = lambda role, k: st.mean(sum(c[k] for c in p["cpu"] if c["role"] == role) for p in ps)
    t = lambda q: m(lambda p: next(v for k, v in p["transfers"]["to_ack"].items() if k.startswith(q)))
    print("%d %s %.1f %.1f c%.1f l%.1f w%.1f" % (rate // 1000, names[n], t("p50"), t("p99"), cpu("client", "us_per_grant"), cpu("coordinator", "busiest_us_per_grant"), cpu("witness", "busiest_us_per_grant"))
          + (" %dk" % (m(lambda p: p["achieved_grants_per_s"]) / 1000) if not rate else "") + (" h%d" % m(lambda p: p["hand_offs_per_s"]) if hot else ""))
