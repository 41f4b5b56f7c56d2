"""Closes a forked child's copies of the streams. The agent learns of a worker's death only once the last is closed."""

import os
import socket
import sys
import threading
import weakref

_lock = threading.RLock()  # no fork falls between making a socket and noting it
_sockets: "weakref.WeakSet[socket.socket]" = weakref.WeakSet()


def own_socket(family: int) -> socket.socket:
    """Returns a socket that only this process will have."""
    with _lock:
        sock = socket.socket(family)
        _sockets.add(sock)
        return sock


def _close_inherited() -> None:
    for sock in _sockets:
        if sock.fileno() >= 0:
            os.close(sock.detach())
    _lock.release()


if sys.platform != "win32":
    os.register_at_fork(before=_lock.acquire, after_in_parent=_lock.release, after_in_child=_close_inherited)
