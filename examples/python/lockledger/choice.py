"""Which agent gets a worker's new calls. See journal/choosing-an-agent.md."""

import random

from .clock import now
from .route import Route
from .stream import Hold, Stream

RETURN_AFTER = 60.0
_FIRST_DOUBT, _LONGEST_DOUBT, _SHUN_FOR = 2.0, 60.0, 3600.0


class Choice:
    """Has the agents in a random order, and goes back to an earlier one when it can."""

    def __init__(self, route: Route, holds: dict[bytes, Hold]) -> None:
        self._route, self._holds, self._dice = route, holds, random.SystemRandom()
        self._addresses = self._dice.sample(route.addresses, len(route.addresses))
        self._shunned = [0.0] * len(self._addresses)  # until then
        self._stream: Stream | None = None
        self._at = -1
        self._trial: tuple[Stream, int] | None = None  # is dialled beside the calls
        self._return_at = self._failing_since = 0.0
        self._doubt = _FIRST_DOUBT

    def stream(self) -> Stream:
        """Returns the one for new calls."""
        stream = self._stream
        if self._trial and self._trial[0].admitted and not self._trial[0].retired:
            return self._take(*self._trial)
        if not stream or stream.retired:
            at = (self._at + 1) % len(self._addresses)
            return self._take(self._dial(at), at)
        if self._at and now() >= self._return_at:
            self._plan_return()
            if better := [at for at in range(self._at) if self._shunned[at] <= now()]:
                at = self._dice.choice(better)
                self._trial = self._dial(at), at
        return stream

    def note(self, stream: Stream, served: bool) -> None:
        """Is told how each request has ended. It leaves an agent at which all fail, whatever that says of them."""
        if stream is not self._stream or len(self._addresses) == 1:
            return
        if served:
            self._failing_since, self._doubt = 0, _FIRST_DOUBT
        elif not self._failing_since:
            self._failing_since = now()
        elif now() - self._failing_since > self._doubt and not stream.retired:
            stream.retired = stream.shunned = True
            self._doubt = min(2 * self._doubt, _LONGEST_DOUBT)  # all agents may fail alike

    def _dial(self, at: int) -> Stream:
        return Stream(self._route, self._addresses[at], self._holds)

    def _take(self, stream: Stream, at: int) -> Stream:
        if old := self._stream:
            old.retired = True
            self._shunned[self._at] = now() + _SHUN_FOR if old.shunned else self._shunned[self._at]
        self._stream, self._at, self._failing_since = stream, at, 0
        self._plan_return()
        return stream

    def _plan_return(self) -> None:
        if self._trial and self._trial[0] is not self._stream:
            self._trial[0].retired = True
        self._trial, self._return_at = None, now() + RETURN_AFTER * self._dice.uniform(0.5, 1.5)
