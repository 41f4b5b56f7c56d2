"""The parts of requests and replies that callers give and get."""

import json
from collections.abc import Mapping
from datetime import datetime
from typing import Any, TypedDict

Records = dict[str, dict[str, str]]

# When a job was issued: a datetime with a time zone, or the same in RFC 3339.
Issued = datetime | str


class Locks(TypedDict, total=False):
    """The fields of Acquire."""

    exclusive: list[str]
    shared: list[str]
    once: str
    issued: Issued
    no_wait: bool
    hold_ms: int
    lease_ms: int
    max_age_ms: int


class Change(TypedDict, total=False):
    """One change of Apply: a name, one of add, text and delete, and any conditions.

    Leave out a condition that is not wanted. The agent refuses one that is None, and an `if_exists` that is False.
    """

    name: str
    add: int
    text: str
    delete: bool
    at_least: int
    if_version: int
    if_exists: bool


def with_id(request: Mapping[str, object], once: str | None, issued: Issued | None) -> dict[str, object]:
    """Returns request with a job's id and date, where they are given."""
    return dict(request, **{key: value for key, value in (("once", once), ("issued", issued)) if value is not None})


def as_json(value: object) -> str:
    """Writes a date for json.dumps, and refuses any other value that JSON cannot carry."""
    if not isinstance(value, datetime):
        raise TypeError(f"a {type(value).__name__} cannot be sent to the agent")
    if value.utcoffset() is None:
        raise ValueError("issued needs a time zone, so that it means the same on every worker")
    return value.isoformat()


def copy_of(request: Mapping[str, object]) -> Any:
    """Returns request as it would be sent now, so that every attempt sends the same, whatever the caller changes."""
    return json.loads(json.dumps(dict(request), default=as_json))


def text_of(records: Records, name: str) -> str | None:
    """Returns a record's value, or None if it has none."""
    if "bytes" in records[name]:
        raise ValueError(f"the value of {name} is not text")
    return records[name].get("text")
