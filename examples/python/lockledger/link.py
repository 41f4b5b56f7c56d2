"""Makes each call on a stream that works."""

from __future__ import annotations

import asyncio
from typing import Any

from . import wire
from .choice import Choice
from .clock import limit_of, now
from .errors import AgentError, maybe_own_locks
from .marks import call_off
from .route import Route
from .stream import Call, Elsewhere, Hold
from .wire import Request

_links: dict[tuple[asyncio.AbstractEventLoop, object], Link] = {}


class Granted(dict[str, Any]):
    """The reply of Acquire."""

    hold: Hold


class Link:
    """One event loop's streams along one route."""

    def __init__(self, route: Route) -> None:
        self.holds: dict[bytes, Hold] = {}
        self.choice = Choice(route, self.holds)


def _link_of(route: Route) -> Link:
    key = asyncio.get_running_loop(), route.key
    if key not in _links:
        for old in list(_links):
            if old[0].is_closed():
                _links.pop(old, None)
        _links[key] = Link(route)
    return _links[key]


async def make_call(route: Route, request: Request, timeout: float | None) -> Any:
    """Returns the reply, or raises AgentError."""
    if request.kind == wire.CALL_OFF and route.wants_proofs:
        return await _call_off(route, request, limit_of(timeout))
    return await _exchange(route, request, timeout)


async def _call_off(route: Route, request: Request, timeout: float | None) -> Any:
    began = now()

    async def ask(method: str, once: bytes) -> None:
        left = None if timeout is None else max(began + timeout - now(), 0.001)
        if isinstance(reply := await _exchange(route, request.about_id(method, once), left), Granted):
            reply.hold.stream.discard(reply.hold)

    await call_off(request.fields["once"], bool(request.fields.get("issued")), ask)
    return {}


async def _exchange(route: Route, request: Request, timeout: float | None) -> Any:
    """Moves to another stream only if that can repeat no write."""
    link, began, timeout = _link_of(route), now(), limit_of(timeout)
    hold = None
    if request.grant is not None:
        if not (hold := link.holds.get(request.grant)):
            raise AgentError("not_found", "the grant has ended")
        if request.method == "Watch":
            return await _watch(hold, timeout)
    sent_before = False
    for moves_left in range(len(route.addresses), -1, -1):
        exchange = route.exchange(request, hold)
        stream = hold.stream if hold else link.choice.stream()
        call = stream.submit(request, hold, exchange.nonce)
        assert call.answer
        loop = call.answer.get_loop()
        timer = None if timeout is None else loop.call_later(began + timeout - now(), stream.expire, call)
        try:
            kind, body = await call.answer
            reply = await exchange.outcome(stream, call, kind, body)
            if request.kind == wire.ACQUIRE and call.hold and call.hold.stale:
                await _renew_before_use(route, call.hold, None if timeout is None else began + timeout - now())
            reply = _with_grant(call, reply, body, began)
            break
        except Elsewhere as elsewhere:
            sent_before = elsewhere.error._may_hold = sent_before or bool(call.sent)
            if not moves_left:
                raise elsewhere.error from None
        except AgentError as error:
            stream.abandon(call)
            if sent_before and error.reason == "busy":
                raise maybe_own_locks() from None
            error._may_hold = sent_before or error.reason not in ("full", "frozen")
            raise
        except BaseException:
            stream.abandon(call)
            raise
        finally:
            if timer:
                timer.cancel()
            if exchange.nonce and call.sent and not hold:
                link.choice.note(stream, exchange.served)
    return reply


async def _renew_before_use(route: Route, hold: Hold, timeout: float | None) -> None:
    try:
        await make_call(route, Request("Renew", {"grant": hold.name.decode()}), timeout)
    except AgentError as error:
        hold.stream.discard(hold)
        lost = AgentError("unavailable", f"the grant could not be renewed after its wait: {error}")
        raise lost if error._timed_out else Elsewhere(lost) from None


def _with_grant(call: Call, reply: Any, body: bytes, began: float) -> Any:
    """Adds the agent's promise, which the caller counts from before the call was sent."""
    if call.request.kind == wire.ACQUIRE and call.hold:
        valid_ms = int(1000 * max(call.hold.until - began, 0))
        reply = Granted(reply, grant=call.hold.name.decode(), validMs=str(valid_ms))
        reply.hold = call.hold
    elif call.request.kind == wire.RENEW:
        reply["validMs"] = str(wire.U32.unpack_from(body)[0] + int(1000 * (call.sent - began)))
    return reply


async def _watch(hold: Hold, timeout: float | None) -> Any:
    """Answers Watch, which the stream does not need."""
    loop, ended = asyncio.get_running_loop(), asyncio.Event()
    hold.wakers.append(lambda: hold.known and loop.call_soon_threadsafe(ended.set))
    try:
        await asyncio.wait_for(ended.wait(), timeout)
    except asyncio.TimeoutError:
        raise AgentError("unavailable", "no reply from the agent: the time is up") from None
    return {"lost": hold.lost}
