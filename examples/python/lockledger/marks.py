"""The marks by which `run --once` shows that it has started a job and left no ending. See docs/checks.md."""

from collections.abc import Awaitable, Callable
from hashlib import sha256

from .errors import AgentError

_LONG_ID, _LONGEST_PREFIX = 232, 128


async def refuse_if_started(once: bytes, ask: Callable[[bytes], Awaitable[None]]) -> None:
    """Is for a job that has been called off. `ask` takes a mark's id and gives it back, or raises AgentError."""
    stem = once if len(once) < _LONG_ID else b"%b#%b" % (once[:_LONGEST_PREFIX], sha256(once).hexdigest().encode())
    last, started, step = 0, False, 1
    while step:  # it doubles, since a job may have failed thousands of times
        found = await _state_of(b"%b#run-%d" % (stem, last + step), ask)
        if found:
            last, started, step = last + step, found == "started", 2 * step
        else:
            step = int(step > 1)
    if started:
        raise AgentError("deadline_exceeded", "a run has started the job, and left no ending", "may-have-run")


async def _state_of(mark: bytes, ask: Callable[[bytes], Awaitable[None]]) -> str:
    try:
        await ask(mark)
    except AgentError as error:
        if error.code == "already_exists":
            return "started"
        if error.reason == "job-failed":
            return "failed"
        if error.reason == "too-old":
            raise
        # Only a new id needs room, and no run gets past a name that another job has used.
        if error.reason not in ("id-reused", "called-off") and not (error.code == "out_of_range" and error._proved):
            raise AgentError("unknown", f"it is called off, but a run may have started it before: {error}") from error
    return ""
