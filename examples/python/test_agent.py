"""Tests the wrapper and the example against a local cluster."""

import contextlib
import itertools
import signal
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any
from unittest import mock

from lockledger_agent import Agent, AgentError, Change, Grant
from transfer import Refused, post

scratch = tempfile.TemporaryDirectory()
BINARY, CLUSTER = f"{scratch.name}/lockledger", f"{scratch.name}/c"
SOCKET = f"{CLUSTER}/worker/agent.sock"
agent = Agent(SOCKET)


class Program:
    """A lockledger command that has printed its first line."""

    def __init__(self, *args: str) -> None:
        self.process = subprocess.Popen([BINARY, *args], stdout=subprocess.PIPE, text=True)
        assert self.process.stdout
        self.ready = self.process.stdout.readline()
        assert self.ready, f"{args[0]} did not start"

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.process.send_signal(how)
        self.process.communicate()


def setUpModule() -> None:
    unittest.addModuleCleanup(scratch.cleanup)
    subprocess.run(["go", "build", "-o", BINARY, "../../cmd/lockledger"], check=True)
    unittest.addModuleCleanup(Program("up", "--dir", CLUSTER, "--witnesses", "3", "--shards", "2").stop)


def put(name: str, text: str) -> None:
    agent.update({"exclusive": [name]}, lambda grant: grant.set(name, text))


def suspended(seconds: float) -> contextlib.AbstractContextManager[object]:
    """Moves the boot clock on, as a suspend does, and leaves the monotonic one."""
    read = time.clock_gettime
    return mock.patch("time.clock_gettime", lambda clock: read(clock) + seconds * (clock == time.CLOCK_BOOTTIME))


class Deaf(Agent):
    """Loses the reply to each commit, and can then be out of reach."""

    gone = goes = False

    def call(self, method: str, body: object, timeout: float | None = None) -> Any:
        if self.gone:
            raise AgentError("unavailable", "gone")
        reply = super().call(method, body, timeout)
        if method in ("Commit", "Apply"):
            self.gone = self.goes
            raise AgentError("unknown", "no reply")
        return reply


class AgentTest(unittest.TestCase):
    def setUp(self) -> None:
        self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
        self.addCleanup(lambda: self.server.stop(signal.SIGKILL))

    def test_names_come_in_order_over_several_pages(self) -> None:
        names = [f"member/{n:04}" for n in range(1200)]
        for first in range(0, len(names), 200):
            with agent.acquire({"exclusive": names[first:][:200]}) as grant:
                for name in names[first:][:200]:
                    grant.set(name, "0")
                grant.commit()
        self.assertEqual(list(agent.names("member/")), names)

    def test_each_transfer_is_posted_once_though_the_agent_is_killed(self) -> None:
        put("payer", "1000")
        put("payee", "0")
        with ThreadPoolExecutor(8) as pool:
            deliveries = [pool.submit(post, agent, f"job-{n % 40}", "payer", "payee", n % 40 + 1) for n in range(80)]
            deliveries[10].result()
            self.server.stop(signal.SIGKILL)
            self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
        self.assertEqual({d.result() for d in deliveries}, {"posted", "already posted"})
        with self.assertRaisesRegex(Refused, '"payer"'):
            post(agent, "too much", "payer", "payee", 181)
        self.assertEqual(agent.get(["payer", "payee", "never written"]), ["180", "820", None])

    def test_a_transfer_from_p_to_p_writes_nothing(self) -> None:
        def transfer(grant: Grant) -> None:
            grant.set("p", "75")
            grant.set("p", "125")

        put("p", "100")
        with self.assertRaisesRegex(AgentError, 'invalid_argument: .*"p" is written twice'):
            agent.update({"exclusive": ["p", "p"], "once": "p to p"}, transfer)
        self.assertEqual(agent.get(["p"]), ["100"])

    def test_a_commit_without_a_reply_is_never_repeated_nor_reported_as_unsaved(self) -> None:
        def count(grant: Grant) -> None:
            grant.set("count", str(int(grant.text("count") or 0) + 1))

        deaf = Deaf(SOCKET)
        with self.assertRaisesRegex(AgentError, "^unknown"):
            deaf.update({"exclusive": ["count"]}, count)
        with self.assertRaisesRegex(AgentError, "^already_exists"):
            deaf.update({"exclusive": ["count"], "once": "second"}, count)
        deaf.goes = True
        with self.assertRaisesRegex(AgentError, "^unknown"):
            deaf.update({"exclusive": ["count"], "once": "third"}, count, retry_for=0.5)
        self.assertEqual(agent.get(["count"]), ["3"])

    def test_an_apply_without_a_reply_is_repeated_only_with_an_id(self) -> None:
        most: Change = {"name": "sum", "add": 2**62 - 1}
        with self.assertRaisesRegex(AgentError, "^unknown"):
            Deaf(SOCKET).apply([most])
        with self.assertRaisesRegex(AgentError, "^already_exists"):
            Deaf(SOCKET).apply([most], once="sum")
        self.assertEqual(agent.apply([{"name": "sum", "add": 1}]), {"sum": str(2**63 - 1)})

    def test_a_job_that_was_called_off_is_told_from_a_paid_one(self) -> None:
        pay: list[Change] = [{"name": "payee", "add": 1}]
        agent.apply(pay, once="went through")
        agent.update({"once": "called off"}, lambda _: None)
        for once in "went through", "called off":
            with self.assertRaisesRegex(AgentError, "^already_exists") as caught:
                agent.update({"once": once}, lambda _: None)
            self.assertEqual(caught.exception.called_off, once == "called off")
        with self.assertRaisesRegex(AgentError, "^invalid_argument"):
            agent.apply(pay, once="called off")

    def test_records_are_deleted_by_apply_and_under_a_lock(self) -> None:
        agent.apply([{"name": "gone/1", "text": "a", "if_version": 0}, {"name": "gone/2", "text": "b"}])
        with self.assertRaisesRegex(AgentError, "^failed_precondition"):
            agent.apply([{"name": "gone/1", "delete": True, "if_version": 2}])
        self.assertEqual(agent.apply([{"name": "gone/1", "delete": True, "if_version": 1}]), {"gone/1": None})
        agent.update({"exclusive": ["gone/2"]}, lambda grant: grant.delete("gone/2"))
        self.assertEqual(list(agent.names("gone/")), [])

    def test_a_grant_outlasts_its_hold_and_is_given_up_if_the_agent_hangs(self) -> None:
        with agent.acquire({"exclusive": ["long"], "hold_ms": 1000}) as grant:
            self.assertFalse(grant.lost.wait(1.5))
            with self.assertRaisesRegex(AgentError, "^failed_precondition"):
                agent.acquire({"shared": ["long"], "no_wait": True})
            self.server.process.send_signal(signal.SIGSTOP)
            self.assertTrue(grant.lost.wait(10))
            self.server.process.send_signal(signal.SIGCONT)

    def test_a_job_that_loses_its_grant_is_run_again_with_a_higher_token(self) -> None:
        tokens = []

        def job(grant: Grant) -> None:
            tokens.append(grant.token("slow"))
            grant.set("slow", f"run {len(tokens)}")
            if len(tokens) == 1:
                self.assertTrue(grant.lost.wait(10))

        agent.update({"exclusive": ["slow"], "max_age_ms": 1000}, job)
        self.assertLess(*tokens)
        self.assertEqual(agent.get(["slow"]), ["run 2"])

    def test_a_grant_that_is_reported_lost_is_never_committed(self) -> None:
        with agent.acquire({"exclusive": ["half"], "once": "half", "hold_ms": 60_000}) as grant:
            grant.set("half", "a job")
            grant.lost.set()  # as when Watch fails, while the agent still holds the locks
            with self.assertRaisesRegex(AgentError, "^aborted"):
                grant.commit()
        self.assertEqual(agent.get(["half"]), [None])
        agent.update({"exclusive": ["half"], "once": "half"}, lambda grant: None)

    def test_a_watch_that_is_refused_is_opened_again_and_loses_nothing(self) -> None:
        watches = threading.Semaphore(0)

        class Full(Agent):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                if method != "Watch":
                    return super().call(method, body, timeout)
                watches.release()
                raise AgentError("unavailable", "the agent is full")

        with Full(SOCKET).acquire({"exclusive": ["unwatched"]}) as grant:
            self.assertTrue(watches.acquire(timeout=10) and watches.acquire(timeout=10))
            grant.commit()

    def test_a_grant_is_lost_as_soon_as_the_agent_dies(self) -> None:
        with agent.acquire({"exclusive": ["orphan"], "hold_ms": 60_000, "lease_ms": 60_000}) as grant:
            self.server.process.kill()
            self.assertTrue(grant.lost.wait(10))

    def test_a_job_that_ends_its_own_grant_is_not_run_again(self) -> None:
        runs = []

        def job(end: str) -> Callable[[Grant], None]:
            def run(grant: Grant) -> None:
                runs.append(end)
                grant.set("own", str(int(grant.text("own") or 0) + 10))
                with contextlib.suppress(AgentError):
                    getattr(grant, end)()

            return run

        agent.update({"exclusive": ["own"]}, job("commit"), retry_for=2)
        with self.assertRaisesRegex(AgentError, "^not_found"):
            agent.update({"exclusive": ["own"]}, job("release"), retry_for=2)
        with self.assertRaisesRegex(AgentError, "^unknown"):
            Deaf(SOCKET).update({"exclusive": ["own"]}, job("commit"), retry_for=2)
        self.assertEqual((runs, agent.get(["own"])), (["commit", "release", "commit"], ["20"]))

    def test_a_job_whose_body_has_not_run_spends_no_id(self) -> None:
        async def later(grant: Grant) -> None:
            grant.set("lazy", "1")

        def lazily(grant: Grant) -> Iterator[None]:
            grant.set("lazy", "1")
            yield

        jobs: list[Callable[[Grant], object]] = [later, lambda g: later(g), lazily]
        for job in jobs:
            with self.assertRaisesRegex(TypeError, "plain function"):
                agent.update({"exclusive": ["lazy"], "once": "lazy"}, job)
            with self.assertRaisesRegex(TypeError, "plain function"):
                agent.update({"shared": ["lazy"]}, job)
        agent.update({"exclusive": ["lazy"], "once": "lazy"}, lambda grant: grant.set("lazy", "2"))
        self.assertEqual(list(agent.update({"shared": ["lazy"]}, lambda g: (v for v in [g.text("lazy")]))), ["2"])

    def test_a_job_that_returns_a_generator_is_paid_once(self) -> None:
        paid = []

        def job(grant: Grant) -> Iterator[str]:
            paid.append(grant.token("listed/1"))
            return agent.names("listed/")

        put("listed/1", "1")
        self.assertEqual(list(agent.update({"exclusive": ["listed/1"], "once": "listed"}, job)), ["listed/1"])
        with self.assertRaisesRegex(AgentError, "^already_exists"):
            agent.update({"exclusive": ["listed/1"], "once": "listed"}, job)
        self.assertEqual(len(paid), 1)

    def test_a_listing_that_fails_does_not_fail_the_job_that_returns_it(self) -> None:
        names = agent.update({"once": "unlisted"}, lambda _: Agent(SOCKET + ".gone").names("listed/"))
        with self.assertRaisesRegex(AgentError, "^unavailable"):
            next(names)
        with self.assertRaisesRegex(AgentError, "^already_exists"):
            agent.update({"once": "unlisted"}, lambda _: None)

    def test_a_lazy_result_is_run_though_another_thread_has_begun_it(self) -> None:
        names, begun = ["pooled/1", "pooled/2"], threading.Event()

        def job(grant: Grant) -> Iterator[None]:
            def leg(name: str) -> None:
                grant.set(name, name[-1])
                begun.set()
                time.sleep(0.2)

            rest = pool.map(leg, names)
            begun.wait()
            return rest

        def reads_back(grant: Grant) -> Iterator[object]:
            list(pool.map(grant.set, names, "34"))
            return (agent.get([name], timeout=20) for name in names)

        def follows_up(grant: Grant) -> Iterator[int]:
            grant.set(names[0], "5")
            return pool.map(int, ["bounces"])

        with ThreadPoolExecutor(1) as pool:
            self.assertRaises(ValueError, list, agent.update({"exclusive": names}, follows_up))
            self.assertEqual(agent.get(names), ["5", None])
            agent.update({"exclusive": names}, job)
            self.assertEqual(agent.get(names), ["1", "2"])
            self.assertEqual(list(agent.update({"exclusive": names}, reads_back)), [["3"], ["4"]])

    def test_an_iterator_that_runs_none_of_the_job_is_returned_unread(self) -> None:
        routes = itertools.permutations("abc")
        self.assertIs(agent.update({"shared": ["routes"]}, lambda _: routes), routes)

    def test_only_an_iterator_can_end_a_lazy_result(self) -> None:
        class Cursor:
            def __init__(self) -> None:
                self.rows = iter(["stopped/1", "stopped/2"])

            def __iter__(self) -> Iterator[str]:
                return self

            def __next__(self) -> str:
                return next(self.rows)

        def deliver(*amounts: str) -> None:
            left = iter(amounts)
            agent.update({"exclusive": list(Cursor())}, lambda g: map(lambda name: g.set(name, next(left)), Cursor()))

        with self.assertRaisesRegex(RuntimeError, "StopIteration"):
            deliver("1")
        self.assertEqual(agent.get(list(Cursor())), [None, None])
        deliver("1", "2")
        self.assertEqual(agent.get(list(Cursor())), ["1", "2"])
        with mock.patch.object(Cursor, "__next__", lambda cursor: next(cursor.rows)):
            self.assertEqual(list(agent.update({"shared": ["stopped/1"]}, lambda _: map(len, Cursor()))), [9, 9])
            deliver("3", "4")

    def test_a_lazy_result_is_run_under_the_locks(self) -> None:
        def lazily(grant: Grant) -> Iterator[None]:
            grant.set("helper", "1")
            yield

        jobs: dict[str, Callable[[Any], object]] = {
            "helper": lambda g: lazily(g),
            "expression": lambda g: (g.set(name, "1") for name in ["expression"]),
            "map": lambda g: map(g.set, ["map"], ["1"]),
            "accumulate": lambda g: itertools.accumulate(["accumulate", "1"], g.set),
            "takewhile": lambda g: itertools.takewhile(lambda name: g.set(name, "1"), ["takewhile"]),
        }
        for name, job in jobs.items():
            agent.update({"exclusive": [name], "once": name}, job)
            with self.assertRaisesRegex(AgentError, "^already_exists"):
                agent.update({"exclusive": [name], "once": name}, job)
        self.assertEqual(agent.get(list(jobs)), ["1"] * len(jobs))
        self.assertEqual(list(agent.update({"shared": ["map"]}, lambda g: (g.lost.is_set() for _ in "x"))), [False])

        def reads(grant: Grant) -> Iterator[bool]:
            yield grant.lost.is_set()

        self.assertEqual(list(agent.update({"shared": ["map"]}, lambda g: reads(g))), [False])

    def test_a_lazy_result_that_fails_spends_no_id(self) -> None:
        def job(grant: Grant) -> Iterator[None]:
            return map(lambda name: grant.set(name, str(1 / int(name))), "10")

        with self.assertRaises(ZeroDivisionError):
            agent.update({"exclusive": ["1", "0"], "once": "1/0"}, job)
        self.assertEqual(agent.get(["1"]), [None])
        agent.update({"once": "1/0"}, lambda _: None)

    def test_a_job_that_has_committed_is_not_refused_and_its_late_write_raises(self) -> None:
        def late(grant: Grant) -> Iterator[None]:
            grant.set("too late", "1")
            yield

        def job(grant: Grant) -> Iterator[None]:
            grant.commit()
            return late(grant)

        rest = agent.update({"exclusive": ["too late"], "once": "too late"}, job)
        with self.assertRaisesRegex(ValueError, "after the grant has ended"):
            next(rest)

    def test_a_write_that_races_with_the_commit_is_saved(self) -> None:
        class Overtaken(list[Change]):
            def append(self, write: Change) -> None:
                commit.start()
                commit.join(0.5)
                super().append(write)

        with agent.acquire({"exclusive": ["raced"]}) as grant:
            commit = threading.Thread(target=grant.commit)
            grant._writes = Overtaken()
            grant.set("raced", "1")
            commit.join()
        self.assertEqual(agent.get(["raced"]), ["1"])

    def test_the_time_of_a_suspend_counts(self) -> None:
        with agent.acquire({"exclusive": ["asleep"], "hold_ms": 60_000}) as grant, suspended(70):
            self.assertTrue(grant.lost.is_set())
            self.assertEqual(grant.remaining(), 0)

    def test_a_job_that_has_seen_no_loss_is_committed_while_the_agent_holds_on(self) -> None:
        with agent.acquire({"exclusive": ["busy"], "hold_ms": 60_000}) as grant, suspended(10):
            grant.set("busy", "whole")
            grant.commit()
        self.assertEqual(agent.get(["busy"]), ["whole"])

    def test_an_event_that_was_taken_before_a_suspend_shows_the_loss(self) -> None:
        with agent.acquire({"exclusive": ["asleep"], "hold_ms": 60_000}) as grant:
            lost = grant.lost
            with suspended(70):
                self.assertTrue(lost.wait(0))

    def test_no_retry_is_made_once_the_id_may_be_forgotten(self) -> None:
        class Sleeper(Deaf):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                try:
                    return super().call(method, body, timeout)
                except AgentError:
                    sleeps.enter_context(suspended(2 * 3600))
                    raise

        # A retry that reached the cluster would be told already_exists: here the id is still known.
        with contextlib.ExitStack() as sleeps, self.assertRaisesRegex(AgentError, "^unknown"):
            Sleeper(SOCKET).apply([{"name": "late", "add": 1}], once="late apply", retry_for=86_400)
        with contextlib.ExitStack() as sleeps, self.assertRaisesRegex(AgentError, "^unknown"):
            Sleeper(SOCKET).update({"exclusive": ["late"], "once": "late update"}, lambda _: None, retry_for=86_400)

    def test_the_time_of_day_neither_fails_a_job_nor_hides_its_age(self) -> None:
        class Late(Deaf):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                reply = super().call(method, body, timeout)
                if method == "Stamp" and agent.get([name]) == ["1"]:
                    clocks.enter_context(suspended(2 * 3600))
                return reply

        for off in -86_400, 86_400:
            name = f"clock {off}"
            with contextlib.ExitStack() as clocks, self.assertRaisesRegex(AgentError, "^unknown"):
                clocks.enter_context(mock.patch("time.time", return_value=time.time() + off))
                agent.apply([{"name": "clock", "add": 1}], once=f"first {name}")
                Late(SOCKET).apply([{"name": name, "add": 1}], once=name, retry_for=86_400)
        self.assertEqual(agent.get(["clock"]), ["2"])

    def test_the_agent_is_reached_on_tcp_with_its_token(self) -> None:
        tcp = Program("agent", "--profile", f"{CLUSTER}/worker", "--listen", "127.0.0.1:0")
        self.addCleanup(tcp.stop)
        at = ("127.0.0.1", int(tcp.ready.split(":")[-1]))
        token = Path(CLUSTER, "worker/agent.token").read_text().strip()
        self.assertEqual(Agent(at, token).get(["never written"]), [None])
        with self.assertRaisesRegex(AgentError, "^unauthenticated"):
            Agent(at, "wrong").get(["never written"])
