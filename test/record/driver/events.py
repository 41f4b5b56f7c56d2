"""What the driver tells the checker, in faults.jsonl, and how it waits and runs commands."""

import json
import subprocess
import time
from collections.abc import Callable


def note(what: str, who: str = "", text: str = "", **more: object) -> None:
    with open("faults.jsonl", "a") as file:
        file.write(json.dumps(dict(T=time.monotonic_ns(), What=what, Who=who, Text=text, **more)) + "\n")


def problem(rule: str, text: str) -> None:
    """Makes the run's verdict WRONG."""
    note("problem", rule, text)


def until(test: Callable[[], object], seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not test():
        if time.monotonic() > end:
            return False
        time.sleep(0.25)
    return True


def sh(command: str, check: bool = True) -> str:
    return subprocess.run(command, shell=True, check=check, capture_output=True, text=True).stdout
