"""What an archive's book says about the past."""

from typing import Any, NamedTuple

from .changes import Write, commit_of


class Booked(NamedTuple):
    """A past commit: a statement's line, which has one write, or a job, which has an ending.

    Times are in RFC 3339. If the time is in doubt, it is the earliest, or None if that is unknown, and `latest` is set.
    `partial` is set if the book lacks another shard's part. `earlier` has the id's uses before it was forgotten.
    """

    time: str | None
    latest: str | None
    once: str
    ids: list[str | bytes]
    key: str
    writes: list[Write]
    partial: bool
    ending: str
    earlier: list[Any]


def booked_of(entry: Any, earlier: Any = ()) -> Booked:
    """Reads a Booked of a reply."""
    _, *commit = commit_of(entry["commit"])
    fields: list[Any] = [entry.get("time"), entry.get("latest"), *commit, entry["ending"]]
    return Booked._make([*fields, [booked_of(use) for use in earlier]])
