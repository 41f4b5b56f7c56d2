"""The cluster file that a worker trusts in each shard, and how that moves on."""

from .cluster import Cluster, Header, read_certificate, read_header
from .encoding import Reader, Refusal, hash_of, must


class Behind(Refusal):
    """A check can go on once the worker has followed this shard's next hand-over. It accuses nobody."""

    def __init__(self, shard: int) -> None:
        super().__init__("file", f"it needs a later cluster file than shard {shard} has been shown to have")
        self.shard = shard


class Trust:
    """`files` is replaced and never changed, so a call can keep it as what was trusted when it was sent."""

    def __init__(self, files: list[Cluster]) -> None:
        self.files = files
        self._passed: set[tuple[bytes, bytes]] = set()  # the calls that one batch has answered share its certificate

    def check(self, then: list[Cluster], header: Header, certificate: bytes) -> None:
        """Refuses a batch unless it is certified by witnesses that have been trusted since then."""
        must(header.shard < len(then), "shard", "the cluster has no such shard")
        trusted, own_set = self.files[header.shard], header.epoch >> 32
        must(own_set >= then[header.shard].set, "old-set", "its witnesses had been replaced before the call")
        if own_set > trusted.set:
            raise Behind(header.shard)
        if (header.signed, certificate) not in self._passed:
            (trusted.of_set(own_set) or trusted).check_certificate(header, certificate)
            if len(self._passed) > 256:
                self._passed.clear()
            self._passed.add((header.signed, certificate))

    def follow(self, shard: int, hand_over: bytes) -> None:
        """Trusts the next file in a shard, if the witnesses that it replaces have certified their stop."""
        r, trusted = Reader(hand_over), self.files[shard]
        header, start = read_header(r), r.at
        orders = {_order_in_view_change(r) for _ in range(r.number(4, 15))}
        view_changes, certificate = r.since(start), read_certificate(r)
        text = r.take(r.number(4))
        must(r.done(), "malformed", "bytes are left over")
        # A shard other than the first may have skipped the trusted set.
        ended = trusted.of_set(header.epoch >> 32) if shard else trusted
        if not ended or header.shard != shard:
            raise Refusal("hand-over", "it ends another set or shard")
        is_stop = len(orders) == 1 and header.body == hash_of(hash_of(), hash_of(b"\2", view_changes))
        must(is_stop, "hand-over", "its batch is no stop")
        ended.check_certificate(header, certificate)
        new = Cluster.parse(text)
        follows = new.digest in orders and new.set > trusted.set and new.includes(trusted)
        must(follows and (shard or new.line[-2].set == trusted.set), "hand-over", "its file is not the next")
        if ended is not trusted and not self.files[0].includes(new):
            raise Behind(0)  # those witnesses may have been replaced because their keys had leaked
        self.files = [new if n == shard else file for n, file in enumerate(self.files)]


def _order_in_view_change(r: Reader) -> bytes | None:
    r.take(2 + 8 + 1 + 32 + 8 + 48 + 1)
    flags, order = r.number(1, 3), None
    r.take(8 * r.number(4))
    if flags & 2:
        order = r.take(32)
        r.take(8 * r.number(4, 15))
    r.take(64)
    return order
