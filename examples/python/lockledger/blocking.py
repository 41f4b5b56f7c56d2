"""Lets threads use the stream, which runs on an event loop in a thread of its own.

A signal handler can run, call and raise at any point of the main thread. So a caller's thread only hands its call over
and waits, and can leave nothing half done.
"""

import asyncio
import contextlib
import queue
import selectors
import threading
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from . import forks
from .errors import AgentError, note_interruption
from .link import Granted, make_call
from .route import Route
from .wire import ENDS_GRANT, RELEASE, Request

T = TypeVar("T")

# A forked child leaves its parent's loop alone.
_loops: dict[forks.Process, asyncio.AbstractEventLoop] = {}
# From Python 3.12, a program that is exiting can start no thread. Its calls then run the loop themselves.
_unattended: set[asyncio.AbstractEventLoop] = set()


def call(route: Route, request: Request, timeout: float | None) -> Any:
    """Returns the reply or raises AgentError."""
    if request.kind in ENDS_GRANT and _is_in_loop():
        return _end_unawaited(route, request)
    return run(lambda: make_call(route, request, timeout))


def _is_in_loop() -> bool:
    """Reports whether the caller has interrupted the loop's own work, as the garbage collector's finalizers do."""
    running = asyncio._get_running_loop()
    return running is not None and running is _loops.get(forks.process())


def _end_unawaited(route: Route, request: Request) -> Any:
    """Has the loop end a grant once it runs again."""

    async def end() -> None:
        with contextlib.suppress(AgentError):
            await make_call(route, request, None)

    asyncio.run_coroutine_threadsafe(end(), asyncio.get_running_loop())
    if request.kind != RELEASE:
        raise AgentError("unknown", "it is sent, but a finalizer cannot wait for its answer")
    return {}


def run(calls: Callable[[], Coroutine[Any, Any, Any]]) -> Any:
    """Runs calls on the loop. Whatever a signal handler raises meanwhile ends them."""
    if _is_in_loop():
        raise RuntimeError("a finalizer or a handler of the package's logger cannot wait for the agent")
    outcomes: queue.SimpleQueue[asyncio.Task[Any]] = queue.SimpleQueue()
    tasks: list[asyncio.Task[Any]] = []

    def start() -> None:
        tasks.append(asyncio.create_task(calls()))
        tasks[0].add_done_callback(outcomes.put)

    def abandon() -> None:
        for task in tasks:
            if not task.cancel() and not task.exception() and isinstance(reply := task.result(), Granted):
                reply.hold.stream.discard(reply.hold)

    loop = None
    try:
        loop = _loops.get(forks.process()) or _start_loop()
        loop.call_soon_threadsafe(start)
        while loop in _unattended and outcomes.empty():
            loop.run_until_complete(asyncio.sleep(0.001))
        done = outcomes.get()
    except BaseException as interruption:
        if loop:
            loop.call_soon_threadsafe(abandon)
        note_interruption(interruption)
        raise
    return done.result()


def _start_loop() -> asyncio.AbstractEventLoop:
    # A child shares an epoll or kqueue with its parent, and could damage it.
    loop = asyncio.SelectorEventLoop(getattr(selectors, "PollSelector", selectors.SelectSelector)())
    try:
        threading.Thread(target=_run, args=(loop,), name="lockledger", daemon=True).start()
    except RuntimeError:
        if threading.main_thread().is_alive():
            raise
        _unattended.add(loop)
    first = _loops.setdefault(forks.process(), loop)
    if first is not loop:
        loop.call_soon_threadsafe(loop.stop)
    return first


def _run(loop: asyncio.AbstractEventLoop) -> None:
    loop.run_forever()
    loop.close()


def finish(steps: Coroutine[Any, Any, T]) -> T:
    """Runs a coroutine that blocks wherever it would wait. So threads and tasks share the logic of each call."""
    try:
        steps.send(None)
    except StopIteration as end:
        result: T = end.value
        return result
    except RuntimeError as error:
        # Python puts this in place of a StopIteration that leaves a coroutine, such as a job's own.
        stop = error.__cause__
        left = stop.__traceback__ if isinstance(stop, StopIteration) else None
        if not stop or not left or left.tb_frame.f_globals.get("__package__") != __package__:
            raise
    else:
        raise AssertionError("a blocking call has awaited")
    raise stop
