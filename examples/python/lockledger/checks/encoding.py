"""The encoding, digests and trees of docs/formats.md."""

import functools
from hashlib import sha256
from struct import Struct

ZERO_HASH = bytes(32)
_SIBLING = Struct("B32s")


class Refusal(Exception):
    """A check has failed. `failure` is its word in the specification."""

    def __init__(self, failure: str, why: str) -> None:
        super().__init__(why)
        self.failure = failure


def must(condition: object, failure: str, why: str) -> None:
    """Raises a Refusal unless the condition holds."""
    if not condition:
        raise Refusal(failure, why)


def hash_of(*parts: bytes) -> bytes:
    """Returns the SHA-256 of the joined parts."""
    return sha256(b"".join(parts)).digest()


def digest(version: int, domain: bytes, cluster: bytes, *message: bytes) -> bytes:
    """Returns what is signed for a message."""
    return hash_of(b"lockledger/%d/%b\0" % (version, domain), cluster, *message)


def number(size: int, value: int) -> bytes:
    """Encodes an integer, which wraps around."""
    return (value % (1 << 8 * size)).to_bytes(size, "big")


def counted(data: bytes) -> bytes:
    """Encodes a `bytes` field."""
    return number(4, len(data)) + data


class Reader:
    """Decodes fields in turn."""

    def __init__(self, data: bytes) -> None:
        self._data, self.at = data, 0

    def done(self) -> bool:
        """Reports whether nothing is left."""
        return self.at == len(self._data)

    def since(self, start: int) -> bytes:
        """Returns what has been read since `at` was start."""
        end = self.at
        return self._data[start:end]

    def peek(self) -> int:
        """Returns the next byte, and leaves it unread."""
        must(not self.done(), "malformed", "it ends early")
        return self._data[self.at]

    def take(self, size: int) -> bytes:
        """Reads so many bytes."""
        start = self.at
        self.at = end = start + size
        if end > len(self._data):
            raise Refusal("malformed", "it ends early")
        return self._data[start:end]

    def number(self, size: int, most: int = 2**64, least: int = 0) -> int:
        """Reads an unsigned integer."""
        start = self.at  # as in take, since a call costs as much as the rest
        self.at = end = start + size
        value = int.from_bytes(self._data[start:end], "big")
        if end > len(self._data):
            raise Refusal("malformed", "it ends early")
        if not least <= value <= most:
            raise Refusal("malformed", f"the number {value} is out of range")
        return value

    def skip(self, size: int) -> int:
        """Passes so many bytes, and returns where they begin."""
        start = self.at
        self.at = start + size
        if self.at > len(self._data):
            raise Refusal("malformed", "it ends early")
        return start

    def path(self) -> bytes:
        """Reads a Path, and returns its steps."""
        return self.take(33 * self.number(4, 32))

    def climb_wide(self, start: bytes) -> bytes:
        """Reads a WidePath, and returns the root to which it leads."""
        before, others = self.take(2)
        must(before <= others < 8, "malformed", "not a group of leaves")
        siblings, at = self.take(32 * others), 32 * before
        return _climb_group(siblings[:at] + start + siblings[at:], self.path())


def climb(start: bytes, path: bytes) -> bytes:
    """Returns the root to which a Path's steps lead."""
    for left, sibling in _SIBLING.iter_unpack(path):
        must(left <= 1, "malformed", "a flag is neither 0 nor 1")
        start = sha256(b"\1" + sibling + start if left else b"\1" + start + sibling).digest()
    return start


@functools.lru_cache(256)  # an echo, its entries and the next calls mostly share a group
def _climb_group(leaves: bytes, path: bytes) -> bytes:
    return climb(hash_of(b"\2", leaves) if len(leaves) > 32 else leaves, path)
