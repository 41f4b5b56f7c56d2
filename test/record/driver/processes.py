"""Faults of processes, disks and clocks. Each takes the names that it is given, lasts a while, and undoes itself."""

import ctypes
import glob
import json
import os
import re
import signal
import struct
import subprocess
import time
from pathlib import Path

from .cluster import Cluster
from .events import note, sh, until
from .network import both_ways


def restart(c: Cluster, names: list[str]) -> None:
    time.sleep(c.span())
    for name in c.random.sample(names, len(names)):
        c.start(name)
        time.sleep(c.random.choice([0, 0, 0.3]) if len(names) > 1 else 0)


def kill(c: Cluster, names: list[str]) -> None:
    c.stop(*names)
    restart(c, names)


def term(c: Cluster, names: list[str]) -> None:
    c.stop(*names, by=signal.SIGTERM)
    restart(c, names)


def headless(c: Cluster, names: list[str]) -> None:
    """No coordinator runs for a long time, so holders live on respites."""
    c.stop(*names)
    time.sleep(c.random.uniform(1, 9))
    restart(c, names)


def pause(c: Cluster, names: list[str]) -> None:
    for name in names:
        c.pause(name)
    time.sleep(c.span())
    for name in names:
        c.resume(name)


def shut_down(c: Cluster, names: list[str]) -> None:
    c.stop(*names)
    for name in names:
        c.unmark(name)


def reboot(c: Cluster, names: list[str]) -> None:
    shut_down(c, names)
    restart(c, names)


def power(c: Cluster, names: list[str]) -> None:
    """Is a silent reboot: the links die first."""
    with c.network.cut(both_ways(names, c.network.hosts)):
        shut_down(c, names)
        time.sleep(c.span())
        restart(c, names)


def blackout(c: Cluster, names: list[str]) -> None:
    """What a witness has not synced is lost, since only what has reached its image is kept."""
    shut_down(c, names)
    for copying in [subprocess.Popen(["cp", "--sparse=always", f"{name}.img", f"{name}.cut"]) for name in names]:
        copying.wait()
    for name in names:
        sh(f"umount {name} && mv {name}.cut {name}.img && mount -o loop {name}.img {name}")
    for name in names:
        c.start(name)


def vouch(c: Cluster, names: list[str]) -> None:
    """A majority reboots, and returns on an operator's true word."""
    if set(names) <= c.sound:
        shut_down(c, names)
        time.sleep(c.span())
        for name in names:
            c.start(name, "--vouch")


def stumble(c: Cluster, names: list[str]) -> None:
    signals = [signal.SIGKILL, signal.SIGTERM] if names[0] in c.nodes else [signal.SIGKILL]
    for _ in range(c.random.randint(2, 4)):
        c.stop(names[0], by=c.random.choice(signals))
        c.start(names[0])
        time.sleep(c.random.uniform(0, 0.5))


def comeback(c: Cluster, _: list[str]) -> None:
    """f+1 witnesses are killed, perhaps during a failover, and one returns."""
    killed, leader = c.random.sample(c.random.choice(c.groups), c.spare + 1), c.leader()[0]
    before = c.random.choice(["", "kill", "kill", "pause", "witness"])
    if before == "kill":
        c.stop(leader)
    elif before == "pause":
        c.pause(leader)
        time.sleep(c.random.uniform(0, 0.3))
    elif before == "witness":
        c.stop(killed[-1])
        c.start(killed[-1])
    for name in killed:
        time.sleep(c.random.choice([0, 0.002, 0.01, 0.05, 0.2]) * c.random.random())
        c.stop(name)
    time.sleep(c.random.random())
    back = c.random.choice(killed)
    c.start(back)
    note("cut", text=(story := f" {before} {leader}, killed {killed}, {back} is back"))
    if not until(c.serves, 20):
        c.stuck("no service", story + ": no service in 20 s")
    if before == "kill":
        c.start(leader)
    elif before == "pause":
        c.resume(leader)
    for name in set(killed) - {back}:
        c.start(name)


def evict(c: Cluster, _: list[str]) -> None:
    if sessions := re.findall(r'"session": "(\w+)"', json.dumps(c.ask("locks"))):
        note("evict")
        c.run("evict", "--profile", "operator", c.random.choice(sessions), timeout=5)


def copy(c: Cluster, names: list[str]) -> None:
    """Keeps a node's data for a later `disk`."""
    c.pause(name := names[0])
    sh(f"rm -rf {name}.old; cp -a --sparse=always {name}/data {name}.old", check=False)
    c.resume(name)


def disk(c: Cluster, names: list[str], becomes: str = "old") -> None:
    """A node returns with an old, empty or damaged disk, unless that would be over f witnesses."""
    name = names[0]
    with c.lock:
        if any(
            name in group and len({name, *c.tainted} & set(group)) > len(group) // 2 for group in c.groups + c.coming
        ):
            return
        if name[0] == "w":
            c.tainted[name] = float("inf")
    c.stop(name)
    part = c.random.choice(["", "", f"/shard-{c.random.randrange(c.options.shards)}"])
    files = [f for f in map(Path, glob.glob(f"{name}/data/*/*")) if f.is_file() and f.stat().st_size]
    if becomes == "damaged" and (files := [f for f in files if not f.name.endswith("machine")]):
        spoil(c, name, c.random.choice(files))
    elif becomes == "old" and os.path.exists(f"{name}.old{part}"):
        note("olddisk", name, part)
        sh(f"rm -rf {name}/data{part}; cp -a --sparse=always {name}.old{part} {name}/data{part}")
    else:
        note("emptydisk", name, part)
        sh(f"rm -rf {name}/data{part}")
    if c.random.random() < 0.5:
        c.unmark(name)
    time.sleep(c.span() / 2)
    c.start(name)
    if name[0] == "w":
        c.tainted[name] = time.monotonic()


def empty(c: Cluster, names: list[str]) -> None:
    disk(c, names, "empty")


def damage(c: Cluster, names: list[str]) -> None:
    disk(c, names, "damaged")


def spoil(c: Cluster, name: str, file: Path) -> None:
    data, how = bytearray(file.read_bytes()), c.random.choice(["flip", "zero", "cut", "remove"])
    at = c.random.randrange(len(data.rstrip(b"\0")) or 1)
    note("damage", name, f"{how} {file} at {at} of {len(data)}")
    if how == "remove":
        return file.unlink()
    if how == "flip":
        data[at] ^= 4
    elif how == "zero":
        data[at : at + 4096] = bytes(len(data[at : at + 4096]))
    else:
        del data[at:]
    file.write_bytes(data)


def clock(c: Cluster, names: list[str]) -> None:
    shift_clock(c, names[0], c.random.choice([0, 1, 5, 90, 3600, 86400]) * c.random.choice([-1, 1]))


ahead = 0


def clocks(c: Cluster, names: list[str]) -> None:
    """The clocks of these witnesses jump ahead together, further each time."""
    global ahead
    ahead += c.random.choice([30, 700, 3700, 90000])
    for name in names:
        shift_clock(c, name, ahead)


def shift_clock(c: Cluster, name: str, seconds: int) -> None:
    """Has one process see another time of day until it restarts.

    Time namespaces leave that clock alone, so this edits the process's private copy of the vDSO, for x86-64.
    """

    def vdso(pid: int | str) -> list[int]:
        line = next(line for line in Path(f"/proc/{pid}/maps").read_text().splitlines() if "[vdso]" in line)
        return [int(address, 16) for address in line.split()[0].split("-")]

    time.sleep(max(0, c.born[name] + 0.3 - time.monotonic()))
    note("clock", c.name[name], str(seconds))
    c.pause(name)
    pid = c.process[name].pid
    ours = ctypes.cast(ctypes.CDLL("linux-vdso.so.1")["__vdso_clock_gettime"], ctypes.c_void_p).value or 0
    entry, patch = vdso(pid)[0] + ours - vdso("self")[0], vdso(pid)[1] - 32
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        memory.seek(patch)  # make the system call, and add the seconds if it was for CLOCK_REALTIME
        memory.write(bytes.fromhex("b8e40000000f0585ff7507488106") + struct.pack("<i", seconds) + b"\xc3")
        memory.seek(entry)
        memory.write(b"\xe9" + struct.pack("<i", patch - (entry + 5)))
    c.resume(name)
