"""A local cluster with gateways, and its workers.

Each gateway and each worker runs with its own group id, by which the packet filter tells their links apart.
"""
import json
import os
import re
import subprocess
import urllib.error
import urllib.request

from lab import Process, background, broken, cli, enrol, nft, until, up

WORKERS, READERS = 2000, 2001  # their groups


class Gateway(Process):
    def __init__(self, n, *rights, **how):
        self.n, self.port, self.address = n, 7410 + n, f"127.0.0.1:{7410 + n}"
        self.key = enrol(f"gw{n}", "gateway", *rights)
        super().__init__(
            f"gw{n}",
            "gateway",
            "--dir",
            f"gw{n}",
            "--listen",
            self.address,
            "--admin",
            f"127.0.0.1:{9410 + n}",
            group=1000 + n,
            **how,
        )

    def get(self, path):
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://127.0.0.1:{9410 + self.n}{path}", timeout=3
            ) as r:
                return r.status, r.read().decode()
        except urllib.error.HTTPError as e:
            return e.code, e.read().decode()
        except OSError as e:
            return 0, str(e)

    def ready(self):
        return self.get("/readyz")[0] == 200

    def metric(self, name):
        return sum(float(v) for v in re.findall(rf"^lockledger_{name}(?:{{.*}})? (\S+)", self.get("/metrics")[1], re.M))


class Cluster:
    def __init__(self, gateways, shards=1, witnesses=3, coordinators=2, coordinator_binary="lockledger"):
        # The case runs the nodes itself, so that it can signal them.
        up("--shards", shards, "--witnesses", witnesses, "--coordinators", coordinators).stop()
        self.file = json.load(open("c/cluster.json"))
        nft(
            """table inet lab {
            set cut { type mark; }
            set off { type inet_service; }
            chain out {
                type filter hook output priority 0;
                %s
                meta skgid 2001 ct state new ct mark set 2001
                ct mark @cut drop
                tcp dport @off drop
                tcp sport @off drop
            }
        }"""
            % "\n".join(
                f"meta skgid {g} ip daddr != 127.0.0.1 ct state new ct mark set {g}"
                for g in [*range(1000, 1008), WORKERS]
            )
        )
        self.witnesses = [Process(f"witness-{n}", "witness", "--dir", f"c/witness-{n}") for n in range(witnesses)]
        self.coordinators = [
            Process(f"coordinator-{n}", "coordinator", "--dir", f"c/coordinator-{n}", binary=coordinator_binary)
            for n in range(coordinators)
        ]
        until("leader", lambda: cli("put", "--profile", "c/worker", "first", 1, check=False).returncode == 0)
        self.gateways = [Gateway(n) for n in range(gateways)]
        until("ready gateways", lambda: all(g.ready() for g in self.gateways))

    def leader(self):
        "Of shard 0."
        status = json.loads(cli("status", "--profile", "c/reader", "--json", check=False).stdout)
        return self.coordinators[int(re.search(r'"leader": "coordinator-(\d)', json.dumps(status))[1])]

    def no_direct_route(self):
        "The workers can reach the gateways alone."
        nft(f"add element inet lab cut {{ {WORKERS} }}")


def slow_down(group, rate):
    "Limits what reaches the workers of a group. Nothing is lost."
    for command in [
        "ip link set lo mtu 9000",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:1 htb rate {rate} quantum 60000",
    ]:
        subprocess.run(command.split(), check=True)
    nft(f'add rule inet lab out ct mark {group} ct direction reply meta priority set "1:1"')


def traffic():
    "All the MB that have been sent."
    return int(open("/proc/net/dev").read().split("lo:")[1].split()[0]) / 1e6


class Workers:
    "One process with several clients."
    count = 0

    def __init__(self, gateways, mode, clients=1, profile="c/worker", group=WORKERS, wait=True, **flags):
        Workers.count += 1
        self.name, self.clients, self.events = f"workers{Workers.count}", clients, []
        flags = {"prefix": self.name + "/", **flags}
        addresses = ",".join(getattr(g, "address", g) for g in gateways)
        self.p = subprocess.Popen(
            [
                "worker",
                f"-profile={profile}",
                f"-mode={mode}",
                f"-clients={clients}",
                *(f"-{k}={v}" for k, v in flags.items()),
            ],
            group=group,
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(f"{self.name}.log", "w"),
            env={**os.environ, "LOCKLEDGER_GATEWAYS": addresses},
        )
        background(lambda: [self.events.append(json.loads(line)) for line in self.p.stdout])
        if wait:
            until("ready workers", lambda: len(self.all("ready")) == clients or self.all("broken"), 60)
            if self.all("broken"):
                broken(self.all("broken")[0])

    def all(self, what):
        return [e for e in list(self.events) if e["what"] == what]

    def go(self):
        self.p.stdin.write("\n")
        self.p.stdin.flush()

    def log(self):
        return open(f"{self.name}.log").read()

    def longest(self):
        return max([e["took"] for e in self.all("done") + self.all("failed")], default=0)
