"""Tells a forked child from its ancestors, and closes its copies of the streams.

The agent learns of a worker's death only once the last copy is closed.
"""

import os
import socket
import sys
import threading
import weakref

_lock = threading.RLock()  # no fork falls between making a socket and noting it
_sockets: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()
_generation = 0

# A process's id and generation. The id alone may have been a dead ancestor's, and a fork by C code changes only the id.
Process = tuple[int, int]


def process() -> Process:
    """Returns the calling one."""
    return os.getpid(), _generation


def own_socket(family: int) -> socket.socket:
    """Returns a socket that only this process will have."""
    with _lock:
        sock = socket.socket(family)
        _sockets.add(sock)
        return sock


def _begin_child() -> None:
    global _generation
    _generation += 1
    for sock in _sockets:
        if sock.fileno() >= 0:
            os.close(sock.detach())
    _lock.release()


if sys.platform != "win32":
    os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_begin_child)
