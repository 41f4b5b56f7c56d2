// Frames, and the session's id that follows from the first.
import { digest, sha256, verifies, zeroHash } from "./crypto.js";
import { decode, int, isZero, must, type Reader, within } from "./reader.js";
import { readClientRole } from "./role.js";

export const sessionOf = (short: bigint, key: Buffer, firstFrame: Buffer): Buffer =>
  Buffer.concat([int(8, short), digest(2, "session", zeroHash, int(8, short), key, firstFrame)]);

const readStart = (r: Reader) => ({
  cluster: r.hash(),
  short: r.u64(),
  signer: r.key(),
  cited: r.u64(),
  lease: within(r.i64(), 1e9, 300e9),
  role: readClientRole(r),
  enrolment: r.sig(),
});

/** A frame's first byte gives its layout. */
const [plain, cosigned, withVia, bundle, withBadge] = [2, 3, 4, 8, 16];
const [withTokens, light] = [32, 42];

/** A badge is a name with the owner's signature, and a label. Only a list of locks reads it. */
export function skipBadge(r: Reader): void {
  if (r.bytes(0, 64).length > 0) r.sig();
  r.bytes(0, 100);
}

function readHead(r: Reader) {
  const whole = r.u8();
  const first = whole === light ? plain : whole & ~withTokens;
  const hasBadge = (first & ~withVia) === (cosigned | withBadge);
  const layout = hasBadge ? cosigned : first & ~withVia;
  const head = { shard: r.u16(), number: within(r.u64(), 1, Infinity), key: r.key(), sent: r.i64(), acked: r.u64() };
  r.bytes(0, 2048); // the timing, which only an audit reads
  if (first & withVia) r.session(); // the gateway, which only a replay reads
  if (whole & withTokens) must(r.bytes(16, 1024).length % 16 === 0, "malformed", "the tokens are not whole");
  must(whole !== light || head.number > 1n, "malformed", "a first frame is light");
  if (hasBadge) skipBadge(r);
  const fits = layout === plain || (head.number === 1n ? layout === cosigned : whole === bundle);
  must(fits, "malformed", "the layout does not fit the frame's number");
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

/** A light frame may lack its signature, which then counts as all zeros. */
function readOuterFrame(r: Reader) {
  const isLight = r.peek() === light;
  return readNamed(r, () => {
    const ops = r.bytes(0, 2 << 20);
    const unsigned = isLight && !r.flag();
    const signature = unsigned ? Buffer.alloc(64) : r.sig();
    must(!isLight || unsigned === isZero(signature), "malformed", "a signature is blank");
    return { ops, opsHash: sha256(ops), signature, unsigned };
  });
}
export type Frame = ReturnType<typeof readOuterFrame>;

function readBundled(r: Reader): Frame[] {
  r.u8(0x7f, 0x7f);
  const frames: Frame[] = [];
  do {
    must(r.peek() !== bundle, "malformed", "a bundle holds another");
    frames.push(readOuterFrame(r));
    must(frames.length === 1 || r.at <= 64 << 10, "malformed", "the bundle is too large");
  } while (!r.done);
  return frames;
}

/** Reads a frame, with those in it if it is a bundle. */
export function readFrame(r: Reader) {
  const frame = readOuterFrame(r);
  return { ...frame, bundled: frame.encoded[0] === bundle ? decode(frame.ops, readBundled) : [] };
}

/** A cosignature is the signer's, over the frame as it would be in the plain layout. A frame without one passes. */
export function cosignatureHolds({ start, cosignature, encoded, opsHash }: Frame): boolean {
  if (!start || !cosignature) return true;
  const head = [Buffer.of(encoded.readUInt8() - cosigned + plain), encoded.subarray(1, -cosignature.length)];
  return verifies(start.signer, digest(2, "cosignature", zeroHash, ...head, opsHash), cosignature);
}
