// Digests, signatures and trees.
import { createHash, createPublicKey, verify } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import type { Reader } from "./reader.js";

export const sha256 = (...parts: Buffer[]): Buffer => createHash("sha256").update(Buffer.concat(parts)).digest();

const hashes = new WeakMap<Buffer, Buffer>();

/** For a value that many grants may share. Hashing it for each would let a small piece take minutes. */
export function hashOnce(value: Buffer): Buffer {
  const hash = hashes.get(value) ?? sha256(value);
  hashes.set(value, hash);
  return hash;
}

export const zeroHash = Buffer.alloc(32);

export const digest = (version: number, domain: string, cluster: Buffer, ...message: Buffer[]): Buffer =>
  sha256(Buffer.from(`lockledger/${version}/${domain}\0`), cluster, ...message);

export const publicKey = (key: Buffer) =>
  createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") } });

/** Node's own check is twenty times as fast. All that it accepts is valid, but it refuses some that is valid too. */
export const verifies = (key: Buffer, digest: Buffer, signature: Buffer): boolean =>
  verify(null, digest, publicKey(key), signature) || ed25519.verify(signature, digest, key, { zip215: true });

/** Whether the key is the canonical encoding of a point of order exactly L. */
export function isSound(key: Buffer): boolean {
  if (!ed25519.utils.isValidPublicKey(key, false)) return false;
  const point = ed25519.Point.fromBytes(key);
  return !point.is0() && point.isTorsionFree();
}

export const leaf = (...parts: Buffer[]): Buffer => sha256(Buffer.of(0), ...parts);

const node = (left: Buffer, right: Buffer): Buffer => sha256(Buffer.of(1), left, right);

export function treeRoot(leaves: Buffer[]): Buffer {
  if (leaves.length <= 1) return leaves[0] ?? sha256();
  let k = 1;
  while (2 * k < leaves.length) k *= 2;
  return node(treeRoot(leaves.slice(0, k)), treeRoot(leaves.slice(k)));
}

export const readPath = (r: Reader) => r.list(() => ({ left: r.flag(), hash: r.hash() }), 0, 32);

export const climb = (start: Buffer, path: ReturnType<typeof readPath>): Buffer =>
  path.reduce((h, { left, hash }) => (left ? node(hash, h) : node(h, hash)), start);
