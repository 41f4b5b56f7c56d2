// Reads an agent's proof, and checks that each of its echoes, sights and entries is in a certified batch.
import type { Cluster } from "../cluster.js";
import { sha256 } from "../crypto.js";
import { type Content, entryHash, type Item, readContent, readItem } from "../lock.js";
import { readEcho, readItemPath, readSight } from "../part.js";
import { checkPlace, readPlace } from "../proof.js";
import { decode, must, type Reader } from "../reader.js";
import { type Certified, readCertified, type Trust } from "./trust.js";

const maxLeaves = 49_152;

/** Whose an item is. `request` stands for its shard, its session and its operation. */
interface Owned {
  shard: number;
  request: string;
}

export interface Echo extends Owned {
  answer: number;
  tag: Buffer;
}

export type Sight = ReturnType<typeof readSight> & { shard: number; index: bigint };

/** A certified entry, and for a grant the record as that found it. The rest is what a proof's file repeats. */
export interface Seen extends Owned {
  item: Item;
  content: Content | undefined;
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
  const root = readItemPath(r)(item ? entryHash(item) : (sight?.leaf ?? sha256(encoded)));
  return { echo, sight, item, content, encoded, root, path: r.since(middle) };
}

function readClippings(r: Reader) {
  const clippings = [];
  for (let room = maxLeaves; !r.done; ) {
    const [place, batch] = [r.encoded(() => readPlace(r)), readCertified(r)];
    const leaves = r.short(readLeaf, 1, room);
    room -= leaves.length;
    clippings.push({ place, batch, leaves });
  }
  return clippings;
}

/** Returns all that a proof has, or refuses it. */
export function certified(trust: Trust, then: readonly Cluster[], proof: Buffer) {
  const [echoes, sights, entries] = [[] as Echo[], [] as Sight[], [] as Seen[]];
  for (const { place, batch, leaves } of decode(proof, readClippings)) {
    const root = leaves[0]?.root as Buffer;
    must(
      leaves.every((leaf) => leaf.root.equals(root)),
      "root",
      "its items are not of one part",
    );
    const [session, { shard }] = [checkPlace(place, root, batch.header).toString("latin1"), batch.header];
    trust.check(then, batch);
    for (const { echo, sight, item, content, encoded, path } of leaves) {
      const request = `${shard} ${(echo ?? item)?.op} ${session}`;
      if (echo) echoes.push({ shard, request, answer: echo.answer, tag: echo.tag });
      if (sight) sights.push({ ...sight, shard, index: batch.header.index });
      if (item) entries.push({ shard, request, item, content, encoded, path, place: place.encoded, batch });
    }
  }
  return { echoes, sights, entries };
}
