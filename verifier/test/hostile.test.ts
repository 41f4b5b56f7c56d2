import assert from "node:assert/strict";
import { test } from "node:test";
import { checkClusterFile } from "../src/clusterfile.js";
import { leaf, sha256 } from "../src/crypto.js";
import { checkFile } from "../src/file.js";
import * as lock1 from "../src/format1/lock.js";
import * as part1 from "../src/format1/part.js";
import { checkItem } from "../src/lock.js";
import { readPart } from "../src/part.js";
import { attempt, counted, decode, hex, int, Refusal } from "../src/reader.js";
import { quote } from "../src/words.js";
import { clusterFiles, clusterNamed, load, loadBoth, unhex } from "./vectors.js";

/** Copies of the input that are cut short or have one bit flipped, at places that the input itself seeds. */
function* damaged(input: Buffer, rounds: number): Generator<Buffer> {
  for (let round = 0; round < rounds; round++) {
    const random = sha256(input, int(4, round));
    const at = random.readUInt32BE() % input.length;
    const copy = Buffer.from(input);
    copy.writeUInt8(copy.readUInt8(at) ^ (1 << (random.readUInt8(4) % 8)), at);
    yield* [copy, input.subarray(0, at)];
  }
}

for (const file of ["proofs", "evidence", "claims"]) {
  test(`damaged ${file} are refused, and crash nothing`, () => {
    const vectors = file === "claims" ? load<"cluster" | "bytes">(file) : loadBoth(file);
    for (const v of vectors.filter((v) => !v.failure)) {
      for (const input of damaged(unhex(v.bytes), 4)) {
        assert.ok(
          attempt(() => checkFile(clusterNamed(v.cluster), input)) instanceof Refusal,
          `${v.name}: ${hex(input)}`,
        );
      }
    }
  });
}

test("a damaged cluster file is refused, or says the same", () => {
  const { text, digest } = clusterFiles[0] ?? assert.fail();
  for (const input of damaged(Buffer.from(text), 100)) {
    const result = attempt(() => checkClusterFile(input));
    assert.ok(result instanceof Refusal || hex(result.digest) === digest, input.toString());
  }
});

test("only a grant's proof is read beyond 64 MiB", () => {
  const v = loadBoth("proofs").find((v) => !v.failure) ?? assert.fail();
  const tooLarge = (magic: string) => {
    const input = Buffer.alloc(65 << 20);
    input.write(magic);
    const refusal = attempt(() => checkFile(clusterNamed(v.cluster), input));
    return refusal instanceof Refusal && refusal.message.includes("the file is over");
  };
  assert.deepEqual([tooLarge("lockledger/2/proof\n"), tooLarge("lockledger/2/evidence\n")], [false, true]);
});

test("a name cannot steer the terminal", () => {
  assert.equal(quote(hex(Buffer.from("é\n\x1b[2J\x9b\u202e"))), String.raw`"é\n\u001b[2J\u{9b}\u{202e}"`);
  assert.equal(quote("ff00"), "0xff00");
});

// Hashed for each grant, this value would make 320 GB.
const [long, grants] = [Buffer.alloc(32 << 20, 1), 10_000];
const zeros = (n: number) => Buffer.alloc(n);

test("a value that grants share is hashed once", () => {
  const name = Buffer.from("a");
  const before = [Buffer.of(0x52), zeros(32), sha256(sha256(long), name), int(8, 1), int(8, 2), zeros(38)];
  const grant = Buffer.concat([Buffer.of(0x21), int(8, 2), zeros(18), ...before]);
  const content = [counted(name), Buffer.of(1), counted(long)];
  const part = decode(
    Buffer.concat([Buffer.of(0x20), zeros(132), grant, ...content, ...Array(grants - 1).fill(grant)]),
    readPart,
  );
  assert.equal(part.grants.length, grants);
  for (const { item, content } of part.grants) checkItem(item, content);
});

test("so it is in format 1", () => {
  const name = counted(Buffer.from("a"));
  const state = [int(8, 1), sha256(long)];
  const before = Buffer.concat([Buffer.of(5, 2), zeros(56), ...state, int(8, 2), zeros(36)]);
  const after = [...state, int(8, 3), int(8, 2), zeros(8), int(8, 2), int(4, 1), zeros(8)];
  const grant = Buffer.concat([Buffer.of(2, 1), int(8, 2), zeros(16), leaf(before, name), ...after, name, before]);
  const part = decode(
    Buffer.concat([Buffer.of(0x10), zeros(68), grant, counted(long), ...Array(grants - 1).fill(grant)]),
    part1.readPart,
  );
  assert.equal(part.entries.length, grants);
  for (const { entry, backing } of part.entries) lock1.checkGrant(entry, backing ?? assert.fail());
});
