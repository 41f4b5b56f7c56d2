import assert from "node:assert/strict";
import { test } from "node:test";
import type { Claim } from "../src/claim.js";
import { checkClusterFile } from "../src/clusterfile.js";
import { digest, verifies } from "../src/crypto.js";
import { checkFile } from "../src/file.js";
import { attempt, hex, Refusal } from "../src/reader.js";
import { tellProof } from "../src/words.js";
import { clusterFiles, clusterNamed, load, loadBoth, unhex } from "./vectors.js";

function outcome(check: () => unknown): unknown {
  const result = attempt(check);
  return result instanceof Refusal ? result.failure : result;
}

test("signatures", () => {
  for (const v of load<"key" | "digest" | "signature">("signatures")) {
    assert.equal(verifies(unhex(v.key), unhex(v.digest), unhex(v.signature)), !v.failure, v.name);
  }
});

test("statements", () => {
  for (const v of load<"cluster" | "domain" | "message" | "digest" | "key" | "signature">("statements")) {
    const cluster = clusterNamed(v.cluster);
    const message = unhex(v.message);
    const signed = v.version ? digest(v.version, v.domain, cluster.id, message) : cluster.digest(v.domain, message);
    assert.equal(hex(signed), v.digest, v.name);
    assert.ok(verifies(unhex(v.key), signed, unhex(v.signature)), v.name);
  }
});

test("cluster files", () => {
  for (const v of clusterFiles) {
    const got = outcome(() => hex(checkClusterFile(Buffer.from(v.text)).digest));
    assert.deepEqual({ [v.name]: got }, { [v.name]: v.failure ?? v.digest });
  }
});

function check(v: { cluster: string; bytes: string }) {
  const shown = checkFile(clusterNamed(v.cluster), unhex(v.bytes));
  return { entries: [], verdict: undefined, claim: undefined, ...shown };
}

test("proofs", () => {
  for (const v of load<"cluster" | "bytes">("proofs")) {
    const got = outcome(() => check(v).entries.map(({ valueHash, latestTime, orEarlier, ...rest }) => rest));
    assert.deepEqual({ [v.name]: got }, { [v.name]: v.failure ?? v.entries });
  }
});

test("one slow clock does not date a proof", () => {
  const v = load<"cluster" | "bytes">("proofs").find((v) => !v.failure);
  const entry = v && check(v).entries[0];
  assert.ok(entry && BigInt(entry.latestTime) > BigInt(entry.time));
  const words = [...tellProof([{ ...entry, time: "0", latestTime: "7200000000000" }])].join();
  assert.match(words, /witnessed between 1970-01-01T00:00:00.000Z and 1970-01-01T02:00:00.000Z/);
});

test("a later batch does not date a proof", () => {
  const proofs = load<"cluster" | "bytes">("proofs").filter((v) => !v.failure);
  const vague = proofs.filter((v) => [...tellProof(check(v).entries)].join().includes("or at any earlier time"));
  assert.deepEqual(
    vague.map((v) => v.name),
    ["one hop", "two hops", "a certificate from a later epoch, with every witness"],
  );
});

test("proofs of format 1", () => {
  for (const v of load<"cluster" | "bytes">("1/proofs")) {
    const got = outcome(() =>
      check(v).entries.map(({ session, op, key, time, latestTime, orEarlier, valueHash, value, ...rest }) => ({
        ...rest,
        value: value ?? "",
      })),
    );
    assert.deepEqual({ [v.name]: got }, { [v.name]: v.failure ?? v.entries });
  }
});

test("evidence of both formats", () => {
  for (const v of loadBoth("evidence")) {
    const got = outcome(() => {
      const { detail, deed, ...verdict } = check(v).verdict ?? assert.fail(v.name);
      return verdict;
    });
    assert.deepEqual({ [v.name]: got }, { [v.name]: v.failure ?? v.verdict });
  }
});

test("claims", () => {
  for (const v of load<"cluster" | "bytes">("claims")) {
    const got = outcome(() => {
      const claim = check(v).claim ?? assert.fail(v.name);
      assert.deepEqual(claim.undated, v.undated ?? [], v.name);
      assert.equal(claim.unservedMs % 1000, v.furtherMs ?? 0, v.name);
      const figures = ({ unservedSeconds, convictions, late }: Omit<Claim["days"][number], "day" | "coordinator">) => ({
        unservedSeconds,
        convictions,
        late,
      });
      const named = (coordinator: string) => (coordinator ? { coordinator } : {});
      return [figures(claim), ...claim.days.map((r) => ({ day: r.day, ...named(r.coordinator), ...figures(r) }))];
    });
    assert.deepEqual({ [v.name]: got }, { [v.name]: v.failure ?? v.figures });
  }
});
