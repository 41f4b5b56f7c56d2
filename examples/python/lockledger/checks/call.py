"""Works out what proofs say about one call. Nothing else that the agent says counts."""

from . import form as forms
from .clippings import APPLIED, READ, RELEASED, WRITTEN, Echo, Seen, Sight, certified, check_grant, content_hash
from .cluster import Cluster
from .encoding import Refusal, counted, hash_of, must, number
from .form import Form, Writes, commit_tag, encode_changes, tag_of
from .plan import DONE, TOO_LARGE, TOO_OLD, UNPROVED, UNWRITTEN, Found, Result, answer_of_used_id, run_plan
from .signatures import verifies
from .trust import Trust

# An answer counts only if all that decides it is in the echo's tag. An agent can bring any other about at will.
_ENDED, _ON_DATES, _REFUSALS, _BUSY = (8, 9, 14, 15), (16, 17), (4, 12, 13, 19, 21, 22, 23, 24), (2, 5)
_ABOUT_IDS = (*_ENDED, 10, *_ON_DATES)
_BUSY_SHOWS_LOOKS = 6  # the first rules under which it does


class Checked:
    """A call, and what it has been shown. After Behind the same proof may be checked again."""

    def __init__(self, trust: Trust, form: Form, nonce: bytes) -> None:
        self.form, self.nonce, self._trust = form, nonce, trust
        self.result = Result(DONE, b"", {})  # what an Apply or a commit has written
        self._echoes: list[Echo] = []
        self._sight: Sight | None = None
        self._grants: dict[int, Seen] = {}  # by the claim's position
        self._ends: dict[int, Seen] = {}
        self._legs: dict[int, list[int]] = {}  # the positions of each shard's claims
        for at, claim in enumerate(form.claims):
            self._legs.setdefault(trust.files[0].shard_of(claim.name), []).append(at)
        self._requests: dict[int, Echo | None] = {}  # each leg's echo, lowest shard first
        self._has_memo = False  # in that echo's tag
        self._shown = UNPROVED

    def spans_shards(self) -> bool:
        """Reports whether it has several legs."""
        return len(self._legs) > 1

    def in_turn(self) -> bool:
        """Reports whether it keeps the turn that it was given. One across shards or with long values has none."""
        return bool(self.form.turn) and not self.spans_shards()

    def check(self, then: list[Cluster], proof: bytes) -> int:
        """Returns DONE, UNPROVED or a refusal. DONE means that all is granted, and that an Apply has its result."""
        self._shown = self._check(then, proof)
        return self._shown

    def passed(self, before: "Checked") -> bool:
        """Reports whether a job has run though the one before it in its line had not ended. Both must be checked.

        A session's operations run in the order of their numbers, and only a job that ends at once gives the turn on.
        """
        own, earlier = self._requests[min(self._legs)], before._requests[min(before._legs)]
        if not self.in_turn() or not any(self.form.turn[8:]) or not own or own.answer != 0:
            return False
        in_order = earlier and earlier.request[:2] == own.request[:2] and earlier.request[2] < own.request[2]
        waited = 0 in before._grants and before._grants[0].entry.kind not in (READ, APPLIED)
        ended = before._shown in _ENDED or before._shown == DONE and before.result.writes
        return waited or not (in_order and ended)

    def _check(self, then: list[Cluster], proof: bytes) -> int:
        if self.form.peek:
            return self._check_peek(then, proof)
        self._take(then, proof)
        form = self.form
        for at, claim in enumerate(form.claims):
            if claim.issued is not None and at in self._grants and (found := self._found(at)).version < UNWRITTEN:
                return answer_of_used_id(found.value, form.job)
        if len(self._grants) < len(form.claims):
            return self._refusal()
        if not form.applies:
            return self._judge_job({}) if form.passes and self.spans_shards() else DONE
        self.result = verdict, _, writes = run_plan(form, self.granted())
        if sum(len(value or b"") for value in writes.values()) > forms.MAX_COMMIT:
            return TOO_LARGE
        answer = self._judge_job(writes) if writes or verdict == DONE else DONE
        return TOO_OLD if answer == DONE and form.memo == forms.UNCLEAR else answer

    def check_commit(self, then: list[Cluster], proof: bytes, nonce: bytes, writes: Writes) -> int:
        """Is check for the end of a granted Acquire, which has a new nonce.

        DONE means that every shard has saved its share of the writes, and that what was only read was still held.
        """
        self._take(then, proof)
        answer = self._judge(nonce, writes)
        if answer != DONE:
            return answer
        for shard, leg in self._legs.items():
            # The ends alone could be those of a commit that the agent made early.
            if any(at not in writes for at in leg) and self._commit_answer(shard, nonce, writes) != 0:
                return UNPROVED
        self.result = Result(DONE, b"", writes)
        return DONE

    def granted(self) -> list[Found]:
        """Returns each claim's record as it was granted."""
        if self._sight:
            return [Found(self._sight.version, 0, self._sight.value)]
        return [self._found(at) for at in range(len(self.form.claims))]

    def left(self) -> dict[bytes, Found]:
        """Returns each record as the call has left it."""
        records = self.granted()
        for at, value in self.result.writes.items():
            records[at] = Found(self._ends[at].entry.after.version, records[at].token, value)
        return {claim.name: record for claim, record in zip(self.form.claims, records)}

    def proof_file(self) -> bytes:
        """Returns what `lockledger verify` checks: a peek's sight, or the grants and a finished call's ends."""
        cluster, entries = self._trust.files[0], []
        if self._sight:
            shown, place = self._sight.with_path, self._sight.place
            batch = place.header.signed + bytes(64) + place.certificate
            return b"".join([b"lockledger/2/peek\n", cluster.id, shown, place.encoded, batch])
        for at, grant in sorted(self._grants.items()):
            value, end = self.result.writes.get(at, grant.entry.value), self._ends.get(at)
            optional = b"\0" if value is None else b"\1" + counted(value)
            entries.append(_shown(cluster, grant, optional if grant.entry.kind == APPLIED else b""))
            if end and end is not grant and end.entry.after.content == content_hash(grant.entry.name, value):
                entries.append(_shown(cluster, end, counted(grant.entry.name) + optional))
        return b"".join([b"lockledger/2/proof\n", cluster.id, number(4, len(entries)), *entries])

    def _found(self, at: int) -> Found:
        grant = self._grants[at].entry
        assert grant.before
        return Found(grant.before.version or UNWRITTEN + grant.before.floor, grant.ticket, grant.value)

    def _check_peek(self, then: list[Cluster], proof: bytes) -> int:
        """The sight with the highest version counts, unless its pin's home may have decided before the call began."""
        self._echoes, sights, entries = certified(self._trust, then, proof)
        shard, tag = min(self._legs), hash_of(b"\5", self.nonce, counted(self.form.claims[0].name))[:16]
        own = not entries and all((sight.header.shard, sight.tag) == (shard, tag) for sight in sights)
        must(own, "call", "it has an item that the call did not ask for")
        if sights:
            last = max(reversed(sights), key=lambda sight: sight.version % UNWRITTEN)
            is_open = self._echo(int.from_bytes(last.home[:2], "big"), hash_of(b"\6", self.nonce, last.home)[:16])
            is_new = any(other.home != last.home for other in sights)  # the later of two pins came after the call began
            if not last.home or is_new or is_open and is_open.answer == _BUSY[0]:
                self._sight = last
                return DONE
        answers = [echo.answer for echo in self._echoes if echo.tag == tag and echo.request[0] == shard]
        return next((answer for answer in answers if answer in _REFUSALS), UNPROVED)

    def _take(self, then: list[Cluster], proof: bytes) -> None:
        echoes, sights, entries = certified(self._trust, then, proof)
        must(not sights, "call", "it has a sight that the call did not ask for")
        self._echoes += echoes
        if not self._requests:
            self._find_requests()
            # A call-off of an id that may have been forgotten goes on to save it as unclear.
            if self.form.job == forms.CALLED_OFF and not any(self._requests.values()):
                self.form = self.form._replace(memo=forms.UNCLEAR)
                self._find_requests()
        for seen in entries:
            self._take_entry(seen)

    def _find_requests(self) -> None:
        form = self.form
        for shard, leg in sorted(self._legs.items()):
            claims = [form.claims[at] for at in leg]
            echo = None
            if form.applies and not self.spans_shards():
                plan = number(2, len(claims)) + encode_changes(claims) + form.memo
                echo = self._echo(shard, tag_of(2, self.nonce, claims, plan, form.turn))
                self._has_memo = echo is not None
            # An Apply may run as an acquire and a commit, but would then keep no turn, nor be told "forgotten".
            if not echo and form.job != forms.CALLED_OFF and not self.in_turn():
                echo = self._echo(shard, tag_of(1, self.nonce, claims))
            self._requests[shard] = echo

    def _echo(self, shard: int, tag: bytes) -> Echo | None:
        return next((echo for echo in self._echoes if echo.tag == tag and echo.request[0] == shard), None)

    def _take_entry(self, seen: Seen) -> None:
        entry, shard = seen.entry, seen.request[0]
        echo, why = self._requests.get(shard), "it has an entry that the call did not ask for"
        if not echo or echo.request != seen.request or entry.claim >= len(self._legs[shard]):
            raise Refusal("call", why)
        at = self._legs[shard][entry.claim]
        claim, grant, passes = self.form.claims[at], self._grants.get(at), entry.kind in (READ, APPLIED)
        must(entry.mode == claim.mode, "call", why)
        if entry.before:
            must(not grant and entry.name == claim.name and (self.form.passes or not passes), "call", why)
            check_grant(entry, entry.before)
            self._grants[at] = seen
        else:
            closes = entry.kind in (RELEASED, WRITTEN) and grant and grant.entry.ticket == entry.ticket
            must(closes and at not in self._ends, "call", why)
        if passes or not entry.before:
            self._ends[at] = seen

    def _refusal(self) -> int:
        shard_of, form = self._trust.files[0].shard_of, self.form
        ids = [claim for claim in form.claims if claim.issued is not None]
        looks = [self._echo(shard_of(claim.name), tag_of(3, self.nonce, [claim], form.job)) for claim in ids]
        legs = [echo.answer for echo in self._requests.values() if echo]
        about_ids = [echo.answer for echo in looks if echo and echo.answer in _ABOUT_IDS]
        about_ids += [answer for answer in legs if answer in (_ABOUT_IDS if self._has_memo else _ON_DATES)]
        # A try that is busy says that its ids are unused, and the agent could leave out a look that says otherwise.
        unused = all(echo and echo.answer == DONE for echo in looks) or self._trust.files[0].rules < _BUSY_SHOWS_LOOKS
        busy = _BUSY if form.no_wait and unused else _BUSY[:1] if self.in_turn() else ()
        refusals = [answer for answer in legs if answer in _REFUSALS or answer in busy]
        return (about_ids + refusals + [UNPROVED])[0]

    def _judge_job(self, writes: Writes) -> int:
        """Across shards, a Get or an Apply that only reads some record must have held all its locks at one moment.

        A refusal rests on one record's value alone, so it needs no such moment.
        """
        if not self.spans_shards():
            return self._judge(self.nonce, writes)
        # Nobody could know this before every grant was certified.
        moment = hash_of(self.nonce, *(grant.place.certificate for _, grant in sorted(self._grants.items())))[:16]
        answer, reads = self._judge(moment, writes), len(writes) < len(self.form.claims)
        if answer != DONE or not reads or self.result.verdict != DONE:
            return answer
        return DONE if all(self._commit_answer(shard, moment, writes) == 0 for shard in self._legs) else UNPROVED

    def _judge(self, nonce: bytes, writes: Writes) -> int:
        if all(self._ends_with(at, writes) for at in range(len(self.form.claims))):
            return DONE
        answer = self._commit_answer(min(self._legs), nonce, writes)
        return answer if answer and answer in _REFUSALS else UNPROVED

    def _commit_answer(self, shard: int, nonce: bytes, writes: Writes) -> int | None:
        own = {place: writes[at] for place, at in enumerate(self._legs[shard]) if at in writes}
        echo, request = self._echo(shard, commit_tag(nonce, own)), self._requests[shard]
        return echo.answer if echo and request and echo.request == request.request else None

    def _ends_with(self, at: int, writes: Writes) -> bool:
        if at not in self._ends:
            return False
        grant, end = self._grants[at].entry, self._ends[at].entry
        if at not in writes:
            return end.kind in (RELEASED, READ)
        assert grant.before
        written = content_hash(grant.name, writes[at]), max(grant.before.version, grant.before.floor) + 1
        return end.kind in (WRITTEN, APPLIED) and (end.after.content, end.after.version) == written


def _shown(cluster: Cluster, seen: Seen, rest: bytes) -> bytes:
    place, header = seen.place, seen.place.header
    # No check has needed the leader's signature. A file with a garbled one is refused, and one with a blank is not.
    signed = any(header.leader) and verifies(header.leader, cluster.header_digest(header), header.signature)
    signature = header.signature if signed else bytes(64)
    return b"".join([seen.item, rest, seen.path, place.encoded, header.signed, signature, place.certificate])
