"""Where a worker's agents are, and how it connects to them."""

import asyncio
import os
import re
import socket
from typing import Any

from . import apart, forks
from .errors import AgentError
from .exchange import Exchange
from .stream import Hold, Stream
from .wire import Request

# The path of a socket, or a host and a port.
Address = str | tuple[str, int]

_BELIEVING = Exchange()


class Route:
    """The way to the agent on this machine, which is believed."""

    can_move = False
    wants_proofs = False
    known_rules = 0  # the latest by which it checks proofs

    def __init__(self, at: Address, token: str) -> None:
        self.addresses: list[Address] = [at]
        self.token = token.strip()  # the token's file ends in a newline
        if not re.fullmatch("[ -~]{0,1000}", self.token):
            raise ValueError("the token must be one line of ASCII: give the content of the agent's token file")
        # Clients with equal keys share a stream, so a program may make one for each request.
        self.key: object = os.path.abspath(at) if isinstance(at, str) else tuple(at), self.token

    async def connect(self, address: Address, protocol: asyncio.Protocol) -> None:
        """Connects protocol, or raises OSError."""
        await asyncio.get_running_loop().create_connection(lambda: protocol, sock=await dial(address))

    async def admit(self, stream: Stream, transport: asyncio.BaseTransport) -> None:
        """Raises ValueError unless an agent has answered there."""

    def refusal(self, said: AgentError) -> AgentError:
        """Returns the error of the calls that waited for a Hello which has failed."""
        return said

    def identity(self) -> object:
        """Returns a value that changes when the worker must show another certificate."""
        return None

    def exchange(self, request: Request, hold: Hold | None) -> Exchange:
        """Starts a try of a call. It raises AgentError for one that must not be sent."""
        return _BELIEVING


async def dial(address: Address) -> socket.socket:
    """Returns a connected socket, which a forked child does not keep."""
    if isinstance(address, str):
        return await _dial_one(socket.AF_UNIX, address)
    try:
        *others, last = socket.getaddrinfo(*address, type=socket.SOCK_STREAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:  # it is a name
        host, port = address
        look_up = apart.start((host, port), lambda: socket.getaddrinfo(host, port, type=socket.SOCK_STREAM))
        *others, last = await apart.result_of(look_up, None)
    for family, *_, found in others:
        try:
            return await _dial_one(family, found)
        except OSError:
            continue
    return await _dial_one(last[0], last[-1])


async def _dial_one(family: int, address: Any) -> socket.socket:
    sock = forks.own_socket(family)
    try:
        sock.setblocking(False)
        await asyncio.get_running_loop().sock_connect(sock, address)
        if not isinstance(address, str):
            sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    except BaseException:
        sock.close()
        raise
    return sock
