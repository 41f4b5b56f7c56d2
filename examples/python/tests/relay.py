"""Stands between a worker and its agent, and can change or lose their messages."""

import asyncio
import contextlib
import socket
import ssl
import threading
from collections.abc import Callable

from lockledger import wire

# Given the kind of a call, and its body or its answer's, returns the body to pass on, None to lose it, or CUT.
Filter = Callable[[int, bytes], bytes | None]
CUT = b"end the connection"


class Failure(bytes):
    """A body that is sent as Failed, whatever the agent has said."""


class Success(bytes):
    """A body that is sent as Done, likewise."""


def unchanged(_: int, body: bytes) -> bytes:
    return body


class Relay:
    def __init__(self, path: str, agent: str, on_call: Filter, on_answer: Filter) -> None:
        self.path, self.streams = path, 0
        self.kinds: list[int] = []  # of the calls so far
        self._agent, self._on_call, self._on_answer = agent, on_call, on_answer
        self._sockets = [socket.create_server(path, family=socket.AF_UNIX)]
        threading.Thread(target=self._accept, daemon=True).start()

    def close(self) -> None:
        for sock in self._sockets:
            with contextlib.suppress(OSError):
                sock.shutdown(socket.SHUT_RDWR)
            sock.close()

    def _accept(self) -> None:
        with contextlib.suppress(OSError):
            while True:
                worker, agent = self._sockets[0].accept()[0], socket.socket(socket.AF_UNIX)
                self._sockets += worker, agent
                self.streams += 1
                agent.connect(self._agent)
                asked: dict[int, int] = {}
                for ends in (worker, agent), (agent, worker):
                    threading.Thread(target=self._pass_on, args=(*ends, asked), daemon=True).start()

    def _pass_on(self, source: socket.socket, sink: socket.socket, asked: dict[int, int]) -> None:
        with contextlib.suppress(OSError), source.makefile("rb") as incoming:
            while head := incoming.read(wire.HEAD.size):
                length, kind, number = wire.HEAD.unpack(head)
                given = incoming.read(length - 5)
                if kind < wire.DONE:
                    self.kinds.append(kind)
                    asked.setdefault(number, kind)
                body = self._on_call(kind, given) if kind < wire.DONE else self._on_answer(asked.pop(number, 0), given)
                if body is CUT:
                    break
                if body is not None:
                    said = {Failure: wire.FAILED, Success: wire.DONE}.get(type(body), kind)
                    sink.sendall(wire.message(said, number, body))
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


class Front:
    """Serves TLS with a profile's certificate, and passes all on to a Unix socket."""

    def __init__(self, profile: str, path: str) -> None:
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(f"{profile}/cert.pem", f"{profile}/key.pem")
        listener = socket.create_server(("127.0.0.1", 0))
        self.address, self._closed = f"127.0.0.1:{listener.getsockname()[1]}", threading.Event()

        async def copy(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with contextlib.ExitStack() as ending, contextlib.suppress(OSError):
                ending.callback(sink.transport.abort)
                while data := await source.read(1 << 16):
                    sink.write(data)

        async def pass_on(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with contextlib.suppress(asyncio.CancelledError):
                answers, calls = await asyncio.open_unix_connection(path)
                await asyncio.gather(copy(reader, calls), copy(answers, writer))

        async def serve() -> None:
            server = await asyncio.start_server(pass_on, sock=listener, ssl=tls)
            await asyncio.to_thread(self._closed.wait)
            server.close()

        threading.Thread(target=asyncio.run, args=(serve(),), daemon=True).start()

    def close(self) -> None:
        self._closed.set()
