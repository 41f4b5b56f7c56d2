"""Keeping, losing and ending a grant."""

import contextlib
import signal
import threading
from collections.abc import Callable

from lockledger import Agent, AgentError, Change, Grant, wire

from .rig import SOCKET, AgentTest, Deaf, agent, suspended


class GrantsTest(AgentTest):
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

    def test_a_job_is_run_again_under_the_locks_that_were_asked_for(self) -> None:
        names, runs = ["asked/1", "asked/2"], []

        def job(grant: Grant) -> None:
            runs.append(grant.token("asked/2"))
            if len(runs) == 1:
                names.pop()
                grant.lost.set()

        agent.update({"exclusive": names}, job)
        self.assertEqual(len(runs), 2)

    def test_a_job_that_hides_the_refusal_of_one_of_its_steps_is_not_committed(self) -> None:
        agent.call("Apply", {"changes": [{"name": "no text", "bytes": "/w=="}]})
        for read, name in (Grant.text, "not held"), (Grant.token, "not held"), (Grant.text, "no text"):

            def job(grant: Grant) -> None:
                grant.set("hiding", "debit")
                with contextlib.suppress(KeyError, ValueError):
                    read(grant, name)

            with self.assert_fails("invalid_argument"):
                agent.update({"exclusive": ["hiding", "no text"], "once": "hiding"}, job)
        self.assertEqual(agent.get(["hiding"]), [None])

    def test_a_signal_handler_that_ends_the_grant_during_its_commit_does_not_hang(self) -> None:
        source = """
            import signal

            class Alarmed(Agent):
                def call(self, method, body, timeout=None):
                    if method == "Commit":
                        signal.raise_signal(signal.SIGALRM)
                    return agent.call(method, body, timeout)

            def watchdog(*_):
                try:
                    grant.mark_failed()
                except AgentError as error:
                    print(error.code)

            signal.signal(signal.SIGALRM, watchdog)
            grant = Alarmed("").acquire({"exclusive": ["alarmed"], "once": "alarmed"})
            grant.set("alarmed", "saved")
            grant.commit()
            print(*agent.get(["alarmed"]))
        """
        self.assertEqual(self.output_of(source), "unknown\nsaved")

    def test_a_grant_that_is_reported_lost_is_never_committed(self) -> None:
        with agent.acquire({"exclusive": ["half"], "once": "half", "hold_ms": 60_000}) as grant:
            grant.set("half", "a job")
            grant.lost.set()  # as when its time runs out, while the agent still holds the locks
            with self.assertRaisesRegex(AgentError, "^aborted"):
                grant.commit()
        self.assertEqual(agent.get(["half"]), [None])
        agent.update({"exclusive": ["half"], "once": "half"}, lambda grant: grant.keep("half"))

    def test_a_renew_that_gets_no_answer_is_sent_again_and_loses_nothing(self) -> None:
        relay = self.relay(
            lambda kind, body: None if relay.kinds.count(wire.RENEW) == 1 and kind == wire.RENEW else body
        )
        with Agent(relay.path).acquire({"exclusive": ["stuck"], "hold_ms": 10_000, "lease_ms": 15_000}) as grant:
            while relay.kinds.count(wire.RENEW) < 2:
                self.assertFalse(grant.lost.wait(0.05))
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
