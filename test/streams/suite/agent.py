"""An agent on the network that follows a script, and otherwise passes all on to a real one."""

import asyncio
import contextlib
import ssl
import struct
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from lockledger import wire

# For a call that a script makes up. The worker does not get its answer.
OWN_NUMBER = 2**32 - 1


@dataclass
class Answer:
    """The real agent's answer to a call of the kind `asked`, on its way to the worker."""

    asked: int
    kind: int
    number: int
    body: bytes
    worker: asyncio.StreamWriter

    def send(self, kind: int | None = None, body: bytes | None = None) -> None:
        self.worker.write(wire.message(kind or self.kind, self.number, self.body if body is None else body))

    def fail(self, code: int, reason: str = "", proof: bytes = b"") -> None:
        self.send(wire.FAILED, struct.pack(">BBH", code, 0, len(reason)) + reason.encode() + bytes(4) + proof)


# It gives the worker what it likes in place of an answer. Other answers pass it meanwhile.
Script = Callable[[Answer], Awaitable[None] | None]


class ScriptedAgent:
    """`scripts` are by the kind of call. `asked` has the kinds of the calls that have come."""

    def __init__(self, tls: ssl.SSLContext, real: str) -> None:
        self.scripts: dict[int, Script] = {}
        self.asked: list[int] = []
        self.altered = 0
        self.reorder: Callable[[bytes], bytes] = lambda apply: apply  # gives what to pass on for each Apply's message
        self._tls, self._real = tls, real
        self._writers: list[asyncio.StreamWriter] = []
        self._tasks: list[asyncio.Future[None]] = []

    async def listen(self) -> str:
        self._server = await asyncio.start_server(self._serve, "127.0.0.1", 0, ssl=self._tls)
        return f"127.0.0.1:{self._server.sockets[0].getsockname()[1]}"

    def hang_up(self) -> None:
        for writer in self._writers:
            if not writer.is_closing():
                writer.transport.abort()

    def close(self) -> None:
        self._server.close()
        self.hang_up()
        for task in self._tasks:
            task.cancel()

    async def _serve(self, calls: asyncio.StreamReader, worker: asyncio.StreamWriter) -> None:
        answers, real = await asyncio.open_unix_connection(self._real)
        self._writers += worker, real
        kinds: dict[int, int] = {}

        def on_call(kind: int, number: int, body: bytes) -> None:
            self.asked.append(kind)
            kinds.setdefault(number, kind)
            message = wire.message(kind, number, body)
            real.write(self.reorder(message) if kind == wire.APPLY else message)

        def on_answer(kind: int, number: int, body: bytes) -> None:
            if number == OWN_NUMBER:
                return
            answer = Answer(kinds.pop(number, 0) if kind <= wire.FAILED else 0, kind, number, body, worker)
            if not (script := self.scripts.get(answer.asked)):
                return answer.send()
            self.altered += 1
            if steps := script(answer):
                self._tasks.append(asyncio.ensure_future(steps))

        self._tasks += map(asyncio.ensure_future, (_read(calls, on_call, real), _read(answers, on_answer, worker)))


async def _read(
    source: asyncio.StreamReader, take: Callable[[int, int, bytes], None], sink: asyncio.StreamWriter
) -> None:
    with contextlib.suppress(OSError, EOFError):
        while True:
            length, kind, number = wire.HEAD.unpack(await source.readexactly(wire.HEAD.size))
            take(kind, number, await source.readexactly(length - 5))
    if not sink.is_closing():
        sink.close()
