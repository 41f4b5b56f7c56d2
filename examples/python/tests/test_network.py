"""Agents on the network, whose answers are checked."""

import asyncio
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable
from contextlib import nullcontext
from hashlib import sha256
from pathlib import Path
from typing import Any
from unittest import mock

from lockledger import Agent, AgentError, AsyncAgent, BatchStopped, Change, Grant, Job, Locks, Outcome, wire
from lockledger.profile import Profile

from .relay import CUT, Failure, Filter, Front, Success, unchanged
from .rig import BINARY, CLUSTER, AgentTest, Program, agent, await_book, never, put, scratch


def lockledger(*args: str) -> str:
    return subprocess.run([BINARY, *args], check=True, stdout=subprocess.PIPE, text=True).stdout


def enrolled(cluster: str, role: str = "worker", owner: str = "owner", name: str = "bank") -> str:
    profile = tempfile.mkdtemp(dir=scratch.name)
    key = lockledger("keygen", "--dir", profile).strip()
    lockledger("enrol", "--owner", f"{cluster}/{owner}", "--role", role, "--key", key, "--out", profile, "--name", name)
    return profile


def refusing(asked: int, code: int, reason: bytes = b"") -> Filter:
    body = Failure(bytes([code, 0, 0, len(reason)]) + reason + bytes(4))
    return lambda kind, true: body if kind == asked else true


def random_call(seed: int, prefix: str) -> Callable[[Agent], object]:
    """Returns a call on a few records and ids, which is often invalid or refused."""
    dice = random.Random(seed)
    names = [prefix + dice.choice(["a", "b", "c", "d", "{e}", "é"]) for _ in range(dice.randint(1, 3))]
    once = dice.choice([None, None, f"{prefix}{seed // 2}", f"{prefix}{seed // 3}"])
    issued = dice.choice([None] * 6 + [f"{time.gmtime().tm_year + 1}-12-31T00:00:00Z", "1999-01-01T00:00:00Z"])
    actions: list[Any] = [{"add": n} for n in (5, -7, 0, 2**63 - 1, -(2**63))] + [{"delete": True}]
    actions += [{"text": text} for text in ("", "+3\r\n", "x", "12", "-1")]
    conditions: list[Any] = [{}] * 8 + [{"at_least": 0}, {"if_exists": True}, {"if_version": 0}, {"if_version": 3}]
    changes = [{"name": name} | dice.choice(actions) | dice.choice(conditions) for name in names]
    locks: Any = {"exclusive": names[:2], "shared": names[2:], "once": once} | ({"issued": issued} if issued else {})
    written, ending = dice.sample(names, dice.randint(0, len(names))), dice.choice(
        ["commit"] * 4 + ["mark_done", "mark_failed"]
    )

    def hold(through: Agent) -> object:
        with through.acquire(locks) as grant:
            for name in written:
                grant.set(name, "1") if seed % 3 else grant.delete(name)
            getattr(grant, ending)()
            return [grant.text(name) for name in names]

    calls: list[Callable[[Agent], object]] = [hold, hold]
    calls += [lambda through: list(through.apply(changes, once, 0, issued=issued).values())] * 4
    calls += [lambda through: [(text, min(version, 2**62)) for text, version in through.read(names)]]
    calls += [lambda through: through.call_off(f"{prefix}{seed // 2}", 0)]
    return dice.choice(calls)


class NetworkTest(AgentTest):
    def setUp(self) -> None:
        super().setUp()
        self.profile = enrolled(CLUSTER)
        # Agents are tried in the order given, and lies are not logged.
        self.patch(mock.patch("random.SystemRandom.sample", lambda _, addresses, count: addresses))
        self.patch(mock.patch("lockledger.network._log"))

    def patch(self, patch: Any) -> None:
        patch.start()
        self.addCleanup(patch.stop)

    def serve(self, profile: str = "", *flags: str) -> tuple[Program, str]:
        profile = profile or enrolled(CLUSTER, name="agent")
        server = Program("agent", "--profile", profile, "--serve", "127.0.0.1:0", *flags)
        self.addCleanup(server.stop, signal.SIGKILL)
        return server, server.ready.split()[-1]

    def liar(self, on_call: Filter = unchanged, on_answer: Filter = unchanged, profile: str = "") -> str:
        front = Front(profile or enrolled(CLUSTER, name="agent"), self.relay(on_call, on_answer).path)
        self.addCleanup(front.close)
        return front.address

    def through(self, *agents: str) -> Agent:
        return Agent(agents=agents, profile=self.profile)

    def assert_reported(self) -> None:
        (report,) = Path(self.profile, "evidence").iterdir()
        self.assertIn("bad-agent", lockledger("verify", "--json", "--cluster", f"{CLUSTER}/cluster.json", str(report)))
        report.unlink()

    def test_every_call_ends_as_it_does_at_a_local_agent(self) -> None:
        remote, seen = self.through(self.serve()[1]), set()

        def outcome(call: Callable[[Agent], object], through: Agent) -> object:
            try:
                return call(through)
            except AgentError as error:
                seen.add((error.code, error.reason))
                return error.code, error.reason

        for seed in sorted([*range(600), *range(0, 600, 2)]):  # some are repeated
            expected = outcome(random_call(seed, f"near/{seed // 30}/"), agent)
            self.assertEqual(outcome(random_call(seed, f"far/{seed // 30}/"), remote), expected, seed)
        with agent.acquire({"exclusive": ["far/held"]}), self.assert_fails("failed_precondition", "busy"):
            remote.acquire({"shared": ["far/held"], "no_wait": True})
        reasons = {"", "condition", "id-reused", "called-off", "job-failed", "too-early"}
        self.assertEqual({reason for _, reason in seen}, reasons)
        self.assertIn(("already_exists", ""), seen)

    def test_a_batch_keeps_its_order(self) -> None:
        def pay(way: str, n: int) -> Job:
            names = f"batch/{way}/{n}", f"batch/{way}/{n + 1}"
            changes: list[Change] = [{"name": names[0], "add": -5, "at_least": 0}, {"name": names[1], "add": 5}]
            return {"once": names[0], "changes": changes}

        def words(outcomes: list[Outcome]) -> list[str]:
            return [error.reason or error.code if error else "done" for _, error in outcomes]

        for way, by in ("near", agent), ("far", self.through(self.serve()[1])):
            jobs = [pay(way, n) for n in range(100)]
            jobs[9]["changes"].append({"name": f"batch/{way}/long", "text": "x" * 600})
            by.apply([{"name": f"batch/{way}/0", "add": 5}])
            nameless: Any = {"changes": jobs[0]["changes"]}
            with self.assert_fails("invalid_argument"):
                by.batch([*jobs, nameless])
            with self.assertRaises(BatchStopped) as stop:
                by.batch([*jobs[:50], {"once": jobs[0]["once"], "changes": jobs[7]["changes"]}, *jobs[50:]])
            self.assertEqual(words(stop.exception.outcomes), ["done"] * 50 + ["id-reused"] + ["skipped"] * 50)
            outcomes = by.batch([pay(way, 200), *jobs])
            self.assertEqual(words(outcomes), ["condition"] + ["already_exists"] * 50 + ["done"] * 50)
            self.assertEqual(outcomes[-1].values, {f"batch/{way}/99": "0", f"batch/{way}/100": "5"})

    def test_a_peek_waits_for_no_holder(self) -> None:
        names = [f"peek/{n}" for n in range(8)]
        for by in agent, self.through(self.serve()[1]):
            agent.apply([{"name": name, "text": "old"} for name in names])
            before, held = by.read(names), agent.acquire({"exclusive": names})
            self.assertEqual([by.peek(name) for name in names], before)
            for name in names:
                held.set(name, "new")
            held.commit()
            self.assertEqual([by.peek(name) for name in names], by.read(names))
            self.assertIsNone(by.peek("peek/none").text)
            with self.assert_fails("invalid_argument"):
                by.call("Get", {"names": names, "peek": True})

    def test_a_peeks_proof_verifies_offline(self) -> None:
        agent.apply([{"name": "peeked", "text": "seen under proof"}])
        for by in agent, self.through(self.serve()[1]):
            for name, shown in ("peeked", "seen under proof"), ("peeked/none", "peeked/none"):
                record, proof = by.peek_with_proof(name)
                Path(self.profile, "proof").write_bytes(proof)
                said = lockledger("verify", "--cluster", f"{CLUSTER}/cluster.json", f"{self.profile}/proof")
                self.assertEqual((record, "Valid peek" in said, shown in said), (by.peek(name), True, True))

    def test_a_call_off_says_that_a_run_has_started_the_job(self) -> None:
        remote = self.through(self.serve()[1])
        agent.acquire({"once": "started#run-1"}).mark_done()
        for by in remote, remote, agent:
            with self.assert_fails("deadline_exceeded", "may-have-run"):
                by.call_off("started")

    def test_an_agent_cannot_hide_that_a_run_has_started_the_job(self) -> None:
        def hiding(kind: int, body: bytes) -> bytes:
            return Success(wire.failure(body)[1]) if kind == wire.CALL_OFF and b"may-have-run" in body else body

        remote, long = self.through(self.liar(on_answer=hiding)), "hi" + "é" * 120
        for once, stem in ("hidden", "hidden"), (long, f"{long[:65]}#{sha256(long.encode()).hexdigest()}"):
            agent.acquire({"once": f"{stem}#run-1"}).mark_done()
            agent.acquire({"once": f"{stem}#run-2"}).mark_failed()
            with self.assert_fails("deadline_exceeded", "may-have-run"):
                remote.call_off(once)
        with self.assert_fails("out_of_range", "too-early"):
            remote.call_off("early", 0, issued="2099-01-01T00:00:00Z")
        # A refused job is stopped, as is one that 0.6.0 has called off. Only their marks show a run.
        for once, started in ("refused after a run", True), ("only refused", False):
            with self.assert_fails("failed_precondition", "condition"):
                agent.apply([{"name": "nothing", "add": -1, "at_least": 0}], once)
            if started:
                agent.acquire({"once": f"{once}#run-1"}).mark_done()
                agent.acquire({"once": f"{once}#run-2"}).mark_failed()
            with self.assert_fails("deadline_exceeded", "may-have-run") if started else nullcontext():
                remote.call_off(once)
        with self.assert_fails("unknown"):
            self.through(self.liar(on_answer=refusing(wire.ACQUIRE, 11))).call_off("said to be full", 0)

    def test_a_worker_leaves_an_agent_that_gets_nothing_done(self) -> None:
        self.patch(mock.patch("lockledger.choice.RETURN_AFTER", 0.05))
        remote = self.through(self.liar(on_answer=refusing(wire.GET, 7)), self.serve()[1])
        outcomes = ""
        while outcomes.count("+") < 20 and len(outcomes) < 1000:
            try:
                outcomes += "+" * len(remote.get(["refused"]))
            except AgentError:
                outcomes += "-"
            time.sleep(0.03)
        self.assertRegex(outcomes, r"^-+\+{20}$")

    def test_a_worker_returns_to_an_agent_that_is_back(self) -> None:
        self.patch(mock.patch("lockledger.choice.RETURN_AFTER", 0.5))
        asked: list[int] = []

        def cutting_once(kind: int, body: bytes) -> bytes:
            asked.append(kind)
            return CUT if len(asked) == 1 else body

        remote = self.through(self.liar(on_call=cutting_once), self.serve()[1])
        with remote.acquire({"exclusive": ["kept"]}) as grant:
            for _ in range(1000):
                if remote.get(["returned"]) and wire.GET in asked:
                    break
                time.sleep(0.03)
            grant.commit()
        self.assertIn(wire.GET, asked)

    def test_a_write_that_cannot_be_valid_is_refused_and_not_unknown(self) -> None:
        remote = self.through(self.serve()[1])
        bad: list[Change] = [{"name": "", "add": 1}, {"name": "\0id", "add": 1}, {"name": "n" * 257, "add": 1}]
        for changes in [[change] for change in bad] + [[], [{"name": "big", "text": "x" * 65537}]]:
            with self.assertRaises(AgentError) as near:
                agent.apply(changes)
            with self.assert_fails(near.exception.code):
                remote.apply(changes)

    def test_the_environment_names_the_agents_and_many_calls_share_them(self) -> None:
        async def count() -> list[str | None]:
            remote = AsyncAgent()
            await asyncio.gather(*(remote.apply([{"name": f"counted/{n % 4}", "add": 1}]) for n in range(400)))
            await remote.update({"exclusive": ["counted/0"]}, lambda grant: grant.proof())
            return await remote.get([f"counted/{n}" for n in range(4)])

        agents = f"{self.serve()[1]},{self.serve()[1]}"
        with mock.patch.dict(os.environ, LOCKLEDGER_PROFILE=self.profile, LOCKLEDGER_AGENTS=agents):
            self.assertEqual(asyncio.run(count()), ["100"] * 4)
        with mock.patch.dict(os.environ, LOCKLEDGER_PROFILE=f"{CLUSTER}/worker", LOCKLEDGER_AGENTS=""):
            self.assertEqual(list(Agent().names("counted/0")), ["counted/0"])

    def test_a_grants_proof_verifies_offline(self) -> None:
        names = [f"proved/{n}" for n in range(6)]
        with self.through(self.serve()[1]).acquire({"exclusive": names[:5], "shared": names[5:], "once": "p"}) as grant:
            grant.set(names[0], "written under proof")
            before = grant.proof()
            grant.commit()
        shown = []
        for proof in before, grant.proof():
            Path(self.profile, "proof").write_bytes(proof)
            shown.append(lockledger("verify", "--cluster", f"{CLUSTER}/cluster.json", f"{self.profile}/proof"))
        self.assertEqual(
            [("written under proof" in text, names[5] in text) for text in shown], [(False, True), (True, True)]
        )

    def test_an_old_or_altered_value_is_refused_and_reported(self) -> None:
        first: dict[int, bytes] = {}
        replaying = self.liar(on_answer=lambda kind, body: first.setdefault(kind, body))
        altering = self.liar(on_answer=lambda _, body: body.replace(b"genuine", b"altered"))
        honest, locks = self.serve()[1], Locks(shared=["lied about"])
        put("lied about", "stale")
        self.through(replaying).get(["lied about"])
        self.through(replaying).acquire(locks).release()
        put("lied about", "genuine")
        for liar in replaying, altering:
            with self.assert_fails("unavailable"):
                self.through(liar).get(["lied about"])
            self.assert_reported()
            self.assertEqual(
                self.through(liar, honest).update(locks, lambda grant: grant.text("lied about"), 0), "genuine"
            )
            self.assert_reported()

    def test_a_write_that_was_altered_or_dropped_is_unknown(self) -> None:
        remote = self.through(self.liar(lambda _, body: body.replace(b"ten", b"six")))
        with self.assert_fails("unknown"):
            remote.apply([{"name": "swapped", "text": "ten"}])
        self.assert_reported()
        with self.assert_fails("unknown"):
            remote.update({"exclusive": ["swapped"]}, lambda grant: grant.set("swapped", "ten"))
        self.assert_reported()
        with self.assert_fails("unknown"):
            self.through(self.liar(on_answer=lambda kind, body: b"" if kind == wire.CALL_OFF else body)).call_off(
                "drop", 0
            )

    def test_no_ending_of_a_job_is_believed_without_a_proof(self) -> None:
        endings = (6, b""), (9, b"condition"), (9, b"called-off"), (9, b"job-failed"), (4, b"too-old"), (9, b"busy")
        for n, (code, reason) in enumerate(endings):
            with self.assert_fails("unavailable"):
                liar = self.liar(on_answer=refusing(wire.ACQUIRE, code, reason))
                self.through(liar).update({"exclusive": ["hearsay"], "once": f"hearsay {n}"}, never, 0)
        for n, (code, reason) in enumerate([*endings, (14, b"stopping"), (10, b"")]):
            with self.assert_fails("unknown"):
                self.through(self.liar(on_answer=refusing(wire.APPLY, code, reason))).apply(
                    [{"name": "denied", "add": 1}]
                )
            self.assertEqual(agent.get(["denied"]), [str(n + 1)])

    def test_a_move_repeats_a_write_only_if_it_has_an_id(self) -> None:
        honest = self.serve()[1]
        for once, outcome in (None, "unknown"), ("moved", "already_exists"):
            cutting = self.liar(on_answer=lambda kind, body: CUT if kind == wire.APPLY else body)
            with self.assert_fails(outcome):
                self.through(cutting, honest).apply([{"name": "moved", "add": 1}], once)
        self.assertEqual(agent.get(["moved"]), ["2"])

    def test_a_worker_leaves_an_agent_that_dies_hangs_or_stops(self) -> None:
        honest = self.serve()[1]
        for n, how in enumerate((signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM)):
            server, address = self.serve()
            remote = self.through(address, honest)
            grant = remote.acquire({"exclusive": [f"left behind/{n}"]})
            server.process.send_signal(how)
            time.sleep(0.1)  # or the write may leave before the signal has arrived
            self.assertEqual(
                remote.apply([{"name": "goes on", "add": 1}], retry_for=0, timeout=30), {"goes on": str(n + 1)}
            )
            if how == signal.SIGTERM:  # it goes on renewing
                self.assertFalse(grant.lost.wait(6))
                grant.commit()
            else:
                self.assertTrue(grant.lost.wait(30))
                self.assertRaises(AgentError, grant.commit)

    def test_only_an_agent_of_this_cluster_passes_for_one(self) -> None:
        other = f"{tempfile.mkdtemp(dir=scratch.name)}/c"
        Program("up", "--dir", other, "--witnesses", "3").stop()
        clients = [f"{CLUSTER}/worker"] + [enrolled(CLUSTER, name=name) for name in ("agents", "an-agent-1", "agent,1")]
        gateway = enrolled(CLUSTER, "gateway", name="agent")
        for poser in enrolled(other, name="agent"), f"{CLUSTER}/coordinator-0", gateway, *clients:
            relay = self.relay()
            front = Front(poser, relay.path)
            self.addCleanup(front.close)
            with self.assertRaisesRegex(AgentError, "^unavailable.*certificate"):
                self.through(front.address).apply([{"name": "posed", "add": 1}], retry_for=0)
            self.assertLessEqual(set(relay.kinds), {wire.HELLO, wire.HAND_OVER})
        shutil.copy(f"{CLUSTER}/cluster.json", f"{other}/worker")
        with self.assertRaisesRegex(AgentError, "^(permission_denied|unavailable)"):  # a reset can overtake the alert
            Agent(agents=[self.serve()[1]], profile=f"{other}/worker").get(["posed"])

    def test_a_worker_follows_changes_of_the_cluster_and_remembers_them(self) -> None:
        cluster = f"{tempfile.mkdtemp(dir=scratch.name)}/c"
        self.addCleanup(Program("up", "--dir", cluster, "--witnesses", "3", "--shards", "2").stop)
        self.profile, asleep = enrolled(cluster), enrolled(cluster)
        remote = self.through(self.serve(enrolled(cluster, name="agent-1"))[1])
        names = [f"changing/{n}" for n in range(8)]

        def change(owner: str, *flags: str) -> None:
            order = tempfile.mkdtemp(dir=scratch.name) + "/change"
            lockledger("members", "change", "--owner", f"{cluster}/owner", "--out", order, *flags)
            lockledger("members", "submit", "--profile", f"{cluster}/operator", f"{order}/order.json")
            lockledger("members", "record", "--owner", f"{cluster}/{owner}", f"{cluster}/operator/cluster.json")

        def job(grant: Grant) -> None:
            change("owner", "--retention", "24h")
            for name in names:
                grant.set(name, "1")

        remote.update({"exclusive": names}, job, 0)
        lockledger("keygen", "--dir", f"{cluster}/owner-2")
        change("owner-2", "--new-owner", f"{cluster}/owner-2")
        newcomer = self.serve(enrolled(cluster, owner="owner-2", name="agent-2"))[1]
        self.assertEqual(Agent(agents=[newcomer], profile=asleep).get(names), ["1"] * 8)
        self.assertEqual([file.set for file in Profile(Path(asleep)).trust.files], [3, 3])
        saved = sorted(Path(asleep, "hand-overs").iterdir())[0]
        true = saved.read_bytes()
        for at in range(0, true.index(b'"format"'), 7):
            saved.write_bytes(true[:at] + bytes([true[at] ^ 1]) + true[at:][1:])
            leaders_signature = range(152, 216)
            self.assertEqual(Profile(Path(asleep)).trust.files[0].set, 3 if at in leaders_signature else 0, at)

    def test_the_past_and_a_watch_are_checked(self) -> None:
        flags = "--dir", tempfile.mkdtemp(dir=scratch.name), "--book", "--listen", "127.0.0.1:0"
        keeper = Program("archive", "--profile", f"{CLUSTER}/reader", *flags)
        self.addCleanup(keeper.stop)
        remote = self.through(self.serve("", "--books", keeper.ready.split()[-1])[1])
        await_book(remote)
        values = remote.watch("past/a")
        self.assertEqual(next(values), ("past/a", None, None, 0))
        remote.apply([{"name": "past/a", "add": 7}], once="past-1")
        self.assertEqual(next(values).new, "7")
        remote.apply([{"name": f"past/{name}", "add": 1} for name in "abc"], once="past-2")
        self.assertEqual([write.new for write in remote.job("past-2").writes], ["8", "1", "1"])
        long = [str(n) * 60_000 for n in range(10)]  # which take several pages
        for text in long:
            put("past/a", text)
        self.assertEqual([line.writes[0].new for line in remote.statement("past/a")], ["7", "8", *long])

        asked = {"name": "past/a", "text": True, "proof": True}
        page = remote.call("Statement", asked)
        short = json.dumps(page | {"lines": page["lines"][:1] + page["lines"][2:]})
        for lie in short, json.dumps(page).replace('"text": "8"', '"text": "9"'):
            liar = self.liar(
                lambda kind, body: body.partition(b"\0\x09Statement")[0] + b"\0\4List{}"
                if kind == wire.OTHER
                else body,
                lambda kind, body: lie.encode() if kind == wire.OTHER else body,
            )
            with self.assertRaisesRegex(AgentError, "no true answer: (a line is missing|it misstates)"):
                self.through(liar).call("Statement", asked)

    def test_what_has_no_proof_is_refused(self) -> None:
        with self.assert_fails("unimplemented"):
            list(self.through(self.serve()[1]).names(""))

    def test_without_its_library_it_refuses_the_network_and_uses_a_local_agent(self) -> None:
        source = f"""
            sys.modules["cryptography"] = None
            print(agent.get(["no library"]))
            try:
                Agent(agents=["127.0.0.1:1"], profile={self.profile!r})
            except ImportError as error:
                print(error)
        """
        self.assertRegex(self.output_of(source), r"^\[None\]\n.*lockledger\[verify\]")
