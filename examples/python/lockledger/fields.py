"""Reads a call's fields, as agent.proto names them. It refuses all that the agent's JSON refuses."""

import binascii
import re
from base64 import b64decode
from collections.abc import Callable, Mapping
from datetime import datetime, timedelta, timezone
from typing import Any, NamedTuple

from .errors import AgentError
from .requests import as_json

SHARED, EXCLUSIVE = 1, 2
I64_MIN, I64_MAX = -(2**63), 2**63 - 1
_EPOCH = datetime(1970, 1, 1, tzinfo=timezone.utc)
_RFC_3339 = re.compile(r"(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)", re.ASCII)

Fields = dict[str, Any]
_Read = Callable[[Any], object]


class Step(NamedTuple):
    """A change of Apply, or a write of Commit. One that has neither `add` nor `value` deletes."""

    name: bytes
    add: int | None
    value: bytes | None
    at_least: int | None
    if_version: int | None
    if_exists: bool


def invalid(why: str) -> AgentError:
    """Returns the error for a call that cannot be sent."""
    return AgentError("invalid_argument", why)


def _wrong(value: object, wanted: str) -> AgentError:
    if value is not None and not isinstance(value, (str, int, float, list, tuple, dict)):
        as_json(value)
    return invalid(f"{value!r:.100} is not {wanted}")


def _text(value: object) -> bytes:
    if not isinstance(value, str):
        raise _wrong(value, "text")
    try:
        return value.encode()
    except UnicodeEncodeError:
        raise _wrong(value, "valid Unicode") from None


def _texts(value: object) -> list[bytes]:
    return list(map(_text, _list(value)))


def _list(value: object) -> Any:
    if not isinstance(value, (list, tuple)):
        raise _wrong(value, "a list")
    return value


def _flag(value: object) -> bool:
    if value is not True and value is not False:
        raise _wrong(value, "true or false")
    return value


def _true(value: object) -> bool:
    if not _flag(value):
        raise invalid("it is false, so leave it out. To write only a new record, give if_version 0")
    return True


def _base64(value: object) -> bytes:
    digits = _text(value).rstrip(b"=")
    try:
        return b64decode(digits + b"=" * (-len(digits) % 4), b"-_", validate=True)
    except binascii.Error:
        raise _wrong(value, "base64") from None


def _integer(least: int, most: int) -> _Read:
    def read(value: Any) -> int:
        if isinstance(value, float) and value.is_integer():
            value = int(value)
        elif isinstance(value, str) and re.fullmatch("-?(0|[1-9][0-9]{0,19})", value):
            value = int(value)
        if not isinstance(value, int) or isinstance(value, bool) or not least <= value <= most:
            raise _wrong(value, f"an integer from {least} to {most}")
        return int(value)

    return read


def _date(value: object) -> int:
    """Returns nanoseconds since 1970. A date that does not fit becomes the nearest, which is refused too."""
    nanoseconds = 0
    if isinstance(value, datetime):
        as_json(value)
    elif isinstance(value, str) and (parts := _RFC_3339.fullmatch(value)):
        nanoseconds = int((parts[2] or "").ljust(9, "0"))
        try:
            value = datetime.fromisoformat(parts[1] + parts[3].replace("Z", "+00:00"))
        except ValueError:
            pass
    if not isinstance(value, datetime):
        raise _wrong(value, "a time in RFC 3339")
    return min(max((value - _EPOCH) // timedelta(microseconds=1) * 1000 + nanoseconds, 1), I64_MAX)


class Shape:
    """The fields that a message may have, in either spelling."""

    def __init__(self, **readers: _Read) -> None:
        self._readers = {}
        for name, read in readers.items():
            self._readers[name] = self._readers[re.sub("_(.)", lambda m: m[1].upper(), name)] = name, read

    def read(self, given: object) -> Fields:
        """Returns the fields that are given. None counts as left out, unless that would drop a safeguard."""
        if not isinstance(given, (dict, Mapping)):
            raise _wrong(given, "a dict")
        fields: Fields = {}
        for key, value in given.items():
            if key not in self._readers:
                raise invalid(f"the field {key!r:.100} is unknown")
            name, read = self._readers[key]
            if name in fields:
                raise invalid(f"{name} is given twice")
            try:
                if value is not None or name in ("at_least", "if_version", "if_exists", "issued"):
                    fields[name] = read(value)
            except AgentError as error:
                raise invalid(f"{key}: {error.message}") from None
        return fields


def _steps(shape: Shape) -> _Read:
    def step(given: object) -> Step:
        get = shape.read(given).get
        add, text, data = get("add"), get("text"), get("bytes")
        if (add, text, data, get("delete")).count(None) != 3:
            raise invalid(f"{get('name', b'').decode()!r:.300} needs exactly one of add, text, bytes and delete")
        value = data if text is None else text
        return Step(get("name", b""), add, value, get("at_least"), get("if_version"), get("if_exists", False))

    return lambda steps: [step(given) for given in _list(steps)]


_I64, _U32, _U64 = _integer(I64_MIN, I64_MAX), _integer(0, 2**32 - 1), _integer(0, 2**64 - 1)
_WRITE: dict[str, _Read] = {"name": _text, "text": _text, "bytes": _base64, "delete": _true}
_CHANGE = Shape(**_WRITE, add=_I64, at_least=_I64, if_version=_U64, if_exists=_true)
_JOB: dict[str, _Read] = {"once": _text, "issued": _date}
_READ: dict[str, _Read] = {"text": _flag, "proof": _flag, "label": _text}
_TIMES = {"hold_ms": _U32, "lease_ms": _U32, "max_age_ms": _U64}

SHAPES = {
    "Acquire": Shape(**_JOB, **_READ, **_TIMES, exclusive=_texts, shared=_texts, no_wait=_flag, repeatable=_flag),
    "Get": Shape(**_READ, names=_texts, peek=_flag),
    "Apply": Shape(**_JOB, **_READ, changes=_steps(_CHANGE)),
    "CallOff": Shape(**_JOB),
    "Commit": Shape(grant=_text, proof=_flag, writes=_steps(Shape(**_WRITE))),
    "Stamp": Shape(),
} | dict.fromkeys(("Release", "MarkDone", "MarkFailed", "Renew", "Watch"), Shape(grant=_text))
