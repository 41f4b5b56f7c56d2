"""Holds what an agent on the network says about the past against the proofs in its reply."""

from base64 import b64decode
from typing import Any

from .books import booked_of
from .checks.books import Line, check_job, check_statement
from .checks.encoding import must
from .checks.trust import Trust


def check_reply(trust: Trust, method: str, asked: Any, reply: Any) -> None:
    """Raises a Refusal unless the reply of Statement or Job says only what it proves."""
    if method == "Job":
        for use in reply["job"], *reply["earlier"]:
            spent, lines = check_job(trust, asked["once"].encode(), b64decode(use["proof"]))
            _compare(use, spent, lines, spent.ending())
        return
    after, following = b64decode(asked.get("after", "")), b64decode(reply["next"])
    proofs = [reply["before"]] * bool(after) + [line["proof"] for line in reply["lines"]]
    lines = check_statement(trust, asked["name"].encode(), [b64decode(proof) for proof in proofs])
    must(not after or lines[0].cursor() == after, "missing", "it does not go on from the page before")
    must(not following or lines and lines[-1].cursor() == following, "missing", "its next page would leave lines out")
    for said, line in zip(reversed(reply["lines"]), reversed(lines)):
        _compare(said, line, [line], "")


def _compare(entry: Any, commit: Line, lines: list[Line], ending: str) -> None:
    said = booked_of(entry)
    writes = [(*map(_bytes, write[:3]), write.version) for write in said.writes]
    same = sorted(_bytes(once) or b"" for once in said.ids) == commit.ids and said.once in ("", *said.ids)
    must(
        same and said.ending == ending and writes == [line.write[:4] for line in lines], "text", "it misstates a proof"
    )


def _bytes(value: str | bytes | None) -> bytes | None:
    return value.encode() if isinstance(value, str) else value
