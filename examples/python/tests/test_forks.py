"""A grant belongs to the process that took it."""

import multiprocessing
import os
import socket
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

from lockledger import Grant, Locks

from .rig import AgentTest, agent


def in_child(work: Callable[[], object]) -> str:
    """Returns the name of the exception that work raises in a forked child."""

    def run() -> None:
        try:
            work()
        except Exception as error:
            outcome.put(type(error).__name__)
        else:
            outcome.put("none")

    context = multiprocessing.get_context("fork")
    outcome: "multiprocessing.SimpleQueue[str]" = context.SimpleQueue()
    child = context.Process(target=run)
    child.start()
    child.join()
    return outcome.get()


class ForksTest(AgentTest):
    def test_every_use_in_a_child_raises_and_leaves_the_grant_to_its_owner(self) -> None:
        with agent.acquire({"exclusive": ["forked"], "once": "forked"}) as grant:
            lost = grant.lost
            uses: list[Callable[[], object]] = [
                *(grant.commit, grant.release, grant.remaining, grant.__enter__, lost.is_set, lost.set),
                lambda: lost.wait(0),
                lambda: grant.lost,
                lambda: grant.text("forked"),
                lambda: grant.token("forked"),
                lambda: grant.set("forked", "child"),
                lambda: grant.delete("forked"),
                lambda: grant.mark_done(),
                lambda: grant.mark_failed(),
            ]
            self.assertEqual([in_child(use) for use in uses], ["RuntimeError"] * len(uses))
            self.assertEqual(in_child(lambda: agent.update({"exclusive": ["child's own"]}, Grant.commit)), "none")
            self.assertRaisesRegex(RuntimeError, "another process", grant.mark_done)
            grant.set("forked", "parent")
            self.assertRaisesRegex(RuntimeError, "another process", grant.commit)
            grant.mark_failed()  # it is still the owner's to end
        self.assertEqual(agent.get(["forked"]), [None])

    def test_a_job_that_commits_by_itself_saves_no_half(self) -> None:
        def job(grant: Grant) -> None:
            grant.set("own/a", "75")
            in_child(lambda: grant.set("own/b", "25"))
            grant.commit()

        with self.assertRaisesRegex(RuntimeError, "another process"):
            agent.update({"exclusive": ["own/a", "own/b"]}, job)
        self.assertEqual(agent.get(["own/a", "own/b"]), [None, None])

    def test_a_job_whose_child_was_refused_is_not_committed(self) -> None:
        def forks(grant: Grant) -> None:
            grant.set("half/a", "75")
            in_child(lambda: grant.set("half/b", "25"))

        def pickles(grant: Grant) -> None:
            grant.set("half/a", "75")
            with ProcessPoolExecutor(1) as pool:
                pool.submit(grant.set, "half/b", "25").exception()

        for job in forks, pickles:
            locks: Locks = {"exclusive": ["half/a", "half/b"], "once": job.__name__}
            with self.assertRaisesRegex(RuntimeError, "another process"):
                agent.update(locks, job)
            self.assertEqual(agent.get(locks["exclusive"]), [None, None])
            with self.assert_fails("failed_precondition", "job-failed"):
                agent.acquire(locks)

    def test_a_child_that_exits_or_returns_from_the_job_ends_nothing(self) -> None:
        source = """
            def job(grant):
                for leave in sys.exit, None:
                    if os.fork() == 0:
                        return leave and leave()
                    os.wait()
                grant.set("exits", "whole")
            try:
                agent.update({"exclusive": ["exits"], "once": "exits"}, job, retry_for=0)
            except RuntimeError:
                print("the child is refused")
        """
        self.assertEqual(self.output_of(source), "the child is refused")
        self.assertEqual(agent.get(["exits"]), ["whole"])

    def test_a_child_keeps_none_of_its_parents_sockets(self) -> None:
        def sockets() -> None:
            for entry in list(os.scandir("/proc/self/fd")):
                if int(entry.name) > 2 and "socket:" in os.path.realpath(entry.path):
                    with socket.socket(fileno=os.dup(int(entry.name))) as inherited:
                        if inherited.getpeername():  # the event loop's pair leads nowhere
                            raise ConnectionError

        with agent.acquire({"exclusive": ["inherited"]}) as grant:
            self.assertFalse(grant.lost.wait(0.2))
            self.assertRaises(ConnectionError, sockets)
            self.assertEqual(in_child(sockets), "none")
            grant.commit()

    def test_a_child_that_outlives_its_parent_does_not_keep_the_lock(self) -> None:
        source = """
            agent.acquire({"exclusive": ["orphaned"], "hold_ms": 60_000})
            time.sleep(0.3)
            if os.fork() == 0:
                print("forked")
            sys.stdin.read()
        """
        parent = self.worker(source)
        assert parent.stdout
        self.assertEqual(parent.stdout.readline(), "forked\n")
        parent.kill()
        self.assertEqual(agent.get(["orphaned"], timeout=30), [None])

    def test_nor_does_a_child_that_c_code_has_forked(self) -> None:
        source = """
            import ctypes
            agent.acquire({{"exclusive": ["{name}"], "hold_ms": 60_000}})
            libc = ctypes.PyDLL(None)
            if libc.fork() == 0:
                libc.getchar()  # it keeps the GIL, which a thread that was not copied may be asking for
                libc._exit(0)
            print("forked")
            sys.stdin.read()
        """
        for name in "reaped", "unreaped":
            parent = self.worker(source.format(name=name))
            assert parent.stdout
            self.assertEqual(parent.stdout.readline(), "forked\n")
            parent.kill()
            if name == "reaped":
                parent.wait()
        self.assertEqual(agent.get(["reaped", "unreaped"], timeout=45), [None, None])
