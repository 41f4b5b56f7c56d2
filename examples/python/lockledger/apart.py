"""Runs work that can hang, such as a read of a network volume, away from the event loop that renews the grants.

The program's own pool of threads will not do: it may be busy, and the program waits for it when it exits.
"""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

from . import forks

T = TypeVar("T")

# By process and key. A forked child has none of its parent's threads.
_under_way: dict[tuple[forks.Process, object], Future[Any]] = {}


def start(key: object, work: Callable[[], T]) -> Future[T]:
    """Gives work a thread, or joins the work with that key that is under way. So what hangs takes only one thread."""
    future: Future[T] = Future()
    future.set_running_or_notify_cancel()  # so that no waiter can cancel it for the others
    own_key = forks.process(), key
    if (first := _under_way.setdefault(own_key, future)) is not future:
        return first

    def run() -> None:
        try:
            try:
                result = work()
            finally:
                del _under_way[own_key]
            future.set_result(result)
        except Exception as error:
            future.set_exception(error)

    try:
        threading.Thread(target=run, name="lockledger apart", daemon=True).start()
    except RuntimeError:  # a program that is exiting can start no thread
        run()
    return future


async def result_of(future: Future[T], timeout: float | None) -> T:
    """Waits for work, which goes on if this raises TimeoutError."""
    try:
        return await asyncio.wait_for(asyncio.wrap_future(future), timeout)
    except asyncio.TimeoutError:
        raise TimeoutError(f"it has taken over {timeout} s") from None
