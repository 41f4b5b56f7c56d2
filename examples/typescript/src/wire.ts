// The bytes of the agent's stream, which docs/stream.md describes.

import { isUtf8 } from "node:buffer";
import { AgentError } from "./errors.js";
import { type Bytes, type Fields, invalid, type Step, shapes, textOfBytes } from "./fields.js";
import type { Records, Row } from "./requests.js";

export const kinds = {
  ...{ Hello: 1, Acquire: 2, Release: 3, Commit: 4, MarkDone: 5, MarkFailed: 6, Renew: 7, Get: 8, Apply: 9 },
  ...{ CallOff: 10, Stamp: 11, Other: 12, Cancel: 13, HandOver: 14, Done: 128, Failed: 129, Lost: 130, Stopping: 131 },
};
export const [shared, exclusive] = [1, 2];

const writing = ["Commit", "MarkDone", "MarkFailed", "Apply", "CallOff"];
const onGrant = ["Release", "Commit", "MarkDone", "MarkFailed", "Renew", "Watch"];
const codes = [
  ...["unknown", "canceled", "unknown", "invalid_argument", "deadline_exceeded", "not_found", "already_exists"],
  ...["permission_denied", "resource_exhausted", "failed_precondition", "aborted", "out_of_range", "unimplemented"],
  ...["internal", "unavailable", "data_loss", "unauthenticated"],
];
const [noValue, proofFile] = [0xffff_ffff, 512];
/** A longer message would end the stream, and with it the other calls. */
const maxBody = (8 << 20) - 64;

export const u8 = (n: number): Bytes => String.fromCharCode(n);
export const u16 = (n: number): Bytes => String.fromCharCode(n >>> 8, n & 255);
export const u32 = (n: number): Bytes => String.fromCharCode(n >>> 24, (n >>> 16) & 255, (n >>> 8) & 255, n & 255);
export const u64 = (n: bigint): Bytes => u32(Number(BigInt.asUintN(32, n >> 32n))) + u32(Number(BigInt.asUintN(32, n)));

/** A record as a call has found or left it. */
export interface Found {
  version: bigint;
  token: bigint;
  value: Buffer | undefined;
}

/** A job of a batch whose answer has a proof. */
export interface Proved {
  /** Holds the agent to the order of this job and the one ahead of it in its line, or throws OutOfTurn. */
  checkTurn(before: this): Promise<void>;
}

/** A call, checked and encoded. It shares nothing with its caller's arguments. */
export class Request {
  readonly kind: number;
  readonly writes: boolean;
  readonly fields: Fields;
  readonly grant: string | undefined;
  /** The records that its answer has. */
  readonly locks: { mode: number; name: Bytes }[] = [];
  /** That of a job in a batch. */
  turn: { place: number; encoded: Bytes } | undefined;
  /** That job's try, once an agent on the network has proved its answer. */
  proved: Proved | undefined;
  /** A copy of the body of a call that goes as JSON. */
  readonly asked: unknown;
  #bits = 0;
  #options: Bytes = "";
  readonly #body: Bytes = "";

  constructor(
    readonly method: string,
    body: unknown,
  ) {
    const read = shapes.get(method);
    const fields = read?.(body, "the request") ?? {};
    this.fields = fields;
    this.kind = (read && kinds[method as keyof typeof kinds]) ?? kinds.Other;
    this.asked = this.kind === kinds.Other ? structuredClone(body) : undefined;
    this.writes = writing.includes(method);
    this.grant = onGrant.includes(method) ? (fields.grant ?? "") : undefined;
    if (method === "Acquire") {
      this.#lock(shared, fields.shared);
      this.#lock(exclusive, fields.exclusive);
      this.#body = list(this.locks, ({ mode, name }) => u8(mode) + text(name));
    } else if (method === "Commit") {
      this.#body = list(fields.writes ?? [], (write) => text(write.name) + value(write.value));
    } else if (method === "Get") {
      this.#lock(shared, fields.names);
      this.#body = list(fields.names ?? [], text);
    } else if (method === "Apply") {
      this.locks = (fields.changes ?? []).map(({ name }) => ({ mode: exclusive, name }));
      this.#body = list(fields.changes ?? [], change);
    } else if (!read) {
      const json = JSON.stringify(body, (_, part) => (typeof part === "bigint" ? String(part) : part));
      this.#body = text(Buffer.from(method).toString("latin1")) + Buffer.from(json).toString("latin1");
    }
    this.#addOptions(fields);
    if (this.#options.length + this.#body.length > maxBody) {
      throw new AgentError("resource_exhausted", "a call may have at most 8 MiB");
    }
  }

  #lock(mode: number, names: Bytes[] = []): void {
    for (const name of names) {
      this.locks.push({ mode, name });
    }
  }

  #addOptions({ once, issued, holdMs, leaseMs, maxAgeMs, label, noWait, repeatable, proof, peek }: Fields): void {
    if (once === undefined && (issued !== undefined || this.method === "CallOff")) {
      throw invalid("the once id is missing");
    }
    this.#option(4, once !== undefined && u16(1) + text(once) + u64(issued ?? 0n));
    this.#option(8, !!holdMs && u32(Number(holdMs)));
    this.#option(16, !!leaseMs && u32(Number(leaseMs)));
    this.#option(32, !!maxAgeMs && u64(maxAgeMs));
    this.#option(64, !!label && text(label));
    this.#bits |= (noWait ? 128 : 0) | (repeatable ? 256 : 0) | (proof ? proofFile : 0) | (peek ? 16384 : 0);
  }

  #option(bit: number, argument: Bytes | false): void {
    if (argument) {
      this.#bits |= bit;
      this.#options += argument;
    }
  }

  /** Gives an Apply its place in a line of 8 bytes. That is the last option. */
  takeTurn(line: Bytes, place: number): this {
    this.turn = { place, encoded: line + u32(place) };
    this.#option(8192, this.turn.encoded);
    return this;
  }

  /** Returns the Try, Acquire or CallOff of an id that has this call's date. */
  aboutID(method: "Try" | "Acquire" | "CallOff", once: Bytes): Request {
    const request =
      method === "CallOff"
        ? new Request(method, { once: "-" })
        : new Request("Acquire", { repeatable: true, noWait: method === "Try" });
    request.#options = "";
    request.#addOptions(Object.assign(request.fields, this.fields, { once }));
    return request;
  }

  /** Returns the body of its message. A worker that checks its answer makes its own file of the proof. */
  encode(nonce: Bytes, grant: number | undefined): Bytes {
    return (
      u16(nonce ? (this.#bits & ~proofFile) | 2 : this.#bits) +
      nonce +
      this.#options +
      (grant ? u32(grant) : "") +
      this.#body
    );
  }

  /** Reads the body of its Done, and returns it as the agent's JSON would have it. */
  reply(body: Buffer): object {
    if (this.kind === kinds.Other) {
      return JSON.parse(body.toString());
    }
    if (this.kind === kinds.Stamp) {
      return { nowUs: String(body.readBigUInt64BE()) };
    }
    if (this.grant !== undefined && !this.fields.proof) {
      return {};
    }
    const rest = new Cursor(body, this.kind === kinds.Acquire || this.kind === kinds.Renew ? 4 : 0);
    const found = this.locks.map(() => rest.record());
    const reply = this.writes && this.kind !== kinds.Apply ? {} : { records: this.records(found) };
    return this.fields.proof ? { ...reply, proof: rest.all().toString("base64") } : reply;
  }

  /** Returns one record for each of its locks, as the agent's JSON would have them. */
  records(found: Found[]): Records {
    const records: Records = Object.create(null);
    found.forEach(({ version, token, value }, at) => {
      const row: Row = { version: String(version), token: String(token) };
      if (value && this.fields.text && isUtf8(value)) {
        row.text = value.toString();
      } else if (value) {
        row.bytes = value.toString("base64");
      }
      records[textOfBytes(this.locks[at]?.name ?? "")] = row;
    });
    return records;
  }
}

/** Returns a whole message. */
export const message = (kind: number, number: number, body: Bytes): Bytes =>
  u32(body.length + 5) + u8(kind) + u32(number) + body;

/** Returns the body of Hello. A worker that checks no proofs knows no rules. */
export const hello = (token: string, knownRules?: number): Bytes =>
  u16(1) + text(token) + (knownRules ? u16(knownRules) + text("typescript") : "");

/** Returns the call for the hand-over that ends a set. */
export const handOver = (shard: number, set: number): Request =>
  Object.assign(new Request("Stamp", {}), { kind: kinds.HandOver, encode: () => u16(0) + u16(shard) + u32(set) });

/** Reads the body of a Failed. */
export function failure(body: Buffer): { error: AgentError; proof: Buffer } {
  const rest = new Cursor(body, 2);
  const [reason, why] = [rest.text(), rest.text()];
  for (let unmet = rest.take(2).readUInt16BE(); unmet > 0; unmet--) {
    rest.text();
    rest.record();
  }
  const code = (body.readUInt8(1) ? undefined : codes[body.readUInt8()]) ?? "unknown";
  return { error: new AgentError(code, why, { reason }), proof: rest.all() };
}

class Cursor {
  constructor(
    private readonly body: Buffer,
    private at: number,
  ) {}

  take(size: number): Buffer {
    this.at += size;
    if (this.at > this.body.length) {
      throw new RangeError("the answer is cut short");
    }
    return this.body.subarray(this.at - size, this.at);
  }

  all(): Buffer {
    return this.body.subarray(this.at);
  }

  text(): string {
    return this.take(this.take(2).readUInt16BE()).toString();
  }

  record(): Found {
    const { body, at } = this;
    const size = body.readUInt32BE(at + 16);
    this.at += 20;
    const value = size === noValue ? undefined : this.take(size);
    return { version: body.readBigUInt64BE(at), token: body.readBigUInt64BE(at + 8), value };
  }
}

function text(bytes: Bytes): Bytes {
  if (bytes.length > 0xffff) {
    throw invalid(`a name, id or label of ${bytes.length} bytes`);
  }
  return u16(bytes.length) + bytes;
}

const value = (bytes: Bytes | undefined): Bytes => (bytes === undefined ? u32(noValue) : u32(bytes.length) + bytes);

function list<T>(items: T[], encode: (item: T) => Bytes): Bytes {
  if (items.length > 0xffff) {
    throw new AgentError("resource_exhausted", `a call with ${items.length} records`);
  }
  return items.reduce((bytes, item) => bytes + encode(item), u16(items.length));
}

function change({ name, add, value: put, atLeast, ifVersion, ifExists }: Step): Bytes {
  const conditions = (atLeast === undefined ? 0 : 1) | (ifVersion === undefined ? 0 : 2) | (ifExists ? 4 : 0);
  const limits = (atLeast === undefined ? "" : u64(atLeast)) + (ifVersion === undefined ? "" : u64(ifVersion));
  const [action, argument] = add === undefined ? [2, value(put)] : [1, u64(add)];
  return u8(action) + u8(conditions) + text(name) + argument + limits;
}
