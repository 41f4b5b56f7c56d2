"""The calls that a worker makes."""

import contextlib
import inspect
import os
import threading
from collections.abc import Callable, Iterator
from typing import Any, TypeVar, cast

from .attempts import Attempts
from .changes import Commit, commits_in, value_of
from .clock import Deadline, Instant, now
from .errors import AgentError, is_about_another_id, is_interruption
from .grant import Grant
from .plain import first_not_plain
from .requests import Change, Issued, Locks, copy_of, text_of, with_id
from .transport import Transport

T = TypeVar("T")


class Agent:
    """A client of `lockledger agent`. Any number of threads and forked processes may share one."""

    def __init__(self, at: str | os.PathLike[str] | tuple[str, int], token: str = "", *, label: str = "") -> None:
        """Takes the path of the agent's socket, or its host and port and its token.

        `lockledger locks` shows the label beside this client's locks, in place of the agent's own.
        """
        at = os.fspath(at) if isinstance(at, os.PathLike) else at
        self._transport, self._label = Transport(at, token), label
        self._same_machine = isinstance(at, str)

    def call(self, method: str, body: object, timeout: float | None = None) -> Any:
        """Makes one of the calls in agent.proto, once."""
        if self._label and method in ("Acquire", "Apply", "Get") and isinstance(body, dict):
            body = {"label": self._label} | body
        return self._transport.call(method, body, timeout)

    def get(self, names: list[str], timeout: float | None = None) -> list[str | None]:
        """Reads records at one moment. One that has no value is None."""
        request = copy_of({"names": names, "text": True})
        records = self.call("Get", request, timeout)["records"]
        return [text_of(records, name) for name in request["names"]]

    def names(self, prefix: str, timeout: float | None = None) -> Iterator[str]:
        """Yields the names that start with prefix and have a value, in order. The timeout is for each page."""
        after = ""
        while True:
            page = self.call("List", {"prefix": prefix, "after": after}, timeout)
            if page["binaryNames"]:
                raise ValueError(f"a name that starts with {prefix} is not text")
            yield from page["names"]
            if not (after := page["next"]):
                return

    def cursor(self, timeout: float | None = None) -> str:
        """Returns a cursor for changes that follows every commit so far."""
        # Any moment during the call will do, and with a wrong clock a time of day could be just before it.
        return str(self._first_page({"since_us": 0}, Instant(), Deadline(timeout))["cursor"])

    def changes(
        self, prefix: str, cursor: str = "", *, until_now: bool = False, progress: bool = False, retry_for: float = 60
    ) -> Iterator[Commit]:
        """Yields each commit after cursor that has written under prefix, once. An empty cursor starts now.

        It then waits for more, unless until_now is set. With progress it also yields a commit with only
        a cursor, whenever the feed has moved on without any. It outlasts a restart of the agent.
        """
        called = Instant()
        request: dict[str, object] = {"prefix": prefix, "until_now": until_now, "text": True}
        early: list[Any] = []

        def start_early() -> None:
            with contextlib.suppress(Exception):  # the loop then asks for itself
                early.append(self._first_page(request, called, Deadline(60)))

        # If the loop does not follow at once, the witnesses could forget where it starts.
        starter = threading.Timer(0.01, start_early)
        starter.daemon = True
        if not cursor:
            with contextlib.suppress(RuntimeError):  # a program that is exiting can start no thread
                starter.start()

        def page_after(cursor: str, loop: str) -> Any:
            if cursor:
                return self._repeat("Changes", request | {"after": cursor, "loop": loop}, retry_for, None)
            starter.cancel()
            if early:
                return early[0]
            attempts = Attempts(False, retry_for, None)
            return attempts.run(lambda: self._first_page(request, called, attempts.deadline))

        def commits(cursor: str) -> Iterator[Commit]:
            loop, told = "", ""
            while True:
                page = page_after(cursor, loop)
                yield from commits_in(page, progress and page["cursor"] != told)
                if page["done"]:
                    return
                cursor = told = page["cursor"]
                loop = page["loop"]

        return commits(cursor)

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
        request = with_id({"changes": changes, "text": True}, once, issued)
        records = self._repeat("Apply", request, retry_for, timeout)["records"]
        # The changes are saved, so nothing may raise now. Only a field that Change lacks can have made a value bytes.
        return {name: cast(str | None, value_of(record)) for name, record in records.items()}

    def call_off(
        self, once: str, retry_for: float = 60, *, issued: Issued | None = None, timeout: float | None = None
    ) -> None:
        """Makes sure that a job will never run. It raises already_exists if the job is done, and may be repeated."""
        self._repeat("CallOff", with_id({}, once, issued), retry_for, timeout)

    def acquire(self, locks: Locks, timeout: float | None = None) -> Grant:
        """Waits for the locks. The grant renews itself until it is committed, released or lost."""
        return self._acquire(locks, Deadline(timeout))

    def update(
        self, locks: Locks, job: Callable[[Grant], T], retry_for: float = 60, *, timeout: float | None = None
    ) -> T:
        """Runs job under the locks and commits what it has set, or nothing if it raises. Returns job's result.

        The job is over when it returns. Its result must be plain data, and if it writes any of its exclusive records,
        it must set, delete or keep each of them. Otherwise nothing is written, its `once` id is marked as failed, and
        update raises TypeError. The timeout bounds the wait for the locks.

        After a passing failure it starts again, so job may run more than once, unless it has itself ended the
        grant. A commit that may have been saved is retried only with `once`.
        """
        if inspect.iscoroutinefunction(job) or inspect.isgeneratorfunction(job) or inspect.isasyncgenfunction(job):
            raise TypeError("job must be a plain function, since calling this one would not run it")
        locks = copy_of(locks)
        has_id = locks.get("once") is not None
        if has_id and not (locks.get("exclusive") or locks.get("shared")):
            raise AgentError("invalid_argument", "update needs a record: for an id alone, use call_off or mark_done")
        attempts = Attempts(has_id, retry_for, timeout)
        refusal: Exception | None = None  # once it is set, further attempts only mark the id

        def attempt() -> T:
            nonlocal refusal
            with self._acquire(locks, attempts.deadline, repeatable=True) as grant:
                attempts.doubt = None  # the id is still free, so no earlier commit was saved
                grant._to_account_for = locks.get("exclusive") or ()
                try:
                    if not refusal:
                        attempts.in_job = True
                        result = _run_with_id(job, grant) if has_id else job(grant)
                        refusal = _refusal_of(result, grant) if grant._end_job() else None
                        attempts.in_job = grant.released
                    if not refusal:
                        grant.commit()
                        return result
                except TypeError as error:
                    if error is not grant._incomplete:  # which comes from this commit, or from the job's own
                        raise
                    refusal, attempts.in_job = error, False
                if has_id:
                    grant.mark_failed()
                raise refusal

        try:
            return attempts.run(attempt)
        except AgentError as error:
            if not refusal or is_interruption(error):
                raise
            if error.reason == "job-failed":  # an attempt without a reply has marked it
                raise refusal from None
            raise type(refusal)(f"{refusal}. Its id may not be marked as failed: {error}") from error

    def _repeat(self, method: str, request: dict[str, object], retry_for: float, timeout: float | None) -> Any:
        request = copy_of(request)
        attempts = Attempts("once" in request, retry_for, timeout)

        def attempt() -> Any:
            return self.call(method, request, attempts.deadline.left())

        return attempts.run(attempt)

    def _first_page(self, request: dict[str, object], called: Instant, deadline: Deadline) -> dict[str, Any]:
        """Returns the page with the cursor of an earlier moment, however long the agent has been away since."""
        since = called.by_clock(lambda: int(self.call("Stamp", {}, deadline.left())["nowUs"]) / 1e6, self._same_machine)
        start = {"since_us": int(1e6 * since), "age_ms": int(1000 * called.age())}
        return dict(self.call("Changes", start | request, deadline.left()))

    def _acquire(self, locks: Locks, deadline: Deadline, repeatable: bool = False) -> Grant:
        sent = now()
        reply = self.call("Acquire", dict(locks, text=True, repeatable=repeatable), deadline.left())
        return Grant(self.call, reply["grant"], reply["records"], sent + int(reply["validMs"]) / 1000)


def _run_with_id(job: Callable[[Grant], T], grant: Grant) -> T:
    """Runs job, and wraps another id's answer, such as already_exists, which its caller would take for its own."""
    try:
        return job(grant)
    except AgentError as error:
        if is_about_another_id(error, grant._owner):
            raise RuntimeError(f"the job has failed on an answer about another id: {error}") from error
        raise


def _refusal_of(result: object, grant: Grant) -> Exception | None:
    """Returns why a job that has returned may not be whole, or None if it can be committed."""
    if kind := first_not_plain(result):
        return TypeError(f"a job must return plain data, not a value of type {kind}, so no record was written")
    return grant._owner.refusal()
