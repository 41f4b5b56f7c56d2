"""Turns a failure that a peer on the network has not proved into an error. See docs/checks.md."""

from .errors import AgentError
from .stream import Call, Elsewhere
from .wire import OTHER

# These codes and reasons say only that the agent has not served the call, which it is always free to bring about.
_REFUSALS = {
    ("aborted", ""),
    ("deadline_exceeded", "overloaded"),
    ("invalid_argument", ""),
    ("not_found", ""),
    ("out_of_range", ""),
    ("permission_denied", ""),
    ("resource_exhausted", ""),
    ("unavailable", "frozen"),
    ("unavailable", "full"),
    ("unavailable", "stopping"),
    ("unimplemented", ""),
}
_ABOUT_THE_PAST = {("failed_precondition", "gap"), ("failed_precondition", "no-job")}


def hearsay(said: AgentError, call: Call) -> Exception:
    """Returns an error that says nothing of a write, an id, a condition or a busy record."""
    why, pair = f"the agent says, with no proof: {said}", (said.code, said.reason)
    if call.request.writes:
        return AgentError("unknown", why)
    if pair not in _REFUSALS and not (pair in _ABOUT_THE_PAST and call.request.kind == OTHER):
        return AgentError("unavailable", why)
    error = AgentError(said.code, said.message, said.reason)
    return Elsewhere(error) if said.reason == "stopping" and not call.hold else error
