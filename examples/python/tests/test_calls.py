"""Reads, changes, conditions and the example."""

import math
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any
from unittest import mock

from lockledger import Agent, AgentError, Grant
from lockledger.changes import commits_in
from transfer import Refused, post

from .rig import BINARY, CLUSTER, SOCKET, AgentTest, Program, agent, put


def await_starts() -> None:
    for starter in threading.enumerate():
        if isinstance(starter, threading.Timer) and starter.interval < 1:
            starter.join()


class CallsTest(AgentTest):
    def test_names_come_in_order_over_several_pages(self) -> None:
        names = [f"member/{n:04}" for n in range(1200)]
        for first in range(0, len(names), 200):
            with agent.acquire({"exclusive": names[first:][:200]}) as grant:
                for name in names[first:][:200]:
                    grant.set(name, "0")
                grant.commit()
        self.assertEqual(list(agent.names("member/")), names)

    def test_changes_come_once_with_their_old_values(self) -> None:
        start = agent.cursor()
        agent.apply([{"name": "fed/a", "add": 5}, {"name": "fed/b", "text": ""}, {"name": "x", "text": ""}], "fed-1")
        following = agent.changes("fed/", start)
        first = next(following)
        self.assertEqual((first.once, first.writes), ("fed-1", [("fed/a", None, "5", 1), ("fed/b", None, "", 1)]))
        self.server.stop(signal.SIGKILL)
        self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
        agent.call("Apply", {"changes": [{"name": "fed/a", "delete": True}, {"name": "fed/b", "bytes": "/w=="}]})
        second = next(following)
        self.assertEqual(second.writes, [("fed/a", "5", None, 2), ("fed/b", "", b"\xff", 2)])
        self.assertEqual([c.writes for c in agent.changes("fed/", first.cursor, until_now=True)], [second.writes])
        self.assertEqual([c.writes for c in agent.changes("fed/", second.cursor, until_now=True, progress=True)], [[]])

    def test_a_partial_commit_is_marked(self) -> None:
        start = agent.cursor()
        agent.apply([{"name": "parts/a", "add": 1}])
        page = agent.call("Changes", {"prefix": "parts/", "after": start})
        while not page["commits"]:
            page = agent.call("Changes", {"prefix": "parts/", "after": page["cursor"]})
        page["commits"].append({**page["commits"][0], "partial": True})  # only an altered client makes one
        self.assertEqual([commit.partial for commit in commits_in(page, False)], [False, True])

    def test_an_update_and_an_apply_are_never_the_same_job(self) -> None:
        def update(job: str) -> None:
            agent.update({"exclusive": ["kinds"], "once": job}, lambda grant: grant.set("kinds", "1"))

        def apply(job: str) -> None:
            agent.apply([{"name": "kinds", "text": "1"}], job)

        for first, second in (update, apply), (apply, update):
            first(first.__name__)
            with self.assertRaises(AgentError) as refused:
                second(first.__name__)
            self.assertEqual(refused.exception.reason, "id-reused")

    def test_changes_start_at_the_call_though_the_agent_is_away(self) -> None:
        def add(job: str) -> None:
            command = [BINARY, "add", "--profile", f"{CLUSTER}/worker", "away/a", "1", "--once", job]
            subprocess.check_output(command)

        for how in signal.SIGSTOP, signal.SIGKILL:
            with self.subTest(how), ThreadPoolExecutor(1) as pool:
                add(f"before-{how}")
                time.sleep(0.5)  # the start's doubt is on this side
                self.server.process.send_signal(how)
                first = pool.submit(agent.changes("away/").__next__)
                add(f"during-{how}")
                if how == signal.SIGSTOP:
                    self.server.process.send_signal(signal.SIGCONT)
                else:
                    self.server.stop()
                    self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
                while not first.done():
                    agent.apply([{"name": "away/a", "add": 1}])
                self.assertEqual(first.result().once, f"during-{how}")

    def test_changes_start_at_the_call_however_late_the_request_arrives(self) -> None:
        call, time_of_day = agent.call, time.time

        def late(method: str, body: object, timeout: float | None = None) -> Any:
            if "since_us" in str(body):  # as when other threads keep this one from running
                call("Apply", {"changes": [{"name": "slow/a", "add": 1}], "once": f"during{wrong}"})
                time.sleep(0.5)
            return call(method, body, timeout)

        for wrong in 0, -86400, 86400:
            with self.subTest(wrong), mock.patch.object(agent, "call", late):
                agent.apply([{"name": "slow/a", "add": 1}])
                time.sleep(0.5)  # the start's doubt is on this side
                with mock.patch("time.time", lambda: time_of_day() + wrong):
                    feed = agent.changes("slow/")
                await_starts()
                agent.apply([{"name": "slow/a", "add": 1}])
                self.assertEqual(next(feed).once, f"during{wrong}")

    def test_changes_skip_nothing_though_the_clock_is_ahead_and_every_call_is_slow(self) -> None:
        class Slow(Agent):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                time.sleep(0.5)
                return super().call(method, body, timeout)

        with mock.patch("time.time", return_value=time.time() + 86400):
            feed = Slow(SOCKET).changes("ahead/")
        agent.apply([{"name": "ahead/a", "add": 1}], "ahead-first")
        await_starts()
        agent.apply([{"name": "ahead/a", "add": 1}], "ahead-second")
        self.assertEqual(next(feed).once, "ahead-first")

    def test_a_late_loop_needs_no_witness_to_remember_its_start(self) -> None:
        with mock.patch.object(Agent, "_first_page", return_value={"commits": [], "cursor": "c", "done": True}) as ask:
            feed = agent.changes("late/", until_now=True, progress=True)
            await_starts()
            ask.assert_called_once()
        self.assertEqual([c.cursor for c in feed], ["c"])

    def test_an_end_in_a_page_of_its_own_repeats_no_cursor(self) -> None:
        pages = [{"commits": [], "cursor": "later", "loop": "", "done": done} for done in (False, True)]
        with mock.patch.object(Agent, "_repeat", side_effect=pages):
            self.assertEqual([c.cursor for c in agent.changes("", "earlier", until_now=True, progress=True)], ["later"])

    def test_locks_shows_the_label(self) -> None:
        with Agent(SOCKET, label="settle-3").acquire({"exclusive": ["labelled"]}):
            shown = subprocess.check_output([BINARY, "locks", "--profile", f"{CLUSTER}/reader", "labelled"], text=True)
        self.assertRegex(shown, "holds .* settle-3")

    def test_each_transfer_is_posted_once_though_the_agent_is_killed(self) -> None:
        now = datetime.now(timezone.utc)
        put("payer", "1000")
        put("payee", "0")
        with ThreadPoolExecutor(8) as pool:
            deliveries = [
                pool.submit(post, agent, f"job-{n % 40}", "payer", "payee", n % 40 + 1, now) for n in range(80)
            ]
            deliveries[10].result()
            self.server.stop(signal.SIGKILL)
            self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
        self.assertEqual({d.result() for d in deliveries}, {"posted", "already posted"})
        with self.assertRaisesRegex(Refused, '"payer"'):
            post(agent, "too much", "payer", "payee", 181, now)
        self.assertEqual(agent.get(["payer", "payee", "never written"]), ["180", "820", None])

    def test_a_transfer_from_p_to_p_writes_nothing(self) -> None:
        def transfer(grant: Grant) -> None:
            grant.set("p", "75")
            grant.set("p", "125")

        put("p", "100")
        with self.assertRaisesRegex(AgentError, 'invalid_argument: .*"p" is written twice'):
            agent.update({"exclusive": ["p", "p"], "once": "p to p"}, transfer)
        self.assertEqual(agent.get(["p"]), ["100"])

    def test_records_are_deleted_by_apply_and_under_a_lock(self) -> None:
        agent.apply([{"name": "gone/1", "text": "a", "if_version": 0}, {"name": "gone/2", "text": "b"}])
        with self.assertRaisesRegex(AgentError, "^failed_precondition"):
            agent.apply([{"name": "gone/1", "delete": True, "if_version": 2}])
        self.assertEqual(agent.apply([{"name": "gone/1", "delete": True, "if_version": 1}]), {"gone/1": None})
        agent.update({"exclusive": ["gone/2"]}, lambda grant: grant.delete("gone/2"))
        self.assertEqual(list(agent.names("gone/")), [])

    def test_apply_returns_a_value_that_is_not_text(self) -> None:
        digest: Any = {"name": "digest/receipt", "bytes": "/wCc"}
        saved = agent.apply([{"name": "digest/balance", "add": 10}, digest])
        self.assertEqual(saved, {"digest/balance": "10", "digest/receipt": b"\xff\x00\x9c"})

    def test_the_socket_may_be_a_path(self) -> None:
        self.assertEqual(Agent(Path(SOCKET)).apply([{"name": "by path", "add": 1}]), {"by path": "1"})

    def test_a_timeout_may_be_endless(self) -> None:
        for timeout in math.inf, 1e30, 2**32 / 1000 + 0.01:  # the last is 10 ms in 32 bits
            with self.subTest(timeout):
                holder = agent.acquire({"exclusive": ["endless"]}, timeout)
                threading.Timer(0.2, holder.release).start()
                self.assertEqual(agent.get(["endless"], timeout), [None])
                agent.apply([{"name": "endless", "text": "1"}], retry_for=timeout, timeout=timeout)
                agent.update({"exclusive": ["endless"]}, lambda grant: grant.delete("endless"), timeout=timeout)
                with agent.acquire({"exclusive": ["endless"], "max_age_ms": 200}) as aging:
                    self.assertTrue(aging.lost.wait(timeout))

    def test_a_condition_that_is_false_null_or_empty_is_refused(self) -> None:
        put("guarded", "500")
        conditions: list[Any] = [{"if_exists": False}, {"if_exists": None}, {"if_version": None}, {"if_version": ""}]
        for condition in conditions + [{"at_least": None}, {"at_least": ""}, {"at_least": False}]:
            with self.subTest(condition), self.assert_fails("invalid_argument"):
                agent.apply([condition | {"name": "guarded", "add": -600}])
        with self.assert_fails("invalid_argument"):
            agent.apply([{"name": "guarded", "add": -600}], once="")
        with self.assert_fails("failed_precondition", "condition"):
            agent.apply([{"name": "guarded", "add": -600, "at_least": 0}])
        self.assertEqual(agent.get(["guarded"]), ["500"])
