"""Keeps a grant alive, and tells its holder when it is lost."""

import contextlib
import threading
from collections.abc import Callable
from typing import Any

from .clock import limit_of, now
from .errors import AgentError
from .owner import Owner

# Makes a call about one grant, given the method and a timeout.
GrantCall = Callable[[str, float | None], Any]


class Loss(threading.Event):
    """Is set when a grant is lost or has ended.

    It reads the clock whenever it is asked, since after a pause the caller may run before its own threads do.
    """

    def __init__(self, owner: Owner, at: float) -> None:
        super().__init__()
        self._owner = owner
        self.at = at  # when the agent's promise runs out
        self.known = False  # the job has seen it, or the grant is known to be over

    def set(self) -> None:
        self._owner.require()
        self.known = True
        super().set()

    def is_set(self) -> bool:
        return self.wait(0)

    def wait(self, timeout: float | None = None) -> bool:
        self._owner.require_for_work()
        if self._lapses(limit_of(timeout)) or self._lapses(0):
            self.set()
        return self.known

    def _lapses(self, within: float | None) -> bool:
        """Waits as wait does, but does not count as telling the job."""
        if now() >= self.at:
            super().set()
        return super().wait(within)

    def put_off(self, call: GrantCall) -> None:
        """Starts the threads that watch and renew the grant until this is set."""
        threading.Thread(target=self._watch, args=(call,), daemon=True).start()
        threading.Thread(target=self._renew, args=(call,), daemon=True).start()

    def _watch(self, call: GrantCall) -> None:
        while True:
            try:
                call("Watch", None)
            except AgentError as error:
                # An agent that is full still holds the locks. One that gives no answer has died.
                if error.code == "unavailable" and not error.__cause__:
                    if self._lapses((self.at - now()) / 3):
                        return
                    continue
            return self.set()

    def _renew(self, call: GrantCall) -> None:
        # The timeouts cover an agent that hangs, and so never answers Watch.
        while not self._lapses((self.at - now()) / 3) and (left := self.at - now()) > 0.01:
            sent = now()
            with contextlib.suppress(AgentError):  # what was promised still stands
                self.at = sent + int(call("Renew", left / 2)["validMs"]) / 1000
        self.at = 0
        self._lapses(0)
