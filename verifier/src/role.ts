// A client's role, with the prefixes and the expiry that limit it.
import { isUtf8 } from "node:buffer";
import { firstBreak, must, type Reader, within } from "./reader.js";

const [reader, worker, operator, gateway] = [1, 2, 3, 6];
const withRights = 0x80;
const withSerial = 0x80;

function readPrefixes(r: Reader, length: number): number {
  const prefixes = Array.from({ length }, () => r.bytes(0, 128));
  must(!prefixes.some((prefix) => !isUtf8(prefix) || prefix.includes(0)), "malformed", "a prefix is not text");
  must(!firstBreak(prefixes, (a, b) => a.compare(b) < 0), "malformed", "prefixes are out of order");
  return prefixes.length;
}

function readRights(r: Reader, role: number): void {
  const first = r.u8();
  if (first >= withSerial) {
    within(r.u64(), 1, Infinity);
    r.u64();
  }
  const [read, write] = [readPrefixes(r, first % withSerial), readPrefixes(r, r.u8())];
  const expires = within(r.i64(), 0, Infinity);
  within(read + write, expires === 0n && first < withSerial ? 1 : 0, role === operator ? 0 : 32);
  must(role === worker || write === 0, "malformed", "only a worker has prefixes to write");
}

/** Reads the role of a reader, a worker, an operator or a gateway. It returns the bytes that the owner signs. */
export function readClientRole(r: Reader): Buffer {
  const start = r.at;
  const first = r.u8();
  const role = first % withRights;
  must([reader, worker, operator, gateway].includes(role), "malformed", "the role is not a client's");
  if (first >= withRights) readRights(r, role);
  return r.since(start);
}
