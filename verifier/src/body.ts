// A batch's body, and the checks of it that need no log.
import { isDeepStrictEqual } from "node:util";
import type { Fault } from "./charges.js";
import { type Cluster, type Header, readCertificate, readHeader, readPosition, type Signed } from "./cluster.js";
import { climb, leaf, readPath, sha256, verifies } from "./crypto.js";
import { cosignatureHolds, type Frame, readFrame } from "./frame.js";
import { readStep } from "./lock.js";
import { frameRecord, readRef, readWrites } from "./ops.js";
import {
  ascend,
  attempt,
  firstBreak,
  type Read,
  type Reader,
  Refusal,
  sessionName,
  successor,
  within,
} from "./reader.js";

function readRoll(r: Reader) {
  const [flags, roll] = [r.u8(0, 3), r.list(() => r.u64())];
  const order = flags & 2 ? { file: r.hash(), boots: r.list(() => r.u64(), 0, 15) } : undefined;
  return { emptied: (flags & 1) === 1, roll, order };
}

export const readViewChange = (r: Reader) =>
  r.signed(() => ({
    shard: r.u16(),
    epoch: r.u64(),
    witness: r.u8(),
    leader: r.key(),
    boot: r.u64(),
    tip: readPosition(r),
    good: r.flag(),
    ...readRoll(r),
  }));
type ViewChange = ReturnType<typeof readViewChange>;

const readNotice = (r: Reader) =>
  r.signed(() => ({ shard: r.u16(), witness: r.u8(), silent: r.list(() => [r.session(), r.u64()]) }));

function readRoom(r: Reader): void {
  if (r.u8(0, 2) === 2) within(r.u64(), 1, 2 ** 48);
}

const readRoomNotice = (r: Reader) =>
  r.signed(() => ({ shard: r.u16(), witness: r.u8(), says: readRoom(r), batch: r.u64() }));

function readFact(r: Reader): void {
  const [kind, _home, _pin] = [r.u8(1, 17), readRef(r), readRef(r)];
  if (kind < 16) within(kind, 1, 5);
  if (kind === 1 || kind === 5) r.key();
  if (kind === 2) readWrites(r);
}

const readCarried = (r: Reader) => ({
  parcel: r.encoded(() => ({ tag: r.u8(0x21, 0x21), to: r.u16(), facts: r.list(readFact) })),
  path: readPath(r),
  headers: r.list<Header>(readHeader, 1, 2048) as [Header, ...Header[]],
  certificate: readCertificate(r),
});
type Carried = ReturnType<typeof readCarried>;

const section = <T>(r: Reader, tag: number, read: Read<T>) => (r.peek() === tag && r.u8() ? read(r) : undefined);
const list = <T>(r: Reader, tag: number, read: Read<T>) => section(r, tag, () => r.list(read, 1)) ?? [];

/** The sections after the frames. `ungranted` is their hash without the grants. */
export function readRest(r: Reader) {
  const { encoded: before, ...first } = r.encoded(() => ({
    viewChanges: list(r, 2, readViewChange),
    settles: section(r, 3, () => ({ position: readPosition(r), certificate: readCertificate(r) })),
    notices: list(r, 4, readNotice),
  }));
  const { encoded: granted, grants } = r.encoded(() => ({
    grants: list(r, 5, () => ({ prev: r.hash(), step: readStep(r) })),
  }));
  const { encoded: after, ...last } = r.encoded(() => ({
    carried: list(r, 6, readCarried),
    room: section(r, 7, () => r.list(readRoomNotice, 1, 15)) ?? [],
    date: section(r, 8, () => within(r.i64(), 1, Infinity)),
  }));
  return { ...first, grants, ...last, restHash: sha256(before, granted, after), ungranted: sha256(before, after) };
}

export function readBody(r: Reader) {
  const frames = list(r, 1, readFrame);
  const rest = readRest(r);
  const signed = Buffer.concat(frames.flatMap((frame) => [frame.digest, frame.signature]));
  return { frames, ...rest, hash: sha256(sha256(signed), rest.restHash) };
}
export type Body = ReturnType<typeof readBody>;

/** The first thing that is wrong with the body, if any. */
export function bodyFault(cluster: Cluster, header: Signed, body: Body): Fault | undefined {
  const { shard } = header;
  const { viewChanges, settles, frames, notices, carried, room } = body;

  const early = firstBreak(
    frames,
    (a, b) => (b.sent - a.sent || b.session.compare(a.session) || b.number - a.number) >= 0,
  );
  if (early) return frameFault("reordered", early, "belongs before the frame ahead of it");
  if (!opens(cluster, header, viewChanges)) return { charge: "false-opening" };
  const signedIn = (domain: "notice" | "room") => (n: (typeof notices | typeof room)[number]) =>
    n.shard === shard && cluster.witnessSigned(shard, n.witness, domain, n.signature, n.encoded);
  if (!notices.every(signedIn("notice")) || !room.every(signedIn("room"))) return { charge: "forged-notice" };
  const words = carried.map((c) => attempt(() => isCertifiedWord(cluster, shard, c)));
  if (words.includes(false)) return { charge: "forged-outcome" };
  if (settles && settles.certificate.epoch >> 32n > header.epoch >> 32n) return { charge: "false-certificate" };
  if (settles && !cluster.certifies(settles.certificate, shard, settles.position))
    return { charge: "false-certificate" };
  const all = frames.flatMap((frame) => [frame, ...frame.bundled.filter((carried) => !carried.unsigned)]);
  const forged = all.find((frame) => !isGenuine(cluster, shard, frame));
  if (forged) return frameFault("forged-frame", forged, "is the false one");
  // A missing file comes last, or a leader could hide any lie behind an outcome of an unknown set.
  const unknown = words.find((word) => word instanceof Refusal);
  if (unknown) throw unknown;
  return undefined;
}

const frameFault = (charge: Fault["charge"], frame: Frame, what: string): Fault => ({
  charge,
  record: frameRecord(frame.ops),
  detail: `frame ${frame.number} of session ${sessionName(frame.session)} ${what}`,
});

/** Whether the view changes, if there are any, open the header's epoch. */
function opens(cluster: Cluster, header: Signed, viewChanges: ViewChange[]): boolean {
  const [first] = viewChanges;
  if (!first) return true;
  const witnesses = cluster.shards[header.shard]?.length;
  const quorum = cluster.quorum(header.shard);
  const fits = (s: ViewChange) =>
    s.shard === header.shard &&
    s.epoch === header.epoch &&
    s.leader.equals(header.leader) &&
    s.boot === first.boot &&
    s.roll.length === witnesses &&
    cluster.witnessSigned(s.shard, s.witness, "seal", s.signature, s.encoded);
  const byQuorum = viewChanges.every((s) => s.good) && viewChanges.length >= quorum;
  const byAll =
    viewChanges.length === witnesses &&
    viewChanges.every((s) => isDeepStrictEqual(s.roll, first.roll)) &&
    viewChanges.filter((s) => s.emptied).length < quorum;
  const tip = viewChanges.map((s) => s.tip).reduce((a, b) => ((b.epoch - a.epoch || b.index - a.index) > 0n ? b : a));
  const follows = header.prev.equals(tip.hash) && header.index === successor(tip.index) && header.epoch > tip.epoch;
  return ascend(viewChanges, (s) => s.witness) && viewChanges.every(fits) && (byQuorum || byAll) && follows;
}

function isCertifiedWord(cluster: Cluster, shard: number, { parcel, path, headers, certificate }: Carried): boolean {
  const [first] = headers;
  const last = headers.at(-1) ?? first;
  return (
    parcel.to === shard &&
    first.shard !== shard &&
    climb(leaf(parcel.encoded), path).equals(first.root) &&
    !firstBreak(headers, (a, b) => b.prev.equals(cluster.headerDigest(a))) &&
    last.shard === first.shard &&
    cluster.certifiesHeader(certificate, last)
  );
}

const isGenuine = (cluster: Cluster, shard: number, frame: Frame): boolean =>
  frame.shard === shard &&
  verifies(frame.key, frame.digest, frame.signature) &&
  cosignatureHolds(frame) &&
  (!frame.start ||
    (frame.start.cluster.equals(cluster.id) && cluster.enrolled(frame.key, frame.start.role, frame.start.enrolment)));
