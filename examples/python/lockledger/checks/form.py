"""Puts a call into the form that the log has.

It refuses what the cluster would, since an agent's refusal of a write proves nothing and leaves its outcome unknown.
"""

from collections.abc import Iterable
from typing import NamedTuple

from ..errors import AgentError
from ..fields import EXCLUSIVE, I64_MIN, Step, invalid
from ..wire import APPLY, CALL_OFF, GET, Request
from .encoding import counted, hash_of, number

MAX_COMMIT = 1 << 20
CALLED_OFF = b"\3" + bytes(11)
_MAX_VALUE, _MAX_NAME, _MAX_LABEL, _MAX_LOCKS, _MAX_GET = 64 << 10, 256, 100, 16_384, 4096
_MAX_ASKED, _LONG_VALUES = 3 << 19, 512
_FIRST_DATE, _LAST_DATE = 946_684_800 * 10**9, 4_102_444_800 * 10**9  # the years 2000 and 2100

# A claim's position and its new value. None deletes.
Writes = dict[int, bytes | None]


class Claim(NamedTuple):
    """A lock. Only an id has a date, which is zero for none. Only an Apply's record has a change."""

    name: bytes
    mode: int
    issued: int | None = None
    change: Step | None = None


class Form(NamedTuple):
    """A call. `memo` is what its ids will remember, and `job` what it asks about them with."""

    claims: list[Claim]
    applies: bool
    passes: bool  # it keeps no lock
    no_wait: bool
    memo: bytes
    job: bytes
    turn: bytes = b""  # as it is encoded
    peek: bool = False


def form_of(request: Request) -> Form:
    """Returns the form of an Acquire, Get, Apply or CallOff, or raises AgentError."""
    fields, applies = request.fields, request.kind in (APPLY, CALL_OFF)
    claims = {name: Claim(name, mode) for mode, name in sorted(request.locks)}  # the stronger mode comes last
    for step in fields.get("changes", ()):
        claims[step.name] = Claim(step.name, EXCLUSIVE, None, _merged(claims[step.name].change, step))
    if any(name[:1] in (b"", b"\0") for name in claims) or fields.get("once") == b"":
        raise invalid("a name or id is empty, or a name starts with a zero byte")
    if not claims and (request.kind == APPLY or "once" not in fields):
        raise invalid("no record is named")
    if not _FIRST_DATE <= fields.get("issued", _FIRST_DATE) <= _LAST_DATE:
        raise invalid("issued is before the year 2000, or after 2100")
    if len(fields.get("label", b"")) > _MAX_LABEL:
        raise invalid(f"a label may have {_MAX_LABEL} bytes")
    ids = [Claim(b"\0" + fields["once"], EXCLUSIVE, fields.get("issued", 0))] if "once" in fields else []
    most, ordered = _MAX_GET if request.kind == GET else _MAX_LOCKS, ids + sorted(claims.values())
    if len(request.locks) + len(ids) > most or any(len(claim.name) > _MAX_NAME for claim in ordered):
        raise AgentError("resource_exhausted", f"the call may have {most} names and ids, of {_MAX_NAME} bytes each")
    values = [claim.change.value or b"" for claim in ordered if claim.change]
    require_room(ordered, values)
    if sum(32 + len(claim.name) for claim in ordered) + sum(map(len, values)) > _MAX_ASKED:
        raise AgentError("resource_exhausted", f"names and values, with 32 bytes a record, may have {_MAX_ASKED} bytes")
    form = form_with(ordered, applies, applies or request.kind == GET, fields.get("no_wait", False))
    if fields.get("peek"):
        return form._replace(peek=True)
    return form._replace(turn=request.turn) if request.turn and sum(map(len, values)) < _LONG_VALUES else form


def form_with(claims: list[Claim], applies: bool, passes: bool, no_wait: bool) -> Form:
    """Works out the memo of sorted claims."""
    records = [claim for claim in claims if claim.issued is None]
    if len(records) == len(claims):
        memo = job = b""
    elif not records:
        memo = job = CALLED_OFF if applies else b"\5" + UNCLEAR[1:]
    else:
        changes = encode_changes(records) if applies else b"held" + bytes(claim.mode for claim in records)
        memo = b"\0" + _short_digest(b"".join(counted(claim.name) for claim in records), 6) + _short_digest(changes, 5)
        job = b"\xff" + memo[1:] if applies else memo
    return Form(claims, applies, passes, no_wait, memo, job)


def require_room(claims: list[Claim], values: Iterable[bytes | None]) -> None:
    """Refuses values that one commit cannot have."""
    sizes = [len(value or b"") for value in values] + [12 for claim in claims if claim.issued is not None]
    if sum(sizes) > MAX_COMMIT or max(sizes, default=0) > _MAX_VALUE:
        raise AgentError("resource_exhausted", f"a value may have {_MAX_VALUE} bytes, and all together {MAX_COMMIT}")


def tag_of(kind: int, nonce: bytes, claims: list[Claim], middle: bytes = b"", turn: bytes = b"") -> bytes:
    """Returns the tag of a request or a look."""
    names = [b"%c%b" % (claim.mode, counted(claim.name)) for claim in claims]
    dates = [number(8, claim.issued) for claim in claims if claim.issued is not None]
    return hash_of(b"%c" % kind, nonce, number(2, len(claims)), *names, middle, *dates, turn)[:16]


def commit_tag(nonce: bytes, writes: Writes) -> bytes:
    """Returns the tag of a commit."""
    encoded = [
        number(2, at + 32768) if value is None else number(2, at) + counted(value)
        for at, value in sorted(writes.items())
    ]
    return hash_of(b"\4", nonce, number(2, len(writes)), *encoded)[:16]


def encode_changes(claims: list[Claim]) -> bytes:
    """Returns each claim's Change."""
    return b"".join(_encode_change(claim.change) if claim.change else b"\5" for claim in claims)


def _encode_change(change: Step) -> bytes:
    version = b"\0" if change.if_version is None else b"\1" + number(8, change.if_version)
    conditions = number(1, change.if_exists) + version
    if change.add is None:
        return b"\4" + conditions if change.value is None else b"\3" + conditions + counted(change.value)
    floor = I64_MIN if change.at_least is None else change.at_least
    return (b"\2" if change.add < 0 else b"\1") + conditions + number(8, abs(change.add)) + number(8, floor)


def _merged(earlier: Step | None, step: Step) -> Step:
    name = step.name.decode()
    if step.add is None and step.at_least is not None:
        raise invalid(f"at_least on {name!r} goes only with add")
    if not earlier:
        return step
    if earlier.add is None or step.add is None:
        raise invalid(f"{name!r} is set or deleted beside another change")
    versions = {earlier.if_version, step.if_version} - {None}
    if len(versions) > 1 or abs(earlier.add + step.add) >= 2**64:
        raise invalid(f"two versions are expected of {name!r}, or its adds overflow")
    floor = max((floor for floor in (earlier.at_least, step.at_least) if floor is not None), default=None)
    version = versions.pop() if versions else None
    return Step(step.name, earlier.add + step.add, None, floor, version, earlier.if_exists or step.if_exists)


def _short_digest(data: bytes, size: int) -> bytes:
    whole = hash_of(data)
    return bytes([whole[0] or 1]) + whole[1:size]


# What an id remembers if it was called off when it may have been forgotten.
UNCLEAR = b"\0" + _short_digest(b"", 6) + bytes(5)
