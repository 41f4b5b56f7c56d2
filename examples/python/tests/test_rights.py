"""An agent whose key is confined to a prefix."""

import subprocess
from collections.abc import Callable

from lockledger import Agent, AgentError

from .rig import BINARY, CLUSTER, AgentTest, Program, never, scratch

PROFILE = f"{scratch.name}/bank"


def enrol(*limits: str) -> None:
    key = subprocess.run([BINARY, "keygen", "--dir", PROFILE], check=True, capture_output=True, text=True).stdout
    command = [BINARY, "enrol", "--owner", f"{CLUSTER}/owner", "--role", "worker", "--key", key.strip()]
    subprocess.run([*command, "--out", PROFILE, *limits], check=True, capture_output=True)


class Rights(AgentTest):
    def test_a_refusal_names_the_prefix_and_a_renewal_keeps_the_grant(self) -> None:
        enrol("--write", "bank/", "--expires", "1h")
        self.addCleanup(Program("agent", "--profile", PROFILE).stop)
        bank = Agent(f"{PROFILE}/agent.sock")
        calls: list[Callable[[], object]] = [
            lambda: bank.get(["other/1"]),
            lambda: list(bank.names("")),
            lambda: list(bank.changes("other/", bank.cursor())),
            lambda: bank.apply([{"name": "bank/1", "add": 1}], "other/1"),
            lambda: bank.call_off("other/1"),
            lambda: bank.update({"exclusive": ["other/1"]}, never),
        ]
        for call in calls:
            with self.assertRaisesRegex(AgentError, '"bank/"') as caught:
                call()
            self.assertEqual(caught.exception.code, "permission_denied")
        grant = bank.acquire({"exclusive": ["bank/1"], "hold_ms": 60_000})
        enrol("--write", "bank/", "--read", "other/")
        self.assertEqual(bank.get(["other/1"]), [None])
        grant.set("bank/1", "kept")
        grant.commit()
        self.assertEqual(list(bank.names("bank/")), ["bank/1"])
