"""The way to agents on the network, which are not believed. It needs the package `cryptography`."""

from __future__ import annotations

import asyncio
import functools
import json
import logging
import os
import re
import ssl
import struct
from base64 import b64encode
from collections.abc import Callable
from pathlib import Path
from typing import Any, TypeVar

from cryptography import x509

from . import wire
from .checks import plan
from .checks.call import Checked
from .checks.cluster import KNOWN_RULES
from .checks.encoding import Refusal
from .checks.form import Writes, form_of, require_room
from .checks.trust import Behind
from .errors import AgentError, OutOfTurn
from .exchange import Exchange
from .fields import EXCLUSIVE, invalid
from .hearsay import hearsay
from .past import check_reply
from .profile import Credential, Profile
from .route import Address, Route, dial
from .stream import Call, Elsewhere, Hold, Stream
from .wire import Request

T = TypeVar("T")

_ERRORS = {
    2: ("failed_precondition", "a record is busy", "busy"),
    4: ("permission_denied", "the agent's role forbids it, or it has been evicted or revoked", ""),
    5: ("failed_precondition", "a record is busy", "busy"),
    8: ("already_exists", "a job with this id has been committed", ""),
    9: ("failed_precondition", "a condition has refused the job with this id", "condition"),
    10: ("invalid_argument", "this id has been used for another job", "id-reused"),
    12: ("resource_exhausted", "the request is too large", ""),
    13: ("out_of_range", "the shard is full", ""),
    14: ("failed_precondition", "the job has been called off", "called-off"),
    15: ("failed_precondition", "the job has been marked as failed", "job-failed"),
    16: ("deadline_exceeded", "the job is older than all that the cluster remembers", "too-old"),
    17: ("out_of_range", "the job's date is over a minute ahead", "too-early"),
    19: ("unavailable", "the cluster is frozen", "frozen"),
    21: ("permission_denied", "a name is outside the agent's prefixes", ""),
    22: ("permission_denied", "the agent's credential has expired", ""),
    23: ("out_of_range", "the shard has no room for an id", ""),
    24: ("out_of_range", "the shard has no room for an id without a date", ""),
}
_DENIALS = 4, 21, 22
_VERDICTS = {
    plan.MISSING: "has no value",
    plan.OTHER_VERSION: "is at another version",
    plan.BELOW_FLOOR: "would be left below its floor",
    plan.NOT_A_NUMBER: "is not a decimal 64-bit integer",
    plan.OVERFLOW: "would overflow 64 bits",
}
_log = logging.getLogger("lockledger")


class Network(Route):
    """Reaches any of several agents with TLS."""

    can_move = wants_proofs = True
    known_rules = KNOWN_RULES

    def __init__(self, agents: tuple[str, ...], profile: str) -> None:
        listed = [agent for agent in agents if agent.strip()] or [""]
        self.addresses, self.token, self.key = list(dict.fromkeys(map(_address, listed))), "", (agents, profile)
        self.profile = Profile(Path(profile))

    @staticmethod
    @functools.cache
    def of(agents: tuple[str, ...], profile: str) -> Network:
        """Returns the process's, since clients that share streams must trust the same files."""
        return Network(agents, profile)

    async def connect(self, address: Address, protocol: asyncio.Protocol) -> None:
        loop, tls = asyncio.get_running_loop(), await self.profile.tls()
        await loop.create_connection(lambda: protocol, sock=await dial(address), ssl=tls, server_hostname="")

    async def admit(self, stream: Stream, transport: asyncio.BaseTransport) -> None:
        tls: ssl.SSLObject = transport.get_extra_info("ssl_object")
        agent = Credential(x509.load_der_x509_certificate(tls.getpeercert(True) or b""))
        try:
            while not agent.is_from(self.profile.newest()):  # only a later file may name its owner
                await self.follow(stream, 0)
        except (Refusal, Elsewhere, AgentError) as error:
            raise ValueError("its certificate is not from this cluster's owner") from error
        if not agent.may_be_agent(self.profile.newest()):
            raise ValueError('its certificate has no agent\'s name: "agent", or one that begins with "agent-"')
        stream.peer = agent.key

    def refusal(self, said: AgentError) -> AgentError:
        return AgentError("permission_denied" if said.code == "permission_denied" else "unavailable", said.message)

    def identity(self) -> object:
        return self.profile.certificate_age()

    def exchange(self, request: Request, hold: Hold | None) -> Exchange:
        if request.method in ("Statement", "Job") and json.loads(request.asked).get("proof"):
            return _Recalling(self)
        if request.method == "WatchRecord":
            return _Hinting()
        if request.kind == wire.OTHER:
            raise AgentError("unimplemented", f"{request.method} has no proof, so it needs an agent on this machine")
        if request.kind in (wire.RELEASE, wire.RENEW, wire.STAMP):
            return _Doubting()
        return _Proving(self, request, hold)

    async def checked(self, stream: Stream, check: Callable[[], T]) -> T:
        """Runs a check, and follows the hand-overs that it needs."""
        while True:
            try:
                return check()
            except Behind as behind:
                await self.follow(stream, behind.shard)

    async def follow(self, stream: Stream, shard: int) -> None:
        """Takes one step towards a later cluster file in a shard."""
        trusted = self.profile.trust.files[shard]
        call = stream.submit(wire.hand_over(shard, trusted.set), None)
        assert call.answer
        try:
            kind, body = await call.answer
        except BaseException:
            stream.abandon(call)
            raise
        if self.profile.trust.files[shard] is not trusted:
            return  # another call has taken that step
        if kind != wire.DONE:
            raise Refusal("file", "it cites a later cluster file, and shows no hand-over")
        try:
            await self.profile.follow(shard, body)
        except Behind as behind:
            await self.follow(stream, behind.shard)


class _Doubting(Exchange):
    """One try of a call whose failure never has a proof."""

    def failure(self, said: AgentError, call: Call) -> Exception:
        return hearsay(said, call)


class _Hinting(_Doubting):
    """A wait for a new value, of which only the end is believed."""

    async def outcome(self, stream: Stream, call: Call, kind: int, body: bytes) -> Any:
        await super().outcome(stream, call, kind, body)
        return {}


class _Recalling(_Doubting):
    """One try of a question about the past."""

    def __init__(self, network: Network) -> None:
        self._network = network

    async def outcome(self, stream: Stream, call: Call, kind: int, body: bytes) -> Any:
        reply, trust = await super().outcome(stream, call, kind, body), self._network.profile.trust
        method, asked = call.request.method, json.loads(call.request.asked)
        try:
            await self._network.checked(stream, lambda: check_reply(trust, method, asked, reply))
        except (Refusal, ValueError, LookupError, TypeError, AttributeError) as refusal:
            stream.retired, why = True, f"the agent at {stream.address} has given no true answer: {refusal}"
            raise Elsewhere(AgentError("unavailable", why)) from refusal
        return reply


class _Proving(Exchange):
    """One try of a call, whose outcome only its proof decides."""

    def __init__(self, network: Network, request: Request, hold: Hold | None) -> None:
        self._network, self._request, trust = network, request, network.profile.trust
        then, self.nonce = trust.files, os.urandom(16)
        self._check: Callable[[bytes], int]
        if hold:
            self._checked: Checked = hold.checks
            writes = _writes_of(request, self._checked)
            self._check = lambda proof: self._checked.check_commit(then, proof, self.nonce, writes)
        else:
            self._checked = Checked(trust, form_of(request), self.nonce)
            if any(request.turn[8:]) and not self._checked.in_turn():
                raise AgentError("failed_precondition", "it must wait for the job before it", "busy")
            self._check = lambda proof: self._checked.check(then, proof)

    async def outcome(self, stream: Stream, call: Call, kind: int, body: bytes) -> Any:
        try:
            return await self._proved(stream, call, kind, body)
        except BaseException:
            if call.hold:  # it was granted falsely, or a failure has left it open
                stream.discard(call.hold)
            raise

    async def _proved(self, stream: Stream, call: Call, kind: int, body: bytes) -> Any:
        request, checked = self._request, self._checked
        try:
            start = 4 if request.kind == wire.ACQUIRE else 0  # after validMs
            said, proof = wire.failure(body) if kind == wire.FAILED else (None, body[start:])
            answer = await self._network.checked(stream, lambda: self._check(proof))
        except (Refusal, ValueError, IndexError, struct.error) as refusal:
            unjudged = isinstance(refusal, Refusal) and refusal.failure in ("file", "later")
            raise await self._leave(stream, call, str(refusal), None if unjudged else body) from refusal
        except Elsewhere as elsewhere:
            raise await self._leave(stream, call, elsewhere.error.message, None) from None
        self.served = answer != plan.UNPROVED and answer not in _DENIALS and not (said and answer == plan.DONE)
        if said and (answer == plan.UNPROVED or answer == plan.DONE and not request.writes):
            raise hearsay(said, call)
        if answer == plan.UNPROVED:
            # It may have no proof from a shard that is down.
            lie = None if request.writes and checked.spans_shards() else body
            why = "it says that the call is done, and its proof does not show that"
            raise await self._leave(stream, call, why, lie)
        if request.turn:
            request.proved, self._answered = self, (stream, call, body)
        if request.kind == wire.CALL_OFF and answer in (plan.DONE, plan.REFUSED, plan.CALLED_OFF):
            return {}  # whatever the agent says of earlier runs, since the worker looks for those itself
        if answer != plan.DONE:
            error = AgentError(*_ERRORS[answer])
            error._proved = True
            raise error
        verdict, name, _ = checked.result
        if verdict != plan.DONE:
            why = f'"{name.decode()}" {_VERDICTS[verdict]}'
            raise AgentError("failed_precondition", why, "condition") if verdict in plan.CONDITIONS else invalid(why)
        if call.hold:
            call.hold.checks = checked
        reply: dict[str, object] = (
            {"proof": b64encode(checked.proof_file()).decode()} if request.fields.get("proof") else {}
        )
        if request.kind in (wire.ACQUIRE, wire.GET, wire.APPLY):
            left = checked.left()
            reply["records"] = request.records([left[name] for _, name in request.locks])
        return reply

    async def check_turn(self, before: _Proving) -> OutOfTurn | None:
        """Holds the agent to the order of this job and the one ahead of it in its line."""
        if not self._checked.passed(before._checked):
            return None
        stream, call, body = self._answered
        error = await self._leave(stream, call, "it has run a job of a batch out of its turn", body)
        return OutOfTurn(*error.args)

    async def _leave(self, stream: Stream, call: Call, why: str, lie: bytes | None) -> Exception:
        """Sends later calls to another agent, and keeps the evidence of a lie."""
        stream.retired, stream.shunned = True, lie is not None
        why = f"the agent at {stream.address} has given no true answer: {why}"
        if lie is not None:
            record = self._checked.form.claims[0].name
            why += "; " + await self._network.profile.report(stream.peer, record, self.nonce + lie)
            _log.warning("lockledger: %s", why)
        return AgentError("unknown", why) if call.request.writes else Elsewhere(AgentError("unavailable", why))


def _writes_of(request: Request, checked: Checked) -> Writes:
    """Returns what the end of a grant must write, or refuses it as an honest agent would."""
    claims, given = checked.form.claims, request.fields.get("writes", ())
    ids = [at for at, claim in enumerate(claims) if claim.issued is not None]
    if len(ids) == (len(claims) if request.kind == wire.COMMIT else 0):
        raise invalid("commit needs a record, and mark_done and mark_failed need an id")
    writable = {claim.name: at for at, claim in enumerate(claims) if claim.mode == EXCLUSIVE and at not in ids}
    writes: Writes = {}
    for write in given:
        if write.name not in writable or writable[write.name] in writes:
            raise invalid(f'"{write.name.decode():.300}" is written twice, or the grant does not hold it exclusively')
        writes[writable[write.name]] = write.value
    require_room(claims, writes.values())
    ending = b"\4" if request.kind == wire.MARK_FAILED else b"\0" if given else b"\5"
    granted = checked.granted()
    saved = {at: value for at, value in writes.items() if value is not None or granted[at].value is not None}
    return dict.fromkeys(ids, ending + checked.form.job[1:]) | saved


def _address(agent: str) -> Address:
    parts = re.fullmatch(r"(?:\[([^][]+)\]|([^][:]+)):([0-9]{1,5})", agent.strip())
    if not parts or not 0 < int(parts[3]) < 65536:
        raise ValueError(f"an agent's address must be HOST:PORT, and not {agent!r}")
    return parts[1] or parts[2], int(parts[3])
