// Runs both verifiers, as commands, on what a real cluster produces.
import assert from "node:assert/strict";
import { execFileSync, spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import type { Job } from "../src/books/job.js";
import { sha256 } from "../src/crypto.js";
import type { Proven } from "../src/proof.js";
import { hex } from "../src/reader.js";
import { repository } from "./vectors.js";

const dir = mkdtempSync(join(tmpdir(), "verifier-"));
const lockledger = join(dir, "lockledger");
const main = fileURLToPath(new URL("../src/main.js", import.meta.url));

before(() => execFileSync("go", ["build", "-o", lockledger, "./cmd/lockledger"], { cwd: repository }));
after(() => rmSync(dir, { recursive: true }));

function run(command: string, args: string[], status: number): string {
  const result = spawnSync(command, args, { encoding: "utf8" });
  assert.equal(result.status, status, `${args.join(" ")}\n${result.stdout}${result.stderr}`);
  return result.stdout;
}

function verifyBoth(cluster: string, file: string, status: number) {
  const args = ["--json", "--cluster", cluster, file];
  const ours = JSON.parse(run(process.execPath, [main, ...args], status));
  const theirs = JSON.parse(run(lockledger, ["verify", ...args], status));
  assert.deepEqual([ours.valid, theirs.valid], [status === 0, status === 0]);
  assert.deepEqual(ours.cluster, theirs.cluster);
  return { ours, theirs };
}

/** The last byte of a proof or of evidence is always signed, hashed or part of a signature. */
function bothRefuseAltered(cluster: string, file: string): void {
  const bytes = readFileSync(file);
  bytes.writeUInt8(bytes.readUInt8(bytes.length - 1) ^ 1, bytes.length - 1);
  writeFileSync(join(dir, "altered"), bytes);
  verifyBoth(cluster, join(dir, "altered"), 1);
}

const cheats = [
  "fork-witnesses",
  "two-roots",
  "fork-proposals",
  "misfit-header",
  "false-signature",
  "stale-value",
  "few-signers",
  "reorder-frames",
  "two-holders",
  "reads-jump-write",
  "jump-apply",
  "release-unasked",
  "hold-writes",
  "unsigned-lie",
];

test("both agree on a drill's evidence, in every form", () => {
  const args = ["--json", "--seconds=1", "--rate=1000", `--cheat=${cheats}`, `--out=${join(dir, "lies")}`];
  const drill = JSON.parse(run(lockledger, ["drill", "lies", ...args], 0));
  const forms = new Set<number>();
  for (const { cluster, evidence } of drill.cheats) {
    forms.add(readFileSync(evidence).readUInt8("lockledger/2/evidence\n".length + 32));
    const { ours, theirs } = verifyBoth(cluster, evidence, 0);
    const { detail, deed, ...verdict } = ours.verdict;
    const expected = {
      ...theirs,
      epoch: String(theirs.epoch),
      batch: String(theirs.batch ?? 0),
      record: hex(Buffer.from(theirs.record ?? "")),
    };
    assert.deepEqual(verdict, Object.fromEntries(Object.keys(verdict).map((field) => [field, expected[field]])));
    const words = run(process.execPath, [main, "--cluster", cluster, evidence], 0);
    assert.ok(words.startsWith(`Valid ${theirs.kind} ${theirs.id} (${theirs.charge}): ${theirs.coordinator} `), words);
    bothRefuseAltered(cluster, evidence);
  }
  assert.deepEqual(
    [...forms].sort((a, b) => a - b),
    [1, 2, 3, 4, 5, 6, 7, 8, 9, 10],
  );
});

test("both agree on a real proof", async () => {
  const [home, proof, sums] = [join(dir, "cluster"), join(dir, "proof"), join(dir, "sums")];
  const up = spawn(lockledger, ["up", "--dir", home, "--witnesses=3"], { stdio: ["ignore", "pipe", "inherit"] });
  const stopped = once(up, "exit");
  try {
    for await (const line of createInterface(up.stdout)) if (line.startsWith("ready")) break;
    const put = ["put", "--profile", join(home, "worker"), "--timeout=30s", "acct/1"];
    run(lockledger, [...put, "100"], 0);
    run(lockledger, [...put, "75", "--proof", proof], 0);
    run(lockledger, ["add", ...put.slice(1), "-5", "acct/2", "5", "--once=job", "--proof", sums], 0);
    run(lockledger, ["audit", "--profile", join(home, "reader"), "--job=job", "--out", join(dir, "exhibit")], 0);
    const period = ["--archive", join(home, "archive"), "--from=1h", "--to=0s"];
    run(lockledger, ["claim", "--profile", join(home, "reader"), ...period, "--out", join(dir, "claim")], 0);
  } finally {
    up.kill();
    await stopped;
  }

  const cluster = join(home, "cluster.json");
  const { ours, theirs } = verifyBoth(cluster, proof, 0);
  const entries: Proven[] = ours.entries;
  const facts = (e: Proven) => [e.ticket, e.version, e.session.slice(0, 16), e.key, e.shard, e.epoch, e.batch].join();
  assert.deepEqual(entries.map(facts), theirs.entries.map(facts));
  const words = run(process.execPath, [main, "--cluster", cluster, proof], 0);
  const by = `asked by the key ${theirs.entries[1].key}, witnessed (at|between) ${theirs.entries[1].time.slice(0, 19)}`;
  assert.match(words, /"acct\/1": exclusive .* granted .*; version 1, value "100"\n/);
  assert.match(words, new RegExp(`with a write; version 2, value "75"\\n +${by}`));
  bothRefuseAltered(cluster, proof);

  run(process.execPath, [main, "--cluster", cluster, join(dir, "exhibit")], 2);

  const claimed = verifyBoth(cluster, join(dir, "claim"), 0);
  const { signer, requests, unservedSeconds } = claimed.ours.claim;
  assert.deepEqual(
    [signer, Number(requests), unservedSeconds],
    [claimed.theirs.signer, claimed.theirs.requests, claimed.theirs.unserved_seconds],
  );
  bothRefuseAltered(cluster, join(dir, "claim"));

  const added = verifyBoth(cluster, sums, 0);
  assert.deepEqual(added.ours.entries.map(facts), added.theirs.entries.map(facts));
  const told = run(process.execPath, [main, "--cluster", cluster, sums], 0);
  assert.match(told, /version 3, value "70" in place of "75"\n.*\n.*version 1, value "5" in place of none\n/);
});

/** Edits a statement as a forger would, who makes its last line fit again. */
function rewritten(file: string, edit: (lines: string[]) => string[]): string {
  const lines = edit(readFileSync(file, "utf8").split("\n").slice(0, -2));
  const text = lines.map((line) => `${line}\n`).join("");
  const count = lines.slice(1).filter((line) => !line.includes('"outside":true')).length;
  writeFileSync(`${file}.edited`, `${text}{"lines":${count},"sha256":"${hex(sha256(Buffer.from(text)))}"}\n`);
  return `${file}.edited`;
}

test("both agree on statements, jobs and peeks", async () => {
  const home = join(dir, "books");
  const [whole, part, open, job, peek] = ["whole", "part", "open", "job", "peek"].map((n) =>
    join(dir, `${n}.saved`),
  ) as [string, string, string, string, string];
  const up = spawn(lockledger, ["up", "--dir", home, "--witnesses=3", "--shards=2"], {
    stdio: ["ignore", "pipe", "inherit"],
  });
  const stopped = once(up, "exit");
  const name = 'a<"\u2028é';
  try {
    for await (const line of createInterface(up.stdout)) if (line.startsWith("ready")) break;
    const ll = (...args: string[]) => run(lockledger, [...args, "--profile", join(home, "worker")], 0);
    const archive = ["--archive", join(home, "archive")];
    writeFileSync(join(dir, "bytes"), Buffer.of(0xff, 0));
    run(
      "sh",
      ["-c", `"$0" put "$1" --profile "$2" <"$3"`, lockledger, name, join(home, "worker"), join(dir, "bytes")],
      0,
    );
    ll("put", name, "\t\x7f\\");
    ll("delete", name);
    const from = new Date().toISOString();
    ll("add", name, "5", "b", "1", "c", "1", "d", "1", "--once=one");
    ll("add", name, "1", "b", "1", "c", "1", "d", "1", "--once=two&");
    ll("statement", name, ...archive, "--out", whole);
    ll("statement", name, ...archive, "--from", from, "--to=0s", "--out", part);
    run(lockledger, ["statement", name, ...archive, "--out", open], 0);
    ll("job", "two&", ...archive, "--out", job);
    ll("get", "--peek", name, "--proof", peek);
  } finally {
    up.kill();
    await stopped;
  }

  const cluster = join(home, "cluster.json");
  const edits = [rewritten(whole, (lines) => lines.toSpliced(1, 1))];
  const unproved = [whole, part, open, ...edits].map((file) => {
    const { ours, theirs } = verifyBoth(cluster, file, 0);
    const { lines, unproved, completeUntil, borderline } = ours.statement;
    const s = theirs.statement;
    assert.deepEqual(
      [lines, unproved, completeUntil, borderline],
      [s.lines, s.unproved, s.complete_until ?? null, s.borderline ?? 0],
    );
    return unproved.join();
  });
  assert.deepEqual(unproved, ["", "", "end", "start"]);
  assert.match(run(process.execPath, [main, "--cluster", cluster, whole], 0), /with 5 lines.*No write is missing/s);
  verifyBoth(
    cluster,
    rewritten(whole, (lines) => lines.toSpliced(2, 1)),
    1,
  );
  verifyBoth(
    cluster,
    rewritten(whole, (lines) => lines.map((line) => line.replace('"new":"6"', '"new":"7"'))),
    1,
  );

  const { ours, theirs } = verifyBoth(cluster, job, 0);
  const named = (which: (w: Job["writes"][number]) => boolean) =>
    (ours.jobs[0] as Job).writes.filter(which).map((w) => Buffer.from(w.record, "hex").toString());
  const { job: told, unproved_elsewhere = [], unproved_old = [] } = theirs.job_writes;
  assert.deepEqual([ours.jobs[0].ending, named(() => true).length], [told.ending, 4]);
  assert.deepEqual([named((w) => w.elsewhere), named((w) => !w.oldProved)], [unproved_elsewhere, unproved_old]);
  writeFileSync(`${job}.edited`, readFileSync(job, "utf8").replace('"ending":"done"', '"ending":"failed"'));
  verifyBoth(cluster, `${job}.edited`, 1);

  const peeked = verifyBoth(cluster, peek, 0);
  assert.deepEqual([peeked.ours.peek.value, peeked.ours.peek.version], [hex(Buffer.from("6")), "5"]);
  assert.deepEqual([peeked.theirs.peek.value, peeked.theirs.peek.version], ["6", 5]);
  bothRefuseAltered(cluster, peek);
});
