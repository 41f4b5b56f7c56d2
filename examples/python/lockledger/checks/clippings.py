"""Reads a proof, and checks that each of its echoes, sights and entries is in a certified batch."""

import functools
from collections.abc import Callable
from struct import Struct
from typing import NamedTuple

from .cluster import Cluster, Header, read_certificate, read_header
from .encoding import ZERO_HASH, Reader, climb, digest, hash_of, must, number
from .trust import Trust

TAKEN, GRANTED, RELEASED, WRITTEN, READ, APPLIED = 2, 3, 4, 5, 7, 8
_SHARED, _EXCLUSIVE = 1, 2
_ENTRY, _STEP, _ECHO = Struct(">B32s32sQQIIIIIQHq"), Struct(">BQQHq"), Struct(">xQB16s")
_IS_FLOOR, _IS_RESTORED = 1 << 63, 1 << 62
_MAX_LEAVES, _LONGEST_KNOWN = 49_152, 4096

# A shard, a session's id and its operation's number.
RequestID = tuple[int, bytes, int]


class Summary(NamedTuple):
    """A record's lock after an entry."""

    content: bytes
    version: int
    floor: int
    next: int
    oldest: int
    oldest_exclusive: int
    granted: int
    holders: int
    latest_send: int


class Entry(NamedTuple):
    """A step of a ticket. Only a grant has `before`, and the `name` and `value` that it found."""

    kind: int
    mode: int
    ticket: int
    op: int
    claim: int
    after: Summary
    before: Summary | None = None
    name: bytes = b""
    value: bytes | None = None


class Place(NamedTuple):
    """Where a part is in the log. `encoded` goes from its Opener to its partPath."""

    encoded: bytes
    header: Header
    certificate: bytes


class Seen(NamedTuple):
    """A certified entry. `item` has its encoding, and for a grant that of its Content."""

    request: RequestID
    entry: Entry
    item: bytes
    path: bytes
    place: Place


class Echo(NamedTuple):
    """A certified echo."""

    request: RequestID
    answer: int
    tag: bytes


class Sight(NamedTuple):
    """A certified sight. `home` is the encoded Ref of the request that decides a pin, or empty."""

    header: Header
    tag: bytes
    version: int
    home: bytes
    value: bytes | None
    with_path: bytes  # its encoding, and that of its path
    place: Place


def certified(trust: Trust, then: list[Cluster], proof: bytes) -> tuple[list[Echo], list[Sight], list[Seen]]:
    """Returns all that a proof has, or refuses it."""
    r = Reader(proof)
    echoes: list[Echo] = []
    sights: list[Sight] = []
    entries: list[Seen] = []
    while not r.done():
        start = r.skip(72 + 92)
        r.skip(165 * r.number(4))
        r.skip(33 * r.number(4) + 216 + 8)
        r.skip(73 * r.number(4))
        site = r.since(start)
        session, place, check_root = _known_site(site) if len(site) <= _LONGEST_KNOWN else _site(site)
        roots = set()
        for _ in range(r.number(2, _MAX_LEAVES - len(echoes) - len(sights) - len(entries), 1)):
            start = r.at
            if r.peek() == 4:
                op, answer, tag = _ECHO.unpack(r.take(_ECHO.size))
                must(answer <= 25, "malformed", "an echo has an unknown answer")
                echoes.append(Echo((place.header.shard, session, op), answer, tag))
                roots.add(r.climb_wide(hash_of(r.since(start))))
            elif r.peek() == 5:
                _, tag, version, home = r.take(9), r.take(16), r.number(8), r.take(50 * r.number(1, 1))
                head, (name, value) = r.since(start), _read_content(r)
                roots.add(r.climb_wide(hash_of(head, content_hash(name, value))))
                sights.append(Sight(place.header, tag, version, home, value, r.since(start), place))
            else:
                entry, leaf = _read_item(r)
                item, start = r.since(start), r.at
                roots.add(r.climb_wide(leaf))
                entries.append(Seen((place.header.shard, session, entry.op), entry, item, r.since(start), place))
        must(len(roots) == 1, "root", "its items are not of one part")
        check_root(roots.pop())
        trust.check(then, place.header, place.certificate)
    return echoes, sights, entries


def _site(encoded: bytes) -> tuple[bytes, Place, Callable[[bytes], None]]:
    """Reads from an Opener to a Certificate. The function refuses a root of items that is not that part's."""
    r = Reader(encoded)
    opener = r.take(72)
    session = opener[:8] + digest(2, b"session", ZERO_HASH, opener)
    first = b"\x20" + session + r.take(92)
    later = [(r.take(133), r.take(32)) for _ in range(r.number(4))]
    part_path = r.path()
    place, passed = Place(r.since(0), read_header(r), read_certificate(r)), b""

    def check_root(items: bytes) -> None:
        nonlocal passed
        if items == passed:
            return
        part, stamp = hash_of(b"\0", first, items), first
        for hop, root in later:
            continues = hop[:81] == stamp[:41] + number(8, int.from_bytes(stamp[41:49], "big") + 1) + part
            must(continues, "chain", "the session's parts do not connect")
            part, stamp = hash_of(b"\0", hop, root), hop
        must(climb(part, part_path) == place.header.root, "root", "its part is not in the batch")
        passed = items

    return session, place, check_root


_known_site = functools.lru_cache(256)(_site)  # the calls that one batch has answered share theirs


def content_hash(name: bytes, value: bytes | None) -> bytes:
    """Returns the `content` of an entry that leaves a record so."""
    return hash_of(ZERO_HASH if value is None else hash_of(value), name)


def check_grant(grant: Entry, s: Summary) -> None:
    """Refuses a grant that shows another value than its predecessor's, or that the lock rules forbid after that."""
    current = content_hash(grant.name, grant.value) == s.content and (s.version or grant.value is None)
    must(current, "value", f"the value that it shows is not that of version {s.version}")
    t, alone = grant.ticket, grant.mode == _EXCLUSIVE
    must(t and (alone or grant.mode == _SHARED and grant.kind != APPLIED), "ticket", "no such ticket can exist")
    if grant.kind != GRANTED:
        must(t == s.next, "ticket", "its ticket was not the next")
        s = _drawn(s, alone)
    must(s.granted < t, "passed-over", "a later ticket had been granted")
    must(not (alone and s.holders), "conflict", "the lock was held")
    blocker = s.oldest if alone else s.oldest_exclusive
    must(not 0 < blocker < t, "conflict" if blocker <= s.granted else "jumped", "an earlier ticket was in its way")
    must(0 < s.oldest <= t < s.next and alone == (s.oldest_exclusive == t), "ticket", "its ticket was not open")


def _drawn(s: Summary, alone: bool) -> Summary:
    oldest_exclusive = s.oldest_exclusive or (s.next if alone else 0)
    return Summary(*s[:3], (s.next + 1) % 2**64, s.oldest or s.next, oldest_exclusive, *s[6:])


def _read_entry(r: Reader) -> tuple[Entry, bytes]:
    encoded = r.take(_ENTRY.size)
    step, _, content, either, following, *distances, holders, op, claim, latest_send = _ENTRY.unpack(encoded)
    version, floor = either, 0
    if either >= _IS_RESTORED:
        version, floor = (
            (0, either - _IS_FLOOR) if either >= _IS_FLOOR else (either - _IS_RESTORED, following >> 48 << 45)
        )
        must(floor and either != _IS_RESTORED, "malformed", "a floor or a restored version is zero")
    must(step >> 4 <= APPLIED and max(distances) < following, "malformed", "an entry is out of range")
    ticket, oldest, oldest_exclusive, granted = (distance and following - distance for distance in distances)
    after = Summary(content, version, floor, following, oldest, oldest_exclusive, granted, holders, latest_send)
    return Entry(step >> 4, step & 15, ticket, op, claim, after), hash_of(encoded)


def _read_item(r: Reader) -> tuple[Entry, bytes]:
    """Returns an entry and its hash. A grant's is worked out from its predecessor."""
    kind = r.peek() >> 4
    must(1 <= kind <= APPLIED, "malformed", "an item is of no known kind")
    if kind not in (TAKEN, GRANTED, READ, APPLIED):
        return _read_entry(r)
    step, ticket, op, claim, latest_send = _STEP.unpack(r.take(_STEP.size))
    predecessor, prev = _read_entry(r)
    before = s = predecessor.after
    must(latest_send == s.latest_send or kind != GRANTED and latest_send > s.latest_send, "malformed", "time runs back")
    if kind != GRANTED:
        s = _drawn(s, step & 15 == _EXCLUSIVE)
    content, version, floor, following, oldest, oldest_exclusive, _, holders, _ = s
    if kind in (READ, APPLIED):
        oldest, oldest_exclusive = (0 if t == ticket else t for t in (oldest, oldest_exclusive))
    else:
        holders = (holders + 1) % 2**32
    if kind == APPLIED:
        content, version, floor = r.take(32), max(version, floor) + 1, 0
    either = version if not floor else version + _IS_RESTORED if version else floor + _IS_FLOOR
    distances = (t and (following - t) % 2**32 for t in (ticket, oldest, oldest_exclusive, ticket))
    leaf = hash_of(_ENTRY.pack(step, prev, content, either, following, *distances, holders, op, claim, latest_send))
    after = Summary(content, version, floor, following, oldest, oldest_exclusive, ticket, holders, latest_send)
    return Entry(kind, step & 15, ticket, op, claim, after, before, *_read_content(r)), leaf


def _read_content(r: Reader) -> tuple[bytes, bytes | None]:
    return r.take(r.number(4, 256, 1)), r.take(r.number(4)) if r.number(1, 1) else None
