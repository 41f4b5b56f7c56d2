// Entries and the lock rules.
import { hashOnce, sha256, zeroHash } from "./crypto.js";
import { must, type Reader, Refusal, successor, within } from "./reader.js";

const [queued, taken, granted, read] = [1, 2, 3, 7];
export const applied = 8;
const [shared, exclusive] = [1, 2];
const [isFloor, isRestored] = [1n << 63n, 1n << 62n];

export const readStep = (r: Reader) => ({ kind: r.u8(), mode: r.u8(), ticket: r.u64() });
type Step = ReturnType<typeof readStep>;

interface Summary {
  content: Buffer;
  version: bigint;
  /** The first write of a chain, or since a restore, goes above this version. It is 0 from then on. */
  floor: bigint;
  next: bigint;
  oldest: bigint;
  oldestExclusive: bigint;
  granted: bigint;
  holders: number;
  latestSend: bigint;
}

export interface Entry extends Step {
  op: bigint;
  claim: number;
  prev: Buffer;
  after: Summary;
}

const readKindAndMode = (r: Reader, byte = r.u8()) => ({ kind: within(byte >> 4, 0, applied), mode: byte & 15 });

function versionAndFloor(either: bigint, next: bigint): [bigint, bigint] {
  if (either < isRestored) return [either, 0n];
  const both: [bigint, bigint] =
    either < isFloor ? [either - isRestored, (next >> 48n) << 45n] : [0n, either - isFloor];
  must(both[1] !== 0n, "malformed", "a floor is 0");
  must(either !== isRestored, "malformed", "a restored version is 0");
  return both;
}

function readTicket(r: Reader, next: bigint): bigint {
  const distance = BigInt(r.u32());
  must(distance < next, "malformed", "a ticket is below 1");
  return distance && next - distance;
}

// A worker runs all this for each call. V8 is slow to spread an object into a larger one, so each lists its fields.

export function readEntry(r: Reader): Entry {
  const [{ kind, mode }, prev, content, either, next] = [readKindAndMode(r), r.hash(), r.hash(), r.u64(), r.u64()];
  const [version, floor] = versionAndFloor(either, next);
  const [ticket, oldest] = [readTicket(r, next), readTicket(r, next)];
  const [oldestExclusive, granted] = [readTicket(r, next), readTicket(r, next)];
  const [holders, op, claim, latestSend] = [r.u32(), r.u64(), r.u16(), r.i64()];
  const after = { content, version, floor, next, oldest, oldestExclusive, granted, holders, latestSend };
  return { kind, mode, ticket, op, claim, prev, after };
}

const encoding = Buffer.alloc(119);
/** Its integers wrap around. */
const fields = new DataView(encoding.buffer, encoding.byteOffset, encoding.length);

export function entryHash({ kind, mode, ticket, op, claim, prev, after: s }: Entry): Buffer {
  const distance = (t: bigint) => Number(t && BigInt.asUintN(32, s.next - t));
  fields.setUint8(0, (kind << 4) | mode);
  encoding.set(prev, 1);
  encoding.set(s.content, 33);
  fields.setBigUint64(65, s.floor ? (s.version ? s.version + isRestored : s.floor + isFloor) : s.version);
  fields.setBigUint64(73, s.next);
  fields.setUint32(81, distance(ticket));
  fields.setUint32(85, distance(s.oldest));
  fields.setUint32(89, distance(s.oldestExclusive));
  fields.setUint32(93, distance(s.granted));
  fields.setUint32(97, s.holders);
  fields.setBigUint64(101, op);
  fields.setUint16(109, claim);
  fields.setBigInt64(111, s.latestSend);
  return sha256(encoding);
}

export const isGrant = ({ kind }: { kind: number }): boolean => kind === granted || draws(kind);

/** A Get or an Apply that finds a record free draws, is granted and closes its ticket in one step. */
const passes = (kind: number) => kind === read || kind === applied;
const draws = (kind: number) => kind === taken || passes(kind);

export const drawsWrite = ({ kind, mode }: Step): boolean => mode === exclusive && (kind === queued || draws(kind));

/** An entry. A grant has the summary before it too. */
export type Item = Entry & { before?: Summary };

/** A grant is worked out whether or not the rules allow it, so that one which breaks them can be proved. */
export function readItem(r: Reader): Item {
  const kind = within((r.peek() ?? 0) >> 4, 1, applied);
  if (!isGrant({ kind })) return readEntry(r);
  const [{ mode }, ticket, op, claim] = [readKindAndMode(r), r.u64(), r.u64(), r.u16()];
  const [latestSend, predecessor] = [r.i64(), readEntry(r)];
  const before = predecessor.after;
  const follows = draws(kind) ? latestSend >= before.latestSend : latestSend === before.latestSend;
  must(follows, "malformed", "a grant's latest send time does not follow");
  const after = draw(before, { kind, mode, ticket });
  [after.granted, after.latestSend] = [ticket, latestSend];
  if (!passes(kind)) after.holders = (before.holders + 1) >>> 0;
  if (passes(kind) && after.oldest === ticket) after.oldest = 0n;
  if (passes(kind) && after.oldestExclusive === ticket) after.oldestExclusive = 0n;
  if (kind === applied) {
    [after.version, after.floor, after.content] = [versionAfter(before), 0n, r.hash()];
  }
  return { kind, mode, ticket, op, claim, prev: entryHash(predecessor), after, before };
}

/** The version that a write gives. */
export const versionAfter = ({ version, floor }: Summary): bigint => successor(version > floor ? version : floor);

/** Returns a new summary, with the step's ticket drawn if it draws one. */
function draw(s: Summary, { kind, mode }: Step): Summary {
  const drawn = { ...s };
  if (draws(kind)) {
    drawn.oldest ||= s.next;
    drawn.oldestExclusive ||= mode === exclusive ? s.next : 0n;
    drawn.next = successor(s.next);
  }
  return drawn;
}

/** Refuses a grant that the summary before it forbids. */
export function judge(before: Summary, step: Step): void {
  const { kind, mode, ticket: t } = step;
  const exists = ((mode === shared && kind !== applied) || mode === exclusive) && t !== 0n;
  if (!exists) throw new Refusal("ticket", `ticket ${t} in mode ${mode} cannot exist`);
  const refusal = (failure: string, how: string) =>
    new Refusal(failure, `${mode === shared ? "shared" : "exclusive"} ticket ${t} was granted ${how}`);
  if (draws(kind) && t !== before.next) throw refusal("ticket", `at once when ticket ${before.next} was to be drawn`);
  const s = draw(before, step);
  if (s.granted >= t) throw refusal("passed-over", `after ticket ${s.granted}`);
  if (mode !== shared && s.holders !== 0) throw refusal("conflict", "while the lock was held");
  const blocker = mode === exclusive ? s.oldest : s.oldestExclusive;
  if (0n < blocker && blocker < t) {
    if (blocker <= s.granted) throw refusal("conflict", `while ticket ${blocker} held the lock`);
    throw refusal("jumped", `while the earlier ticket ${blocker} still waited`);
  }
  if (t >= s.next || s.oldest === 0n || s.oldest > t) throw refusal("ticket", "but was not open");
  if ((mode === exclusive) !== (s.oldestExclusive === t)) throw refusal("ticket", "but was not open in that mode");
}

export const readValue = (r: Reader) => r.optional(() => r.bytes());
export const readContent = (r: Reader) => ({ name: r.bytes(1, 256), value: readValue(r) });
export type Content = ReturnType<typeof readContent>;

export const valueHash = ({ value }: Content): Buffer => (value ? hashOnce(value) : zeroHash);

/** The summary that an item's content belongs to: a grant shows the value that it found. */
export const shows = (item: Item): Summary => item.before ?? item.after;

export function checkContent({ version, content: hash }: Summary, content: Content): void {
  const current = (version > 0n || !content.value) && sha256(valueHash(content), content.name).equals(hash);
  if (!current) throw new Refusal("value", `the name or value shown is not that of version ${version}`);
}

export function checkItem(item: Item, content: Content): void {
  checkContent(shows(item), content);
  if (item.before) judge(item.before, item);
}
