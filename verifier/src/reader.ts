// The encoding of docs/formats.md, and the error by which every check fails.

/** A failed check. `failure` is the check's bold word in the specification. */
export class Refusal extends Error {
  constructor(
    readonly failure: string,
    why: string,
  ) {
    super(why);
  }
}

export function must(condition: unknown, failure: string, why: string): asserts condition {
  if (!condition) throw new Refusal(failure, why);
}

/** Runs a check and returns its refusal, where a failure is a result. Any other error is a bug, and convicts nobody. */
export function attempt<T>(check: () => T): T | Refusal {
  try {
    return check();
  } catch (error) {
    if (error instanceof Refusal) return error;
    throw error;
  }
}

export type Read<T> = (r: Reader) => T;

/** Decodes all of the input. */
export function decode<T>(input: Buffer, read: Read<T>): T {
  const r = new Reader(input);
  const value = read(r);
  must(r.done, "malformed", "bytes are left over");
  return value;
}

/** Object literals evaluate in order, so the decoders list their fields as the specification does. */
export class Reader {
  at = 0;
  constructor(private readonly input: Buffer) {}

  get done(): boolean {
    return this.at === this.input.length;
  }
  peek(): number | undefined {
    return this.input[this.at];
  }
  /** The bytes read since `start`. A value has one encoding, so these are what was hashed or signed. */
  since(start: number): Buffer {
    return this.input.subarray(start, this.at);
  }
  /** The same, with one byte in each character. */
  text(start: number): string {
    return this.input.toString("latin1", start, this.at);
  }
  take(length: number): Buffer {
    return this.since(this.skip(length));
  }
  literal(text: string): void {
    must(this.take(text.length).toString("latin1") === text, "malformed", `${JSON.stringify(text)} is missing`);
  }
  u8(min = 0, max = 255): number {
    return within(this.input.readUInt8(this.skip(1)), min, max);
  }
  u16(): number {
    return this.input.readUInt16BE(this.skip(2));
  }
  u32(): number {
    return this.input.readUInt32BE(this.skip(4));
  }
  u64(): bigint {
    return this.input.readBigUInt64BE(this.skip(8));
  }
  i64(): bigint {
    return this.input.readBigInt64BE(this.skip(8));
  }
  flag(): boolean {
    return this.u8(0, 1) === 1;
  }
  hash(): Buffer {
    return this.take(32);
  }
  key(): Buffer {
    return this.take(32);
  }
  sig(): Buffer {
    return this.take(64);
  }
  session(): Buffer {
    return this.take(40);
  }
  bytes(min = 0, max = Infinity): Buffer {
    return this.take(within(this.u32(), min, max));
  }
  list<T>(read: Read<T>, min = 0, max = Infinity): T[] {
    return this.repeat(within(this.u32(), min, max), read);
  }
  short<T>(read: Read<T>, min = 0, max = 256): T[] {
    return this.repeat(within(this.u16(), min, max), read);
  }
  optional<T>(read: Read<T>): T | undefined {
    return this.flag() ? read(this) : undefined;
  }
  /** Reads the fields, and keeps their bytes as `encoded`. */
  encoded<T extends object>(read: () => T): T & { encoded: Buffer } {
    const start = this.at;
    return Object.assign(read(), { encoded: this.since(start) });
  }
  /** Reads the fields, and then the signature over them. */
  signed<T extends object>(read: () => T): T & Signed {
    return Object.assign(this.encoded(read), { signature: this.sig() });
  }
  /** Returns where the skipped bytes begin. */
  skip(length: number): number {
    must(length <= this.input.length - this.at, "malformed", "the input ends early");
    this.at += length;
    return this.at - length;
  }
  private repeat<T>(count: number, read: Read<T>): T[] {
    const items: T[] = [];
    while (items.length < count) items.push(read(this));
    return items;
  }
}

export interface Signed {
  encoded: Buffer;
  signature: Buffer;
}

export function within<T extends number | bigint>(n: T, min: number, max: number): T {
  if (min <= n && n <= max) return n;
  throw new Refusal("malformed", `the number ${n} is out of range`);
}

/** The first item that does not follow the one before it. */
export function firstBreak<T>(items: T[], follows: (before: T, item: T) => boolean): T | undefined {
  return items.find((item, i) => i > 0 && !follows(items[i - 1] as T, item));
}

export const ascend = <T>(items: T[], by: (item: T) => number): boolean =>
  firstBreak(items, (a, b) => by(a) < by(b)) === undefined;

/** Adds 1 to a u64, which wraps around. */
export const successor = (n: bigint): bigint => BigInt.asUintN(64, n + 1n);

/** Encodes an integer in `size` bytes. */
export function int(size: 1 | 2 | 4 | 8, n: number | bigint): Buffer {
  const [bytes, wrapped] = [Buffer.allocUnsafe(size), BigInt.asUintN(8 * size, BigInt(n))];
  if (size === 8) bytes.writeBigUInt64BE(wrapped);
  else bytes.writeUIntBE(Number(wrapped), 0, size);
  return bytes;
}

/** Encodes a `bytes` field. */
export const counted = (bytes: Buffer): Buffer => Buffer.concat([int(4, bytes.length), bytes]);

export const hex = (bytes: Buffer): string => bytes.toString("hex");

export const isZero = (bytes: Buffer): boolean => bytes.every((b) => b === 0);

/** Spells a session's short id as the `lockledger` command does, so that a reader can match the two. */
export const sessionName = (session: bigint | Buffer): string =>
  hex(typeof session === "bigint" ? int(8, session) : session.subarray(0, 8));
