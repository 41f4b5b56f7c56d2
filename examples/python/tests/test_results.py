"""A job is over when it returns, and its result is plain data."""

import itertools
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import Future
from datetime import date, datetime
from decimal import Decimal
from typing import Any
from unittest import mock
from urllib.parse import urlsplit

from lockledger import Agent, AgentError, Grant, Locks

from .rig import SOCKET, AgentTest, Deaf, agent, never


class ResultsTest(AgentTest):
    def assert_failed(self, locks: Locks) -> None:
        """Checks that no record was written, and that a repeat is neither run nor told that it is done."""
        self.assertEqual(set(agent.get(locks["exclusive"])), {None})
        with self.assert_fails("failed_precondition", "job-failed"):
            agent.update(locks, never)

    def test_plain_data_is_returned_as_it_is(self) -> None:
        deep: list[Any] = []
        for _ in range(100_000):
            deep = [deep]
        result: list[object] = [None, True, 1, 0.5, "a", b"b", Decimal(1), date.today(), datetime.now()]
        result += [{(1,): {frozenset()}}, deep, result]

        def job(grant: Grant) -> object:
            grant.keep("plain")
            return result

        self.assertIs(agent.update({"exclusive": ["plain"], "once": "plain"}, job), result)
        with self.assert_fails("already_exists"):
            agent.acquire({"exclusive": ["plain"], "once": "plain"})

    def test_any_other_result_is_never_run_and_fails_its_job(self) -> None:
        ran: list[object] = []

        class Rows(list[int]):
            def __iter__(self) -> Iterator[int]:
                ran.append("__iter__")
                return iter([])

        class Disguised:
            def __getattribute__(self, name: str) -> Any:
                ran.append(name)
                return list

        async def rows() -> AsyncIterator[None]:
            ran.append("async generator")
            yield

        results: dict[str, Callable[[], object]] = {
            "generator": lambda: (n for n in map(ran.append, "ab")),
            "map": lambda: map(ran.append, "ab"),
            "wrapped map": lambda: itertools.chain(map(ran.append, "ab")),
            "async generator": rows,
            "listing": lambda: agent.names("lazy/"),
            "future": Future,
            "function": lambda: ran.append,
            "subclass": Rows,
            "named tuple": lambda: urlsplit(""),
            "disguised": Disguised,
            "deep value": lambda: [1, {"a": (2, [map(ran.append, "ab")])}],
            "key": lambda: {map(ran.append, "ab"): 1},
            "member": lambda: {frozenset([map(ran.append, "ab")])},
        }

        def job(grant: Grant) -> object:
            if sets:
                grant.set("lazy/a", "75")
            return results[kind]()

        for kind, sets in itertools.product(results, (False, True)):
            with self.subTest(kind, sets=sets):
                locks: Locks = {"exclusive": ["lazy/a", "lazy/b"], "once": f"{kind} {sets}"}
                with self.assertRaisesRegex(TypeError, "plain data.*no record was written$"):
                    agent.update(locks, job)
                self.assert_failed(locks)
        with self.assertRaisesRegex(TypeError, "plain data"):
            agent.update({"exclusive": ["lazy/a"]}, job)
        self.assertEqual((ran, agent.get(["lazy/a"])), ([], [None]))

    def test_a_refused_job_is_not_run_again_though_its_mark_is_lost(self) -> None:
        def job(grant: Grant) -> object:
            runs.append(grant.token("unmarked"))
            return iter([])

        class Lapsing(Agent):
            def call(self, method: str, body: object, timeout: float | None = None) -> Any:
                if method == "MarkFailed" and lapses:
                    raise lapses.pop()
                return super().call(method, body, timeout)

        lapses = [AgentError("aborted", "the grant is lost")]
        for faulty in Deaf(SOCKET), Lapsing(SOCKET):
            runs: list[int] = []
            locks: Locks = {"exclusive": ["unmarked"], "once": type(faulty).__name__}
            with self.assertRaisesRegex(TypeError, "no record was written$"):
                faulty.update(locks, job)
            self.assertEqual(len(runs), 1)
            self.assert_failed(locks)
        lapses.append(AgentError("aborted", "the grant is lost"))
        with self.assertRaisesRegex(TypeError, "may not be marked as failed: aborted"):
            Lapsing(SOCKET).update({"exclusive": ["unmarked"], "once": "unmarked"}, job, retry_for=0)

    def test_a_job_that_cannot_run_or_raises_spends_no_id(self) -> None:
        async def later(grant: Grant) -> None:
            grant.set("unrun", "1")

        def lazily(grant: Grant) -> Iterator[None]:
            grant.set("unrun", "1")
            yield

        locks: Locks = {"exclusive": ["unrun"], "once": "unrun"}
        jobs: list[Callable[[Grant], object]] = [later, lazily]
        for job in jobs:
            with self.assertRaisesRegex(TypeError, "plain function"):
                agent.update(locks, job)
        with self.assertRaises(StopIteration):
            agent.update(locks, lambda grant: grant.set("unrun", next(iter(""))))
        agent.update(locks, lambda grant: grant.set("unrun", "2"))

    def test_a_write_after_the_job_has_returned_raises_and_is_not_saved(self) -> None:
        grants: list[Grant] = []
        errors: list[Exception] = []

        def leftover() -> None:
            try:
                grants[0].set("leftover", "1")
            except ValueError as error:
                errors.append(error)

        async def commit_late(grant: Grant, method: str) -> None:
            thread = threading.Thread(target=leftover)
            thread.start()
            thread.join()
            await commit(grant, method)

        commit = Grant._save
        with mock.patch.object(Grant, "_save", commit_late):
            agent.update({"exclusive": ["leftover"]}, grants.append)
        leftover()
        self.assertEqual((len(errors), agent.get(["leftover"])), (2, [None]))

    def test_a_job_that_has_committed_is_not_refused_and_its_late_write_raises(self) -> None:
        def late(grant: Grant) -> Iterator[None]:
            grant.set("too late", "1")
            yield

        def job(grant: Grant) -> Iterator[None]:
            grant.keep("too late")
            grant.commit()
            return late(grant)

        rest = agent.update({"exclusive": ["too late"], "once": "too late"}, job)
        with self.assertRaisesRegex(ValueError, "after the grant has ended"):
            next(rest)
