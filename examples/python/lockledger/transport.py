"""One call to the agent, over HTTP/JSON, on a connection of its own."""

import contextlib
import http.client
import json
import queue
import random
import re
import socket
import threading
import time
from typing import Any

from . import sockets
from .clock import Deadline, now
from .errors import AgentError, note_interruption
from .requests import as_json
from .sockets import Share
from .turns import Turn

# These may have written if they get no reply.
_WRITING = ("Apply", "CallOff", "Commit", "MarkDone", "MarkFailed")
_HOLDING = ("Commit", "MarkDone", "MarkFailed", "Release", "Renew")
_SHARES = {"Watch": Share.WATCH, "Acquire": Share.ACQUIRE} | dict.fromkeys(_HOLDING, Share.HOLDER)


class Transport:
    """Knows where an agent is, and its token."""

    def __init__(self, at: str | tuple[str, int], token: str) -> None:
        self._at, self._token = at, token.strip()  # the token's file ends in a newline
        if not re.fullmatch("[ -~]*", self._token):
            raise ValueError("the token must be one line of ASCII: give the content of the agent's token file")

    def call(self, method: str, body: object, timeout: float | None) -> Any:
        """Returns the reply or raises AgentError. Whatever a signal handler raises meanwhile ends the call."""
        content = json.dumps(body, default=as_json).encode()
        head = (
            f"POST /lockledger.v1.Agent/{method} HTTP/1.1\r\nHost: agent\r\nAuthorization: Bearer {self._token}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(content)}\r\n\r\n"
        )
        exchange = _Exchange(self._at, method, head.encode() + content, body, Deadline(timeout))
        # Signal handlers run only in the main thread. Once the program is exiting, that can start no other.
        main = threading.main_thread()
        return exchange.run_aside() if threading.get_ident() == main.ident and main.is_alive() else exchange.run()


def _claims_in(body: object) -> dict[str, bool]:
    """Returns the records that a request may wait for, and if it wants each alone. The agent refuses a bad part."""

    def listed(field: str) -> list[object]:
        value = body.get(field) if isinstance(body, dict) else None
        return list(value) if isinstance(value, (list, tuple)) else []

    changed = [change.get("name") for change in listed("changes") if isinstance(change, dict)]
    groups = {False: listed("shared") + listed("names"), True: listed("exclusive") + changed}
    return {name: alone for alone, names in groups.items() for name in names if isinstance(name, str)}


def _counted_from_call(reply: Any, waited: float) -> Any:
    """Adds a call's wait for a socket to the agent's promise, since the caller counts that from before the wait."""
    return dict(reply, validMs=str(int(reply["validMs"]) + int(1000 * waited))) if "validMs" in reply else reply


class _Exchange:
    """A request and its reply."""

    def __init__(
        self, at: str | tuple[str, int], method: str, request: bytes, body: object, deadline: Deadline
    ) -> None:
        self._at, self._method, self._request, self._deadline = at, method, request, deadline
        self._claims = _claims_in(body)
        self._no_wait = isinstance(body, dict) and body.get("no_wait", body.get("noWait")) is True
        self._sock: socket.socket | None = None
        self._abandoned = False

    def run_aside(self) -> Any:
        """Runs in another thread, and waits for it.

        A signal handler can raise anything that a socket can, such as TimeoutError. Only the thread tells them apart.
        """
        outcomes: queue.SimpleQueue[tuple[Any, BaseException | None]] = queue.SimpleQueue()

        def run() -> None:
            try:
                outcomes.put((self.run(), None))
            except BaseException as error:
                outcomes.put((None, error))

        try:
            threading.Thread(target=run, daemon=True).start()
            reply, failure = outcomes.get()
        except BaseException as interruption:
            self._abandoned = True  # first, so that a socket which is not yet connected sends nothing
            if self._sock:
                sockets.hang_up(self._sock)
            note_interruption(interruption)
            raise
        if failure:
            raise failure
        return reply

    def run(self) -> Any:
        """Returns the reply, or raises AgentError."""
        began = now()
        try:
            sock = self._connect()
        except OSError as error:
            raise AgentError("unavailable", f"cannot reach the agent at {self._at}: {error}") from error
        waited = now() - began
        try:
            with contextlib.suppress(ConnectionError):  # the agent may have refused it before reading it all
                sock.sendall(self._request)
            with http.client.HTTPResponse(sock) as response:
                response.begin()
                reply = json.load(response)
                if response.status == 200:
                    return _counted_from_call(reply, waited)
                reason = response.getheader("lockledger-reason") or ""
                refusal = AgentError(reply["code"], reply.get("message", ""), reason)
        except (OSError, http.client.HTTPException, ValueError, LookupError, TypeError) as error:
            code = "unknown" if self._method in _WRITING else "unavailable"
            raise AgentError(code, f"no reply from the agent: {error}") from error
        finally:
            sockets.close(sock)
        raise refusal

    def _connect(self) -> socket.socket:
        if isinstance(self._at, str):
            return self._connect_to(socket.AF_UNIX, self._at)
        *others, last = socket.getaddrinfo(*self._at, type=socket.SOCK_STREAM)
        for family, *_, address in others:
            with contextlib.suppress(OSError):
                return self._connect_to(family, address)
        return self._connect_to(last[0], last[-1])

    def _connect_to(self, family: int, address: Any) -> socket.socket:
        self._sock = sock = self._await_socket(family)
        try:
            sock.settimeout(self._deadline.left())
            sock.connect(address)
            if self._abandoned:
                raise ConnectionAbortedError("the caller has given up")
        except BaseException:
            sockets.close(sock)
            raise
        return sock

    def _await_socket(self, family: int) -> socket.socket:
        """Asks again after ever longer pauses, since nothing announces that the process has closed a file."""
        turn = Turn(_SHARES.get(self._method, Share.WAITER), self._claims)
        try:
            while earlier := turn.ahead():
                self._follow(earlier)
            longest = 0.01
            claims = {} if self._no_wait else self._claims
            while not (sock := sockets.try_open(family, Share.TRY if self._no_wait else turn.share, claims)):
                # The module's own generator belongs to the program.
                time.sleep(self._allowed(random.SystemRandom().uniform(0, longest)))
                longest = longest if turn.share is Share.HOLDER else min(2 * longest, 1)
            return sock
        finally:
            turn.leave()

    def _follow(self, earlier: Turn) -> None:
        """Waits for it to leave. That wakes seldom, since thousands of waiters would starve the holders' threads."""
        if self._no_wait and not earlier.left.wait(0.1):  # a call that has room is only passing through
            raise AgentError("failed_precondition", "an earlier call waits for a record", "busy")
        while not earlier.left.wait(min(self._deadline.left() or 1, 1)):
            self._allowed(0)

    def _allowed(self, pause: float) -> float:
        if self._abandoned or self._deadline.within(pause):
            raise TimeoutError("this process is short of open files")
        return pause
