"""What sharing one connection must not cost a call."""

import signal
import threading
from typing import Any

from lockledger import Agent, Record, wire

from .relay import CUT
from .rig import CLUSTER, AgentTest, Program, agent, put


class StreamTest(AgentTest):
    def test_a_version_that_was_read_holds_until_the_next_write(self) -> None:
        put("versioned", "a")
        self.assertEqual(agent.read(["versioned", "versioned"]), [Record("a", 1)] * 2)
        with agent.acquire({"shared": ["versioned", "unversioned"]}) as grant:
            versions = {name: grant.version(name) for name in ("versioned", "unversioned")}
        for name, version in versions.items():
            agent.apply([{"name": name, "text": "b", "if_version": version}])
            with self.assert_fails("failed_precondition", "condition"):
                agent.apply([{"name": name, "text": "c", "if_version": version}])

    def test_a_bad_call_is_refused_and_costs_no_other_its_grant(self) -> None:
        changes: list[Any] = [
            {"add": 1, "atleast": 0},
            {"add": 1, "at_least": 0, "atLeast": -9},
            {"add": 1, "text": ""},
        ]
        changes += [{}, {"text": None}, {"text": 5}, {"text": "\ud800"}, {"delete": False}, {"bytes": "*"}]
        changes += [{"add": True}, {"add": 0.5}, {"add": 2**63}, {"add": "010"}, {"add": 1, "if_version": -1}]
        changes += [{"add": 1, "name": "n" * 70_000}, {"text": "", "at_least": 0}]
        dates = (
            "1970-01-01T00:00:00Z",
            "2027-02-30T00:00:00Z",
            "2027-01-01",
            "0001-01-01T00:00:00Z",
            "9999-01-01T00:00:00Z",
        )
        locks: list[Any] = [{"once": "bad", "issued": date} for date in (*dates, None)]
        locks += [{"issued": "2027-01-01T00:00:00Z"}, {"once": ""}, {"shared": "ab"}, {"hold_ms": -1}, {"nowait": True}]
        with agent.acquire({"exclusive": ["bystander"]}) as grant:
            for change in changes:
                with self.subTest(f"{change!r:.50}"), self.assert_fails("invalid_argument"):
                    agent.apply([{"name": "bad"} | change])
            for lock in locks:
                with self.subTest(lock), self.assert_fails("invalid_argument"):
                    agent.acquire({"exclusive": ["bad"]} | lock)
            with self.assert_fails("resource_exhausted"):
                agent.apply([{"name": "bad", "text": "x" * (9 << 20)}])
            with self.assert_fails("resource_exhausted"):
                agent.get(["bad"] * 70_000)
            grant.commit()
        self.assertEqual(agent.get(["bad"]), [None])

    def test_text_of_any_kind_and_size_comes_back_as_it_was(self) -> None:
        values = {f"größe/\N{GRINNING FACE}/{n}": "\ufeff" + "\0é" * 20_000 for n in range(16)}
        self.assertEqual(agent.apply([{"name": name, "text": text} for name, text in values.items()]), values)
        self.assertEqual(agent.get(list(values)), list(values.values()))

    def test_clients_share_a_stream(self) -> None:
        relay = self.relay()
        for _ in range(20):
            Agent(relay.path).get(["shared stream"])
        self.assertEqual(relay.streams, 1)

    def test_a_grant_that_comes_after_its_call_gave_up_is_released(self) -> None:
        gave_up = threading.Event()
        relay = self.relay(on_answer=lambda kind, body: body if kind != wire.ACQUIRE or gave_up.wait() else None)
        Agent(relay.path).get(["too late"])
        with self.assert_fails("unavailable"):
            Agent(relay.path).acquire({"exclusive": ["too late"], "hold_ms": 60_000}, timeout=0.5)
        gave_up.set()
        self.assertEqual(agent.get(["too late"], timeout=30), [None])

    def test_a_call_that_gives_up_leaves_the_queue(self) -> None:
        with agent.acquire({"shared": ["left"]}):
            with self.assert_fails("unavailable"):
                agent.acquire({"exclusive": ["left"]}, timeout=0.2)
            self.assertEqual(agent.get(["left"], timeout=30), [None])

    def test_a_write_is_not_sent_into_a_stream_that_has_died_unseen(self) -> None:
        relay = self.relay(lambda _, body: CUT if dead.is_set() and relay.streams == 1 else body)
        dead = threading.Event()
        Agent(relay.path).get(["unseen"])
        dead.wait(0.1)
        dead.set()
        self.assertEqual(Agent(relay.path).apply([{"name": "unseen", "add": 1}], retry_for=0), {"unseen": "1"})

    def test_a_try_is_not_told_busy_by_itself(self) -> None:
        def losing(count: int) -> Agent:
            relay = self.relay(on_answer=lambda k, body: CUT if k == wire.ACQUIRE and relay.streams <= count else body)
            return Agent(relay.path)

        with self.assert_fails("unavailable"):
            losing(1).acquire({"exclusive": ["tried"], "no_wait": True, "hold_ms": 60_000})
        with self.assert_fails("unavailable"):
            losing(2).update({"exclusive": ["tried again"], "no_wait": True, "hold_ms": 60_000}, lambda _: None)

    def test_a_holder_commits_to_an_agent_that_is_stopping(self) -> None:
        with agent.acquire({"exclusive": ["finishing"]}) as grant:
            self.server.process.send_signal(signal.SIGTERM)
            while not grant._hold.stream.retired:
                self.assertFalse(grant.lost.wait(0.01))
            grant.set("finishing", "1")
            grant.commit()
        self.server.stop()
        self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
        self.assertEqual(agent.get(["finishing"]), ["1"])

    def test_the_calls_of_agent_proto_can_still_be_made_by_name(self) -> None:
        granted = agent.call("Acquire", {"exclusive": ["raw"], "proof": True})
        grant = {"grant": granted["grant"]}
        self.assertTrue(granted["proof"] and int(granted["validMs"]) and int(agent.call("Renew", grant)["validMs"]))
        agent.call("Commit", grant | {"writes": [{"name": "raw", "bytes": "/w=="}]})
        self.assertEqual(agent.call("Get", {"names": ["raw"], "text": True})["records"]["raw"]["bytes"], "/w==")
        with self.assert_fails("not_found"):
            agent.call("Release", grant)
        aging = agent.call("Acquire", {"exclusive": ["raw"], "holdMs": 1000})
        self.assertEqual(agent.call("Watch", {"grant": aging["grant"]}), {"lost": True})
