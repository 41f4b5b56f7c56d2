// Reads an agent's proof, and checks that each of its echoes, sights and entries is in a certified batch.
import type { Cluster } from "../cluster.js";
import { sha256 } from "../crypto.js";
import { type Content, entryHash, type Item, readContent, readItem } from "../lock.js";
import { readEcho, readItemPath, readSight } from "../part.js";
import { checkPlace, readPlace } from "../proof.js";
import { decode, must, type Reader } from "../reader.js";
import { type Certified, readCertified, type Trust } from "./trust.js";

const maxLeaves = 49_152;
const [mostRemembered, longestRemembered] = [256, 4096];

/** Whose an item is. `request` stands for its shard, its session and its operation. */
interface Owned {
  shard: number;
  request: string;
}

export interface Echo extends Owned {
  session: string;
  op: bigint;
  answer: number;
  tag: Buffer;
}

export type Sight = ReturnType<typeof readSight> & Shown & { shard: number };

/** A certified entry, and for a grant the record as that found it. */
export interface Seen extends Owned, Shown {
  item: Item;
  content: Content | undefined;
}

/** What a proof's file repeats of an item. */
export interface Shown {
  encoded: Buffer;
  path: Buffer;
  place: Buffer;
  batch: Certified;
}

function readLeaf(r: Reader) {
  const start = r.at;
  const echo = r.peek() === 4 ? readEcho(r) : undefined;
  const sight = r.peek() === 5 && !echo ? readSight(r) : undefined;
  const item = echo || sight ? undefined : readItem(r);
  const content = item?.before && readContent(r);
  const [encoded, middle] = [r.since(start), r.at];
  const root = readRoot(r, item ? entryHash(item) : (sight?.leaf ?? sha256(encoded)));
  return { echo, sight, item, content, encoded, root, path: r.since(middle) };
}

/** The calls that one batch has answered share their place in the log, and neighbours their way up its tree. */
function remembering<T>(work: (bytes: Buffer) => T): (bytes: string) => T {
  const known = new Map<string, T>();
  return (bytes) => {
    let found = known.get(bytes);
    if (found === undefined) {
      found = work(Buffer.from(bytes, "latin1"));
      if (known.size >= mostRemembered) known.clear();
      if (bytes.length <= longestRemembered) known.set(bytes, found);
    }
    return found;
  };
}

/** Takes a group's first leaf, and then its WidePath. */
const rootOf = remembering((bytes) => decode(bytes.subarray(32), readItemPath)(bytes.subarray(0, 32)));

/** Reads a leaf's WidePath, and climbs from the first leaf of its group. */
function readRoot(r: Reader, leaf: Buffer): Buffer {
  const before = r.u8();
  const [others, start] = [r.u8(before, 7), r.at];
  r.skip(32 * others);
  r.skip(33 * r.u32());
  const rest = r.text(start);
  const path = rest.slice(0, 32 * before) + leaf.toString("latin1") + rest.slice(32 * before);
  return rootOf(`${path.slice(0, 32)}\0${String.fromCharCode(others)}${path.slice(32)}`);
}

const siteOf = remembering((bytes) =>
  decode(bytes, (r) => {
    const [place, batch] = [r.encoded(() => readPlace(r)), readCertified(r)];
    let last: { root: Buffer; session: string } | undefined;
    /** Refuses a root of items that is not the part's. */
    const sessionOf = (root: Buffer) => {
      if (!last?.root.equals(root)) last = { root, session: checkPlace(place, root, batch.header).toString("latin1") };
      return last.session;
    };
    return { place, batch, sessionOf };
  }),
);

/** Reads from an Opener to a Certificate. */
function readSite(r: Reader) {
  const start = r.skip(72 + 92);
  r.skip(165 * r.u32());
  r.skip(33 * r.u32() + 216 + 8);
  r.skip(73 * r.u32());
  return siteOf(r.text(start));
}

function readClippings(r: Reader) {
  const clippings = [];
  for (let room = maxLeaves; !r.done; ) {
    const [site, leaves] = [readSite(r), r.short(readLeaf, 1, room)];
    room -= leaves.length;
    clippings.push({ site, leaves });
  }
  return clippings;
}

/** Returns all that a proof has, or refuses it. */
export function certified(trust: Trust, then: readonly Cluster[], proof: Buffer) {
  const [echoes, sights, entries] = [[] as Echo[], [] as Sight[], [] as Seen[]];
  for (const { site, leaves } of decode(proof, readClippings)) {
    const [{ place, batch }, root] = [site, leaves[0]?.root as Buffer];
    must(
      leaves.every((leaf) => leaf.root.equals(root)),
      "root",
      "its items are not of one part",
    );
    const [session, { shard }] = [site.sessionOf(root), batch.header];
    trust.check(then, batch);
    for (const { echo, sight, item, content, encoded, path } of leaves) {
      const request = `${shard} ${(echo ?? item)?.op} ${session}`;
      if (echo) echoes.push({ shard, request, session, op: echo.op, answer: echo.answer, tag: echo.tag });
      if (sight) sights.push({ ...sight, shard, encoded, path, place: place.encoded, batch });
      if (item) entries.push({ shard, request, item, content, encoded, path, place: place.encoded, batch });
    }
  }
  return { echoes, sights, entries };
}
