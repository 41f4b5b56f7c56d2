// A peek's proof.
import { type Cluster, latestTimeOf, readCertificate, readHeader, timeOf } from "./cluster.js";
import { readItemPath, readSight } from "./part.js";
import { checkPlace, readPlace } from "./proof.js";
import { decode, hex, isZero, must } from "./reader.js";

export const peekMagic = "lockledger/2/peek\n";

/** Returns what the witnesses certified of the record, or refuses the proof. */
export function checkPeek(cluster: Cluster, input: Buffer) {
  const { id, sight, climbItems, place, header, certificate } = decode(input, (r) => {
    r.literal(peekMagic);
    const shown = { id: r.hash(), sight: readSight(r), climbItems: readItemPath(r), place: readPlace(r) };
    return { ...shown, header: readHeader(r), certificate: readCertificate(r) };
  });
  must(isZero(header.signature), "malformed", "its header has a signature");
  must(id.equals(cluster.id), "cluster", "the proof is from another cluster");
  cluster.at(header.epoch); // before its hashes, which other rules may make in another way
  checkPlace(place, climbItems(sight.leaf), header);
  must(cluster.certifiesHeader(certificate, header), "certificate", "no quorum of witnesses certified the batch");
  return {
    record: hex(sight.name),
    version: String(sight.version),
    value: sight.value ? hex(sight.value) : null,
    pinned: sight.home !== undefined,
    key: hex(place.opener.key),
    shard: header.shard,
    batch: String(header.index),
    time: String(timeOf(certificate)),
    latestTime: String(latestTimeOf(certificate)),
    orEarlier: place.later.length > 0 || certificate.epoch !== header.epoch,
  };
}
export type Peek = ReturnType<typeof checkPeek>;
