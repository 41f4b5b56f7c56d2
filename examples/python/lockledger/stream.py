"""One connection to an agent, with its calls and grants. All of it runs on one event loop."""

from __future__ import annotations

import asyncio
import math
import os
import ssl
import struct
from collections import deque
from collections.abc import Callable
from typing import TYPE_CHECKING, Any, cast

from . import wire
from .clock import now
from .errors import AgentError
from .wire import Request

if TYPE_CHECKING:
    from .route import Address, Route

# A connection that has been quiet for longer may be dead without showing it, and a write into it would have an
# unknown outcome although it never arrived. So a Stamp goes first. A busy worker's is never that quiet.
_FRESH = 0.02
_TICK = 0.5
_SILENT_TICKS = 6  # ticks are counted, since time also passes while this process is too busy to listen
_BRIEF_WAIT = 5  # for the calls that take no timeout from their callers
# So much of each promise counts, since a time daemon can slow this clock, or speed the agent's, by a twelfth.
_BELIEVED = 0.9
_HELLO_NUMBER = 1
# So many new calls may be ahead of a renewal, commit or release. A Stamp's answer shows that the agent has read them,
# and this process the answers before it. To count calls until their own answers would count those that wait for locks.
_WINDOW = 512
# An agent on the network refuses requests while so many bytes of them wait, which leaves a write's outcome unknown.
_MAX_UNDER_WAY = 32 << 20
_STAMP = Request("Stamp", {})


class Elsewhere(Exception):
    """A call has ended with `error`, and can safely be made again on another stream."""

    def __init__(self, error: AgentError) -> None:
        self.error = error


class Hold:
    """An open grant. Any thread may read it, set `kept`, add a waker, and call `lose`."""

    __slots__ = "stream number name asked stale until due kept known lost wakers checks".split()

    def __init__(self, stream: Stream, number: int, asked: Request) -> None:
        self.stream, self.number, self.name = stream, number, b"%b-%d" % (stream.name, number)
        self.asked = asked  # its Acquire
        self.stale = False  # its promise is not believed until it has been renewed
        self.until = 0.0  # when the agent's promise runs out
        self.due = 0.0  # when to renew it
        self.kept = False  # somebody wants it renewed
        self.known = False  # its job has seen the time run out, or the grant is known to be over
        self.lost = True  # unless its own caller has ended it
        self.wakers: list[Callable[[], object]] = []  # for those who wait for either
        self.checks: Any = None  # what its proof has shown, if the agent is not believed

    def lose(self) -> None:
        """Stops renewing, and tells those who wait."""
        self.known, self.kept = True, False
        self.wake()

    def wake(self) -> None:
        """Has those who wait look again."""
        for wake in self.wakers:
            wake()


class Call:
    """A call under way. `answer` gets the kind and body of the agent's message."""

    __slots__ = "request", "number", "body", "hold", "answer", "sent", "weight"

    def __init__(self, request: Request, number: int, body: bytes, hold: Hold | None, answer: Any) -> None:
        self.request, self.number, self.body, self.hold = request, number, body, hold
        self.answer: asyncio.Future[tuple[int, bytes]] | None = answer  # None if nobody waits
        self.sent = 0.0
        self.weight = 0  # its part of the bytes under way, once it has left the line

    def insists(self) -> bool:
        """Reports whether it is sent even if its caller gives up: a release, or an ending that keeps an id from reuse.

        A job of `update` may be repeated, so its commit is not among them.
        """
        kind, asked = self.request.kind, self.hold.asked.fields if self.hold else {}
        if kind == wire.COMMIT:
            return "once" in asked and not asked.get("repeatable")
        return kind in wire.ENDS_GRANT

    def unanswered(self, why: str) -> AgentError:
        """Returns its error if no answer comes."""
        if not self.sent:
            return AgentError("unavailable", f"cannot reach the agent: {why}")
        return AgentError("unknown" if self.request.writes else "unavailable", f"no reply from the agent: {why}")


class Stream(asyncio.Protocol):
    """Sends all the calls of one turn of the loop in one write, and renews the grants that are kept."""

    def __init__(self, route: Route, address: Address, holds_by_name: dict[bytes, Hold]) -> None:
        self.name = os.urandom(8).hex().encode()
        self.retired = False  # new calls go to another
        self.shunned = False  # and stay away, since it has lied or got nothing done
        self.admitted = False
        self.address = address
        self.peer = b""  # the agent's key, if it has shown one
        self._route, self._identity, self._holds_by_name = route, route.identity(), holds_by_name
        self._loop = asyncio.get_running_loop()
        self._transport: asyncio.Transport | None = None
        self._calls: dict[int, Call] = {}
        self._holds: dict[int, Hold] = {}
        self._outbox: list[Call] = []  # about grants, and those that have left the line
        self._line: deque[Call] = deque()  # new calls that wait for room
        self._flush_is_due = False
        self._room = _WINDOW
        self._under_way = 0
        self._marker, self._marked = 0, 0  # a Stamp's number, and the room that its answer gives back
        self._number = _HELLO_NUMBER
        self._probe = _HELLO_NUMBER  # no call is sent until this Hello or Stamp is answered
        self._greeted = asyncio.Event()
        self._ended = False
        self._inbox = bytearray()
        self._heard, self._quiet_ticks = 0.0, 0
        self._sweep_at = math.inf
        self._sweeper: asyncio.TimerHandle | None = None
        self._task = self._loop.create_task(self._run())

    async def _run(self) -> None:
        """Lasts as long as the stream, so that the end of the program's event loop closes it."""
        connecting = self._loop.create_task(self._connect())
        try:
            while not self.retired or self._calls or self._holds:
                await asyncio.sleep(_TICK)
                self._tick()
        finally:
            connecting.cancel()
            self._end("the stream is closed")

    async def _connect(self) -> None:
        try:
            await self._route.connect(self.address, self)
            await self._greeted.wait()
            if self._transport:
                await self._route.admit(self, self._transport)
                self._probe, self.admitted = 0, True
                self._flush(probed=True)
        except (OSError, ValueError) as error:
            self._end(f"{self.address}: {error}")

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        hello = wire.hello(self._route.token, self._route.known_rules)
        self._transport.write(wire.message(wire.HELLO, self._probe, hello))

    def connection_lost(self, error: Exception | None) -> None:
        why = str(error or "it has closed the connection")
        refused = isinstance(error, ssl.SSLError) and "CERTIFICATE" in why and not self._greeted.is_set()
        self._end(why, AgentError("permission_denied", why) if refused else None)

    def submit(self, request: Request, hold: Hold | None, nonce: bytes = b"", awaited: bool = True) -> Call:
        """Starts a call."""
        body = request.encode(nonce, hold.number if hold else 0)
        call = Call(request, self._next_number(), body, hold, self._loop.create_future() if awaited else None)
        self._calls[call.number] = call
        if hold and request.kind == wire.RELEASE:  # its holder is told before the locks can pass on
            hold.lost = False
            self._forget(hold)
        if self._ended:
            self._calls.clear()
            self._fail(call, "the stream is closed")
            return call
        if request.kind == wire.HAND_OVER:  # the agent may be admitted only after it
            self._send_at_once(call)
            return call
        (self._outbox if hold else self._line).append(call)
        self._flush_soon()
        return call

    def _remove(self, call: Call) -> None:
        del self._calls[call.number]
        self._under_way -= call.weight
        if self._line and self._room:
            self._flush_soon()

    def _flush_soon(self) -> None:
        if not self._flush_is_due:
            self._flush_is_due = True
            self._loop.call_soon(self._flush)

    def _send_at_once(self, call: Call) -> None:
        if self._transport and not call.sent:
            call.sent = now()
            self._transport.write(wire.message(call.request.kind, call.number, call.body))

    def expire(self, call: Call) -> None:
        """Gives a call up and picks its error in one step, so that a call which is said to be unsent stays so."""
        if (answer := call.answer) and not answer.done():
            self.abandon(call)
            error = call.unanswered("the time is up")
            error._timed_out = True
            answer.set_exception(error)

    def abandon(self, call: Call) -> None:
        """Gives a call up. A grant that it has had, or still gets, is released."""
        call.answer = None
        if self._calls.get(call.number) is not call:
            if call.request.kind == wire.ACQUIRE and call.hold:
                self.discard(call.hold)
        elif call.insists():
            for queued in self._outbox:  # in their order, and at once, since the program may be about to end
                if queued.hold is call.hold and queued.number in self._calls:
                    self._send_at_once(queued)
        elif not call.sent:
            self._remove(call)
        elif self._transport and not call.hold:
            self._transport.write(wire.message(wire.CANCEL, call.number, b""))

    def discard(self, hold: Hold) -> None:
        """Releases a grant that nobody will get."""
        if self._holds.get(hold.number) is hold:
            self.submit(Request("Release", {}), hold, awaited=False)

    def _next_number(self) -> int:
        while True:
            self._number = number = max(self._number % 0xFFFFFFFF, _HELLO_NUMBER) + 1
            if number not in self._calls and number not in self._holds:
                return number

    def _flush(self, probed: bool = False) -> None:
        self._flush_is_due = False
        if self._probe or not self._transport:
            return
        while self._line and self._room:
            if (call := self._line[0]).number in self._calls:
                weight = len(call.body) + 128 * (2 + len(call.request.locks))  # for itself, an id and each record
                if self._under_way + weight > _MAX_UNDER_WAY and self._under_way and self._route.wants_proofs:
                    break
                call.weight, self._under_way, self._room = weight, self._under_way + weight, self._room - 1
                self._outbox.append(call)
            self._line.popleft()
        calls, at = [call for call in self._outbox if call.number in self._calls and not call.sent], now()
        if not probed and at - self._heard > _FRESH and any(call.request.writes for call in calls):
            return self._send_probe()
        self._outbox = []
        for call in calls:
            call.sent = at
        messages = [wire.message(call.request.kind, call.number, call.body) for call in calls]
        if not self._marker and self._room <= _WINDOW // 2:
            self._marker, self._marked = self._next_number(), _WINDOW - self._room
            messages.append(wire.message(wire.STAMP, self._marker, _STAMP.encode()))
        self._transport.write(b"".join(messages))

    def _send_probe(self) -> None:
        if self._transport and not self._probe:
            self._probe = self._next_number()
            self._transport.write(wire.message(wire.STAMP, self._probe, _STAMP.encode()))

    def data_received(self, data: bytes) -> None:
        self._heard = now()
        if self.admitted:  # a stranger could hold the calls for ever with a byte now and then
            self._quiet_ticks = 0
        inbox, at = self._inbox, 0
        inbox += data
        try:
            while self._transport and len(inbox) - at >= wire.HEAD.size:
                length, kind, number = wire.HEAD.unpack_from(inbox, at)
                start, end = at + wire.HEAD.size, at + 4 + length
                if inbox.startswith(b"HTTP/", at):
                    raise ValueError("it has no stream, so upgrade it to 0.6.0 or later")
                if not 5 <= length <= wire.MAX_ANSWER:
                    raise ValueError(f"a message of {length} bytes")
                if end > len(inbox):
                    break
                self._receive(kind, number, bytes(inbox[start:end]))
                at = end
        except (ValueError, IndexError, struct.error) as error:
            self._end(f"its answer cannot be read: {error}")
        del inbox[:at]

    def _receive(self, kind: int, number: int, body: bytes) -> None:
        if kind == wire.DONE or kind == wire.FAILED:
            if call := self._calls.get(number):
                self._answer(call, kind, body)
            elif number == self._probe > _HELLO_NUMBER:
                self._probe = 0
                self._flush(probed=True)
            elif number == self._marker != 0:
                self._marker, self._room = 0, self._room + self._marked
                self._flush()
            elif number == _HELLO_NUMBER and kind == wire.DONE and not self._greeted.is_set():
                self._quiet_ticks = 0
                self._greeted.set()
            elif kind == wire.FAILED:
                said, _ = wire.failure(body)
                self._end(said.message, None if self._greeted.is_set() else self._route.refusal(said))
        elif kind == wire.LOST and number in self._holds:
            self._forget(self._holds[number])
        elif kind == wire.STOPPING:
            self.retired = True

    def _answer(self, call: Call, kind: int, body: bytes) -> None:
        if not call.sent:
            raise ValueError("it answers a call that has not been sent")
        asked, hold, self._quiet_ticks = call.request.kind, call.hold, 0
        if asked == wire.ACQUIRE and kind == wire.DONE:
            call.hold = hold = Hold(self, call.number, call.request)
            self._trust(hold, call.sent, body)
            # The promise includes the wait, by the agent's clock. Over a long one, the clocks drift past its margin.
            hold.stale = self._heard - call.sent > (hold.until - call.sent) / 3
            self._holds[hold.number] = self._holds_by_name[hold.name] = hold
        elif hold and asked == wire.RENEW:
            if kind == wire.DONE and hold.stale:
                hold.until, hold.stale = 0, False
                self._trust(hold, call.sent, body)
            elif kind == wire.DONE and hold.until:  # otherwise what was promised still stands
                self._trust(hold, call.sent, body)
        elif hold and (
            kind == wire.DONE or wire.failure(body)[0].code not in ("invalid_argument", "resource_exhausted")
        ):
            hold.lost = False
            self._forget(hold)
        self._remove(call)
        if call.answer and not call.answer.done():
            call.answer.set_result((kind, body))
        elif asked == wire.ACQUIRE and hold and not call.answer:
            self.discard(hold)

    def _forget(self, hold: Hold) -> None:
        if self._holds_by_name.pop(hold.name, None):
            del self._holds[hold.number]
            hold.lose()

    def _trust(self, hold: Hold, sent: float, answer: bytes) -> None:
        until = sent + _BELIEVED * wire.U32.unpack_from(answer)[0] / 1000
        if until > hold.until:  # the late answer to an earlier Renew promises less
            hold.until, hold.due = until, self._heard + (until - self._heard) / 4
            self._sweep_by(hold.due)

    def _sweep_by(self, due: float) -> None:
        if due < self._sweep_at:
            if self._sweeper:
                self._sweeper.cancel()
            self._sweep_at, self._sweeper = due, self._loop.call_later(due - now(), self._sweep)

    def _sweep(self) -> None:
        """Renews the grants that are due, and those that nearly are, so that many grants need few sweeps."""
        self._sweep_at, at = math.inf, now()
        for hold in self._holds.values():
            left = hold.until - at
            if left < 0.01:
                hold.until, hold.due = 0, math.inf
                hold.wake()
            elif hold.due - at < left / 8:
                hold.due = at + left / 2  # another follows unless this one succeeds
                if hold.kept:
                    self.submit(Request("Renew", {}), hold, awaited=False)
        self._sweep_by(min((hold.due for hold in self._holds.values()), default=math.inf))

    def _tick(self) -> None:
        self.retired = self.retired or self._route.identity() != self._identity
        overdue = now() - _BRIEF_WAIT
        for call in self._calls.values():
            if call.request.kind in (wire.RELEASE, wire.HAND_OVER) and (call.sent or self._heard) <= overdue:
                self._fail(call, "it is overdue")
        self._quiet_ticks = self._quiet_ticks + 1 if self._calls and self._route.can_move else 0
        if self._quiet_ticks > 1:
            self._send_probe()
        if self._quiet_ticks >= _SILENT_TICKS:
            self._leave()

    def _leave(self) -> None:
        """Gives up on a silent agent, but not on what it has promised."""
        self.retired = True
        if not any(hold.until for hold in self._holds.values()):
            return self._end("it is silent")
        for call in list(self._calls.values()):
            if call.answer and not call.hold:
                self._fail(call, "it is silent")
                self.abandon(call)

    def _fail(self, call: Call, why: str, refusal: AgentError | None = None) -> None:
        if not call.answer or call.answer.done():
            return
        error = AgentError(refusal.code, why, refusal.reason) if refusal else call.unanswered(why)
        call.answer.set_exception(error if call.hold or error.code == "unknown" else Elsewhere(error))

    def _end(self, why: str, refusal: AgentError | None = None) -> None:
        self.retired = self._ended = True
        calls, self._calls, self._outbox, self._line = self._calls, {}, [], deque()
        for call in calls.values():
            self._fail(call, why, refusal)
        for hold in list(self._holds.values()):
            self._forget(hold)
        if self._transport:
            self._transport.abort()
            self._transport = None
