"""Tells a holder when its grant is lost."""

import asyncio
import contextlib
import math
import threading
from typing import Literal

from .clock import Deadline, now
from .owner import Owner
from .stream import Hold


def seen_lost(hold: Hold) -> bool:
    """Reads the clock, since after a pause the job may run before the stream does. The loss is then known."""
    if not hold.known and now() >= hold.until:
        hold.lose()
    return hold.known


class Loss(threading.Event):
    """Is set when a grant is lost or has ended."""

    def __init__(self, owner: Owner, hold: Hold) -> None:
        super().__init__()
        self._owner, self._hold = owner, hold
        hold.wakers.append(super().set)

    def set(self) -> None:
        self._owner.require()
        self._hold.lose()

    def is_set(self) -> bool:
        self._owner.require_for_work()
        return seen_lost(self._hold)

    def wait(self, timeout: float | None = None) -> bool:
        deadline = Deadline(timeout)
        while not self.is_set() and not deadline.within(0):
            super().wait(min(self._hold.until - now(), deadline.left() or math.inf))
        return self._hold.known


class AsyncLoss(asyncio.Event):
    """Is set when a grant is lost or has ended."""

    def __init__(self, owner: Owner, hold: Hold) -> None:
        super().__init__()
        self._owner, self._hold = owner, hold
        hold.wakers.append(super().set)

    def set(self) -> None:
        self._owner.require()
        self._hold.lose()

    def is_set(self) -> bool:
        self._owner.require_for_work()
        return seen_lost(self._hold)

    async def wait(self) -> Literal[True]:
        while not self.is_set():
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(super().wait(), self._hold.until - now())
        return True
