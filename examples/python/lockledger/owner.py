"""Ties a grant to the process that took it."""

import itertools
import mmap
from collections.abc import Iterator

from . import forks

_free: dict[forks.Process, Iterator[tuple[mmap.mmap, int]]] = {}


def _shared_byte(process: forks.Process) -> tuple[mmap.mmap, int]:
    """Returns a byte that forked children will share. A page for each would cost more than the rest of a grant."""
    while not (byte := next(_free.get(process, iter(())), None)):
        _free[process] = zip(itertools.repeat(mmap.mmap(-1, mmap.PAGESIZE)), range(mmap.PAGESIZE))
    return byte


class Owner:
    """The process that made this object.

    A fork copies a grant but not its stream. The copy would soon report a false loss, and its writes would go nowhere.
    """

    def __init__(self) -> None:
        self._process = forks.process()
        self._page, self._refused = _shared_byte(self._process)

    def is_here(self) -> bool:
        """Reports whether the caller is that process."""
        return forks.process() == self._process

    def require(self) -> None:
        """Raises in any other process."""
        if not self.is_here():
            pid, _ = self._process
            raise RuntimeError(f"the grant belongs to process {pid}: use it there, or take another grant here")

    def require_for_work(self) -> None:
        """Raises as require does, and tells the owner, which may never look at how its child ended."""
        if not self.is_here():
            self.note_refusal()
            self.require()

    def note_refusal(self) -> None:
        """Notes that a part of the job was refused the grant."""
        self._page[self._refused] = 1

    def refusal(self) -> RuntimeError | None:
        """Returns an error if a part of the job was refused the grant, in any process."""
        if self._page[self._refused] == 0:
            return None
        return RuntimeError("the job tried to use its grant in another process, so no record was written")
