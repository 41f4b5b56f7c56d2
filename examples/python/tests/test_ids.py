"""Jobs with an id: repeats, dates and outcomes."""

import contextlib
from collections.abc import Callable
from datetime import datetime, timedelta, timezone
from typing import Any

from lockledger import Agent, AgentError, Change, Grant, Locks

from .rig import SOCKET, AgentTest, Deaf, agent, never, suspended


class IdsTest(AgentTest):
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

    def test_a_retry_learns_the_outcome_however_late_it_comes(self) -> None:
        class Sleeper(Deaf):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                try:
                    return super().call(method, body, timeout)
                except AgentError:
                    sleeps.enter_context(suspended(2 * 3600))
                    raise

        with contextlib.ExitStack() as sleeps, self.assert_fails("already_exists"):
            Sleeper(SOCKET).apply([{"name": "late", "add": 1}], once="late apply", retry_for=86_400)
        with contextlib.ExitStack() as sleeps, self.assert_fails("already_exists"):
            Sleeper(SOCKET).update(
                {"exclusive": ["late"], "once": "late update"}, lambda grant: grant.keep("late"), retry_for=86_400
            )
        with contextlib.ExitStack() as sleeps, self.assert_fails("already_exists"):
            Sleeper(SOCKET).apply([{"name": "late", "add": 1}], "late dated", 86_400, issued=datetime.now(timezone.utc))

    def test_a_date_reaches_the_cluster_from_every_call(self) -> None:
        calls: list[Callable[[datetime | str], object]] = [
            lambda issued: agent.apply([{"name": "dated", "add": 1}], "dated apply", issued=issued),
            lambda issued: agent.update(
                {"exclusive": ["dated"], "once": "dated update", "issued": issued}, lambda grant: grant.keep("dated")
            ),
            lambda issued: agent.call_off("dated call-off", issued=issued),
        ]
        now = datetime.now(timezone(timedelta(hours=9)))
        for call in calls:
            with self.assert_fails("out_of_range", "too-early"):
                call(now + timedelta(hours=1))
            with self.assertRaisesRegex(ValueError, "time zone"):
                call(datetime.now())
            call(now)
        with self.assert_fails("already_exists"):
            calls[0](now.isoformat())

    def test_too_old_is_final_and_hides_no_unanswered_write(self) -> None:
        class Forgetful(Agent):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                raise errors.pop(0)

        too_old = AgentError("deadline_exceeded", "too old", "too-old")
        errors = [too_old, AgentError("unknown", "no reply"), too_old]
        for outcome in ("deadline_exceeded", "too-old"), ("unknown", ""):
            with self.assert_fails(*outcome):
                Forgetful(SOCKET).apply([{"name": "old", "add": 1}], "old", issued="2020-01-01T00:00:00Z")
        self.assertEqual(errors, [])

    def test_a_job_that_was_called_off_is_told_from_a_paid_one(self) -> None:
        pay: list[Change] = [{"name": "called off", "add": 1}]
        agent.apply(pay, once="went through")
        with self.assert_fails("already_exists"):
            agent.call_off("went through")
        with self.assert_fails("unknown"):
            Deaf(SOCKET).call_off("called off", retry_for=0)
        agent.call_off("called off")
        with self.assert_fails("failed_precondition", "called-off"):
            agent.apply(pay, once="called off")
        with self.assertRaises(AgentError) as caught:
            agent.update({"exclusive": ["called off"], "once": "called off"}, never)
        self.assertTrue(caught.exception.called_off)
        self.assertEqual(agent.get(["called off"]), ["1"])

    def test_another_ids_answer_inside_a_job_is_not_taken_for_the_jobs_own(self) -> None:
        fee: list[Change] = [{"name": "fees", "add": 1}]
        agent.apply(fee, "inner paid")
        agent.apply([{"name": "other fees", "add": 1}], "inner reused")
        agent.call_off("inner off")
        with agent.acquire({"once": "inner failed"}) as grant:
            grant.mark_failed()
        locks: Locks = {"exclusive": ["outer"], "once": "outer"}
        for inner in "paid", "reused", "off", "failed":
            with self.subTest(inner), self.assertRaisesRegex(RuntimeError, "another id") as caught:
                agent.update(locks, lambda _: agent.apply(fee, f"inner {inner}"))
            self.assertIsInstance(caught.exception.__cause__, AgentError)
        with self.assert_fails("already_exists"):  # a job without an id has no answer of its own
            agent.update({"exclusive": ["outer"]}, lambda _: agent.apply(fee, "inner paid"))

        def commits(grant: Grant) -> None:
            grant.keep("outer")
            grant.commit()
            grant.mark_failed()

        with self.assert_fails("already_exists"):  # its own grant's answer
            agent.update(locks, commits)

    def test_an_id_alone_is_marked_done_and_never_updated(self) -> None:
        with self.assert_fails("invalid_argument"):
            agent.update({"once": "alone"}, never)
        with agent.acquire({"once": "alone"}) as grant:
            grant.mark_done()
            with self.assert_fails("already_exists"):
                grant.mark_failed()
        with self.assert_fails("already_exists"):
            agent.acquire({"once": "alone"})

    def test_a_job_may_mark_itself_as_failed(self) -> None:
        def job(grant: Grant) -> None:
            grant.set("gave up", "1")
            with self.assert_fails("invalid_argument"):
                grant.mark_done()
            grant.mark_failed()

        locks: Locks = {"exclusive": ["gave up"], "once": "gave up"}
        for deliver in job, never:
            with self.assert_fails("failed_precondition", "job-failed"):
                agent.update(locks, deliver)
        self.assertEqual(agent.get(["gave up"]), [None])
