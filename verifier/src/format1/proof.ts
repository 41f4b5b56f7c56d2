// Grant proofs.
import { type Cluster, latestTimeOf, readCertificate, timeOf } from "../cluster.js";
import { climb, leaf, readPath } from "../crypto.js";
import type { Proven } from "../proof.js";
import { decode, hex, isZero, must, type Reader, sessionName } from "../reader.js";
import { readHeader } from "./header.js";
import { checkGrant, isGrant, readEntry, readLink } from "./lock.js";
import { partLeaf, readStamp } from "./part.js";

export const proofMagic = "lockledger/1/proof\n";

function readShown(r: Reader) {
  const entry = readEntry(r);
  return {
    entry,
    backing: isGrant(entry) ? { predecessor: readLink(r), value: r.bytes() } : undefined,
    path: readPath(r),
    later: r.list(() => ({ stamp: readStamp(r), path: readPath(r) })),
    partPath: readPath(r),
    header: readHeader(r),
    certificate: readCertificate(r),
  };
}

/** Returns the entries that the proof shows to be in a certified log, or refuses it. */
export function checkProof(cluster: Cluster, input: Buffer) {
  const proof = decode(input, (r) => {
    r.literal(proofMagic);
    return { cluster: r.hash(), entries: r.list(readShown) };
  });
  must(proof.cluster.equals(cluster.id), "cluster", "the proof is from another cluster");
  must(proof.entries.length > 0, "empty", "the proof has no entry");
  return proof.entries.map((shown) => checkShown(cluster.inFormat(1), shown));
}

function checkShown(cluster: Cluster, shown: ReturnType<typeof readShown>): Proven {
  const { entry, backing, header, certificate } = shown;
  let root = climb(leaf(entry.encoded), shown.path);
  for (const { stamp, path } of shown.later) {
    must(stamp.prev.equals(root) && stamp.session === entry.session, "chain", "the session's parts do not connect");
    root = climb(leaf(stamp.encoded), path);
  }
  must(climb(partLeaf(root), shown.partPath).equals(header.root), "root", "the entry is not in the batch");
  const blanked = isZero(header.signature) && cluster.coordinator(header.leader) !== undefined;
  must(blanked || cluster.headerSigned(header), "header", "no coordinator signed the batch");
  must(cluster.certifiesHeader(certificate, header), "certificate", "no quorum of witnesses certified the batch");
  if (backing) checkGrant(entry, backing);
  return {
    record: hex(entry.name),
    kind: entry.kind,
    mode: entry.mode,
    ticket: String(entry.ticket),
    version: String(entry.after.version),
    value: backing && entry.after.version > 0n ? hex(backing.value) : null,
    valueHash: hex(entry.after.value),
    key: null,
    time: String(timeOf(certificate)),
    latestTime: String(latestTimeOf(certificate)),
    session: sessionName(entry.session),
    op: String(entry.op),
    shard: header.shard,
    epoch: String(header.epoch),
    batch: String(header.index),
    orEarlier: shown.later.length > 0 || certificate.epoch !== header.epoch,
  };
}
