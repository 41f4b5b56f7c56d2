"""Another name for the package `lockledger`."""

from lockledger import Agent, AgentError, Change, Grant, Locks

__all__ = ["Agent", "AgentError", "Change", "Grant", "Locks"]
