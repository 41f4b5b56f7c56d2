// Puts a call into the form that the log has.
// It refuses what the cluster would, since an agent's refusal of a write proves nothing and leaves its outcome unknown.
import { sha256 } from "../crypto.js";
import { counted, int, must } from "../reader.js";

export const [exclusive, maxCommit, noFloor] = [2, 1 << 20, -(2n ** 63n)];
const [maxValue, maxName, maxLabel, maxLocks, maxGet] = [64 << 10, 256, 100, 16_384, 4096];
const maxAsked = 3 << 19;
const [firstDate, lastDate] = [2000, 2100].map((year) => BigInt(Date.UTC(year, 0)) * 1_000_000n) as [bigint, bigint];

/** A change of Apply, or a write of Commit. One that has neither `add` nor `value` deletes. */
export interface Step {
  name: Buffer;
  add?: bigint;
  value?: Buffer;
  atLeast?: bigint;
  ifVersion?: bigint;
  ifExists?: boolean;
}

/** A call as it is sent. An Apply has an exclusive lock for each change. */
export interface Asked {
  method: string;
  locks: { mode: number; name: Buffer }[];
  changes?: Step[];
  once?: Buffer;
  issued?: bigint;
  noWait?: boolean;
  label?: Buffer;
  /** An Apply's, as it is encoded. */
  turn?: Buffer;
  /** For a Get. */
  peek?: boolean;
}

/** A lock. Only an id has a date, which is zero for none. Only an Apply's record has a change. */
export interface Claim {
  name: Buffer;
  mode: number;
  issued?: bigint;
  change?: Step;
}

/** `memo` is what its ids will remember, and `job` what it asks about them with. One that `passes` keeps no lock. */
export type Form = ReturnType<typeof formWith> & { turn?: Buffer; peek?: boolean };

/** Each claim's position and new value. Undefined deletes. */
export type Writes = Map<number, Buffer | undefined>;

export const isID = (claim: Claim) => claim.issued !== undefined;

function shortDigest(parts: Buffer[], size: number): Buffer {
  const digest = sha256(Buffer.concat(parts)).subarray(0, size);
  digest[0] ||= 1;
  return digest;
}

export const withEnding = (ending: number, memo: Buffer) => Buffer.concat([Buffer.of(ending), memo.subarray(1)]);
const noMemo: Buffer = Buffer.alloc(0);
export const calledOff = withEnding(3, Buffer.alloc(12));
/** What an id remembers if it was called off when it may have been forgotten. */
export const unclear = Buffer.concat([Buffer.of(0), shortDigest([], 6), Buffer.alloc(5)]);

/** Returns the form of an Acquire, Get, Apply or CallOff. It fails with **invalid** or **too-large**. */
export function formOf({ method, locks, changes = [], once, issued, noWait = false, label, turn, peek }: Asked): Form {
  must(!peek || locks.length === 1, "invalid", "a peek takes one name");
  const byName = new Map<string, Claim>();
  for (const [at, { mode, name }] of locks.entries()) {
    const [key, change] = [name.toString("latin1"), changes[at]];
    must(name[0], "invalid", "a name is empty, or starts with a zero byte");
    const earlier = byName.get(key);
    byName.set(key, {
      name,
      mode: Math.max(mode, earlier?.mode ?? 0),
      change: change && merged(earlier?.change, change),
    });
  }
  must(once?.length !== 0, "invalid", "the id is empty");
  must(locks.length > 0 || (once && method !== "Apply"), "invalid", "no record is named");
  const dated = issued === undefined || (firstDate <= issued && issued <= lastDate);
  must(dated, "invalid", "issued is before the year 2000, or after 2100");
  must(!label || label.length <= maxLabel, "invalid", `a label may have ${maxLabel} bytes`);
  const ids = once ? [{ name: Buffer.concat([Buffer.of(0), once]), mode: exclusive, issued: issued ?? 0n }] : [];
  const claims: Claim[] = [...ids, ...[...byName.values()].sort((a, b) => a.name.compare(b.name))];
  const most = method === "Get" ? maxGet : maxLocks;
  const fits = locks.length + ids.length <= most && claims.every(({ name }) => name.length <= maxName);
  must(fits, "too-large", `the call may have ${most} names and ids, of ${maxName} bytes each`);
  requireRoom(claims, changes);
  const asked = claims.reduce((sum, { name }) => sum + 32 + name.length, 0);
  const all = changes.reduce((sum, { value }) => sum + (value?.length ?? 0), asked);
  must(all <= maxAsked, "too-large", `names and values, with 32 bytes for each record, may have ${maxAsked} bytes`);
  const hasLongValues = all - asked >= 512;
  return Object.assign(formWith(claims, method, noWait), { turn: hasLongValues ? undefined : turn, peek });
}

/** Works out the memo of sorted claims. */
export function formWith(claims: Claim[], method: string, noWait: boolean) {
  const [records, applies] = [claims.filter((claim) => !isID(claim)), method === "Apply" || method === "CallOff"];
  let [memo, job] = [noMemo, noMemo];
  if (records.length === 0) {
    memo = job = applies ? calledOff : withEnding(5, unclear);
  } else if (records.length < claims.length) {
    const changes = applies
      ? records.map(encodeChange)
      : [Buffer.from("held"), Buffer.from(records.map((r) => r.mode))];
    const names = records.map(({ name }) => counted(name));
    memo = Buffer.concat([Buffer.of(0), shortDigest(names, 6), shortDigest(changes, 5)]);
    job = applies ? withEnding(255, memo) : memo;
  }
  return { claims, applies, passes: method !== "Acquire", noWait, memo, job };
}

/** Refuses values that one commit cannot have. */
export function requireRoom(claims: Claim[], steps: Step[]): void {
  const sizes = steps.map(({ value }) => value?.length ?? 0);
  const total = sizes.reduce((a, b) => a + b, 12 * claims.filter(isID).length);
  const why = `a value may have ${maxValue} bytes, and all together ${maxCommit}`;
  must(total <= maxCommit && sizes.every((size) => size <= maxValue), "too-large", why);
}

/** Returns the tag of a request or a look. */
export function tagOf(kind: number, nonce: Buffer, claims: Claim[], middle: Buffer[] = [], turn?: Buffer): Buffer {
  const names = claims.flatMap(({ mode, name }) => [Buffer.of(mode), counted(name)]);
  const dates = claims.filter(isID).map(({ issued = 0n }) => int(8, issued));
  const asked = [Buffer.of(kind), nonce, int(2, claims.length), ...names, ...middle, ...dates, ...(turn ? [turn] : [])];
  return sha256(Buffer.concat(asked)).subarray(0, 16);
}

export function commitTag(nonce: Buffer, writes: [number, Buffer | undefined][]): Buffer {
  const encoded = writes.flatMap(([at, value]) => (value ? [int(2, at), counted(value)] : [int(2, at + 32768)]));
  return sha256(Buffer.of(4), nonce, int(2, writes.length), ...encoded).subarray(0, 16);
}

export function encodeChange({ change }: Claim): Buffer {
  if (!change) return Buffer.of(5);
  const { add, value, atLeast = noFloor, ifVersion, ifExists = false } = change;
  const action = add === undefined ? (value ? 3 : 4) : add < 0n ? 2 : 1;
  const head = Buffer.of(action, Number(ifExists), Number(ifVersion !== undefined));
  const version = ifVersion === undefined ? [] : [int(8, ifVersion)];
  const rest = add === undefined ? (value ? [counted(value)] : []) : [int(8, add < 0n ? -add : add), int(8, atLeast)];
  return Buffer.concat([head, ...version, ...rest]);
}

function merged(earlier: Step | undefined, step: Step): Step {
  const { name, atLeast = noFloor, ifVersion = earlier?.ifVersion } = step;
  must(step.add !== undefined || step.atLeast === undefined, "invalid", `atLeast on "${name}" goes only with add`);
  if (!earlier) return step;
  const adds = earlier.add !== undefined && step.add !== undefined;
  must(adds, "invalid", `"${name}" is set or deleted beside another change`);
  const [add, floor] = [(earlier.add ?? 0n) + (step.add ?? 0n), earlier.atLeast ?? noFloor];
  const fits = (earlier.ifVersion ?? ifVersion) === ifVersion && -(2n ** 64n) < add && add < 2n ** 64n;
  must(fits, "invalid", `two versions are expected of "${name}", or its adds overflow`);
  return {
    name,
    add,
    atLeast: floor > atLeast ? floor : atLeast,
    ifVersion,
    ifExists: earlier.ifExists || step.ifExists,
  };
}
