"""The calls that a worker's threads make."""

import contextlib
import inspect
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any, TypeVar, cast

from . import blocking
from .batch import Job, Outcome, send_line
from .blocking import finish
from .books import Booked
from .calls import Calls, Feed
from .changes import Commit, Write
from .grant import Grant
from .link import Granted
from .requests import Change, Issued, Locks, Record, copy_of, with_id
from .wire import Request

T = TypeVar("T")


class Agent(Calls[Grant]):
    """A client of `lockledger agent`. Any number of threads and forked processes may share one."""

    def call(self, method: str, body: object, timeout: float | None = None) -> Any:
        """Makes one of the calls in agent.proto, once."""
        return blocking.call(self._route, self._request(method, body), timeout)

    def get(self, names: list[str], timeout: float | None = None) -> list[str | None]:
        """Reads records at one moment. One that has no value is None."""
        return finish(self._get(copy_of(names), timeout))

    def read(self, names: list[str], timeout: float | None = None) -> list[Record]:
        """Is like get, and also gives each record's version."""
        return finish(self._read(copy_of(names), timeout))

    def peek(self, name: str, timeout: float | None = None) -> Record:
        """Reads a record's last committed value, and waits for no holder. Two peeks are of two moments."""
        return finish(self._peek(name, timeout))

    def peek_with_proof(self, name: str, timeout: float | None = None) -> tuple[Record, bytes]:
        """Is like peek, and also returns a file for `lockledger verify`."""
        return finish(self._peek_with_proof(name, timeout))

    def names(self, prefix: str, timeout: float | None = None) -> Iterator[str]:
        """Yields the names that start with prefix and have a value, in order. The timeout is for each page."""
        after = ""
        while True:
            names, after = finish(self._names_after(prefix, after, timeout))
            yield from names
            if not after:
                return

    def watch(self, name: str) -> Iterator[Write]:
        """Yields a record's present value, and then each new one. A slow loop gets the latest."""
        last = None
        while True:
            yield (last := finish(self._next_value(name, last)))

    def statement(
        self, name: str, start: Issued | None = None, end: Issued | None = None, timeout: float | None = None
    ) -> Iterator[Booked]:
        """Yields a record's writes from start up to end, from the agent's --books. The timeout is for each page."""
        after = ""
        while True:
            lines, after = finish(self._lines_after(name, start, end, after, timeout))
            yield from lines
            if not after:
                return

    def job(self, once: str, timeout: float | None = None) -> Booked:
        """Returns how the job with an id ended, when, and what it wrote, from the agent's --books."""
        return finish(self._job(once, timeout))

    def cursor(self, timeout: float | None = None) -> str:
        """Returns a cursor for changes that follows every commit so far."""
        return finish(self._cursor(timeout))

    def changes(
        self, prefix: str, cursor: str = "", *, until_now: bool = False, progress: bool = False, retry_for: float = 60
    ) -> Iterator[Commit]:
        """Yields each commit after cursor that has written under prefix, once. An empty cursor starts now.

        It then waits for more, unless until_now is set. With progress it also yields a commit with only
        a cursor, whenever the feed has moved on without any. It outlasts a restart of the agent.
        """
        feed = Feed(self, prefix, cursor, until_now, progress, retry_for)
        starter = threading.Timer(0.01, lambda: finish(feed.start_early()))
        starter.daemon = True
        if not cursor:
            with contextlib.suppress(RuntimeError):  # a program that is exiting can start no thread
                starter.start()

        def commits() -> Iterator[Commit]:
            starter.cancel()
            while not feed.done:
                yield from finish(feed.next_commits())

        return commits()

    def apply(
        self,
        changes: list[Change],
        once: str | None = None,
        retry_for: float = 60,
        *,
        issued: Issued | None = None,
        timeout: float | None = None,
    ) -> dict[str, str | None]:
        """Makes all the changes or none, in one round, and returns the new values. It retries as update does."""
        return finish(self._apply(changes, once, retry_for, issued, timeout))

    def batch(self, jobs: list[Job], retry_for: float = 60, *, timeout: float | None = None) -> list[Outcome]:
        """Applies jobs in order, so that each may depend on those before it, and returns an outcome for each.

        A job runs once the one before it is done, refused by a condition, failed or called off. Any other error raises
        BatchStopped: repeat the whole batch then. If any job is invalid or has no id, none runs.
        """
        return finish(self._batch(jobs, retry_for, timeout))

    def call_off(
        self, once: str, retry_for: float = 60, *, issued: Issued | None = None, timeout: float | None = None
    ) -> None:
        """Makes sure that a job will never run. It may be repeated.

        It raises already_exists if the job is done, and the reason may-have-run if `run --once` has started it.
        """
        finish(self._repeat("CallOff", with_id({}, once, issued), retry_for, timeout))

    def acquire(self, locks: Locks, timeout: float | None = None) -> Grant:
        """Waits for the locks. The grant renews itself until it is committed, released or lost."""
        return finish(self._acquire(locks, timeout))

    def update(
        self, locks: Locks, job: Callable[[Grant], T], retry_for: float = 60, *, timeout: float | None = None
    ) -> T:
        """Runs job under the locks and commits what it has set, or nothing if it raises. Returns job's result.

        The job is over when it returns. Its result must be plain data, and if it writes or has an id, it must
        set, delete or keep each of its exclusive records. Otherwise nothing is written, its `once` id is marked as
        failed, and update raises TypeError. The timeout bounds the wait for the locks.

        After a passing failure it starts again, so job may run more than once, unless it has itself ended the
        grant. A commit that may have been saved is retried only with `once`.
        """
        if inspect.iscoroutinefunction(job):
            raise TypeError("job must be a plain function, since calling this one would not run it: use AsyncAgent")
        return cast(T, finish(self._update(copy_of(dict(locks)), job, retry_for, timeout)))

    async def _call(self, method: str, body: object, timeout: float | None) -> Any:
        return self.call(method, body, timeout)

    async def _send_line(self, requests: list[Request], timeout: float | None) -> list[Outcome]:
        return cast(list[Outcome], blocking.run(lambda: send_line(self._route, requests, timeout)))

    async def _sleep(self, seconds: float) -> None:
        time.sleep(seconds)

    def _grant_of(self, reply: Granted) -> Grant:
        return Grant(self._call, reply)

    async def _result_of(self, returned: object) -> object:
        return returned
