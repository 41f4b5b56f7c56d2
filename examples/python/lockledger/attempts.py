"""When a job may be tried again."""

import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from .clock import Deadline
from .errors import AgentError, is_interruption, maybe_own_locks

T = TypeVar("T")

# After these codes, a job has written nothing and may succeed if it is run again.
_PASSING = ("aborted", "unavailable", "not_found")
# These reasons, like the code already_exists, give the outcome of every attempt under one id.
_SETTLED = ("called-off", "job-failed", "condition", "may-have-run")
# Pauses double, or hundreds of refused callers would leave their process no time for the jobs that were let in.
_FIRST_PAUSE, _LONGEST_PAUSE = 0.1, 2.0


class Attempts:
    """Repeats a job for as long as that is safe."""

    def __init__(self, has_id: bool, retry_for: float, timeout: float | None) -> None:
        self._has_id, self._retry_for = has_id, retry_for
        self.deadline = Deadline(timeout)
        self.doubt: AgentError | None = None  # the outcome of a write that may have been saved
        self.in_job = False  # an error is the caller's own

    async def run(self, attempt: Callable[[], Awaitable[T]], sleep: Callable[[float], Awaitable[None]]) -> T:
        """Returns the result of the first attempt that succeeds."""
        longest = _FIRST_PAUSE
        retrying: Deadline | None = None  # it counts from the first failure
        may_hold = False
        while True:
            try:
                return await attempt()
            except AgentError as error:
                if self.in_job or is_interruption(error) or error.code == "already_exists" or error.reason in _SETTLED:
                    raise
                if may_hold and error.reason == "busy":
                    raise self.doubt or maybe_own_locks() from None
                may_hold = may_hold or error._may_hold
                self.doubt = error if error.code == "unknown" else self.doubt
                again = self._has_id if error.code == "unknown" else error.code in _PASSING
                retrying = retrying or Deadline(self._retry_for)
                if not again or retrying.within(0) or self.deadline.within(2 * _FIRST_PAUSE):
                    raise self.doubt or error  # any other error would say that nothing was written
            if self.deadline.within(2 * longest):
                longest = _FIRST_PAUSE
            await sleep(random.SystemRandom().uniform(longest / 2, longest))
            longest = min(2 * longest, _LONGEST_PAUSE)
