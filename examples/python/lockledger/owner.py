"""Ties a grant to the process that took it."""

import mmap
import os


class Owner:
    """The process that made this object.

    A fork copies a grant but not its threads. The copy would soon report a false loss, and its writes would go nowhere.
    """

    def __init__(self) -> None:
        self._pid = os.getpid()
        self._refused = mmap.mmap(-1, 1)  # forked children share this byte

    def is_here(self) -> bool:
        """Reports whether the caller is that process."""
        return os.getpid() == self._pid

    def require(self) -> None:
        """Raises in any other process."""
        if not self.is_here():
            raise RuntimeError(f"the grant belongs to process {self._pid}: use it there, or take another grant here")

    def require_for_work(self) -> None:
        """Raises as require does, and tells the owner, which may never look at how its child ended."""
        if not self.is_here():
            self.note_refusal()
        self.require()

    def note_refusal(self) -> None:
        """Notes that a part of the job was refused the grant."""
        self._refused[0] = 1

    def refusal(self) -> RuntimeError | None:
        """Returns an error if a part of the job was refused the grant, in any process."""
        if self._refused[0] == 0:
            return None
        return RuntimeError("the job tried to use its grant in another process, so no record was written")
