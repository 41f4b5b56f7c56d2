"""The encoding, digests and trees of docs/formats.md."""

from hashlib import sha256

ZERO_HASH = bytes(32)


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
        value = int.from_bytes(self.take(size), "big")
        if not least <= value <= most:
            raise Refusal("malformed", f"the number {value} is out of range")
        return value

    def climb(self, start: bytes) -> bytes:
        """Reads a Path, and returns the root to which it leads."""
        for _ in range(self.number(4, 32)):
            left, sibling = self.number(1, 1), self.take(32)
            start = sha256(b"\1" + sibling + start if left else b"\1" + start + sibling).digest()
        return start

    def climb_wide(self, start: bytes) -> bytes:
        """Is climb for a WidePath."""
        before = self.number(1, 7)
        others = self.number(1, 7, before)
        group = self.take(32 * before), start, self.take(32 * (others - before))
        return self.climb(hash_of(b"\2", *group) if others else start)
