// Entries and the lock rules.
import { hashOnce, sha256, zeroHash } from "./crypto.js";
import { int, must, type Reader, successor, within } from "./reader.js";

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

export function readEntry(r: Reader): Entry {
  const [step, prev, content, either, next] = [readKindAndMode(r), r.hash(), r.hash(), r.u64(), r.u64()];
  const [version, floor] = versionAndFloor(either, next);
  const readTicket = () => {
    const distance = BigInt(r.u32());
    must(distance < next, "malformed", "a ticket is below 1");
    return distance && next - distance;
  };
  const [ticket, oldest, oldestExclusive, granted] = [readTicket(), readTicket(), readTicket(), readTicket()];
  const [holders, op, claim, latestSend] = [r.u32(), r.u64(), r.u16(), r.i64()];
  const after = { content, version, floor, next, oldest, oldestExclusive, granted, holders, latestSend };
  return { ...step, ticket, op, claim, prev, after };
}

export function entryHash({ kind, mode, ticket, op, claim, prev, after: s }: Entry): Buffer {
  const distances = [ticket, s.oldest, s.oldestExclusive, s.granted].map((t) => int(4, t && s.next - t));
  const floored = s.version ? s.version + isRestored : s.floor + isFloor;
  const either = s.floor ? floored : s.version;
  const state = [s.content, int(8, either), int(8, s.next), ...distances, int(4, s.holders)];
  return sha256(int(1, (kind << 4) | mode), prev, ...state, int(8, op), int(2, claim), int(8, s.latestSend));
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
  const step = { ...readKindAndMode(r), ticket: r.u64(), op: r.u64(), claim: r.u16() };
  const [latestSend, predecessor] = [r.i64(), readEntry(r)];
  const before = predecessor.after;
  const follows = draws(kind) ? latestSend >= before.latestSend : latestSend === before.latestSend;
  must(follows, "malformed", "a grant's latest send time does not follow");
  const after = { ...draw(before, step), granted: step.ticket, latestSend };
  if (!passes(kind)) after.holders = (before.holders + 1) >>> 0;
  if (passes(kind) && after.oldest === step.ticket) after.oldest = 0n;
  if (passes(kind) && after.oldestExclusive === step.ticket) after.oldestExclusive = 0n;
  if (kind === applied) {
    [after.version, after.floor, after.content] = [versionAfter(before), 0n, r.hash()];
  }
  return { ...step, prev: entryHash(predecessor), after, before };
}

/** The version that a write gives. */
export const versionAfter = ({ version, floor }: Summary): bigint => successor(version > floor ? version : floor);

function draw(s: Summary, { kind, mode }: Step): Summary {
  if (!draws(kind)) return s;
  const oldestExclusive = s.oldestExclusive || (mode === exclusive ? s.next : 0n);
  return { ...s, oldest: s.oldest || s.next, oldestExclusive, next: successor(s.next) };
}

/** Refuses a grant that the summary before it forbids. */
export function judge(before: Summary, step: Step): void {
  const { kind, mode, ticket: t } = step;
  must(
    ((mode === shared && kind !== applied) || mode === exclusive) && t !== 0n,
    "ticket",
    `ticket ${t} in mode ${mode} cannot exist`,
  );
  const grant = `${mode === shared ? "shared" : "exclusive"} ticket ${t} was granted`;
  must(!draws(kind) || t === before.next, "ticket", `${grant} at once when ticket ${before.next} was to be drawn`);
  const s = draw(before, step);
  must(s.granted < t, "passed-over", `${grant} after ticket ${s.granted}`);
  must(mode === shared || s.holders === 0, "conflict", `${grant} while the lock was held`);
  const blocker = mode === exclusive ? s.oldest : s.oldestExclusive;
  if (0n < blocker && blocker < t) {
    must(blocker > s.granted, "conflict", `${grant} while ticket ${blocker} held the lock`);
    must(false, "jumped", `${grant} while the earlier ticket ${blocker} still waited`);
  }
  must(t < s.next && s.oldest !== 0n && s.oldest <= t, "ticket", `${grant} but was not open`);
  must((mode === exclusive) === (s.oldestExclusive === t), "ticket", `${grant} but was not open in that mode`);
}

export const readValue = (r: Reader) => r.optional(() => r.bytes());
export const readContent = (r: Reader) => ({ name: r.bytes(1, 256), value: readValue(r) });
export type Content = ReturnType<typeof readContent>;

export const valueHash = ({ value }: Content): Buffer => (value ? hashOnce(value) : zeroHash);

/** The summary that an item's content belongs to: a grant shows the value that it found. */
export const shows = (item: Item): Summary => item.before ?? item.after;

export function checkContent({ version, content: hash }: Summary, content: Content): void {
  const current = (version > 0n || !content.value) && sha256(valueHash(content), content.name).equals(hash);
  must(current, "value", `the name or value shown is not that of version ${version}`);
}

export function checkItem(item: Item, content: Content): void {
  checkContent(shows(item), content);
  if (item.before) judge(item.before, item);
}
