// One line of a statement or a job: a write, with its proof.
import { type Cluster, latestTimeOf, readCertificate, readHeader, timeOf } from "../cluster.js";
import { climb, readPath, sha256, zeroHash } from "../crypto.js";
import { applied, entryHash, readEntry, readValue, valueHash } from "../lock.js";
import { chained, readItemPath, readStamp } from "../part.js";
import { firstBreak, isZero, must, type Reader, successor } from "../reader.js";

const written = 5;

export const readName = (r: Reader) => r.bytes(1, 256);
export const isId = (name: Buffer) => name[0] === 0;

function readWrite(r: Reader) {
  const [name, old, value, entry] = [readName(r), readValue(r), readValue(r), readEntry(r)];
  must([written, applied].includes(entry.kind) && isZero(entry.after.content), "malformed", "an entry is no write");
  entry.after.content = sha256(valueHash({ name, value }), name);
  return { name, old, value, op: entry.op, version: entry.after.version, root: readItemPath(r)(entryHash(entry)) };
}
export type Write = ReturnType<typeof readWrite>;

function readSeal(r: Reader) {
  const headers = r.list(readHeader, 1);
  must(
    headers.every((h) => isZero(h.signature)),
    "malformed",
    "a header has a signature",
  );
  return { headers, batch: headers[0] as (typeof headers)[number], certificate: readCertificate(r) };
}
type Seal = ReturnType<typeof readSeal>;

export const readLine = (r: Reader) => ({
  ...readWrite(r),
  earliest: r.i64(),
  latest: r.i64(),
  key: r.key(),
  partial: r.flag(),
  spent: r.list(readWrite),
  elsewhere: r.list(readName),
  stamp: readStamp(r),
  partPath: readPath(r),
  ...readSeal(r),
  earlier: r.optional(readSeal),
});
export type Line = ReturnType<typeof readLine>;

function checkSeal(cluster: Cluster, { headers, batch, certificate }: Seal): void {
  const last = headers.at(-1) ?? batch;
  const connects = !firstBreak(headers, (before, h) => h.prev.equals(cluster.headerDigest(before)));
  must(connects && last.shard === batch.shard, "chain", "its headers do not connect");
  must(cluster.certifiesHeader(certificate, last), "certificate", "no quorum of witnesses certified its batch");
}

export function checkLine(cluster: Cluster, line: Line): void {
  const { batch, earlier } = line;
  cluster.at(batch.epoch); // before its hashes, which other rules may make in another way
  const isUnder = climb(chained(line.stamp, line.root).hash, line.partPath).equals(batch.root);
  must(isUnder && batch.shard === cluster.shardOf(line.name), "root", "it is not the write that was certified");
  const own = (id: Write) => isId(id.name) && id.root.equals(line.root) && id.op === line.op;
  const other = (name: Buffer) => isId(name) && cluster.shardOf(name) !== batch.shard;
  must(line.spent.every(own) && line.elsewhere.every(other), "id", "its Once id is not that of its commit");
  if (earlier) {
    const isBefore = earlier.batch.shard === batch.shard && earlier.batch.index < batch.index;
    must(isBefore, "chain", "it is dated by a batch that is not before it");
    checkSeal(cluster, earlier);
  }
  checkSeal(cluster, line);
}

/** A time by which the line's batch had been sent. */
export const sentBy = (line: Line): bigint => latestTimeOf(line.certificate);

/** A time before which it was not certified, or 0. */
export function certifiedFrom(line: Line): bigint {
  const own = [line, line.earlier].find((s) => s?.headers.length === 1 && s.certificate.epoch === s.batch.epoch);
  return own ? timeOf(own.certificate) : 0n;
}

/** The commit's ids without their prefix, ascending. */
export const idsOf = (line: Line): Buffer[] =>
  [...line.spent.map((w) => w.name), ...line.elsewhere].map((id) => id.subarray(1)).sort(Buffer.compare);

export const isFirst = (line: Line): boolean => line.version === 1n && !line.old;

/** Refuses a line that does not come next. Returns whether it leaps, as after its record was deleted and forgotten. */
export function follows(before: Line, line: Line): boolean {
  const leaps = line.version !== successor(before.version);
  must(line.name.equals(before.name), "record", "it is of another record");
  const mayLeap = !before.value && line.batch.index > before.batch.index;
  must(!leaps || mayLeap, "missing", `a line is missing or out of place before version ${line.version}`);
  const continues = line.old && before.value ? line.old.equals(before.value) : line.old === before.value;
  must(continues, "value", `the old value of version ${line.version} is not the one that was written before it`);
  return leaps;
}

/** How the job ended whose id has this memo. */
export function endingOf(memo: Buffer | undefined): string {
  if (memo?.length !== 12) return "done";
  const names = Buffer.from(sha256().subarray(0, 6));
  names[0] ||= 1;
  if (memo.equals(Buffer.concat([zeroHash.subarray(0, 1), names, zeroHash.subarray(0, 5)]))) {
    return "called off or marked as done";
  }
  return { 0: "done", 3: "called off", 4: "failed", 5: "done" }[memo.readUInt8()] ?? "refused";
}
