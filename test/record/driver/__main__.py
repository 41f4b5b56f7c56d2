"""One run, from the first start to the last read. `run` starts this in new network, mount and PID namespaces."""

import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import menu, options
from .backups import restore_backups
from .cheats import start_lying_agents
from .cluster import Cluster
from .events import note, problem, sh, until
from .orders import retire
from .processes import shut_down
from .upgrade import upgrade


def start(c: Cluster) -> None:
    for name in c.nodes:
        c.start(name)
    if not until(c.is_healthy, 40):
        sys.exit("the cluster did not start")
    for name in c.gateways + c.agents + c.readers + c.keepers:
        c.start(name)
    if "lies" in c.options.extra:
        start_lying_agents(c)
    if not until(lambda: all(os.path.exists(c.name[name] + ".ready") for name in c.readers), 20):
        sys.exit("the feed did not start")
    for name in c.clients:
        c.start(name)
    time.sleep(2)


def stage(c: Cluster, fault: menu.Fault, names: list[str]) -> None:
    note("fault", " ".join(names), fault.__name__)
    try:
        fault(c, names)
    except Exception as error:
        return problem("harness", f"{fault.__name__} {names}: {error!r}")
    note("over", " ".join(names), fault.__name__)
    c.busy.difference_update(names)


def stage_alone(c: Cluster, fault: menu.Fault, names: list[str]) -> None:
    def epochs() -> int:
        return sum(shard.get("epoch", 0) % 2**32 for shard in c.status["shards"])

    before = epochs()
    stage(c, fault, names)
    c.look()
    note("epochs", text=str(epochs() - before))
    if not until(c.is_healthy, 40):
        c.stuck("not healthy", "not healthy 40 s after a single fault")
    time.sleep(0.2 if c.options.mode == "comeback" else 1.5)


def stage_faults(c: Cluster) -> None:
    end = time.monotonic() + c.options.seconds

    def watch() -> None:
        while time.monotonic() < end:
            c.look()
            time.sleep(0.5)

    def heal() -> None:
        while threads:
            threads.pop().join()
        note("healed")

    threading.Thread(target=watch, daemon=True).start()
    threads: list[threading.Thread] = []
    while time.monotonic() < end:
        retire(c, time.monotonic())
        with c.lock:
            chosen = menu.choose(c)
        if not chosen:
            time.sleep(0.1)
        elif c.options.mode != "chaos":
            stage_alone(c, *chosen)
        else:
            threads.append(threading.Thread(target=stage, args=(c, *chosen)))
            threads[-1].start()
            time.sleep(c.random.uniform(*c.random.choice([(0, 0.1), (0, 0.7), (0.5, 3)])))
            if c.random.random() < 0.15:
                heal()
                if not until(c.serves, 30):
                    return c.stuck("no service", "no service 30 s after the last fault")
                time.sleep(c.random.uniform(0.5, 2))
    heal()


def end_calls(c: Cluster) -> None:
    """Sees that the cluster recovers, that every call and reader ends, and that no lock is left."""

    def tell(names: list[str], by: signal.Signals) -> None:
        for name in names:
            if not c.died(name):
                c.process[name].send_signal(by)

    def have_ended(names: list[str], seconds: float) -> bool:
        return until(lambda: all(c.process[name].poll() is not None for name in names), seconds)

    for name in filter(c.died, c.everyone):
        c.start(name)
    if not until(c.is_healthy, 60):
        c.stuck("not healthy", "not all good, with a standby, 60 s after the last fault")
    time.sleep(2)
    tell(c.clients, signal.SIGUSR1)
    if not until(lambda: all(os.path.exists(c.name[name] + ".idle") for name in c.clients), 70):
        problem("hang", "calls hang after the faults have ended")
    if not until(lambda: (c.ask("locks") or {}).get("locked") == 0, 25):
        problem("locks left", "locks are left while every client is idle: " + json.dumps(c.ask("locks")))
    tell(c.clients, signal.SIGTERM)
    if not have_ended(c.clients, 40):
        problem("hang", "a client does not end")
    tell(c.readers, signal.SIGUSR1)
    if not have_ended(c.readers, 60):
        problem("hang", "a reader of the feed does not reach the present")


def note_evidence(c: Cluster) -> None:
    if (pieces := c.ask("evidence", "list")) is None:
        problem("harness", "no evidence list")
    for piece in pieces or []:
        note("evidence", piece.get("kind", ""), json.dumps(piece))
    for path in glob.glob("**/report-bad-agent-*", recursive=True):
        note("report", path)
    if "lies" in c.options.extra:
        note("agentlies", text=str(Path("lies.log").read_text().count("lie: ")))


def ask_the_archive(c: Cluster) -> None:
    c.stop(*c.keepers, by=signal.SIGTERM)
    past = subprocess.run([c.recorder, "past", ".", c.program, "worker0", str(c.epoch)], capture_output=True, text=True)
    if past.returncode:
        problem("harness", "asking the archive: " + past.stderr[:300])
    verified = c.run("verify", "--cluster", "operator/cluster.json", "archive", timeout=120)
    Path("archive.txt").write_text(verified.stdout + verified.stderr)
    if verified.returncode and "GAP" not in verified.stdout:
        problem("archive", "the archive does not verify: see archive.txt")


def restart_everything(c: Cluster) -> None:
    """All nodes reboot, with f empty disks of witnesses and no coordinator's."""
    shut_down(c, c.nodes)
    for name in c.coordinators + ([] if c.tainted else c.minority()):
        shutil.rmtree(f"{name}/data", ignore_errors=True)
        if name[0] == "w":
            note("emptydisk", name)
    for name in c.nodes:
        c.start(name)
    if not until(c.is_healthy, 60):
        c.stuck("no service", "no service after the last restart")


def last_look(c: Cluster) -> None:
    sweep = subprocess.run([c.recorder, "sweep", ".", "worker0"], capture_output=True, text=True)
    if sweep.returncode:
        problem("no service", "the final read failed: " + sweep.stderr[:300])
    proofs = [path for path in glob.glob("proofs/*.proof") if os.path.getsize(path)]
    note("proofs", text=str(len(proofs)))
    if proofs and (verified := c.run("verify", "--cluster", "operator/cluster.json", *proofs, timeout=60)).returncode:
        Path("verify.txt").write_text(verified.stdout + verified.stderr)
        problem("proof", "a proof does not verify: see verify.txt")
    for name in c.nodes + c.gateways + c.agents:
        c.died(name)
    crashes = sh("grep -aE '^(panic|fatal error|WARNING: DATA RACE|Traceback|Exception in)' *.log", check=False)
    for line in crashes.splitlines()[:5]:
        problem("crash", line)


def main() -> None:
    flags = options.parse()
    os.chdir(flags.dir)
    os.mkdir("proofs")
    sh("mount -t tmpfs none /dev/shm")
    asked = " ".join(sys.argv[5:]) + f" --seed {flags.seed}"
    note("config", text=asked, Shards=flags.shards, Mode=flags.mode, Retention=flags.retention * 10**9)
    c = Cluster(flags)
    start(c)
    with ThreadPoolExecutor() as beside:
        if flags.upgrade:
            beside.submit(stage, c, upgrade, [])
        stage_faults(c)
    end_calls(c)
    note_evidence(c)
    if c.keepers:
        ask_the_archive(c)
    retire(c, float("inf"))
    if flags.mode == "chaos":
        restart_everything(c)
    last_look(c)
    restore_backups(c)


main()
