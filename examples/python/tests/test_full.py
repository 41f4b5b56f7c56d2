"""A shard that fills while a job has its locks."""

import os
import time
import unittest
from unittest import mock

from lockledger import Agent, AgentError, Grant, Locks

from .rig import Program, scratch, start_cluster


class FullTest(unittest.TestCase):
    def test_an_update_that_a_full_shard_refuses_is_paid_later(self) -> None:
        start_cluster()  # for its binary
        folder = f"{scratch.name}/f"
        with mock.patch.dict(os.environ, GOMEMLIMIT="80MiB"):
            self.addCleanup(Program("up", "--dir", folder, "--witnesses", "3", "--archive-size", "0").stop)
        self.addCleanup(Program("agent", "--profile", f"{folder}/worker").stop)
        agent = Agent(f"{folder}/worker/agent.sock")
        locks: Locks = {"exclusive": ["receipt"], "once": "pay", "hold_ms": 60_000, "lease_ms": 60_000}
        receipt = "x" * 1000
        fillers: list[str] = []

        def grows() -> bool:
            fillers.append(f"filler/{len(fillers)}")
            try:
                agent.apply([{"name": fillers[-1], "text": "x" * 65536}])
            except AgentError as error:
                self.assertEqual(error.code, "out_of_range")
                return False
            return True

        def fill_and_pay(grant: Grant) -> None:
            while grows():
                self.assertLess(len(fillers), 2000)
            grant.set("receipt", receipt)

        with self.assertRaisesRegex(AgentError, "out_of_range"):
            agent.update(locks, fill_and_pay)
        for name in fillers:
            agent.apply([{"name": name, "delete": True}])
        end = time.monotonic() + 60
        while not grows():
            self.assertLess(time.monotonic(), end)
            time.sleep(0.05)
        agent.update(locks, lambda grant: grant.set("receipt", receipt))
        self.assertEqual(agent.get(["receipt"]), [receipt])
