// The agent's calls, and the parts of them that callers give and get.

import { types } from "node:util";
import type { Entry } from "./books.js";
import type { Page, RawWrite } from "./changes.js";

/** When a job was issued: a Date, or the same in RFC 3339. */
export type Issued = Date | string;

/** A job's id, and when it was issued. A job that gives the same date in every delivery is never done twice. */
export interface JobID {
  once?: string;
  issued?: Issued;
}

/** The fields of Acquire. */
export interface Locks extends JobID {
  exclusive?: string[];
  shared?: string[];
  noWait?: boolean;
  holdMs?: number;
  leaseMs?: number;
  maxAgeMs?: number;
}

/** One change of Apply. Leave out a condition that is not wanted: undefined, null and false are refused. */
export type Change = { name: string; ifVersion?: bigint; ifExists?: boolean } & (
  | { add: bigint; atLeast?: bigint }
  | { text: string }
  | { delete: true }
);

/** A record as it was read. `text` is undefined if it has no value, and `version` is for `ifVersion`. */
export interface Read {
  text: string | undefined;
  version: bigint;
}

// JSON carries 64-bit numbers as strings.
export interface Row {
  text?: string;
  bytes?: string;
  version: string;
  token: string;
}
export type Records = Record<string, Row>;
export type Write = { name: string } & ({ text: string } | { delete: true });

/** The request and the reply of each call. */
export interface Calls {
  Acquire: [Locks & { text: true; repeatable?: boolean }, { grant: string; records: Records; validMs: string }];
  Get: [{ names: string[]; text: true; peek?: true; proof?: true }, { records: Records; proof?: string }];
  Apply: [JobID & { changes: Change[]; text: true }, { records: Records }];
  CallOff: [JobID, object];
  List: [{ prefix: string; after: string }, { names: string[]; binaryNames: string[]; next: string }];
  WatchRecord: [{ name: string; after?: string; text: true }, { write?: RawWrite }];
  Statement: [
    { name: string; fromTime?: string; toTime?: string; after: string; text: true; proof?: boolean },
    { lines: Entry[]; next: string; before?: string },
  ];
  Job: [{ once: string; text: true; proof?: boolean }, { job: Entry; earlier: Entry[] }];
  Changes: [
    { prefix: string; after: string; untilNow: boolean; loop?: string; ageMs?: number; sinceUs?: number; text: true },
    Page,
  ];
  Stamp: [object, { nowUs: string }];
  Commit: [{ grant: string; writes: Write[] }, object];
  MarkDone: [{ grant: string }, object];
  MarkFailed: [{ grant: string }, object];
  Release: [{ grant: string }, object];
  Renew: [{ grant: string }, { validMs: string }];
  Watch: [{ grant: string }, { lost: boolean }];
}

export type Call = <M extends keyof Calls>(method: M, body: Calls[M][0], signal?: AbortSignal) => Promise<Calls[M][1]>;

/** Whether a job has an id. The agent takes a null, as from JSON, for none. */
export const hasID = ({ once }: JobID) => typeof once === "string";

/** Every field that a caller may give, in both of the agent's spellings. */
const fields = [
  ...["once", "issued", "label", "exclusive", "shared", "names", "changes", "writes", "name", "add", "text", "delete"],
  ...["noWait", "holdMs", "leaseMs", "maxAgeMs", "no_wait", "hold_ms", "lease_ms", "max_age_ms"],
  ...["atLeast", "ifVersion", "ifExists", "at_least", "if_version", "if_exists"],
];

/** Makes an object's inherited fields its own. A spread and JSON would drop them, and a class's getters are such. */
export function withOwnFields<T>(value: T): T {
  if (typeof value !== "object" || value === null) {
    return value;
  }
  const isLiteral = Object.getPrototypeOf(value) === Object.prototype && !types.isProxy(value);
  if (isLiteral && Object.getOwnPropertyNames(value).length === Object.keys(value).length) {
    return value;
  }
  const hidden = fields.filter((key) => key in value && !Object.prototype.propertyIsEnumerable.call(value, key));
  const found = hidden.map((key) => [key, Reflect.get(value, key)]);
  return found.length > 0 ? { ...value, ...Object.fromEntries(found) } : value;
}

/** Returns a request as it would be sent now, so that its caller can change the arguments while the call goes on. */
export function copyOf<T>(value: T): T {
  if (typeof value !== "object" || value === null) {
    return value;
  }
  if (Array.isArray(value)) {
    return value.map(copyOf) as T;
  }
  if (value instanceof Date) {
    return new Date(value) as T;
  }
  if ("toJSON" in value && typeof value.toJSON === "function") {
    return copyOf(value.toJSON());
  }
  const copy = Object.assign({}, withOwnFields(value));
  for (const key in copy) {
    copy[key] = copyOf(copy[key]);
  }
  return copy;
}

export function rowOf(records: Records, name: string): Row {
  const row = Object.hasOwn(records, name) ? records[name] : undefined;
  if (row === undefined) {
    throw new Error(`the grant does not hold ${name}`);
  }
  return row;
}

/** Returns a record's value, or undefined if it has none. */
export function textOf(records: Records, name: string): string | undefined {
  const row = rowOf(records, name);
  if (row.bytes !== undefined) {
    throw new Error(`the value of ${name} is not text`);
  }
  return row.text;
}
