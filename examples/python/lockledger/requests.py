"""The parts of requests and replies that callers give and get."""

from collections.abc import Mapping
from datetime import datetime
from typing import Any, NamedTuple, TypedDict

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


class Record(NamedTuple):
    """A record as it was read. `text` is None if it has no value, and `version` is for `if_version`."""

    text: str | None
    version: int


def with_id(request: Mapping[str, object], once: str | None, issued: Issued | None) -> dict[str, object]:
    """Returns request with a job's id and date, where they are given."""
    return dict(request, **{key: value for key, value in (("once", once), ("issued", issued)) if value is not None})


def as_json(value: object) -> str:
    """Writes a date for json.dumps, and refuses any other value that JSON cannot carry."""
    if not isinstance(value, datetime):
        raise TypeError(f"a {type(value).__name__} cannot be sent to the agent")
    if value.utcoffset() is None:
        raise ValueError("a date needs a time zone, so that it means the same on every worker")
    return value.isoformat()


def copy_of(value: Any) -> Any:
    """Returns value as it would be sent now, so that every attempt sends the same, whatever the caller changes."""
    if isinstance(value, (list, tuple)):
        return [part if type(part) is str else copy_of(part) for part in value]
    if isinstance(value, dict):
        return {key: part if type(part) is str else copy_of(part) for key, part in value.items()}
    return value


def text_of(records: Records, name: str) -> str | None:
    """Returns a record's value, or None if it has none."""
    if "bytes" in records[name]:
        raise ValueError(f"the value of {name} is not text")
    return records[name].get("text")
