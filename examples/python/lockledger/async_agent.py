"""The calls that a worker's asyncio tasks make."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from types import CoroutineType
from typing import Any, TypeVar, overload

from .batch import Job, Outcome, send_line
from .books import Booked
from .calls import Calls, Feed, Later
from .changes import Commit, Write
from .grant import AsyncGrant
from .link import Granted, make_call
from .requests import Change, Issued, Locks, Record, copy_of, with_id
from .wire import Request

T = TypeVar("T")


class AsyncAgent(Calls[AsyncGrant]):
    """Has the calls of Agent, to be awaited. Thousands can be under way at once.

    Its grants are renewed by the program's event loop. Cancelling a task gives its call up, and a write may be saved.
    The ending of a grant from `acquire` that holds an id is sent all the same.
    """

    def call(self, method: str, body: object, timeout: float | None = None) -> Later[Any]:
        """Is like Agent.call."""
        return make_call(self._route, self._request(method, body), timeout)

    def get(self, names: list[str], timeout: float | None = None) -> Later[list[str | None]]:
        """Is like Agent.get."""
        return self._get(copy_of(names), timeout)

    def read(self, names: list[str], timeout: float | None = None) -> Later[list[Record]]:
        """Is like Agent.read."""
        return self._read(copy_of(names), timeout)

    def peek(self, name: str, timeout: float | None = None) -> Later[Record]:
        """Is like Agent.peek."""
        return self._peek(name, timeout)

    def peek_with_proof(self, name: str, timeout: float | None = None) -> Later[tuple[Record, bytes]]:
        """Is like Agent.peek_with_proof."""
        return self._peek_with_proof(name, timeout)

    async def names(self, prefix: str, timeout: float | None = None) -> AsyncIterator[str]:
        """Is like Agent.names."""
        after = ""
        while True:
            names, after = await self._names_after(prefix, after, timeout)
            for name in names:
                yield name
            if not after:
                return

    async def watch(self, name: str) -> AsyncIterator[Write]:
        """Is like Agent.watch."""
        last = None
        while True:
            yield (last := await self._next_value(name, last))

    async def statement(
        self, name: str, start: Issued | None = None, end: Issued | None = None, timeout: float | None = None
    ) -> AsyncIterator[Booked]:
        """Is like Agent.statement."""
        after = ""
        while True:
            lines, after = await self._lines_after(name, start, end, after, timeout)
            for line in lines:
                yield line
            if not after:
                return

    async def job(self, once: str, timeout: float | None = None) -> Booked:
        """Is like Agent.job."""
        return await self._job(once, timeout)

    async def cursor(self, timeout: float | None = None) -> str:
        """Is like Agent.cursor."""
        return await self._cursor(timeout)

    def changes(
        self, prefix: str, cursor: str = "", *, until_now: bool = False, progress: bool = False, retry_for: float = 60
    ) -> AsyncIterator[Commit]:
        """Is like Agent.changes."""
        feed = Feed(self, prefix, cursor, until_now, progress, retry_for)
        starter = None if cursor else asyncio.create_task(feed.start_early())

        async def commits() -> AsyncIterator[Commit]:
            if starter:
                await starter
            while not feed.done:
                for commit in await feed.next_commits():
                    yield commit

        return commits()

    def apply(
        self,
        changes: list[Change],
        once: str | None = None,
        retry_for: float = 60,
        *,
        issued: Issued | None = None,
        timeout: float | None = None,
    ) -> Later[dict[str, str | None]]:
        """Is like Agent.apply."""
        return self._apply(changes, once, retry_for, issued, timeout)

    def batch(self, jobs: list[Job], retry_for: float = 60, *, timeout: float | None = None) -> Later[list[Outcome]]:
        """Is like Agent.batch."""
        return self._batch(jobs, retry_for, timeout)

    async def call_off(
        self, once: str, retry_for: float = 60, *, issued: Issued | None = None, timeout: float | None = None
    ) -> None:
        """Is like Agent.call_off."""
        await self._repeat("CallOff", with_id({}, once, issued), retry_for, timeout)

    def acquire(self, locks: Locks, timeout: float | None = None) -> Later[AsyncGrant]:
        """Is like Agent.acquire."""
        return self._acquire(copy_of(dict(locks)), timeout)

    @overload
    def update(
        self,
        locks: Locks,
        job: Callable[[AsyncGrant], Later[T]],
        retry_for: float = 60,
        *,
        timeout: float | None = None,
    ) -> Later[T]:
        pass

    @overload
    def update(
        self, locks: Locks, job: Callable[[AsyncGrant], T], retry_for: float = 60, *, timeout: float | None = None
    ) -> Later[T]:
        pass

    def update(
        self, locks: Locks, job: Callable[[AsyncGrant], object], retry_for: float = 60, *, timeout: float | None = None
    ) -> Later[Any]:
        """Is like Agent.update. The job may be an `async` function, and is then over when that returns."""
        return self._update(copy_of(dict(locks)), job, retry_for, timeout)

    def _call(self, method: str, body: object, timeout: float | None) -> Awaitable[Any]:
        return self.call(method, body, timeout)

    async def _send_line(self, requests: list[Request], timeout: float | None) -> list[Outcome]:
        return await send_line(self._route, requests, timeout)

    async def _sleep(self, seconds: float) -> None:
        await asyncio.sleep(seconds)

    def _grant_of(self, reply: Granted) -> AsyncGrant:
        return AsyncGrant(self.call, reply)

    async def _result_of(self, returned: Any) -> Any:
        return await returned if type(returned) is CoroutineType else returned
