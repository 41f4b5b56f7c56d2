"""Waits that end, and what they must not leave behind."""

import asyncio
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lockledger import AgentError, AsyncAgent, wire

from .rig import CLUSTER, AgentTest, Program, agent
from .test_network import enrolled


class GivingUpTest(AgentTest):
    def test_a_write_that_times_out_as_its_stream_opens_is_not_sent(self) -> None:
        """The loop is held up until both the timeout has passed and the answer to Hello has come."""
        greeted, at_hello = threading.Event(), threading.Event()

        def on_answer(kind: int, body: bytes) -> bytes:
            at_hello.set()
            greeted.wait()
            return body

        async def pay() -> None:
            remote = AsyncAgent(relay.path)
            paying = asyncio.create_task(remote.apply([{"name": "timed out", "add": 1}], timeout=0.5))
            while not at_hello.is_set():
                await asyncio.sleep(0.001)
            greeted.set()
            time.sleep(0.6)
            with self.assert_fails("unavailable"):
                await paying
            self.assertEqual(await remote.get(["timed out"]), [None])

        relay = self.relay(on_answer=on_answer)
        asyncio.run(pay())
        self.assertNotIn(wire.APPLY, relay.kinds)

    def test_a_dial_needs_none_of_the_programs_threads(self) -> None:
        server = Program("agent", "--profile", enrolled(CLUSTER, name="agent"), "--serve", "127.0.0.1:0")
        self.addCleanup(server.stop)
        port, free = server.ready.split(":")[-1].strip(), threading.Event()

        async def read() -> None:
            loop = asyncio.get_running_loop()
            loop.set_default_executor(ThreadPoolExecutor(1))
            loop.run_in_executor(None, free.wait)
            try:
                for host in "127.0.0.1", "localhost":
                    remote = AsyncAgent(agents=[f"{host}:{port}"], profile=f"{CLUSTER}/worker")
                    self.assertEqual(await remote.get(["dialled"]), [None])
            finally:
                free.set()

        asyncio.run(read())

    def test_a_batch_refuses_whole_what_the_agent_refuses_of_one_job(self) -> None:
        debit = {"name": "before invalid", "add": 1}
        changes: list[Any] = [[], [{"name": "", "add": 1}], [{"name": "n" * 300, "add": 1}]]
        changes += [[debit, {"name": debit["name"], "text": ""}], [{"name": "v", "text": "", "at_least": 0}]]
        jobs: list[Any] = [{"once": "invalid", "changes": wrong} for wrong in changes]
        jobs += [
            {"once": "", "changes": [debit]},
            {"once": "old", "issued": "1999-01-01T00:00:00Z", "changes": [debit]},
        ]
        valid: Any = {"once": "before invalid", "changes": [debit]}
        for job in jobs:
            with self.subTest(job), self.assertRaises(AgentError) as alone:
                agent.call("Apply", job)
            with self.subTest(job), self.assert_fails(alone.exception.code):
                agent.batch([valid, job])
        self.assertEqual(agent.get(["before invalid"]), [None])

    def test_a_finalizer_in_the_packages_thread_ends_its_grant_and_waits_for_nothing(self) -> None:
        source = """
            from lockledger import blocking

            def finalize():
                held.release()
                for call in marked.mark_done, lambda: agent.get(["finalized"]):
                    try:
                        call()
                    except Exception as error:
                        print(getattr(error, "code", type(error).__name__))

            held, marked = agent.acquire({"exclusive": ["finalized"]}), agent.acquire({"once": "finalized"})
            (loop,) = blocking._loops.values()
            loop.call_soon_threadsafe(finalize)
            agent.get(["finalized"])
            try:
                agent.acquire({"once": "finalized"})
            except AgentError as error:
                print(error.code)
        """
        self.assertEqual(self.output_of(source).split(), ["unknown", "RuntimeError", "already_exists"])

    def test_a_child_with_an_ancestors_process_id_has_its_own_stream(self) -> None:
        source = """
            import signal
            grant, first = agent.acquire({"exclusive": ["ancestor"]}), os.getpid()
            if not os.fork():
                signal.alarm(50)
                os.getpid = lambda: first
                print(agent.get(["descendant"]))
                try:
                    grant.text("ancestor")
                except RuntimeError:
                    print("refused")
                os._exit(0)
            os.wait()
        """
        self.assertEqual(self.output_of(source).split(), ["[None]", "refused"])
