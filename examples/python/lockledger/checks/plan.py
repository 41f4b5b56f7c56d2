"""What an Apply writes, and what a used id tells a job."""

import re
from typing import NamedTuple

from ..fields import I64_MAX, I64_MIN, Step
from .form import UNCLEAR, Form, Writes

# The log's answers.
UNPROVED, DONE, BUSY, SPENT, REFUSED, REUSED, TOO_LARGE, CALLED_OFF, FAILED, TOO_OLD = 0, 1, 2, 8, 9, 10, 12, 14, 15, 16
# A plan's verdicts, beside DONE.
MISSING, OTHER_VERSION, BELOW_FLOOR, NOT_A_NUMBER, OVERFLOW = range(3, 8)
CONDITIONS = MISSING, OTHER_VERSION, BELOW_FLOOR
UNWRITTEN = 1 << 62


class Found(NamedTuple):
    """A record as its grant found it. `version` is as callers see it."""

    version: int
    token: int
    value: bytes | None


class Result(NamedTuple):
    """A plan's verdict, the name that has stopped it if any, and its writes."""

    verdict: int
    stopped_by: bytes
    writes: Writes


def run_plan(form: Form, records: list[Found]) -> Result:
    """Works out what the cluster must have written, given the granted records."""
    ids = [at for at, claim in enumerate(form.claims) if not claim.change]
    writes: Writes = dict.fromkeys(ids, form.memo)
    for at, (claim, record) in enumerate(zip(form.claims, records)):
        if claim.change:
            verdict, value = _change(claim.change, record)
            if verdict != DONE:
                return Result(
                    verdict, claim.name, dict.fromkeys(ids if verdict in CONDITIONS else (), b"\1" + form.memo[1:])
                )
            if value is not None or record.value is not None:
                writes[at] = value
    return Result(DONE, b"", writes)


def _change(change: Step, record: Found) -> tuple[int, bytes | None]:
    if change.if_exists and record.value is None:
        return MISSING, None
    if change.if_version not in (None, record.version, 0 if record.version >= UNWRITTEN else None):
        return OTHER_VERSION, None
    if change.add is None:
        return DONE, change.value
    digits = b"0" if record.value is None else record.value
    if len(digits) > 64 or not re.fullmatch(rb"[+-]?[0-9]+(\r?\n)?", digits) or not I64_MIN <= int(digits) <= I64_MAX:
        return NOT_A_NUMBER, None
    total, floor = int(digits) + change.add, I64_MIN if change.at_least is None else change.at_least
    if total > I64_MAX or total < floor == I64_MIN:
        return OVERFLOW, None
    return (BELOW_FLOOR, None) if total < floor else (DONE, b"%d" % total)


def answer_of_used_id(value: bytes | None, job: bytes) -> int:
    """Returns what a job learns from the value of an id that is used."""
    memo = value if value and len(value) == 12 else bytes(12)
    if memo == UNCLEAR:
        return TOO_OLD
    digests = (memo[1:7], job[1:7]), (memo[7:], job[7:])
    if job[0] == 255 and memo[1] and not memo[7] or any(a[0] and b[0] and a != b for a, b in digests):
        return REUSED
    return {0: SPENT, 5: SPENT, 3: CALLED_OFF, 4: FAILED}.get(memo[0], REFUSED)
