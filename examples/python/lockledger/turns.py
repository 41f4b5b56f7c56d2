"""Keeps the calls that wait for a socket in the order in which their records would serve them."""

import os
import sys
import threading

from .sockets import Share

_lock = threading.RLock()
_lines: dict[str, list["Turn"]] = {}  # the waiting calls that name each record, oldest first


class Turn:
    """A call's place among those, until `leave`. Its claims say of each record whether the call wants it alone."""

    def __init__(self, share: Share, claims: dict[str, bool]) -> None:
        self.share, self._claims = share, claims
        self._behind: Turn | None = None
        self.left = threading.Event()
        with _lock:
            for name in claims:
                _lines.setdefault(name, []).append(self)

    def ahead(self) -> "Turn | None":
        """Returns an earlier call that must go first. That gets this one's share, or it could keep a holder waiting."""
        with _lock:
            self._behind = earlier = self._conflicting()
            while earlier and earlier.share.value < self.share.value:
                earlier.share, earlier = self.share, earlier._behind
            return self._behind

    def _conflicting(self) -> "Turn | None":
        for name, alone in self._claims.items():
            line = _lines[name]
            for earlier in reversed(line[: line.index(self)]):
                if alone or earlier._claims[name]:
                    return earlier
        return None

    def leave(self) -> None:
        """Lets later calls go."""
        with _lock:
            for name in self._claims:
                _lines[name].remove(self)
                if not _lines[name]:
                    del _lines[name]
        self.left.set()


def _forget_inherited() -> None:
    """The threads that wait are not in a forked child."""
    _lines.clear()
    _lock.release()


if sys.platform != "win32":
    os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_forget_inherited)
