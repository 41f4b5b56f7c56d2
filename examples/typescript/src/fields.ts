// Reads a call's fields, as agent.proto names them. It refuses all that the agent's JSON refuses.

import { AgentError } from "./errors.js";
import { withOwnFields } from "./requests.js";

/** Bytes, one in each character. They are much cheaper to join than Buffers, and sort in the same order. */
export type Bytes = string;

export const [i64Min, i64Max] = [-(2n ** 63n), 2n ** 63n - 1n];

/** A change of Apply, or a write of Commit. One that has neither `add` nor `value` deletes. */
export interface Step {
  name: Bytes;
  add?: bigint;
  value?: Bytes;
  atLeast?: bigint;
  ifVersion?: bigint;
  ifExists?: boolean;
}

export const invalid = (why: string) => new AgentError("invalid_argument", why);

function text(value: unknown, key: string): Bytes {
  if (typeof value !== "string") {
    throw invalid(`${key} must be text`);
  }
  if (Buffer.byteLength(value) === value.length) {
    return value;
  }
  if (/\p{Surrogate}/u.test(value)) {
    throw invalid(`${key} is not valid Unicode`);
  }
  return Buffer.from(value).toString("latin1");
}

function flag(value: unknown, key: string): boolean {
  if (typeof value !== "boolean") {
    throw invalid(`${key} must be true or false`);
  }
  return value;
}

function onlyTrue(value: unknown, key: string): boolean {
  if (!flag(value, key)) {
    throw invalid(`${key} is false, so leave it out. To write only a new record, give ifVersion 0`);
  }
  return true;
}

function base64(value: unknown, key: string): Bytes {
  const digits = text(value, key).replace(/={1,2}$/, "");
  if (/[^\w+/-]/.test(digits) || digits.length % 4 === 1) {
    throw invalid(`${key} must be base64`);
  }
  return Buffer.from(digits, "base64").toString("latin1");
}

const integer = (least: bigint, most: bigint) => (value: unknown, key: string) => {
  const isDecimal = ["number", "string"].includes(typeof value) && /^-?(0|[1-9]\d{0,19})$/.test(`${value}`);
  const number = isDecimal ? BigInt(`${value}`) : value;
  if (typeof number !== "bigint" || number < least || number > most) {
    throw invalid(`${key} must be an integer from ${least} to ${most}`);
  }
  return number;
};

/** Returns nanoseconds since 1970. A date that does not fit becomes the nearest, which is refused too. */
function date(value: unknown, key: string): bigint {
  const given = value instanceof Date && !Number.isNaN(value.getTime()) ? value.toISOString() : value;
  const pattern = /^(\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d)(?:\.(\d{1,9}))?(Z|[+-]\d\d:\d\d)$/;
  const [, seconds, fraction = "", zone] = (typeof given === "string" && pattern.exec(given)) || [];
  const ms = Date.parse(`${seconds}${zone}`);
  // Date.parse takes the 31st of any month, and the hour 24.
  if (!seconds || Number.isNaN(ms) || !new Date(`${seconds}Z`).toISOString().startsWith(seconds)) {
    throw invalid(`${key} is not a valid date`);
  }
  const nanoseconds = BigInt(ms) * 1_000_000n + BigInt(fraction.padEnd(9, "0"));
  return nanoseconds < 1n ? 1n : nanoseconds > i64Max ? i64Max : nanoseconds;
}

type Read<T> = (value: unknown, key: string) => T;

const listOf =
  <T>(read: Read<T>): Read<T[]> =>
  (value, key) => {
    if (!Array.isArray(value)) {
      throw invalid(`${key} must be an array`);
    }
    const items = [];
    for (const item of value) {
      items.push(read(item, key));
    }
    return items;
  };

const conditions = ["atLeast", "ifVersion", "ifExists"];

/** Reads these fields, in either spelling. Null and undefined count as left out, unless that drops a safeguard. */
function shape<T extends object>(readers: { [K in keyof T]: Read<T[K]> }): Read<Partial<T>> {
  const known = new Map<string, { name: string; read: Read<unknown> }>();
  for (const [name, read] of Object.entries<Read<unknown>>(readers)) {
    const snake = name.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
    known.set(name, { name, read }).set(snake, { name, read });
  }
  return (given, what) => {
    if (typeof given !== "object" || given === null || Array.isArray(given)) {
      throw invalid(`${what} must be an object`);
    }
    const own = withOwnFields(given) as Record<string, unknown>;
    const fields: Record<string, unknown> = {};
    for (const key of Object.keys(own)) {
      const value = own[key];
      const { name, read } = known.get(key) ?? { name: "", read: undefined };
      if (value === undefined && !conditions.includes(name)) {
        continue;
      }
      if (!read || fields[name] !== undefined) {
        throw invalid(`the field ${JSON.stringify(key)} is ${read ? "given twice" : "unknown"}`);
      }
      if ((value === undefined || value === null) && conditions.includes(name)) {
        throw invalid(`the condition ${key} has no value: give it one, or leave it out`);
      }
      if (value !== null || name === "issued") {
        fields[name] = read(value, key);
      }
    }
    return fields as Partial<T>;
  };
}

const [i64, u32, u64] = [integer(i64Min, i64Max), integer(0n, 2n ** 32n - 1n), integer(0n, 2n ** 64n - 1n)];
const write = { name: text, text, bytes: base64, delete: onlyTrue };
const change = shape({ ...write, add: i64, atLeast: i64, ifVersion: u64, ifExists: onlyTrue });

const steps = (read: typeof change) =>
  listOf((given, key): Step => {
    const { name = "", add, text, bytes, delete: deletes, atLeast, ifVersion, ifExists } = read(given, key);
    if ([add, text, bytes, deletes].filter((action) => action !== undefined).length !== 1) {
      throw invalid(`${JSON.stringify(textOfBytes(name))} needs exactly one of add, text, bytes and delete`);
    }
    return { name, add, value: text ?? bytes, atLeast, ifVersion, ifExists };
  });

export const textOfBytes = (bytes: Bytes) =>
  Buffer.byteLength(bytes) === bytes.length ? bytes : Buffer.from(bytes, "latin1").toString();

const job = { once: text, issued: date };
const reading = { text: flag, proof: flag, label: text };
const acquiring = { exclusive: listOf(text), shared: listOf(text), noWait: flag, repeatable: flag };
const times = { holdMs: u32, leaseMs: u32, maxAgeMs: u64 };
const onGrant = shape({ grant: text });

const shapeOf = {
  Acquire: shape({ ...job, ...reading, ...acquiring, ...times }),
  Get: shape({ ...reading, names: listOf(text), peek: flag }),
  Apply: shape({ ...job, ...reading, changes: steps(change) }),
  CallOff: shape(job),
  Commit: shape({ grant: text, proof: flag, writes: steps(shape(write)) }),
  Stamp: shape({}),
  ...{ Release: onGrant, MarkDone: onGrant, MarkFailed: onGrant, Renew: onGrant, Watch: onGrant },
};

type FieldsOf<M extends keyof typeof shapeOf> = ReturnType<(typeof shapeOf)[M]>;
export type Fields = FieldsOf<"Acquire"> & FieldsOf<"Get"> & FieldsOf<"Apply"> & FieldsOf<"Commit">;

export const shapes = new Map<string, Read<Fields>>(Object.entries(shapeOf));
