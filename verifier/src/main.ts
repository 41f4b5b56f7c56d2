// The command. It exits with 0 if the input verifies, 1 if it does not, 2 if it could not be checked,
// and 3 if only a later verifier can judge it.
import { once } from "node:events";
import { createReadStream } from "node:fs";
import { buffer } from "node:stream/consumers";
import { parseArgs } from "node:util";
import { checkClusterFile, maxClusterFile } from "./clusterfile.js";
import { checkFile, maxFile } from "./file.js";
import { attempt, hex, Refusal } from "./reader.js";
import { tell } from "./words.js";

const usage = `Usage: node dist/src/main.js --cluster cluster.json [--json] [FILE]

Checks the cluster file, and FILE if there is one: evidence, a grant's or a peek's proof, a claim, a statement or a job.`;

const exhibitMagic = /^lockledger\/[23]\/exhibit\n/;

/** Reads one byte past the limit at most, which is enough to refuse a larger file. */
const read = (path: string, limit: number) => buffer(createReadStream(path, { end: limit }));

type Result = { cluster: object; entries?: object[] };

function check(clusterFile: Buffer, input: Buffer | undefined): { result: Result; lines: Iterable<string>[] } {
  const { cluster } = checkClusterFile(clusterFile);
  const file = { id: hex(cluster.id), version: cluster.version, owner: hex(cluster.owner) };
  const trust = [
    `The cluster file vouches only for itself. Ask the owner whether version ${file.version} is theirs, with`,
    `  id    ${file.id}`,
    `  owner ${file.owner}`,
  ];
  if (!input) return { result: { cluster: file }, lines: [["Valid cluster file."], trust] };
  const shown = checkFile(cluster, input);
  return { result: { cluster: file, ...shown }, lines: [tell(shown), trust] };
}

/** Yields a proof's entries one at a time, since together they may be longer than a string can be. */
function* asJSON({ entries, ...rest }: Result): Generator<string> {
  const head = JSON.stringify({ valid: true, ...rest }, null, 2);
  if (!entries) return yield head;
  yield `${head.slice(0, -"\n}".length)},\n  "entries": [`;
  for (const [i, entry] of entries.entries()) {
    yield JSON.stringify(entry, null, 2).replace(/^/gm, "    ") + (i < entries.length - 1 ? "," : "");
  }
  yield "  ]\n}";
}

async function main(): Promise<number> {
  const { values, positionals } = parseArgs({
    options: { cluster: { type: "string" }, json: { type: "boolean" }, help: { type: "boolean", short: "h" } },
    allowPositionals: true,
  });
  if (values.help) {
    console.log(usage);
    return 0;
  }
  const [path, extra] = positionals;
  if (values.cluster === undefined || extra !== undefined) throw new Error(usage);
  const clusterFile = await read(values.cluster, maxClusterFile);
  const input = path === undefined ? undefined : await read(path, maxFile);
  // Calling it malformed would tell an arbiter that a true exhibit is false.
  if (input !== undefined && exhibitMagic.test(input.toString("latin1", 0, 32))) {
    throw new Error("This verifier cannot check a job's exhibit. Use `lockledger verify`.");
  }

  const checked = attempt(() => check(clusterFile, input));
  if (checked instanceof Refusal) {
    const { failure, message: reason } = checked;
    if (failure === "later") {
      const words = `Cannot judge: ${reason}. That neither convicts nor acquits. Use a later verifier.`;
      console.log(values.json ? JSON.stringify({ cannot_judge: true, failure, reason }) : words);
      return 3;
    }
    console.log(values.json ? JSON.stringify({ valid: false, failure, reason }) : `Not valid (${failure}): ${reason}.`);
    return 1;
  }
  for (const lines of values.json ? [asJSON(checked.result)] : checked.lines) {
    for (const line of lines) if (!process.stdout.write(`${line}\n`)) await once(process.stdout, "drain");
  }
  return 0;
}

process.exitCode = await main().catch((error: Error) => {
  console.error(error.message);
  return 2;
});
