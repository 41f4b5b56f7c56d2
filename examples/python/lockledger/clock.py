"""The clock that measures leases and deadlines."""

import time
from collections.abc import Awaitable, Callable

_CLOCK = getattr(time, "CLOCK_BOOTTIME", getattr(time, "CLOCK_MONOTONIC", None))
_LONGEST_WAIT = (2**31 - 1) // 1000  # poll takes milliseconds in 32 bits, which is 24 days


def now() -> float:
    """Returns seconds that run on while the machine sleeps, as leases do. Windows has only a clock that may not."""
    return time.monotonic() if _CLOCK is None else time.clock_gettime(_CLOCK)


def limit_of(timeout: float | None) -> float | None:
    """Returns None for a timeout that is too long for the system to wait out, such as math.inf."""
    return None if timeout is None or timeout > _LONGEST_WAIT else timeout


class Instant:
    """The moment at which it was made."""

    def __init__(self) -> None:
        self._at, self._time_of_day = now(), time.time()

    def age(self) -> float:
        """Returns how many seconds ago it was."""
        return now() - self._at

    async def by_clock(self, read: Callable[[], Awaitable[float]], same_machine: bool) -> float:
        """Returns its time by another clock: the earliest that a reading allows, so that nothing later is before it.

        A clock on the same machine is taken to agree with ours, unless the reading shows otherwise.
        """
        least = self.age()
        theirs = await read()
        earliest = theirs - self.age()
        return self._time_of_day if same_machine and earliest <= self._time_of_day <= theirs - least else earliest


class Deadline:
    """The end of a timeout. A timeout of None never ends."""

    def __init__(self, timeout: float | None) -> None:
        self._at = None if timeout is None else now() + timeout

    def left(self) -> float | None:
        """Returns the timeout for the next step. It is never zero."""
        return None if self._at is None else limit_of(max(self._at - now(), 0.001))

    def within(self, seconds: float) -> bool:
        """Reports whether it ends in so many seconds."""
        return self._at is not None and now() + seconds >= self._at
