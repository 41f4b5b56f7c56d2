"""The process's sockets to its agents: which call may have one, and what a fork does to them.

Each call takes an open file. If calls that wait took them all, no holder could commit, and they would wait for ever.
So a call gets a socket only while the calls use less than its share of the files that the process has left for them.
"""

import contextlib
import enum
import errno
import os
import socket
import sys
import threading
from collections import Counter


class Share(enum.Enum):
    """How much of those files the calls may already use when another starts."""

    QUEUED = 1 / 2  # it names the same record as an open call, and would probably wait behind that anyway
    WATCH = 5 / 8  # a grant is safe without its Watch, which only brings news sooner
    ACQUIRE = 3 / 4  # it starts another job, and must leave room for the calls of those that run
    WAITER = 7 / 8  # any other call that may wait, such as a read that a holder's job makes
    TRY = 15 / 16  # it has no_wait, so it must not wait here either, and is soon answered
    HOLDER = 1  # it renews or ends a grant


_lock = threading.RLock()
# A record's name, and whether a call that only reads it would probably wait too.
_Name = tuple[str, bool]
_names_of: dict[socket.socket, list[_Name]] = {}  # every open socket, with the records that its call names
_named: Counter[_Name] = Counter()  # how many open calls name each record


def try_open(family: int, share: Share, claims: dict[str, bool]) -> socket.socket | None:
    """Returns a socket for `close`, or None if the call must wait for others to end."""
    # A writer seldom waits for a record that it shares, and the holder that it does wait for may have to read that.
    reads = not any(claims.values())
    names = [(name, False) for name in claims] + [(name, True) for name, alone in claims.items() if alone or reads]
    with _lock:
        try:
            sock = socket.socket(family)
        except OSError as error:
            if error.errno == errno.EMFILE and _names_of:
                return None
            raise
        if not _has_room(sock, Share.QUEUED if any((name, reads) in _named for name in claims) else share):
            sock.close()
            return None
        _names_of[sock] = names
        _named.update(names)
        return sock


def _has_room(sock: socket.socket, share: Share) -> bool:
    if sys.platform == "win32":  # it has no limit on sockets
        return True
    # The kernel gives out the lowest free descriptor, so at least that many files are open.
    limit, ours = os.sysconf("SC_OPEN_MAX"), len(_names_of)
    free = limit - max(sock.fileno(), ours)
    return limit < 0 or ours < share.value * (ours + free)


def hang_up(sock: socket.socket) -> None:
    """Ends the call on sock, from any thread. Unlike closing, that also ends any copy in another process."""
    with _lock, contextlib.suppress(OSError):  # it is not yet connected, or already closed
        sock.shutdown(socket.SHUT_RDWR)


def close(sock: socket.socket) -> None:
    """Hangs up, and makes room for another call."""
    with _lock:
        hang_up(sock)
        sock.close()
        for name in _names_of.pop(sock):
            _named[name] -= 1
            if not _named[name]:
                del _named[name]


def _close_inherited() -> None:
    """Closes a forked child's copies. The agent learns of a worker's death only when the last copy is closed."""
    for sock in _names_of:
        os.close(sock.detach())  # sock.close would wait for a reader, whose thread is not in this process
    _names_of.clear()
    _named.clear()
    _lock.release()


if sys.platform != "win32":
    os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_close_inherited)
