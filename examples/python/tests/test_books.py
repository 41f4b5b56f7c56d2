"""Questions about the past, and watching a record."""

import asyncio
import tempfile
import threading
from datetime import datetime, timezone

from lockledger import Agent, AsyncAgent, Write

from .rig import CLUSTER, SOCKET, AgentTest, Program, agent, await_book, put, scratch


class BooksTest(AgentTest):
    def test_a_statement_and_a_job(self) -> None:
        own = tempfile.mkdtemp(dir=scratch.name)
        keeper = Program(
            "archive", "--profile", f"{CLUSTER}/reader", "--dir", f"{own}/a", "--book", "--listen", "127.0.0.1:0"
        )
        self.addCleanup(keeper.stop)
        books, socket = keeper.ready.split()[-1], f"{own}/s"
        self.addCleanup(Program("agent", "--profile", f"{CLUSTER}/worker", "--socket", socket, "--books", books).stop)
        booked = Agent(socket)
        await_book(booked)
        booked.apply([{"name": "booked/a", "add": 7}], once="booked-1")
        booked.apply([{"name": "booked/a", "add": -2}, {"name": "booked/b", "add": 2}], once="booked-2")

        lines = list(booked.statement("booked/a"))
        self.assertEqual(
            [(line.once, line.writes[0].new) for line in lines], [("booked-1", "7"), ("booked-2", "5")], lines
        )
        job = booked.job("booked-2")
        self.assertEqual((job.ending, job.writes[0][:3]), ("done", Write("booked/a", "7", "5", 0)[:3]))
        self.assertEqual(list(booked.statement("booked/a", job.time, datetime.now(timezone.utc)))[-1], lines[1])

        async def again() -> object:
            other = AsyncAgent(socket)
            return [line async for line in other.statement("booked/a")], await other.job("booked-2")

        self.assertEqual(asyncio.run(again()), (lines, job))
        with self.assert_fails("invalid_argument"):
            booked.job("")

    def test_a_watch(self) -> None:
        values = agent.watch("watched")
        self.assertEqual(next(values), Write("watched", None, None, 0))
        writer = threading.Timer(0.2, put, ["watched", "1"])
        writer.start()
        self.assertEqual(next(values)[1:3], (None, "1"))
        writer.join()
        put("watched", "2")
        put("watched", "3")
        self.assertEqual(next(values)[1:3], ("1", "3"))

        async def first() -> object:
            return (await anext(AsyncAgent(SOCKET).watch("watched"))).new

        self.assertEqual(asyncio.run(first()), "3")
