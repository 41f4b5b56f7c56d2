"""Questions about the past."""

import asyncio
import tempfile
from datetime import datetime, timezone

from lockledger import Agent, AsyncAgent, Write

from .rig import CLUSTER, AgentTest, Program, scratch


class BooksTest(AgentTest):
    def test_a_statement_and_a_job(self) -> None:
        own = tempfile.mkdtemp(dir=scratch.name)
        keeper = Program(
            "archive", "--profile", f"{CLUSTER}/reader", "--dir", f"{own}/a", "--book", "--listen", "127.0.0.1:0"
        )
        self.addCleanup(keeper.stop)
        books, socket = keeper.ready.split()[-1], f"{own}/s"
        self.addCleanup(Program("agent", "--profile", f"{CLUSTER}/worker", "--socket", socket, "--books", books).stop)
        agent = Agent(socket)
        agent.apply([{"name": "booked/a", "add": 7}], once="booked-1")
        agent.apply([{"name": "booked/a", "add": -2}, {"name": "booked/b", "add": 2}], once="booked-2")

        lines = list(agent.statement("booked/a"))
        self.assertEqual(
            [(line.once, line.writes[0].new) for line in lines], [("booked-1", "7"), ("booked-2", "5")], lines
        )
        job = agent.job("booked-2")
        self.assertEqual((job.ending, job.writes[0][:3]), ("done", Write("booked/a", "7", "5", 0)[:3]))
        self.assertEqual(list(agent.statement("booked/a", job.time, datetime.now(timezone.utc)))[-1], lines[1])

        async def again() -> object:
            other = AsyncAgent(socket)
            return [line async for line in other.statement("booked/a")], await other.job("booked-2")

        self.assertEqual(asyncio.run(again()), (lines, job))
        with self.assert_fails("invalid_argument"):
            agent.job("")
