"""The bytes of the agent's stream, which docs/stream.md describes."""

import json
from base64 import b64encode
from struct import Struct
from typing import Any

from .errors import AgentError
from .fields import EXCLUSIVE, SHAPES, SHARED, Fields, Step, invalid
from .requests import Records, as_json

HELLO, ACQUIRE, RELEASE, COMMIT, MARK_DONE, MARK_FAILED, RENEW, GET, APPLY, CALL_OFF, STAMP, OTHER, CANCEL = range(
    1, 14
)
HAND_OVER = 14
DONE, FAILED, LOST, STOPPING = range(128, 132)
ENDS_GRANT = RELEASE, COMMIT, MARK_DONE, MARK_FAILED
HEAD, U16, U32, U64, I64 = Struct(">IBI"), Struct(">H"), Struct(">I"), Struct(">Q"), Struct(">q")
MAX_ANSWER = 2**31

_KINDS = {
    name: kind
    for kind, name in enumerate("Acquire Release Commit MarkDone MarkFailed Renew Get Apply CallOff Stamp".split(), 2)
}
_WRITING = COMMIT, MARK_DONE, MARK_FAILED, APPLY, CALL_OFF
_CODES = (
    "ok canceled unknown invalid_argument deadline_exceeded not_found already_exists permission_denied"
    " resource_exhausted failed_precondition aborted out_of_range unimplemented internal unavailable data_loss"
    " unauthenticated"
).split()
_RECORD, _NO_VALUE = Struct(">QQI"), 0xFFFFFFFF
_NONCE, _IDS, _LABEL, _PROOF_FILE, _TURN = 2, 4, 64, 512, 8192
_TIMES = (8, "hold_ms", U32), (16, "lease_ms", U32), (32, "max_age_ms", U64)
_FLAGS = (128, "no_wait"), (256, "repeatable"), (_PROOF_FILE, "proof"), (16384, "peek")
_MAX_BODY = (8 << 20) - 64  # a longer message would end the stream, and with it the other calls

# A record's version, token and value.
Row = tuple[int, int, bytes | None]


class Request:
    """A call, checked and encoded. It shares nothing with its caller's arguments."""

    __slots__ = "method kind writes fields grant locks turn proved asked _bits _options _body".split()

    def __init__(self, method: str, body: object) -> None:
        self.method, self.kind = method, _KINDS.get(method, OTHER)
        self.writes = self.kind in _WRITING
        self.fields = fields = SHAPES[method].read(body) if method in SHAPES else {}
        self.grant: bytes | None = None
        self.locks: list[tuple[int, bytes]] = []  # the records that its answer has
        self._bits, self._options, self._body = 0, b"", b""
        self.asked = ""  # the body of a call that goes as JSON
        self.turn = b""  # that of a job in a batch
        self.proved: Any = None  # that job's try, once an agent on the network has proved its answer
        if self.kind == ACQUIRE:
            self.locks = [(SHARED, name) for name in fields.get("shared", ())]
            self.locks += [(EXCLUSIVE, name) for name in fields.get("exclusive", ())]
            self._body = _list([b"%c%b" % (mode, _text(name)) for mode, name in self.locks])
        elif self.kind in ENDS_GRANT or method in ("Renew", "Watch"):
            self.grant = fields.get("grant", b"")
            if self.kind != COMMIT:
                return
            self._body = _list([_text(write.name) + _value(write.value) for write in fields.get("writes", ())])
        elif self.kind == GET:
            self.locks = [(SHARED, name) for name in fields.get("names", ())]
            self._body = _list([_text(name) for _, name in self.locks])
            if fields.get("peek") and len(self.locks) != 1:
                raise invalid("a peek takes one name")
        elif self.kind == APPLY:
            self.locks = [(EXCLUSIVE, change.name) for change in fields.get("changes", ())]
            self._body = _list([_change(change) for change in fields.get("changes", ())])
        elif self.kind == OTHER:
            self.asked = json.dumps(body, default=as_json)
            self._body = _text(method.encode()) + self.asked.encode()
        self._add_options(fields)
        if len(self._options) + len(self._body) > _MAX_BODY:
            raise AgentError("resource_exhausted", "a call may have at most 8 MiB")

    def _add_options(self, fields: Fields) -> None:
        if "once" in fields:
            self._bits, self._options = _IDS, _list([_text(fields["once"]) + I64.pack(fields.get("issued", 0))])
        elif "issued" in fields or self.kind == CALL_OFF:
            raise invalid("the once id is missing")
        for bit, name, number in _TIMES:
            if fields.get(name):
                self._bits |= bit
                self._options += number.pack(fields[name])
        if fields.get("label"):
            self._bits |= _LABEL
            self._options += _text(fields["label"])
        for bit, name in _FLAGS:
            if fields.get(name):
                self._bits |= bit

    def take_turn(self, line: bytes, place: int) -> "Request":
        """Gives an Apply its place in a line of 8 bytes. That is the last option."""
        self.turn = line + U32.pack(place)
        self._bits, self._options = self._bits | _TURN, self._options + self.turn
        return self

    def about_id(self, method: str, once: bytes) -> "Request":
        """Returns the Try, Acquire or CallOff of an id that has this call's date."""
        if method == "CallOff":
            request = Request(method, {"once": "-"})
        else:
            request = Request("Acquire", {"repeatable": True, "noWait": method == "Try"})
        request.fields.update(self.fields, once=once)
        request._add_options(request.fields)
        return request

    def encode(self, nonce: bytes = b"", grant: int = 0) -> bytes:
        """Returns the body of its message. A worker that checks its answer makes its own file of the proof."""
        bits = U16.pack(self._bits & ~_PROOF_FILE | _NONCE if nonce else self._bits)
        return b"".join((bits, nonce, self._options, U32.pack(grant) if grant else b"", self._body))

    def reply(self, body: bytes) -> Any:
        """Reads the body of its Done, and returns it as the agent's JSON would have it."""
        if self.kind == OTHER:
            return json.loads(body)
        if self.grant is not None and not self.fields.get("proof"):
            return {}
        if self.kind == STAMP:
            return {"nowUs": str(U64.unpack_from(body)[0])}
        rows: list[Row] = []
        at = 4 if self.kind in (ACQUIRE, RENEW) else 0
        for _ in self.locks:
            version, token, size = _RECORD.unpack_from(body, at)
            start = at + _RECORD.size
            at = start if size == _NO_VALUE else start + size
            rows.append((version, token, None if size == _NO_VALUE else body[start:at]))
        if at > len(body):
            raise ValueError("the answer is cut short")
        reply: Fields = {"records": self.records(rows)} if self.kind in (ACQUIRE, GET, APPLY) else {}
        if self.fields.get("proof"):
            reply["proof"] = b64encode(body[at:]).decode()
        return reply

    def records(self, rows: list[Row]) -> Records:
        """Returns one row for each of its locks, as the agent's JSON would have them."""
        records, as_text = {}, self.fields.get("text")
        for (_, name), (version, token, value) in zip(self.locks, rows):
            records[name.decode()] = record = {"version": str(version), "token": str(token)}
            if value is None:
                continue
            if as_text:
                try:
                    record["text"] = value.decode()
                    continue
                except UnicodeDecodeError:
                    pass
            record["bytes"] = b64encode(value).decode()
        return records


def message(kind: int, number: int, body: bytes) -> bytes:
    """Returns a whole message."""
    return HEAD.pack(len(body) + 5, kind, number) + body


def hello(token: str, known_rules: int) -> bytes:
    """Returns the body of Hello. A worker that checks no proofs gives zero."""
    return U16.pack(1) + _text(token.encode()) + (U16.pack(known_rules) + _text(b"python") if known_rules else b"")


def hand_over(shard: int, trusted_set: int) -> Request:
    """Returns the call for the hand-over that ends a set."""
    request = Request("Stamp", {})
    request.method, request.kind, request._body = "HandOver", HAND_OVER, U16.pack(shard) + U32.pack(trusted_set)
    return request


def failure(body: bytes) -> tuple[AgentError, bytes]:
    """Reads the body of a Failed, and returns its error and its proof."""
    reason, at = _text_at(body, 2)
    why, at = _text_at(body, at)
    (unmet,), at = U16.unpack_from(body, at), at + 2
    for _ in range(unmet):
        _, at = _text_at(body, at)
        size = _RECORD.unpack_from(body, at)[2]
        at += _RECORD.size + (0 if size == _NO_VALUE else size)
    code = _CODES[body[0]] if 0 < body[0] < len(_CODES) and not body[1] else "unknown"
    return AgentError(code, why, reason), body[at:]


def _text_at(body: bytes, at: int) -> tuple[str, int]:
    start = at + 2
    end = start + U16.unpack_from(body, at)[0]
    return body[start:end].decode(errors="replace"), end


def _text(text: bytes) -> bytes:
    if len(text) > 0xFFFF:
        raise invalid(f"a name, id or label of {len(text)} bytes")
    return U16.pack(len(text)) + text


def _value(value: bytes | None) -> bytes:
    return U32.pack(_NO_VALUE) if value is None else U32.pack(len(value)) + value


def _list(items: list[bytes]) -> bytes:
    if len(items) > 0xFFFF:
        raise AgentError("resource_exhausted", f"a call with {len(items)} records")
    return U16.pack(len(items)) + b"".join(items)


def _change(change: Step) -> bytes:
    conditions = (change.at_least is not None) | (change.if_version is not None) << 1 | change.if_exists << 2
    return b"%c%c%b%b%b%b" % (
        2 if change.add is None else 1,
        conditions,
        _text(change.name),
        _value(change.value) if change.add is None else I64.pack(change.add),
        b"" if change.at_least is None else I64.pack(change.at_least),
        b"" if change.if_version is None else U64.pack(change.if_version),
    )
