"""Many calls under way at once, in asyncio."""

import asyncio
import functools
import os
from collections.abc import Callable, Coroutine
from typing import Any

from lockledger import AsyncAgent, AsyncGrant, Change, Locks, wire

from .rig import SOCKET, AgentTest, suspended

agent = AsyncAgent(SOCKET)


def in_loop(test: Callable[[Any], Coroutine[Any, Any, None]]) -> Callable[[Any], None]:
    return functools.wraps(test)(lambda self: asyncio.run(asyncio.wait_for(test(self), 60)))


class AsyncTest(AgentTest):
    @in_loop
    async def test_a_thousand_jobs_are_each_done_once(self) -> None:
        async def count(grant: AsyncGrant, name: str) -> int:
            await asyncio.sleep(0)
            grant.set(name, str(int(grant.text(name) or 0) + 1))
            return grant.token(name)

        names = [f"tasks/{n % 50}" for n in range(1000)]
        jobs = [agent.update({"exclusive": [name]}, functools.partial(count, name=name)) for name in names]
        self.assertEqual(len(set(zip(names, await asyncio.gather(*jobs)))), 1000)
        self.assertEqual(await agent.get([name async for name in agent.names("tasks/")]), ["20"] * 50)

    @in_loop
    async def test_an_argument_may_be_used_again_before_the_call_is_awaited(self) -> None:
        change: Change = {}
        names, payments = [], []
        for amount in 10, 20:
            change["name"], change["add"] = f"again/{amount}", amount
            payments.append(agent.apply([change]))
            names.append(change["name"])
        read = agent.get(names)
        updated = agent.update({"shared": names}, lambda grant: grant.text("again/20"))
        names.clear()
        await asyncio.gather(*payments)
        self.assertEqual((await read, await updated), (["10", "20"], "20"))

    @in_loop
    async def test_a_cancelled_task_keeps_no_lock_and_writes_nothing(self) -> None:
        async def job(grant: AsyncGrant) -> None:
            grant.set("cancelled", "half")
            running.set()
            await asyncio.Event().wait()

        running = asyncio.Event()
        locks: Locks = {"exclusive": ["cancelled"], "hold_ms": 60_000}
        tasks = [asyncio.create_task(agent.update(locks, job)) for _ in range(3)]
        await running.wait()
        for task in tasks:
            task.cancel()
        self.assertEqual(await agent.get(["cancelled"], timeout=30), [None])

    @in_loop
    async def test_a_commit_that_is_cancelled_stays_unknown(self) -> None:
        async with await agent.acquire({"exclusive": ["in doubt"]}) as grant:
            commit = asyncio.create_task(grant.commit())
            await asyncio.sleep(0)
            commit.cancel()
            await asyncio.wait([commit])
            with self.assert_fails("unknown"):
                await grant.commit()

    @in_loop
    async def test_a_grant_is_renewed_and_its_loss_is_told(self) -> None:
        async with await agent.acquire({"exclusive": ["renewed"], "hold_ms": 1000}) as grant:
            await asyncio.sleep(1.5)
            self.assertFalse(grant.lost.is_set())
            asyncio.get_running_loop().call_soon(self.server.process.kill)
            await grant.lost.wait()
            with self.assert_fails("aborted"):
                await grant.commit()

    @in_loop
    async def test_a_job_sees_a_loss_without_a_turn_of_the_loop(self) -> None:
        async with await agent.acquire({"exclusive": ["blocked"]}) as grant:
            lost = grant.lost
            with suspended(70):
                self.assertTrue(lost.is_set())

    @in_loop
    async def test_a_job_that_leaves_work_behind_is_refused(self) -> None:
        async def job(grant: AsyncGrant) -> object:
            grant.set("behind", "half")
            return asyncio.create_task(asyncio.sleep(0))

        with self.assertRaisesRegex(TypeError, "plain data"):
            await agent.update({"exclusive": ["behind"], "once": "behind"}, job)
        with self.assert_fails("failed_precondition", "job-failed"):
            await agent.acquire({"exclusive": ["behind"], "once": "behind"})

    @in_loop
    async def test_changes_start_at_the_call(self) -> None:
        feed = agent.changes("awaited/")
        await agent.apply([{"name": "awaited/a", "add": 1}], "awaited")
        self.assertEqual((await anext(feed)).once, "awaited")

    def test_the_end_of_a_loop_closes_its_stream(self) -> None:
        before = len(os.listdir("/proc/self/fd"))
        for _ in range(20):
            asyncio.run(agent.get(["closed"]))
        self.assertLessEqual(len(os.listdir("/proc/self/fd")), before)

    @in_loop
    async def test_a_commit_passes_new_calls(self) -> None:
        relay = self.relay()
        relayed = AsyncAgent(relay.path)
        async with await relayed.acquire({"exclusive": ["passing"]}) as grant:
            reads = [asyncio.ensure_future(relayed.get([f"passed/{n}"])) for n in range(3000)]
            await asyncio.sleep(0)
            await grant.commit()
        self.assertEqual(await asyncio.gather(*reads), [[None]] * 3000)
        self.assertLessEqual(relay.kinds[: relay.kinds.index(wire.COMMIT)].count(wire.GET), 512)

    @in_loop
    async def test_calls_that_wait_for_a_lock_keep_no_other_back(self) -> None:
        async with await agent.acquire({"exclusive": ["awaited"]}):
            reads = [asyncio.ensure_future(agent.get(["awaited"])) for _ in range(3000)]
            await asyncio.sleep(0)
            self.assertEqual(await agent.get(["not awaited"]), [None])
        self.assertEqual(await asyncio.gather(*reads), [[None]] * 3000)
