"""A job that writes or has an id must set, delete or keep each of its exclusive records."""

import contextlib
from collections.abc import Callable

from lockledger import Grant, Locks

from .rig import SOCKET, AgentTest, Deaf, agent, never, put

LEFT_OUT = "set, delete or keep each.*left out 'half/payee', so no record was written$"


def post_half(grant: Grant) -> None:
    """Sets the payer, and hides the StopIteration that it meets at the payee."""
    amounts = iter(["-25"])
    list(map(lambda name: grant.set(name, next(amounts)), ["half/payer", "half/payee"]))


class WholeTest(AgentTest):
    def test_half_a_job_is_not_saved_and_its_id_is_marked_as_failed(self) -> None:
        def deletes(grant: Grant) -> None:
            grant.delete("half/payer")

        def commits(grant: Grant) -> None:
            post_half(grant)
            grant.commit()

        def releases(grant: Grant) -> None:
            with grant:
                commits(grant)

        def hides_the_refusal(grant: Grant) -> None:
            with contextlib.suppress(TypeError):
                commits(grant)

        put("half/payer", "100")
        names = ["half/payer", "half/payee"]
        jobs: list[Callable[[Grant], None]] = [post_half, deletes, commits, releases, hides_the_refusal]
        for job in jobs:
            for caller in agent, Deaf(SOCKET):
                locks: Locks = {"exclusive": names, "once": f"half {job.__name__} {type(caller).__name__}"}
                with self.subTest(locks["once"]):
                    with self.assertRaisesRegex(TypeError, LEFT_OUT):
                        caller.update(locks, job)
                    with self.assert_fails("failed_precondition", "job-failed"):
                        agent.update(locks, never)
            with self.subTest(job.__name__), self.assertRaisesRegex(TypeError, LEFT_OUT):
                agent.update({"exclusive": names}, job)
        self.assertEqual(agent.get(names), ["100", None])

    def test_a_job_is_saved_if_it_accounts_for_each_record_or_has_no_write_and_no_id(self) -> None:
        def job(grant: Grant) -> None:
            grant.set("whole/set", "1")
            grant.delete("whole/deleted")
            grant.keep("whole/kept")

        names = ["whole/set", "whole/deleted", "whole/kept"]
        agent.apply([{"name": name, "text": "old"} for name in names])
        agent.update({"exclusive": names}, lambda _: None)
        agent.update({"exclusive": names, "once": "declines"}, lambda grant: list(map(grant.keep, names)))
        agent.update({"exclusive": names, "shared": ["whole/read"], "once": "whole"}, job)
        self.assertEqual(agent.get(names), ["1", None, "old"])
        agent.apply([{"name": "whole/kept", "text": "not written since", "if_version": 1}])

    def test_a_grant_of_acquire_need_not_keep(self) -> None:
        with agent.acquire({"exclusive": ["own/set", "own/guard"]}) as grant:
            grant.set("own/set", "1")
            grant.commit()
        self.assertEqual(agent.get(["own/set"]), ["1"])

    def test_a_job_that_stops_for_a_lost_grant_is_run_again(self) -> None:
        def job(grant: Grant) -> None:
            runs.append(grant.token("stops/a"))
            grant.set("stops/a", "1")
            if len(runs) > 1 or not grant.lost.wait(30):
                grant.set("stops/b", "1")

        runs: list[int] = []
        agent.update({"exclusive": ["stops/a", "stops/b"], "once": "stops", "max_age_ms": 1000}, job)
        self.assertEqual(agent.get(["stops/a", "stops/b"]), ["1", "1"])
        self.assertGreater(len(runs), 1)

    def test_a_wrong_keep_saves_nothing_and_spends_no_id(self) -> None:
        def job(grant: Grant) -> None:
            grant.set("wrong/a", "1")
            with contextlib.suppress(KeyError):
                grant.keep(kept)

        locks: Locks = {"exclusive": ["wrong/a"], "once": "wrong keep"}
        for kept in "wrong/a", "wrong/not held":
            with self.subTest(kept), self.assert_fails("invalid_argument"):
                agent.update(locks, job)
        self.assertIsNone(agent.update(locks, lambda grant: grant.keep("wrong/a")))
