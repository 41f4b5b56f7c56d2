"""What each call does, written once for Agent and AsyncAgent."""

import abc
import contextlib
import inspect
import os
from base64 import b64decode
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import Any, Generic, TypeVar

from .attempts import Attempts
from .batch import Job, Outcome, run_batch, values_in
from .books import Booked, booked_of
from .changes import Commit, Write, commits_in, value_of, write_of
from .checks.form import form_of
from .clock import Deadline, Instant
from .errors import AgentError, is_about_another_id, is_interruption
from .grant import Held
from .link import Granted
from .plain import first_not_plain
from .requests import Change, Issued, Locks, Record, Records, copy_of, text_of, with_id
from .route import Route
from .wire import Request

T = TypeVar("T")
G = TypeVar("G", bound=Held)
Later = Coroutine[Any, Any, T]

# A watch waits so long for each answer of an agent on the network, and makes so many peeks before it gives up.
_WATCH_WAIT, _WATCH_PEEKS = 5, 6


class Calls(abc.ABC, Generic[G]):
    """A client of `lockledger agent`. The methods that are not `async` copy their arguments before they return."""

    def __init__(
        self,
        at: str | os.PathLike[str] | tuple[str, int] | None = None,
        token: str = "",
        *,
        label: str = "",
        agents: Sequence[str] | None = None,
        profile: str | os.PathLike[str] | None = None,
    ) -> None:
        """Takes the path of the agent's socket, or its host and port and its token.

        In their place it takes `agents` on the network, each as HOST:PORT, and the worker's `profile`. It then checks
        every answer. The defaults are LOCKLEDGER_AGENTS and LOCKLEDGER_PROFILE. With no agents, it uses the socket in
        the profile.

        `lockledger locks` shows the label beside this client's locks, in place of the agent's own.
        """
        if at is not None and (agents is not None or profile is not None):
            raise ValueError("give either the agent's address, or agents and a profile")
        at = os.fspath(at) if isinstance(at, os.PathLike) else at
        self._route = _route_of_profile(agents, profile) if at is None else Route(at, token)
        self._label, self._same_machine = label, isinstance(self._route.addresses[0], str)

    @abc.abstractmethod
    def _call(self, method: str, body: object, timeout: float | None) -> Awaitable[Any]:
        """Goes through the public `call`."""

    @abc.abstractmethod
    async def _send_line(self, requests: list[Request], timeout: float | None) -> list[Outcome]:
        """Runs send_line on the right event loop."""

    @abc.abstractmethod
    async def _sleep(self, seconds: float) -> None:
        """Pauses the thread or the task."""

    @abc.abstractmethod
    def _grant_of(self, reply: Granted) -> G:
        """Returns the kind of grant that callers get."""

    @abc.abstractmethod
    async def _result_of(self, returned: object) -> Any:
        """Waits until a job that has returned is over."""

    def _request(self, method: str, body: object) -> Request:
        if self._label and method in ("Acquire", "Apply", "Get") and isinstance(body, dict):
            body = {"label": self._label} | body
        return Request(method, body)

    async def _read(self, names: list[str], timeout: float | None) -> list[Record]:
        records = (await self._call("Get", {"names": names, "text": True}, timeout))["records"]
        return [_record_of(records, name) for name in names]

    async def _peek(self, name: str, timeout: float | None) -> Record:
        records = (await self._call("Get", {"names": [name], "text": True, "peek": True}, timeout))["records"]
        return _record_of(records, name)

    async def _peek_with_proof(self, name: str, timeout: float | None) -> tuple[Record, bytes]:
        reply = await self._call("Get", {"names": [name], "text": True, "peek": True, "proof": True}, timeout)
        return _record_of(reply["records"], name), b64decode(reply["proof"])

    async def _get(self, names: list[str], timeout: float | None) -> list[str | None]:
        return [record.text for record in await self._read(names, timeout)]

    async def _names_after(self, prefix: str, after: str, timeout: float | None) -> tuple[list[str], str]:
        page = await self._call("List", {"prefix": prefix, "after": after}, timeout)
        if page["binaryNames"]:
            raise ValueError(f"a name that starts with {prefix} is not text")
        return page["names"], page["next"]

    async def _next_value(self, name: str, last: Write | None) -> Write:
        request = {"name": name, "text": True} | ({"after": str(last.version)} if last else {})
        while self._route.wants_proofs:  # so the agent only says when to look
            if last:
                await self._call_for_watch("WatchRecord", request)
            record = await self._peek_for_watch(name)
            version = int(record["version"]) if int(record["version"]) < 2**62 else 0
            if not last or version != last.version:
                return Write(name, last.new if last else None, value_of(record), version)
        while "write" not in (reply := await self._call("WatchRecord", request, None)):
            pass
        return write_of(reply["write"])._replace(old=last.new if last else None)

    async def _call_for_watch(self, method: str, body: object) -> Any:
        """Returns None if the agent withholds its answer."""
        try:
            return await self._call(method, body, _WATCH_WAIT)
        except AgentError as error:
            if is_interruption(error) or not error._timed_out:
                raise

    async def _peek_for_watch(self, name: str) -> Any:
        """Asks more than once, since the worker leaves an agent at which calls go on failing."""
        for _ in range(_WATCH_PEEKS):
            if reply := await self._call_for_watch("Get", {"names": [name], "text": True, "peek": True}):
                return reply["records"][name]
        raise AgentError("unavailable", f"no agent has answered a peek for {_WATCH_WAIT * _WATCH_PEEKS} s")

    async def _lines_after(
        self, name: str, start: Issued | None, end: Issued | None, after: str, timeout: float | None
    ) -> tuple[list[Booked], str]:
        period = {key: time for key, time in (("from_time", start), ("to_time", end)) if time is not None}
        request = {"name": name, "after": after, "text": True, "proof": self._route.wants_proofs, **period}
        page = await self._call("Statement", request, timeout)
        return [booked_of(line) for line in page["lines"]], page["next"]

    async def _job(self, once: str, timeout: float | None) -> Booked:
        reply = await self._call("Job", {"once": once, "text": True, "proof": self._route.wants_proofs}, timeout)
        return booked_of(reply["job"], reply["earlier"])

    async def _cursor(self, timeout: float | None) -> str:
        # Any moment during the call will do, and with a wrong clock a time of day could be just before it.
        return str((await self._first_page({"since_us": 0}, Instant(), Deadline(timeout)))["cursor"])

    async def _first_page(self, request: dict[str, object], called: Instant, deadline: Deadline) -> Any:
        """Returns the page with the cursor of an earlier moment, however long the agent has been away since."""

        async def read_clock() -> float:
            return int((await self._call("Stamp", {}, deadline.left()))["nowUs"]) / 1e6

        since = await called.by_clock(read_clock, self._same_machine)
        start = {"since_us": int(1e6 * since), "age_ms": int(1000 * called.age())}
        return await self._call("Changes", start | request, deadline.left())

    def _apply(
        self, changes: list[Change], once: str | None, retry_for: float, issued: Issued | None, timeout: float | None
    ) -> Later[dict[str, str | None]]:
        request = with_id({"changes": copy_of(changes), "text": True}, once, issued)

        async def values() -> dict[str, str | None]:
            return values_in(await self._repeat("Apply", request, retry_for, timeout))

        return values()

    def _batch(self, jobs: list[Job], retry_for: float, timeout: float | None) -> Later[list[Outcome]]:
        bodies, deadline = [dict(job, text=True) for job in copy_of(list(jobs))], Deadline(timeout)
        for body in bodies:
            if "once" not in (request := self._request("Apply", body)).fields:
                raise AgentError("invalid_argument", "each job of a batch needs a once id")
            form_of(request)  # which refuses all that the cluster would

        def in_line(places: range) -> Awaitable[list[Outcome]]:
            return self._send_line([self._request("Apply", bodies[at]) for at in places], deadline.left())

        return run_batch(len(bodies), in_line, lambda at: self._repeat("Apply", bodies[at], retry_for, deadline.left()))

    async def _repeat(self, method: str, request: dict[str, object], retry_for: float, timeout: float | None) -> Any:
        attempts = Attempts("once" in request, retry_for, timeout)
        return await attempts.run(lambda: self._call(method, request, attempts.deadline.left()), self._sleep)

    async def _acquire(self, locks: Locks, timeout: float | None, repeatable: bool = False) -> G:
        return self._grant_of(await self._call("Acquire", dict(locks, text=True, repeatable=repeatable), timeout))

    async def _update(self, locks: Locks, job: Callable[[G], object], retry_for: float, timeout: float | None) -> Any:
        if inspect.isgeneratorfunction(job) or inspect.isasyncgenfunction(job):
            raise TypeError("job must be a plain function, since calling this one would not run it")
        has_id = locks.get("once") is not None
        if has_id and not (locks.get("exclusive") or locks.get("shared")):
            raise AgentError("invalid_argument", "update needs a record: for an id alone, use call_off or mark_done")
        attempts = Attempts(has_id, retry_for, timeout)
        refusal: Exception | None = None  # once it is set, further attempts only mark the id

        async def run(grant: G) -> Any:
            try:
                return await self._result_of(job(grant))
            except AgentError as error:
                # The caller would take an answer such as already_exists for this job's own.
                if has_id and is_about_another_id(error, grant._owner):
                    raise RuntimeError(f"the job has failed on an answer about another id: {error}") from error
                raise

        async def attempt() -> Any:
            nonlocal refusal
            grant = await self._acquire(locks, attempts.deadline.left(), repeatable=True)
            try:
                attempts.doubt = None  # the id is still free, so no earlier commit was saved
                grant._to_account_for = locks.get("exclusive") or ()
                try:
                    if not refusal:
                        attempts.in_job = True
                        result = await run(grant)
                        refusal = _refusal_of(result, grant) if grant._end_job() else None
                        attempts.in_job = grant.released
                    if not refusal:
                        await grant._save("Commit")
                        return result
                except TypeError as error:
                    if error is not grant._incomplete:  # which comes from this commit, or from the job's own
                        raise
                    refusal, attempts.in_job = error, False
                if has_id:
                    await grant._save("MarkFailed")
                raise refusal
            finally:
                await grant._leave()

        try:
            return await attempts.run(attempt, self._sleep)
        except AgentError as error:
            if not refusal or is_interruption(error):
                raise
            if error.reason == "job-failed":  # an attempt without a reply has marked it
                raise refusal from None
            raise type(refusal)(f"{refusal}. Its id may not be marked as failed: {error}") from error


def _route_of_profile(agents: Sequence[str] | None, profile: str | os.PathLike[str] | None) -> Route:
    directory = os.environ.get("LOCKLEDGER_PROFILE", "") if profile is None else os.fspath(profile)
    if not directory:
        raise ValueError("give the agent's address or a profile, or set LOCKLEDGER_PROFILE")
    listed = os.environ.get("LOCKLEDGER_AGENTS", "") if agents is None else agents
    listed = listed.replace(",", " ").split() if isinstance(listed, str) else listed
    if not listed and agents is None:
        return Route(os.path.join(directory, "agent.sock"), "")
    try:
        from .network import Network
    except ImportError as error:
        why = (
            "an agent on the network must be checked, which needs the package cryptography: install lockledger[verify]"
        )
        raise ImportError(why) from error
    return Network.of(tuple(listed), os.path.abspath(directory))


def _refusal_of(result: object, grant: Held) -> Exception | None:
    """Returns why a job that has returned may not be whole, or None if it can be committed."""
    if kind := first_not_plain(result):
        return TypeError(f"a job must return plain data, not a value of type {kind}, so no record was written")
    return grant._owner.refusal()


class Feed:
    """One reader's place in the change feed."""

    def __init__(
        self, calls: Calls[Any], prefix: str, cursor: str, until_now: bool, progress: bool, retry_for: float
    ) -> None:
        self._called = Instant()
        self._calls, self._cursor, self._progress, self._retry_for = calls, cursor, progress, retry_for
        self._request: dict[str, object] = {"prefix": prefix, "until_now": until_now, "text": True}
        self._early: Any = None
        self._loop = self._told = ""
        self.done = False

    async def start_early(self) -> None:
        """Asks for the first cursor. By the time of the loop, the witnesses could have forgotten where it starts."""
        with contextlib.suppress(Exception):  # the loop then asks for itself
            self._early = await self._calls._first_page(self._request, self._called, Deadline(60))

    async def next_commits(self) -> list[Commit]:
        """Returns those of the next page."""
        calls = self._calls
        if self._cursor:
            request = self._request | {"after": self._cursor, "loop": self._loop}
            page = await calls._repeat("Changes", request, self._retry_for, None)
        elif not (page := self._early):
            attempts = Attempts(False, self._retry_for, None)
            page = await attempts.run(
                lambda: calls._first_page(self._request, self._called, attempts.deadline), calls._sleep
            )
        commits = commits_in(page, self._progress and page["cursor"] != self._told)
        self.done = page["done"]
        if not self.done:
            self._cursor = self._told = page["cursor"]
            self._loop = page["loop"]
        return commits


def _record_of(records: Records, name: str) -> Record:
    return Record(text_of(records, name), int(records[name]["version"]))
