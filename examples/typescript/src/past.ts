// Holds what an agent on the network says about the past against the proofs in its reply.

import { isDeepStrictEqual } from "node:util";
import { bookedOf, type Entry } from "./books.js";
import type { Profile, Proved } from "./checks.js";
import type { Calls } from "./requests.js";

const decode = (base64 = "") => Buffer.from(base64, "base64");
const bytesOf = (value: string | Uint8Array | undefined) => (value === undefined ? value : Buffer.from(value));

/** Throws unless the reply of Statement says only what it proves. */
export function checkStatement(profile: Profile, asked: Calls["Statement"][0], reply: Calls["Statement"][1]): void {
  const [after, next] = [decode(asked.after), decode(reply.next)];
  const proofs = [...(after.length > 0 ? [reply.before] : []), ...reply.lines.map((line) => line.proof)];
  const lines = profile.checkStatement(Buffer.from(asked.name), proofs.map(decode));
  const joins = (cursor: Buffer, line: Proved | undefined) => cursor.length === 0 || line?.cursor.equals(cursor);
  if (!joins(after, lines[0]) || !joins(next, lines.at(-1))) {
    throw new Error("lines are missing between two pages");
  }
  for (const [i, said] of reply.lines.entries()) {
    compare(said, lines[i + proofs.length - reply.lines.length]);
  }
}

/** The same for Job. */
export function checkJob(profile: Profile, asked: Calls["Job"][0], reply: Calls["Job"][1]): void {
  for (const use of [reply.job, ...reply.earlier]) {
    compare(use, profile.checkJob(Buffer.from(asked.once), decode(use.proof)));
  }
}

function compare(entry: Entry, proved: Proved | undefined): void {
  const { once, ids, writes } = bookedOf(entry);
  const said = {
    cursor: proved?.cursor,
    ending: entry.ending,
    ids: ids.map((id) => Buffer.from(id)).sort(Buffer.compare),
    writes: writes.map((w) => [bytesOf(w.name), bytesOf(w.old), bytesOf(w.new), w.version]),
  };
  if (!isDeepStrictEqual(said, proved) || !["", ...ids].includes(once)) {
    throw new Error("it misstates a proof");
  }
}
