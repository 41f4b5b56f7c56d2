"""Takes locks and changes records through `lockledger agent`.

It needs Python 3.10, and for agents on the network the package `cryptography`.
"""

from .agent import Agent
from .async_agent import AsyncAgent
from .batch import BatchStopped, Job, Outcome
from .books import Booked
from .changes import Commit, Write
from .errors import AgentError
from .grant import AsyncGrant, Grant
from .requests import Change, Locks, Record

__all__ = [
    "Agent",
    "AgentError",
    "AsyncAgent",
    "AsyncGrant",
    "BatchStopped",
    "Booked",
    "Change",
    "Commit",
    "Grant",
    "Job",
    "Locks",
    "Outcome",
    "Record",
    "Write",
]
