"""A client of `lockledger agent`, over HTTP/JSON.

It needs only the standard library of Python 3.10: copy this file into your worker.
"""

from __future__ import annotations

import contextlib
import http.client
import inspect
import itertools
import json
import socket
import threading
import time
from collections.abc import Callable, Generator, Iterator
from types import FrameType
from typing import Any, TypedDict, TypeVar, cast

T = TypeVar("T")

# After these, a job has written nothing and may succeed if it is run again.
_PASSING = ("aborted", "unavailable", "not_found")

# These run the caller's code only when they are read. A file or a cursor is an iterator too, but no part of a job.
_TOOLS = "accumulate chain compress dropwhile filterfalse islice pairwise starmap takewhile zip_longest"
_LAZY = (Generator, map, filter, zip, enumerate, *(getattr(itertools, name) for name in _TOOLS.split()))


def _now() -> float:
    # time.monotonic can stand still while the machine sleeps, and leases do not. On Windows it is all there is.
    clock = getattr(time, "CLOCK_BOOTTIME", getattr(time, "CLOCK_MONOTONIC", None))
    return time.monotonic() if clock is None else time.clock_gettime(clock)


class Locks(TypedDict, total=False):
    """The fields of Acquire."""

    exclusive: list[str]
    shared: list[str]
    once: str
    no_wait: bool
    hold_ms: int
    lease_ms: int
    max_age_ms: int


class Change(TypedDict, total=False):
    """One change of Apply: a name, one of add, text and delete, and any conditions."""

    name: str
    add: int
    text: str
    delete: bool
    at_least: int
    if_version: int
    if_exists: bool


class AgentError(Exception):
    """A call has failed, with one of the agent's codes."""

    def __init__(self, code: str, message: str, called_off: bool = False) -> None:
        super().__init__(code, message)
        self.code, self.message = code, message
        self.called_off = called_off  # with already_exists: the id was committed alone, and no record written under it

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Agent:
    """Any number of threads may share one."""

    def __init__(self, at: str | tuple[str, int], token: str = "") -> None:
        """Takes the path of the agent's socket, or its host and port and its token."""
        self._at = at
        self._headers = {"Content-Type": "application/json", "Authorization": f"Bearer {token}"}

    def call(self, method: str, body: object, timeout: float | None = None) -> Any:
        """Makes one call, on a connection of its own."""
        sent = json.dumps(body).encode()
        try:
            with contextlib.closing(http.client.HTTPConnection("agent")) as connection:
                if isinstance(self._at, str):
                    connection.sock = socket.socket(socket.AF_UNIX)
                    connection.sock.settimeout(timeout)
                    connection.sock.connect(self._at)
                else:
                    connection.sock = socket.create_connection(self._at, timeout)
                connection.request("POST", f"/lockledger.v1.Agent/{method}", sent, self._headers)
                response = connection.getresponse()
                reply = json.load(response)
        except (OSError, http.client.HTTPException, ValueError) as error:
            raise AgentError("unknown" if method in ("Commit", "Apply") else "unavailable", str(error)) from error
        if response.status != 200:
            called_off = response.getheader("lockledger-called-off") == "yes"
            raise AgentError(reply["code"], reply.get("message", ""), called_off)
        return reply

    def get(self, names: list[str], timeout: float | None = None) -> list[str | None]:
        """Reads records at one moment. One that has no value is None."""
        records = self.call("Get", {"names": names, "text": True}, timeout)["records"]
        return [_text(records, name) for name in names]

    def apply(self, changes: list[Change], once: str | None = None, retry_for: float = 60) -> dict[str, str | None]:
        """Makes all the changes or none, in one round, and returns the new values. It retries as update does."""

        def attempt(attempts: _Attempts) -> dict[str, str | None]:
            request = self._dated({"changes": changes, "once": once, "text": True}, attempts.since)
            records = self.call("Apply", request)["records"]
            return {name: _text(records, name) for name in records}

        return _Attempts(once, retry_for).run(attempt, "already_exists", "failed_precondition")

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

    def acquire(self, locks: Locks, timeout: float | None = None) -> Grant:
        """Waits for the locks. The grant renews itself until it is committed, released or lost."""
        return self._acquire(locks, _now(), timeout)

    def _dated(self, request: dict[str, object], since: float, timeout: float | None = None) -> dict[str, object]:
        """Lets the agent refuse an attempt whose id may have lapsed, however long it is on its way."""
        if request.get("once") is None:
            return request
        stamp = self.call("Stamp", {}, timeout)["stamp"]  # before the age is measured
        return dict(request, first_tried={"stamp": stamp, "age_ms": int(1000 * (_now() - since))})

    def _acquire(self, locks: Locks, since: float, timeout: float | None = None) -> Grant:
        request = self._dated(dict(locks, text=True), since, timeout)
        sent = _now()
        reply = self.call("Acquire", request, timeout)
        return Grant(self, reply["grant"], reply["records"], sent + int(reply["validMs"]) / 1000)

    def update(self, locks: Locks, job: Callable[[Grant], T], retry_for: float = 60) -> T:
        """Runs job under the locks and commits what it has set, or nothing if it raises.

        If job has set nothing and returns a generator, a map or the like, that is the rest of the job, unless it is
        from `names`. It is read to its end under the locks, and the caller gets a generator of what it gave.

        After a passing failure it starts again, so job may run more than once, unless it has itself committed
        or released. A commit that may have been saved is retried only with `once`, and within the cluster's retention.
        """

        def attempt(attempts: _Attempts) -> T:
            sent = _now()
            with self._acquire(locks, attempts.since) as grant:
                attempts.doubt, attempts.since = None, sent  # the id is still free, so no earlier commit was saved
                attempts.in_job = True
                result = job(grant)
                has_set = threading.current_thread() in grant._setters if _pooled(result) else grant._writes
                if not (has_set or grant._ended or grant._doubt):
                    result = _finish(job, result, grant)
                attempts.in_job = grant.released
                grant.commit()
                return result

        return _Attempts(locks.get("once"), retry_for).run(attempt, "already_exists")


class _Attempts:
    """Repeats a job for as long as that is safe."""

    def __init__(self, once: str | None, retry_for: float) -> None:
        self.since = _now()  # a commit with the id may have been saved from then on
        self._once, self._give_up = once, self.since + retry_for
        self.doubt: AgentError | None = None  # the outcome of a write that may have been saved
        self.in_job = False  # an error is the caller's own

    def run(self, attempt: Callable[[_Attempts], T], *settled: str) -> T:
        """The settled codes hold for every attempt under one id."""
        while True:
            try:
                return attempt(self)
            except AgentError as error:
                if self.in_job or error.code in settled:
                    raise
                self.doubt = error if error.code == "unknown" else self.doubt
                again = self._once is not None if error.code == "unknown" else error.code in _PASSING
                if not again or _now() > self._give_up:
                    raise self.doubt or error  # any other error would say that nothing was written
            time.sleep(0.1)


def _pooled(result: object) -> bool:
    """An executor's map is at work before it is read, so what other threads have set by now says nothing."""
    frame = getattr(result, "gi_frame", None)
    return frame is not None and frame.f_globals.get("__name__", "").startswith("concurrent.futures.")


def _finish(job: object, result: T, grant: Grant) -> T:
    """Runs a lazy result. Nothing shows whether the job's work came before it or is in it, and this suits both."""
    if inspect.iscoroutine(result) or inspect.isasyncgen(result) or inspect.isgeneratorfunction(job):
        raise TypeError("job must be a plain function: it was called, but its result was not run. Nothing is committed")
    if not isinstance(result, _LAZY) or inspect.isgenerator(result) and result.gi_code is Agent.names.__code__:
        return result
    items = []
    try:
        while True:
            items.append(next(cast(Iterator[object], result)))
    except StopIteration as stop:
        # Python takes one from a map's function for the map's end, though that function has failed.
        inner = stop.__traceback__ and stop.__traceback__.tb_next
        if grant._writes and inner and not _is_next(inner.tb_frame):
            raise RuntimeError("the job raised StopIteration. Nothing is committed") from stop
        return cast(T, _replay(items, stop.value))


def _is_next(frame: FrameType) -> bool:
    """An iterator's __next__ may have another name, or be wrapped."""
    given = inspect.getargvalues(frame)
    owners = [given.locals.get(name) for name in given.args[:1]] + list(given.locals.get(given.varargs or "", ()))[:1]
    steps = (getattr(type(owner), "__next__", None) for owner in owners)
    return frame.f_code.co_name.endswith("__next__") or frame.f_code in (getattr(s, "__code__", None) for s in steps)


def _replay(items: list[object], last: object) -> Generator[object, None, object]:
    yield from items
    return last


def _text(records: dict[str, dict[str, str]], name: str) -> str | None:
    if "bytes" in records[name]:
        raise ValueError(f"the value of {name} is not text")
    return records[name].get("text")


class _Loss(threading.Event):
    """Reads the clock whenever it is asked: after a pause, the caller may run before the threads do."""

    def __init__(self, at: float) -> None:
        super().__init__()
        self.at = at
        self.known = False  # the job has seen it, or the grant is known to be over

    def lapses(self, within: float | None) -> bool:
        """Is wait for the grant's own threads, which tell the job nothing."""
        if _now() >= self.at:
            super().set()
        return super().wait(within)

    def set(self) -> None:
        self.known = True
        super().set()

    def is_set(self) -> bool:
        return self.wait(0)

    def wait(self, timeout: float | None = None) -> bool:
        if self.lapses(timeout) or self.lapses(0):
            self.set()
        return self.known


class Grant:
    """Locks that are held. Leaving a `with` block releases them, unless they were committed."""

    def __init__(self, agent: Agent, grant: str, records: dict[str, dict[str, str]], valid_until: float) -> None:
        self._agent, self._grant, self._records = agent, {"grant": grant}, records
        # A list, so that the agent sees and refuses a record that is set twice.
        self._writes: list[Change] = []
        self._setters: set[threading.Thread] = set()
        self._ended = self._saved = False
        self._doubt: AgentError | None = None  # of a commit that may have been saved
        self._committing = threading.Lock()
        self._writing = threading.RLock()  # a write is either in the commit or refused
        self._lost = _Loss(valid_until)
        self.released = False  # given back without a commit, before it was lost
        threading.Thread(target=self._watch, daemon=True).start()
        threading.Thread(target=self._renew, daemon=True).start()

    def _watch(self) -> None:
        while True:
            try:
                self._agent.call("Watch", self._grant)
            except AgentError as error:
                # An agent that is full still holds the locks. One that gives no answer has died.
                if error.code == "unavailable" and not error.__cause__:
                    if self._lost.lapses((self._lost.at - _now()) / 3):
                        return
                    continue
            return self._lost.set()

    def _renew(self) -> None:
        # The timeouts cover an agent that hangs, and so never answers Watch.
        while not self._lost.lapses((self._lost.at - _now()) / 3) and (left := self._lost.at - _now()) > 0.01:
            sent = _now()
            with contextlib.suppress(AgentError):  # what was promised still stands
                self._lost.at = sent + int(self._agent.call("Renew", self._grant, left / 2)["validMs"]) / 1000
        self._lost.at = 0
        self._lost.lapses(0)

    def remaining(self) -> float:
        """Returns for how many seconds nobody else can have the records: zero once the grant is lost."""
        left = self._lost.at - _now()
        return 0 if self._lost.is_set() else max(0, left)

    @property
    def lost(self) -> threading.Event:
        """Is set before anyone else can have the records, or once the grant has ended."""
        return self._lost

    def text(self, name: str) -> str | None:
        """Returns the value as it was granted: None for a record that has none."""
        return _text(self._records, name)

    def token(self, name: str) -> int:
        """Returns the fencing token: a later holder has a higher one."""
        return int(self._records[name]["token"])

    def set(self, name: str, text: str) -> None:
        """Gives the value that commit will write. If a record is set twice, the commit fails."""
        self._write({"name": name, "text": text})

    def delete(self, name: str) -> None:
        """Has commit remove the value."""
        self._write({"name": name, "delete": True})

    def _write(self, write: Change) -> None:
        with self._writing:
            if self._ended or self._doubt:
                raise ValueError(f"{write['name']} is changed after the grant has ended")
            self._writes.append(write)
            self._setters.add(threading.current_thread())

    def commit(self) -> None:
        """Saves all that has been set, or none of it: none once `lost` was seen set. A repeat has the first outcome."""
        with self._committing:
            if self._doubt:
                raise self._doubt
            if self._saved:
                return
            if self.released:
                raise AgentError("not_found", "the grant has been released, so nothing was written")
            # The agent holds on for longer, and would save the part of a job that stopped for the loss.
            # One that has not seen it is whole, however late, and the agent knows whether the locks have lasted.
            if self._lost.known:
                self.release()
                raise AgentError("aborted", "the grant is lost")
            with self._writing:
                self._doubt = AgentError("unknown", "the commit was interrupted")
            try:
                self._agent.call("Commit", dict(self._grant, writes=self._writes))
            except AgentError as error:
                self._doubt = error if error.code == "unknown" else None
                raise
            self._ended, self._saved, self._doubt = True, True, None  # ended first, so no write slips in
            self._lost.set()

    def release(self) -> None:
        """Does nothing after a commit, and never fails: without renewals the locks go anyway."""
        if not self._ended:
            self._ended, self.released = True, not self._lost.is_set()
            self._lost.set()
            with contextlib.suppress(AgentError):
                self._agent.call("Release", self._grant, 5)

    def __enter__(self) -> Grant:
        return self

    def __exit__(self, *_: object) -> None:
        self.release()
