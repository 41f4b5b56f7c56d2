"""Checks the lines of a statement, and a job's writes, as docs/formats.md says under Books."""

from itertools import pairwise
from typing import NamedTuple

from .clippings import APPLIED, WRITTEN, content_hash
from .cluster import Header, read_certificate, read_header
from .encoding import ZERO_HASH, Reader, climb, hash_of, must, number
from .trust import Trust

_ENTRY_SIZE, _STAMP_SIZE = 119, 133
_ENDINGS = {0: "done", 3: "called off", 4: "failed", 5: "done"}
_NO_NAMES = hash_of()[:6]


class Write(NamedTuple):
    """`root` is that of its part's items."""

    name: bytes
    old: bytes | None
    new: bytes | None
    version: int
    op: bytes
    root: bytes


class Line(NamedTuple):
    """A certified write. `request` tells its request from all others."""

    write: Write
    ids: list[bytes]
    header: Header
    request: bytes

    def cursor(self) -> bytes:
        """Returns what an agent takes to go on after it."""
        return number(8, self.header.batch) + number(8, self.write.version)

    def ending(self) -> str:
        """Returns how the job ended, if this is the write of its id."""
        memo = self.write.new or b""
        if memo == b"\0" + _NO_NAMES + bytes(5):
            return "called off or marked as done"
        return _ENDINGS.get(memo[0], "refused") if len(memo) == 12 else "done"


def check_statement(trust: Trust, name: bytes, proofs: list[bytes]) -> list[Line]:
    """Returns consecutive writes of a record, or refuses them."""
    lines = []
    for proof in proofs:
        r = Reader(proof)
        lines.append(_line(trust, r))
        must(r.done() and lines[-1].write.name == name, "record", "a line is of another record")
    for before, line in pairwise(lines):
        may_leap = before.write.new is None and line.header.batch > before.header.batch
        must(line.write.version == before.write.version + 1 or may_leap, "missing", "a line is missing")
        must(line.write.old == before.write.new, "value", "an old value is not the one that was written before it")
    return lines


def check_job(trust: Trust, once: bytes, proof: bytes) -> tuple[Line, list[Line]]:
    """Returns the write of the id and those of the records, or refuses them."""
    r = Reader(proof)
    spent = _line(trust, r)
    lines = [_line(trust, r) for _ in range(r.number(4))]
    must(r.number(4) == 0 and r.done() and spent.write.name == b"\0" + once, "id", "it is another job")
    for before, line in pairwise([spent, *lines]):
        must(line.write.name[0] and before.write.name < line.write.name, "record", "a write is out of its order")
        must(line.header.shard != spent.header.shard or line.request == spent.request, "id", "a write is another's")
    return spent, lines


def _value(r: Reader) -> bytes | None:
    return r.take(r.number(4)) if r.number(1, 1) else None


def _write(r: Reader) -> Write:
    name, old, new, entry = r.take(r.number(4, 256, 1)), _value(r), _value(r), r.take(_ENTRY_SIZE)
    must(entry[0] >> 4 in (WRITTEN, APPLIED) and entry[33:65] == ZERO_HASH, "malformed", "an entry is no write")
    root = r.climb_wide(hash_of(entry[:33], content_hash(name, new), entry[65:]))
    return Write(name, old, new, int.from_bytes(entry[65:73], "big") % 2**62, entry[101:109], root)


def _sealed(trust: Trust, r: Reader) -> Header:
    headers, file = [read_header(r) for _ in range(r.number(4, least=1))], trust.files[0]
    for before, header in pairwise(headers):
        connects = header.signed[56:88] == file.header_digest(before) and header.shard == before.shard
        must(connects, "chain", "its headers do not connect")
    trust.check([trusted.line[0] for trusted in trust.files], headers[-1], read_certificate(r))  # of any set so far
    return headers[0]


def _line(trust: Trust, r: Reader) -> Line:
    write, _, shard_of = _write(r), r.take(8 + 8 + 32 + 1), trust.files[0].shard_of
    spent = [_write(r) for _ in range(r.number(4))]
    elsewhere = [r.take(r.number(4, 256, 1)) for _ in range(r.number(4))]
    stamp = r.take(_STAMP_SIZE)
    root, header = climb(hash_of(b"\0", stamp, write.root), r.path()), _sealed(trust, r)
    if r.number(1, 1):
        _sealed(trust, r)
    must(root == header.root and header.shard == shard_of(write.name), "root", "it is not the write that was certified")
    own = all((other.root, other.op) == (write.root, write.op) for other in spent)
    ids = [other.name for other in spent] + elsewhere
    fits = own and not any(name[0] for name in ids) and header.shard not in map(shard_of, elsewhere)
    must(fits, "id", "its Once id is not that of its commit")
    return Line(write, sorted(name[1:] for name in ids), header, header.signed + stamp + write.op)
