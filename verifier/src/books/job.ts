// The uses of one Once id, with their writes.
import type { Cluster } from "../cluster.js";
import { sha256 } from "../crypto.js";
import { firstBreak, hex, must, type Reader } from "../reader.js";
import { checkLine, endingOf, follows, isFirst, isId, type Line, readLine } from "./line.js";
import { commitFields, decodeLine, field, linesOf, valueFields } from "./text.js";

export const jobStart = '{"format":"lockledger/2/job",';

export function readUse(r: Reader) {
  const spent = readLine(r);
  must(isId(spent.name), "malformed", "a job has no Once id");
  return { spent, writes: r.list(readLine), before: r.list(readLine) };
}
type Use = ReturnType<typeof readUse>;

const readFile = (r: Reader) => ({ id: r.hash(), uses: r.list(readUse, 1) });

function sayUses(uses: Use[]): string {
  const { spent, writes } = uses.at(-1) as Use;
  const listed = writes.map((w) => `{${field("name", w.name)}${valueFields(w)}}`);
  const earlier = uses.length > 1 ? `,"earlier":[${uses.slice(0, -1).map((use) => sayUses([use]))}]` : "";
  const ending = `"ending":"${endingOf(spent.value)}",`;
  return `{${field("id", spent.name.subarray(1))}${ending}${commitFields(spent)}"writes":[${listed}]${earlier}}`;
}

const sayFile = ({ id, uses }: ReturnType<typeof readFile>, proof: Buffer) =>
  `${jobStart}"cluster":"${hex(id)}","job":${sayUses(uses)},"sha256":"${hex(sha256(proof))}",`;

const sameRequest = (a: Line, b: Line) =>
  a.op === b.op &&
  a.stamp.session.equals(b.stamp.session) &&
  a.stamp.encoded.equals(b.stamp.encoded) &&
  a.batch.encoded.equals(b.batch.encoded);

export function checkUse(cluster: Cluster, { spent, writes, before }: Use) {
  checkLine(cluster, spent);
  const isOrdered = !firstBreak(writes, (a, b) => a.name.compare(b.name) < 0);
  must(isOrdered && !writes.some((w) => isId(w.name)), "record", "a write is repeated, or out of its order");
  let next = 0;
  const shown = writes.map((line) => {
    checkLine(cluster, line);
    const elsewhere = line.batch.shard !== spent.batch.shard;
    must(elsewhere || sameRequest(line, spent), "id", "a write is of another job");
    const earlier = before[next]?.name.equals(line.name) ? before[next++] : undefined;
    const oldProved = earlier ? !follows(earlier, line) : isFirst(line);
    if (earlier) checkLine(cluster, earlier);
    const [old, value] = [line.old, line.value].map((v) => (v ? hex(v) : null));
    return { record: hex(line.name), version: String(line.version), old, value, oldProved, elsewhere };
  });
  must(next === before.length, "record", "it has an earlier write to a record that the job did not write");
  return { id: hex(spent.name.subarray(1)), ending: endingOf(spent.value), writes: shown };
}

/** Returns each use, oldest first, or refuses the file. */
export function checkJobs(cluster: Cluster, input: Buffer) {
  const [line = input, extra] = linesOf(input);
  const { id, uses } = decodeLine(line, readFile, sayFile);
  must(id.equals(cluster.id), "cluster", "the job is from another cluster");
  must(!extra, "text", "a line has been added");
  const disorder = firstBreak(
    uses,
    (a, b) => a.spent.name.equals(b.spent.name) && a.spent.batch.index < b.spent.batch.index,
  );
  must(!disorder, "id", "its jobs have other ids, or are repeated");
  return uses.map((use) => checkUse(cluster, use));
}
export type Job = ReturnType<typeof checkUse>;
