"""The manual's examples of the agent and of Python, as printed and in their order."""

import json
import re
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from lockledger import Agent

from .rig import Program, start_cluster


def printed(page: str, language: str, having: str = "") -> str:
    blocks = re.findall(f"```{language}\n(.*?)```", Path("../../docs", page).read_text(), re.DOTALL)
    return "".join(block for block in blocks if having in block)


class Manual(unittest.TestCase):
    def test_the_examples_run_one_after_another(self) -> None:
        start_cluster()  # which builds the program
        home = tempfile.TemporaryDirectory()
        self.addCleanup(home.cleanup)
        self.addCleanup(Program("up", "--dir", f"{home.name}/cluster", "--witnesses", "3").stop)
        self.addCleanup(Program("agent", "--profile", f"{home.name}/cluster/worker").stop)

        def run(*command: str) -> str:
            return subprocess.run(command, cwd=home.name, check=True, stdout=subprocess.PIPE, text=True).stdout

        calls = printed("agent.md", "sh", "call ").split("\n", 1)[1]  # the other blocks install an agent
        replies = run("sh", "-ec", calls)
        self.assertNotIn('"code"', replies)
        for shown in re.findall("^# (.*)", calls, re.MULTILINE):
            self.assertIn(json.loads(shown), [json.loads(reply) for reply in replies.splitlines()])
        run(
            sys.executable, "-Bc", f"import sys; sys.path[0] = {str(Path.cwd())!r}\n" + printed("wrappers.md", "python")
        )
        self.assertEqual(Agent(f"{home.name}/cluster/worker/agent.sock").get(["acct/1"]), ["135"])

    def test_no_two_examples_share_an_id(self) -> None:
        ids = re.findall(r"job-\d+", printed("agent.md", "sh") + printed("wrappers.md", "(?:python|ts)"))
        self.assertCountEqual(ids, set(ids))
