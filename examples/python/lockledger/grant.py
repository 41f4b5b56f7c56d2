"""Locks that are held, and the writes to be made under them."""

from __future__ import annotations

import asyncio
import threading
from collections.abc import Awaitable, Callable, Sequence
from typing import Any, NoReturn

from .blocking import finish
from .clock import now
from .errors import AgentError, is_interruption, note_grant
from .link import Granted
from .loss import AsyncLoss, Loss, seen_lost
from .owner import Owner
from .requests import Change, Records, text_of

Call = Callable[[str, object, float | None], Awaitable[Any]]


class Held:
    """What Grant and AsyncGrant have in common."""

    def __init__(self, call: Call, reply: Granted) -> None:
        self._call, self._grant, self._hold = call, {"grant": reply["grant"]}, reply.hold
        self._records: Records = reply["records"]
        self._owner = Owner()
        self._writing = threading.RLock()  # a write is either in the commit or refused
        self._writes: list[Change] = []  # a list, so that the agent sees and refuses a record that is set twice
        self._kept: list[str] = []
        self._to_account_for: Sequence[str] = ()  # the exclusive records of a job of `update`
        self._incomplete: TypeError | None = None  # why commit has refused that job
        self._job_over = False
        self._missed: str | None = None  # a record that a step asked for in vain, even if the job has hidden that
        self._saving = threading.RLock()
        self._in_save = False  # under that lock, so only a signal handler or another task can find it set
        self._saved_by: str | None = None  # the call that has saved the grant's outcome
        self._doubt: AgentError | None = None  # the outcome of such a call that may have been saved
        self._ended = False
        self.released = False  # given back without a commit, before it was lost
        self._hold.kept = True  # last, or a grant that nobody has got would be renewed

    def remaining(self) -> float:
        """Returns for how many seconds nobody else can have the records: zero once the grant is lost."""
        self._owner.require_for_work()
        left = self._hold.until - now()
        return 0 if seen_lost(self._hold) else max(0, left)

    def text(self, name: str) -> str | None:
        """Returns the value as it was granted: None for a record that has none."""
        text: str | None = self._read(name, text_of)
        return text

    def token(self, name: str) -> int:
        """Returns the fencing token: a later holder has a higher one."""
        return int(self._read(name, dict.__getitem__)["token"])

    def version(self, name: str) -> int:
        """Returns the version as it was granted. Each write gives a new one."""
        return int(self._read(name, dict.__getitem__)["version"])

    def proof(self) -> bytes:
        """Returns a file for `lockledger verify`, with the grant and any commit. It needs agents on the network."""
        self._owner.require()
        if not self._hold.checks:
            raise ValueError("only agents on the network give each grant a proof")
        return bytes(self._hold.checks.proof_file())

    def _read(self, name: str, read: Callable[[Records, str], Any]) -> Any:
        self._owner.require_for_work()
        try:
            return read(self._records, name)
        except (KeyError, ValueError, TypeError):
            self._missed = repr(name)
            raise

    def set(self, name: str, text: str) -> None:
        """Gives the value that commit will write. If a record is set twice, the commit fails."""
        self._write({"name": name, "text": text})

    def delete(self, name: str) -> None:
        """Has commit remove the value."""
        self._write({"name": name, "delete": True})

    def keep(self, name: str) -> None:
        """Says that the job leaves a record as it is. If that is also set or deleted, the commit fails.

        A job of `update` that writes or has an id must set, delete or keep each of its exclusive records.
        """
        self._read(name, dict.__getitem__)
        with self._writing:
            self._kept.append(name)

    def _write(self, write: Change) -> None:
        self._owner.require_for_work()
        with self._writing:
            if self._ended or self._doubt:
                raise ValueError(f"{write['name']} is changed after the grant has ended")
            if self._job_over:
                raise ValueError(f"{write['name']} is changed after its job has returned")
            self._writes.append(write)

    def _require_whole(self) -> None:
        """Raises if the writes may be only a part of the job, as after a failure that the job has hidden."""
        written = {write["name"] for write in self._writes if isinstance(write["name"], str)}
        if both := written.intersection(self._kept):
            raise AgentError("invalid_argument", f"{min(both)!r} is both kept and written")
        omitted = set(self._to_account_for).difference(written, self._kept)
        if omitted and ("once" in self._hold.asked.fields or not written.isdisjoint(self._to_account_for)):
            self._incomplete = TypeError(
                "a job that writes or has an id must set, delete or keep each of its exclusive records,"
                f" and this one has left out {min(omitted)!r}, so no record was written"
            )
            raise self._incomplete

    def _end_job(self) -> bool:
        """Refuses all later writes. Reports whether the job has left it to `update` to end the grant."""
        self._owner.require()
        with self._writing:
            self._job_over = True
            return not (self._saved_by or self._doubt or self.released)

    async def _save(self, method: str) -> None:
        self._owner.require()
        with self._saving:
            if self._in_save:
                raise AgentError("unknown", "another commit of the grant is under way, or was interrupted")
            try:
                self._in_save = True
                await self._save_once(method)
            except AgentError as error:
                if not is_interruption(error):
                    note_grant(error, self._owner)
                raise
            finally:
                self._in_save = False

    async def _save_once(self, method: str) -> None:
        fails = method == "MarkFailed"
        if self._doubt:
            raise self._doubt
        if self._saved_by == "MarkFailed" and not fails:
            raise AgentError("failed_precondition", "the job has been marked as failed", "job-failed")
        if self._saved_by not in (None, "MarkFailed") and fails:
            raise AgentError("already_exists", "the job has been committed")
        if self._saved_by:
            return
        if self.released:
            raise AgentError("not_found", "the grant has been released, so nothing was written")
        if not fails and (refusal := self._owner.refusal()):
            raise refusal
        # The agent holds on for longer, and would save the part of a job that stopped for the loss.
        # One that has not seen it is whole, however late, and the agent knows whether the locks have lasted.
        if self._hold.known and not fails:
            await self._release()
            raise AgentError("aborted", "the grant is lost")
        if self._missed and not fails:
            raise AgentError("invalid_argument", f"a step of the job has failed: it cannot read {self._missed}")
        with self._writing:
            if method == "MarkDone" and self._writes:
                raise AgentError("invalid_argument", "mark_done would drop what has been set: call commit")
            if method == "Commit":
                self._require_whole()
            self._doubt = AgentError("unknown", "the commit was interrupted")
        try:
            body = dict(self._grant, writes=self._writes) if method == "Commit" else self._grant
            await self._call(method, body, None)
        except AgentError as error:
            if not is_interruption(error):
                self._doubt = error if error.code == "unknown" else None
            raise
        self._ended, self._saved_by, self._doubt = True, method, None  # ended first, so no write slips in
        self._hold.lose()

    async def _release(self) -> None:
        self._owner.require()
        if not self._ended:
            self._ended, self.released = True, not seen_lost(self._hold)
            self._hold.lose()
            try:
                await self._call("Release", self._grant, None)
            except AgentError as error:
                if is_interruption(error):
                    raise

    async def _leave(self) -> None:
        if self._owner.is_here():  # a forked child leaves its parent's block when it exits
            await self._release()

    def __reduce__(self) -> NoReturn:
        self._owner.note_refusal()  # a process pool shows this error only to a job that reads its futures
        raise RuntimeError("a grant cannot be copied or sent to another process: send its values and tokens")


class Grant(Held):
    """Locks that are held. Leaving a `with` block releases them, unless they were committed.

    The threads of the process that took it may share it. Every use in another process raises RuntimeError.
    """

    _loss: Loss | None = None

    @property
    def lost(self) -> threading.Event:
        """Is set before anyone else can have the records, or once the grant has ended."""
        self._owner.require_for_work()
        self._loss = self._loss or Loss(self._owner, self._hold)
        return self._loss

    def commit(self) -> None:
        """Saves all that has been set, or none of it: none once `lost` was seen set. A repeat has the first outcome."""
        finish(self._save("Commit"))

    def mark_done(self) -> None:
        """Saves the `once` id as done, in place of commit. It is for a job whose work is all outside lockledger."""
        finish(self._save("MarkDone"))

    def mark_failed(self) -> None:
        """Saves the `once` id as failed, and none of what has been set. A repeat of the job gets "job-failed"."""
        finish(self._save("MarkFailed"))

    def release(self) -> None:
        """Gives the locks back. It does nothing after a commit, and needs no reply: without renewals they go anyway."""
        finish(self._release())

    def __enter__(self) -> Grant:
        self._owner.require_for_work()
        return self

    def __exit__(self, *_: object) -> None:
        finish(self._leave())


class AsyncGrant(Held):
    """A Grant for the tasks of the event loop that took it. Leaving an `async with` block releases it."""

    _loss: AsyncLoss | None = None

    @property
    def lost(self) -> asyncio.Event:
        """Is set before anyone else can have the records, or once the grant has ended."""
        self._owner.require_for_work()
        self._loss = self._loss or AsyncLoss(self._owner, self._hold)
        return self._loss

    async def commit(self) -> None:
        """Is like Grant.commit."""
        await self._save("Commit")

    async def mark_done(self) -> None:
        """Is like Grant.mark_done."""
        await self._save("MarkDone")

    async def mark_failed(self) -> None:
        """Is like Grant.mark_failed."""
        await self._save("MarkFailed")

    async def release(self) -> None:
        """Is like Grant.release."""
        await self._release()

    async def __aenter__(self) -> AsyncGrant:
        self._owner.require_for_work()
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._leave()
