"""alter.py CHEAT OUT builds an altered program, with the Go file CHEAT added to its package in internal/core.

A method in CHEAT takes the place of the package's own, which it can call as honestName.
"""
import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

cheat, out = Path(sys.argv[1]), sys.argv[2]
text = cheat.read_text()
package = Path("internal/core", re.search(r"^package (\w+)", text, re.M)[1]).resolve()

files = {}
for receiver, name in re.findall(r"^(func \(\w+ \*\w+\) )(\w+)\(", text, re.M):
    for path in package.glob("*.go"):
        source = files.get(path) or path.read_text()
        if f"{receiver}{name}(" in source:
            files[path] = source.replace(f"{receiver}{name}(", f"{receiver}honest{name[0].upper()}{name[1:]}(")
files[package / f"altered_{cheat.name}"] = text.replace("//go:build ignore", "")

with tempfile.TemporaryDirectory() as scratch:
    for path, source in files.items():
        Path(scratch, path.name).write_text(source)
    overlay = Path(scratch, "overlay.json")
    overlay.write_text(json.dumps({"Replace": {str(path): f"{scratch}/{path.name}" for path in files}}))
    sys.exit(subprocess.call(["go", "build", "-overlay", overlay, "-ldflags=-s -w", "-o", out, "./cmd/lockledger"]))
