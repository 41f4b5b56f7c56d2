// A worker's checks of the lines and jobs that an agent passes on from a book.
import { checkUse, readUse } from "../books/job.js";
import { checkLine, follows, idsOf, type Line, readLine } from "../books/line.js";
import type { Cluster } from "../cluster.js";
import { decode, int, must } from "../reader.js";
import { Behind, setOf, type Trust } from "./trust.js";

/** Returns the newest of the files by which some lines are judged. The witnesses of any set so far count, each for its own time. */
function fileFor(trust: Trust, lines: Line[]): Cluster {
  const files = lines.map(({ batch, certificate }) => {
    const file = trust.files[batch.shard];
    must(file, "shard", "the cluster has no such shard");
    if (certificate.epoch >> 32n > setOf(file)) throw new Behind(batch.shard);
    return file;
  });
  return files.reduce((a, b) => (setOf(b) > setOf(a) ? b : a));
}

const shown = (commit: Line, lines: Line[], ending: string) => ({
  cursor: Buffer.concat([int(8, commit.batch.index), int(8, commit.version)]),
  ending,
  ids: idsOf(commit),
  writes: lines.map((line) => [line.name, line.old, line.value, line.version]),
});

/** Returns consecutive writes of a record, or refuses them. */
export function checkLines(trust: Trust, name: Buffer, proofs: Buffer[]) {
  const lines = proofs.map((proof) => decode(proof, readLine));
  return lines.map((line, i) => {
    must(line.name.equals(name), "record", "a line is of another record");
    checkLine(fileFor(trust, [line]), line);
    if (i > 0) follows(lines[i - 1] as Line, line);
    return shown(line, [line], "");
  });
}

/** Returns one use of an id, or refuses it. */
export function checkOneJob(trust: Trust, once: Buffer, proof: Buffer) {
  const use = decode(proof, readUse);
  must(use.spent.name.subarray(1).equals(once), "id", "it is another job");
  return shown(use.spent, use.writes, checkUse(fileFor(trust, [use.spent, ...use.writes, ...use.before]), use).ending);
}
