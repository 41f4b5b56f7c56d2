import assert from "node:assert/strict";
import { test } from "node:test";
import { attempt, hex, Refusal } from "../src/reader.js";
import { Checked } from "../src/worker/call.js";
import { type Claim, formWith } from "../src/worker/form.js";
import { Trust } from "../src/worker/trust.js";
import { clusterNamed, load, unhex } from "./vectors.js";

interface Case {
  name: string;
  cluster: string;
  then: number;
  now: number;
  call: keyof typeof methods;
  nonce: string;
  claims: { mode: number; name: string; issued?: string; add?: string; atLeast?: string }[];
  job?: string;
  proof: string;
  commit?: { writes: { claim: number; value: string | null }[]; nonce: string; proof: string };
  turn?: string;
  before?: Case;
  failure?: string;
  shows?: object;
}

const methods = { acquire: "Acquire", try: "Acquire", get: "Get", peek: "Get", apply: "Apply", calloff: "CallOff" };

function claimOf({ mode, name: digits, issued = "0", add, atLeast }: Case["claims"][number]): Claim {
  const name = unhex(digits);
  if (name[0] === 0) return { name, mode, issued: BigInt(issued) };
  return {
    name,
    mode,
    change: add ? { name, add: BigInt(add), atLeast: atLeast ? BigInt(atLeast) : undefined } : undefined,
  };
}

function begin(v: Case) {
  const cluster = clusterNamed(v.cluster);
  const filesOf = (set: number) => cluster.shards.map(() => cluster.sets.get(BigInt(set)) ?? assert.fail());
  const plain = formWith(v.claims.map(claimOf), methods[v.call], v.call === "try");
  const form = { ...plain, peek: v.call === "peek", turn: v.turn ? unhex(v.turn) : undefined };
  assert.equal(hex(form.job), v.job ?? "", v.name);
  const checked = new Checked(new Trust(filesOf(v.now)), form, unhex(v.nonce));
  return { checked, trusted: filesOf(v.then), answer: checked.check(filesOf(v.then), unhex(v.proof)) };
}

function shownBy(v: Case) {
  let { checked, trusted, answer } = begin(v);
  if (v.before && checked.passed(begin(v.before).checked)) return "turn";
  if (v.commit) {
    assert.equal(answer, 1, v.name);
    const writes = new Map(
      v.commit.writes.map(({ claim, value }) => [claim, value === null ? undefined : unhex(value)]),
    );
    answer = checked.checkCommit(trusted, unhex(v.commit.proof), unhex(v.commit.nonce), writes);
  }
  if (answer !== 1) return { answer };
  const granted = checked.granted().map(({ value, version, token }) => ({
    value: value ? hex(value) : null,
    version: `${version}`,
    token: `${token}`,
  }));
  return { answer, granted, ...(checked.form.applies && { verdict: checked.result.verdict }) };
}

test("calls through an agent", () => {
  for (const v of load("calls") as unknown as Case[]) {
    const shown = attempt(() => shownBy(v));
    assert.deepEqual(
      { [v.name]: shown instanceof Refusal ? shown.failure : shown },
      { [v.name]: v.failure ?? v.shows },
    );
  }
});

test("hand-overs", () => {
  for (const v of load<"cluster" | "bytes" | "digest">("handovers")) {
    const [cluster, shard] = [clusterNamed(v.cluster), Number(Reflect.get(v, "shard"))];
    const trust = new Trust(cluster.shards.map(() => cluster));
    const refusal = attempt(() => trust.follow(shard, unhex(v.bytes)));
    assert.equal(refusal ? "hand-over" : trust.files[shard]?.setId?.toString("hex"), v.failure ?? v.digest, v.name);
  }
});
