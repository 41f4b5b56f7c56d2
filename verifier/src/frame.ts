// Frames, and the session's id that follows from the first.
import { digest, sha256, verifies, zeroHash } from "./crypto.js";
import { int, must, type Reader, within } from "./reader.js";

export const sessionOf = (short: bigint, key: Buffer, firstFrame: Buffer): Buffer =>
  Buffer.concat([int(8, short), digest(2, "session", zeroHash, int(8, short), key, firstFrame)]);

const readStart = (r: Reader) => ({
  cluster: r.hash(),
  short: r.u64(),
  signer: r.key(),
  cited: r.u64(),
  lease: within(r.i64(), 1e9, 300e9),
  role: r.u8(1, 3),
  enrolment: r.sig(),
});

/** A frame's first byte gives its layout. */
const [plain, cosigned] = [2, 3];

function readHead(r: Reader) {
  const layout = r.u8(plain, cosigned);
  const head = { shard: r.u16(), number: within(r.u64(), 1, Infinity), key: r.key(), sent: r.i64(), acked: r.u64() };
  r.bytes(0, 2048); // the timing, which only an audit reads
  must(layout === plain || head.number === 1n, "malformed", "only a first frame has a cosignature");
  return head.number === 1n
    ? { ...head, start: readStart(r), cosignature: layout === cosigned ? r.sig() : undefined }
    : { ...head, session: r.session(), prev: r.hash(), cosignature: undefined };
}

/** Reads a frame's head, and then whatever gives the hash of its operations. */
function readNamed<T extends { opsHash: Buffer }>(r: Reader, readRest: () => T) {
  const [head, rest] = [r.encoded(() => readHead(r)), readRest()];
  const name = digest(2, "frame", zeroHash, head.encoded, rest.opsHash);
  const frame = { ...rest, digest: name };
  return "start" in head
    ? { ...head, ...frame, start: head.start, session: sessionOf(head.start.short, head.key, name) }
    : { ...head, ...frame, start: undefined, session: head.session };
}

export const readExcerpt = (r: Reader) => readNamed(r, () => ({ opsHash: r.hash() }));

export const readFrame = (r: Reader) =>
  readNamed(r, () => {
    const ops = r.bytes(0, 2 << 20);
    return { ops, opsHash: sha256(ops), signature: r.sig() };
  });
export type Frame = ReturnType<typeof readFrame>;

/** A cosignature is the signer's, over the frame as it would be in the plain layout. A frame without one passes. */
export function cosignatureHolds({ start, cosignature, encoded, opsHash }: Frame): boolean {
  if (!start || !cosignature) return true;
  const head = [Buffer.of(plain), encoded.subarray(1, -cosignature.length)];
  return verifies(start.signer, digest(2, "cosignature", zeroHash, ...head, opsHash), cosignature);
}
