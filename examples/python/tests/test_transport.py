"""Whose an error is, what it says was written, and what calls take from their process."""

import asyncio
import signal
import socket
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from lockledger import Agent, AgentError, Change, Grant, wire
from lockledger.attempts import Attempts

from .relay import CUT
from .rig import CLUSTER, SOCKET, AgentTest, Program, agent, never, scratch

ADD: list[Change] = [{"name": "unsent", "add": 1}]


class TransportTest(AgentTest):
    def interrupt(self, call: Callable[[], object], error: BaseException) -> None:
        """Checks that call ends with the very error that a signal handler raises into it."""

        def handler(*_: object) -> None:
            raise error

        self.addCleanup(signal.signal, signal.SIGALRM, signal.signal(signal.SIGALRM, handler))
        signal.setitimer(signal.ITIMER_REAL, 0.1)
        with self.assertRaises(BaseException) as caught:
            call()
        self.assertIs(caught.exception, error)

    def test_what_a_signal_handler_raises_ends_the_wait(self) -> None:
        errors = TimeoutError(), ConnectionResetError(104, ""), ValueError(), AgentError("unavailable", "its own")
        with agent.acquire({"exclusive": ["awaited"], "max_age_ms": 20_000}):
            for error in errors:
                self.interrupt(lambda: agent.update({"exclusive": ["awaited"]}, never), error)
        self.assertEqual(agent.get(["awaited"]), [None])

    def test_a_commit_that_a_signal_handler_ends_stays_unknown(self) -> None:
        grant = agent.acquire({"exclusive": ["interrupted"]})
        self.server.process.send_signal(signal.SIGSTOP)
        self.interrupt(grant.commit, AgentError("aborted", "its own"))
        self.server.process.send_signal(signal.SIGCONT)
        with self.assert_fails("unknown"):
            grant.commit()

    def test_what_a_job_raises_is_passed_on(self) -> None:
        def job(_: Grant) -> None:
            raise errors.pop()

        errors = [AgentError("unknown", "its own"), AgentError("aborted", "its own"), TimeoutError("its own")]
        for _ in range(3):
            with self.assertRaisesRegex(Exception, "its own"):
                agent.update({"exclusive": ["raises"], "once": "raises"}, job)

    def test_a_timeout_ends_the_wait(self) -> None:
        with agent.acquire({"exclusive": ["timed"], "max_age_ms": 20_000}):
            with self.assert_fails("unavailable"):
                agent.update({"exclusive": ["timed"]}, never, timeout=0.2)
            with self.assert_fails("unknown"):
                agent.apply([{"name": "timed", "add": 1}], "timed", timeout=1)

    def test_pauses_grow_while_a_job_is_refused(self) -> None:
        with mock.patch("lockledger.agent.time") as time, self.assertRaises(StopIteration):
            time.sleep.side_effect = [None] * 9
            Agent(SOCKET + ".gone").apply(ADD)
        pauses = [call.args[0] for call in time.sleep.call_args_list]
        self.assertLessEqual(pauses[0], 0.1)
        self.assertTrue(all(1 <= pause <= 2 for pause in pauses[5:]), pauses)

    def test_a_write_is_unknown_only_once_it_has_left(self) -> None:
        with self.assert_fails("unavailable"):
            Agent(SOCKET + ".gone").apply(ADD, retry_for=0)
        with socket.socket(socket.AF_UNIX) as mute:
            mute.bind(f"{scratch.name}/mute")
            with self.assert_fails("unavailable"):
                Agent(mute.getsockname()).apply(ADD, retry_for=0)
            mute.listen()
            for _ in range(2):
                threading.Thread(target=lambda: mute.accept()[0].close()).start()
            with self.assert_fails("unavailable"):
                Agent(mute.getsockname()).apply(ADD, retry_for=0)
        relay = self.relay(lambda kind, body: CUT if kind == wire.APPLY else body)
        with self.assert_fails("unknown"):
            Agent(relay.path).apply(ADD)
        self.assertEqual(relay.kinds.count(wire.APPLY), 1)

    def test_the_agent_is_reached_on_tcp_with_its_token_which_no_error_shows(self) -> None:
        tcp = Program("agent", "--profile", f"{CLUSTER}/worker", "--listen", "127.0.0.1:0")
        self.addCleanup(tcp.stop)
        at = ("localhost", int(tcp.ready.split(":")[-1]))
        token = Path(CLUSTER, "worker/agent.token").read_text()
        self.assertEqual(Agent(at, token).get(["never written"]), [None])
        with self.assert_fails("unauthenticated"):
            Agent(at, "wrong").get(["never written"])
        for mangled in token + token, token.strip() + "\N{SNOWMAN}":
            with self.assertRaises(ValueError) as caught:
                Agent(at, mangled).apply(ADD)
            self.assertNotIn(token.strip(), "".join(traceback.format_exception(caught.exception)))

    def test_changes_on_tcp_skip_nothing_though_the_clock_is_ahead_by_less_than_a_trip(self) -> None:
        class Far(Agent):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                time.sleep(0.5)
                return super().call(method, body, timeout)

        tcp = Program("agent", "--profile", f"{CLUSTER}/worker", "--listen", "127.0.0.1:0")
        self.addCleanup(tcp.stop)
        far = Far(("127.0.0.1", int(tcp.ready.split(":")[-1])), Path(CLUSTER, "worker/agent.token").read_text())
        with mock.patch("time.time", return_value=time.time() + 0.4):
            feed = far.changes("far/", progress=True)
        agent.apply([{"name": "far/a", "add": 1}], "far")
        self.assertEqual([commit.once for commit in agent.changes("far/", next(feed).cursor, until_now=True)], ["far"])

    def test_waiters_leave_a_holder_the_files_to_work_and_commit(self) -> None:
        source = """
            import resource
            from concurrent.futures import ThreadPoolExecutor
            resource.setrlimit(resource.RLIMIT_NOFILE, (128, 128))
            others = [open(os.devnull) for _ in range(64)]
            def job(grant):
                assert not grant.lost.is_set()
                runs.append(open(os.devnull).close())
                grant.set("hot", str(int(grant.text("hot") or agent.get(["cold"])[0] or 0) + 1))
            runs = []
            with ThreadPoolExecutor(100) as pool, agent.acquire({"exclusive": ["hot"]}) as first:
                jobs = [pool.submit(agent.update, {"exclusive": ["hot"], "hold_ms": 2000}, job, 0) for _ in range(100)]
                time.sleep(2)  # a hold, which must not count while a call waits for a file
                agent.get(["cold"])
                first.commit()
            print({job.exception() for job in jobs}, len(runs), agent.get(["hot"]))
        """
        self.assertEqual(self.output_of(source), "{None} 100 ['100']")

    def test_calls_that_wait_for_many_records_leave_a_holder_the_files_to_read(self) -> None:
        source = """
            import resource, threading
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
            for n in range(64):
                threading.Thread(target=agent.acquire, args=({"exclusive": [f"wanted/{n}"]},), daemon=True).start()
            time.sleep(0.5)
            print(agent.get(["rate"], timeout=20))
        """
        with agent.acquire({"exclusive": [f"wanted/{n}" for n in range(64)], "hold_ms": 60_000}):
            self.assertEqual(self.output_of(source), "[None]")

    def test_a_holder_can_read_a_record_that_its_waiters_would_share(self) -> None:
        source = """
            import resource, threading
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
            for _ in range(64):
                locks = {"exclusive": ["sought"], "shared": ["rate"]}
                threading.Thread(target=agent.acquire, args=(locks,), daemon=True).start()
            time.sleep(0.5)
            print(agent.get(["rate"], timeout=20))
        """
        with agent.acquire({"exclusive": ["sought"], "hold_ms": 60_000}):
            self.assertEqual(self.output_of(source), "[None]")

    def test_more_waiters_than_files_keep_their_order(self) -> None:
        source = """
            import resource
            from concurrent.futures import ThreadPoolExecutor
            resource.setrlimit(resource.RLIMIT_NOFILE, (32, 32))
            runs = []
            with ThreadPoolExecutor(100) as pool, agent.acquire({"exclusive": ["ordered"], "hold_ms": 20_000}):
                for n in range(100):
                    pool.submit(agent.update, {"exclusive": ["ordered"]}, lambda _, n=n: runs.append(n))
                    time.sleep(0.01)
            # The pool's threads may start late.
            print(len(runs), [n for place, n in enumerate(runs) if n - place > 16])
        """
        self.assertEqual(self.output_of(source), "100 []")

    def test_a_holder_can_read_a_record_that_its_waiting_reads_name(self) -> None:
        source = """
            import resource, threading
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
            with agent.acquire({"exclusive": ["read by all"]}):
                for _ in range(300):
                    threading.Thread(target=agent.get, args=(["read by all", "rate"],), daemon=True).start()
                time.sleep(0.5)
                print(agent.get(["rate"], timeout=20))
        """
        self.assertEqual(self.output_of(source), "[None]")

    def test_a_call_that_must_not_wait_gets_a_file_beside_waiters(self) -> None:
        source = """
            import resource, threading
            resource.setrlimit(resource.RLIMIT_NOFILE, (64, 64))
            for n in range(64):
                threading.Thread(target=agent.acquire, args=({"exclusive": [f"taken/{n}"]},), daemon=True).start()
            time.sleep(0.5)
            with agent.acquire({"exclusive": ["untaken"], "no_wait": True}, timeout=20) as grant:
                print(grant.text("untaken"))
        """
        with agent.acquire({"exclusive": [f"taken/{n}" for n in range(64)], "hold_ms": 60_000}):
            self.assertEqual(self.output_of(source), "None")

    def test_the_time_for_retries_counts_from_the_first_failure(self) -> None:
        failures = [AgentError("unavailable", "the agent has restarted")]

        async def attempt() -> str:
            if failures:
                time.sleep(1.1)
                raise failures.pop()
            return "done"

        self.assertEqual(asyncio.run(Attempts(False, 1, None).run(attempt, asyncio.sleep)), "done")

    def test_more_holders_than_files_all_commit(self) -> None:
        source = """
            import resource, socket
            from concurrent.futures import ThreadPoolExecutor
            resource.setrlimit(resource.RLIMIT_NOFILE, (32, 32))
            socket.setdefaulttimeout(0.0001)
            grants = [agent.acquire({"exclusive": [f"many/{n}"]}) for n in range(50)]
            with ThreadPoolExecutor(50) as pool:
                print(set(pool.map(Grant.commit, grants)))
        """
        self.assertEqual(self.output_of(source), "{None}")

    def test_a_call_can_be_made_as_the_program_exits(self) -> None:
        self.output_of("import atexit; atexit.register(agent.apply, [{'name': 'at exit', 'add': 1}])")
        self.output_of(
            """
            import atexit, threading
            def refuse(_):
                raise RuntimeError("can't create new thread at interpreter shutdown")  # as from Python 3.12
            threading.Thread.start = refuse
            atexit.register(agent.apply, [{'name': 'at exit', 'add': 1}])
            """
        )
        self.assertEqual(agent.get(["at exit"]), ["2"])
