// A part: all that one batch has for one session.
import { climb, leaf, readPath, sha256, treeRoot, zeroHash } from "./crypto.js";
import { type Content, entryHash, type Item, readContent, readItem, shows, valueHash } from "./lock.js";
import { type Reader, successor } from "./reader.js";

/** The part of a stamp that follows its session. */
export const readStanding = (r: Reader) =>
  r.encoded(() => ({
    seq: r.u64(),
    prev: r.hash(),
    generation: r.u32(),
    frame: r.u64(),
    digest: r.hash(),
    renewed: r.u64(),
  }));

export function readStamp(r: Reader) {
  r.literal("\x20");
  return { session: r.session(), ...readStanding(r) };
}
type Stamp = ReturnType<typeof readStamp>;

/** Enough of a part to chain it. */
export const chained = (stamp: Stamp, itemsRoot: Buffer) => ({
  stamp,
  hash: leaf(Buffer.of(0x20), stamp.session, stamp.encoded, itemsRoot),
});
export type Chained = ReturnType<typeof chained>;

export const continues = (before: Chained, { stamp }: Chained): boolean =>
  stamp.session.equals(before.stamp.session) &&
  stamp.seq === successor(before.stamp.seq) &&
  stamp.prev.equals(before.hash);

const width = 8;

const group = (leaves: Buffer[]): Buffer =>
  leaves.length === 1 ? (leaves[0] as Buffer) : sha256(Buffer.of(2), ...leaves);

function itemsRoot(leaves: Buffer[]): Buffer {
  const groups = [];
  for (let at = 0; at < leaves.length; at += width) groups.push(group(leaves.slice(at, at + width)));
  return groups.length > 0 ? treeRoot(groups) : zeroHash;
}

/** Returns what leads from an item's hash to the root of its part's items. */
export function readItemPath(r: Reader): (item: Buffer) => Buffer {
  const before = r.u8();
  const siblings = Array.from({ length: r.u8(before, width - 1) }, () => r.hash());
  const above = readPath(r);
  return (item) => climb(group(siblings.toSpliced(before, 0, item)), above);
}

const readOutcome = (r: Reader) => r.encoded(() => ({ tag: r.u8(), op: r.u64(), answer: r.u8(1, 25) }));

export const readEcho = (r: Reader) =>
  r.encoded(() => ({ first: r.literal("\x04"), op: r.u64(), answer: r.u8(0, 25), tag: r.take(16) }));

/** `home` is the encoded Ref of the request that decides a pin. */
export function readSight(r: Reader) {
  const head = r.encoded(() => ({
    first: r.literal("\x05"),
    op: r.u64(),
    tag: r.take(16),
    version: r.u64(),
    home: r.optional(() => r.take(2 + 40 + 8)),
  }));
  const content = readContent(r);
  return { ...head, ...content, leaf: sha256(head.encoded, sha256(valueHash(content), content.name)) };
}

export function readPart(r: Reader) {
  const stamp = readStamp(r);
  const leaves: Buffer[] = [];
  const grants: { item: Item; content: Content }[] = [];
  let leastRules = 0;
  while (!r.done) {
    if (r.peek() === 0x03) {
      const outcome = readOutcome(r);
      leaves.push(sha256(outcome.encoded));
      if (outcome.answer > 13) leastRules = Math.max(leastRules, outcome.answer > 22 ? 4 : 3);
      continue;
    }
    if (r.peek() === 0x04 || r.peek() === 0x05) {
      leaves.push(r.peek() === 0x04 ? sha256(readEcho(r).encoded) : readSight(r).leaf);
      leastRules = Math.max(leastRules, 5);
      continue;
    }
    const [item, last] = [readItem(r), grants.at(-1)];
    leaves.push(entryHash(item));
    if (item.before) {
      grants.push({
        item,
        content: last && shows(last.item).content.equals(shows(item).content) ? last.content : readContent(r),
      });
    }
  }
  return { ...chained(stamp, itemsRoot(leaves)), grants, leastRules };
}
export type Part = ReturnType<typeof readPart>;
