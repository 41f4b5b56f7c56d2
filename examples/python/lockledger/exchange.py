"""Turns an agent's answer into a call's outcome."""

import struct
from typing import Any

from . import wire
from .errors import AgentError
from .stream import Call, Elsewhere, Stream


class Exchange:
    """One try of a call, at an agent that is believed."""

    nonce = b""
    served = False  # it has proved an answer that an agent whose key is revoked could not

    async def outcome(self, stream: Stream, call: Call, kind: int, body: bytes) -> Any:
        """Returns the reply, or raises AgentError or Elsewhere."""
        try:
            if kind == wire.DONE:
                return call.request.reply(body)
            error, _ = wire.failure(body)
        except (ValueError, IndexError, struct.error) as damage:
            raise call.unanswered(f"its answer cannot be read: {damage}") from damage
        raise self.failure(error, call)

    def failure(self, said: AgentError, call: Call) -> Exception:
        """Returns the error for what the agent has said."""
        return Elsewhere(said) if said.reason == "stopping" and said.code != "unknown" and not call.hold else said
