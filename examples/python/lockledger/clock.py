"""The clock that measures leases and deadlines."""

import time
from collections.abc import Callable


def now() -> float:
    """Returns seconds that run on while the machine sleeps, as leases do. Windows has only a clock that may not."""
    clock = getattr(time, "CLOCK_BOOTTIME", getattr(time, "CLOCK_MONOTONIC", None))
    return time.monotonic() if clock is None else time.clock_gettime(clock)


class Instant:
    """The moment at which it was made."""

    def __init__(self) -> None:
        self._at, self._time_of_day = now(), time.time()

    def age(self) -> float:
        """Returns how many seconds ago it was."""
        return now() - self._at

    def by_clock(self, read: Callable[[], float]) -> float:
        """Returns its time by another clock. That is taken to agree with ours, unless a reading shows otherwise."""
        least = self.age()
        theirs = read()
        return min(max(self._time_of_day, theirs - self.age()), theirs - least)


class Deadline:
    """The end of a timeout. A timeout of None never ends."""

    def __init__(self, timeout: float | None) -> None:
        self._at = None if timeout is None else now() + timeout

    def left(self) -> float | None:
        """Returns the timeout for the next step. It is never zero, which a socket takes for another mode."""
        return None if self._at is None else max(self._at - now(), 0.001)

    def within(self, seconds: float) -> bool:
        """Reports whether it ends in so many seconds."""
        return self._at is not None and now() + seconds >= self._at
