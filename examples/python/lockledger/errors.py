"""The error of a failed call."""


class AgentError(Exception):
    """A call has failed. It has written nothing, unless `code` is "unknown" or "already_exists".

    After "already_exists" the job is done: by another delivery, or by a try of this call whose reply was lost.

    `reason` tells apart errors that share a code, such as "called-off", "job-failed" and "too-old". It may be empty.
    """

    def __init__(self, code: str, message: str, reason: str = "") -> None:
        super().__init__(code, message, reason)
        self.code, self.message, self.reason = code, message, reason
        self._from_handler = False
        self._from_grant: object = None
        self._proved = False  # the witnesses have certified it
        self._timed_out = False  # the caller's own timeout has ended the call
        self._may_hold = True  # the call may have left a grant, which its agent keeps for a while

    @property
    def called_off(self) -> bool:
        """Reports whether the job was called off, and so was never done."""
        return self.reason == "called-off"

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class OutOfTurn(AgentError):
    """An agent has run a job of a batch before the one ahead of it had ended."""


def note_interruption(error: BaseException) -> None:
    """Notes that a signal handler raised error into a call, so that it is never taken for that call's outcome."""
    if isinstance(error, AgentError):
        error._from_handler = True


def maybe_own_locks() -> AgentError:
    """Returns what a job is told in place of "busy", if an earlier try of its own may be the cause."""
    return AgentError("unavailable", "a try has been cut off, and may still hold the records")


def is_interruption(error: AgentError) -> bool:
    """Reports whether error comes from a signal handler's own call, and says nothing of the one that it ended."""
    return error._from_handler


def note_grant(error: AgentError, grant: object) -> None:
    """Notes that error came from saving a grant, and so is about that grant's id."""
    error._from_grant = grant


def is_about_another_id(error: AgentError, grant: object) -> bool:
    """Reports whether error says what became of a job, and comes from another call than the saving of grant."""
    reasons = "called-off", "job-failed", "too-old", "may-have-run", "id-reused"
    return (error.code == "already_exists" or error.reason in reasons) and error._from_grant is not grant
