// A batch's body, and the checks of it that need no log.
import { isDeepStrictEqual } from "node:util";
import { type Cluster, type Header, readCertificate, readPosition } from "../cluster.js";
import { climb, leaf, readPath } from "../crypto.js";
import {
  ascend,
  attempt,
  decode,
  firstBreak,
  must,
  type Reader,
  Refusal,
  sessionName,
  successor,
  within,
} from "../reader.js";
import type { Fault } from "./charges.js";
import { readHeader } from "./header.js";
import { readStep } from "./lock.js";
import { frameRecord, readRef, readWrites } from "./ops.js";

const readSeal = (r: Reader) =>
  r.signed(() => ({
    shard: r.u16(),
    epoch: r.u64(),
    witness: r.u8(),
    leader: r.key(),
    boot: r.u64(),
    tip: readPosition(r),
    good: r.flag(),
    emptied: r.flag(),
    roll: r.list(() => r.u64()),
  }));
type Seal = ReturnType<typeof readSeal>;

const readNotice = (r: Reader) =>
  r.signed(() => ({ shard: r.u16(), witness: r.u8(), silent: r.list(() => [r.u64(), r.u64()]) }));

function readFrame(r: Reader) {
  const frame = r.signed(() => ({
    shard: r.u16(),
    session: r.u64(),
    key: r.key(),
    number: r.u64(),
    sent: r.i64(),
    acked: r.u64(),
    start: r.optional(() => ({
      cited: r.u64(),
      lease: within(r.i64(), 1e9, 300e9),
      role: r.u8(1, 3),
      enrolment: r.sig(),
    })),
    ops: r.bytes(0, 2 << 20),
  }));
  must((frame.number === 1n) === (frame.start !== undefined), "malformed", "only a first frame has a start, and must");
  return frame;
}
type Frame = ReturnType<typeof readFrame>;

function readFact(r: Reader): void {
  const [kind, _home, _pin] = [r.u8(1, 4), readRef(r), readRef(r)];
  if (kind === 2) readWrites(r);
}

const readCarried = (r: Reader) => ({
  parcel: r.encoded(() => ({ tag: r.u8(0x21, 0x21), to: r.u16(), facts: r.list(readFact) })),
  path: readPath(r),
  headers: r.list(readHeader, 1, 2048) as [Header, ...Header[]],
  certificate: readCertificate(r),
});
type Carried = ReturnType<typeof readCarried>;

export const readBody = (r: Reader) => ({
  seals: r.list(readSeal),
  settles: r.optional(() => ({ position: readPosition(r), certificate: readCertificate(r) })),
  frames: r.list(readFrame),
  notices: r.list(readNotice),
  grants: r.list(() => ({ prev: r.hash(), step: readStep(r) })),
  carried: r.list(readCarried),
});

/** The first thing that is wrong with the body, if any. */
export function bodyFault(cluster: Cluster, header: Header, input: Buffer): Fault | undefined {
  const body = attempt(() => decode(input, readBody));
  if (body instanceof Refusal) return { charge: "false-batch", detail: body.message };
  const { shard } = header;
  const { seals, settles, frames, notices, carried } = body;

  const early = firstBreak(frames, (a, b) => (b.sent - a.sent || b.session - a.session || b.number - a.number) >= 0n);
  if (early) return frameFault("reordered", early, "belongs before the frame ahead of it");
  if (!opens(cluster, header, seals)) return { charge: "false-opening" };
  if (
    !notices.every(
      (n) => n.shard === shard && cluster.witnessSigned(shard, n.witness, "notice", n.signature, n.encoded),
    )
  ) {
    return { charge: "forged-notice" };
  }
  if (!carried.every((c) => isCertifiedWord(cluster, shard, c))) return { charge: "forged-outcome" };
  if (settles && !cluster.certifies(settles.certificate, shard, settles.position))
    return { charge: "false-certificate" };
  const forged = frames.find((frame) => !isGenuine(cluster, shard, frame));
  return forged && frameFault("forged-frame", forged, "is the false one");
}

const frameFault = (charge: Fault["charge"], frame: Frame, what: string): Fault => ({
  charge,
  record: frameRecord(frame.ops),
  detail: `frame ${frame.number} of session ${sessionName(frame.session)} ${what}`,
});

/** Whether the seals, if there are any, open the header's epoch. */
function opens(cluster: Cluster, header: Header, seals: Seal[]): boolean {
  const [first] = seals;
  if (!first) return true;
  const witnesses = cluster.shards[header.shard]?.length;
  const quorum = cluster.quorum(header.shard);
  const fits = (s: Seal) =>
    s.shard === header.shard &&
    s.epoch === header.epoch &&
    s.leader.equals(header.leader) &&
    s.boot === first.boot &&
    s.roll.length === witnesses &&
    cluster.witnessSigned(s.shard, s.witness, "seal", s.signature, s.encoded);
  const byQuorum = seals.every((s) => s.good) && seals.length >= quorum;
  const byAll =
    seals.length === witnesses &&
    seals.every((s) => isDeepStrictEqual(s.roll, first.roll)) &&
    seals.filter((s) => s.emptied).length < quorum;
  const tip = seals.map((s) => s.tip).reduce((a, b) => ((b.epoch - a.epoch || b.index - a.index) > 0n ? b : a));
  const follows = header.prev.equals(tip.hash) && header.index === successor(tip.index) && header.epoch > tip.epoch;
  return ascend(seals, (s) => s.witness) && seals.every(fits) && (byQuorum || byAll) && follows;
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
  cluster.signed(frame.key, "frame", frame.signature, frame.encoded) &&
  (!frame.start || cluster.enrolled(frame.key, Buffer.of(frame.start.role), frame.start.enrolment));
