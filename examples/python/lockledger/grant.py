"""Locks that are held, and the writes to be made under them."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NoReturn

from .clock import now
from .errors import AgentError, is_interruption, note_grant
from .loss import Loss
from .owner import Owner
from .requests import Change, Records, text_of


class Grant:
    """Locks that are held. Leaving a `with` block releases them, unless they were committed.

    The threads of the process that took it may share it. Every use in another process raises RuntimeError.
    """

    def __init__(
        self, call: Callable[[str, object, float | None], Any], grant: str, records: Records, valid_until: float
    ) -> None:
        self._call, self._grant, self._records = call, {"grant": grant}, records
        self._owner = Owner()
        self._lost = Loss(self._owner, valid_until)
        self._writing = threading.RLock()  # a write is either in the commit or refused
        self._writes: list[Change] = []  # a list, so that the agent sees and refuses a record that is set twice
        self._kept: list[str] = []
        self._to_account_for: Sequence[str] = ()  # the exclusive records of a job of `update`
        self._incomplete: TypeError | None = None  # why commit has refused that job
        self._job_over = False
        self._missed: str | None = None  # a record that a step asked for in vain, even if the job has hidden that
        self._saving = threading.RLock()
        self._in_save = False  # under that lock, so only a signal handler can find it set
        self._saved_by: str | None = None  # the call that has saved the grant's outcome
        self._doubt: AgentError | None = None  # the outcome of such a call that may have been saved
        self._ended = False
        self.released = False  # given back without a commit, before it was lost
        try:
            self._lost.put_off(lambda method, timeout: call(method, self._grant, timeout))
        except BaseException:
            self.release()  # nobody will have this object, and a thread that has started would renew it
            raise

    def remaining(self) -> float:
        """Returns for how many seconds nobody else can have the records: zero once the grant is lost."""
        left = self._lost.at - now()
        return 0 if self._lost.is_set() else max(0, left)

    @property
    def lost(self) -> threading.Event:
        """Is set before anyone else can have the records, or once the grant has ended."""
        self._owner.require_for_work()
        return self._lost

    def text(self, name: str) -> str | None:
        """Returns the value as it was granted: None for a record that has none."""
        with self._reading(name):
            return text_of(self._records, name)

    def token(self, name: str) -> int:
        """Returns the fencing token: a later holder has a higher one."""
        with self._reading(name):
            return int(self._records[name]["token"])

    @contextmanager
    def _reading(self, name: str) -> Iterator[None]:
        self._owner.require_for_work()
        try:
            yield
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

        A job of `update` that writes any of its exclusive records must set, delete or keep each of them.
        """
        with self._reading(name), self._writing:
            if name not in self._records:
                raise KeyError(name)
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
        if omitted and not written.isdisjoint(self._to_account_for):
            self._incomplete = TypeError(
                "a job that writes must set, delete or keep each of its exclusive records,"
                f" and this one has left out {min(omitted)!r}, so no record was written"
            )
            raise self._incomplete

    def _end_job(self) -> bool:
        """Refuses all later writes. Reports whether the job has left it to `update` to end the grant."""
        self._owner.require()
        with self._writing:
            self._job_over = True
            return not (self._saved_by or self._doubt or self.released)

    def commit(self) -> None:
        """Saves all that has been set, or none of it: none once `lost` was seen set. A repeat has the first outcome."""
        self._save("Commit")

    def mark_done(self) -> None:
        """Saves the `once` id as done, in place of commit. It is for a job whose work is all outside lockledger."""
        self._save("MarkDone")

    def mark_failed(self) -> None:
        """Saves the `once` id as failed, and none of what has been set. A repeat of the job gets "job-failed"."""
        self._save("MarkFailed")

    def _save(self, method: str) -> None:
        self._owner.require()
        with self._saving:
            if self._in_save:
                raise AgentError("unknown", "a signal handler has interrupted the commit")
            try:
                self._in_save = True
                self._save_once(method)
            except AgentError as error:
                if not is_interruption(error):
                    note_grant(error, self._owner)
                raise
            finally:
                self._in_save = False

    def _save_once(self, method: str) -> None:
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
        if self._lost.known and not fails:
            self.release()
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
            self._call(method, dict(self._grant, writes=self._writes) if method == "Commit" else self._grant, None)
        except AgentError as error:
            if not is_interruption(error):
                self._doubt = error if error.code == "unknown" else None
            raise
        self._ended, self._saved_by, self._doubt = True, method, None  # ended first, so no write slips in
        self._lost.set()

    def release(self) -> None:
        """Gives the locks back. It does nothing after a commit, and needs no reply: without renewals they go anyway."""
        self._owner.require()
        if not self._ended:
            self._ended, self.released = True, not self._lost.is_set()
            self._lost.set()
            try:
                self._call("Release", self._grant, 5)
            except AgentError as error:
                if is_interruption(error):
                    raise

    def __enter__(self) -> Grant:
        self._owner.require_for_work()
        return self

    def __exit__(self, *_: object) -> None:
        if self._owner.is_here():  # a forked child leaves its parent's block when it exits
            self.release()

    def __reduce__(self) -> NoReturn:
        self._owner.note_refusal()  # a process pool shows this error only to a job that reads its futures
        raise RuntimeError("a grant cannot be copied or sent to another process: send its values and tokens")
