"""What a job may return.

A generator, a coroutine or a future can hold work that is still to be done, and nothing shows whether it does.
So a result must be made of the types listed here, none of which can. A subclass can, so the types must be exact.
"""

from datetime import date, datetime, time, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

# Types are compared by id, since hashing one would run its metaclass's code.
_VALUES = {id(t) for t in (type(None), bool, int, float, str, bytes, Decimal, UUID, date, time, datetime, timedelta)}
_CONTAINERS = {id(t) for t in (list, tuple, set, frozenset, dict)}


def first_not_plain(result: object) -> str | None:
    """Names the type of a part of result that is not plain data, or returns None. It runs none of result's code."""
    parts: list[Any] = [result]
    seen: dict[int, object] = {}  # keeps each container alive, so that its id stays its own
    while parts:
        part = parts.pop()
        if id(type(part)) in _VALUES or id(part) in seen:
            continue
        if id(type(part)) not in _CONTAINERS:
            return type(part).__name__
        seen[id(part)] = part
        parts.extend(part)
        if type(part) is dict:
            parts.extend(part.values())
    return None
