"""The commits of the change feed."""

from base64 import b64decode
from typing import Any, NamedTuple


class Write(NamedTuple):
    """A commit's change to one record. A name or value is bytes only if it is not UTF-8, and None is no value."""

    name: str | bytes
    old: str | bytes | None
    new: str | bytes | None
    version: int


class Commit(NamedTuple):
    """What one commit has written under a prefix. `once` is the first of its ids, or empty.

    `partial` marks one part of a commit across shards that an altered client has made in separate steps.
    """

    cursor: str
    once: str
    ids: list[str | bytes]
    key: str
    writes: list[Write]
    partial: bool = False


def commits_in(page: Any, progress: bool) -> list[Commit]:
    """Reads a reply of Changes. With progress, a cursor beyond its last commit becomes a commit with no writes."""
    commits = [commit_of(commit) for commit in page["commits"]]
    if progress and not (commits and commits[-1].cursor == page["cursor"]):
        commits.append(Commit(page["cursor"], "", [], "", []))
    return commits


def commit_of(commit: Any) -> Commit:
    """Reads a Committed of a reply."""
    ids = commit["ids"] + [b64decode(encoded) for encoded in commit["binaryIds"]]
    writes = [write_of(write) for write in commit["writes"]]
    return Commit(commit["cursor"], commit["once"], ids, commit["key"], writes, commit["partial"])


def write_of(write: Any) -> Write:
    """Reads a Written of a reply."""
    name = write["name"] or b64decode(write["binaryName"])
    return Write(name, value_of(write.get("old", {})), value_of(write.get("new", {})), int(write["version"]))


def value_of(fields: dict[str, str]) -> str | bytes | None:
    """Reads a Value or a Record of a reply."""
    return b64decode(fields["bytes"]) if "bytes" in fields else fields.get("text")
