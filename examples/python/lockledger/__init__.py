"""Takes locks and changes records through `lockledger agent`. It needs only the standard library of Python 3.10."""

from .agent import Agent
from .changes import Commit, Write
from .errors import AgentError
from .grant import Grant
from .requests import Change, Locks

__all__ = ["Agent", "AgentError", "Change", "Commit", "Grant", "Locks", "Write"]
