"""Takes locks and changes records through `lockledger agent`. It needs only the standard library of Python 3.10."""

from .agent import Agent
from .async_agent import AsyncAgent
from .changes import Commit, Write
from .errors import AgentError
from .grant import AsyncGrant, Grant
from .requests import Change, Locks, Record

__all__ = ["Agent", "AgentError", "AsyncAgent", "AsyncGrant", "Change", "Commit", "Grant", "Locks", "Record", "Write"]
