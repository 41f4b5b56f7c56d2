"""Runs jobs in order. Many are sent at once, and the cluster answers "busy" to each whose turn has not come."""

import asyncio
import os
from collections.abc import Awaitable, Callable
from itertools import pairwise
from typing import Any, NamedTuple, NoReturn, TypedDict, cast

from .changes import value_of
from .errors import AgentError, OutOfTurn, is_interruption
from .link import make_call
from .requests import Change, Issued
from .route import Route
from .wire import Request

Values = dict[str, str | None]

# A job that waits for a record wastes those behind it, so the window is about twice as long as the last line was.
_FIRST_WINDOW, _LONGEST_WINDOW = 64, 2048


class _Undated(TypedDict):
    once: str
    changes: list[Change]


class Job(_Undated, total=False):
    """One job of a batch."""

    issued: Issued


class Outcome(NamedTuple):
    """What apply has returned or raised for one job."""

    values: Values | None
    error: AgentError | None


class BatchStopped(AgentError):
    """The error of the first job that has no ending. The later `outcomes` are "skipped", unless they were sent."""

    outcomes: list[Outcome]


def values_in(reply: Any) -> Values:
    """Reads the reply of an Apply. Nothing may raise, since its changes are saved."""
    # Only a field that Change lacks can make a value bytes.
    return {name: cast(str | None, value_of(record)) for name, record in reply["records"].items()}


async def _outcome_of(call: Awaitable[Any]) -> Outcome:
    try:
        return Outcome(values_in(await call), None)
    except AgentError as error:
        if is_interruption(error):
            raise
        return Outcome(None, error)


async def send_line(route: Route, requests: list[Request], timeout: float | None) -> list[Outcome]:
    """Sends each request once, in their order, and waits for them all. It needs an event loop."""
    line = b"\1" + os.urandom(7)

    async def send(place: int) -> Outcome:
        return await _outcome_of(make_call(route, requests[place].take_turn(line, place), timeout))

    outcomes = await asyncio.gather(*map(send, range(len(requests))))
    for place, (before, own) in enumerate(pairwise(requests), 1):
        if before.proved and own.proved and (error := await own.proved.check_turn(before.proved)):
            outcomes[place] = Outcome(None, error)
    return outcomes


def _has_ended(outcome: Outcome) -> bool:
    error = outcome.error
    return not error or error.code == "already_exists" or error.reason in ("condition", "called-off", "job-failed")


def _is_busy(outcome: Outcome) -> bool:
    return outcome.error is not None and outcome.error.reason == "busy"


async def run_batch(
    count: int, in_line: Callable[[range], Awaitable[list[Outcome]]], alone: Callable[[int], Awaitable[Any]]
) -> list[Outcome]:
    """Runs so many jobs. `in_line` sends some of them once, and `alone` tries one again as apply does."""
    outcomes = [Outcome(None, AgentError("aborted", "an earlier job has no ending", "skipped"))] * count

    def note(at: int, now: Outcome) -> bool:
        was = outcomes[at]
        # Only an ending ends a doubt, since any other error would say that nothing was written.
        if was.error and not _has_ended(was) and (_has_ended(now) or was.error.code != "unknown" and not _is_busy(now)):
            outcomes[at] = now
        return _has_ended(outcomes[at])

    def stop(at: int, cause: AgentError) -> NoReturn:
        outcomes[at] = Outcome(None, cause)
        stopped = BatchStopped(cause.code, f"job {at + 1} of {count}: {cause.message}", cause.reason)
        stopped.outcomes = outcomes
        raise stopped from cause

    first, window = 0, _FIRST_WINDOW
    while first < count:
        tries = await in_line(range(first, min(first + window, count)))
        ended = [*(note(first + place, outcome) for place, outcome in enumerate(tries)), False].index(False)
        for place, (_, error) in enumerate(tries):
            if isinstance(error, OutOfTurn):  # another try would hide it
                stop(first + place, error)
        first, window = first + ended, min(2 * ended + 2, _LONGEST_WINDOW)
        if ended == len(tries) or ended and _is_busy(tries[ended]):
            continue
        if not note(first, await _outcome_of(alone(first))) and (cause := outcomes[first].error):
            stop(first, cause)
        first += 1
    return outcomes
