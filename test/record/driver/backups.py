"""Takes backups while the faults go on, and at the end restores a few for the checker."""

import shutil
import subprocess
import time

from .cluster import Cluster, must
from .events import note, problem, sh

RESTORED = 3
taken: list[tuple[str, int, int]] = []  # each file, with the start and the end of its command


def backup(c: Cluster, _: list[str]) -> None:
    began = time.monotonic_ns()
    result = c.run("backup", "--profile", "operator", file := f"{began}.backup", timeout=60)
    if result.returncode:
        note("nobackup", text=result.stderr[:600])
    else:
        taken.append((file, began, time.monotonic_ns()))


def restore_backups(c: Cluster) -> None:
    for file, began, ended in c.random.sample(taken, min(RESTORED, len(taken))):
        sh(f"cp -a {c.owner} restorer")
        if (result := c.run("restore", file, "--owner", "restorer", "--local", "restored", timeout=60)).returncode:
            problem("a backup does not restore", f"{file}: {result.stderr[-300:]}")
        else:
            with subprocess.Popen([c.program, "up", "--dir", "restored"], stdout=subprocess.PIPE, text=True) as up:
                next(line for line in up.stdout or [] if line.startswith("ready"))
                command = [c.recorder, "restored", ".", c.program, "restored/reader", str(began), str(ended)]
                result = subprocess.run(command, capture_output=True, text=True)
                up.terminate()
            must(result)
        for folder in "restorer", "restored":
            shutil.rmtree(folder, ignore_errors=True)
