// A frame's operations. They matter to a verdict only because they name its record.
import { skipBadge } from "./frame.js";
import { ascend, attempt, firstBreak, must, Reader, Refusal, within } from "./reader.js";
import { readClientRole } from "./role.js";

export const readRef = (r: Reader) => ({ shard: r.u16(), session: r.session(), op: r.u64() });

const sizeOf = (sizes: number[]) =>
  within(
    sizes.reduce((a, b) => a + b, 0),
    0,
    1 << 20,
  );

const maxRecords = 16_384;
const deleteBit = 1 << 15;

/** Returns the size. */
const readValue = (r: Reader) => r.bytes(0, 64 << 10).length;

/** Returns the size of all values. */
export function readWrites(r: Reader): number {
  const readWrite = () => {
    const marked = r.u16();
    return { claim: marked % deleteBit, size: marked >= deleteBit ? 0 : readValue(r) };
  };
  const writes = r.short(readWrite, 0, maxRecords);
  must(
    ascend(writes, (w) => w.claim),
    "malformed",
    "writes are out of order",
  );
  return sizeOf(writes.map((w) => w.size));
}

/** `own` is the size of the home's values. */
function readLegs(r: Reader, own: number): void {
  const legs = r.short(() => ({ pin: readRef(r), size: readWrites(r) }), 1);
  must(
    ascend(legs, (leg) => leg.pin.shard),
    "malformed",
    "legs are out of order",
  );
  sizeOf([own, ...legs.map((leg) => leg.size)]);
}

const [get, apply, hold, reserve, evictClient, revoke, freeze, commitIf, renew] = [14, 15, 16, 17, 18, 19, 20, 21, 22];
const [revokeListed, narrow, holdOn, applyInTurn, peek, isOpen] = [23, 24, 25, 26, 27, 28];
const applyPost = 30; // 29 opens a home, and has no arguments
const [add, subtract, put, spend] = [1, 2, 3, 5];
const memoSize = 12;

function readNames(r: Reader, verb: number): Buffer[] {
  const reads = verb === get || verb === hold;
  const readClaim = () => ({ mode: r.u8(verb === apply ? 2 : 1, reads ? 1 : 2), name: r.bytes(1, 256) });
  const names = r.short(readClaim, 1, reads ? 4096 : maxRecords).map((claim) => claim.name);
  must(!firstBreak(names, (a, b) => a.compare(b) < 0), "malformed", "claims are out of order");
  return names;
}

function readChange(r: Reader) {
  const action = r.u8(1, spend);
  if (action === spend) return { action, size: 0 };
  r.flag();
  r.optional(() => r.u64());
  if (action === add || action === subtract) r.take(16);
  return { action, size: action === put ? readValue(r) : 0 };
}

/** Returns the size of its values. */
function readPlan(r: Reader, names: Buffer[]): number {
  r.u64();
  const changes = r.short(readChange, names.length, names.length);
  const size = sizeOf(changes.map((change) => change.size));
  const fits = changes.every((change, i) => (change.action === spend) === (names[i]?.[0] === 0));
  must(fits, "malformed", "only a Once id is spent, and nothing else is done to it");
  if (changes[0]?.action === spend) r.take(memoSize);
  return size;
}

function readPost(r: Reader, names: Buffer[], own: number): void {
  readRef(r);
  const [stop, ids] = [r.u16(), names.filter((name) => name[0] === 0).length];
  must(stop === 0 || (stop > ids && stop <= names.length + 1), "malformed", "a stop before an id, or beyond the plan");
  r.flag();
  readLegs(r, own);
}

// The verbs whose layouts begin like another's.
const alike: Record<number, number> = { [holdOn]: hold, [applyInTurn]: apply, [applyPost]: apply };

function readTurn(r: Reader, names: Buffer[]): void {
  must(r.u64() > 0n && names.filter((name) => name[0] === 0).length === 1, "malformed", "a turn with no line or id");
  r.u32();
}

const termsBit = 0x80;
const deadlineBit = 0x40;
const nonceBit = 0x20;

const withClaims = [1, 2, 7, 8, 13, get, apply, hold];

function readNonce(r: Reader, verb: number): void {
  const drawn = r.take(16).some((byte) => byte !== 0);
  const takesOne = [...withClaims, 4, 9, peek, isOpen].includes(verb);
  must(drawn && takesOne, "malformed", "a nonce of zeros, or with a verb that takes none");
}

const readDeadline = (r: Reader) => must(r.i64() > 0n, "malformed", "a deadline before 1970");

function readTerms(r: Reader, verb: number, names: Buffer[]): void {
  const ids = names.filter((name) => name[0] === 0).length;
  must(ids > 0 && verb !== get && verb !== hold, "malformed", "terms without a Once id that takes them");
  for (let i = 0; i < ids; i++) {
    const issued = r.i64();
    if (issued === 0n) r.u64();
    must(issued > 0n || (issued === 0n && r.i64() >= 0n), "malformed", "a negative time");
    if (issued === 0n) r.flag();
  }
}

function readToFirstClaim(r: Reader): Buffer | undefined {
  while (!r.done) {
    const first = r.u8();
    const named = within(first % nonceBit, 1, applyPost);
    const verb = alike[named] ?? named;
    const hasDeadline = (first & deadlineBit) !== 0;
    must(!hasDeadline || [apply, 4, 9].includes(verb), "malformed", "a deadline with a verb that takes none");
    r.u64();
    if (first & nonceBit) readNonce(r, verb);
    if (verb === 7 || verb === 8 || verb === isOpen) readRef(r);
    if (withClaims.includes(verb)) {
      const names = readNames(r, verb);
      if (verb === 13) r.take(memoSize);
      const size = verb === apply ? readPlan(r, names) : 0;
      if (named === applyPost) readPost(r, names, size);
      if (named === applyInTurn) readTurn(r, names);
      if (first >= termsBit) readTerms(r, verb, names);
      if (hasDeadline) readDeadline(r);
      return names[0];
    }
    must(first < termsBit, "malformed", "terms with a verb that takes none");
    if (verb === commitIf) r.hash();
    if (verb === 4 || verb === commitIf) readWrites(r);
    if (verb === 5) r.session();
    if (verb === peek) r.bytes(1, 256);
    if (verb === 6 || verb === revoke || verb === revokeListed) r.take(32 + 64);
    if (verb === revoke || verb === revokeListed) r.short(() => r.key(), 0, 255);
    if (verb === revokeListed) {
      r.bytes();
      r.sig();
    }
    if (verb === evictClient) r.take(32 + 32);
    if (verb === freeze) {
      r.u8(0, 2);
      r.take(8 + 64);
    }
    if (verb === renew) {
      readClientRole(r);
      r.sig();
      skipBadge(r);
    }
    if (verb === narrow) {
      r.take(32);
      readClientRole(r);
      r.sig();
    }
    if (verb === 9) readLegs(r, readWrites(r));
    if (hasDeadline) readDeadline(r);
    if (verb === 12) r.take(2 + 32);
    if (verb === reserve) {
      readRef(r);
      sizeOf([r.u32()]);
    }
  }
  return undefined;
}

export function frameRecord(ops: Buffer): Buffer | undefined {
  const name = attempt(() => readToFirstClaim(new Reader(ops)));
  return name instanceof Refusal ? undefined : name;
}
