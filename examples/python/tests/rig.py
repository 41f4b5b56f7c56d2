"""A cluster for all the tests, and an agent for each."""

import atexit
import contextlib
import functools
import signal
import subprocess
import sys
import tempfile
import textwrap
import time
import unittest
from collections.abc import Iterator
from typing import Any
from unittest import mock

from lockledger import Agent, AgentError, Grant

from .relay import Filter, Relay, unchanged

scratch = tempfile.TemporaryDirectory()
BINARY, CLUSTER = f"{scratch.name}/lockledger", f"{scratch.name}/c"
SOCKET = f"{CLUSTER}/worker/agent.sock"
agent = Agent(SOCKET)


class Program:
    """A lockledger command that has printed its first line."""

    def __init__(self, *args: str) -> None:
        self.process = subprocess.Popen([BINARY, *args], stdout=subprocess.PIPE, text=True)
        assert self.process.stdout
        self.ready = self.process.stdout.readline()
        assert self.ready, f"{args[0]} did not start"

    def stop(self, how: signal.Signals = signal.SIGTERM) -> None:
        self.process.send_signal(how)
        self.process.communicate()


@functools.cache
def start_cluster() -> None:
    subprocess.run(["go", "build", "-o", BINARY, "../../cmd/lockledger"], check=True)
    atexit.register(Program("up", "--dir", CLUSTER, "--witnesses", "3", "--shards", "2").stop)


def put(name: str, text: str) -> None:
    agent.update({"exclusive": [name]}, lambda grant: grant.set(name, text))


def await_book(asking: Agent) -> None:
    """Waits until a new book has the log of the earlier tests, which can take longer than a question waits."""
    for _ in range(30):
        try:
            asking.job("no such job")
        except AgentError as error:
            if "the book of shard" not in str(error):
                return


def never(_: Grant) -> None:
    """Is a job that must not run."""
    raise AssertionError("the job has run")


def suspended(seconds: float) -> contextlib.AbstractContextManager[object]:
    """Moves the boot clock on, as a suspend does, and leaves the monotonic one."""
    read = time.clock_gettime
    return mock.patch("time.clock_gettime", lambda clock: read(clock) + seconds * (clock == time.CLOCK_BOOTTIME))


class Deaf(Agent):
    """Loses the reply to each commit, and can then be out of reach."""

    gone = goes = False

    def call(self, method: str, body: object, timeout: float | None = None) -> Any:
        if self.gone:
            raise AgentError("unavailable", "gone")
        reply = super().call(method, body, timeout)
        if method in ("Commit", "Apply", "CallOff", "MarkFailed"):
            self.gone = self.goes
            raise AgentError("unknown", "no reply")
        return reply


class AgentTest(unittest.TestCase):
    def setUp(self) -> None:
        start_cluster()
        self.server = Program("agent", "--profile", f"{CLUSTER}/worker")
        self.addCleanup(lambda: self.server.stop(signal.SIGKILL))

    @contextlib.contextmanager
    def assert_fails(self, code: str, reason: str = "") -> Iterator[None]:
        with self.assertRaises(AgentError) as caught:
            yield
        self.assertEqual((caught.exception.code, caught.exception.reason), (code, reason), caught.exception)

    def relay(self, on_call: Filter = unchanged, on_answer: Filter = unchanged) -> Relay:
        relay = Relay(f"{tempfile.mkdtemp(dir=scratch.name)}/relay", SOCKET, on_call, on_answer)
        self.addCleanup(relay.close)
        return relay

    def worker(self, source: str) -> "subprocess.Popen[str]":
        """Runs source in a process of its own, with `agent` defined."""
        head = f"import os, sys, time\nfrom lockledger import *\nagent = Agent({SOCKET!r})\n"
        command = [sys.executable, "-Buc", head + textwrap.dedent(source)]
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def output_of(self, source: str) -> str:
        """Runs source as worker does, to its successful end."""
        process = self.worker(source)
        self.assertEqual(process.wait(60), 0)
        assert process.stdout
        return process.stdout.read().strip()
