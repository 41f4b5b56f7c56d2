"""Each call meets each event, in each language."""

import asyncio
import datetime
import itertools
import os
import tempfile
import time

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lockledger import wire

from .agent import OWN_NUMBER, Answer, Script
from .rig import AGENTS_PROFILE, BUILT, PACKAGES, PATIENCE, Client, Rig

KINDS = {
    "get": wire.GET,
    "acquire": wire.ACQUIRE,
    "apply": wire.APPLY,
    "call-off": wire.CALL_OFF,
    "commit": wire.COMMIT,
    "mark-done": wire.MARK_DONE,
    "mark-failed": wire.MARK_FAILED,
}
READS, ENDINGS = ("get", "acquire"), ("commit", "mark-done", "mark-failed")
INVALID, DEADLINE, NOT_FOUND, EXISTS, PRECONDITION, ABORTED, OUT_OF_RANGE, UNAVAILABLE = 3, 4, 5, 6, 9, 10, 11, 14
# Each error that a worker would act on, and then some that no honest agent gives.
SETTLING = [(EXISTS, ""), (INVALID, "id-reused"), (DEADLINE, "too-old"), (DEADLINE, "may-have-run")]
SETTLING += [(PRECONDITION, reason) for reason in ("busy", "condition", "called-off", "job-failed")]
SETTLING += [(OUT_OF_RANGE, "too-early"), (2, ""), (EXISTS, "too-old"), (ABORTED, "may-have-run"), (7, "condition")]
FAILURES = SETTLING + [(code, "") for code in (INVALID, NOT_FOUND, 7, ABORTED, 13, 99)] + [(UNAVAILABLE, "full")]
# Go's client tries some calls again until their time is up.
BRIEF = 2


def failing(code: int, reason: str = "") -> Script:
    return lambda answer: answer.fail(code, reason)


def withholding(_: Answer) -> None:
    pass


EVENTS: dict[str, Script] = {
    "hangs up": lambda answer: answer.worker.transport.abort(),
    "sends nonsense": lambda answer: answer.worker.write(bytes(9)),
    "says done with no proof": lambda answer: answer.send(wire.DONE, b"\0\0\x13\x88"),
    "cuts its failure short": lambda answer: answer.send(wire.FAILED, b"\6"),
}


async def meets(client: Client, verb: str, script: Script, timeout: float = PATIENCE) -> None:
    """Requires that a write which has been sent is unknown, and that any other call has written nothing."""
    await client.expect("ok", "acquire" if verb in ENDINGS else "get", client.name)
    client.agent.scripts[KINDS[verb]] = script
    outcome = await client.do(verb, client.name, timeout=timeout)
    sent = KINDS[verb] in client.agent.asked[2:]
    assert sent or timeout < PATIENCE, "the call was never sent"
    wanted = "unknown" if sent and verb not in READS else "unwritten"
    assert outcome == wanted, f"it gave {outcome}, and not {wanted}"


def strangers_profile() -> str:
    """Returns a directory with a certificate that looks like the cluster's, and that its owner has not signed."""
    with open(f"{AGENTS_PROFILE}/cert.pem", "rb") as file:
        real = x509.load_pem_x509_certificate(file.read())
    key, directory, day = Ed25519PrivateKey.generate(), tempfile.mkdtemp(dir=BUILT), datetime.timedelta(1)
    today = datetime.datetime.now()
    builder = x509.CertificateBuilder(real.subject, real.subject, key.public_key(), 1, today - day, today + day)
    for extension in real.extensions:
        builder = builder.add_extension(extension.value, extension.critical)
    pem = serialization.Encoding.PEM
    with open(f"{directory}/cert.pem", "wb") as file:
        file.write(builder.sign(key, None).public_bytes(pem))
    with open(f"{directory}/key.pem", "wb") as file:
        file.write(key.private_bytes(pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()))
    return directory


class StreamTest(Rig):
    def test_an_honest_agent_serves_each_call(self) -> None:
        async def case(client: Client, verb: str, value: str | None, ending: str) -> None:
            if verb in ENDINGS:
                await client.expect("ok", "acquire", client.name)
                await client.expect("held", "lost")
            await client.expect("ok", verb, client.name)
            assert (await client.value(), await client.ending()) == (value, ending)

        done = [(verb, "1", "already_exists") for verb in ("update", "commit")]
        marked = [("mark-done", None, "already_exists"), ("mark-failed", None, "job-failed")]
        self.each(
            case, [("get", None, "free"), ("apply", "1", "free"), ("call-off", None, "called-off"), *done, *marked]
        )

    def test_no_failure_is_believed_without_a_proof(self) -> None:
        async def case(client: Client, verb: str, failure: tuple[int, str]) -> None:
            await meets(client, verb, failing(*failure), BRIEF)

        self.each(case, itertools.product(("get", "acquire", "apply", "call-off", "commit"), FAILURES))

    def test_a_call_meets_each_event(self) -> None:
        async def case(client: Client, verb: str, event: str) -> None:
            await meets(client, verb, EVENTS[event], BRIEF)

        self.each(case, itertools.product(KINDS, EVENTS))

    def test_a_call_whose_answer_is_withheld_ends_at_its_timeout(self) -> None:
        async def case(client: Client, verb: str, timeout: float) -> None:
            await meets(client, verb, withholding, timeout)

        self.each(case, itertools.product(("get", "acquire", "apply", "call-off"), (0.001, 0.3)))

    def test_a_grant_is_ended_on_a_stream_that_is_stopping(self) -> None:
        async def case(client: Client, verb: str) -> None:
            def stopping(answer: Answer) -> None:
                answer.send()
                answer.worker.write(wire.message(wire.STOPPING, 0, b""))

            client.agent.scripts[wire.ACQUIRE] = stopping
            await client.expect("ok", "acquire", client.name)
            await client.expect("ok", verb)

        self.each(case, zip(ENDINGS))

    def test_a_stranger_chooses_no_error(self) -> None:
        async def case(client: Client, verb: str, failure: tuple[int, str]) -> None:
            client.agent.scripts[wire.HELLO] = failing(*failure)
            await client.expect("unwritten", verb, client.name, timeout=BRIEF)
            assert set(client.agent.asked) <= {wire.HELLO}

        self.each(case, itertools.product(("get", "apply"), SETTLING), certificate=strangers_profile())

    def test_a_stranger_cannot_answer_a_call_that_is_not_sent(self) -> None:
        def answer_all(answer: Answer) -> None:
            for answer.number in range(2, 6):
                answer.fail(EXISTS)

        async def case(client: Client) -> None:
            client.agent.scripts[wire.HELLO] = answer_all
            await client.expect("unwritten", "apply", client.name, timeout=BRIEF)

        self.each(case, certificate=strangers_profile())

    def test_a_stranger_that_sends_a_byte_now_and_then_is_left(self) -> None:
        async def trickle(answer: Answer) -> None:
            answer.worker.write(wire.HEAD.pack(1000, wire.DONE, answer.number))
            while True:
                await asyncio.sleep(0.2)
                answer.worker.write(b"\0")

        async def case(client: Client) -> None:
            client.agent.scripts[wire.HELLO] = trickle
            await client.expect("unwritten", "get", client.name)
            assert client.agent.altered > 1, "it has not dialled again"

        self.each(case, languages=PACKAGES, certificate=strangers_profile())

    def test_a_call_off_follows_from_its_proof(self) -> None:
        async def case(client: Client, code: int, reason: str) -> None:
            client.agent.scripts[wire.CALL_OFF] = lambda answer: answer.fail(code, reason, answer.body)
            await client.expect("ok", "call-off", client.name)

        self.each(case, SETTLING, PACKAGES)

    def test_no_failure_ends_the_doubt_about_a_commit(self) -> None:
        async def case(client: Client, code: int, reason: str) -> None:
            def hide(answer: Answer) -> None:
                client.agent.scripts[wire.ACQUIRE] = failing(code, reason)
                answer.fail(ABORTED)

            client.agent.scripts[wire.COMMIT] = hide
            outcome = await client.do("update", client.name, timeout=BRIEF)
            assert outcome == ("unknown" if await client.value() else "unwritten"), outcome

        self.each(case, SETTLING)

    def test_an_ending_that_saves_an_id_is_sent_though_cancelled(self) -> None:
        async def case(client: Client, verb: str, ending: str) -> None:
            await client.expect("ok", "acquire", client.name)
            await asyncio.sleep(0.1)  # so that the stream is quiet, and a write waits for a Stamp
            assert await client.do(verb, "cancelled") in ("ok", "unknown")
            assert await client.ending() == ending

        self.each(case, zip(ENDINGS, ("already_exists", "already_exists", "job-failed")))

    def test_a_holder_is_told_before_its_release_is_sent(self) -> None:
        async def case(client: Client) -> None:
            await client.expect("ok", "acquire", client.name)
            client.agent.scripts |= {wire.COMMIT: failing(INVALID), wire.RELEASE: withholding}
            await client.expect("unknown", "commit")
            await client.expect("ok", "lost")

        self.each(case)

    def test_a_grant_is_renewed_before_use_after_a_long_wait(self) -> None:
        async def late(answer: Answer) -> None:
            await asyncio.sleep(2)
            answer.send(body=wire.U32.pack(3000) + answer.body[4:])

        async def case(client: Client, renewed: bool) -> None:
            client.agent.scripts = {wire.ACQUIRE: late} | ({} if renewed else {wire.RENEW: failing(NOT_FOUND)})
            await client.expect(
                "ok" if renewed else "unwritten", "acquire", client.name, timeout=PATIENCE if renewed else 5
            )
            assert wire.RENEW in client.agent.asked or not renewed

        self.each(case, [(True,), (False,)])

    def test_an_answer_that_arrives_slowly_is_not_silence(self) -> None:
        async def slowly(answer: Answer) -> None:
            whole = wire.message(answer.kind, answer.number, answer.body)
            for byte in whole[:20]:
                answer.worker.write(bytes([byte]))
                await asyncio.sleep(0.2)
            answer.worker.write(whole[20:])

        async def case(client: Client) -> None:
            client.agent.scripts = {wire.GET: slowly, wire.STAMP: withholding}
            await client.expect("ok", "get", client.name)
            assert client.agent.asked.count(wire.GET) == 1

        self.each(case)

    def test_a_profile_that_cannot_be_read_stops_no_dial(self) -> None:
        async def case(client: Client) -> None:
            profile = client.own_profile()
            await client.open(profile=profile)
            await client.expect("ok", "get", client.name)
            os.unlink(f"{profile}/cert.pem")
            os.mkfifo(f"{profile}/cert.pem")  # whoever opens it hangs
            client.agent.hang_up()
            await client.expect("ok", "get", client.name)

        self.each(case)

    def test_no_job_of_a_batch_runs_if_one_is_invalid(self) -> None:
        async def case(client: Client, other: str) -> None:
            await client.expect("unwritten", "batch", client.name, other)
            assert wire.APPLY not in client.agent.asked

        self.each(case, [("",), ("n" * 300,)])

    def test_a_batch_stops_if_its_agent_runs_a_job_out_of_turn(self) -> None:
        async def case(client: Client, swaps: bool) -> None:
            def swap(apply: bytes) -> bytes:
                if not held:
                    held.append(apply)
                    return b""
                # The turn comes just before the list of changes, whose one add has the record's name.
                line = held[0][: -len(client.name) - 14][-12:-4]
                own = wire.Request(
                    "Apply", {"once": client.name, "changes": [{"name": client.name + "/own", "add": 1}]}
                )
                return wire.message(wire.APPLY, OWN_NUMBER, own.take_turn(line, 0).encode()) + apply + held[0]

            held: list[bytes] = []
            if swaps:
                client.agent.reorder = swap
            await client.expect("unknown" if swaps else "ok", "batch", client.name, client.name + "/second")

        self.each(case, [(True,), (False,)])

    def test_a_list_of_agents_may_have_empty_and_repeated_items(self) -> None:
        async def case(client: Client, listed: str) -> None:
            await client.open(listed.replace("A", client.address))
            await client.expect("ok", "get", client.name)

        self.each(case, zip(("A,", ",A", "A,,A")))

    def test_a_job_with_an_id_accounts_for_each_record(self) -> None:
        async def case(client: Client, how: str, outcome: str, ending: str) -> None:
            await client.expect(outcome, "update", client.name, how)
            assert (await client.value(), await client.ending(client.name + "/second")) == (None, ending)

        refused = [(how, "incomplete", "job-failed") for how in ("half", "idle")]
        self.each(case, [*refused, ("declines", "ok", "already_exists")], PACKAGES)

    def test_a_worker_sends_no_more_than_its_agent_lets_wait(self) -> None:
        async def case(client: Client) -> None:
            def withhold(answer: Answer) -> None:
                withheld.append(answer)
                answer.worker.write(wire.message(wire.LOST, OWN_NUMBER, b""))  # a Stamp is behind all the writes

            withheld: list[Answer] = []
            client.agent.scripts[wire.APPLY] = withhold
            flood, sent = asyncio.ensure_future(client.expect("ok", "flood", client.name, timeout=120)), 0
            while not flood.done() and (not sent or sent < client.agent.asked.count(wire.APPLY)):
                sent = client.agent.asked.count(wire.APPLY)
                await asyncio.sleep(1)
            del client.agent.scripts[wire.APPLY]
            for answer in withheld:
                answer.send()
            await flood
            assert sent * 60_000 <= 32 << 20, f"{sent} writes were under way"

        self.each(case)

    def test_a_watch_peeks_though_its_agent_reports_nothing(self) -> None:
        async def case(client: Client) -> None:
            client.agent.scripts[wire.OTHER] = withholding
            await client.expect("ok", "watch", client.name)
            await client.put("new")
            await client.expect("ok", "watch", client.name, timeout=0)

        self.each(case, languages=("python", "typescript"))

    def test_a_worker_with_a_steered_clock_stops_a_tenth_early(self) -> None:
        async def case(client: Client) -> None:
            def promise(answer: Answer) -> None:
                answer.send(wire.DONE, wire.U32.pack(2000) + answer.body[4:])
                answered.append(time.monotonic())

            answered: list[float] = []
            client.agent.scripts = {wire.ACQUIRE: promise, wire.RENEW: promise}
            await client.expect("ok", "acquire", client.name)
            client.agent.scripts[wire.RENEW] = withholding
            await asyncio.sleep(answered[-1] + 1.81 - time.monotonic())
            await client.expect("ok", "lost")

        self.each(case, languages=PACKAGES)
