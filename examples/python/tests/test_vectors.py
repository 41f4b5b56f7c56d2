"""The checks of proofs, against the vectors of docs/checks.md and docs/formats.md."""

import contextlib
import json
import unittest
from pathlib import Path
from typing import Any

from lockledger.checks.call import Checked
from lockledger.checks.cluster import Cluster
from lockledger.checks.encoding import Refusal
from lockledger.checks.form import Claim, form_with
from lockledger.checks.signatures import verifies
from lockledger.checks.trust import Trust
from lockledger.fields import Step


def load(name: str) -> list[Any]:
    vectors: list[Any] = json.loads(Path(f"../../docs/vectors/{name}.json").read_text())
    assert vectors
    return vectors


def cluster_named(name: str) -> Cluster:
    return Cluster.parse(next(case["text"] for case in load("clusters") if case["name"] == name).encode())


def files_of(cluster: Cluster, wanted: int) -> list[Cluster]:
    file = cluster.of_set(wanted)
    assert file
    return [file] * len(file.witnesses)


def claim_of(given: Any) -> Claim:
    name = bytes.fromhex(given["name"])
    if name[0] == 0:
        return Claim(name, given["mode"], int(given.get("issued", 0)))
    floor = int(given["atLeast"]) if "atLeast" in given else None
    change = Step(name, int(given["add"]), None, floor, None, False) if "add" in given else None
    return Claim(name, given["mode"], None, change)


def begin(case: Any) -> tuple[Checked, list[Cluster]]:
    cluster, call = cluster_named(case["cluster"]), case["call"]
    applies = call in ("apply", "calloff")
    form = form_with([claim_of(claim) for claim in case["claims"]], applies, applies or call == "get", call == "try")
    form = form._replace(peek=call == "peek", turn=bytes.fromhex(case.get("turn", "")))
    assert form.job.hex() == case.get("job", "")
    checked = Checked(Trust(files_of(cluster, case["now"])), form, bytes.fromhex(case["nonce"]))
    return checked, files_of(cluster, case["then"])


def outcome_of(case: Any, proof: bytes) -> Any:
    checked, then = begin(case)
    try:
        answer = checked.check(then, proof)
        if "before" in case:
            before, _ = begin(case["before"])
            before.check(then, bytes.fromhex(case["before"]["proof"]))
            if checked.passed(before):
                return "turn"
        if commit := case.get("commit"):
            assert answer == 1
            writes = {w["claim"]: None if w["value"] is None else bytes.fromhex(w["value"]) for w in commit["writes"]}
            answer = checked.check_commit(then, bytes.fromhex(commit["proof"]), bytes.fromhex(commit["nonce"]), writes)
    except Refusal as refusal:
        return refusal.failure
    if answer != 1:
        return {"answer": answer}
    granted = [
        {"value": None if value is None else value.hex(), "version": str(version), "token": str(token)}
        for version, token, value in checked.granted()
    ]
    return {"answer": 1, "granted": granted} | ({"verdict": checked.result.verdict} if checked.form.applies else {})


class VectorsTest(unittest.TestCase):
    def test_calls(self) -> None:
        for case in load("calls"):
            with self.subTest(case["name"]):
                self.assertEqual(outcome_of(case, bytes.fromhex(case["proof"])), case.get("failure") or case["shows"])

    def test_no_altered_proof_shows_anything_else(self) -> None:
        case = next(case for case in load("calls") if case["name"] == "a grant that came with a later part")
        proof = bytes.fromhex(case["proof"])
        accepted = 0
        for at in range(len(proof)):
            altered = bytearray(proof)
            altered[at] ^= 1
            for outcome in outcome_of(case, bytes(altered)), outcome_of(case, proof[:at]):
                if not isinstance(outcome, str) and outcome != {"answer": 0}:
                    self.assertEqual(outcome, case["shows"])
                    accepted += 1
        self.assertEqual(accepted % 64, 0)  # nothing rests on a leader's signature

    def test_hand_overs(self) -> None:
        for case in load("handovers"):
            with self.subTest(case["name"]):
                cluster = cluster_named(case["cluster"])
                trust = Trust(files_of(cluster, cluster.set))
                with contextlib.suppress(Refusal):
                    trust.follow(case["shard"], bytes.fromhex(case["bytes"]))
                self.assertEqual(trust.files[case["shard"]].digest.hex(), case.get("digest", cluster.digest.hex()))

    def test_signatures(self) -> None:
        for case in load("signatures"):
            with self.subTest(case["name"]):
                parts = [bytes.fromhex(case[part]) for part in ("key", "digest", "signature")]
                self.assertEqual(verifies(*parts), "failure" not in case)

    def test_the_digests_of_cluster_files(self) -> None:
        for case in load("clusters"):
            with self.subTest(case["name"]):
                if "failure" not in case:
                    self.assertEqual(Cluster.parse(case["text"].encode()).digest.hex(), case["digest"])
                elif "altered" in case["name"] or case["failure"] == "later":
                    self.assertRaises(Refusal, Cluster.parse, case["text"].encode())
