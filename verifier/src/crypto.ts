// Digests, signatures and trees.
import { createPublicKey, hash, type KeyObject, verify } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Reader } from "./reader.js";

/** Node returns a short string in half the time that it takes for a new Buffer. */
export const sha256 = (...parts: Buffer[]): Buffer =>
  Buffer.from(hash("sha256", parts.length === 1 ? (parts[0] as Buffer) : Buffer.concat(parts), "binary"), "latin1");

const hashes = new WeakMap<Buffer, Buffer>();

/** For a value that many grants may share. Hashing it for each would let a small piece take minutes. */
export function hashOnce(value: Buffer): Buffer {
  if (value.length <= 512) return sha256(value); // that is quicker than to remember it
  const known = hashes.get(value) ?? sha256(value);
  hashes.set(value, known);
  return known;
}

export const zeroHash = Buffer.alloc(32);

export const digest = (version: number, domain: string, cluster: Buffer, ...message: Buffer[]): Buffer =>
  sha256(Buffer.from(`lockledger/${version}/${domain}\0`), cluster, ...message);

export const publicKey = (key: Buffer) =>
  createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") } });

const publicKeys = new WeakMap<Buffer, KeyObject>();

function knownKey(key: Buffer): KeyObject {
  const known = publicKeys.get(key) ?? publicKey(key);
  publicKeys.set(key, known);
  return known;
}

/** Node's own check is twenty times as fast. All that it accepts is valid, but it refuses some that is valid too. */
export const verifies = (key: Buffer, digest: Buffer, signature: Buffer): boolean =>
  verify(null, digest, knownKey(key), signature) || ed25519.verify(signature, digest, key, { zip215: true });

/** Whether the key is the canonical encoding of a point of order exactly L. */
export function isSound(key: Buffer): boolean {
  if (!ed25519.utils.isValidPublicKey(key, false)) return false;
  const point = ed25519.Point.fromBytes(key);
  return !point.is0() && point.isTorsionFree();
}

const [leafTag, nodeTag] = [Buffer.of(0), Buffer.of(1)];

export const leaf = (...parts: Buffer[]): Buffer => sha256(leafTag, ...parts);

const node = (left: Buffer, right: Buffer): Buffer => sha256(nodeTag, left, right);

export function treeRoot(leaves: Buffer[]): Buffer {
  if (leaves.length <= 1) return leaves[0] ?? sha256();
  let k = 1;
  while (2 * k < leaves.length) k *= 2;
  return node(treeRoot(leaves.slice(0, k)), treeRoot(leaves.slice(k)));
}

export const readPath = (r: Reader) => r.list(() => ({ left: r.flag(), hash: r.hash() }), 0, 32);

export const climb = (start: Buffer, path: ReturnType<typeof readPath>): Buffer =>
  path.reduce((h, sibling) => (sibling.left ? node(sibling.hash, h) : node(h, sibling.hash)), start);
