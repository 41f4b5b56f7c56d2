"""The mark by which `run --once` shows that it has started a job. See docs/checks.md."""

from collections.abc import Awaitable, Callable
from hashlib import sha256

from .errors import AgentError

_LONG_ID, _LONGEST_PREFIX = 232, 128

# Makes a Try, an Acquire or a CallOff of an id with the job's date, and gives back any grant.
Ask = Callable[[str, bytes], Awaitable[None]]


async def call_off(once: bytes, dated: bool, ask: Ask) -> None:
    """Stops a job, and returns only if no run has started it. The agent's word for that does not count."""
    stem = once if len(once) < _LONG_ID else b"%b#%b" % (once[:_LONGEST_PREFIX], sha256(once).hexdigest().encode())
    mark = stem + b"#run-1"
    try:
        await ask("Try", once)
    except AgentError as error:  # the agent would have no proof of these, since they stop it before it gets to the id
        if error._proved and (error.code == "out_of_range" or error.reason == "frozen"):
            raise
    try:
        await ask("CallOff", once)
    except AgentError as error:
        if error.reason == "too-old" and _shows_start(await _refusal(ask("Acquire", mark))):
            raise _may_have_run() from None
        raise
    refusal = await _refusal(ask("Acquire", mark))
    if not refusal and not dated:  # only a call-off is told that an undated id may have been forgotten
        refusal = await _refusal(ask("CallOff", mark))
    if _shows_start(refusal):
        raise _may_have_run()
    if refusal and refusal.reason == "too-old":
        raise refusal
    if refusal and refusal.reason != "called-off":
        raise AgentError("unknown", f"it is stopped, but a run may have started it before: {refusal}") from refusal


async def _refusal(asking: Awaitable[None]) -> AgentError | None:
    """Returns None if the mark was unused. Only a new id needs room."""
    try:
        await asking
    except AgentError as error:
        return None if error.code == "out_of_range" and error._proved else error
    return None


def _shows_start(refusal: AgentError | None) -> bool:
    return refusal is not None and (refusal.code == "already_exists" or refusal.reason in ("job-failed", "id-reused"))


def _may_have_run() -> AgentError:
    return AgentError("deadline_exceeded", "a run has started the job, so it may have been done", "may-have-run")
