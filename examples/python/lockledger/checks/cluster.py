"""The cluster file, and what counts as its witnesses' word."""

from __future__ import annotations

import json
import re
from fractions import Fraction
from typing import Any, NamedTuple

from .encoding import Reader, Refusal, counted, digest, hash_of, must, number
from .signatures import verifies

KNOWN_RULES = 6
UNNAMED_RULES = 5  # of a cluster file that names none
_NANOSECONDS = {"h": 3600 * 10**9, "m": 60 * 10**9, "s": 10**9, "ms": 10**6, "µs": 1000, "us": 1000, "ns": 1}
_SIGNER_SIZE = 73


class Header(NamedTuple):
    """A batch's header. `signed` is all of it but the signature."""

    shard: int
    epoch: int
    batch: int  # its index
    leader: bytes
    body: bytes
    root: bytes
    signed: bytes
    signature: bytes


def read_header(r: Reader) -> Header:
    """Reads a Header."""
    start = r.at
    _, shard, epoch, batch, leader = r.take(6), r.number(2), r.number(8), r.number(8), r.take(32)
    _, body, root = r.take(32), r.take(32), r.take(32)
    return Header(shard, epoch, batch, leader, body, root, r.since(start), r.take(64))


def read_certificate(r: Reader) -> bytes:
    """Returns the encoding of a Certificate."""
    start = r.at
    r.take(8)
    r.take(_SIGNER_SIZE * r.number(4))
    return r.since(start)


class Cluster:
    """One version of the cluster file.

    It comes from the worker's own profile, or has a digest that the witnesses have certified. So its signature is
    checked only against damage, and the rules for its content are not checked again.
    """

    def __init__(self, file: Any, previous: Cluster | None) -> None:
        self.id, self.owner = bytes.fromhex(file["id"]), bytes.fromhex(file["owner"])
        self.version: int = file["version"]
        self.set = self.version if previous else 0
        self.line: list[Cluster] = [*(previous.line if previous else ()), self]
        self.rules: int = file.get("rules", UNNAMED_RULES)
        self.issuers = [bytes.fromhex(key) for key in file.get("issuers", ())] if previous else []
        shards = [shard["witnesses"] for shard in file["shards"]]
        self.witnesses = [[bytes.fromhex(node["key"]) for node in shard] for shard in shards]
        values = [number(4, self.version), number(2, file["incarnation"]), self.owner]
        values += _duration(file["retention"]), _duration(file["tolerance"]), _nodes(file["coordinators"])
        values += [number(4, len(shards)), *map(_nodes, shards)]
        if previous:
            values += [number(4, len(self.issuers)), *self.issuers, previous.digest]
        if "rules" in file:
            values.append(number(2, self.rules))
        self.digest: bytes = digest(2 if previous else 1, b"cluster", self.id, *values)
        # Otherwise two files that mean different things could have one digest.
        keys = self.id, self.owner, *self.issuers
        must(all(len(key) == 32 for key in keys), "invalid", "the cluster file has a key of another length")
        must(0 < self.version < 2**32 and 0 < self.rules < 2**16, "invalid", "the cluster file's version is wrong")
        signed = verifies(self.owner, self.digest, bytes.fromhex(file["signature"]))
        must(signed, "invalid", "the owner has not signed the cluster file")

    @staticmethod
    def parse(text: bytes) -> Cluster:
        """Reads cluster.json."""
        try:
            newest, cluster = json.loads(text), None
            must(newest["format"] <= 3, "later", "the cluster file has a later format, so upgrade this package")
            for file in newest.get("earlier", ()):
                cluster = Cluster(file, cluster)
            return Cluster(newest, cluster)
        except (ValueError, LookupError, TypeError, AttributeError, RecursionError) as error:
            raise Refusal("invalid", f"the cluster file cannot be read: {error!r}") from error

    def of_set(self, wanted: int) -> Cluster | None:
        """Returns this file or the one before it that has brought a set."""
        return next((file for file in reversed(self.line) if file.set == wanted), None)

    def includes(self, other: Cluster) -> bool:
        """Reports whether other is this file or one before it. A first file stands for its earlier versions."""
        own = self.of_set(other.set)
        if not own or other.set:
            return bool(own and own.digest == other.digest)
        same = (own.id, own.owner, own.rules, own.witnesses) == (other.id, other.owner, other.rules, other.witnesses)
        return same and own.version >= other.version

    def shard_of(self, name: bytes) -> int:
        """Returns the shard that keeps a record."""
        if len(self.witnesses) == 1:
            return 0
        tag, closed, _ = name.partition(b"{")[2].partition(b"}")
        return int.from_bytes(hash_of(tag if tag and closed else name)[:8], "big") % len(self.witnesses)

    def header_digest(self, header: Header) -> bytes:
        """Returns what its leader has signed."""
        return digest(2, b"header", self.id, header.signed)

    def check_certificate(self, header: Header, certificate: bytes) -> None:
        """Refuses it unless a quorum of this file's witnesses has countersigned the header."""
        must(self.rules <= KNOWN_RULES, "later", f"the cluster has rules {self.rules}, so upgrade this package")
        r, witnesses = Reader(certificate), self.witnesses[header.shard]
        epoch, signers, position, last = r.number(8), r.number(4), self.header_digest(header), -1
        good = header.epoch <= epoch and epoch >> 32 == header.epoch >> 32 == self.set and 2 * signers > len(witnesses)
        while good and not r.done():
            witness, seen, signature = r.number(1), r.take(8), r.take(64)
            said = digest(2, b"countersignature", self.id, number(8, epoch), position, number(1, witness), seen)
            good, last = last < witness < len(witnesses) and verifies(witnesses[witness], said, signature), witness
        must(good, "certificate", "no quorum of witnesses has certified the batch")


def _nodes(nodes: list[Any]) -> bytes:
    encoded = number(4, len(nodes))
    for node in nodes:
        key = bytes.fromhex(node["key"])
        must(len(key) == 32, "invalid", "the cluster file has a key of another length")
        encoded += counted(node["name"].encode()) + key + counted(node["address"].encode())
    return encoded


def _duration(text: str) -> bytes:
    terms = re.findall(r"([0-9.]+)(ms|µs|us|ns|h|m|s)", text)
    return number(8, sum(int(Fraction(count) * _NANOSECONDS[unit]) for count, unit in terms))
